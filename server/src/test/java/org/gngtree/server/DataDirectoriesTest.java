package org.gngtree.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.gngtree.cluster.runtime.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoriesTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final String HISTORY_MARKER = "history-epoch-1";

    @TempDir
    Path root;

    /** The marker states that every orphaned file is marked, which need not hold for other directories than those of the last start. */
    @Test
    void everyChangeOfTheDirectoriesDropsTheHistoryMarker() throws IOException {
        assertThat(restartWithMarker("a")).isFalse();
        assertThat(restartWithMarker("a")).isTrue();
        assertThat(restartWithMarker("a", "b")).as("an added directory").isFalse();
        assertThat(restartWithMarker("b", "a")).as("another order").isTrue();
        assertThat(restartWithMarker("a")).as("an omitted directory").isFalse();
        assertThat(restartWithMarker("a")).isTrue();
        assertThat(restartWithMarker("a", "b")).as("a returning directory").isFalse();
        assertThat(restartWithMarker("a", "c")).as("a replaced directory").isFalse();
        assertThat(restartWithMarker("a", "c")).isTrue();
    }

    @Test
    void refusesARepeatedDirectoryAndThatOfAnotherNode() throws IOException {
        DataDirectory.open(root.resolve("other"), CLUSTER_ID, "worker-1").close();
        Files.createSymbolicLink(root.resolve("link"), root.resolve("a"));

        assertThatThrownBy(() -> openDirectories("a", "link")).hasMessageContaining("link are the same");
        assertThatThrownBy(() -> openDirectories("a", "other")).hasMessageContaining("other belongs to worker-1");
        openDirectories("a").close();
    }

    @Test
    void idFollowsAMovedDirectoryAndDiffersInACopy() throws IOException {
        String id = identifyDirectories("a").firstKey();
        Files.move(root.resolve("a"), root.resolve("b"));
        assertThat(identifyDirectories("b", "a"))
                .hasSize(2)
                .containsEntry(id, root.resolve("b").toString());

        Files.copy(
                root.resolve("b/id-" + id),
                Files.createDirectory(root.resolve("copy")).resolve("id-" + id));
        SortedMap<String, String> paths = identifyDirectories("b", "copy");

        assertThat(paths).hasSize(2).isEqualTo(identifyDirectories("copy", "b"));
    }

    @Test
    void newCopiedAndOmittedDirectoriesCountAsReplaced() throws IOException {
        assertThat(detectReplacement("a")).as("a new directory").isTrue();
        assertThat(detectReplacement("a")).isFalse();
        Files.move(root.resolve("a"), root.resolve("b"));
        assertThat(detectReplacement("b")).as("a renamed directory").isFalse();

        try (Stream<Path> files = Files.walk(root.resolve("b"))) {
            for (Path file : files.toList()) {
                Files.copy(
                        file,
                        root.resolve("copy").resolve(root.resolve("b").relativize(file)),
                        StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        assertThat(detectReplacement("copy")).as("a copy").isTrue();
        assertThat(detectReplacement("copy")).isFalse();

        assertThat(detectReplacement("b", "c")).isTrue();
        assertThat(detectReplacement("c", "b")).isFalse();
        assertThat(detectReplacement("b")).as("an omitted directory").isTrue();
    }

    /** Returns whether the start has created a marker, and deletes it. */
    private boolean detectReplacement(String... names) throws IOException {
        try (DataDirectories directories = openDirectories(names)) {
            directories.detectReplacement();
            Disk disk = directories.openDisk();
            List<String> markers = disk.listFiles();
            for (String marker : markers) {
                disk.deleteFile(marker);
            }
            return !markers.isEmpty();
        }
    }

    private SortedMap<String, String> identifyDirectories(String... names) throws IOException {
        try (DataDirectories directories = openDirectories(names)) {
            return directories.identifyDirectories();
        }
    }

    /** Returns whether the marker has survived the start, and creates it in directory {@code a}. */
    private boolean restartWithMarker(String... names) throws IOException {
        try (DataDirectories directories = openDirectories(names)) {
            Disk disk = directories.openDisk();
            boolean hasMarker = disk.listFiles().contains(HISTORY_MARKER);
            Files.write(root.resolve("a/blobs").resolve(HISTORY_MARKER), new byte[0]);
            return hasMarker;
        }
    }

    private DataDirectories openDirectories(String... names) throws IOException {
        List<Path> paths = Stream.of(names).map(root::resolve).toList();
        return DataDirectories.open(paths, CLUSTER_ID, "worker-0");
    }
}
