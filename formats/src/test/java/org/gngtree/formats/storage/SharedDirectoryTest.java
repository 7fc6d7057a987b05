package org.gngtree.formats.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /** Opening a named pipe without a writer blocks uninterruptibly, like a call on a hung mount. */
    @Test
    void hungSystemCallTimesOut() throws Exception {
        Path path = Files.write(directory.resolve("rows.fbin"), new byte[8]);
        InputFile file = new SharedDirectory(directory, Duration.ofSeconds(2)).describeFile(path);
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
}
