package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read that stays recorded by mistake would stop the heartbeats of a healthy worker. */
class MonitoredDiskTest {
    /** A direct buffer bypasses the mapping, as a region outside the page cache does. */
    @Test
    void recordsReadsThatBypassAMapping(@TempDir Path directory) throws IOException {
        Files.write(directory.resolve("file"), new byte[] {1, 2});
        MonitoredDisk disk = new MonitoredDisk(new DirectoryDisk(directory));
        ByteBuffer destination = ByteBuffer.allocateDirect(1);

        try (ByteSource source = disk.openFile("file")) {
            long readId = disk.getNextReadId();
            source.mapContents().readFully(1, destination);
            assertThat(disk.getNextReadId()).isEqualTo(readId + 1);
        }

        assertThat(destination.get(0)).isEqualTo((byte) 2);
    }

    @Test
    void recordsNeitherVisitorsNorFailedReads(@TempDir Path directory) throws IOException {
        Files.write(directory.resolve("file"), new byte[8]);
        MonitoredDisk disk = new MonitoredDisk(new DirectoryDisk(directory));
        try (ByteSource source = disk.openUncached("file")) {
            source.visitPieces(
                    0,
                    8,
                    1,
                    (_, _) -> assertThat(disk.findRunningRead(Long.MAX_VALUE)).isEmpty());
            assertThatThrownBy(() -> source.visitPieces(0, 9, 1, (_, _) -> {}))
                    .isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> source.readFully(0, ByteBuffer.allocate(9)))
                    .isInstanceOf(CorruptDataException.class);
            assertThat(disk.findRunningRead(Long.MAX_VALUE)).isEmpty();
        }
    }
}
