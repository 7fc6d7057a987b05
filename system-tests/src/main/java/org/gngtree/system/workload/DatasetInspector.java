package org.gngtree.system.workload;

import java.util.List;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.StoredRow;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.RowBatch;

/** Reads an existing dataset, so that a wrong option fails at once and not in the check of an expensive rebuild. */
final class DatasetInspector {
    private final WorkloadOptions options;
    private final Requests requests;
    private final RetryingClient client;

    DatasetInspector(Session session) {
        this.options = session.options();
        this.requests = session.requests();
        this.client = session.createClient(Operation.INSPECTOR);
    }

    /** Returns the build of the latest version, after confirming that it has the rows that the options describe. */
    BuildStatus findReferenceBuild() throws InterruptedException {
        List<BuildStatus> builds = client.callUntilDecided(requests.listBuilds()).parseBuilds().stream()
                .filter(build -> build.dataset().equals(options.dataset()))
                .toList();
        DatasetStatus dataset = client.callUntilDecided(requests.getDataset()).parseRequiredReply(DatasetStatus.class);
        RowBatch rows = options.initialRows();
        requireCondition(builds.stream().allMatch(build -> build.state().isFinal()), "no unfinished build", builds);
        requireCondition(dataset.retainedVersionCount() >= 2, "a retention of at least 2 versions", dataset);
        requireCondition(
                dataset.rowCount() == rows.rowCount()
                        && !dataset.versions().isEmpty()
                        && dataset.versions().getLast().rowCount() == rows.rowCount(),
                rows.rowCount() + " rows, all in the latest version",
                dataset);
        long lastId = rows.rowCount() - 1;
        StoredRow lastRow = client.callUntilDecided(requests.getRow(lastId)).parseRequiredReply(StoredRow.class);
        requireCondition(
                rows.getSlice(lastId, 1).matchesRow(lastRow, options.dimension()),
                "the unsorted rows of " + rows + " with dimension " + options.dimension(),
                "other values in row " + lastId);
        long buildId = dataset.versions().getLast().buildId();
        return client.callUntilDecided(requests.getBuild(buildId)).parseRequiredReply(BuildStatus.class);
    }

    private void requireCondition(boolean condition, String expected, Object actual) {
        if (!condition) {
            throw new IllegalArgumentException(
                    "dataset %s must have %s, got %s".formatted(options.dataset(), expected, actual));
        }
    }
}
