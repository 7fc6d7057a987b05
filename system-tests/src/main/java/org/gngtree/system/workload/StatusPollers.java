package org.gngtree.system.workload;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.gngtree.system.history.Request;

/** The clients that read the progress of the newest build, the build list and the dataset. */
final class StatusPollers {
    static final int CLIENT_COUNT = 3;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private StatusPollers() {}

    static void startClients(Session session) {
        startClients(session, POLL_INTERVAL);
    }

    static void startClients(Session session, Duration pollInterval) {
        for (int index = 0; index < CLIENT_COUNT; index++) {
            String name = "poller-" + index;
            Random random = session.options().createRandom(name);
            List<String> endpoints = session.assignEndpoints(index, CLIENT_COUNT);
            session.threads().startClient(name, pollInterval, () -> pollStatus(session, name, endpoints, random));
        }
    }

    /** Reads once, without failover, so that a deposed leader or a restarted node gets the chance to answer. */
    private static void pollStatus(Session session, String name, List<String> endpoints, Random random)
            throws InterruptedException {
        Requests requests = session.requests();
        Request request = switch (random.nextInt(12)) {
            case 0 -> requests.listBuilds();
            case 1, 2, 3 -> requests.getDataset();
            default -> requests.getBuild(session.state().getLatestBuildId());
        };
        String endpoint = endpoints.get(random.nextInt(endpoints.size()));
        Recorder recorder = session.recorder();
        recorder.sendRequest(name, recorder.createCallId(), endpoint, request, RetryingClient.READ_TIMEOUT);
    }
}
