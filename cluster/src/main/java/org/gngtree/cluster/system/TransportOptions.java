package org.gngtree.cluster.system;

import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyTransport}.
 *
 * @param identity connections from nodes with another cluster id are refused
 * @param address the host:port at which other nodes reach this node; the transport listens on its port
 * @param nodeNamesByAddress the configured nodes, for the messages that refuse one
 * @param generationsByName the generations of the configured nodes; 0 for a missing name
 * @param tls null for unencrypted connections
 * @param livenessTimeout how long a peer may be unresponsive while this node waits for it
 * @param receiveBudgetBytes the heap per traffic class for large frames that are partially received
 */
public record TransportOptions(
        ClusterIdentity identity,
        String address,
        String bindHost,
        Map<String, String> nodeNamesByAddress,
        Map<String, Long> generationsByName,
        @Nullable MutualTls tls,
        Duration livenessTimeout,
        long receiveBudgetBytes) {

    /** Describes a cluster of original nodes. */
    public TransportOptions(
            UUID clusterId,
            String address,
            String bindHost,
            Map<String, String> nodeNamesByAddress,
            @Nullable MutualTls tls,
            Duration livenessTimeout,
            long receiveBudgetBytes) {
        this(
                new ClusterIdentity(clusterId),
                address,
                bindHost,
                nodeNamesByAddress,
                Map.of(),
                tls,
                livenessTimeout,
                receiveBudgetBytes);
    }

    public TransportOptions withGenerations(Map<String, Long> generations) {
        return new TransportOptions(
                identity, address, bindHost, nodeNamesByAddress, generations, tls, livenessTimeout, receiveBudgetBytes);
    }

    /** Returns the production settings. */
    public static TransportOptions createDefault(
            UUID clusterId,
            String address,
            String bindHost,
            Map<String, String> nodeNamesByAddress,
            @Nullable MutualTls tls) {
        return new TransportOptions(clusterId, address, bindHost, nodeNamesByAddress, tls, Duration.ofSeconds(5), (long)
                (Runtime.getRuntime().maxMemory() * MemoryPool.RECEIVE_FRACTION));
    }
}
