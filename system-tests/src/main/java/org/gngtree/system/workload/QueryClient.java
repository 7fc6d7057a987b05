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
    private final Session session;
    private final QueryPool pool;
    private final List<String> ownEndpoints;
    private final Random random;

    private QueryClient(String name, Session session, QueryPool pool, List<String> ownEndpoints) {
        this.name = name;
        this.session = session;
        this.pool = pool;
        this.ownEndpoints = ownEndpoints;
        this.random = session.options().createRandom(name);
    }

    /** Starts all query clients. They ask for no version below {@code firstVersion}. */
    static void startClients(Session session, QueryPool pool, long firstVersion) {
        int clientCount = session.options().queryClientCount();
        Duration interval =
                Duration.ofNanos((long) (1e9 * clientCount / session.options().queriesPerSecond()));
        for (int index = 0; index < clientCount; index++) {
            QueryClient client =
                    new QueryClient("query-" + index, session, pool, session.assignEndpoints(index, clientCount));
            session.threads().startClient(client.name, interval, () -> client.runQuery(firstVersion));
        }
    }

    private void runQuery(long firstVersion) throws InterruptedException {
        long latestVersion = session.state().getLatestVersion();
        Recorder recorder = session.recorder();
        int probeIndex = pool.chooseProbe(random);
        QueryRequest query = pool.chooseQuery(probeIndex, random);
        Request request = session.requests()
                .runQuery(
                        switch (random.nextInt(8)) {
                            case 0 -> query.withVersion(latestVersion);
                            case 1 -> query.withVersion(Math.max(firstVersion, latestVersion - 1));
                            case 2, 3 -> query.withMinVersion(latestVersion);
                            default -> query;
                        });
        List<String> endpoints = new ArrayList<>(recorder.getEndpoints());
        Collections.shuffle(endpoints, random);
        List<String> candidates = recorder.selectEndpoints(ownEndpoints);
        Collections.swap(endpoints, 0, endpoints.indexOf(candidates.get(random.nextInt(candidates.size()))));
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
