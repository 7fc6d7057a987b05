package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.FileHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {
    private static final byte[] CONTENTS = new FileHeader("shard", 2, "id").toBytes();
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final Set<String> hungNames = ConcurrentHashMap.newKeySet();
    private final Semaphore startedHungReads = new Semaphore(0);
    private final CompletableFuture<Boolean> diskRecovery = new CompletableFuture<>();
    private MonitoredDisk monitoredDisk;
    private BlobStore store;
    private Blob blob;
    private Runnable syncListener = () -> {};
    private boolean isFull;
    private IOException openFailure;

    @BeforeEach
    void storeBlob(@TempDir Path directory) throws IOException {
        Disk disk = new DirectoryDisk(directory);
        Disk observedDisk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("syncDirectory")) {
                        syncListener.run();
                    }
                    if (method.getName().equals("createFile") && isFull) {
                        throw new IOException("No space left on device");
                    }
                    if (method.getName().startsWith("open") && openFailure != null) {
                        throw openFailure;
                    }
                    if (method.getName().startsWith("open") && hungNames.contains((String) arguments[0])) {
                        startedHungReads.release();
                        diskRecovery.join();
                    }
                    try {
                        return method.invoke(disk, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
        monitoredDisk = new MonitoredDisk(observedDisk);
        store = new BlobStore("worker", monitoredDisk, scheduler, 0);
        blob = store.storeBytes(new BuildKey(1, 1).getShardName(0), CONTENTS);
    }

    @AfterEach
    void closeScheduler() {
        diskRecovery.complete(true);
        scheduler.close();
    }

    @Test
    void failingWriteBarrierStopsOnlyFilesThatAnErasureMustDelete() {
        String idsName = BlobNames.getEditName(2, false, "a", 1);
        store.setWriteBarrier(() -> {
            throw new IllegalStateException("no leader");
        });

        store.archiveBytes(idsName, CONTENTS);
        store.storeBytes(idsName, store.readArchivedBytes(idsName));

        assertThat(store.readBytes(idsName)).isEqualTo(CONTENTS);
        assertThatThrownBy(() -> store.storeBytes(BlobNames.getEditName(3, true, "a", 1), CONTENTS))
                .hasMessage("no leader");
        assertThatThrownBy(() -> store.createTemporaryFile(1)).hasMessage("no leader");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BACKGROUND", "DISK"})
    void hungReadsOfOneFileLeaveAThreadForOtherFiles(Scheduler.WorkClass workClass) {
        checkReadDuringHungReads(workClass, 1);
    }

    @ParameterizedTest
    @CsvSource({"BACKGROUND, 2", "BACKGROUND, 3", "DISK, 2", "DISK, 3"})
    void hungReadsOfSeveralFilesLeaveAThreadForOtherFiles(Scheduler.WorkClass workClass, int hungFileCount) {
        checkReadDuringHungReads(workClass, hungFileCount);
    }

    @ParameterizedTest
    @CsvSource({"BACKGROUND, 1", "BACKGROUND, 2", "DISK, 1"})
    void overdueReadsMakeTheDiskRefuseOnlyTheirFiles(Scheduler.WorkClass workClass, int hungFileCount) {
        List<Future<Boolean>> hungReads = startOverdueReads(workClass, hungFileCount);

        assertOtherFileIsReadable(workClass);
        for (String name : hungNames) {
            assertThatThrownBy(() -> store.readBlob(name, workClass, _ -> true))
                    .hasMessageContaining("have not finished");
            assertThat(store.isIntact(name)).isTrue();
        }
        recoverDisk(hungReads);
    }

    @Test
    void hungReadsOfManyFilesMakeTheDiskRefuseReadsUntilTheyEnd() {
        List<Future<Boolean>> hungReads = startOverdueReads(Scheduler.WorkClass.DISK, 4);

        assertThatThrownBy(() -> store.readBlob(blob.name(), Scheduler.WorkClass.DISK, _ -> true))
                .hasMessageContaining("have not finished in 30 s");

        assertThat(store.hasBlob(blob)).isTrue();
        recoverDisk(hungReads);
        assertThat(store.checkBlob(blob, Scheduler.WorkClass.DISK)).isTrue();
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
    void failedWriteOfTheReaderLeavesItsSourceIntact() {
        isFull = true;

        assertThatThrownBy(() ->
                        store.readBlob(blob.name(), Scheduler.WorkClass.DISK, _ -> store.storeBytes("copy", CONTENTS)))
                .hasMessageContaining("No space left");
        assertThat(store.hasBlob(blob)).isTrue();
    }

    @Test
    void interruptedReadLeavesTheFileIntact() {
        assertThatThrownBy(() -> store.readBlob(blob.name(), Scheduler.WorkClass.DISK, source -> {
                    Thread.currentThread().interrupt();
                    try {
                        return source.getSize();
                    } finally {
                        Thread.interrupted();
                    }
                }))
                .hasMessageContaining("ClosedByInterrupt");
        assertThat(store.hasBlob(blob)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"Too many open files, true", "Input/output error, false"})
    void failedOpenMarksTheFileUnlessDescriptorsAreExhausted(String reason, boolean expectsIntact) {
        openFailure = new FileSystemException(blob.name(), null, reason);

        assertThatThrownBy(() -> store.readBytes(blob.name())).hasMessageContaining(reason);
        assertThat(store.hasBlob(blob)).isEqualTo(expectsIntact);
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

    /** Each of {@code hungFileCount} files gets more reads than any pool has threads. None of them is overdue. */
    private void checkReadDuringHungReads(Scheduler.WorkClass workClass, int hungFileCount) {
        List<Future<Boolean>> hungReads = new ArrayList<>();
        for (String name : storeFiles(hungFileCount)) {
            for (int index = 0; index < scheduler.getCoreCount() + 16; index++) {
                hungReads.add(startRead(name, workClass, _ -> diskRecovery.join()));
            }
        }

        assertOtherFileIsReadable(workClass);
        assertThat(scheduler.startWork(workClass, () -> true)).succeedsWithin(READ_TIMEOUT);
        recoverDisk(hungReads);
    }

    private void assertOtherFileIsReadable(Scheduler.WorkClass workClass) {
        assertThat(new Tasks(scheduler).forkTask(() -> store.checkBlob(blob, workClass)))
                .succeedsWithin(READ_TIMEOUT)
                .isEqualTo(true);
    }

    private List<String> storeFiles(int fileCount) {
        return IntStream.rangeClosed(1, fileCount)
                .mapToObj(index -> store.storeBytes(new BuildKey(1, 1).getShardName(index), CONTENTS)
                        .name())
                .toList();
    }

    /** Each of {@code hungFileCount} files gets more reads than any pool has threads. The running ones become overdue. */
    private List<Future<Boolean>> startOverdueReads(Scheduler.WorkClass workClass, int hungFileCount) {
        hungNames.addAll(storeFiles(hungFileCount));
        List<Future<Boolean>> hungReads = new ArrayList<>();
        for (int index = 0; index < scheduler.getCoreCount() + 16; index++) {
            hungNames.forEach(name -> hungReads.add(startRead(name, workClass, _ -> true)));
        }
        // A submitted read that reaches the disk only after the clock has advanced would be refused.
        FileReadLimiter limiter = workClass == Scheduler.WorkClass.DISK
                ? FileReadLimiter.createForDiskPool(scheduler)
                : FileReadLimiter.createForBackgroundPool(scheduler);
        startedHungReads.acquireUninterruptibly(Math.max(hungFileCount, limiter.getReadLimit()));
        monitoredDisk.advanceClock(DiskProbe.TIMEOUT.plusSeconds(1));
        return hungReads;
    }

    private Future<Boolean> startRead(
            String name, Scheduler.WorkClass workClass, BlobStore.FileReader<Boolean> reader) {
        FutureTask<Boolean> read = new FutureTask<>(() -> store.readBlob(name, workClass, reader));
        Thread thread = Thread.startVirtualThread(read);
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        return read;
    }

    private void recoverDisk(List<Future<Boolean>> hungReads) {
        diskRecovery.complete(true);
        assertThat(hungReads).allSatisfy(read -> assertThat(read).succeedsWithin(READ_TIMEOUT));
        monitoredDisk.advanceClock(Duration.ZERO);
    }

    private void checkHeader(FileHeader expected) {
        store.readBlob(blob.name(), Scheduler.WorkClass.DISK, source -> {
            expected.checkFile(source);
            return true;
        });
    }
}
