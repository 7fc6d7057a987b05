package org.gngtree.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Item i has replicas on nodes i, i + 1 and i + 2, modulo 5. A reply lists the items that it covers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ScatterTest {
    private static final int SERVER_COUNT = 5;
    private static final List<Integer> ITEMS = IntStream.range(0, 40).boxed().toList();
    private static final HedgePolicy POLICY = new HedgePolicy(Duration.ofMillis(20), 2, Duration.ofMillis(100));

    private final SystemScheduler scheduler = new SystemScheduler();
    private final CompletableFuture<Boolean> endOfTest = new CompletableFuture<>();

    @AfterEach
    void releaseCalls() {
        endOfTest.complete(true);
        scheduler.close();
    }

    @Test
    void coversEveryItemOnceWhenOneNodeIsUnreachableAndAnotherNeverReplies() {
        assertThat(scatterItems((node, items) -> {
                    if (node == 1) {
                        throw createUnreachableError();
                    }
                    if (node == 2) {
                        endOfTest.join();
                    }
                }))
                .isEqualTo(ITEMS);
    }

    @Test
    void coversEveryItemOnceWhenHedgedCallsRaceWithTheirOriginals() {
        Tasks tasks = new Tasks(scheduler);
        Random random = new Random(1);
        for (int round = 0; round < 10; round++) {
            assertThat(scatterItems((node, items) -> tasks.sleep(Duration.ofMillis(random.nextInt(3) * 100))))
                    .isEqualTo(ITEMS);
        }
    }

    @Test
    void succeedsWhenEveryNodeLacksSomeItemsButEachItemHasOneGoodReplica() {
        assertThat(scatterItems((node, items) -> {
                    if (items.stream().anyMatch(item -> node != (item + item % 3) % SERVER_COUNT)) {
                        throw new ApiException(ErrorCode.UNAVAILABLE, "damaged");
                    }
                }))
                .isEqualTo(ITEMS);
    }

    /** Only node "a" can serve "x", and only node "b" can serve "y". The first call on "a" fails for "y" after it was hedged. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void bisectsACallThatFailsAfterItWasHedged(boolean substituteFailsFirst) {
        CompletableFuture<List<String>> hedgedCall = new CompletableFuture<>();
        ApiException damage = new ApiException(ErrorCode.UNAVAILABLE, "damaged");
        Scatter<String, List<String>> scatter = new Scatter<>(
                (node, items) -> {
                    if (items.size() == 2) {
                        return hedgedCall;
                    }
                    if (node.equals(substituteFailsFirst ? "b" : "down")) {
                        hedgedCall.completeExceptionally(damage);
                    }
                    if (node.equals("down")) {
                        return CompletableFuture.failedFuture(createUnreachableError());
                    }
                    return node.equals("a") && items.contains("y")
                            ? CompletableFuture.failedFuture(damage)
                            : CompletableFuture.completedFuture(items);
                },
                scheduler,
                POLICY,
                item -> List.of("a", item.equals("x") ? "down" : "b"));

        assertThat(scatter.collectReplies(List.of("x", "y"))).containsExactlyInAnyOrder(List.of("x"), List.of("y"));
    }

    @Test
    void hedgesOnlyTheSlowCallsWhoseNodesDoNotConfirmProgress() {
        AtomicInteger confirmationCount = new AtomicInteger();
        CompletableFuture<String> progressingCall = new CompletableFuture<>();
        Scatter<String, String> scatter = new Scatter<>(
                (node, _) -> switch (node) {
                    case "progressing" -> progressingCall;
                    case "substitute" -> CompletableFuture.completedFuture(node);
                    default -> new CompletableFuture<>();
                },
                scheduler,
                POLICY,
                item -> List.of(item, "substitute"));
        scatter.checkProgressWith((node, _) -> {
            if (node.equals("progressing") && confirmationCount.incrementAndGet() == 10) {
                progressingCall.complete(node);
            }
            return node.equals("paused")
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(node.equals("progressing"));
        });

        assertThat(scatter.collectReplies(List.of("progressing", "stalled", "paused")))
                .containsExactlyInAnyOrder("progressing", "substitute", "substitute");
    }

    @Test
    void refusalsByMoreThanTwoNodesNeedTheBudget() {
        Scatter<Integer, Integer> scatter = new Scatter<>(
                (node, items) -> node.startsWith("first")
                        ? CompletableFuture.failedFuture(new ApiException(ErrorCode.OVERLOADED, "refused"))
                        : CompletableFuture.completedFuture(items.getFirst()),
                scheduler,
                HedgePolicy.BUILD,
                item -> List.of("first-" + item, "second-" + item));
        AtomicInteger budget = new AtomicInteger(ITEMS.size());
        scatter.limitSubstitutes(() -> budget.getAndDecrement() > 0);

        assertThat(scatter.collectReplies(ITEMS)).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThatThrownBy(() -> scatter.collectReplies(ITEMS)).hasMessage("refused");
        assertThat(scatter.collectReplies(List.of(7))).containsExactly(7);
        assertThat(scatter.collectReplies(List.of(7, 8))).containsExactlyInAnyOrder(7, 8);
        assertThatThrownBy(() -> scatter.collectReplies(List.of(7, 8, 9))).hasMessage("refused");
    }

    /** The first replicas reply only after the budget has denied a hedge, so the count does not depend on timing. */
    @Test
    void overdueCallsOfMoreThanTwoNodesNeedTheBudget() {
        CompletableFuture<Boolean> denial = new CompletableFuture<>();
        AtomicInteger hedgeCount = new AtomicInteger();
        Scatter<Integer, Integer> scatter = new Scatter<>(
                (node, items) -> node.startsWith("first")
                        ? denial.thenApply(_ -> items.getFirst())
                        : CompletableFuture.completedFuture(items.getFirst()),
                scheduler,
                new HedgePolicy(POLICY.maxDelay(), 2, POLICY.maxDelay()),
                item -> List.of("first-" + item, "second-" + item));
        scatter.reportHedgesTo(hedgeCount::incrementAndGet).limitSubstitutes(() -> {
            denial.complete(true);
            return false;
        });

        assertThat(scatter.collectReplies(ITEMS)).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(hedgeCount).hasValueLessThanOrEqualTo(2);
    }

    @Test
    void diversionsFromMoreThanTwoNodesNeedTheBudget() {
        AtomicInteger budget = new AtomicInteger(3);
        Scatter<Integer, String> scatter = new Scatter<>(
                (node, _) -> CompletableFuture.completedFuture(node),
                scheduler,
                HedgePolicy.BUILD,
                item -> List.of("first-" + item, "second-" + item));

        scatter.divertFromStalledNodes(node -> node.startsWith("first"))
                .limitSubstitutes(() -> budget.getAndDecrement() > 0);

        assertThat(scatter.collectReplies(ITEMS))
                .hasSameSizeAs(ITEMS)
                .filteredOn(node -> node.startsWith("second"))
                .hasSize(5);
    }

    /** The call for item 1 ends only when that for item 0, which has lost its race, is cancelled. */
    @Test
    void cancelsALoserWhileOtherCallsRun() {
        CompletableFuture<String> lastCall = new CompletableFuture<>();
        CompletableFuture<String> lostCall = new CompletableFuture<>();
        List<CompletableFuture<?>> cancelledCalls = new ArrayList<>();
        Scatter<Integer, String> scatter = new Scatter<>(
                (node, _) -> switch (node) {
                    case "silent" -> lostCall;
                    case "last" -> lastCall;
                    default -> CompletableFuture.completedFuture(node);
                },
                scheduler,
                POLICY,
                item -> item == 0 ? List.of("silent", "substitute") : List.of("last"));

        scatter.cancelLosersWith(call -> {
            cancelledCalls.add(call);
            lastCall.complete("last");
        });

        assertThat(scatter.collectReplies(List.of(0, 1))).containsExactly("substitute", "last");
        assertThat(cancelledCalls).containsExactly(lostCall);
    }

    /** Node "a" refuses its first call. Of its substitutes, "b" serves item 0, and "c" refuses item 1. */
    @Test
    void repeatsOnlyTheRefusedItemsThatNoSubstituteHasServed() {
        List<String> calls = new ArrayList<>();
        Scatter<Integer, List<Integer>> scatter = new Scatter<>(
                (node, items) -> {
                    calls.add(node + items);
                    return node.equals("c") || items.size() > 1
                            ? CompletableFuture.failedFuture(new ApiException(ErrorCode.OVERLOADED, "refused"))
                            : CompletableFuture.completedFuture(items);
                },
                scheduler,
                HedgePolicy.BUILD,
                List.of(List.of("a", "b"), List.of("a", "c"), List.of("d"))::get);

        assertThat(scatter.repeatRefusedCalls().collectReplies(List.of(0, 1, 2)))
                .containsExactlyInAnyOrder(List.of(0), List.of(1), List.of(2));
        assertThat(calls).containsExactlyInAnyOrder("d[2]", "a[0, 1]", "b[0]", "c[1]", "a[1]");
    }

    /** A standby has to load the index, and has no more capacity than the serving replica, which accepts the repetition. */
    @Test
    @ExpectedToFail(
            value = "K1070: a search that is refused in an overload goes to a standby replica",
            withExceptions = AssertionError.class)
    void refusedCallReachesNoStandbyInAnOverload() {
        List<String> calledNodes = new ArrayList<>();
        Scatter<Integer, String> scatter = new Scatter<>(
                (node, _) -> {
                    calledNodes.add(node);
                    return calledNodes.size() == 1
                            ? CompletableFuture.failedFuture(new ApiException(ErrorCode.OVERLOADED, "refused"))
                            : CompletableFuture.completedFuture(node);
                },
                scheduler,
                HedgePolicy.BUILD,
                _ -> List.of("serving", "standby"));

        new WorkerLatencies(scheduler, WorkerLatencies.BASE_HEDGE)
                .detectOverloadWith(() -> true)
                .limitExtraCalls(scatter)
                .collectReplies(List.of(0));

        assertThat(calledNodes).containsExactly("serving", "serving");
    }

    @Test
    void failoverNeedsNoBudget() {
        Scatter<Integer, String> scatter =
                new Scatter<>(scheduler, POLICY, _ -> List.of("down", "silent", "healthy"), (node, _) -> {
                    if (node.equals("down") || (node.equals("silent") && endOfTest.join())) {
                        throw createUnreachableError();
                    }
                    return node;
                });

        assertThat(scatter.limitSubstitutes(() -> false).collectReplies(ITEMS)).containsExactly("healthy");
    }

    @Test
    void repeatsARefusedCallWhileHedgingIsPostponed() {
        Scatter<Integer, String> scatter =
                new Scatter<>(scheduler, HedgePolicy.BUILD, _ -> List.of("first", "second"), (node, _) -> {
                    if (node.equals("first")) {
                        throw new ApiException(ErrorCode.OVERLOADED, "refused");
                    }
                    return node;
                });

        assertThat(scatter.postponeHedgingWhile(() -> true).collectReplies(ITEMS))
                .containsExactly("second");
    }

    @Test
    void keepsTheCallsInFlightWithinTheLimit() {
        AtomicInteger callCount = new AtomicInteger();
        AtomicInteger maxCallCount = new AtomicInteger();
        Scatter<Integer, Integer> scatter =
                new Scatter<>(scheduler, HedgePolicy.BUILD, item -> List.of("node-" + item), (node, items) -> {
                    maxCallCount.accumulateAndGet(callCount.incrementAndGet(), Math::max);
                    new Tasks(scheduler).sleep(Duration.ofMillis(5));
                    callCount.decrementAndGet();
                    return items.getFirst();
                });

        assertThat(scatter.limitConcurrency(4).collectReplies(ITEMS)).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(maxCallCount.get()).isLessThanOrEqualTo(4);
    }

    @Test
    void startsLimitedCallsAtTheNamedNode() {
        Scatter<Integer, String> scatter =
                new Scatter<>(scheduler, HedgePolicy.BUILD, item -> List.of("node-" + item), (node, _) -> node);

        assertThat(scatter.limitConcurrency(1).startWithNode("node-17").collectReplies(ITEMS))
                .hasSameSizeAs(ITEMS)
                .startsWith("node-17");
    }

    @Test
    void failsWhenAllReplicasOfAnItemAreUnreachable() {
        assertThatThrownBy(() -> scatterItems((node, items) -> {
                    if (node <= 2) {
                        throw createUnreachableError();
                    }
                }))
                .isInstanceOf(ApiException.class)
                .hasMessage("unreachable");
    }

    @Test
    void errorNamesTheItemAndTheReplyOfAReachableReplica() {
        Scatter<Integer, Integer> scatter =
                new Scatter<>(scheduler, POLICY, _ -> List.of("a", "b", "c"), (node, items) -> {
                    if (!node.equals("b")) {
                        throw createUnreachableError();
                    }
                    if (items.contains(17)) {
                        throw new ApiException(ErrorCode.UNAVAILABLE, "damaged");
                    }
                    return items.size();
                });

        assertThatThrownBy(
                        () -> scatter.describeItemsWith(item -> "item " + item).collectReplies(ITEMS))
                .hasMessage("no replica can serve item 17: unreachable; another replica replied: damaged");
    }

    @Test
    void slowSubstituteIsNotHedgedBeforeTheMaximumDelay() {
        HedgePolicy policy = new HedgePolicy(Duration.ofMillis(20), 0, Duration.ofMinutes(1));
        Scatter<Integer, String> scatter = new Scatter<>(
                scheduler,
                policy,
                item -> item == 0 ? List.of("fast") : List.of("down", "cold", "third"),
                (node, _) -> {
                    if (node.equals("down")) {
                        throw createUnreachableError();
                    }
                    new Tasks(scheduler).sleep(Duration.ofMillis(node.equals("cold") ? 300 : 0));
                    return node;
                });

        assertThat(scatter.delayRepeatedHedging().collectReplies(List.of(0, 1)))
                .containsExactlyInAnyOrder("fast", "cold");
    }

    /** The call ends after 60 checks, which take three times the policy's maximum delay. */
    @Test
    void doesNotHedgeACallThatKeepsDelivering() {
        CompletableFuture<String> busyReply = new CompletableFuture<>();
        AtomicInteger checkCount = new AtomicInteger();
        Scatter<Integer, String> scatter = new Scatter<>(
                (node, _) -> node.equals("busy") ? busyReply : CompletableFuture.completedFuture(node),
                scheduler,
                POLICY,
                _ -> List.of("busy", "substitute"));

        scatter.trackDeliveriesWith(_ -> {
            if (checkCount.incrementAndGet() == 60) {
                busyReply.complete("busy");
            }
            return scheduler.getNanoTime();
        });

        assertThat(scatter.collectReplies(List.of(0))).containsExactly("busy");
    }

    @Test
    void broadcastOmitsFailedAndStragglingNodes() {
        HedgePolicy policy = new HedgePolicy(Duration.ofSeconds(2), 2, Duration.ofSeconds(30));
        Map<String, Integer> replies = Broadcast.callEach(scheduler, policy, List.of("ok", "failed", "slow"), node -> {
            if (node.equals("failed")) {
                throw createUnreachableError();
            }
            return node.equals("slow") && endOfTest.join() ? 0 : 1;
        });

        assertThat(replies).containsOnlyKeys("ok");
    }

    private List<Integer> scatterItems(BiConsumer<Integer, List<Integer>> behaviour) {
        Scatter<Integer, List<Integer>> scatter = new Scatter<>(
                scheduler,
                POLICY,
                item -> IntStream.range(item, item + 3)
                        .mapToObj(node -> String.valueOf(node % SERVER_COUNT))
                        .toList(),
                (node, items) -> {
                    behaviour.accept(Integer.parseInt(node), items);
                    return items;
                });
        return scatter.limitConcurrency(3).collectReplies(ITEMS).stream()
                .flatMap(List::stream)
                .sorted()
                .toList();
    }

    private static ApiException createUnreachableError() {
        return new ApiException(ErrorCode.UNAVAILABLE, "unreachable", new IOException());
    }
}
