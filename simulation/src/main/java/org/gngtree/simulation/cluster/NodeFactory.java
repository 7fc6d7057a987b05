package org.gngtree.simulation.cluster;

import java.util.function.Supplier;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Starts the program of a node. Tests wrap {@link #PRODUCTION} to plant bugs without a switch in production code. */
@FunctionalInterface
public interface NodeFactory {
    NodeFactory PRODUCTION = createWithLevels(() -> FeatureLevels.SUPPORTED);

    /** Returns a factory for the production program with the feature levels that {@code levels} supplies at each start of a node. */
    static NodeFactory createWithLevels(Supplier<FeatureLevels> levels) {
        return (descriptor, settings, runtime, log) -> {
            ClusterNode node = new ClusterNode(descriptor, settings, runtime, log, levels.get());
            node.start();
            return node.getApi();
        };
    }

    /** Starts a node and returns its API. {@code log} is null on a worker. */
    ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log);
}
