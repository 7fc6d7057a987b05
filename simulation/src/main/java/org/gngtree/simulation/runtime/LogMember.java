package org.gngtree.simulation.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.membership.Peers;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** The view that one coordinator process has of a {@link LogGroup}. */
final class LogMember implements ReplicatedLog {
    private static final int SNAPSHOT_INTERVAL = 16;

    private final SimulationRandom random;
    private final LogGroup group;
    private final UUID clusterId;
    private final SimulatedProcess process;
    private final List<CompletableFuture<?>> pendingOperations = new ArrayList<>();
    private @Nullable StateMachine stateMachine;
    private OptionalLong leaderTerm = OptionalLong.empty();
    private long electedTerm;
    private boolean voting;
    private int appliedCount;
    private long stepDownTimeNanos = Long.MAX_VALUE;

    LogMember(SimulationRandom random, LogGroup group, SimulatedProcess process) {
        this.random = random;
        this.group = group;
        this.clusterId = group.getClusterId();
        this.process = process;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    boolean belongsTo(UUID otherClusterId) {
        return clusterId.equals(otherClusterId);
    }

    @Override
    public void startMember(StateMachine newStateMachine, Peers peers) {
        stateMachine = newStateMachine;
        process.scheduleEvent(group.drawElectionTimeout(), () -> group.addMember(this));
    }

    @Override
    public OptionalLong getLeaderTerm() {
        return leaderTerm;
    }

    @Override
    public CompletableFuture<Boolean> adoptCluster(UUID adoptedId) {
        return CompletableFuture.completedFuture(belongsTo(adoptedId));
    }

    @Override
    public CompletableFuture<Void> addMember(String name) {
        return isRemoved(name)
                ? CompletableFuture.failedFuture(new IOException("the log model adds no voters"))
                : awaitReadBarrier();
    }

    @Override
    public List<String> listVoters() {
        return group.listVoters();
    }

    @Override
    public boolean isUnresponsive(String name) {
        return !group.isReachable(this, name);
    }

    @Override
    public boolean isVoting() {
        return voting;
    }

    @Override
    public CompletableFuture<byte[]> appendCommand(byte[] command) {
        CompletableFuture<byte[]> result = startLeaderOperation();
        leaderTerm.ifPresent(term ->
                group.proposeEntry(this, new LogGroup.Entry(term, group.rewriteProposal(command), this, result)));
        return result;
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return runWithQuorum(this::applyCommittedEntries);
    }

    @Override
    public CompletableFuture<byte[]> handlePeerMessage(byte[] message) {
        return CompletableFuture.failedFuture(new IOException("the members of the log model send no messages"));
    }

    @Override
    public CompletableFuture<Void> removeMember(String name) {
        return runWithQuorum(() -> group.removeMember(name));
    }

    @Override
    public boolean isRemoved(String name) {
        return !listVoters().contains(name);
    }

    @Override
    public CompletableFuture<StoredLog> readStoredLog() {
        String name = process.getMachine().getName();
        if (group.areReadsBlocked(name)) {
            return new CompletableFuture<>();
        }
        return group.isStartBlocked(name)
                ? CompletableFuture.failedFuture(new IOException("the member " + name + " is not running"))
                : CompletableFuture.completedFuture(group.readStoredLog(name));
    }

    void startVoting() {
        voting = true;
    }

    /** Receives a heartbeat of the leader. A follower applies committed entries after a random lag. */
    void followLeader() {
        voting = true;
        if (appliedCount < group.getCommitIndex() && random.drawChance(0.5)) {
            scheduleCatchUp(0);
        }
    }

    void scheduleCatchUp(long delayNanos) {
        process.scheduleEvent(delayNanos, this::applyCommittedEntries);
    }

    void becomeLeader(long term, long delayNanos) {
        stepDown();
        electedTerm = term;
        process.scheduleEvent(delayNanos, () -> {
            if (term == electedTerm) {
                applyCommittedEntries();
                leaderTerm = OptionalLong.of(term);
            }
        });
    }

    /** Steps down once this member has been without a quorum, or deposed, for an election timeout. */
    void checkLeadership(long nowNanos) {
        if (leaderTerm.isEmpty() || group.canCommit(this)) {
            stepDownTimeNanos = Long.MAX_VALUE;
        } else if (stepDownTimeNanos == Long.MAX_VALUE) {
            stepDownTimeNanos = nowNanos + 2 * group.drawElectionTimeout();
        } else if (nowNanos >= stepDownTimeNanos) {
            stepDown();
        }
    }

    private void stepDown() {
        leaderTerm.ifPresent(term -> group.resignLeadership(this, term));
        leaderTerm = OptionalLong.empty();
        for (CompletableFuture<?> operation : pendingOperations) {
            process.scheduleEvent(0, () -> operation.completeExceptionally(new IOException("leadership was lost")));
        }
        pendingOperations.clear();
    }

    private <T> CompletableFuture<T> startLeaderOperation() {
        if (leaderTerm.isEmpty()) {
            return CompletableFuture.failedFuture(new IOException("this member is not the leader"));
        }
        CompletableFuture<T> operation = new CompletableFuture<>();
        pendingOperations.removeIf(CompletableFuture::isDone);
        pendingOperations.add(operation);
        return operation;
    }

    private CompletableFuture<Void> runWithQuorum(Runnable action) {
        CompletableFuture<Void> operation = startLeaderOperation();
        attemptWithQuorum(action, operation, group.drawRoundTrip(this));
        return operation;
    }

    private void attemptWithQuorum(Runnable action, CompletableFuture<Void> operation, long delayNanos) {
        process.scheduleEvent(delayNanos, () -> {
            if (operation.isDone()) {
                return;
            }
            if (group.canCommit(this)) {
                action.run();
                operation.complete(null);
            } else {
                attemptWithQuorum(action, operation, Duration.ofMillis(100).toNanos());
            }
        });
    }

    private void applyCommittedEntries() {
        StateMachine machine = Objects.requireNonNull(stateMachine);
        Map.Entry<Integer, byte[]> snapshot = group.findSnapshot();
        if (leaderTerm.isEmpty() && snapshot != null && snapshot.getKey() > appliedCount && random.nextBoolean()) {
            machine.restoreSnapshot(snapshot.getValue());
            appliedCount = snapshot.getKey();
            process.getTrace().incrementCounter("snapshot restores");
        }
        while (appliedCount < group.getCommitIndex()) {
            LogGroup.Entry entry = group.getEntry(appliedCount);
            byte[] result = machine.applyCommand(entry.term(), entry.command());
            group.recordResult(appliedCount++, result);
            if (appliedCount % SNAPSHOT_INTERVAL == 0) {
                group.recordSnapshot(appliedCount, machine.captureSnapshot().get());
            }
            if (entry.appender().equals(this)) {
                process.scheduleEvent(0, () -> entry.result().complete(result));
            }
        }
    }
}
