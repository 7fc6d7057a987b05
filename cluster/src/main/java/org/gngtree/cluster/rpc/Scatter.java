package org.gngtree.cluster.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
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
    /** A confirmation of progress holds for this multiple of the call's age, up to the next limit, so that checks add few messages to an overload. */
    private static final int CONFIRMATION_FACTOR = 4;

    public static final Duration MAX_CONFIRMATION = Duration.ofSeconds(2);

    /** Three replicas tolerate this many faulty nodes. Only refusals by more nodes indicate an overload of the cluster. */
    private static final int MAX_FAULTY_NODE_COUNT = 2;

    private final Scheduler scheduler;
    private final HedgePolicy hedgePolicy;
    private final Function<I, List<String>> replicaFunction;
    private final CallStarter<I, R> callStarter;
    private StragglerMonitor stragglers = StragglerMonitor.NONE;
    private int maxGroupCount = Integer.MAX_VALUE;
    private BooleanSupplier substituteBudget = () -> true;
    private BooleanSupplier isHedgingPostponed = () -> false;
    private @Nullable CompletableFuture<?> abortSignal;
    private @Nullable Function<I, String> itemDescriber;
    private boolean hedgesSubstitutesEarly = true;
    private Predicate<ApiException> isFinalRefusal = _ -> false;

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
     * Substitutes a slow or refused call only if {@code budget} grants it, so that an overload does not multiply the calls. Failover
     * is free: a call that is refused by one of the first two nodes to refuse, fails otherwise, or shows no progress for the policy's maximum delay. Returns this scatter.
     */
    public Scatter<I, R> limitSubstitutes(BooleanSupplier budget) {
        substituteBudget = budget;
        return this;
    }

    /** Starts no substitute for a call whose refusal matches {@code predicate}. Returns this scatter. */
    public Scatter<I, R> endFailoverOn(Predicate<ApiException> predicate) {
        isFinalRefusal = predicate;
        return this;
    }

    /** Hedges no call before the policy's maximum delay while {@code condition} holds. Returns this scatter. */
    public Scatter<I, R> postponeHedgingWhile(BooleanSupplier condition) {
        isHedgingPostponed = condition;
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

    /** Passes each reply to {@code sink} on the calling thread. Throws if no replica can serve some item. */
    public void streamReplies(List<I> items, Consumer<R> sink) {
        Execution execution = new Execution(sink);
        try {
            execution.run(items);
        } finally {
            execution.mailbox.abandonCalls();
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

    /** Asks a node whether it is making progress on the call whose end completes {@code callEnd}. */
    @FunctionalInterface
    public interface ProgressCheck {
        CompletableFuture<Boolean> startCheck(String node, CompletableFuture<?> callEnd);
    }

    private final class Group {
        private final String node;
        private final List<I> items;
        private final Set<String> excludedNodes;
        private final @Nullable Group parent;

        /** Whether this group is a half of its parent, on the same node. */
        private final boolean isHalf;

        /** Completes with the call, but does not retain its reply. */
        private CompletableFuture<?> callEnd = new CompletableFuture<>();

        /** When the call started, or the last confirmation of its progress ends. */
        private long progressNanoTime;

        /** When the unconfirmed progress check counts as failed, if there is one. */
        private OptionalLong checkEndNanoTime = OptionalLong.empty();

        private long startNanoTime;
        private boolean holdsSlot;
        private final List<R> substituteReplies = new ArrayList<>();
        private int pendingSubstituteCount;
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
        private final Set<String> refusingNodes = new HashSet<>();
        private int topGroupCount;
        private int coveredCount;

        /** The item for which {@link #startGroups} has last found no replica. */
        private @Nullable I exhaustedItem;

        Execution(Consumer<R> sink) {
            this.sink = sink;
        }

        void run(List<I> items) {
            if (items.isEmpty()) {
                return;
            }
            topGroupCount = startGroups(items, Set.of(), null);
            if (topGroupCount == 0) {
                throw createError(ErrorCode.UNAVAILABLE, exhaustedItem, "a required file has no replica on any worker");
            }
            if (topGroupCount > maxGroupCount) {
                Collections.rotate(waitingGroups, (int) scheduler.getRandomLong());
            }
            for (int slot = 0; slot < Math.min(topGroupCount, maxGroupCount); slot++) {
                startWaitingGroup();
            }
            if (abortSignal != null) {
                mailbox.watchCall(abortSignal, _ -> {}, error -> {
                    throw error;
                });
            }
            mailbox.runUntil(() -> coveredCount == topGroupCount, hedgePolicy.getCheckInterval(), this::hedgeGroups);
        }

        /** Starts one group per preferred node and returns their count, or 0 if an item has no replica left. */
        private int startGroups(List<I> items, Set<String> excludedNodes, @Nullable Group parent) {
            Map<String, List<I>> itemsByNode = new LinkedHashMap<>();
            for (I item : items) {
                String node = findReplica(item, excludedNodes);
                if (node == null) {
                    exhaustedItem = item;
                    return 0;
                }
                itemsByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(item);
            }
            Consumer<Group> starter = parent == null ? waitingGroups::add : this::startGroup;
            itemsByNode.forEach((node, nodeItems) -> starter.accept(new Group(node, nodeItems, excludedNodes, parent)));
            return itemsByNode.size();
        }

        private @Nullable String findReplica(I item, Set<String> excludedNodes) {
            for (String replica : replicaFunction.apply(item)) {
                if (!excludedNodes.contains(replica)) {
                    return replica;
                }
            }
            return null;
        }

        private void startWaitingGroup() {
            if (!waitingGroups.isEmpty()) {
                waitingGroups.getLast().holdsSlot = true;
                startGroup(waitingGroups.removeLast());
            }
        }

        private void releaseSlot(Group group) {
            if (group.holdsSlot) {
                group.holdsSlot = false;
                startWaitingGroup();
            }
        }

        private void startGroup(Group group) {
            group.startNanoTime = scheduler.getNanoTime();
            group.progressNanoTime = group.startNanoTime;
            groups.add(group);
            CompletableFuture<R> call = callStarter.startCall(group.node, group.items);
            group.callEnd = call.handle((_, _) -> true);
            mailbox.watchCall(
                    call,
                    reply -> {
                        durations.addNanos(scheduler.getNanoTime() - group.startNanoTime);
                        coverGroup(group, List.of(reply));
                    },
                    error -> handleFailure(group, error));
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
            group.callError = error;
            if (!group.isSubstituted && group.canBeBisected()) {
                bisectGroup(group);
            } else if (!group.isSubstituted
                    && error.getCode() == ErrorCode.OVERLOADED
                    && (isFinalRefusal.test(error) || !tryAdmitRefusal(group.node))) {
                group.isSubstituted = true;
                group.hasFailedSubstitute = true;
            } else if (!group.isSubstituted) {
                substituteGroup(group);
            }
            propagateFailure(group);
        }

        /** Records a refusal by {@code node}, and returns whether the call may be substituted. */
        private boolean tryAdmitRefusal(String node) {
            refusingNodes.add(node);
            return refusingNodes.size() <= MAX_FAULTY_NODE_COUNT || substituteBudget.getAsBoolean();
        }

        /** Retries both halves on the same node, since its error may concern a single item, such as a corrupt file. Discards other substitutes. */
        private void bisectGroup(Group group) {
            int middle = group.items.size() / 2;
            group.isSubstituted = true;
            group.isBisected = true;
            group.hasFailedSubstitute = false;
            group.substituteReplies.clear();
            group.pendingSubstituteCount = 2;
            startGroup(new Group(group.node, group.items.subList(0, middle), group.excludedNodes, group));
            startGroup(
                    new Group(group.node, group.items.subList(middle, group.items.size()), group.excludedNodes, group));
        }

        private void substituteGroup(Group group) {
            Set<String> excludedNodes = new HashSet<>(group.excludedNodes);
            excludedNodes.add(group.node);
            group.isSubstituted = true;
            group.pendingSubstituteCount = startGroups(group.items, excludedNodes, group);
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
                String suffix = isUnreachable && substituteError != null
                        ? "; another replica replied: " + substituteError.getMessage()
                        : "";
                throw createError(error.getCode(), group.failedItem, error.getMessage() + suffix);
            }
            group.parent.hasFailedSubstitute = true;
            group.parent.failedItem = group.failedItem;
            group.parent.substituteError = isUnreachable ? substituteError : error;
            propagateFailure(group.parent);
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
            groups.removeIf(group -> group.callError != null || !group.isNeeded());
            for (Group group : List.copyOf(groups)) {
                long elapsedNanos = nanoTime - group.progressNanoTime;
                if (elapsedNanos > reportDelayNanos) {
                    stragglers.reportOverdueCall(group.node);
                }
                if (group.isSubstituted) {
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
                        && (isOverdue || substituteBudget.getAsBoolean())) {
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
            if (group.checkEndNanoTime.isEmpty()) {
                group.checkEndNanoTime =
                        OptionalLong.of(nanoTime + hedgePolicy.minDelay().toNanos());
                mailbox.watchCall(
                        progressCheck.startCheck(group.node, group.callEnd),
                        isProgressing -> recordProgress(group, isProgressing),
                        _ -> recordProgress(group, false));
            }
            return nanoTime - group.checkEndNanoTime.getAsLong() >= 0;
        }

        private void recordProgress(Group group, boolean isProgressing) {
            long nanoTime = scheduler.getNanoTime();
            if (isProgressing) {
                group.progressNanoTime = nanoTime
                        + Math.min(CONFIRMATION_FACTOR * (nanoTime - group.startNanoTime), MAX_CONFIRMATION.toNanos());
            }
            group.checkEndNanoTime = isProgressing ? OptionalLong.empty() : OptionalLong.of(nanoTime);
        }
    }
}
