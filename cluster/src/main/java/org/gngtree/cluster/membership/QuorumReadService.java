package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.catalog.LogReplay;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.SharedAction;
import org.gngtree.cluster.runtime.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the committed catalog from this coordinator's stored log while too few coordinators run to elect a leader after a
 * restart. It changes no log. Thread-safe. See journal/K15-queries-without-leader.md.
 *
 * <ul>
 *   <li>A revision that some node has applied is committed, so the log is replayed up to the highest one that a majority of the
 *       nodes report. If the log lacks any of them, it is outdated.
 *   <li>A leader sends a change of the versions to the nodes only once the logs of a majority of the voters state that it is
 *       committed. The replay includes what the logs of such a majority state, so no node can have answered from a later version.
 *   <li>A majority of the voters stores the position of the result before it is served, so every later read includes it.
 * </ul>
 */
public final class QuorumReadService {
    private static final Logger LOG = LoggerFactory.getLogger(QuorumReadService.class);
    private static final RpcMethod<Boolean, LogSummary> SUMMARIZE_LOG = RpcMethod.define(
            "catalog.log-summary", RpcMethod.Purpose.CONTROL, Duration.ofMinutes(2), Boolean.class, LogSummary.class);
    private static final RpcMethod<AppliedRevision, Boolean> SAVE_POSITION = RpcMethod.define(
            "catalog.save-position",
            RpcMethod.Purpose.CONTROL,
            Duration.ofSeconds(10),
            AppliedRevision.class,
            Boolean.class);
    private static final Duration MAX_LEADER_DELAY = Duration.ofSeconds(1);
    private static final int POLL_CONCURRENCY = 256;

    private final NodeContext node;
    private final ReplicatedLog log;
    private final CatalogReplica replica;
    private final LogReplayer replayer;
    private final SharedAction sharedRead = new SharedAction(this::updateReplica);
    private volatile String lastOutcome = "";

    public QuorumReadService(NodeContext node, ReplicatedLog log, Supplier<Catalog> stateMachineCatalog) {
        this.node = node;
        this.log = log;
        this.replica = node.catalogClient().getReplica();
        this.replayer = new LogReplayer(node.catalogClient(), log, stateMachineCatalog);
    }

    void start() {
        node.rpc().registerHandler(SUMMARIZE_LOG, _ -> LogSummary.fromReplay(replayer.summarizeLog()));
        node.rpc().registerHandler(SAVE_POSITION, committed -> {
            require(
                    replica.saveCommittedRevision(committed),
                    "the disk of " + node.getName() + " is slow or has failed");
            return true;
        });
        node.rpc().registerHandler(QuorumRead.READ, this::handleRead);
    }

    private CatalogGossip.FetchReply handleRead(CatalogGossip.FetchRequest request) {
        // No condition ends this early, so one whole run follows the start of the calling process.
        sharedRead.runUntil(() -> false);
        require(
                request.applied().permitsCatalog(replica.getCatalog()),
                "the caller has applied a revision that the catalog lacks");
        return new CatalogGossip.FetchReply(
                replica.createUpdate(request.applied(), request.historyHash()).orElse(null), false);
    }

    private void updateReplica() {
        checkNoLeaderIsExpected();
        try {
            adoptCommittedCatalog();
            logOutcome("serves the committed versions, but writes wait for a leader. Start the missing coordinators, or"
                    + " replace them with empty ones, which loses nothing");
        } catch (ApiException error) {
            logOutcome("cannot serve the committed versions, because " + error.getMessage());
            throw error;
        }
    }

    /** Avoids a replay that would only compete with the start of a leader. The configuration may list former voters. */
    private void checkNoLeaderIsExpected() {
        require(!node.catalogClient().hasLeaderContact(MAX_LEADER_DELAY), "a leader is available");
        List<String> voters = log.listVoters();
        long runningCount =
                voters.stream().filter(name -> !log.isUnresponsive(name)).count();
        require(
                runningCount < voters.size() && runningCount <= voters.size() / 2 + 1,
                runningCount + " of " + voters.size() + " coordinators are running");
    }

    private void adoptCommittedCatalog() {
        LogReplayer.Summary own = replayer.summarizeLog();
        Epoch epoch = own.computeEpoch();
        Catalog end = own.outcome().outline();
        require(
                own.lastTerm() / ReplicatedLog.TERMS_PER_EPOCH <= epoch.number()
                        && node.getClusterId(end).equals(node.getClusterId()),
                "its recovery has had no leader");
        require(end.findRequiredRecovery(epoch.number()).isEmpty(), "the coordinators have lost committed commands");
        SortedMap<String, AppliedRevision> appliedByNode = callEach(
                end.members().keySet(),
                name -> node.rpc().callNode(end.requireMember(name).descriptor(), QuorumRead.GET_APPLIED, true));
        require(isMajority(appliedByNode.keySet(), end.members().keySet()), "no majority of the nodes is running");
        long appliedRevision = appliedByNode.values().stream()
                .filter(applied -> applied.epoch().hasSameHistory(epoch))
                .mapToLong(applied -> applied.position().revision())
                .max()
                .orElseThrow(
                        () -> new ApiException(ErrorCode.UNAVAILABLE, "no node has followed epoch " + epoch.number()));

        // A coordinator that answers no poll counts as dead, because its disk may hang.
        SortedMap<String, LogSummary> summaries = callEach(
                appliedByNode.keySet().stream()
                        .filter(name -> !name.equals(node.getName())
                                && !log.isUnresponsive(name)
                                && end.requireMember(name).descriptor().role() == NodeRole.COORDINATOR)
                        .toList(),
                name -> node.rpc().callNode(end.requireMember(name).descriptor(), SUMMARIZE_LOG, true));
        summaries.put(node.getName(), LogSummary.fromReplay(own));
        long committedRevision = appliedRevision;
        for (LogSummary summary : summaries.values()) {
            require(
                    summary.voterSets().stream().allMatch(voters -> isMajority(summaries.keySet(), voters)),
                    "no majority of the coordinators has an intact log");
            require(summary.epoch().hasSameHistory(epoch), "the logs of the coordinators belong to different epochs");
            committedRevision = Math.max(committedRevision, summary.committedRevision());
        }
        Evidence evidence = new Evidence(committedRevision, appliedByNode, summaries);
        // A refusal is repeated every few seconds, so it must not take a replay.
        evidence.checkCatalog(replica.findCatalog(epoch)
                .filter(current -> current.revision() >= evidence.committedRevision())
                .orElse(end));
        replayer.advanceReplica(epoch, committedRevision, committed -> {
            evidence.checkCatalog(committed);
            savePosition(AppliedRevision.NONE.advanceTo(committed), end, summaries);
        });
    }

    private void savePosition(AppliedRevision committed, Catalog end, SortedMap<String, LogSummary> summaries) {
        Set<String> savers = callEach(
                        summaries.keySet(),
                        name -> node.rpc().callNode(end.requireMember(name).descriptor(), SAVE_POSITION, committed))
                .keySet();
        require(
                summaries.values().stream()
                        .flatMap(summary -> summary.voterSets().stream())
                        .allMatch(voters -> isMajority(savers, voters)),
                "no majority of the coordinators could store the revision");
    }

    /** Returns the replies of the {@code targets} for which {@code call} succeeds. */
    private <R> SortedMap<String, R> callEach(Collection<String> targets, Function<String, R> call) {
        SortedMap<String, R> replies = new ConcurrentSkipListMap<>();
        node.tasks()
                .mapParallel(
                        List.copyOf(targets),
                        POLL_CONCURRENCY,
                        target -> Tasks.tryAction("Polling " + target, () -> replies.put(target, call.apply(target))));
        return replies;
    }

    private void logOutcome(String outcome) {
        if (!outcome.equals(lastOutcome)) {
            lastOutcome = outcome;
            LOG.warn("Without a leader, {} {}", node.getName(), outcome);
        }
    }

    private static boolean isMajority(Set<String> names, Collection<String> group) {
        return 2 * group.stream().filter(names::contains).count() > group.size();
    }

    private static void require(boolean condition, String failureMessage) {
        if (!condition) {
            throw new ApiException(ErrorCode.UNAVAILABLE, failureMessage);
        }
    }

    /** See {@link ReplicatedLog.StoredLog} and {@link LogReplay.Outcome}. */
    private record LogSummary(
            Epoch epoch, List<List<String>> voterSets, long committedRevision, HistoryPosition lastServable) {
        static LogSummary fromReplay(LogReplayer.Summary summary) {
            LogReplay.Outcome outcome = summary.outcome();
            return new LogSummary(
                    summary.computeEpoch(), summary.voterSets(), outcome.committedRevision(), outcome.lastServable());
        }
    }

    /** The replies of a majority of the nodes and of the voters, by name. */
    private record Evidence(
            long committedRevision,
            SortedMap<String, AppliedRevision> appliedByNode,
            SortedMap<String, LogSummary> summaries) {
        /** Throws unless the history of {@code catalog} has, up to {@code committedRevision}, all that a node may have served. */
        void checkCatalog(Catalog catalog) {
            appliedByNode.forEach((name, applied) ->
                    require(applied.permitsCatalog(catalog), "its log lacks a revision that " + name + " has applied"));
            summaries.forEach((name, summary) -> require(
                    summary.lastServable().revision() <= committedRevision
                            && catalog.includesPosition(summary.lastServable()),
                    "the log of " + name
                            + " may hold a later version, of which only a leader can tell whether it is committed"));
        }
    }
}
