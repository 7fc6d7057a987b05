package org.gngtree.simulation.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.runtime.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** Calls the API of simulated nodes from threads of the client process, as an HTTP client with failover would. */
public final class Client {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(3);

    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final Tasks tasks;

    public Client(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.process = cluster.getClientProcess();
        this.tasks = new Tasks(process);
    }

    /** Runs {@code task} on a new client thread. An exception is a violation, and leaves the future incomplete. */
    public CompletableFuture<Void> startTask(Runnable task) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        process.startThread(() -> {
            task.run();
            completion.complete(null);
        });
        return completion;
    }

    public void sleep(Duration duration) {
        tasks.sleep(duration);
    }

    /** Sleeps for a log-uniform time. */
    public void sleepBetween(Duration min, Duration max) {
        process.sleepNanos(cluster.getRandom().drawNanos(min, max));
    }

    public SimulatedNode drawNode() {
        return cluster.getRandom().drawElement(cluster.getNodes());
    }

    /** Makes one attempt on {@code node}. A dead or unresponsive node causes a retryable error. */
    public <T> T callNode(SimulatedNode node, Function<ClusterApi, T> call) {
        return callNode(node, LONG_TIMEOUT, call);
    }

    /**
     * Repeats {@code call} on random nodes until it returns or fails with an error that is not retryable. Some attempts
     * time out early, so that a retry overlaps with the original request or follows its success.
     */
    public <T> T callWithRetries(String description, Function<ClusterApi, T> call) {
        while (true) {
            SimulatedNode node = drawNode();
            Duration timeout = cluster.getRandom().drawChance(0.15)
                    ? Duration.ofNanos(cluster.getRandom().drawNanos(Duration.ofMillis(1), Duration.ofSeconds(10)))
                    : LONG_TIMEOUT;
            try {
                T result = callNode(node, timeout, call);
                writeLog(description, node, result);
                return result;
            } catch (ApiException error) {
                writeLog(description, node, error.getCode() + " " + error.getMessage());
                if (!error.getCode().isRetryable()) {
                    throw error;
                }
                cluster.getTrace().incrementCounter("client retries");
                sleepBetween(Duration.ofMillis(20), Duration.ofSeconds(2));
            }
        }
    }

    /** Like {@link #callWithRetries}, for a call without a result. */
    public void runWithRetries(String description, Consumer<ClusterApi> call) {
        callWithRetries(description, api -> {
            call.accept(api);
            return true;
        });
    }

    /** Like {@link #callWithRetries}, but returns nothing if the call is refused with {@code expectedError}. */
    public <T> Optional<T> tryWithRetries(String description, ErrorCode expectedError, Function<ClusterApi, T> call) {
        try {
            return Optional.of(callWithRetries(description, call));
        } catch (ApiException error) {
            if (error.getCode() != expectedError) {
                throw error;
            }
            return Optional.empty();
        }
    }

    private <T> T callNode(SimulatedNode node, Duration timeout, Function<ClusterApi, T> call) {
        ClusterApi api = node.findApi();
        if (api == null) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "connection refused");
        }
        SimulatedProcess server = node.getMachine().getProcess();
        CompletableFuture<T> reply = new CompletableFuture<>();
        server.startThread(() -> {
            try {
                reply.complete(call.apply(api));
            } catch (ApiException error) {
                reply.completeExceptionally(error);
            }
        });
        tasks.awaitDone(CompletableFuture.anyOf(reply, server.getExit()), timeout);
        if (!reply.isDone()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no reply from " + node.getName());
        }
        return Tasks.joinUnwrapped(reply);
    }

    private void writeLog(String description, SimulatedNode node, @Nullable Object outcome) {
        if (cluster.getTrace().isLogging()) {
            cluster.getTrace().writeLog("client", description + " on " + node.getName() + ": " + outcome);
        }
    }
}
