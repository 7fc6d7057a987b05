package org.gngtree.cluster.build.source;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** Sends this node's {@link HolderReport}s, at most one per heartbeat interval, and fetches the leader's decision. No method blocks. Thread-safe. */
final class HolderReporter {
    private final NodeContext node;
    private final long buildId;
    private final Map<String, HolderReport.Wait> waitsByHolder = new TreeMap<>();
    private final Set<Integer> unreadableShards = new TreeSet<>();
    private boolean isSending;

    HolderReporter(NodeContext node, long buildId) {
        this.node = node;
        this.buildId = buildId;
    }

    synchronized void reportWait(HolderReport.Wait wait) {
        waitsByHolder.merge(wait.holder(), wait, HolderReport.Wait::mergeWith);
        startSending();
    }

    /** If the report is lost, the next read of these files repeats it. */
    synchronized void reportUnreadableShards(List<Integer> shardIndexes) {
        unreadableShards.addAll(shardIndexes);
        startSending();
    }

    private void startSending() {
        if (!isSending) {
            isSending = true;
            node.scheduler().startThread(() -> {
                for (HolderReport report; (report = takeReport()) != null; ) {
                    sendReport(report);
                    node.tasks().sleep(node.catalogClient().getHeartbeatInterval());
                }
            });
        }
    }

    private synchronized @Nullable HolderReport takeReport() {
        HolderReport report = new HolderReport(
                buildId, node.getName(), List.copyOf(waitsByHolder.values()), List.copyOf(unreadableShards));
        isSending = !waitsByHolder.isEmpty() || !unreadableShards.isEmpty();
        waitsByHolder.clear();
        unreadableShards.clear();
        return isSending ? report : null;
    }

    private void sendReport(HolderReport report) {
        Tasks.tryAction(
                "Reporting holders of row files",
                () -> node.catalogClient().awaitRevision(node.catalogClient().callLeader(HolderReport.METHOD, report)));
    }
}
