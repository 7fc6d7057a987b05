package org.gngtree.cluster.profile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.jspecify.annotations.Nullable;

/** Collects the recordings of all reachable nodes. Times travel relative to the present, so no clocks need agree. */
public final class BuildProfiler {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final RpcMethod<Long, Interval[]> READ_PHASES =
            RpcMethod.define("profile.phases", RpcMethod.Purpose.CONTROL, TIMEOUT, Long.class, Interval[].class);
    private static final RpcMethod<Request, Reply> READ_USAGE =
            RpcMethod.define("profile.usage", RpcMethod.Purpose.CONTROL, TIMEOUT, Request.class, Reply.class);
    private static final HedgePolicy STRAGGLER_POLICY = new HedgePolicy(Duration.ofSeconds(1), 4, TIMEOUT);

    private final NodeContext node;
    private final BuildRecorder recorder;

    public BuildProfiler(NodeContext node, BuildRecorder recorder) {
        this.node = node;
        this.recorder = recorder;
        node.rpc()
                .registerHandler(
                        READ_PHASES, buildId -> recorder.getPhases(buildId).toArray(Interval[]::new));
        node.rpc()
                .registerHandler(
                        READ_USAGE,
                        request -> new Reply(
                                recorder.measurePhases(request.buildId(), request.phases()),
                                request.includesSpans() ? recorder.getSpans(request.buildId()) : List.of(),
                                node.rpc().getTrafficMeter().getBytes(request.buildId())));
    }

    /** Returns the profile of a running or recent build. A node that has restarted since contributes nothing. */
    public BuildProfile collectProfile(long buildId) {
        Catalog catalog = node.catalogClient().requireCatalog(candidate -> candidate.requireBuild(buildId));
        List<Interval> phases = callNodes(
                        NodeRole.COORDINATOR,
                        name -> toLocalTime(List.of(node.peers().callNode(name, READ_PHASES, buildId))))
                .values()
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(Interval::startNanoTime))
                .toList();
        SortedMap<String, Reply> replies = readUsage(buildId, phases, true);
        long originNanoTime = Stream.concat(
                        phases.stream(), replies.values().stream().flatMap(reply -> reply.spans().stream()))
                .mapToLong(Interval::startNanoTime)
                .min()
                .orElse(0);
        List<BuildProfile.Node> nodes = new ArrayList<>();
        catalog.members()
                .forEach((name, member) -> Optional.ofNullable(replies.get(name))
                        .ifPresent(reply -> nodes.add(new BuildProfile.Node(
                                name,
                                member.descriptor().role(),
                                reply.phases(),
                                toSpans(reply.spans(), originNanoTime)))));
        return new BuildProfile(buildId, toSpans(phases, originNanoTime), nodes);
    }

    /** Returns the totals for the status of the build that this node leads. */
    public Summary summarizeBuild(long buildId) {
        SortedMap<String, Long> networkBytes = new TreeMap<>();
        Map<String, SortedMap<String, BuildProfile.Usage>> usagesByPhase = new LinkedHashMap<>();
        readUsage(buildId, toLocalTime(recorder.getPhases(buildId)), false).forEach((name, reply) -> {
            reply.networkBytes().forEach((purpose, byteCount) -> networkBytes.merge(purpose, byteCount, Long::sum));
            Member member = node.getCatalog().members().get(name);
            if (member != null && member.descriptor().role() == NodeRole.WORKER) {
                reply.phases()
                        .forEach((phase, usage) -> usagesByPhase
                                .computeIfAbsent(phase, key -> new TreeMap<>())
                                .put(name, usage));
            }
        });
        Map<String, BuildProfile.PhaseUsage> phaseUsage = new LinkedHashMap<>();
        usagesByPhase.forEach((phase, usages) -> phaseUsage.put(phase, summarizePhase(usages)));
        return new Summary(networkBytes, phaseUsage);
    }

    static BuildProfile.Usage combineUsage(
            BuildProfile.Usage first, BuildProfile.Usage second, DoubleBinaryOperator operator) {
        return new BuildProfile.Usage(
                operator.applyAsDouble(first.cpuSeconds(), second.cpuSeconds()),
                operator.applyAsDouble(first.idleSeconds(), second.idleSeconds()),
                (long) operator.applyAsDouble((double) first.sentBytes(), (double) second.sentBytes()),
                (long) operator.applyAsDouble((double) first.receivedBytes(), (double) second.receivedBytes()));
    }

    private static BuildProfile.PhaseUsage summarizePhase(SortedMap<String, BuildProfile.Usage> usages) {
        BuildProfile.Usage zero = new BuildProfile.Usage(0, 0, 0, 0);
        return new BuildProfile.PhaseUsage(
                usages.values().stream()
                        .reduce(
                                zero,
                                (mean, usage) ->
                                        combineUsage(mean, usage, (sum, value) -> sum + value / usages.size())),
                usages.values().stream().reduce(zero, (max, usage) -> combineUsage(max, usage, Math::max)),
                Collections.min(
                                usages.entrySet(),
                                Comparator.comparingDouble(
                                        entry -> entry.getValue().idleSeconds()))
                        .getKey());
    }

    private SortedMap<String, Reply> readUsage(long buildId, List<Interval> phases, boolean includesSpans) {
        return callNodes(null, name -> {
            long nanoTime = node.scheduler().getNanoTime();
            List<Interval> relativePhases =
                    phases.stream().map(phase -> phase.shiftBy(-nanoTime)).toList();
            Reply reply = node.peers().callNode(name, READ_USAGE, new Request(buildId, relativePhases, includesSpans));
            return new Reply(reply.phases(), toLocalTime(reply.spans()), reply.networkBytes());
        });
    }

    private <R> SortedMap<String, R> callNodes(@Nullable NodeRole role, Function<String, R> call) {
        List<String> names = node.getCatalog().members().values().stream()
                .map(Member::descriptor)
                .filter(descriptor -> (role == null || descriptor.role() == role)
                        && !node.catalogClient().isSilent(descriptor.name()))
                .map(NodeDescriptor::name)
                .toList();
        return Broadcast.callEach(node.scheduler(), STRAGGLER_POLICY, names, call);
    }

    private List<Interval> toLocalTime(List<Interval> intervals) {
        long nanoTime = node.scheduler().getNanoTime();
        return intervals.stream().map(interval -> interval.shiftBy(nanoTime)).toList();
    }

    private static List<BuildProfile.Span> toSpans(List<Interval> intervals, long originNanoTime) {
        return intervals.stream()
                .map(interval -> new BuildProfile.Span(
                        interval.name(),
                        (interval.startNanoTime() - originNanoTime) / 1e9,
                        (interval.endNanoTime() - interval.startNanoTime()) / 1e9))
                .toList();
    }

    /** The bytes of a build by purpose, and the usage of its workers by phase. */
    public record Summary(Map<String, Long> networkBytes, Map<String, BuildProfile.PhaseUsage> phaseUsage) {}

    private record Request(long buildId, List<Interval> phases, boolean includesSpans) {}

    private record Reply(
            Map<String, BuildProfile.Usage> phases, List<Interval> spans, SortedMap<String, Long> networkBytes) {}
}
