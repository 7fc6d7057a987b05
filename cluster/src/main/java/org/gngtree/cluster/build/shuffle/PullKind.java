package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.Locale;
import org.gngtree.cluster.rpc.RpcMethod;

/** The rows that a worker pulls. */
enum PullKind {
    /** The training samples of some tree nodes. */
    SAMPLE(RpcMethod.Purpose.TRAINING),
    /** All rows of one shard. */
    SHARD(RpcMethod.Purpose.SHUFFLE);

    private final RpcMethod.Purpose purpose;

    PullKind(RpcMethod.Purpose purpose) {
        this.purpose = purpose;
    }

    /** Defines the remote procedure {@code build.<verb>-<kind>}. */
    RpcMethod<PullRequest, ByteBuffer> defineMethod(String verb) {
        return RpcMethod.defineBulk(
                "build." + verb + "-" + name().toLowerCase(Locale.ROOT), purpose, PullRequest.class);
    }
}
