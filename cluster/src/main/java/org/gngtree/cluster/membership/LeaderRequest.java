package org.gngtree.cluster.membership;

import java.time.Duration;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import tools.jackson.databind.JavaType;

/**
 * The envelope of every call to the leader, which serves {@code body} only if its history includes {@code applied}, and
 * lists no node named {@code sender} with a generation above {@code generation}.
 */
public record LeaderRequest<Q>(String sender, long generation, AppliedRevision applied, Q body) {
    /** Defines a method for {@link CatalogClient#callLeader}. */
    public static <Q, R> RpcMethod<LeaderRequest<Q>, R> defineMethod(
            String name, Duration timeout, Class<Q> bodyType, Class<R> replyType) {
        JavaType requestType = Codec.CBOR.getTypeFactory().constructParametricType(LeaderRequest.class, bodyType);
        return new RpcMethod<>(
                name, RpcMethod.Purpose.CONTROL, timeout, Codec.createCbor(requestType), Codec.createCbor(replyType));
    }
}
