package org.gngtree.cluster.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.UnsupportedFormatException;
import org.jspecify.annotations.Nullable;

/**
 * The immutable files of one node. A file appears under its name only after its contents are durable.
 *
 * <p>A file that fails a read is no longer listed as intact, even after a restart, but stays on disk until a good copy replaces it.
 */
public final class BlobStore {
    private static final String TEMPORARY_PREFIX = "tmp-";
    private static final String ARCHIVE_PREFIX = "archived-";
    private static final int BUFFER_BYTES = 1 << 20;
    private static final Duration HANG_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final String nodeName;
    private final MonitoredDisk disk;
    private final Scheduler scheduler;
    private final long reservedBytes;
    private final IntactFiles intactFiles;
    private final TentativeEdits tentativeEdits;
    private final WriteFailures writeFailures;
    private final Map<Scheduler.WorkClass, FileReadLimiter> readLimiters;

    /** The temporary files whose deletion has failed. */
    private final Set<String> abandonedNames = new ConcurrentSkipListSet<>();

    private final Set<String> archivedNames = new ConcurrentSkipListSet<>();
    private final Map<String, FileImage> imagesByName = new ConcurrentHashMap<>();
    private final Set<String> cachedNames = ConcurrentHashMap.newKeySet();
    private volatile Runnable writeBarrier = () -> {};

    /** Creates a store that refuses writes which would leave less than {@code reservedBytes} of free space. */
    public BlobStore(String nodeName, MonitoredDisk disk, Scheduler scheduler, long reservedBytes) {
        this.nodeName = nodeName;
        this.disk = disk;
        this.scheduler = scheduler;
        this.reservedBytes = reservedBytes;
        this.intactFiles = new IntactFiles(disk);
        this.tentativeEdits = new TentativeEdits(disk, scheduler);
        this.writeFailures = new WriteFailures(scheduler);
        this.readLimiters = Map.of(
                Scheduler.WorkClass.DISK,
                FileReadLimiter.createForDiskPool(scheduler),
                Scheduler.WorkClass.BACKGROUND,
                FileReadLimiter.createForBackgroundPool(scheduler));
    }

    /** Deletes temporary files and lists the blobs. Must finish before any other method is called. */
    public void recoverFiles() {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            List<String> names = disk.listFiles();
            tentativeEdits.loadMarkers(names);
            for (String name : names) {
                if (name.startsWith(TEMPORARY_PREFIX)) {
                    disk.deleteFile(name);
                } else if (isArchivedFileName(name)) {
                    archivedNames.add(name.substring(ARCHIVE_PREFIX.length()));
                }
            }
            intactFiles.loadFiles();
            // The previous process may have been killed between a rename and its directory sync.
            disk.syncDirectory();
            return true;
        });
    }

    /**
     * Has {@code barrier}, which may block or throw, run before the creation of each file that an erasure must delete. Archives and edit files with
     * only ids are exempt: a worker writes them while the leader of a restored catalog still refuses requests.
     */
    public void setWriteBarrier(Runnable barrier) {
        writeBarrier = barrier;
    }

    public TentativeEdits getTentativeEdits() {
        return tentativeEdits;
    }

    /** Returns whether {@code blob} is present with the right size and has not failed a read. */
    public boolean hasBlob(Blob blob) {
        return intactFiles.hasFile(blob.name(), blob.size());
    }

    /** Returns whether file {@code name} is present and has not failed a read. */
    public boolean isIntact(String name) {
        return intactFiles.getSize(name) >= 0;
    }

    /** Returns the size of file {@code name}, or 0 unless it is intact. */
    public long getSize(String name) {
        return Math.max(0, intactFiles.getSize(name));
    }

    /** Returns a number that changes when file {@code name} is replaced, deleted or found damaged. */
    public long getGeneration(String name) {
        return intactFiles.getGeneration(name);
    }

    /** Returns the names of the files that have not failed a read. */
    public SortedSet<String> listIntactNames() {
        return intactFiles.listNames();
    }

    /** Returns the intact files of {@code kind}, in a time that does not depend on the number of other files. */
    public SortedSet<String> listIntactNames(BlobKind kind) {
        return intactFiles.listNames(kind);
    }

    /** Returns the names of the files that have failed a read, and have been neither replaced nor deleted since. */
    List<String> listDamagedNames() {
        return intactFiles.listDamagedNames();
    }

    /** Returns a number that changes whenever a file is added, removed or found damaged. */
    public long getChangeCount() {
        return intactFiles.getChangeCount();
    }

    public long getVolumeId() {
        return disk.getVolumeId();
    }

    long getMachineMemoryBytes() {
        return disk.getMachineMemoryBytes();
    }

    /** Returns the modifiable, thread-safe set of the files that were loaded or written into the page cache. */
    public Set<String> getCachedNames() {
        return cachedNames;
    }

    /** Makes {@link #streamBlob} read file {@code name} from {@code image}, even before the file is committed. */
    public void attachImage(String name, FileImage image) {
        imagesByName.put(name, image);
    }

    public void detachImage(String name, FileImage image) {
        imagesByName.remove(name, image);
    }

    /** Returns the free space above the reserve. */
    public long getUsableBytes() {
        return Math.max(0, scheduler.runWork(Scheduler.WorkClass.DISK, disk::getUsableBytes) - reservedBytes);
    }

    /** Returns the free space of one directory of the disk, including the reserve. */
    long getDirectoryUsableBytes(int directoryIndex) {
        return scheduler.runWork(Scheduler.WorkClass.DISK, () -> disk.getDirectoryUsableBytes(directoryIndex));
    }

    /** Like {@link #getUsableBytes}, but limited by recent {@link WriteFailures}. Those refuse no write, since only a write shows their end. */
    long estimateWritableBytes() {
        return Math.min(getUsableBytes(), writeFailures.getLimitBytes());
    }

    /** Opens file {@code name} for {@code reader}. An error that {@link #indicatesDamage} marks the file as damaged. */
    public <T> T readBlob(String name, Scheduler.WorkClass workClass, FileReader<T> reader) {
        return useBlob(name, workClass, () -> disk.openFile(name), reader);
    }

    /** Like {@link #readBlob}, for bulk reads, which bypass the page cache. */
    public <T> T streamBlob(String name, Scheduler.WorkClass workClass, FileReader<T> reader) {
        FileImage image = imagesByName.get(name);
        return useBlob(name, workClass, () -> image == null ? disk.openUncached(name) : image, reader);
    }

    /** Like {@link #streamBlob}, but uses the page cache for the parts of a file that are there. It may thus miss damage on the device. */
    public <T> T readBulk(String name, Scheduler.WorkClass workClass, FileReader<T> reader) {
        return cachedNames.contains(name)
                ? useBlob(
                        name,
                        workClass,
                        () -> new PartlyCachedSource(disk.openFile(name), () -> disk.openUncached(name)),
                        reader)
                : streamBlob(name, workClass, reader);
    }

    private <T> T useBlob(
            String name, Scheduler.WorkClass workClass, Scheduler.Work<ByteSource> opener, FileReader<T> reader) {
        return runRead(name, workClass, () -> {
            long generation = intactFiles.getGeneration(name);
            try (ByteSource source = opener.run()) {
                return reader.readFile(source);
            } catch (IOException | RuntimeException error) {
                if (error instanceof UnsupportedFormatException) {
                    throw new ApiException(
                            ErrorCode.UNAVAILABLE, "file " + name + " needs another release: " + error.getMessage());
                }
                if (error instanceof RuntimeException && !(error instanceof UncheckedIOException)) {
                    throw error;
                }
                if (!indicatesDamage(error instanceof UncheckedIOException wrapper ? wrapper.getCause() : error)) {
                    throw new ApiException(ErrorCode.UNAVAILABLE, "using file " + name + " failed: " + error);
                }
                intactFiles.markDamaged(name, generation, error.toString());
                throw new ApiException(ErrorCode.UNAVAILABLE, "file " + name + " is missing or damaged: " + error);
            }
        });
    }

    /**
     * Returns whether the I/O {@code error} of a read is evidence against its file. The reader's own write, an interrupt and the lack of a file
     * descriptor, for which Java has no type, would fail for an intact file too.
     */
    public static boolean indicatesDamage(@Nullable Throwable error) {
        return !(error instanceof UnsupportedFormatException
                || error instanceof DiskWriteException
                || error instanceof ClosedChannelException
                || (error instanceof FileSystemException failure
                        && String.valueOf(failure.getReason()).startsWith("Too many open files")));
    }

    private <T> T runRead(String name, Scheduler.WorkClass workClass, Scheduler.Work<T> work) {
        if (!disk.listIsolatedFiles().containsAll(disk.listHungFiles())) {
            // Overdue reads may hold all threads of a fixed pool, and that of the scrubber has one per call.
            return scheduler.runWork(Scheduler.WorkClass.SCRUB, work);
        }
        FileReadLimiter limiter = readLimiters.get(workClass);
        return limiter == null ? scheduler.runWork(workClass, work) : limiter.runRead(name, work);
    }

    /**
     * Returns the result of {@code read}, or throws once a further file hangs, since the read may be queued behind that one. The caller can
     * then release its memory. A read cannot be cancelled, so it must share no buffer with the caller, and call its argument after each block.
     */
    public <T> T runAbandonableRead(Function<Runnable, T> read) {
        Set<String> hungNames = disk.listHungFiles();
        AtomicBoolean isAbandoned = new AtomicBoolean();
        Runnable checkNotAbandoned = () -> {
            if (isAbandoned.get()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "the disk of " + nodeName + " hangs");
            }
        };
        Tasks tasks = new Tasks(scheduler);
        CompletableFuture<T> result = tasks.forkTask(() -> read.apply(checkNotAbandoned));
        while (!tasks.awaitDone(result, HANG_CHECK_INTERVAL)) {
            isAbandoned.set(!hungNames.containsAll(disk.listHungFiles()));
            checkNotAbandoned.run();
        }
        return Tasks.joinUnwrapped(result);
    }

    /** Rereads the whole file, records whether it equals {@code blob}, and returns that. */
    public boolean checkBlob(Blob blob, Scheduler.WorkClass workClass) {
        return Tasks.tryAction(
                "Checking " + blob.name(),
                () -> useBlob(blob.name(), workClass, () -> disk.openUncached(blob.name()), source -> {
                    if (source.getSize() != blob.size() || computeChecksum(source) != blob.checksum()) {
                        throw new CorruptDataException("the size or the checksum differs from the catalog");
                    }
                    if (!hasBlob(blob)) {
                        disk.syncDirectory();
                        intactFiles.addFile(blob.name());
                    }
                    return true;
                }));
    }

    /** Like {@link #checkBlob}, on a thread of its own. If the read hangs, the file is among {@link #listIsolatedNames}. */
    void scrubBlob(Blob blob) {
        disk.runScrub(blob.name(), () -> checkBlob(blob, Scheduler.WorkClass.SCRUB));
    }

    /** Returns the files that this node can neither read nor replace until their scrub returns. */
    Set<String> listIsolatedNames() {
        return disk.listIsolatedFiles();
    }

    /** Reads file {@code name}, which no catalog describes, and returns its size and checksum with no replicas. */
    public Blob describeFile(String name) {
        return streamBlob(
                name,
                Scheduler.WorkClass.DISK,
                source -> new Blob(name, source.getSize(), computeChecksum(source), List.of()));
    }

    private static int computeChecksum(ByteSource source) throws IOException {
        long size = source.getSize();
        CRC32C checksum = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, size));
        for (long position = 0; position < size; position += buffer.limit()) {
            source.readFully(position, buffer.clear().limit((int) Math.min(BUFFER_BYTES, size - position)));
            checksum.update(buffer.flip());
        }
        return (int) checksum.getValue();
    }

    /** Stores {@code bytes} durably as blob {@code name}. */
    public Blob storeBytes(String name, byte[] bytes) {
        try (TemporaryFile file = BlobNames.hasOnlyIds(name)
                ? createWithoutBarrier(bytes.length, false)
                : createTemporaryFile(bytes.length)) {
            file.appendBytes(ByteBuffer.wrap(bytes));
            return file.commitAs(name);
        }
    }

    /** Returns the contents of the small file {@code name}. */
    public byte[] readBytes(String name) {
        return readBlob(name, Scheduler.WorkClass.DISK, source -> {
            byte[] contents = new byte[Math.toIntExact(source.getSize())];
            source.readFully(0, ByteBuffer.wrap(contents));
            return contents;
        });
    }

    public static boolean isArchivedFileName(String fileName) {
        return fileName.startsWith(ARCHIVE_PREFIX);
    }

    /** Stores {@code bytes} durably as {@code archived-<name>}, which is no blob: nothing replicates, reports or collects it. */
    public void archiveBytes(String name, byte[] bytes) {
        try (TemporaryFile file = createWithoutBarrier(bytes.length, false)) {
            file.appendBytes(ByteBuffer.wrap(bytes));
            file.commitFile(ARCHIVE_PREFIX + name, false);
            archivedNames.add(name);
        }
    }

    void deleteArchivedFile(String name) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            disk.deleteFile(ARCHIVE_PREFIX + name);
            disk.syncDirectory();
            return archivedNames.remove(name);
        });
    }

    public List<String> listArchivedNames() {
        return List.copyOf(archivedNames);
    }

    public byte[] readArchivedBytes(String name) {
        return readBytes(ARCHIVE_PREFIX + name);
    }

    /** Stores the output of {@code writer}, about {@code expectedBytes}, durably as blob {@code name}. */
    public void storeContents(String name, long expectedBytes, Scheduler.WorkClass workClass, FileWriter writer) {
        try (TemporaryFile file = createTemporaryFile(expectedBytes)) {
            file.writeContents(workClass, output -> {
                writer.writeFile(output);
                return true;
            });
            file.commitAs(name);
        }
    }

    /** Creates a file for about {@code expectedBytes}, which is deleted on close unless it is committed. */
    public TemporaryFile createTemporaryFile(long expectedBytes) {
        return createTemporaryFile(expectedBytes, false);
    }

    /** Like {@link #createTemporaryFile(long)}, and writes through the page cache if {@code isCached}. */
    public TemporaryFile createTemporaryFile(long expectedBytes, boolean isCached) {
        writeBarrier.run();
        return createWithoutBarrier(expectedBytes, isCached);
    }

    private TemporaryFile createWithoutBarrier(long expectedBytes, boolean isCached) {
        return createFile(UnaryOperator.identity(), expectedBytes, isCached, new TemporaryFile.WriteListener() {
            @Override
            public void recordFailure(long acceptedBytes, IOException error) {
                writeFailures.recordFailure(expectedBytes, acceptedBytes, error);
            }

            @Override
            public void recordCommit(long size) {
                writeFailures.recordSuccess(size);
            }
        });
    }

    /** Creates a file whose failures are not recorded, because the {@link DiskProbe} reports them and their end itself. */
    TemporaryFile createProbeFile(int directoryIndex) {
        return createFile(name -> disk.pinName(name, directoryIndex), 0, false, new TemporaryFile.WriteListener() {});
    }

    private TemporaryFile createFile(
            UnaryOperator<String> pinner, long expectedBytes, boolean isCached, TemporaryFile.WriteListener listener) {
        checkSpace(expectedBytes);
        String name = pinner.apply(TEMPORARY_PREFIX + Long.toHexString(scheduler.getRandomLong()));
        return new TemporaryFile(disk, scheduler, name, intactFiles, abandonedNames::add, listener, isCached);
    }

    /** Throws unless {@code expectedBytes} are usable. */
    public void checkSpace(long expectedBytes) {
        long usableBytes = getUsableBytes();
        if (usableBytes < expectedBytes) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "disk space is exhausted on " + nodeName + ": " + expectedBytes + " bytes are needed and "
                            + usableBytes + " are usable");
        }
    }

    /** Records that file {@code name} failed a read, so that it is checked and fetched again. Call it from a unit of work. */
    public void markDamaged(String name, String reason) {
        intactFiles.markDamaged(name, intactFiles.getGeneration(name), reason);
    }

    /** Finds the files of {@code kind} that were deleted by another program, without reading any. */
    public void markVanishedFiles(BlobKind kind) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            intactFiles.markVanishedFiles(kind);
            return true;
        });
    }

    /** Returns the names of the files on the disk, including the damaged ones. */
    public List<String> listBlobFiles() {
        return scheduler.runWork(Scheduler.WorkClass.DISK, intactFiles::scanDirectory);
    }

    /** Repeats the failed deletions of temporary files, which succeed once the disk is writable again. */
    void deleteAbandonedFiles() {
        for (String name : abandonedNames) {
            Tasks.tryAction(
                    "Deleting " + name,
                    () -> scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
                        disk.deleteFile(name);
                        return abandonedNames.remove(name);
                    }));
        }
    }

    /** Makes the deletions so far survive a power loss. */
    public void syncDirectory() {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            disk.syncDirectory();
            return true;
        });
    }

    void deleteBlob(String name) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            intactFiles.deleteFile(name);
            return true;
        });
    }

    /** Writes the contents of a new file. */
    @FunctionalInterface
    public interface FileWriter {
        void writeFile(OutputStream output) throws IOException;
    }

    /** Reads an open file. */
    @FunctionalInterface
    public interface FileReader<T> {
        T readFile(ByteSource source) throws IOException;
    }
}
