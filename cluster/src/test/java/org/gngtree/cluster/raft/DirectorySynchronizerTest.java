package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectorySynchronizerTest {
    /** Repeats the file operations of Ratis when a follower drops all entries of a deposed leader's term. */
    @Test
    void syncsSegmentThatIsRecreatedUnderItsName(@TempDir Path directory) throws IOException {
        StorageLayout layout = new StorageLayout(directory);
        Path segment = Files.createDirectories(layout.getLogDirectory()).resolve("log_inprogress_7");
        try (DirectorySynchronizer synchronizer = new DirectorySynchronizer(layout)) {
            Files.createFile(segment);
            assertThat(synchronizer.syncChangedSegments()).isTrue();
            Files.writeString(segment, "entries");
            assertThat(synchronizer.syncChangedSegments()).isFalse();

            Files.delete(segment);
            Files.createFile(segment);
            assertThat(synchronizer.syncChangedSegments()).isTrue();
            assertThat(synchronizer.syncChangedSegments()).isFalse();
        }
    }
}
