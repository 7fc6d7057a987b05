package org.gngtree.cluster.rows;

import java.io.IOException;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.search.CellStore;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.shard.ShardIndex;

/**
 * The rows of the shards of one search request. They come from a shard's row file while this worker has an intact one, and
 * otherwise from the input chunks. Thread-safe.
 */
public final class ShardRows implements CellStore {

    private final Scheduler scheduler;
    private final BlobStore store;
    private final OpenFiles<RowFile> rowFiles;
    private final OpenFiles<CellFile> cellFiles;
    private final InputRows inputRows;
    private final Scope scope;
    private final IdentityHashMap<ShardIndex, String> fileNames = new IdentityHashMap<>();

    ShardRows(
            Scheduler scheduler,
            BlobStore store,
            OpenFiles<RowFile> rowFiles,
            OpenFiles<CellFile> cellFiles,
            InputRows inputRows,
            Scope scope) {
        this.cellFiles = cellFiles;
        this.scheduler = scheduler;
        this.store = store;
        this.rowFiles = rowFiles;
        this.inputRows = inputRows;
        this.scope = scope;
        scope.shards.forEach((index, shard) -> fileNames.put(shard, scope.build.getRowsName(index)));
    }

    @Override
    public boolean filterRows(ShardIndex shard, BoxFilter filter) {
        String name = BlobNames.getSiblingName(Objects.requireNonNull(fileNames.get(shard)), BlobKind.CELLS);
        return tryRead(cellFiles, name, source -> CellFile.open(source, name, shard.getSummary()), file -> {
                    file.filterRows(filter);
                    return true;
                })
                .isPresent();
    }

    /** Measures {@code request} if its row file is readable. Runs in a unit of work. */
    public Optional<double[]> measureLocally(RowRequest request) {
        String name = Objects.requireNonNull(fileNames.get(request.shard()));
        return tryRead(
                rowFiles,
                name,
                source -> RowFile.open(source, name, request.shard().getSummary()),
                file -> file.measureRows(request));
    }

    /** Returns whether {@link #measureRemotely} would be a large measurement of {@link InputRows}, which can take many seconds. */
    public boolean isLargeMeasurement(List<RowRequest> requests) {
        return InputRows.isLargeMeasurement(
                scope.purpose,
                requests.stream().mapToInt(request -> request.ids().length).sum());
    }

    /** Measures {@code requests} in the input chunks, or fails once {@code cancellation} completes. Waits for the network, so it must not run in a unit of work. */
    public List<double[]> measureRemotely(List<RowRequest> requests, CompletableFuture<?> cancellation) {
        Duration timeout = Duration.ofNanos(scope.endNanoTime - scheduler.getNanoTime());
        try (Deadline deadline = new Deadline(scheduler, timeout, ErrorCode.UNAVAILABLE)) {
            cancellation.thenRun(deadline::cancelRequest);
            return inputRows.measureRows(
                    scope.build,
                    requests.stream()
                            .map(request -> new InputRows.Request(request.query(), request.ids()))
                            .toList(),
                    scope.purpose,
                    deadline);
        }
    }

    private <F, T> Optional<T> tryRead(
            OpenFiles<F> files, String name, BlobStore.FileReader<F> parser, OpenFiles.Reader<F, T> reader) {
        if (!store.isIntact(name)) {
            return Optional.empty();
        }
        try {
            return Optional.of(files.readFile(name, parser, reader));
        } catch (IOException error) {
            // A damaged file is now marked, which logs the error and starts its refill.
            return Optional.empty();
        }
    }

    /**
     * What a search request reads.
     *
     * @param shards the resident indexes by shard index
     * @param purpose selects the priority of remote reads
     * @param endNanoTime when the sender stops waiting
     */
    public record Scope(BuildKey build, Map<Integer, ShardIndex> shards, RpcMethod.Purpose purpose, long endNanoTime) {}
}
