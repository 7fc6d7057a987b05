package org.gngtree.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportSession;
import org.gngtree.api.ExportSummary;
import org.gngtree.api.ImportSession;
import org.gngtree.api.PartDigests;
import org.gngtree.api.RestoreSession;

/** Moves the files of one export or restore between a cluster and a directory that only this process needs to see, several at a time. */
public final class ExportTransfer {
    private final GngTreeClient client;
    private final ExportDirectory directory;
    private final DoubleConsumer progressListener;

    /** Ends what is open in the cluster. */
    private volatile Runnable release = () -> {};

    /** {@code progressListener} receives the completed fraction, from one thread at a time. */
    public ExportTransfer(GngTreeClient client, ExportDirectory directory, DoubleConsumer progressListener) {
        this.client = client;
        this.directory = directory;
        this.progressListener = progressListener;
    }

    /** Writes the current revision. After a failure, it deletes the parts that it has written. */
    public ExportSummary exportDataset(String dataset) throws IOException {
        directory.checkEmptyExcept(Set.of());
        ExportSession session = client.beginExport(dataset, null);
        release = () -> client.endExport(dataset, session.id());
        List<String> names = session.partNames();
        String[] digests = new String[names.size()];
        try {
            transferParts(names.size(), (view, index) -> {
                byte[] part = view.getExportPart(dataset, session.id(), index);
                digests[index] = PartDigests.computeDigest(part, 0);
                directory.writeFile(names.get(index), part);
            });
            directory.checkEmptyExcept(Set.copyOf(names));
            directory.writeFile(
                    ExportDirectory.MANIFEST_NAME,
                    client.createExportManifest(dataset, session.id(), new PartDigests(List.of(digests))));
        } catch (IOException | RuntimeException failure) {
            deleteParts(
                    IntStream.range(0, names.size())
                            .filter(index -> digests[index] != null)
                            .mapToObj(names::get)
                            .toList(),
                    failure);
            throw failure;
        } finally {
            cancelTransfer();
        }
        return new ExportSummary(dataset, session.revision(), session.rowCount(), names.size());
    }

    /** Creates {@code dataset}. After a failure, the cluster discards the parts that it has stored. */
    public DatasetStatus restoreDataset(String dataset) throws IOException {
        RestoreSession session =
                client.beginRestore(dataset, directory.requireFile(ExportDirectory.MANIFEST_NAME), null);
        release = () -> client.abortImport(session.id());
        List<String> names = session.partNames();
        try {
            directory.checkComplete(names);
            transferParts(
                    names.size(),
                    (view, index) -> view.uploadRestorePart(
                            dataset, session.id(), index, directory.requireFile(names.get(index))));
            DatasetStatus status = client.commitImport(session.id(), names.size());
            release = () -> {};
            return status;
        } finally {
            cancelTransfer();
        }
    }

    /** Ends the export or restore in the cluster, so that the running transfer fails. Any thread may call it. */
    public void cancelTransfer() {
        Runnable action = release;
        release = () -> {};
        try {
            action.run();
        } catch (ApiException exception) {
            // The cluster ends it after its timeout.
        }
    }

    private void deleteParts(List<String> names, Exception failure) {
        try {
            for (String name : names) {
                directory.deleteFile(name);
            }
        } catch (IOException deletionFailure) {
            failure.addSuppressed(deletionFailure);
        }
    }

    /** Each thread starts at another endpoint. A failure is thrown once all have ended. */
    private void transferParts(int partCount, PartAction action) throws IOException {
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicInteger finishedCount = new AtomicInteger();
        // The HTTP client holds a part twice.
        int threadCount = ChunkUploader.computeUploadCount(
                client.getEndpoints().size(),
                ImportSession.MAX_CHUNK_BYTES,
                Runtime.getRuntime().maxMemory() / 2);
        ExecutorService executor = Executors.newCachedThreadPool(ChunkUploader::createUploadThread);
        try {
            List<Callable<Boolean>> tasks = new ArrayList<>();
            while (tasks.size() < threadCount) {
                GngTreeClient view = client.createView(tasks.size());
                tasks.add(() -> {
                    try {
                        for (int index; (index = nextIndex.getAndIncrement()) < partCount; ) {
                            action.transferPart(view, index);
                            synchronized (this) {
                                progressListener.accept((double) finishedCount.incrementAndGet() / partCount);
                            }
                        }
                        return true;
                    } finally {
                        nextIndex.set(partCount);
                    }
                });
            }
            for (Future<Boolean> result : executor.invokeAll(tasks)) {
                result.get();
            }
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof RuntimeException failure) {
                throw failure;
            }
            throw exception.getCause() instanceof IOException failure ? failure : new IOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the transfer of " + directory.getLocation() + " was interrupted");
        } finally {
            executor.shutdownNow();
        }
    }

    @FunctionalInterface
    private interface PartAction {
        void transferPart(GngTreeClient view, int index) throws IOException;
    }
}
