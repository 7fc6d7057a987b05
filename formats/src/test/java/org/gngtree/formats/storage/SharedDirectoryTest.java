package org.gngtree.formats.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void readsAllBytesOfSeveralRanges() throws IOException {
        byte[] bytes = new byte[3_000_001];
        new Random(1).nextBytes(bytes);
        Path path = Files.write(directory.resolve("rows.fbin"), bytes);
        InputFile file = AllowedSources.parseList(directory.toString()).describeFile(path.toString(), null);

        try (InputStream input = Channels.newInputStream(file.openChannel())) {
            assertThat(input.readAllBytes()).isEqualTo(bytes);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sources/day/rows.csv", "sources/day"})
    void linkThatReplacesACheckedNameIsNotFollowed(String replacedName) throws IOException {
        Path path = writeFile("sources/day/rows.csv", "inside");
        writeFile("other/day/rows.csv", "secret");
        InputFile file = AllowedSources.parseList(directory + "/sources").describeFile(path.toString(), null);

        try (SeekableByteChannel channel = file.openChannel()) {
            Files.move(directory.resolve(replacedName), directory.resolve("moved"));
            Files.createSymbolicLink(
                    directory.resolve(replacedName), directory.resolve(replacedName.replace("sources", "other")));

            assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(6))).isInstanceOf(IOException.class);
        }
        assertThatThrownBy(() -> new ContentDigest.Segment(0, 0, 6).computeDigest(file))
                .isInstanceOf(IOException.class);
    }

    @Test
    void retargetedLinkStillReadsTheCheckedFile() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("current.csv"), writeFile("a/rows.csv", "first!"));
        List<InputFile> files = List.of(LocalFile.describeFile(link), describeFile(link, Duration.ofMinutes(1)));

        Files.delete(link);
        Files.createSymbolicLink(link, writeFile("b/rows.csv", "second"));

        for (InputFile file : files) {
            assertThat(readText(file)).isEqualTo("first!");
        }
    }

    /** The command reaches the directory through another real path than the worker. */
    @Test
    void revisionIdentifiesTheTargetOfALink() throws IOException {
        for (String mount : List.of("command", "worker")) {
            writeFile(mount + "/a/rows.csv", "first!");
            writeFile(mount + "/b/rows.csv", "second");
            Files.createSymbolicLink(
                    directory.resolve(mount + "/current"), Path.of(mount.equals("worker") ? "b" : "a"));
            Files.createSymbolicLink(directory.resolve(mount + "/stable"), Path.of("a"));
        }
        AllowedSources sources = AllowedSources.parseList(directory + "/worker");

        for (String link : List.of("current", "stable")) {
            String revision = LocalFile.describeFile(directory.resolve("command/" + link + "/rows.csv"))
                    .getRevision();
            InputFile file = sources.describeFile(directory + "/worker/" + link + "/rows.csv", null);

            assertThat(file.hasRevision(revision)).isEqualTo(link.equals("stable"));
        }
    }

    @Test
    void digestOfAModifiedFileFails() throws IOException {
        InputFile file = describeFile(writeFile("rows.csv", "first!"), Duration.ofMinutes(1));
        Files.writeString(directory.resolve("rows.csv"), "second");

        assertThatThrownBy(() -> new ContentDigest.Segment(0, 0, 6).computeDigest(file))
                .hasMessageContaining("modified");
    }

    @Test
    void recoveredDirectoryIsReadAlthoughAllEarlierCallsHang() throws Exception {
        Path path = writeFile("rows.csv", "inside");
        InputFile file = describeFile(path, Duration.ofSeconds(2));
        List<Callable<Integer>> reads = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            SeekableByteChannel channel = file.openChannel();
            reads.add(() -> channel.read(ByteBuffer.allocate(6)));
        }
        Files.delete(path);
        assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor())
                .isZero();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(executor.invokeAll(reads)).extracting(Future::state).containsOnly(Future.State.FAILED);
        }
        Path pipe = Files.move(path, directory.resolve("pipe"));
        writeFile("rows.csv", "inside");

        try {
            assertThat(readAfterTimeouts(file)).isEqualTo("inside");
        } finally {
            FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)
                    .close();
        }
    }

    /** Opening a named pipe without a writer blocks uninterruptibly, like a call on a hung mount. */
    @Test
    void hungSystemCallTimesOut() throws Exception {
        Path path = Files.write(directory.resolve("rows.fbin"), new byte[8]);
        InputFile file = describeFile(path, Duration.ofSeconds(2));
        try (SeekableByteChannel channel = file.openChannel()) {
            Files.delete(path);
            assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor())
                    .isZero();

            Throwable failure = catchThrowable(() -> channel.read(ByteBuffer.allocate(8)));
            FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)
                    .close();

            assertThat(failure).hasMessage(path + ": the file system did not respond within 2 s");
        }
    }

    private InputFile describeFile(Path path, Duration timeout) throws IOException {
        return new AllowedSources(List.of(new SharedDirectory(directory, timeout)), List.of())
                .describeFile(path.toString(), null);
    }

    /** All files have the same modification time. */
    private Path writeFile(String name, String text) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.setLastModifiedTime(Files.writeString(directory.resolve(name), text), FileTime.fromMillis(0));
    }

    /** On a busy machine a probe can miss its timeout, and a later one then succeeds. */
    private static String readAfterTimeouts(InputFile file) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return readText(file);
            } catch (SourceException timeout) {
                if (attempt == 10) {
                    throw timeout;
                }
            }
        }
    }

    private static String readText(InputFile file) throws IOException {
        try (InputStream input = Channels.newInputStream(file.openChannel())) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
