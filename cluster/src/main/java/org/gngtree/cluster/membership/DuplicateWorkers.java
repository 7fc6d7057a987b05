package org.gngtree.cluster.membership;

import java.time.Duration;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.RpcMethod;

/** Keeps a second process from taking the name of a running worker. Needs feature level 2. See journal/K121-replaced-before-upgrade.md. */
final class DuplicateWorkers {
    private static final RpcMethod<Boolean, NodeDescriptor> DESCRIBE = RpcMethod.define(
            "node.describe", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(2), Boolean.class, NodeDescriptor.class);

    private DuplicateWorkers() {}

    static void registerHandler(NodeContext node) {
        node.rpc().registerInMemoryHandler(DESCRIBE, _ -> node.self());
    }

    /** Runs on the leader before the registration of {@code worker}. The error code tells {@link CatalogClient} that its process must end. */
    static void checkName(NodeContext node, Catalog catalog, NodeDescriptor worker) {
        Member member = catalog.members().get(worker.name());
        if (member != null
                && worker.role() == NodeRole.WORKER
                && catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                && member.descriptor().resolveGeneration() == worker.resolveGeneration()
                && !member.descriptor().address().equals(worker.address())
                && isRunning(node, member.descriptor())) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    ("%s already runs at %s. Stop one of the two for good. To move it to this machine, run 'gngtree init --replace %1$s' with"
                                    + " this address, and copy the configuration here")
                            .formatted(worker.name(), member.descriptor().address()));
        }
    }

    /** After a change of its host name, the registered address leads to the new process, which then describes itself with the new one. */
    private static boolean isRunning(NodeContext node, NodeDescriptor registered) {
        try {
            NodeDescriptor running = node.rpc().callNode(registered, DESCRIBE, true);
            return running.name().equals(registered.name()) && running.address().equals(registered.address());
        } catch (ApiException _) {
            return false;
        }
    }
}
