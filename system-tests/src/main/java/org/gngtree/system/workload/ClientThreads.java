package org.gngtree.system.workload;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs each client of a workload on its own thread. */
final class ClientThreads implements AutoCloseable {
    private final WorkloadOptions options;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Future<?>> clients = new LinkedHashMap<>();

    ClientThreads(WorkloadOptions options) {
        this.options = options;
    }

    /** Repeats {@code step} with random pauses until {@link #requestStop}. */
    void startClient(String name, Duration meanInterval, Task step) {
        Random random = options.createRandom(name + "-timing");
        clients.put(name, submitTask(() -> {
            while (!stopSignal.await(random.nextLong(2 * meanInterval.toNanos() + 1), TimeUnit.NANOSECONDS)) {
                step.run();
            }
        }));
    }

    /** Runs {@code task} once, and waits for it for at most the settle timeout. */
    void runTask(String name, Task task) throws InterruptedException, TimeoutException {
        awaitTask(name, submitTask(task));
    }

    /** Makes every client stop after its current step. */
    void requestStop() {
        stopSignal.countDown();
    }

    void awaitClients() throws InterruptedException, TimeoutException {
        for (Map.Entry<String, Future<?>> client : clients.entrySet()) {
            awaitTask("client " + client.getKey(), client.getValue());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    private Future<?> submitTask(Task task) {
        return executor.submit(() -> {
            task.run();
            return null;
        });
    }

    private void awaitTask(String name, Future<?> task) throws InterruptedException, TimeoutException {
        Duration timeout = options.settleTimeout();
        try {
            task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException exception) {
            throw new IllegalStateException(name + " failed: " + exception.getCause(), exception);
        } catch (TimeoutException exception) {
            throw new TimeoutException(name + " did not finish within " + timeout.toSeconds() + " s");
        }
    }

    @FunctionalInterface
    interface Task {
        void run() throws InterruptedException;
    }
}
