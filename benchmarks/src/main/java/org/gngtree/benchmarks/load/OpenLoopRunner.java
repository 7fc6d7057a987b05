package org.gngtree.benchmarks.load;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.QueryOutcome.Failure;
import org.jspecify.annotations.Nullable;

/** Sends each query or burst at its intended time on its own virtual thread, whether or not earlier queries have completed. */
public final class OpenLoopRunner {
    /** Bounds memory and sockets past saturation. Further arrivals are recorded as errors. */
    private static final int MAX_OUTSTANDING_QUERY_COUNT = 10_000;

    private final LoadContext context;
    private final ArrivalSchedule schedule;
    private final long startNanos = System.nanoTime();
    private final Instant startTime = Instant.now();
    private final Queue<QueryOutcome> outcomes = new ConcurrentLinkedQueue<>();
    private final Semaphore permits = new Semaphore(MAX_OUTSTANDING_QUERY_COUNT);
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Thread dispatcher =
            Thread.ofPlatform().name("load-dispatcher").daemon().unstarted(this::runDispatcher);
    private volatile long endNanos = Long.MAX_VALUE;
    private volatile @Nullable QueryPlan plan;
    private volatile boolean explainsQueries;

    private OpenLoopRunner(LoadContext context, ArrivalSchedule schedule) {
        this.context = context;
        this.schedule = schedule;
    }

    public static OpenLoopRunner startLoad(LoadContext context, ArrivalSchedule schedule) {
        OpenLoopRunner runner = new OpenLoopRunner(context, schedule);
        runner.dispatcher.start();
        return runner;
    }

    public LoadContext getContext() {
        return context;
    }

    /** Changes the rate or k of the following queries. */
    public void changeProfile(LoadProfile profile) {
        schedule.changeProfile(profile);
    }

    /** Sets the plan of the following queries. */
    public void setPlan(@Nullable QueryPlan newPlan) {
        plan = newPlan;
    }

    /** Makes the following queries ask for an explanation. */
    public void enableExplanations() {
        explainsQueries = true;
    }

    public int getOutstandingQueryCount() {
        return MAX_OUTSTANDING_QUERY_COUNT - permits.availablePermits();
    }

    public Instant getStartTime() {
        return startTime;
    }

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    /** Sends the arrivals that are already due, waits for all replies and returns the outcomes by intended time. */
    public List<QueryOutcome> finishLoad() {
        endNanos = getElapsedNanos();
        LockSupport.unpark(dispatcher);
        completion.join();
        return outcomes.stream()
                .sorted(Comparator.comparingLong(outcome -> outcome.arrival().intendedNanos()))
                .toList();
    }

    private void runDispatcher() {
        try {
            dispatchArrivals();
            completion.complete(null);
        } catch (RuntimeException | Error failure) {
            completion.completeExceptionally(failure);
        }
    }

    private void dispatchArrivals() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (true) {
                List<Arrival> arrivals = schedule.takeRequest();
                if (arrivals.isEmpty() || !waitUntilDue(arrivals.getFirst().intendedNanos())) {
                    return;
                }
                if (permits.tryAcquire(arrivals.size())) {
                    executor.execute(() -> sendRequest(arrivals));
                } else {
                    String message = MAX_OUTSTANDING_QUERY_COUNT + " queries are outstanding";
                    recordFailure(arrivals, getElapsedNanos(), new Failure("client_saturated", message));
                }
            }
        }
    }

    /** Returns false if the load ends before {@code intendedNanos}. */
    private boolean waitUntilDue(long intendedNanos) {
        while (intendedNanos < endNanos) {
            long remainingNanos = intendedNanos - getElapsedNanos();
            if (remainingNanos <= 0) {
                return true;
            }
            LockSupport.parkNanos(remainingNanos);
        }
        return false;
    }

    private void sendRequest(List<Arrival> arrivals) {
        long sentNanos = getElapsedNanos();
        try {
            ClusterApi client = context.clients().get(arrivals.getFirst().clientIndex());
            List<QueryRequest> requests = arrivals.stream()
                    .map(arrival -> arrival.query().request().withPlan(plan))
                    .map(request -> explainsQueries ? request.withExplain() : request)
                    .toList();
            List<Answer> answers = requests.size() == 1
                    ? List.of(client.runQuery(context.dataset(), requests.getFirst()))
                    : client.runQueryBatch(context.dataset(), QueryBatchRequest.create(requests));
            long completedNanos = getElapsedNanos();
            for (int index = 0; index < arrivals.size(); index++) {
                AnswerSummary summary = AnswerSummary.summarizeAnswer(answers.get(index));
                outcomes.add(new QueryOutcome(arrivals.get(index), sentNanos, completedNanos, summary, null));
            }
        } catch (RuntimeException exception) {
            String code = exception instanceof ApiException apiException
                    ? apiException.getCode().name().toLowerCase(Locale.ROOT)
                    : "client_exception";
            recordFailure(arrivals, sentNanos, new Failure(code, exception.toString()));
        } finally {
            permits.release(arrivals.size());
        }
    }

    private void recordFailure(List<Arrival> arrivals, long sentNanos, Failure failure) {
        arrivals.forEach(
                arrival -> outcomes.add(new QueryOutcome(arrival, sentNanos, getElapsedNanos(), null, failure)));
    }
}
