package org.gngtree.formats.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.formats.VectorFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputLocationsTest {
    @TempDir
    Path directory;

    private final List<String> messages = new ArrayList<>();

    @BeforeEach
    void createFiles() throws IOException {
        for (String name : List.of(
                "in/b.csv",
                "in/a.NPY",
                "in/day=1/c.csv",
                "in/notes.txt",
                "in/.d.csv",
                "in/~$b.csv",
                "in/_temporary/e.csv",
                "in2/[x].csv")) {
            Files.createDirectories(directory.resolve(name).getParent());
            Files.createFile(directory.resolve(name));
        }
    }

    @Test
    void expandsDirectoriesAndGlobsInPathOrder() throws IOException {
        assertThat(expandLocations("in2/[x].csv", "in"))
                .containsExactly("in2/[x].csv", "in/a.NPY", "in/b.csv", "in/day=1/c.csv");
        assertThat(expandLocations("in/*.{csv,txt}")).containsExactly("in/b.csv", "in/notes.txt");
        assertThat(expandLocations("in/**.csv")).containsExactly("in/b.csv", "in/day=1/c.csv");
        assertThat(expandLocations("*/day=?/*")).containsExactly("in/day=1/c.csv");
        assertThatThrownBy(() -> expandLocations("in/*.fbin")).hasMessageContaining("matches no vector file");
        assertThatThrownBy(() -> expandLocations("in/missing.csv")).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void emptyPathIsRefused() {
        InputLocations locations = new InputLocations(null, VectorFormat::isVectorFile, messages::add);

        assertThatThrownBy(() -> locations.expandLocations(List.of(directory + "/in", "")))
                .hasMessageContaining("path is empty");
    }

    @Test
    void fileBehindALinkIsSelectedOnce() throws IOException {
        Files.createSymbolicLink(directory.resolve("in/current"), Path.of("day=1"));

        assertThat(expandLocations("in")).containsExactly("in/a.NPY", "in/b.csv", "in/day=1/c.csv");
        assertThat(messages).anyMatch(message -> message.contains("in/current/c.csv"));
        assertThat(expandLocations("in/*/*.csv")).containsExactly("in/day=1/c.csv");
        assertThat(expandLocations("in/current", "in/day=1")).containsExactly("in/day=1/c.csv");
        assertThat(expandLocations("in/current")).containsExactly("in/current/c.csv");
        assertThat(expandLocations("in/b.csv", "in/./b.csv")).hasSize(2);
    }

    @Test
    void parentOfALinkIsTheParentOfItsTarget() throws IOException {
        Files.createSymbolicLink(directory.resolve("current"), Path.of("in/day=1"));

        assertThat(Path.of(LocalFile.describeFile(directory.resolve("current/../b.csv"))
                        .getAbsoluteLocation()))
                .isEqualTo(directory.toRealPath().resolve("in/b.csv"));
    }

    @Test
    void tableIsRefusedAlthoughItsLogCannotBeListed() throws IOException {
        Files.createDirectory(directory.resolve("in/metadata"));
        FileTree tree = new UnlistableTree(new LocalFileTree());
        List<InputFile> files = List.of(tree.describeFile(directory + "/in/day=1/c.csv"));
        TableFormats.checkNotInTable(tree, files);

        Files.createDirectory(directory.resolve("in/_delta_log"));

        assertThatThrownBy(() -> TableFormats.checkNotInTable(tree, files)).hasMessageContaining("Delta Lake");
    }

    @Test
    void workersReadOnlyWithinAllowedDirectories() throws IOException {
        AllowedSources sources =
                AllowedSources.parseList(directory.resolve("in").toString());
        Files.createSymbolicLink(directory.resolve("in/link.csv"), directory.resolve("in2/[x].csv"));
        String allowed = directory.resolve("in/b.csv").toString();

        assertThat(sources.describeFile(allowed, null).getLocation()).isEqualTo(allowed);
        for (String name : List.of("in2/[x].csv", "in2/missing.csv", "in/../in2/[x].csv", "in/link.csv")) {
            assertThatThrownBy(
                            () -> sources.describeFile(directory.resolve(name).toString(), null))
                    .isInstanceOf(AccessDeniedException.class);
        }
        assertThatThrownBy(() -> AllowedSources.parseList(null).describeFile(allowed, null))
                .hasMessageContaining(AllowedSources.ENVIRONMENT_VARIABLE);
    }

    @Test
    void workersContactOnlyAllowedEndpoints() throws IOException {
        try (ServerSocketChannel server = ServerSocketChannel.open()) {
            server.bind(new InetSocketAddress("127.0.0.1", 0)).configureBlocking(false);
            S3Access access = new S3Access(
                    URI.create("http://127.0.0.1:" + server.socket().getLocalPort()), "region", "the-id", "the-secret");

            assertThatThrownBy(() -> AllowedSources.NONE.describeFile("s3://bucket/a.csv", access))
                    .isInstanceOf(AccessDeniedException.class);
            assertThat(server.accept()).isNull();
            assertThat(access.toString()).doesNotContain("the-id", "the-secret");
        }
    }

    /** Permissions would not bind a test that runs as root. */
    private record UnlistableTree(FileTree tree) implements FileTree {
        @Override
        public boolean isFile(String location) throws IOException {
            return tree.isFile(location);
        }

        @Override
        public boolean isDirectory(String directory) throws IOException {
            return tree.isDirectory(directory);
        }

        @Override
        public List<String> listFiles(String directory, String namePrefix, int depth) throws IOException {
            throw new AccessDeniedException(directory);
        }

        @Override
        public List<String> listAncestors(String location) throws IOException {
            return tree.listAncestors(location);
        }

        @Override
        public InputFile describeFile(String location) throws IOException {
            return tree.describeFile(location);
        }
    }

    private List<String> expandLocations(String... names) throws IOException {
        List<String> locations =
                Arrays.stream(names).map(name -> directory + "/" + name).toList();
        return new InputLocations(null, VectorFormat::isVectorFile, messages::add)
                .expandLocations(locations).stream()
                        .map(file -> directory
                                .relativize(Path.of(file.getLocation()))
                                .toString())
                        .toList();
    }
}
