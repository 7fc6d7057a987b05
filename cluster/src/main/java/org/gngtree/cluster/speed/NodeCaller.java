package org.gngtree.cluster.speed;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.rpc.RpcMethod;

/** Calls the members of the cluster by name. */
public interface NodeCaller {
    <Q, R> R callNode(String node, RpcMethod<Q, R> method, Q request);

    <Q, R> CompletableFuture<R> startCall(String node, RpcMethod<Q, R> method, Q request);

    /** Returns whether a call to {@code node} has succeeded in the last {@code duration}. */
    boolean hasRepliedWithin(String node, Duration duration);
}
