package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.cluster.runtime.Disk;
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
            long readId = disk.getNextOperationId();
            source.mapContents().readFully(1, destination);
            assertThat(disk.getNextOperationId()).isEqualTo(readId + 1);
        }

        assertThat(destination.get(0)).isEqualTo((byte) 2);
    }

    /** A slow disk may need 60 s and 1 s per MiB for an fsync. */
    @Test
    void timeoutOfAnFsyncGrowsWithTheFileSize() throws IOException {
        AtomicReference<MonitoredDisk> disk = new AtomicReference<>();
        Disk.WritableFile slowFile = new Disk.WritableFile() {
            @Override
            public void appendBytes(ByteBuffer source) {
                source.position(source.limit());
            }

            @Override
            public void syncContents() throws IOException {
                assertThat(disk.get().findOverdueOperation(64)).isEmpty();
                assertThat(disk.get().findOverdueOperation(65)).isPresent();
                throw new IOException("Input/output error");
            }

            @Override
            public void close() {}
        };
        disk.set(new MonitoredDisk((Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, _, _) -> slowFile)));

        try (Disk.WritableFile file = disk.get().createFile("file")) {
            file.appendBytes(ByteBuffer.allocate(1 << 20));
            file.appendBytes(ByteBuffer.allocate(3 << 20));
            assertThatThrownBy(file::syncContents).hasMessage("Input/output error");
        }

        assertThat(disk.get().findOverdueOperation(Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void recordsListingsAndFreeSpaceQueriesUntilTheyReturn(@TempDir Path directory) throws IOException {
        MonitoredDisk disk = new MonitoredDisk(new DirectoryDisk(directory));

        assertThat(disk.listFiles()).isEmpty();
        assertThat(disk.getUsableBytes()).isPositive();

        assertThat(disk.getNextOperationId()).isEqualTo(2);
        assertThat(disk.findOverdueOperation(Long.MAX_VALUE)).isEmpty();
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
                    (_, _) -> assertThat(disk.findOverdueOperation(Long.MAX_VALUE))
                            .isEmpty());
            assertThatThrownBy(() -> source.visitPieces(0, 9, 1, (_, _) -> {}))
                    .isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> source.readFully(0, ByteBuffer.allocate(9)))
                    .isInstanceOf(CorruptDataException.class);
            assertThat(disk.findOverdueOperation(Long.MAX_VALUE)).isEmpty();
        }
    }
}
