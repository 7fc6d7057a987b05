package org.gngtree.cluster.ingest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Chooses the workers that store a new chunk. The first choice is repeatable, so a repeated request overwrites its own files. Substitutes
 * are random, so repetitions find the workers with free space, however few they are.
 */
final class ChunkWorkers {
    private ChunkWorkers() {}

    /** Returns the target workers, starting with the one that stores chunk {@code chunkIndex} of an upload. */
    static List<String> listWorkers(NodeContext node, long importId, int chunkIndex) {
        List<String> workers = new ArrayList<>(node.peers().listTargetWorkers());
        if (!workers.isEmpty()) {
            Collections.rotate(workers, -(int)
                    ((importId + ImportSession.selectWorkerIndex(chunkIndex, workers.size())) % workers.size()));
        }
        return workers;
    }

    /** Returns target workers other than {@code worker} in random order: up to {@code count} with space, and then all that are low on it. */
    static List<String> drawSubstitutes(NodeContext node, String worker, int count) {
        List<String> others = new ArrayList<>(node.peers().listTargetWorkers());
        others.remove(worker);
        Collections.shuffle(others, new Random(node.scheduler().getRandomLong()));
        return Stream.concat(
                        others.stream()
                                .filter(other -> !node.peers().isLowOnSpace(other))
                                .limit(count),
                        others.stream().filter(node.peers()::isLowOnSpace))
                .toList();
    }

    /** Runs a dispatched task on {@code worker}, and on one substitute if {@code worker} replies with a retryable error. */
    static <Q, R> R callWithSubstitute(NodeContext node, String worker, RpcMethod<Q, R> method, Q request) {
        try {
            return node.peers().callNode(worker, method, request);
        } catch (ApiException error) {
            List<String> substitutes = drawSubstitutes(node, worker, 1);
            if (Rpc.isUnreachable(error) || !error.getCode().isRetryable() || substitutes.isEmpty()) {
                throw error;
            }
            return node.peers().callNode(substitutes.getFirst(), method, request);
        }
    }

    /** A worker stores one chunk in each round over all workers, so consecutive rounds alternate between its copysets. */
    static int getCopysetNumber(NodeContext node, ChunkWriter.Target target) {
        long workerCount = Math.max(
                1,
                node.getCatalog().members().values().stream()
                        .filter(Member::acceptsData)
                        .count());
        return (int) (target.importId() / workerCount + target.chunkIndex() / workerCount);
    }
}
