package org.gngtree.system.workload;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.system.history.Operation;

/** Reads the final state, after the last write. */
final class Auditor {
    private final Requests requests;
    private final RetryingClient client;
    private final Duration verifyInterval;

    Auditor(Session session, Duration verifyInterval) {
        this.requests = session.requests();
        this.client = session.createClient(Operation.AUDITOR);
        this.verifyInterval = verifyInterval;
    }

    /** Repeats each submission, lists the builds, and verifies the retained versions from {@code minVersion}. */
    void auditCluster(List<Operation> submissions, long minVersion) throws InterruptedException {
        for (Operation submission : submissions) {
            client.repeatCall(submission);
        }
        client.callUntilDecided(requests.listBuilds());
        List<DatasetStatus.Version> versions = client.callUntilDecided(requests.getDataset())
                .parseDataset()
                .map(DatasetStatus::versions)
                .orElse(List.of());
        for (DatasetStatus.Version version : versions) {
            while (version.version() >= minVersion
                    && reportsDamagedReplicas(client.callUntilDecided(requests.verifyVersion(version.version())))) {
                Thread.sleep(verifyInterval);
            }
        }
    }

    private static boolean reportsDamagedReplicas(Operation verify) {
        return verify.hasSucceeded() && !verify.parseReply(VerifyReport.class).hasAllReplicas();
    }
}
