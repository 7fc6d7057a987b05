package org.gngtree.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedRunnable;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.core.io.DurableFiles;
import org.jspecify.annotations.Nullable;

/** Presents a {@link ReplicatedLog.StateMachine} to Ratis, and stores its snapshots. */
final class StateMachineAdapter extends BaseStateMachine {
    /** An entry without effect. Its commit proves that the member was the leader when it was appended. */
    static final Message BARRIER = Message.valueOf(ByteString.copyFrom(new byte[] {0}));

    private static final ByteString COMMAND_PREFIX = ByteString.copyFrom(new byte[] {1});

    private final ReplicatedLog.StateMachine stateMachine;
    private final StorageLayout layout;
    private final AppliedHistory history;
    private final FlushMarker flushMarker;
    private final DirectorySynchronizer synchronizer;
    private final MessageGate gate;
    private final StateMachineStorage storage = new SnapshotStorage();
    private final SnapshotWriter snapshotWriter;
    private LogEntryProto configuration = LogEntryProto.getDefaultInstance();
    private volatile @Nullable SnapshotInfo latestSnapshot;
    private volatile boolean installingSnapshot;
    private volatile boolean isDecodingSnapshot;
    private boolean isClosed;
    private final AtomicLong bytesSinceSnapshot = new AtomicLong();

    StateMachineAdapter(
            ReplicatedLog.StateMachine stateMachine,
            StorageLayout layout,
            AppliedHistory history,
            FlushMarker flushMarker,
            DirectorySynchronizer synchronizer,
            MessageGate gate) {
        this.stateMachine = stateMachine;
        this.layout = layout;
        this.history = history;
        this.flushMarker = flushMarker;
        this.synchronizer = synchronizer;
        this.gate = gate;
        this.snapshotWriter = new SnapshotWriter(layout.getSnapshotDirectory(), gate::reportFailure);
    }

    static Message encodeCommand(byte[] command) {
        return Message.valueOf(COMMAND_PREFIX.concat(ByteString.copyFrom(command)));
    }

    static Optional<byte[]> decodeCommand(LogEntryProto entry) {
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        return data.startsWith(COMMAND_PREFIX) ? Optional.of(data.substring(1).toByteArray()) : Optional.empty();
    }

    /** Returns whether {@link #takeSnapshot} has a large log to compact, or a written snapshot to report. */
    boolean needsSnapshotRequest() {
        return snapshotWriter.isIdle()
                ? bytesSinceSnapshot.get() >= RatisSettings.SNAPSHOT_BYTE_COUNT
                : snapshotWriter.hasResult();
    }

    /** Returns whether the state machine decodes a snapshot, which applies no entry but does not wait for the disk. */
    boolean isDecodingSnapshot() {
        return isDecodingSnapshot;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        reinitialize();
    }

    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        Optional<byte[]> command = decodeCommand(entry);
        recordRange(AppliedRange.fromEntry(entry));
        Message reply = Message.EMPTY;
        if (command.isPresent()) {
            try {
                reply = Message.valueOf(ByteString.copyFrom(stateMachine.applyCommand(entry.getTerm(), command.get())));
            } catch (RuntimeException exception) {
                gate.reportFailure(exception);
                throw exception;
            }
        }
        bytesSinceSnapshot.addAndGet(
                entry.getStateMachineLogEntry().getLogData().size());
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(reply);
    }

    @Override
    public synchronized void notifyConfigurationChanged(
            long term, long index, RaftConfigurationProto newConfiguration) {
        // A snapshot installation also reports the leader's latest configuration, which may lie beyond the snapshot.
        if (index == getLastAppliedTermIndex().getIndex() + 1) {
            configuration = LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setConfigurationEntry(newConfiguration)
                    .build();
        }
    }

    /** Ratis calls this method when it applies an entry that is not a command. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        recordRange(AppliedRange.fromPosition(term, index));
        super.notifyTermIndexUpdated(term, index);
    }

    /**
     * Starts a snapshot, or reports the one that has been written since. Ratis calls this method on the thread that applies
     * the log, repeats the call until it gets an index, and then purges the log up to that.
     */
    @Override
    public synchronized long takeSnapshot() {
        SnapshotWriter.Result written = snapshotWriter.takeResult().orElse(null);
        if (written != null) {
            latestSnapshot = describeSnapshot(written.file(), written.position());
            return written.position().index();
        }
        if (snapshotWriter.isIdle() && !installingSnapshot && !isClosed) {
            LogPosition position = LogPosition.fromTermIndex(getLastAppliedTermIndex());
            LogEntryProto capturedConfiguration = configuration;
            Supplier<byte[]> encoder = stateMachine.captureSnapshot();
            snapshotWriter.startSnapshot(() -> new SnapshotFile(position, capturedConfiguration, encoder.get()));
            bytesSinceSnapshot.set(0);
        }
        return RaftLog.INVALID_LOG_INDEX;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        snapshotWriter.cancelSnapshot();
    }

    /** Ratis calls this method just before it replaces the snapshot directory with the received, unsynced one. */
    @Override
    public synchronized void pause() {
        installingSnapshot = true;
        snapshotWriter.cancelSnapshot();
        runOrFail(() -> DurableFiles.syncTree(layout.getTemporaryDirectory()));
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return installingSnapshot ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        List<Path> files = snapshotWriter.listSnapshots();
        if (!files.isEmpty()) {
            SnapshotFile snapshot = SnapshotFile.readFile(files.getFirst());
            recordRange(AppliedRange.fromPosition(
                    snapshot.position().term(), snapshot.position().index()));
            isDecodingSnapshot = true;
            try {
                stateMachine.restoreSnapshot(snapshot.state());
            } finally {
                isDecodingSnapshot = false;
            }
            configuration = snapshot.configuration();
            SnapshotInfo info = describeSnapshot(files.getFirst(), snapshot.position());
            latestSnapshot = info;
            setLastAppliedTermIndex(info.getTermIndex());
        }
        bytesSinceSnapshot.set(0);
        installingSnapshot = false;
    }

    /** Ratis calls this method before each log flush, awaits the result after it, and only then acknowledges entries. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            synchronizer.syncChangedSegments();
            return new DeferredAction(() -> flushMarker.recordFlush(logIndex));
        } catch (IOException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    /** Ratis calls this method when it queues a truncation, and awaits the result after that has changed the files. */
    @Override
    public CompletableFuture<Void> truncate(long logIndex) {
        runOrFail(() -> flushMarker.beginTruncation(logIndex));
        return new DeferredAction(flushMarker::endTruncation);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        gate.reportFailure(cause);
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
        if (leaderId.equals(memberId.getPeerId())) {
            gate.checkLeadership();
        }
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    private void recordRange(AppliedRange range) {
        runOrFail(() -> history.recordRange(range));
    }

    /** Stops the member if {@code action} throws. */
    private void runOrFail(CheckedRunnable<IOException> action) {
        try {
            action.run();
        } catch (IOException exception) {
            gate.reportFailure(exception);
            throw new UncheckedIOException(exception);
        }
    }

    private static SnapshotInfo describeSnapshot(Path file, LogPosition position) {
        return new SingleFileSnapshotInfo(new FileInfo(file, null), position.term(), position.index());
    }

    /** Runs its action when it is awaited, which is the only callback that Ratis makes after a change of the log. */
    private static final class DeferredAction extends CompletableFuture<Void> {
        private final CheckedRunnable<IOException> action;

        DeferredAction(CheckedRunnable<IOException> action) {
            this.action = action;
        }

        @Override
        public Void get() throws InterruptedException, ExecutionException {
            try {
                action.run();
                complete(null);
            } catch (IOException exception) {
                completeExceptionally(exception);
            }
            return super.get();
        }
    }

    /** The adapter creates and deletes the files itself, so only the lookup has an effect. */
    private final class SnapshotStorage implements StateMachineStorage {
        @Override
        public @Nullable SnapshotInfo getLatestSnapshot() {
            return latestSnapshot;
        }

        @Override
        public void init(RaftStorage raftStorage) {}

        @Override
        public void format() {}

        @Override
        public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
    }
}
