package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.catalog.LogReplay;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.SharedAction;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the committed catalog from this coordinator's stored log while too few coordinators run to elect a leader after a
 * restart. It changes no log. Thread-safe. See journal/K15-queries-without-leader.md.
 *
 * <ul>
 *   <li>A revision that some node has applied is committed, so the log is replayed up to the highest one that a majority of the
 *       nodes report. If the log lacks any of them, it is outdated.
 *   <li>Every committed command is in the logs of a majority of the voters. If none of such a majority changes the versions
 *       after that revision, no node can have answered from a later version.
 * </ul>
 */
final class QuorumReadService {
    private static final Logger LOG = LoggerFactory.getLogger(QuorumReadService.class);
    private static final RpcMethod<Boolean, LogSummary> SUMMARIZE_LOG = RpcMethod.define(
            "catalog.log-summary", RpcMethod.Purpose.CONTROL, Duration.ofMinutes(2), Boolean.class, LogSummary.class);
    private static final Duration MAX_LEADER_DELAY = Duration.ofSeconds(1);
    private static final int POLL_CONCURRENCY = 256;

    private final NodeContext node;
    private final ReplicatedLog log;
    private final CatalogReplica replica;
    private final SharedAction sharedRead = new SharedAction(this::updateReplica);
    private final Semaphore replayPermit = new Semaphore(1, true);

    /** A replay takes as long, and as much memory, as loading the catalog. */
    private volatile @Nullable CachedReplay cachedReplay;

    private volatile String lastOutcome = "";

    QuorumReadService(NodeContext node, ReplicatedLog log) {
        this.node = node;
        this.log = log;
        this.replica = node.catalogClient().getReplica();
    }

    void start() {
        node.rpc().registerHandler(SUMMARIZE_LOG, _ -> replayLog().summary());
        node.rpc().registerHandler(QuorumRead.READ, this::handleRead);
        node.tasks().repeatWhile("Releasing the replay", () -> true, MAX_LEADER_DELAY, () -> {
            if (node.catalogClient().hasLeaderContact(MAX_LEADER_DELAY)) {
                cachedReplay = null;
            }
        });
    }

    private CatalogGossip.FetchReply handleRead(CatalogGossip.FetchRequest request) {
        // No condition ends this early, so one whole run follows the start of the calling process.
        sharedRead.runUntil(() -> false);
        require(
                request.applied().permitsCatalog(replica.getAppliedRevision().epoch(), replica.getCatalog()),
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

    /** Avoids a replay that cannot succeed, or that would only compete with the start of a leader. */
    private void checkNoLeaderIsExpected() {
        require(!node.catalogClient().hasLeaderContact(MAX_LEADER_DELAY), "a leader is available");
        List<String> addresses = node.settings().coordinatorAddresses();
        int replyCount = callEach(addresses, address -> node.rpc().callAddress(address, QuorumRead.GET_APPLIED, true))
                .size();
        require(
                replyCount < addresses.size() && replyCount == addresses.size() / 2 + 1,
                replyCount + " of " + addresses.size() + " coordinators are running");
    }

    private void adoptCommittedCatalog() {
        CachedReplay own = replayLog();
        long epoch = own.summary().epoch();
        Catalog end = own.replay().end();
        require(end.findRequiredRecovery(epoch).isEmpty(), "the coordinators have lost committed commands");
        SortedMap<String, AppliedRevision> appliedByNode = callEach(
                end.members().keySet(),
                name -> node.rpc().callNode(end.requireMember(name).descriptor(), QuorumRead.GET_APPLIED, true));
        require(isMajority(appliedByNode.keySet(), end.members().keySet()), "no majority of the nodes is running");

        long committedRevision = appliedByNode.values().stream()
                .filter(applied -> applied.epoch() == epoch)
                .mapToLong(applied -> applied.position().revision())
                .max()
                .orElseThrow(() -> new ApiException(ErrorCode.UNAVAILABLE, "no node has followed epoch " + epoch));
        Catalog committed = node.catalogClient()
                .getSnapshotTransfer()
                .runCodec(() -> own.replay().replayTo(committedRevision));
        appliedByNode.forEach((name, applied) -> require(
                applied.permitsCatalog(epoch, committed), "its log lacks a revision that " + name + " has applied"));

        SortedMap<String, LogSummary> summaries = callEach(
                appliedByNode.keySet().stream()
                        .filter(name -> end.requireMember(name).descriptor().role() == NodeRole.COORDINATOR)
                        .toList(),
                name -> node.rpc().callNode(end.requireMember(name).descriptor(), SUMMARIZE_LOG, true));
        summaries.put(node.getName(), own.summary());
        summaries.forEach((name, summary) -> {
            require(
                    summary.voterSets().stream().allMatch(voters -> isMajority(summaries.keySet(), voters)),
                    "no majority of the coordinators has an intact log");
            require(
                    summary.epoch() == epoch && committed.includesPosition(summary.lastVersionChange()),
                    "the log of " + name
                            + " may hold a later version, of which only a leader can tell whether it is committed");
        });
        replica.adoptCatalog(epoch, committed);
    }

    private CachedReplay replayLog() {
        return Tasks.runWithPermit(replayPermit, () -> {
            ReplicatedLog.StoredLog stored = readStoredLog();
            CachedReplay cached = cachedReplay;
            if (cached != null && cached.lastTerm() == stored.lastTerm() && cached.lastIndex() == stored.lastIndex()) {
                return cached;
            }
            cachedReplay = null;
            LogReplay replay = node.catalogClient().getSnapshotTransfer().runCodec(() -> LogReplay.replayLog(stored));
            var summary = new LogSummary(
                    stored.lastTerm() / ReplicatedLog.TERMS_PER_EPOCH, stored.voterSets(), replay.lastVersionChange());
            CachedReplay created = new CachedReplay(stored.lastTerm(), stored.lastIndex(), replay, summary);
            cachedReplay = created;
            return created;
        });
    }

    private ReplicatedLog.StoredLog readStoredLog() {
        try {
            return log.readStoredLog().join();
        } catch (CompletionException error) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "its log is unusable: " + error.getMessage());
        }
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

    /** See {@link ReplicatedLog.StoredLog} and {@link LogReplay}. */
    private record LogSummary(long epoch, List<List<String>> voterSets, HistoryPosition lastVersionChange) {}

    private record CachedReplay(long lastTerm, long lastIndex, LogReplay replay, LogSummary summary) {}
}
