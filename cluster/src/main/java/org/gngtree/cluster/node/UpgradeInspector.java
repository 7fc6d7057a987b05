package org.gngtree.cluster.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gngtree.api.NodeStatus;
import org.gngtree.api.UpgradeStatus;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.jspecify.annotations.Nullable;

/**
 * Computes one {@link UpgradeStatus} on the leader. It calls every member, because a node that was just stopped has no
 * heartbeat timeout yet. See journal/rolling-upgrades.md.
 */
final class UpgradeInspector {
    static final RpcMethod<LeaderRequest<Boolean>, UpgradeStatus> DESCRIBE = LeaderRequest.defineMethod(
            "leader.upgrade-status", Duration.ofSeconds(15), Boolean.class, UpgradeStatus.class);

    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);
    private static final RpcMethod<Boolean, Report> REPORT =
            RpcMethod.define("node.readiness", RpcMethod.Purpose.CONTROL, REPORT_TIMEOUT, Boolean.class, Report.class);
    private static final HedgePolicy STRAGGLER_POLICY = new HedgePolicy(Duration.ofSeconds(1), 4, REPORT_TIMEOUT);
    private static final int MAX_LISTED_NODE_COUNT = 5;

    private final NodeContext node;
    private final Map<String, Report> reports;
    private final Map<String, Member> members;
    private final int featureLevel;
    private final List<String> voters;
    private final List<String> unreadyNames;

    /** Counts the files whose confirmed replicas are all in one zone. */
    private final Map<String, Integer> fileCountsBySoleZone = new TreeMap<>();

    private final Set<String> soleHolders = new TreeSet<>();

    UpgradeInspector(NodeContext node, Leadership leadership) {
        this.node = node;
        leadership.awaitReadBarrier();
        reports = Broadcast.callEach(
                node.scheduler(),
                STRAGGLER_POLICY,
                leadership.getCatalog().members().keySet(),
                name -> node.peers().callNode(name, REPORT, true));
        ReplicaHealth health = new ReplicaHealth(leadership);
        members = health.getCatalog().members();
        featureLevel = health.getCatalog().resolveFeatureLevel();
        voters = leadership.listVoters();
        // Without a heartbeat in this term, the replicas of a node are unknown.
        unreadyNames = members.keySet().stream()
                .filter(name -> !hasReportedReady(name)
                        || leadership.findHeartbeat(name).isEmpty())
                .toList();
        for (Blob blob : health.getCatalog().blobs().values()) {
            recordHolders(health.listConfirmedReplicas(blob));
        }
    }

    /** Lets this node answer the calls of an inspector. */
    static void registerHandler(NodeContext node, FeatureLevels featureLevels, Supplier<NodeStatus> statuses) {
        node.rpc().registerInMemoryHandler(REPORT, _ -> {
            NodeStatus status = statuses.get();
            return new Report(status.ready(), status.voting(), status.release(), featureLevels);
        });
    }

    UpgradeStatus describeUpgrade() {
        Map<String, Set<String>> namesByZone = members.keySet().stream()
                .collect(Collectors.groupingBy(this::getZone, TreeMap::new, Collectors.toSet()));
        List<UpgradeStatus.Zone> zones = new ArrayList<>();
        namesByZone.forEach((zone, names) -> {
            List<String> obstacles = listObstacles(names, fileCountsBySoleZone.getOrDefault(zone, 0));
            zones.add(new UpgradeStatus.Zone(zone, obstacles.isEmpty(), obstacles));
        });
        return new UpgradeStatus(
                featureLevel,
                zones,
                members.values().stream().map(this::describeMember).toList());
    }

    private UpgradeStatus.Node describeMember(Member member) {
        String name = member.descriptor().name();
        return new UpgradeStatus.Node(
                name,
                getZone(name),
                findRelease(member),
                member.resolveFeatureLevels().min(),
                member.resolveFeatureLevels().max(),
                !unreadyNames.contains(name),
                !soleHolders.contains(name) && listObstacles(Set.of(name), 0).isEmpty());
    }

    private @Nullable String findRelease(Member member) {
        Report report = reports.get(member.descriptor().name());
        return report == null
                ? node.rpc().findRelease(member.descriptor().address()).orElse(null)
                : report.release();
    }

    private List<String> listObstacles(Set<String> stoppedNames, int soleFileCount) {
        List<String> obstacles = new ArrayList<>();
        List<String> awaitedNames = unreadyNames.stream()
                .filter(name -> !stoppedNames.contains(name))
                .limit(MAX_LISTED_NODE_COUNT + 1)
                .toList();
        if (!awaitedNames.isEmpty()) {
            obstacles.add("not ready: "
                    + awaitedNames.stream().limit(MAX_LISTED_NODE_COUNT).collect(Collectors.joining(" "))
                    + (awaitedNames.size() > MAX_LISTED_NODE_COUNT ? " and others" : ""));
        }
        long otherVoterCount = voters.stream()
                .filter(name -> members.containsKey(name) && !stoppedNames.contains(name))
                .count();
        if (2 * otherVoterCount <= voters.size()) {
            obstacles.add("only %d of %d voters would remain".formatted(otherVoterCount, voters.size()));
        }
        if (soleFileCount > 0) {
            obstacles.add(soleFileCount + " files have no confirmed replica in another zone");
        }
        return obstacles;
    }

    private boolean hasReportedReady(String name) {
        Report report = reports.get(name);
        return report != null
                && report.ready()
                && (report.voting() || !voters.contains(name))
                && report.featureLevels().equals(getMember(name).resolveFeatureLevels());
    }

    /** A file without a confirmed replica is no obstacle, or a lost one would prevent every restart. */
    private void recordHolders(List<String> holders) {
        if (holders.size() == 1) {
            soleHolders.add(holders.getFirst());
        }
        if (holders.stream().map(this::getZone).distinct().count() == 1) {
            fileCountsBySoleZone.merge(getZone(holders.getFirst()), 1, Integer::sum);
        }
    }

    private String getZone(String name) {
        return getMember(name).descriptor().zone();
    }

    private Member getMember(String name) {
        return Objects.requireNonNull(members.get(name));
    }

    private record Report(boolean ready, boolean voting, String release, FeatureLevels featureLevels) {}
}
