package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.Problem;

/** Clients that repeat their requests. Every response must be right and complete, or else 503 {@code overloaded}. */
final class OverloadClients implements AutoCloseable {
    private static final int SLOW_BYTES_PER_SECOND = 500_000;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> clients = new ArrayList<>();
    private final List<Outcomes> allOutcomes = new ArrayList<>();
    private volatile boolean isRunning = true;

    /** Starts one client for each of {@code requests}. */
    Outcomes startClients(String description, List<HttpRequest> requests, Consumer<InputStream> bodyCheck) {
        Outcomes outcomes = new Outcomes(description, new AtomicInteger(), new AtomicInteger());
        allOutcomes.add(outcomes);
        for (HttpRequest request : requests) {
            clients.add(threads.submit(() -> {
                while (isRunning) {
                    sendRequest(request, outcomes, bodyCheck);
                    Thread.sleep(REQUEST_INTERVAL);
                }
                return true;
            }));
        }
        return outcomes;
    }

    /** Returns a stream that delivers 500 kB/s until the clients are stopped. */
    InputStream throttleStream(InputStream body) {
        return new FilterInputStream(body) {
            @Override
            public int read(byte[] destination, int offset, int length) throws IOException {
                int byteCount = in.read(destination, offset, length);
                if (isRunning) {
                    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(byteCount) / SLOW_BYTES_PER_SECOND);
                }
                return byteCount;
            }
        };
    }

    /** Runs for {@code minDuration}, and until each kind of request was accepted and {@code isDone} holds. */
    void runUntil(Duration minDuration, BooleanSupplier isDone) throws InterruptedException, ExecutionException {
        long startNanoTime = System.nanoTime();
        while (clients.stream().noneMatch(Future::isDone)
                && (System.nanoTime() - startNanoTime < minDuration.toNanos()
                        || allOutcomes.stream().anyMatch(outcomes -> outcomes.acceptedCount.get() == 0)
                        || !isDone.getAsBoolean())) {
            Thread.sleep(REQUEST_INTERVAL);
        }
        isRunning = false;
        for (Future<?> client : clients) {
            client.get();
        }
    }

    @Override
    public void close() {
        isRunning = false;
        allOutcomes.forEach(System.out::println);
        threads.shutdownNow();
        httpClient.shutdownNow();
    }

    private void sendRequest(HttpRequest request, Outcomes outcomes, Consumer<InputStream> bodyCheck)
            throws IOException, InterruptedException {
        HttpResponse<InputStream> response = httpClient.send(request, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = response.body()) {
            if (response.statusCode() < 300) {
                outcomes.acceptedCount.incrementAndGet();
                bodyCheck.accept(body);
            } else {
                Problem problem = ApiJson.MAPPER.readValue(body, Problem.class);
                assertThat(problem.code())
                        .as("%s: %s", outcomes.description, problem)
                        .isEqualTo("overloaded");
                outcomes.refusedCount.incrementAndGet();
            }
        }
    }

    /** The responses to one kind of request. */
    record Outcomes(String description, AtomicInteger acceptedCount, AtomicInteger refusedCount) {}
}
