package org.gngtree.system.workload;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;

/** Repeats a request on random endpoints until the cluster accepts or refuses it. Thread-safe. */
final class RetryingClient {
    static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    private static final Set<OperationType> STATUS_READS = Set.of(
            OperationType.GET_BUILD, OperationType.GET_DATASET, OperationType.LIST_FILES, OperationType.GET_SCHEDULE);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration SLOW_FAILURE_TIME = Duration.ofSeconds(2);
    private static final Duration AVOIDANCE_TIME = Duration.ofSeconds(30);

    private final String name;
    private final Recorder recorder;
    private final Duration writeTimeout;
    private final Random random;
    private final Map<String, Long> avoidedUntilMicros = new ConcurrentHashMap<>();

    RetryingClient(String name, Recorder recorder, WorkloadOptions options) {
        this.name = name;
        this.recorder = recorder;
        this.writeTimeout = options.writeTimeout();
        this.random = options.createRandom(name);
    }

    Random getRandom() {
        return random;
    }

    /** Returns the attempt that succeeded or was refused. */
    Operation callUntilDecided(Request request) throws InterruptedException {
        return callUntilDecided(request, recorder.createCallId());
    }

    /** Sends a decided request again, as a client does that lost the reply. */
    Operation repeatCall(Operation operation) throws InterruptedException {
        return callUntilDecided(operation.request(), operation.callId());
    }

    /** Like {@link #callUntilDecided}, and half of the time sends a duplicate, during the first attempt or later. */
    Operation callWithDuplicate(Request request) throws InterruptedException {
        int choice = random.nextInt(4);
        Operation operation = choice == 0 ? callWithConcurrentDuplicate(request) : callUntilDecided(request);
        if (choice == 1) {
            repeatCall(operation);
        }
        return operation;
    }

    /** Like {@link #callUntilDecided}, and sends a duplicate during the first attempt. */
    Operation callWithConcurrentDuplicate(Request request) throws InterruptedException {
        long callId = recorder.createCallId();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            executor.submit(() -> sendAttempt(request, callId));
            return callUntilDecided(request, callId);
        }
    }

    private Operation callUntilDecided(Request request, long callId) throws InterruptedException {
        while (true) {
            Operation operation = sendAttempt(request, callId);
            if (operation.hasSucceeded() || operation.wasRefused()) {
                return operation;
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private Operation sendAttempt(Request request, long callId) throws InterruptedException {
        boolean isStatusRead = STATUS_READS.contains(request.type());
        Operation operation = recorder.sendRequest(
                name, callId, chooseEndpoint(), request, isStatusRead ? READ_TIMEOUT : writeTimeout);
        long elapsedMicros = operation.completedMicros() - operation.invokedMicros();
        if (!operation.hasSucceeded() && elapsedMicros > TimeUnit.MICROSECONDS.convert(SLOW_FAILURE_TIME)) {
            avoidedUntilMicros.put(
                    operation.endpoint(), operation.completedMicros() + TimeUnit.MICROSECONDS.convert(AVOIDANCE_TIME));
        }
        return operation;
    }

    /** Avoids paused and partitioned nodes for a while, so that writes continue during a fault. */
    private String chooseEndpoint() {
        long nowMicros = recorder.getMicros();
        List<String> endpoints = recorder.selectEndpoints(recorder.getEndpoints());
        List<String> candidates = endpoints.stream()
                .filter(endpoint -> avoidedUntilMicros.getOrDefault(endpoint, 0L) <= nowMicros)
                .toList();
        if (candidates.size() <= endpoints.size() / 2) {
            avoidedUntilMicros.clear();
            candidates = endpoints;
        }
        return candidates.get(random.nextInt(candidates.size()));
    }
}
