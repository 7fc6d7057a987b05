package org.gngtree.cluster.build.publish;

import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.BlobReplicator;

/** A way to bring a shard that this worker has stored to its full replica count. */
sealed interface ReplicationPlan {
    /** Returns {@code localBlob} with all its replicas. */
    Blob replicateShard(ShardRequest request, Blob localBlob);

    /** See {@link ExecutionPlan.Replication#COPY}. */
    record Copy(BlobReplicator replicator) implements ReplicationPlan {
        @Override
        public Blob replicateShard(ShardRequest request, Blob localBlob) {
            return replicator.replicateLocalBlob(localBlob);
        }
    }

    /** See {@link ExecutionPlan.Replication#BUILD_ON_EACH}. */
    record BuildOnEach(NodeContext node, BlobReplicator replicator) implements ReplicationPlan {
        @Override
        public Blob replicateShard(ShardRequest request, Blob localBlob) {
            return replicator.replicateLocalBlob(
                    localBlob,
                    (target, blob) -> node.peers()
                            .callNode(target, ShardRequest.METHOD, request.forwardFrom(node.getName(), blob)));
        }
    }
}
