package org.gngtree.cluster.lease;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.EditHistory;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.Token;
import org.gngtree.cluster.catalog.TokenCommands;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Decides, during one leader term, when no node can answer without a committed edit or token change: a majority of the workers has applied it, and every
 * other process, including removed and replaced ones, has applied it too or has lost its {@link ReadLease} since. A new leader starts these waits again. Thread-safe.
 */
public final class EditAcknowledger {
    /** The reply is true if the edits are acknowledged, and false after {@link #REPLY_DELAY}. */
    public static final RpcMethod<LeaderRequest<AwaitRequest>, Boolean> AWAIT =
            LeaderRequest.defineMethod("leader.await-edits", Duration.ofSeconds(10), AwaitRequest.class, Boolean.class);

    private static final Duration REPLY_DELAY = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final NodeContext node;
    private final Leadership leadership;
    private final DepartedLeases departedLeases;

    /** The catalog revision that each node has confirmed. */
    private final Map<String, Long> appliedRevisions = new ConcurrentHashMap<>();

    private final Set<String> calledNodes = ConcurrentHashMap.newKeySet();

    /** Oldest first. Only the thread of {@link #runRounds} uses it. */
    private final List<Round> rounds = new ArrayList<>();

    private volatile CompletableFuture<Boolean> nextEvent = new CompletableFuture<>();

    public EditAcknowledger(NodeContext node, Leadership leadership) {
        this.node = node;
        this.leadership = leadership;
        this.departedLeases = new DepartedLeases(node, leadership);
    }

    /** Acknowledges edits in the background until the leadership ends. */
    public void start() {
        node.tasks()
                .repeatWhile(
                        "Expiring the leases of former members",
                        leadership::isCurrent,
                        RETRY_DELAY,
                        departedLeases::runPass);
        node.scheduler().startThread(this::runRounds);
        node.scheduler().startThread(() -> {
            while (leadership.isCurrent()) {
                Catalog catalog = leadership.getCatalog();
                if (!findPendingRevisions(catalog).isEmpty() || findPendingTokenRevision(catalog) > 0) {
                    nextEvent.complete(true);
                }
                leadership.awaitChange(catalog.revision(), RETRY_DELAY);
            }
            nextEvent.complete(true);
        });
    }

    /** Serves {@link #AWAIT}. */
    public static boolean awaitAcknowledgement(NodeContext node, Leadership leadership, AwaitRequest request) {
        long startNanoTime = node.scheduler().getNanoTime();
        while (true) {
            Catalog catalog = leadership.getCatalog();
            Dataset dataset = catalog.datasets().get(request.dataset);
            if (dataset != null
                    && catalog.getDatasetRevision(request.dataset) >= request.revision
                    && !EditHistory.fromCatalog(catalog, request.dataset).hasPendingEdit(request.revision)) {
                return true;
            }
            if (node.tasks().hasElapsed(startNanoTime, REPLY_DELAY)) {
                return false;
            }
            leadership.awaitChange(catalog.revision(), RETRY_DELAY);
        }
    }

    private void runRounds() {
        while (true) {
            CompletableFuture<Boolean> event = new CompletableFuture<>();
            nextEvent = event;
            if (!leadership.isCurrent()) {
                return;
            }
            Tasks.tryAction("Acknowledging edits", this::advanceRounds);
            event.join();
        }
    }

    private void advanceRounds() {
        Catalog catalog = leadership.getCatalog();
        SortedMap<String, Long> pendingRevisions = findPendingRevisions(catalog);
        long tokenRevision = findPendingTokenRevision(catalog);
        if (pendingRevisions.isEmpty() && tokenRevision == 0) {
            rounds.clear();
            return;
        }
        if (rounds.isEmpty()
                || rounds.getLast().tokenRevision < tokenRevision
                || !rounds.getLast().editRevisions.entrySet().containsAll(pendingRevisions.entrySet())) {
            rounds.add(new Round(catalog, pendingRevisions, tokenRevision));
        }
        Round last = rounds.getLast();
        for (Member member : catalog.members().values()) {
            if (!last.isAppliedBy(member.descriptor().name())
                    && calledNodes.add(member.descriptor().name())) {
                node.scheduler().startThread(() -> updateNode(member.descriptor(), last.position));
            }
        }
        rounds.forEach(round -> round.checkMajority(catalog));
        for (int index = rounds.size() - 1; index >= 0; index--) {
            if (rounds.get(index).isFinished(catalog)) {
                rounds.get(index).commitAcknowledgements();
                rounds.subList(0, index + 1).clear();
                return;
            }
        }
    }

    private void updateNode(NodeDescriptor member, HistoryPosition position) {
        Tasks.tryAction("Updating " + member.name(), () -> {
            if (node.rpc().callNode(member, JoinConfirmer.APPLY, position)) {
                appliedRevisions.merge(member.name(), position.revision(), Math::max);
            }
        });
        if (appliedRevisions.getOrDefault(member.name(), 0L) < position.revision()) {
            node.tasks().sleep(RETRY_DELAY);
        }
        calledNodes.remove(member.name());
        nextEvent.complete(true);
    }

    private static SortedMap<String, Long> findPendingRevisions(Catalog catalog) {
        SortedMap<String, Long> revisions = new TreeMap<>();
        for (EditHistory history : EditHistory.listHistories(catalog)) {
            if (history.hasPendingEdit(Long.MAX_VALUE)) {
                revisions.put(history.name(), history.findLastRevision());
            }
        }
        return revisions;
    }

    /** Returns the catalog revision of the last unacknowledged token change, or 0. */
    private static long findPendingTokenRevision(Catalog catalog) {
        return catalog.tokens().values().stream()
                .filter(token -> !token.isAcknowledged())
                .mapToLong(Token::changeRevision)
                .max()
                .orElse(0);
    }

    /** Asks for the edits of {@code dataset} up to {@code revision}. */
    public record AwaitRequest(String dataset, long revision) {}

    /** The wait for the edits of one catalog revision. */
    private final class Round {
        private final HistoryPosition position;
        private final SortedMap<String, Long> editRevisions;
        private final long tokenRevision;

        private @Nullable Long majorityNanoTime;

        Round(Catalog catalog, SortedMap<String, Long> editRevisions, long tokenRevision) {
            position = catalog.findPosition();
            this.editRevisions = editRevisions;
            this.tokenRevision = tokenRevision;
        }

        void commitAcknowledgements() {
            if (!editRevisions.isEmpty()) {
                leadership.commitCommand(new EditCommands.AcknowledgeEdits(editRevisions));
            }
            if (tokenRevision > 0) {
                leadership.commitCommand(new TokenCommands.AcknowledgeTokens(tokenRevision));
            }
        }

        boolean isAppliedBy(String name) {
            return appliedRevisions.getOrDefault(name, 0L) >= position.revision();
        }

        void checkMajority(Catalog catalog) {
            if (majorityNanoTime == null && WorkerMajority.isReached(catalog, this::isAppliedBy)) {
                majorityNanoTime = node.scheduler().getNanoTime();
            }
        }

        boolean isFinished(Catalog catalog) {
            return majorityNanoTime != null
                    && (node.tasks().hasElapsed(majorityNanoTime, ReadLease.EXPIRY_DELAY)
                            || (catalog.members().keySet().stream().allMatch(this::isAppliedBy)
                                    && departedLeases.haveExpired(catalog)));
        }
    }
}
