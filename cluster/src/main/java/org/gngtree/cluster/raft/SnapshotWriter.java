package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gngtree.core.io.DurableFiles;
import org.jspecify.annotations.Nullable;

/** Encodes and writes one snapshot at a time in the background, so that its size does not delay the log. Thread-safe. */
final class SnapshotWriter {
    private final Path directory;
    private final Consumer<Throwable> failureHandler;

    /** Held during a write, so that {@link #cancelSnapshot} can wait for it. */
    private final Object writeLock = new Object();

    private volatile @Nullable Job currentJob;

    SnapshotWriter(Path directory, Consumer<Throwable> failureHandler) {
        this.directory = directory;
        this.failureHandler = failureHandler;
    }

    /** Returns the snapshot files, the latest first. */
    List<Path> listSnapshots() throws IOException {
        return SnapshotFile.selectFiles(DurableFiles.listDirectory(directory));
    }

    boolean isIdle() {
        return currentJob == null;
    }

    /** Starts to write the result of {@code encoder}. The writer must be idle. */
    void startSnapshot(Supplier<SnapshotFile> encoder) {
        Job job = new Job();
        currentJob = job;
        Thread.ofPlatform().name("raft-snapshot").daemon().start(() -> {
            try {
                writeSnapshot(job, encoder.get());
            } catch (IOException | RuntimeException exception) {
                failureHandler.accept(exception);
            }
        });
    }

    boolean hasResult() {
        Job job = currentJob;
        return job != null && job.result != null;
    }

    /** Returns the snapshot if it has become durable, after which the writer is idle. */
    Optional<Result> takeResult() {
        Optional<Result> result = Optional.ofNullable(currentJob).map(job -> job.result);
        result.ifPresent(_ -> currentJob = null);
        return result;
    }

    /** Returns once no started snapshot will change the directory. */
    void cancelSnapshot() {
        synchronized (writeLock) {
            currentJob = null;
        }
    }

    private void writeSnapshot(Job job, SnapshotFile snapshot) throws IOException {
        synchronized (writeLock) {
            if (job.equals(currentJob)) {
                Path file = snapshot.writeFile(directory);
                // The previous snapshot stays, because a transfer to a follower may be about to open it.
                for (Path oldFile : listSnapshots().stream().skip(2).toList()) {
                    Files.delete(oldFile);
                }
                job.result = new Result(file, snapshot.position());
            }
        }
    }

    record Result(Path file, LogPosition position) {}

    private static final class Job {
        private volatile @Nullable Result result;
    }
}
