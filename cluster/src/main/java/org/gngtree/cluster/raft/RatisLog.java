package org.gngtree.cluster.raft;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedFunction;
import org.apache.ratis.util.function.CheckedRunnable;
import org.gngtree.cluster.membership.Peers;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated log on Apache Ratis. Acknowledged commands survive any crashes, together with one disk that comes
 * back empty, damaged or as an old copy.
 *
 * <p>A member starts once a majority plus one of the group, at most all of it, has reported its state. Only
 * {@link #addMember} adds a voter. All timeouts use the monotonic clock.
 */
public final class RatisLog implements ReplicatedLog, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RatisLog.class);
    static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SYNC_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

    private final RatisOptions options;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final AtomicBoolean stopped = new AtomicBoolean();
    /** Runs the tasks that write this member's files outside Ratis, so that {@link #close} can wait for them. */
    private final ExecutorService storageTasks = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("raft-background").factory());
    /** Opens once the member has stopped without a failure, or its failure has been handled. */
    private final CountDownLatch failureHandled = new CountDownLatch(1);

    private volatile @Nullable Thread supervisor;
    private volatile @Nullable MemberStarter memberStarter;
    private volatile @Nullable RatisMember member;

    public RatisLog(RatisOptions options) {
        this.options = options;
    }

    @Override
    public void startMember(StateMachine stateMachine, Peers peers) {
        supervisor = Thread.ofPlatform().name("raft-supervisor").daemon().start(() -> runMember(stateMachine, peers));
    }

    @Override
    public OptionalLong getLeaderTerm() {
        RatisMember running = findRunningMember();
        return running == null ? OptionalLong.empty() : running.getLeaderTerm();
    }

    @Override
    public CompletableFuture<Boolean> adoptCluster(UUID clusterId) {
        return callStarter(starter -> starter.adoptCluster(clusterId));
    }

    /** Returns whether this member answers the polls of {@code address} in the {@link FormerCluster} {@code clusterId}. */
    public boolean isFormerPeer(UUID clusterId, String address) {
        MemberStarter current = memberStarter;
        return current != null
                && current.findFormerCluster(clusterId).isPresent()
                && options.members().stream()
                        .anyMatch(peer -> peer.transportAddress().equals(address));
    }

    @Override
    public List<String> listVoters() {
        MemberStarter current = memberStarter;
        return current == null || stopped.get() ? List.of() : current.getState().voters();
    }

    @Override
    public boolean isUnresponsive(String name) {
        MemberStarter current = memberStarter;
        return current != null && current.getPoller().isUnresponsive(name);
    }

    @Override
    public boolean isVoting() {
        RatisMember running = findRunningMember();
        return running != null && running.isVoting();
    }

    @Override
    public CompletableFuture<byte[]> appendCommand(byte[] command) {
        return callMember(running -> running.appendCommand(command));
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return callMember(RatisMember::awaitReadBarrier);
    }

    @Override
    public Duration getCommitTimeout() {
        RatisMember running = findRunningMember();
        return running == null ? MIN_COMMIT_TIMEOUT : running.getCommitTimeout();
    }

    @Override
    public CompletableFuture<Void> addMember(String name) {
        return callMember(running -> running.addMember(
                name, Objects.requireNonNull(memberStarter).getPoller().findReply(name)));
    }

    @Override
    public CompletableFuture<Void> removeMember(String name) {
        return callMember(running -> running.removeMember(name))
                .thenRunAsync(() -> Objects.requireNonNull(memberStarter).publishClaims(), RatisMember.BACKGROUND);
    }

    @Override
    public boolean isRemoved(String name) {
        RatisMember running = findRunningMember();
        return running != null && running.isRemoved(name);
    }

    @Override
    public CompletableFuture<byte[]> handlePeerMessage(byte[] message) {
        return callStarter(starter -> starter.getPoller().answerRequest(message));
    }

    @Override
    public CompletableFuture<StoredLog> readStoredLog() {
        // The starter repairs the files, and marks them as damaged if they lack entries that this member has applied.
        return callStarter(_ -> StoredLogReader.readLog(StorageLayout.fromOptions(options)));
    }

    /** Replaces the outgoing connections, so that they have the current certificate. */
    public void renewConnections() {
        RatisMember running = findRunningMember();
        if (running != null) {
            GatedRpc.fromDivision(running.getDivision()).replaceSender();
        }
    }

    /** Stops the member and waits until it has released its port and its files. */
    @Override
    public void close() throws IOException {
        if (stopMember()) {
            failureHandled.countDown();
        }
        Thread thread = supervisor;
        try {
            boolean hasSupervisorEnded = thread == null || thread.join(CLOSE_TIMEOUT);
            storageTasks.shutdown();
            if (!hasSupervisorEnded
                    || !storageTasks.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    || !failureHandled.await(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException("the Raft member " + options.name() + " did not stop within "
                        + CLOSE_TIMEOUT.toSeconds() + " s");
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while stopping the Raft member " + options.name());
        }
    }

    private void runMember(StateMachine stateMachine, Peers peers) {
        try {
            MemberStarter starter = new MemberStarter(options, peers, this::reportFailure);
            memberStarter = starter;
            PollResult poll = starter.awaitSufficientPoll(stopSignal);
            if (poll != null) {
                try (RatisMember started = starter.startMember(poll, stateMachine)) {
                    member = started;
                    storageTasks.execute(() ->
                            repeatUntilStopped(POLL_INTERVAL, () -> starter.repeatPoll(started.getGate(), stopSignal)));
                    storageTasks.execute(() -> repeatUntilStopped(SYNC_INTERVAL, started::syncProgress));
                    repeatUntilStopped(MemberWatchdog.CHECK_INTERVAL, new MemberWatchdog(started)::checkMember);
                }
            }
        } catch (Throwable error) {
            reportFailure(error);
        }
    }

    private void repeatUntilStopped(Duration interval, CheckedRunnable<IOException> task) {
        try {
            do {
                task.run();
            } while (!stopSignal.await(interval.toMillis(), TimeUnit.MILLISECONDS));
        } catch (Throwable error) {
            reportFailure(error);
        }
    }

    private void reportFailure(Throwable cause) {
        if (stopMember()) {
            LOGGER.error("The Raft member {} has failed", options.name(), cause);
            // The caller may be a Ratis thread that holds locks.
            Thread.ofPlatform().name("raft-failure").start(this::handleFailure);
        }
    }

    private void handleFailure() {
        try {
            options.onFatalError().run();
        } finally {
            failureHandled.countDown();
        }
    }

    /** Returns whether this call was the first to stop the member. */
    private boolean stopMember() {
        boolean first = stopped.compareAndSet(false, true);
        RatisMember started = member;
        if (started != null) {
            started.getGate().setOpen(false);
        }
        stopSignal.countDown();
        return first;
    }

    private @Nullable RatisMember findRunningMember() {
        return stopped.get() ? null : member;
    }

    private <T> CompletableFuture<T> callMember(Function<RatisMember, CompletableFuture<T>> call) {
        RatisMember running = findRunningMember();
        return running == null ? createNotRunningFailure() : call.apply(running);
    }

    private <T> CompletableFuture<T> callStarter(CheckedFunction<MemberStarter, T, IOException> call) {
        MemberStarter current = memberStarter;
        if (current == null || stopped.get()) {
            return createNotRunningFailure();
        }
        return CompletableFuture.supplyAsync(
                () -> JavaUtils.callAsUnchecked(() -> call.apply(current), CompletionException::new), storageTasks);
    }

    private <T> CompletableFuture<T> createNotRunningFailure() {
        return CompletableFuture.failedFuture(new IOException("the Raft member " + options.name() + " is not running"));
    }
}
