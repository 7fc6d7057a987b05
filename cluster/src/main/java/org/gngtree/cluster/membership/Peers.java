package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.speed.NodeCaller;
import org.gngtree.cluster.speed.NodeSpeeds;

/** Calls other nodes by name, and tracks which of them are probably down. Suspicion affects speed, never results. */
public final class Peers implements NodeCaller {
    /** With two heartbeat intervals added, longer than the leader needs to notice and report an unresponsive node. */
    private static final Duration SUSPICION_DURATION = Duration.ofSeconds(5);

    private static final int MAX_NAMED_WORKER_COUNT = 5;

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final CatalogClient catalogClient;
    private final Map<String, Failures> failuresByNode = new ConcurrentHashMap<>();
    private final Map<String, Long> replyNanoTimes = new ConcurrentHashMap<>();

    public Peers(Scheduler scheduler, Rpc rpc, CatalogClient catalogClient) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.catalogClient = catalogClient;
    }

    /** Calls {@code method} on {@code node}. A long call fails once the leader keeps reporting the node as down. */
    @Override
    public <Q, R> R callNode(String node, RpcMethod<Q, R> method, Q request) {
        Member member = catalogClient.getCatalog().members().get(node);
        if (member == null) {
            member = catalogClient.readLatest().members().get(node);
        }
        if (member == null) {
            throw createRemovalError(node);
        }
        try {
            NodeDescriptor descriptor = member.descriptor();
            R reply = rpc.callNode(descriptor, method, request, () -> isDown(descriptor));
            recordReply(node);
            return reply;
        } catch (ApiException error) {
            throw recordFailure(node, error);
        }
    }

    /** Like {@link #callNode}, with the semantics of {@link Rpc#startCall}. */
    @Override
    public <Q, R> CompletableFuture<R> startCall(String node, RpcMethod<Q, R> method, Q request) {
        Member member = catalogClient.getCatalog().members().get(node);
        if (member == null) {
            return CompletableFuture.failedFuture(createRemovalError(node));
        }
        return rpc.startCall(member.descriptor(), method, request).handle((reply, error) -> {
            if (error != null) {
                throw recordFailure(node, Tasks.toApiException(error));
            }
            recordReply(node);
            return reply;
        });
    }

    private void recordReply(String node) {
        failuresByNode.remove(node);
        replyNanoTimes.put(node, scheduler.getNanoTime());
    }

    @Override
    public boolean hasRepliedWithin(String node, Duration duration) {
        Long replyNanoTime = replyNanoTimes.get(node);
        return replyNanoTime != null && scheduler.getNanoTime() - replyNanoTime < duration.toNanos();
    }

    /** A node that was removed or has moved has no heartbeat timeout. */
    private boolean isDown(NodeDescriptor node) {
        Member member = catalogClient.getCatalog().members().get(node.name());
        return member == null
                || !member.descriptor().address().equals(node.address())
                || catalogClient.hasHeartbeatTimedOut(node.name());
    }

    private static ApiException createRemovalError(String node) {
        return new ApiException(ErrorCode.UNAVAILABLE, "node '" + node + "' was removed");
    }

    /** Suspects {@code node} if it did not reply, and returns the error to report. */
    private ApiException recordFailure(String node, ApiException error) {
        if (!Rpc.isUnreachable(error)) {
            return error;
        }
        long nanoTime = scheduler.getNanoTime();
        failuresByNode.merge(
                node, new Failures(nanoTime, nanoTime), (old, _) -> new Failures(old.firstNanoTime, nanoTime));
        return new ApiException(error.getCode(), node + " at " + error.getMessage(), error.getCause());
    }

    /** Returns whether the leader has not heard from {@code node}, or a recent call could not reach it. */
    public boolean isSuspected(String node) {
        return isSuspected(node, Duration.ZERO);
    }

    /** Like {@link #isSuspected(String)}, but failed calls count only once they span {@code minFailureDuration} without a reply. */
    public boolean isSuspected(String node, Duration minFailureDuration) {
        Failures failures = failuresByNode.get(node);
        return catalogClient.hasHeartbeatTimedOut(node)
                || (failures != null
                        && failures.lastNanoTime - failures.firstNanoTime >= minFailureDuration.toNanos()
                        && scheduler.getNanoTime() - failures.lastNanoTime < getSuspicionNanos());
    }

    private long getSuspicionNanos() {
        return SUSPICION_DURATION.toNanos()
                + 2 * catalogClient.getHeartbeatInterval().toNanos();
    }

    /** Returns whether {@code node} is suspected or slow. */
    public boolean isAvoided(String node) {
        return isSuspected(node) || catalogClient.isSlow(node);
    }

    /** Puts slow nodes after healthy ones and suspected nodes last, and keeps the order otherwise. */
    public List<String> orderByHealth(List<String> nodes) {
        return orderByHealth(nodes, Duration.ZERO);
    }

    /** Like {@link #orderByHealth(List)}, with the suspicion of {@link #isSuspected(String, Duration)}. */
    public List<String> orderByHealth(List<String> nodes, Duration minFailureDuration) {
        return orderNodes(nodes, catalogClient::isSlow, minFailureDuration);
    }

    private List<String> orderNodes(List<String> nodes, Predicate<String> isSlow, Duration minFailureDuration) {
        List<String> ordered = new ArrayList<>(nodes.size());
        int healthyCount = 0;
        int reachableCount = 0;
        for (String node : nodes) {
            if (isSuspected(node, minFailureDuration)) {
                ordered.add(node);
            } else {
                ordered.add(isSlow.test(node) ? reachableCount : healthyCount++, node);
                reachableCount++;
            }
        }
        return ordered;
    }

    /** Like {@link #orderByHealth}, for the calls of queries, which avoid fewer slow nodes, and try starting nodes after all other reachable ones. */
    public List<String> orderForQueries(List<String> nodes) {
        return orderForQueries(nodes, catalogClient.getSpeeds()::isSlowForSearches);
    }

    /** The same for a call that avoids the nodes that match {@code isSlow}. */
    public List<String> orderForQueries(List<String> nodes, Predicate<String> isSlow) {
        NodeSpeeds speeds = catalogClient.getSpeeds();
        List<String> ordered = orderNodes(nodes, isSlow, Duration.ZERO);
        if (speeds.hasStartingNodes()) {
            List<String> lastNodes = ordered.stream()
                    .filter(node -> speeds.isStarting(node) || isSuspected(node))
                    .toList();
            ordered.removeAll(lastNodes);
            ordered.addAll(lastNodes);
        }
        return ordered;
    }

    /** Returns the workers that accept data and are not avoided, in name order. */
    public List<String> listAvailableWorkers() {
        return catalogClient.getCatalog().listAcceptingWorkers().stream()
                .filter(name -> !isAvoided(name))
                .toList();
    }

    /** Returns whether {@code worker} may refuse a file for lack of space, according to the leader. */
    public boolean isLowOnSpace(String worker) {
        return catalogClient.isLowOnSpace(worker);
    }

    /**
     * Returns the workers that are offered new files and tasks, in name order: the available ones, without those that are low
     * on space if enough others remain for all replicas. A caller gives up only after every one that is low on space has refused.
     */
    public List<String> listTargetWorkers() {
        List<String> available = listAvailableWorkers();
        List<String> withSpace =
                available.stream().filter(name -> !isLowOnSpace(name)).toList();
        return withSpace.size() >= Catalog.MAX_REPLICA_COUNT ? withSpace : available;
    }

    /** Returns the workers that would accept data, but whose heartbeats have timed out. */
    public List<String> listDownWorkers() {
        return catalogClient.getCatalog().listAcceptingWorkers().stream()
                .filter(catalogClient::hasHeartbeatTimedOut)
                .toList();
    }

    /** Returns a suffix for an error message, as in " (down: worker-0, worker-1)", which is empty if no worker is down. */
    public String describeDownWorkers() {
        List<String> names = listDownWorkers();
        int namedCount = Math.min(names.size(), MAX_NAMED_WORKER_COUNT);
        return names.isEmpty()
                ? ""
                : " (down: " + String.join(", ", names.subList(0, namedCount))
                        + (names.size() > namedCount ? " and " + (names.size() - namedCount) + " more" : "") + ")";
    }

    /** The times of the first and the last failed call since the last reply. */
    private record Failures(long firstNanoTime, long lastNanoTime) {}
}
