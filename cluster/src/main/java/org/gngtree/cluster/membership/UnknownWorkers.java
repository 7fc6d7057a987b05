package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.KnownWorker;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Finds the {@link Catalog#listUnknownWorkers} in the {@code cluster.json} and the records of all nodes, since any file may be outdated. Below
 * feature level 2, only this node's file counts. See journal/K1062-erasure-omits-added-worker.md.
 */
public final class UnknownWorkers {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    public static final RpcMethod<LeaderRequest<Boolean>, String[]> LIST =
            LeaderRequest.defineMethod("leader.unknown-workers", TIMEOUT, Boolean.class, String[].class);

    /** Takes a history id. */
    private static final RpcMethod<String, KnownWorker[]> LIST_LOCAL = RpcMethod.define(
            "members.unknown-workers", RpcMethod.Purpose.CONTROL, TIMEOUT, String.class, KnownWorker[].class);

    private UnknownWorkers() {}

    /** {@code recordReader} returns the workers that this node has recorded and that its argument lacks. */
    public static void registerHandler(NodeContext node, Function<Catalog, List<KnownWorker>> recordReader) {
        node.rpc().registerHandler(LIST_LOCAL, historyId -> {
            Catalog catalog = node.getCatalog();
            if (!catalog.findHistoryId().equals(historyId)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE, node.getName() + " lacks the catalog of history '" + historyId + "'");
            }
            return catalog.listUnknownWorkers(
                            Stream.concat(streamConfiguredWorkers(node), recordReader.apply(catalog).stream())
                                    .toList())
                    .toArray(KnownWorker[]::new);
        });
    }

    /** Has the leader call {@link #collectWorkers}, so that its own file always counts. */
    public static List<String> fetchNames(NodeContext node, Catalog catalog) {
        return needsSurvey(catalog)
                ? List.of(node.catalogClient().callLeader(LIST, true))
                : List.copyOf(collectWorkers(node, catalog, List.of()).keySet());
    }

    /** Returns, by name, the workers of which this node or a replying one of {@code members} knows. */
    public static SortedMap<String, NodeDescriptor> collectWorkers(
            NodeContext node, Catalog catalog, Collection<String> members) {
        return mergeReplies(node, catalog, surveyMembers(node, catalog, members));
    }

    /** Returns false only if every member confirms that it knows of no such worker. */
    public static boolean mayHaveUnknownWorker(NodeContext node, Catalog catalog) {
        SortedMap<String, KnownWorker[]> replies =
                surveyMembers(node, catalog, catalog.members().keySet());
        return (needsSurvey(catalog) && replies.size() < catalog.members().size())
                || !mergeReplies(node, catalog, replies).isEmpty();
    }

    private static Stream<KnownWorker> streamConfiguredWorkers(NodeContext node) {
        return node.settings().configuredWorkers().stream().map(worker -> new KnownWorker(worker, null));
    }

    private static boolean needsSurvey(Catalog catalog) {
        return catalog.findEpoch().clusterId() != null && catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
    }

    private static SortedMap<String, KnownWorker[]> surveyMembers(
            NodeContext node, Catalog catalog, Collection<String> members) {
        if (!needsSurvey(catalog)) {
            return new TreeMap<>();
        }
        return Broadcast.callEach(
                node.scheduler(),
                HedgePolicy.LARGE_QUERY,
                members.stream()
                        .filter(name -> !node.catalogClient().hasHeartbeatTimedOut(name))
                        .toList(),
                name -> node.rpc()
                        .callNode(catalog.requireMember(name).descriptor(), LIST_LOCAL, catalog.findHistoryId()));
    }

    /** Keeps the highest generation of each name, whose removal revokes the lower ones too. */
    private static SortedMap<String, NodeDescriptor> mergeReplies(
            NodeContext node, Catalog catalog, SortedMap<String, KnownWorker[]> replies) {
        List<KnownWorker> workers = Stream.concat(
                        streamConfiguredWorkers(node), replies.values().stream().flatMap(Arrays::stream))
                .toList();
        return catalog.listUnknownWorkers(workers).stream()
                .map(KnownWorker::descriptor)
                .collect(Collectors.toMap(
                        NodeDescriptor::name,
                        Function.identity(),
                        BinaryOperator.maxBy(Comparator.comparingLong(NodeDescriptor::resolveGeneration)),
                        TreeMap::new));
    }
}
