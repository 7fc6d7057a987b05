package org.gngtree.simulation;

import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.NodeFactory;

/** A scripted cluster that can start at feature level 1, and be upgraded later. */
final class UpgradableCluster {
    private FeatureLevels installedLevels = FeatureLevels.SUPPORTED;

    final ScriptedCluster scripted = new ScriptedCluster(NodeFactory.createWithLevels(() -> installedLevels));

    /** Takes effect only before the script runs. */
    void installLevel1() {
        installedLevels = new FeatureLevels(1, 1);
    }

    void upgradeCluster() {
        installedLevels = FeatureLevels.SUPPORTED;
        scripted.cluster.getNodes().forEach(node -> {
            node.getMachine().cutPower();
            scripted.cluster.startNode(node);
        });
        scripted.convergence.waitUntilResolved(
                "registration",
                () -> scripted.client.callWithRetries("status", ClusterApi::getUpgradeStatus).nodes().stream()
                                .allMatch(node -> node.maxFeatureLevel() > 1)
                        ? null
                        : "pending");
        scripted.client.callWithRetries("finalize", api -> api.finalizeUpgrade("finalize"));
    }
}
