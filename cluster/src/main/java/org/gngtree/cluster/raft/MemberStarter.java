package org.gngtree.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.ratis.server.RaftServer;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a member from unverified files to a running Ratis server. Every start is treated as a start from an old copy
 * of the disk: the Raft port stays closed until a sufficient {@link PollResult} has supplied the term and the vote
 * floor of the {@link MessageGate}. journal/coordinator-rejoin.md has the safety argument.
 */
final class MemberStarter implements PeerPoller.LocalMember {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberStarter.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
    private static final Duration INCOMING_POLL_DELAY = RatisLog.POLL_INTERVAL.multipliedBy(2);

    private final RatisOptions options;

    private final MemberGenerations generations;
    private final TermWriteProbe writeProbe;
    private final PeerPoller poller;
    private final Consumer<Throwable> failureHandler;

    /** Keeps an adoption out of a poll, and guards {@link #hasSufficientPoll}. */
    private final ReentrantLock pollLock = new ReentrantLock(true);

    private boolean hasSufficientPoll;
    private volatile boolean isAdopted;
    private volatile MemberStorage storage;
    private volatile @Nullable FormerCluster formerCluster;
    private volatile @Nullable RatisMember member;

    MemberStarter(RatisOptions options, ReplicatedLog.Peers peers, Consumer<Throwable> failureHandler)
            throws IOException {
        this.options = options;
        this.failureHandler = failureHandler;
        storage = MemberStorage.openStorage(options, false);
        LogRecovery.checkRecoveryCompleted(options, storage);
        formerCluster = FormerCluster.readFile(storage.getLayout()).orElse(null);
        generations = new MemberGenerations(options);
        writeProbe = new TermWriteProbe(StorageLayout.fromOptions(options));
        poller = new PeerPoller(options, peers, this, generations, writeProbe);
    }

    PeerPoller getPoller() {
        return poller;
    }

    /** Polls until the result is sufficient; returns null if {@code stopSignal} comes first. */
    @Nullable
    PollResult awaitSufficientPoll(CountDownLatch stopSignal) throws IOException, InterruptedException {
        // If the options are as old as the log, only a poll from another member shows that the group has grown.
        if (options.members().size() == 1
                && storage.getState().hasSoleVoter()
                && stopSignal.await(INCOMING_POLL_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
            return null;
        }
        long reportNanos = System.nanoTime();
        do {
            PollResult poll;
            pollLock.lock();
            try {
                poll = fenceMissingVoters(claimName(poller.pollMembers()), stopSignal);
                hasSufficientPoll = poll.isSufficient();
            } finally {
                pollLock.unlock();
            }
            if (poll.isSufficient()) {
                return poll;
            }
            if (System.nanoTime() - reportNanos > REPORT_INTERVAL.toNanos()) {
                reportNanos = System.nanoTime();
                LOGGER.warn(
                        "{} cannot vote: {}. Log positions: {}",
                        options.name(),
                        poll.findObstacle().orElseThrow(),
                        poll.describePositions());
            }
        } while (!stopSignal.await(RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
        return null;
    }

    /** See {@link ReplicatedLog#adoptCluster}. */
    boolean adoptCluster(UUID clusterId) throws IOException {
        pollLock.lock();
        try {
            if (!clusterId.equals(getClusterId())) {
                if (hasSufficientPoll || storage.getState().term() > 0) {
                    return false;
                }
                moveStorage(clusterId);
            }
            forgetFormerCluster();
            isAdopted = true;
            return true;
        } finally {
            pollLock.unlock();
        }
    }

    private void forgetFormerCluster() throws IOException {
        formerCluster = null;
        FormerCluster.deleteFile(storage.getLayout());
    }

    private synchronized void moveStorage(UUID clusterId) throws IOException {
        storage.getLayout().moveToCluster(clusterId);
        storage = MemberStorage.openStorage(options, false);
    }

    /**
     * Polls for a started member, which announces its addresses and detects reconnected peers. If the entry at the vote
     * floor was lost before its commit, the floor is determined again, by the same procedure as at the start.
     */
    void repeatPoll(MessageGate gate, CountDownLatch stopSignal) throws IOException {
        PollResult poll = poller.pollMembers();
        adjustElectionTimeout(Objects.requireNonNull(member).getDivision());
        if (gate.isBelowVoteFloor(poll.getBestState().position())) {
            poll = fenceMissingVoters(poll, stopSignal);
            if (poll.isSufficient()) {
                gate.lowerVoteFloor(poll.getBestState().position());
            }
        }
    }

    /** Returns once a majority of the voters has stored this member's claims, so that every later leader has them. */
    void publishClaims() {
        PollResult poll = poller.pollMembers(0, PollResult::hasMajorityStoredClaims);
        if (!poll.hasMajorityStoredClaims()) {
            throw new UncheckedIOException(new IOException("the voters " + poll.getMissingNames() + " did not reply"));
        }
    }

    private void adjustElectionTimeout(RaftServer.Division division) {
        writeProbe.observePoll(division.getInfo().getLeaderId() != null);
        new ElectionTimeout(division).adjustTimeout(selectElectionTimeout());
    }

    private Duration selectElectionTimeout() {
        return RatisSettings.selectElectionTimeout(poller.findSlowestTermWrite());
    }

    /**
     * A sufficient poll has shown whether this process is replaced, and which claim it must exceed. Only the states of
     * members that know the new claim include all that they did for an earlier process, so the poll is repeated.
     */
    private PollResult claimName(PollResult poll) throws IOException {
        if (!poll.isSufficient() || generations.hasClaimedName()) {
            return poll;
        }
        checkNotRemovedWithoutRecord(poll);
        generations.claimName();
        return poller.pollMembers();
    }

    /** Only the logs and the options of the voters show a removal by release 0.3.0 or earlier. A disk with a claim may instead be rejoining. */
    private void checkNotRemovedWithoutRecord(PollResult poll) throws IOException {
        NameClaim claim = generations.getClaim(options.name());
        boolean isUnlisted = poll.getVoters().stream()
                .allMatch(voter -> poller.findReply(voter)
                        .filter(reply -> !reply.configuredNames().contains(options.name()))
                        .isPresent());
        if (claim.isInitial() && (isUnlisted || getState().predatesRemoval(options.name(), poll.getBestState()))) {
            throw new IOException(claim.describeReplacement(options.name(), claim.createRemoval(false)));
        }
    }

    /** Waits for slow replies, because a retry needs a higher term, which takes as long to store and ends another election. */
    private PollResult fenceMissingVoters(PollResult poll, CountDownLatch stopSignal) throws IOException {
        if (!poll.isSufficient() || poll.getFenceTerm() == 0) {
            return poll;
        }
        raiseTerm(poll.getFenceTerm());
        return poller.pollMembers(poll.getFenceTerm(), result -> result.isSufficient() || stopSignal.getCount() == 0);
    }

    synchronized RatisMember startMember(PollResult poll, ReplicatedLog.StateMachine stateMachine) throws IOException {
        LOGGER.info(
                "{} joins the Raft group in term {}. Log positions: {}",
                options.name(),
                poll.getMaxTerm(),
                poll.describePositions());
        forgetFormerCluster();
        if (poll.requiresDamageMarker(options.name())) {
            storage.markDamaged();
        }
        if (poll.requiresEmptyLog(options.name())) {
            LOGGER.warn("{} moves its superseded log to the backup directory", options.name());
            storage.discardLog();
        } else if (poll.isBootstrap()) {
            storage.markBootstrap();
        }
        storage.raiseTerm(poll.getMaxTerm());
        storage.clearWitnesses();
        if (!poll.getVoters().contains(options.name())) {
            LOGGER.warn("{} is no voter until you run 'gngtree node add {}'", options.name(), options.name());
        }
        RatisMember started = new RatisMember(
                options, poll, stateMachine, poller::findMember, generations, selectElectionTimeout(), failureHandler);
        member = started;
        // Polls report the stored state until here, so no message may change the state earlier.
        started.getGate().setOpen(true);
        return started;
    }

    @Override
    public UUID getClusterId() {
        return storage.getLayout().getClusterId();
    }

    @Override
    public Optional<FormerCluster> findFormerCluster(UUID clusterId) {
        return Optional.ofNullable(formerCluster).filter(former -> former.id().equals(clusterId));
    }

    @Override
    public boolean isStarted() {
        return member != null;
    }

    @Override
    public MemberState getState() {
        RatisMember started = member;
        if (started != null) {
            return started.getState();
        }
        MemberState stored = storage.getState();
        return isAdopted && stored.hasSoleVoter() && stored.integrity() == MemberState.Integrity.UNVERIFIED
                ? stored.withIntegrity(MemberState.Integrity.VERIFIED)
                : stored;
    }

    @Override
    public synchronized void raiseTerm(long term) throws IOException {
        if (member != null) {
            member.getGate().raiseTerm(term);
        } else if (Epochs.getEpoch(term) == Epochs.getEpoch(storage.getState().term())) {
            storage.raiseTerm(term);
        }
    }

    @Override
    public void observePeer(PeerMessage message, boolean reconnected) {
        RatisMember started = member;
        if (findContradiction(message).isPresent()) {
            recordWitness(message);
        } else if (started != null && reconnected && !message.state().isSetAsideBy(getState())) {
            started.reconnectPeer(message.sender());
        }
    }

    @Override
    public void reportFailure(IOException cause) {
        failureHandler.accept(cause);
    }

    /** Stores the sender's name, and then stops a started member. */
    private synchronized void recordWitness(PeerMessage message) {
        // A concurrent start may have discarded the contradicted log.
        findContradiction(message).ifPresent(contradiction -> {
            try {
                storage.addWitness(message.sender().name());
                if (isStarted()) {
                    failureHandler.accept(new IOException(contradiction));
                }
            } catch (IOException exception) {
                failureHandler.accept(exception);
            }
        });
    }

    /** Returns why the state in {@code message} forbids continuing with this member's log. */
    private Optional<String> findContradiction(PeerMessage message) {
        MemberState state = getState();
        String sender = message.sender().name();
        MemberState peer = message.state();
        if (state.conflictsWith(peer) && !peer.isSetAsideBy(state)) {
            return Optional.of(PollResult.describeConflict(options.name(), state, sender, peer));
        }
        return Epochs.getEpoch(peer.position().term()) > Epochs.getEpoch(state.term())
                ? Optional.of("a forced recovery has superseded the log of %s, as %s reports; restart it"
                        .formatted(options.name(), sender))
                : Optional.empty();
    }
}
