package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogStateMachine;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.LogEntry;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.runtime.ReplicatedLog;

/** One term of this coordinator as the leader: fenced commits, and the heartbeats received during the term. */
public final class Leadership {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(5);

    private final NodeContext node;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final long term;
    private final long startNanoTime;
    private final Map<String, ReceivedHeartbeat> heartbeats = new ConcurrentHashMap<>();
    private final SlowNodeDetector slowNodeDetector = new SlowNodeDetector();
    private volatile Set<String> silentNodes = Set.of();

    public Leadership(NodeContext node, ReplicatedLog log, CatalogStateMachine stateMachine, long term) {
        this.node = node;
        this.log = log;
        this.stateMachine = stateMachine;
        this.term = term;
        this.startNanoTime = node.scheduler().getNanoTime();
    }

    public boolean isCurrent() {
        return log.getLeaderTerm().equals(OptionalLong.of(term));
    }

    /** Returns the committed catalog. */
    public Catalog getCatalog() {
        return stateMachine.getCatalog();
    }

    /** Waits until the catalog has left {@code revision} or {@code timeout} has passed. */
    public void awaitChange(long revision, Duration timeout) {
        CompletableFuture<Boolean> nextChange = stateMachine.getNextChange();
        if (getCatalog().revision() == revision) {
            node.tasks().awaitDone(nextChange, timeout);
        }
    }

    /** Commits {@code command} within this term and returns its value, or throws. */
    public long commitCommand(Command command) {
        return appendCommand(command).requireValue();
    }

    /** Appends {@code command} within this term and returns its result, which may be a rejection. */
    public CommandResult appendCommand(Command command) {
        byte[] reply = awaitLog(log.appendCommand(new LogEntry(term, command).toBytes()));
        CommandResult result = CommandResult.CODEC.decoder().apply(reply);
        if (result.errorCode() == ErrorCode.UNAVAILABLE) {
            throw new ApiException(ErrorCode.UNAVAILABLE, result.errorMessage());
        }
        return result;
    }

    /** Records the heartbeat of a request, and returns the catalog changes that its sender lacks. */
    public LeaderMethods.SyncReply handleSync(LeaderMethods.SyncRequest request) {
        Heartbeat heartbeat = request.heartbeat();
        if (heartbeat != null) {
            heartbeats.put(
                    heartbeat.node(),
                    new ReceivedHeartbeat(heartbeat, node.scheduler().getNanoTime()));
            if (silentNodes.contains(heartbeat.node())) {
                updateSilentNodes();
            }
        }
        // A sender that is ahead has heard from a newer leader, unless the barrier proves that there is none.
        if (request.linearizable() || request.revision() > getCatalog().revision()) {
            awaitLog(log.awaitReadBarrier());
        }
        return new LeaderMethods.SyncReply(
                stateMachine.createUpdate(request.revision(), request.historyHash()),
                silentNodes,
                slowNodeDetector.addReports(
                        request.stragglers(),
                        node.scheduler().getNanoTime(),
                        getCatalog().members().size() - silentNodes.size()));
    }

    /** Removes a stopped node from the catalog, and from the consensus group if it is a coordinator. */
    public boolean removeNode(String name) {
        awaitLog(log.awaitReadBarrier());
        Member member = getCatalog().members().get(name);
        if (member == null) {
            return false;
        }
        if (isAlive(name)) {
            throw new ApiException(ErrorCode.CONFLICT, "node '" + name + "' is still running; stop it first");
        }
        if (member.descriptor().role() == NodeRole.COORDINATOR) {
            awaitLog(log.removeMember(name));
        }
        commitCommand(new MemberCommands.RemoveNode(name));
        return true;
    }

    /** Recomputes the set of silent nodes that sync replies carry. */
    public void updateSilentNodes() {
        silentNodes = getCatalog().members().keySet().stream()
                .filter(name -> !isAlive(name))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns whether {@code name} has sent a recent heartbeat. At the start of a term every node counts as alive. */
    public boolean isAlive(String name) {
        return !isSilentFor(name, SILENCE_TIMEOUT);
    }

    public boolean isSilentFor(String name, Duration duration) {
        ReceivedHeartbeat received = heartbeats.get(name);
        return node.tasks().hasElapsed(received == null ? startNanoTime : received.nanoTime(), duration);
    }

    /** Returns the last heartbeat of {@code name} if it is recent. */
    public Optional<Heartbeat> findHeartbeat(String name) {
        return Optional.ofNullable(heartbeats.get(name))
                .filter(received -> isAlive(name))
                .map(ReceivedHeartbeat::heartbeat);
    }

    private <T> T awaitLog(CompletableFuture<T> future) {
        if (!node.tasks().awaitDone(future, LOG_TIMEOUT)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "a majority of the coordinators did not respond");
        }
        try {
            return future.join();
        } catch (CompletionException | CancellationException error) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the leader lost its majority: " + error.getMessage());
        }
    }

    private record ReceivedHeartbeat(Heartbeat heartbeat, long nanoTime) {}
}
