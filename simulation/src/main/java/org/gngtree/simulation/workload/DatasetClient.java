package org.gngtree.simulation.workload;

import java.util.List;
import java.util.Optional;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.VerifyReport;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.gngtree.simulation.runtime.Trace;

/** Reads the status of one dataset, and verifies, rolls back and retires its versions. */
public final class DatasetClient {
    private final Client client;
    private final SimulationRandom random;
    private final Trace trace;
    private final DatasetHistory dataset;
    private int keyCount;

    public DatasetClient(SimulatedCluster cluster, DatasetHistory dataset) {
        this.client = new Client(cluster);
        this.random = cluster.getRandom();
        this.trace = cluster.getTrace();
        this.dataset = dataset;
    }

    public DatasetStatus getStatus() {
        long minRowCount = dataset.getAcknowledgedRowCount();
        long minVersion = dataset.getAcknowledgedVersion();
        DatasetStatus status = client.callWithRetries("get dataset", api -> api.getDataset(dataset.getName()));
        dataset.checkStatus(status, minRowCount, minVersion);
        return status;
    }

    public void setRetention(int versionCount) {
        client.callWithRetries(
                "retain " + versionCount, api -> api.setRetention(dataset.getName(), versionCount, null));
    }

    /** Verifies a version, and checks that a valid report describes it. Returns nothing if it has been retired. */
    public Optional<VerifyReport> verifyVersion(DatasetStatus.Version version) {
        Optional<VerifyReport> result = client.tryWithRetries(
                "verify version " + version.version(),
                ErrorCode.NOT_FOUND,
                api -> api.verifyVersion(dataset.getName(), version.version()));
        result.filter(VerifyReport::valid)
                .ifPresent(report -> trace.require(
                        report.version() == version.version()
                                && report.rowCount() == version.rowCount()
                                && report.treeDigest().equals(version.treeDigest()),
                        "verify",
                        () -> report + " does not describe " + version));
        // Only the loss of all replicas of a file may make a version invalid, until it is rebuilt.
        result.ifPresent(report -> trace.require(
                report.problems().stream()
                        .allMatch(problem ->
                                problem.matches("file \\S+ has no intact replica(, and .* rows are missing.*)?")),
                "verify",
                report::toString));
        return result;
    }

    /** Carries out one random operation on a retained version, if there is one. */
    void runRandomOperation() {
        List<DatasetStatus.Version> versions = getStatus().versions();
        if (versions.isEmpty()) {
            return;
        }
        DatasetStatus.Version version = random.drawElement(versions);
        switch (random.nextInt(4)) {
            case 0 -> rollBackDataset(version.version());
            case 1 -> setRetention(random.nextInt(1, 5));
            default -> verifyVersion(version);
        }
    }

    private void rollBackDataset(long version) {
        String key = "rollback-" + keyCount++;
        long minVersion = dataset.getAcknowledgedVersion() + 1;
        client.tryWithRetries(
                        key + " to " + version,
                        ErrorCode.NOT_FOUND,
                        api -> api.rollBackDataset(dataset.getName(), version, true, key))
                .ifPresent(status -> {
                    dataset.acknowledgeRollback(version);
                    dataset.checkStatus(status, 0, minVersion);
                    trace.incrementCounter("rollbacks");
                });
    }
}
