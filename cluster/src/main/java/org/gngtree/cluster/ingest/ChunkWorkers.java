package org.gngtree.cluster.ingest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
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

    /** Returns the available workers, starting with the one that stores chunk {@code chunkIndex} of an upload. */
    static List<String> listWorkers(NodeContext node, long importId, int chunkIndex) {
        List<String> workers = new ArrayList<>(node.peers().listAvailableWorkers());
        if (!workers.isEmpty()) {
            Collections.rotate(workers, -(int)
                    ((importId + ImportSession.selectWorkerIndex(chunkIndex, workers.size())) % workers.size()));
        }
        return workers;
    }

    /** Returns up to {@code count} random available workers other than {@code worker}. */
    static List<String> drawSubstitutes(NodeContext node, String worker, int count) {
        List<String> others = new ArrayList<>(node.peers().listAvailableWorkers());
        others.remove(worker);
        Collections.shuffle(others, new Random(node.scheduler().getRandomLong()));
        return others.subList(0, Math.min(count, others.size()));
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
