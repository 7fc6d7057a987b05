package org.gngtree.cluster.profile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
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
    private static final RpcMethod<Long, LeaderRecord> READ_PHASES =
            RpcMethod.define("profile.phases", RpcMethod.Purpose.CONTROL, TIMEOUT, Long.class, LeaderRecord.class);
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
                        READ_PHASES,
                        buildId -> new LeaderRecord(recorder.getPhases(buildId), recorder.getWorkers(buildId)));
        node.rpc()
                .registerHandler(
                        READ_USAGE,
                        request -> new Reply(
                                recorder.measurePhases(request.buildId(), request.phases()),
                                request.includesSpans() ? recorder.getSpans(request.buildId()) : List.of(),
                                recorder.getCoveredNanos(request.buildId()),
                                node.rpc().getTrafficMeter().getBytes(request.buildId())));
    }

    /** Returns the profile of a running or recent build. It names the workers whose spans are missing. */
    public BuildProfile collectProfile(long buildId) {
        Catalog catalog = node.catalogClient().requireCatalog(candidate -> candidate.requireBuild(buildId));
        Collection<LeaderRecord> leaderRecords = callNodes(NodeRole.COORDINATOR, name -> {
                    LeaderRecord reply = node.peers().callNode(name, READ_PHASES, buildId);
                    return new LeaderRecord(toLocalTime(reply.phases()), reply.workers());
                })
                .values();
        List<Interval> phases = leaderRecords.stream()
                .flatMap(leaderRecord -> leaderRecord.phases().stream())
                .sorted(Comparator.comparingLong(Interval::startNanoTime))
                .toList();
        long requestNanoTime = node.scheduler().getNanoTime();
        SortedMap<String, Reply> replies = readUsage(buildId, phases, true);
        long originNanoTime = Stream.concat(
                        phases.stream(), replies.values().stream().flatMap(reply -> reply.spans().stream()))
                .mapToLong(Interval::startNanoTime)
                .min()
                .orElse(requestNanoTime);
        List<BuildProfile.Node> nodes = new ArrayList<>();
        catalog.members()
                .forEach((name, member) -> Optional.ofNullable(replies.get(name))
                        .ifPresent(reply -> nodes.add(new BuildProfile.Node(
                                name,
                                member.descriptor().role(),
                                reply.phases(),
                                toSpans(reply.spans(), originNanoTime)))));
        long buildAgeNanos = requestNanoTime - originNanoTime;
        List<String> incompleteWorkers = listParticipants(catalog, leaderRecords).stream()
                .filter(name -> Optional.ofNullable(replies.get(name))
                                .map(Reply::coveredNanos)
                                .orElse(0L)
                        < buildAgeNanos)
                .toList();
        return new BuildProfile(buildId, toSpans(phases, originNanoTime), nodes, incompleteWorkers);
    }

    /** Returns the workers that were up during a build, or all workers if none of its leaders has a record. */
    private static SortedSet<String> listParticipants(Catalog catalog, Collection<LeaderRecord> leaderRecords) {
        SortedSet<String> workers = new TreeSet<>();
        leaderRecords.forEach(leaderRecord -> workers.addAll(leaderRecord.workers()));
        if (workers.isEmpty()) {
            catalog.members().values().stream()
                    .map(Member::descriptor)
                    .filter(descriptor -> descriptor.role() == NodeRole.WORKER)
                    .forEach(descriptor -> workers.add(descriptor.name()));
        }
        return workers;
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
            return new Reply(reply.phases(), toLocalTime(reply.spans()), reply.coveredNanos(), reply.networkBytes());
        });
    }

    private <R> SortedMap<String, R> callNodes(@Nullable NodeRole role, Function<String, R> call) {
        List<String> names = node.getCatalog().members().values().stream()
                .map(Member::descriptor)
                .filter(descriptor -> (role == null || descriptor.role() == role)
                        && !node.catalogClient().hasHeartbeatTimedOut(descriptor.name()))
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

    private record LeaderRecord(List<Interval> phases, List<String> workers) {}

    private record Request(long buildId, List<Interval> phases, boolean includesSpans) {}

    private record Reply(
            Map<String, BuildProfile.Usage> phases,
            List<Interval> spans,
            long coveredNanos,
            SortedMap<String, Long> networkBytes) {}
}
