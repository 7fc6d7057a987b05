package org.gngtree.cluster.runtime;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One coordinator's member of the consensus group. No method blocks; failures complete the future exceptionally. */
public interface ReplicatedLog {
    Duration MIN_COMMIT_TIMEOUT = Duration.ofSeconds(5);

    /** The name of the method that carries the messages of {@link Peers}. */
    String PEER_METHOD_NAME = "log.message";

    /** A restore or a forced recovery moves the term past the next multiple of this number, and ids continue above it. */
    long TERMS_PER_EPOCH = 1_000_000_000;

    /** Starts the member in the background. It applies entries and votes only once that is safe. */
    void startMember(StateMachine stateMachine, Peers peers);

    /** Returns the term if this member is the leader and has applied all entries of earlier terms. */
    OptionalLong getLeaderTerm();

    /**
     * Durably moves a member that has no log and no term to {@code clusterId}, and returns false for any other member of another
     * cluster. The sole voter of {@code clusterId} may then lead without the other coordinators, until its process ends.
     */
    CompletableFuture<Boolean> adoptCluster(UUID clusterId);

    /** Returns the names in the latest configuration of this member's log, even before the member has started. */
    List<String> listVoters();

    /** Returns whether the member {@code name} did not reply to this one's latest poll. Its process may run, with a hung disk. */
    boolean isUnresponsive(String name);

    /** Returns whether this member takes part in elections. */
    boolean isVoting();

    /**
     * Appends a command on the leader and returns the result of applying it there. After a failure the command may
     * still be committed.
     */
    CompletableFuture<byte[]> appendCommand(byte[] command);

    /** Completes on the leader once its state machine includes every command committed before the call. */
    CompletableFuture<Void> awaitReadBarrier();

    /** Returns how long a working group may need for a commit. */
    default Duration getCommitTimeout() {
        return MIN_COMMIT_TIMEOUT;
    }

    /** Answers a message that another member sent through {@link Peers}. */
    CompletableFuture<byte[]> handlePeerMessage(byte[] message);

    /** Makes the running coordinator {@code name} a voter, unless it is one. Works on the leader only. */
    CompletableFuture<Void> addMember(String name);

    /**
     * Removes the coordinator {@code name} from the group, and ends its process if that runs or returns. Works on the
     * leader only. A leader that is itself {@code name} steps down and fails, so that the call is repeated on its successor.
     */
    CompletableFuture<Void> removeMember(String name);

    /** Returns whether the coordinator {@code name} was removed, and no replacement has taken its name since. */
    boolean isRemoved(String name);

    /** Reads this member's disk, even before the member has started. Fails if the log is empty or known to lack entries. */
    CompletableFuture<StoredLog> readStoredLog();

    /**
     * What one member has stored. It includes every entry that the member has acknowledged, unless the disk is an old copy.
     *
     * @param lastTerm identifies the contents together with {@code lastIndex}
     * @param voterSets the names of the voters, and during a change of the group also those of the previous ones
     * @param commands the commands after {@code snapshot}, of which the last ones may be uncommitted
     */
    record StoredLog(
            long lastTerm,
            long lastIndex,
            List<List<String>> voterSets,
            byte @Nullable [] snapshot,
            List<StoredCommand> commands) {}

    /** The arguments of {@link StateMachine#applyCommand}. */
    record StoredCommand(long term, byte[] bytes) {}

    /** Messaging between coordinators that works while their consensus ports are closed. */
    @FunctionalInterface
    interface Peers {
        /** Calls {@link #handlePeerMessage} on the coordinator with the transport address {@code address}. */
        CompletableFuture<byte[]> sendMessage(String address, byte[] message);
    }

    /** The deterministic state that the log replicates. Calls do not overlap. */
    interface StateMachine {
        /** Applies a committed command that was appended in {@code term}. */
        byte[] applyCommand(long term, byte[] command);

        /** Returns the encoder of the current state, which may run on another thread during later calls. */
        Supplier<byte[]> captureSnapshot();

        /** Replaces the whole state. */
        void restoreSnapshot(byte[] snapshot);
    }
}
