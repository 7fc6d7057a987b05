package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.FileHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobStoreTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private BlobStore store;
    private Blob blob;

    @BeforeEach
    void storeBlob(@TempDir Path directory) throws IOException {
        store = new BlobStore(new DirectoryDisk(directory), scheduler, 0);
        blob = store.storeBytes(BlobNames.getShardName(1, 0), new FileHeader("shard", 2, "id").toBytes());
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

        assertThatThrownBy(() -> store.openBlob(blob.name(), Scheduler.WorkClass.DISK, source -> {
                    sources.add(source);
                    throw new IllegalStateException("reader failed");
                }))
                .hasMessageContaining("reader failed");

        assertThatThrownBy(() -> sources.getFirst().readFully(0, ByteBuffer.allocate(1)))
                .isInstanceOf(IOException.class);
        assertThat(store.hasBlob(blob)).isTrue();
    }

    private void checkHeader(FileHeader expected) {
        store.readBlob(blob.name(), Scheduler.WorkClass.DISK, source -> {
            expected.checkFile(source);
            return true;
        });
    }
}
