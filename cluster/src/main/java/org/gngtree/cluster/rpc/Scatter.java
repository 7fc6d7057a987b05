package org.gngtree.cluster.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Mailbox;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Runs an operation on replicated items with one call per node, failover and hedging.
 *
 * <p>The items are grouped by their first replica. When the call of a group fails or is slow, substitute groups on the
 * next replicas race against it, and the group is covered either by its own reply or by the replies of all its
 * substitutes. If the call's error may concern a single item, its halves on the same node are the substitutes, at the
 * latest once one on another node has failed. The delivered replies therefore cover every item exactly once, even if each one aggregates many items.
 *
 * @param <I> the item type
 * @param <R> the reply type
 */
public final class Scatter<I, R> {
    /** The delays before the repetitions of a refused call. Their sum is about the backlog at which a worker refuses searches. */
    private static final List<Duration> REPETITION_DELAYS =
            List.of(Duration.ofMillis(500), Duration.ofSeconds(1), Duration.ofSeconds(2));

    private final Scheduler scheduler;
    private final HedgePolicy hedgePolicy;
    private final Function<I, List<String>> replicaFunction;
    private final CallStarter<I, R> callStarter;
    private StragglerMonitor stragglers = StragglerMonitor.NONE;
    private int maxGroupCount = Integer.MAX_VALUE;
    private @Nullable String firstNode;
    private BooleanSupplier substituteBudget = () -> true;
    private BooleanSupplier isHedgingPostponed = () -> false;
    private LongSupplier minStallNanos = () -> 0;
    private @Nullable CompletableFuture<?> abortSignal;
    private @Nullable Function<I, String> itemDescriber;
    private boolean hedgesSubstitutesEarly = true;
    private boolean isRefusalFinal;
    private boolean repeatsRefusedCalls;
    private Predicate<String> isStalled = _ -> false;
    private Consumer<CompletableFuture<?>> loserCanceller = _ -> {};

    private @Nullable ProgressCheck progressCheck;
    private Runnable hedgeListener = () -> {};
    private Function<String, @Nullable Long> lastDeliveryNanoTimes = _ -> null;

    /**
     * Creates a scatter.
     *
     * @param replicaFunction returns the nodes that can serve an item, in order of preference
     * @param call serves a list of items on a node
     */
    public Scatter(
            Scheduler scheduler,
            HedgePolicy hedgePolicy,
            Function<I, List<String>> replicaFunction,
            BiFunction<String, List<I>, R> call) {
        this(
                (node, items) -> new Tasks(scheduler).forkTask(() -> call.apply(node, items)),
                scheduler,
                hedgePolicy,
                replicaFunction);
    }

    /** Creates a scatter whose calls need no threads, because {@code callStarter} does not block. */
    public Scatter(
            CallStarter<I, R> callStarter,
            Scheduler scheduler,
            HedgePolicy hedgePolicy,
            Function<I, List<String>> replicaFunction) {
        this.scheduler = scheduler;
        this.hedgePolicy = hedgePolicy;
        this.replicaFunction = replicaFunction;
        this.callStarter = callStarter;
    }

    /**
     * Moves items away from a node that is late, stalled or refuses them only if {@code budget} grants it, so that an overload does not
     * multiply the calls. Failover is free: for a failed call, for a slow node of the {@link StragglerMonitor}, and for the first two nodes
     * that stall, refuse, or show no progress for the policy's maximum delay. Returns this scatter.
     */
    public Scatter<I, R> limitSubstitutes(BooleanSupplier budget) {
        substituteBudget = budget;
        return this;
    }

    /** Calls the next replica instead of a node that matches {@code predicate}, within the budget of {@link #limitSubstitutes}. Returns this scatter. */
    public Scatter<I, R> divertFromStalledNodes(Predicate<String> predicate) {
        isStalled = predicate;
        return this;
    }

    /** Passes each running call whose reply is no longer needed to {@code canceller}, at the latest when the scatter ends. Returns this scatter. */
    public Scatter<I, R> cancelLosersWith(Consumer<CompletableFuture<?>> canceller) {
        loserCanceller = canceller;
        return this;
    }

    /**
     * Tries refused items that no substitute has served again after a delay, and keeps the replies for all other items. A caller that
     * retried the whole scatter would repeat those too. Returns this scatter.
     */
    public Scatter<I, R> repeatRefusedCalls() {
        repeatsRefusedCalls = true;
        return this;
    }

    /** Neither substitutes nor repeats a refused call. Returns this scatter. */
    public Scatter<I, R> endFailoverOnRefusal() {
        isRefusalFinal = true;
        return this;
    }

    /** Hedges no call before the policy's maximum delay while {@code condition} holds. Returns this scatter. */
    public Scatter<I, R> postponeHedgingWhile(BooleanSupplier condition) {
        isHedgingPostponed = condition;
        return this;
    }

    /**
     * Hedges a call only after {@code nanos} without progress, whatever the policy's delay, unless its node counts as slow. While that is
     * positive, a call is reported as overdue only after a failed progress check, because it may merely be queued. Returns this scatter.
     */
    public Scatter<I, R> requireStallDuration(LongSupplier nanos) {
        minStallNanos = nanos;
        return this;
    }

    /**
     * Hedges a substitute only after the policy's maximum delay. It may have to load its items first, which the next replica
     * would have to do as well. Returns this scatter.
     */
    public Scatter<I, R> delayRepeatedHedging() {
        hedgesSubstitutesEarly = false;
        return this;
    }

    /**
     * Asks the node of a slow call before hedging it. A call that is progressing starts its delay anew, because a duplicate would cost
     * as much. One whose node denies that, or does not reply within the policy's minimum delay, is hedged. Returns this scatter.
     */
    public Scatter<I, R> checkProgressWith(ProgressCheck check) {
        progressCheck = check;
        return this;
    }

    /**
     * Counts the delay of a call that delivers its result in parts from the latest part, whose time {@code nanoTimeByNode} returns. A large
     * result from a busy node is then not mistaken for a stall. Returns this scatter.
     */
    public Scatter<I, R> trackDeliveriesWith(Function<String, @Nullable Long> nanoTimeByNode) {
        lastDeliveryNanoTimes = nanoTimeByNode;
        return this;
    }

    /** Stops waiting for replies once {@code signal} fails, and throws its error. Returns this scatter. */
    public Scatter<I, R> abortOn(CompletableFuture<?> signal) {
        abortSignal = signal;
        return this;
    }

    /** Runs {@code listener} for each call that is hedged. Returns this scatter. */
    public Scatter<I, R> reportHedgesTo(Runnable listener) {
        hedgeListener = listener;
        return this;
    }

    /** Makes errors name the item that no replica could serve. Returns this scatter. */
    public Scatter<I, R> describeItemsWith(Function<I, String> describer) {
        itemDescriber = describer;
        return this;
    }

    /** Reports late calls to {@code monitor}, and hedges a call as soon as its node counts as slow, even while hedging is postponed. Returns this scatter. */
    public Scatter<I, R> monitorStragglersWith(StragglerMonitor monitor) {
        stragglers = monitor;
        return this;
    }

    /**
     * Keeps at most {@code count} groups in flight, hedged ones aside, which bounds the replies in memory at both ends. The groups
     * start at a random node, so that concurrent scatters do not converge on one. Returns this scatter.
     */
    public Scatter<I, R> limitConcurrency(int count) {
        maxGroupCount = count;
        return this;
    }

    /** Makes the groups of {@link #limitConcurrency} start at {@code node}, if it has one. Returns this scatter. */
    public Scatter<I, R> startWithNode(String node) {
        firstNode = node;
        return this;
    }

    /** Passes each reply to {@code sink} on the calling thread. Throws if no replica can serve some item. */
    public void streamReplies(List<I> items, Consumer<R> sink) {
        Execution execution = new Execution(sink);
        try {
            execution.run(items);
        } finally {
            execution.mailbox.abandonCalls();
            execution.groups.forEach(Group::cancelCall);
        }
    }

    /** Returns the replies in no particular order. */
    public List<R> collectReplies(List<I> items) {
        List<R> replies = new ArrayList<>();
        streamReplies(items, replies::add);
        return replies;
    }

    /** Starts to serve a list of items on a node. A failure of the call fails the future. */
    @FunctionalInterface
    public interface CallStarter<I, R> {
        CompletableFuture<R> startCall(String node, List<I> items);
    }

    /** Asks a node whether it is making progress on a {@code call} that the {@link CallStarter} has returned. */
    @FunctionalInterface
    public interface ProgressCheck {
        CompletableFuture<Boolean> startCheck(String node, CompletableFuture<?> call);
    }

    private final class Group {
        private final String node;
        private final List<I> items;
        private final Set<String> excludedNodes;
        private final @Nullable Group parent;

        /** Whether this group is a half of its parent, on the same node. */
        private final boolean isHalf;

        /** Null once the call has ended, so that its reply is not retained. */
        private @Nullable CompletableFuture<?> call;

        private final CallProgress progress = new CallProgress();
        private boolean holdsSlot;
        private final List<R> substituteReplies = new ArrayList<>();
        private final Set<I> substitutedItems = new HashSet<>();
        private int pendingSubstituteCount;
        private int repetitionCount;

        /** Whether the call or a failed substitute was refused. */
        private boolean isRefused;

        private boolean isSubstituted;
        private boolean isBisected;
        private boolean hasFailedSubstitute;
        private boolean isCovered;
        private @Nullable ApiException callError;

        /** If a substitute has failed, the item that had no replica left, and the last error with which a replica replied. */
        private @Nullable I failedItem;

        private @Nullable ApiException substituteError;

        Group(String node, List<I> items, Set<String> excludedNodes, @Nullable Group parent) {
            this.node = node;
            this.items = items;
            this.excludedNodes = excludedNodes;
            this.parent = parent;
            this.isHalf = parent != null && parent.isBisected;
        }

        boolean isNeeded() {
            return !isCovered && (parent == null || (isHalf == parent.isBisected && parent.isNeeded()));
        }

        void cancelCall() {
            if (call != null) {
                loserCanceller.accept(call);
                call = null;
            }
        }

        /** Returns whether the call has failed with an error that may concern a single one of several items. */
        boolean canBeBisected() {
            return !isBisected
                    && items.size() > 1
                    && callError != null
                    && !Rpc.isUnreachable(callError)
                    && callError.getCode() != ErrorCode.OVERLOADED;
        }
    }

    private final class Execution {
        private final Mailbox mailbox = new Mailbox(scheduler);
        private final Consumer<R> sink;
        private final List<Group> groups = new ArrayList<>();
        private final CallDurations durations = new CallDurations();
        private final List<Group> waitingGroups = new ArrayList<>();
        private final ReplicaSelector selector = new ReplicaSelector(substituteBudget, isStalled, stragglers::isSlow);
        private int usedSlotCount;
        private int topGroupCount;
        private int coveredCount;

        /** The item for which {@link #createGroups} has last found no replica. */
        private @Nullable I exhaustedItem;

        Execution(Consumer<R> sink) {
            this.sink = sink;
        }

        void run(List<I> items) {
            if (items.isEmpty()) {
                return;
            }
            startTopGroups(items, 0);
            if (abortSignal != null) {
                mailbox.watchCall(abortSignal, _ -> {}, error -> {
                    throw error;
                });
            }
            mailbox.runUntil(() -> coveredCount == topGroupCount, hedgePolicy.getCheckInterval(), this::hedgeGroups);
        }

        private void startTopGroups(List<I> items, int repetitionCount) {
            List<Group> topGroups = createGroups(items, Set.of(), null);
            if (topGroups.isEmpty()) {
                throw createError(ErrorCode.UNAVAILABLE, exhaustedItem, "a required file has no replica on any worker");
            }
            if (topGroups.size() > maxGroupCount) {
                int firstIndex =
                        topGroups.stream().map(group -> group.node).toList().indexOf(firstNode);
                // The last group starts first.
                Collections.rotate(topGroups, firstIndex < 0 ? (int) scheduler.getRandomLong() : -1 - firstIndex);
            }
            topGroups.forEach(group -> group.repetitionCount = repetitionCount);
            topGroupCount += topGroups.size();
            waitingGroups.addAll(topGroups);
            startWaitingGroups();
        }

        /** Returns one group per preferred node, or none if an item has no replica left. */
        private List<Group> createGroups(List<I> items, Set<String> excludedNodes, @Nullable Group parent) {
            Map<String, Group> groupsByNode = new LinkedHashMap<>();
            for (I item : items) {
                String node = selector.findReplica(replicaFunction.apply(item), excludedNodes);
                if (node == null) {
                    exhaustedItem = item;
                    return List.of();
                }
                groupsByNode
                        .computeIfAbsent(node, _ -> new Group(node, new ArrayList<>(), excludedNodes, parent))
                        .items
                        .add(item);
            }
            return new ArrayList<>(groupsByNode.values());
        }

        private void startWaitingGroups() {
            while (usedSlotCount < maxGroupCount && !waitingGroups.isEmpty()) {
                usedSlotCount++;
                waitingGroups.getLast().holdsSlot = true;
                startGroup(waitingGroups.removeLast());
            }
        }

        private void releaseSlot(Group group) {
            if (group.holdsSlot) {
                group.holdsSlot = false;
                usedSlotCount--;
                startWaitingGroups();
            }
        }

        private void startGroup(Group group) {
            group.progress.recordStart(scheduler.getNanoTime());
            groups.add(group);
            CompletableFuture<R> call = callStarter.startCall(group.node, group.items);
            group.call = call;
            mailbox.watchCall(
                    call,
                    reply -> {
                        group.call = null;
                        durations.addNanos(group.progress.getAgeNanos(scheduler.getNanoTime()));
                        coverGroup(group, List.of(reply));
                    },
                    error -> {
                        group.call = null;
                        handleFailure(group, error);
                    });
        }

        private void coverGroup(Group group, List<R> replies) {
            if (!group.isNeeded()) {
                return;
            }
            group.isCovered = true;
            Group parent = group.parent;
            if (parent == null) {
                coveredCount++;
                releaseSlot(group);
                replies.forEach(sink);
            } else {
                parent.substituteReplies.addAll(replies);
                if (repeatsRefusedCalls) {
                    parent.substitutedItems.addAll(group.items);
                }
                if (--parent.pendingSubstituteCount == 0) {
                    if (parent.callError == null && !stragglers.isSlow(parent.node)) {
                        stragglers.reportLostRace(parent.node);
                    }
                    coverGroup(parent, parent.substituteReplies);
                }
            }
            group.substituteReplies.clear();
        }

        private void handleFailure(Group group, ApiException error) {
            if (!group.isNeeded()) {
                return;
            }
            boolean isRefusal = error.getCode() == ErrorCode.OVERLOADED;
            group.callError = error;
            group.isRefused |= isRefusal;
            if (!group.isSubstituted && group.canBeBisected()) {
                bisectGroup(group);
            } else if (!group.isSubstituted
                    && isRefusal
                    && (isRefusalFinal || !selector.tryAdmitFailover(group.node))) {
                group.isSubstituted = true;
                group.hasFailedSubstitute = true;
            } else if (!group.isSubstituted) {
                substituteGroup(group);
            }
            propagateFailure(group);
        }

        /** Retries both halves on the same node, since its error may concern a single item, such as a corrupt file. Discards other substitutes. */
        private void bisectGroup(Group group) {
            int middle = group.items.size() / 2;
            group.isSubstituted = true;
            group.isBisected = true;
            group.hasFailedSubstitute = false;
            group.substituteReplies.clear();
            group.substitutedItems.clear();
            group.pendingSubstituteCount = 2;
            startGroup(new Group(group.node, group.items.subList(0, middle), group.excludedNodes, group));
            startGroup(
                    new Group(group.node, group.items.subList(middle, group.items.size()), group.excludedNodes, group));
        }

        private void substituteGroup(Group group) {
            Set<String> excludedNodes = new HashSet<>(group.excludedNodes);
            excludedNodes.add(group.node);
            group.isSubstituted = true;
            List<Group> substitutes = createGroups(group.items, excludedNodes, group);
            substitutes.forEach(this::startGroup);
            group.pendingSubstituteCount = substitutes.size();
            group.hasFailedSubstitute = group.pendingSubstituteCount == 0;
            group.failedItem = exhaustedItem;
            releaseSlot(group);
        }

        private void propagateFailure(Group group) {
            ApiException error = group.callError;
            if (error == null || !group.hasFailedSubstitute) {
                return;
            }
            if (group.canBeBisected()) {
                bisectGroup(group);
                return;
            }
            // That a node is unreachable does not explain why its substitutes failed.
            boolean isUnreachable = Rpc.isUnreachable(error);
            ApiException substituteError = group.substituteError;
            if (group.parent == null) {
                if (tryRepeatGroup(group)) {
                    return;
                }
                String suffix = isUnreachable && substituteError != null
                        ? "; another replica replied: " + substituteError.getMessage()
                        : "";
                ErrorCode code = repeatsRefusedCalls && group.isRefused ? ErrorCode.OVERLOADED : error.getCode();
                throw createError(code, group.failedItem, error.getMessage() + suffix);
            }
            group.parent.hasFailedSubstitute = true;
            group.parent.isRefused |= group.isRefused;
            group.parent.failedItem = group.failedItem;
            group.parent.substituteError = isUnreachable ? substituteError : error;
            propagateFailure(group.parent);
        }

        /** Delivers the replies of a top group's substitutes, and schedules new groups for its other items, if those were refused. */
        private boolean tryRepeatGroup(Group group) {
            if (!repeatsRefusedCalls
                    || isRefusalFinal
                    || !group.isRefused
                    || group.repetitionCount == REPETITION_DELAYS.size()) {
                return false;
            }
            List<I> remainingItems = new ArrayList<>(group.items);
            remainingItems.removeAll(group.substitutedItems);
            group.isCovered = true;
            releaseSlot(group);
            group.substituteReplies.forEach(sink);
            group.substituteReplies.clear();
            mailbox.watchCall(
                    scheduler.startTimer(REPETITION_DELAYS.get(group.repetitionCount)),
                    _ -> {
                        topGroupCount--;
                        startTopGroups(remainingItems, group.repetitionCount + 1);
                    },
                    error -> {
                        throw error;
                    });
            return true;
        }

        private ApiException createError(ErrorCode code, @Nullable I item, String cause) {
            return new ApiException(
                    code,
                    item == null || itemDescriber == null
                            ? cause
                            : "no replica can serve " + itemDescriber.apply(item) + ": " + cause);
        }

        private void hedgeGroups() {
            long nanoTime = scheduler.getNanoTime();
            long delayNanos = hedgePolicy.getDelayNanos(durations, Math.min(topGroupCount, maxGroupCount));
            long reportDelayNanos =
                    HedgePolicy.OVERDUE.getDelayNanos(durations, Math.min(topGroupCount, maxGroupCount));
            long stallNanos = minStallNanos.getAsLong();
            groups.stream().filter(group -> !group.isNeeded()).forEach(Group::cancelCall);
            groups.removeIf(group -> group.call == null);
            for (Group group : List.copyOf(groups)) {
                if (!group.isNeeded()) {
                    continue;
                }
                long elapsedNanos = group.progress.getUnconfirmedNanos(nanoTime);
                if (elapsedNanos > reportDelayNanos
                        && (stallNanos == 0 || progressCheck == null || group.progress.hasFailedCheck(nanoTime))) {
                    stragglers.reportOverdueCall(group.node);
                }
                if (group.isSubstituted) {
                    // Nothing else ends the wait for a faulty node whose substitutes were refused.
                    if (group.parent == null && group.hasFailedSubstitute && stragglers.isSlow(group.node)) {
                        tryRepeatGroup(group);
                    }
                    continue;
                }
                if (stragglers.isSlow(group.node)) {
                    hedgeGroup(group);
                    continue;
                }
                Long deliveryNanoTime = lastDeliveryNanoTimes.apply(group.node);
                if (deliveryNanoTime != null) {
                    elapsedNanos = Math.min(elapsedNanos, nanoTime - deliveryNanoTime);
                }
                boolean isOverdue = elapsedNanos > hedgePolicy.maxDelay().toNanos();
                boolean mayHedgeEarly =
                        (hedgesSubstitutesEarly || group.excludedNodes.isEmpty()) && !isHedgingPostponed.getAsBoolean();
                if ((isOverdue || (mayHedgeEarly && elapsedNanos > delayNanos))
                        && hasFailedProgressCheck(group, nanoTime)
                        && group.progress.confirmStall(stallNanos, nanoTime)
                        && (isOverdue ? selector.tryAdmitFailover(group.node) : substituteBudget.getAsBoolean())) {
                    hedgeGroup(group);
                }
            }
        }

        private void hedgeGroup(Group group) {
            hedgeListener.run();
            substituteGroup(group);
        }

        /** Starts a check unless one is running or has failed. */
        private boolean hasFailedProgressCheck(Group group, long nanoTime) {
            if (progressCheck == null) {
                return true;
            }
            if (group.progress.tryStartCheck(nanoTime + hedgePolicy.minDelay().toNanos())) {
                mailbox.watchCall(
                        progressCheck.startCheck(group.node, Objects.requireNonNull(group.call)),
                        isProgressing -> group.progress.recordCheck(isProgressing, scheduler.getNanoTime()),
                        _ -> group.progress.recordCheck(false, scheduler.getNanoTime()));
            }
            return group.progress.hasFailedCheck(nanoTime);
        }
    }
}
