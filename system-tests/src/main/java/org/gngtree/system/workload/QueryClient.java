package org.gngtree.system.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.Request;

/**
 * Sends each query to one of its own endpoints first, and then fails over to the others. Own endpoints keep every
 * node under load, and keep one paused node from blocking all clients.
 */
final class QueryClient {
    /** Longer than the 30 s after which a node must fail a query explicitly. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(40);

    private final String name;
    private final Recorder recorder;
    private final Requests requests;
    private final QueryPool pool;
    private final List<String> ownEndpoints;
    private final Random random;

    QueryClient(
            String name,
            Recorder recorder,
            Requests requests,
            QueryPool pool,
            List<String> ownEndpoints,
            Random random) {
        this.name = name;
        this.recorder = recorder;
        this.requests = requests;
        this.pool = pool;
        this.ownEndpoints = ownEndpoints;
        this.random = random;
    }

    void runQuery(long latestVersion) throws InterruptedException {
        int probeIndex = pool.chooseProbe(random);
        QueryRequest query = pool.chooseQuery(probeIndex, random);
        Request request = requests.runQuery(
                switch (random.nextInt(8)) {
                    case 0 -> query.withVersion(latestVersion);
                    case 1 -> query.withVersion(Math.max(1, latestVersion - 1));
                    case 2, 3 -> query.withMinVersion(latestVersion);
                    default -> query;
                });
        List<String> endpoints = new ArrayList<>(recorder.getEndpoints());
        Collections.shuffle(endpoints, random);
        Collections.swap(endpoints, 0, endpoints.indexOf(ownEndpoints.get(random.nextInt(ownEndpoints.size()))));
        long callId = recorder.createCallId();
        for (String endpoint : endpoints) {
            Operation operation = recorder.sendRequest(name, callId, endpoint, request, QUERY_TIMEOUT);
            if (operation.hasSucceeded()) {
                pool.registerAnswer(probeIndex, operation.parseReply(Answer.class));
            }
            if (operation.hasSucceeded() || operation.wasRefused()) {
                return;
            }
        }
    }
}
