package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.FileHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobStoreTest {
    private static final byte[] CONTENTS = new FileHeader("shard", 2, "id").toBytes();

    private final SystemScheduler scheduler = new SystemScheduler();
    private BlobStore store;
    private Blob blob;
    private Runnable syncListener = () -> {};

    @BeforeEach
    void storeBlob(@TempDir Path directory) throws IOException {
        Disk disk = new DirectoryDisk(directory);
        Disk observedDisk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("syncDirectory")) {
                        syncListener.run();
                    }
                    try {
                        return method.invoke(disk, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
        store = new BlobStore("worker", observedDisk, scheduler, 0);
        blob = store.storeBytes(new BuildKey(1, 1).getShardName(0), CONTENTS);
    }

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void fileOfANewerFormatIsNotDamaged() {
        assertThatThrownBy(() -> checkHeader(new FileHeader("shard", 1, "id"))).hasMessageContaining("too new");
        assertThat(store.hasBlob(blob)).isTrue();
    }

    @Test
    void fileWithAnotherInstanceIdIsDamaged() {
        assertThatThrownBy(() -> checkHeader(new FileHeader("shard", 2, "other")))
                .hasMessageContaining("damaged");
        assertThat(store.hasBlob(blob)).isFalse();
    }

    @Test
    void runtimeExceptionOfTheReaderClosesTheFile() {
        List<ByteSource> sources = new ArrayList<>();

        assertThatThrownBy(() -> store.readBlob(blob.name(), Scheduler.WorkClass.DISK, source -> {
                    sources.add(source);
                    throw new IllegalStateException("reader failed");
                }))
                .hasMessageContaining("reader failed");

        assertThatThrownBy(() -> sources.getFirst().readFully(0, ByteBuffer.allocate(1)))
                .isInstanceOf(IOException.class);
        assertThat(store.hasBlob(blob)).isTrue();
    }

    @Test
    void fileThatIsDeletedDuringItsCheckIsNotIntact() {
        store.markDamaged(blob.name(), "a transient read error");
        syncListener = () -> store.deleteBlob(blob.name());

        assertThat(store.checkBlob(blob, Scheduler.WorkClass.DISK)).isFalse();
        assertThat(store.hasBlob(blob)).isFalse();
    }

    @Test
    void fileThatIsDeletedDuringItsCommitIsNotAcknowledged() {
        syncListener = () -> store.deleteBlob(blob.name());

        assertThatThrownBy(() -> store.storeBytes(blob.name(), CONTENTS)).isInstanceOf(UncheckedIOException.class);
        assertThat(store.hasBlob(blob)).isFalse();
    }

    @Test
    void failedReadOfAReplacedFileLeavesTheReplacementIntact() {
        assertThatThrownBy(() -> store.readBlob(blob.name(), Scheduler.WorkClass.DISK, _ -> {
                    store.storeBytes(blob.name(), CONTENTS);
                    throw new CorruptDataException("the replaced file is corrupt");
                }))
                .hasMessageContaining("damaged");

        assertThat(store.hasBlob(blob)).isTrue();
    }

    private void checkHeader(FileHeader expected) {
        store.readBlob(blob.name(), Scheduler.WorkClass.DISK, source -> {
            expected.checkFile(source);
            return true;
        });
    }
}
