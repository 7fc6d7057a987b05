package org.gngtree.system.fault;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.system.harness.Waiting;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** Watches the operations of a workload as they complete, so that a scenario can time its faults. Thread-safe. */
final class Observer implements Consumer<Operation> {
    private final String dataset;
    private final Queue<Watch> watches = new ConcurrentLinkedQueue<>();
    private final Map<String, AtomicLong> answerCounts = new ConcurrentHashMap<>();
    private final AtomicReference<BuildStatus> latestCommit = new AtomicReference<>();
    private final AtomicBoolean hasRowFileCommit = new AtomicBoolean();
    private final AtomicLong latestBuildId = new AtomicLong();

    Observer(String dataset) {
        this.dataset = dataset;
    }

    @Override
    public void accept(Operation operation) {
        if (operation.hasType(OperationType.QUERY) && operation.hasSucceeded()) {
            answerCounts
                    .computeIfAbsent(operation.endpoint(), _ -> new AtomicLong())
                    .incrementAndGet();
        }
        for (BuildStatus build : operation.parseBuilds()) {
            latestBuildId.accumulateAndGet(build.id(), Math::max);
            if (build.state() == BuildState.COMMITTED && build.dataset().equals(dataset)) {
                hasRowFileCommit.compareAndSet(false, Objects.requireNonNullElse(build.rowFileRowCount(), 0L) > 0);
                latestCommit.updateAndGet(latest -> latest == null || build.id() > latest.id() ? build : latest);
            }
        }
        watches.removeIf(
                watch -> watch.condition().test(operation) && watch.match().complete(operation));
    }

    long getAnswerCount(String endpoint) {
        return answerCounts.getOrDefault(endpoint, new AtomicLong()).get();
    }

    BuildStatus getLatestCommit() {
        return latestCommit.get();
    }

    /** Returns whether a committed build has read row files. */
    boolean hasRowFileCommit() {
        return hasRowFileCommit.get();
    }

    long getLatestBuildId() {
        return latestBuildId.get();
    }

    void awaitSuccess(OperationType... types) throws Exception {
        awaitOperation(
                "a successful " + List.of(types),
                operation -> operation.hasSucceeded() && Arrays.stream(types).anyMatch(operation::hasType));
    }

    /** Waits for the next answer in which a hit has a label. */
    void awaitLabelledAnswer() throws Exception {
        awaitOperation(
                "an answer with a label",
                operation -> operation.hasType(OperationType.QUERY)
                        && operation.hasSucceeded()
                        && operation.parseReply(Answer.class).labels() instanceof List<String> labels
                        && labels.stream().anyMatch(label -> !label.isEmpty()));
    }

    void awaitBuild(String description, Predicate<BuildStatus> condition) throws Exception {
        awaitOperation(
                description, operation -> operation.parseBuilds().stream().anyMatch(condition));
    }

    ScheduleStatus awaitSchedule(String description, Predicate<ScheduleStatus> condition) throws Exception {
        return awaitOperation(
                        description,
                        operation -> operation.hasType(OperationType.GET_SCHEDULE)
                                && operation.hasSucceeded()
                                && condition.test(operation.parseReply(ScheduleStatus.class)))
                .parseReply(ScheduleStatus.class);
    }

    /** Waits for the next operation that meets {@code condition}. */
    private Operation awaitOperation(String description, Predicate<Operation> condition) throws Exception {
        Watch watch = new Watch(condition, new CompletableFuture<>());
        watches.add(watch);
        try {
            return watch.match().get(Waiting.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (TimeoutException exception) {
            throw Waiting.createTimeout(description);
        } finally {
            watches.remove(watch);
        }
    }

    private record Watch(Predicate<Operation> condition, CompletableFuture<Operation> match) {}
}
