package org.gngtree.cluster.rows;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.shard.ShardIndex;

/**
 * The rows of the shards of one search request. They come from a shard's row file while this worker has an intact one, and
 * otherwise from the input chunks. Thread-safe.
 */
public final class ShardRows {
    private static final double[] NO_VALUES = {};

    private final Scheduler scheduler;
    private final BlobStore store;
    private final OpenFiles<RowFile> rowFiles;
    private final InputRows inputRows;
    private final Scope scope;
    private final IdentityHashMap<ShardIndex, String> fileNames = new IdentityHashMap<>();

    ShardRows(Scheduler scheduler, BlobStore store, OpenFiles<RowFile> rowFiles, InputRows inputRows, Scope scope) {
        this.scheduler = scheduler;
        this.store = store;
        this.rowFiles = rowFiles;
        this.inputRows = inputRows;
        this.scope = scope;
        scope.shards.forEach((index, shard) -> fileNames.put(shard, scope.build.getRowsName(index)));
    }

    /** Measures the requests whose row files are readable. Runs in a unit of work. */
    public PartialMeasurements measureLocally(List<RowRequest> requests) {
        List<double[]> values = new ArrayList<>();
        SortedMap<Integer, RowRequest> missingRequests = new TreeMap<>();
        for (RowRequest request : requests) {
            Optional<double[]> measured = tryRowFile(request);
            if (measured.isEmpty()) {
                missingRequests.put(values.size(), request);
            }
            values.add(measured.orElse(NO_VALUES));
        }
        return new PartialMeasurements(values, missingRequests);
    }

    /** Returns the measurements of all requests. Waits for the network, so it must not run in a unit of work. */
    public List<double[]> completeRemotely(PartialMeasurements partial) {
        Duration timeout = Duration.ofNanos(scope.endNanoTime - scheduler.getNanoTime());
        try (Deadline deadline = new Deadline(scheduler, timeout, ErrorCode.UNAVAILABLE)) {
            Iterator<double[]> measured = inputRows
                    .measureRows(scope.build, List.copyOf(partial.missingRequests.values()), scope.purpose, deadline)
                    .iterator();
            List<double[]> values = new ArrayList<>(partial.values);
            partial.missingRequests.keySet().forEach(index -> values.set(index, measured.next()));
            return values;
        }
    }

    private Optional<double[]> tryRowFile(RowRequest request) {
        String name = Objects.requireNonNull(fileNames.get(request.shard()));
        if (!store.isIntact(name)) {
            return Optional.empty();
        }
        try {
            return Optional.of(rowFiles.readFile(
                    name,
                    source -> RowFile.open(source, name, request.shard().getSummary()),
                    file -> file.measureRows(request)));
        } catch (IOException error) {
            // The file is now marked as damaged, which logs the error and starts its refill.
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

    /** One array per request, which is empty for the requests that {@code missingRequests} lists by index. */
    public record PartialMeasurements(List<double[]> values, SortedMap<Integer, RowRequest> missingRequests) {
        public boolean isComplete() {
            return missingRequests.isEmpty();
        }
    }
}
