package org.gngtree.cluster.query.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.rows.ShardRows;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.SharedScan;
import org.gngtree.core.search.SubtreePass;
import org.jspecify.annotations.Nullable;

/**
 * Advances one {@link SharedScan} in the steps of a {@link SearchScheduler.Job}. A step scans a segment or measures one request in
 * a row file. Other rows are deferred to the caller. If they are too many, a virtual thread waits for them from the input chunks.
 */
final class ScanDriver {
    private static final Duration REMOTE_ROUND_TIMEOUT = Duration.ofSeconds(1);
    private static final double[] NO_VALUES = {};

    private final Tasks tasks;
    private final SearchScheduler.Job job;
    private final ShardRows rows;
    private final DeferredRowCollector deferredRows;
    private final List<ScopedQuery> queries;
    /** Null if the scan runs its passes itself. */
    private final @Nullable BatchScanners scanners;

    private @Nullable SharedScan scan;
    /** The passes that {@link #scanners} must run before the next step. */
    private List<SubtreePass> sharedPasses = List.of();

    /** The requests of the current round; none while it is being scanned. */
    private List<RowRequest> requests = List.of();

    private List<double[]> measurements = new ArrayList<>();
    private final SortedMap<Integer, RowRequest> missingRequests = new TreeMap<>();
    private List<SearchResult> results = List.of();

    ScanDriver(
            Tasks tasks,
            SearchScheduler.Job job,
            ShardRows rows,
            DeferredRowCollector deferredRows,
            @Nullable BatchScanners scanners,
            List<ScopedQuery> queries) {
        this.scanners = scanners;
        this.tasks = tasks;
        this.job = job;
        this.rows = rows;
        this.deferredRows = deferredRows;
        this.queries = queries;
    }

    CompletableFuture<List<SearchResult>> startScan() {
        return job.startSteps(this::runStep).thenCompose(_ -> {
            if (scanners != null && !sharedPasses.isEmpty()) {
                return scanners.startPasses(sharedPasses, queries.size(), job).thenCompose(_ -> startScan());
            }
            return missingRequests.isEmpty()
                    ? CompletableFuture.completedFuture(results)
                    : startRemoteMeasurement().thenCompose(_ -> startScan());
        });
    }

    /** Returns false once the scan has finished, or must wait for its shared passes or for rows from the input chunks. */
    private boolean runStep() {
        if (scan == null) {
            scan = new SharedScan(queries, rows);
        }
        if (measurements.size() < requests.size()) {
            RowRequest request = requests.get(measurements.size());
            Optional<double[]> measured = rows.measureLocally(request);
            if (measured.isEmpty()) {
                missingRequests.put(measurements.size(), request);
            }
            measurements.add(measured.orElse(NO_VALUES));
        } else if (!missingRequests.isEmpty()) {
            return tryDeferMissingRequests();
        } else if (!requests.isEmpty()) {
            scan.acceptMeasurements(measurements);
            requests = List.of();
            measurements = new ArrayList<>();
        } else if (scanners != null) {
            sharedPasses = scan.planNextPasses();
            return sharedPasses.isEmpty() && startRound(scan);
        } else if (!scan.advanceScan()) {
            return startRound(scan);
        }
        return true;
    }

    /** Takes the next rows to measure, or the results. Returns false in the latter case. */
    private boolean startRound(SharedScan scanned) {
        requests = scanned.findRowsToMeasure();
        if (requests.isEmpty()) {
            results = scanned.getResults();
        }
        return !requests.isEmpty();
    }

    private boolean tryDeferMissingRequests() {
        if (!deferredRows.tryDeferRequests(missingRequests.values())) {
            return false;
        }
        missingRequests.forEach((index, request) -> {
            // No query accepts this distance. The upper bounds of the rows still limit the scan.
            double[] distances = new double[request.ids().length];
            Arrays.fill(distances, Double.NaN);
            measurements.set(index, distances);
        });
        missingRequests.clear();
        return true;
    }

    private CompletableFuture<Boolean> startRemoteMeasurement() {
        List<RowRequest> remoteRequests = List.copyOf(missingRequests.values());
        boolean isLarge = rows.isLargeMeasurement(remoteRequests);
        job.expectProgressWithin(REMOTE_ROUND_TIMEOUT);
        CompletableFuture<Boolean> measurement = tasks.forkTask(() -> {
            Iterator<double[]> measured =
                    rows.measureRemotely(remoteRequests, job.getCancellation()).iterator();
            missingRequests.keySet().forEach(index -> measurements.set(index, measured.next()));
            missingRequests.clear();
            return true;
        });
        // These calls are hedged themselves, and another replica would have to make the same ones.
        job.expectProgressWhile(() -> isLarge, measurement);
        return measurement;
    }
}
