package org.gngtree.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.cluster.raft.RatisOptions.Member;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges states with the other coordinators over the node transport, which works while Raft ports are closed.
 * Every message carries its sender's addresses, so a replaced or added coordinator is found without a restart of the
 * others.
 */
final class PeerPoller {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerPoller.class);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);
    /** Covers the durable writes of the slowest disk on which an election can succeed. */
    private static final Duration EXTENDED_REPLY_TIMEOUT = RatisSettings.MAX_ELECTION_TIMEOUT;

    private static final Duration REPLY_CHECK_INTERVAL = Duration.ofMillis(100);

    private final RatisOptions options;
    private final ReplicatedLog.Peers peers;
    private final LocalMember localMember;
    private final MemberGenerations generations;
    private final TermWriteProbe writeProbe;
    private final Map<String, Member> members = new ConcurrentHashMap<>();
    /** The incarnations of the started members that replied to the latest poll. */
    private final Map<String, UUID> connectedIncarnations = new ConcurrentHashMap<>();
    /** The replies to the latest poll; null before the first one. */
    private volatile @Nullable Map<String, PeerMessage> latestReplies;

    PeerPoller(
            RatisOptions options,
            ReplicatedLog.Peers peers,
            LocalMember localMember,
            MemberGenerations generations,
            TermWriteProbe writeProbe) {
        this.generations = generations;
        this.writeProbe = writeProbe;
        this.options = options;
        this.peers = peers;
        this.localMember = localMember;
        options.members().forEach(member -> members.put(member.name(), member));
    }

    @Nullable
    Member findMember(String name) {
        return members.get(name);
    }

    /** Returns whether {@code name} did not reply to the latest poll. */
    boolean isUnresponsive(String name) {
        return latestReplies != null
                && !name.equals(options.name())
                && findReply(name).isEmpty();
    }

    /** Returns the reply of {@code name} to the latest poll. */
    Optional<PeerMessage> findReply(String name) {
        return Optional.ofNullable(latestReplies)
                .map(replies -> replies.get(name))
                .filter(reply -> !reply.state().hasDeparted());
    }

    /** Returns the slowest durable write of a term among the members of the latest poll. */
    Duration findSlowestTermWrite() {
        return Duration.ofMillis(Objects.requireNonNull(latestReplies).values().stream()
                .mapToLong(PeerMessage::termWriteMillis)
                .reduce(writeProbe.getWriteDuration().toMillis(), Math::max));
    }

    /** Blocks until every member has replied or timed out. A member finishes its writes after a timeout, so a retry finds them done. */
    PollResult pollMembers() {
        return pollMembers(0, _ -> true);
    }

    /**
     * Like {@link #pollMembers()}, but extends the timeout until the result satisfies {@code isComplete}. Members that
     * reply have reached {@code minTerm}.
     */
    PollResult pollMembers(long minTerm, Predicate<PollResult> isComplete) {
        byte[] request = createMessage(minTerm);
        Map<String, PeerMessage> replies = new ConcurrentHashMap<>();
        Map<Member, CompletableFuture<byte[]>> calls = members.values().stream()
                .filter(member -> !member.name().equals(options.name()))
                .collect(Collectors.toMap(member -> member, member -> sendRequest(member, request)));
        CompletableFuture<Void> completion = CompletableFuture.allOf(calls.entrySet().stream()
                .map(call -> collectReply(call.getKey(), call.getValue(), minTerm, replies))
                .toArray(CompletableFuture<?>[]::new));
        awaitCompletion(completion, REPLY_TIMEOUT);
        while (!completion.isDone() && !isComplete.test(createResult(replies))) {
            awaitCompletion(completion, REPLY_CHECK_INTERVAL);
        }
        calls.values().forEach(call -> call.completeExceptionally(new TimeoutException()));
        completion.join();
        // One reply can show that the sender of another is replaced.
        replies.values().removeIf(reply -> generations.isSenderReplaced(reply));
        latestReplies = replies;
        return createResult(replies);
    }

    private CompletableFuture<byte[]> sendRequest(Member member, byte[] request) {
        return peers.sendMessage(member.transportAddress(), request)
                .orTimeout(EXTENDED_REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Void> collectReply(
            Member member, CompletableFuture<byte[]> call, long minTerm, Map<String, PeerMessage> replies) {
        return call.thenAcceptAsync(
                        reply -> replies.put(member.name(), acceptReply(member, reply, minTerm)),
                        RatisMember.BACKGROUND)
                .exceptionally(error -> {
                    LOGGER.debug("No state from {}: {}", member.name(), error.toString());
                    connectedIncarnations.remove(member.name());
                    return null;
                });
    }

    private static void awaitCompletion(CompletableFuture<Void> future, Duration timeout) {
        future.copy()
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private PollResult createResult(Map<String, PeerMessage> replies) {
        Map<String, MemberState> states = new HashMap<>(Map.of(options.name(), localMember.getState()));
        replies.forEach((name, reply) -> states.put(name, reply.state()));
        List<String> configuredNames = options.getMemberNames().stream()
                .filter(name -> !generations.getClaim(name).isFinalRemoval())
                .toList();
        return PollResult.fromReplies(options.name(), states, configuredNames);
    }

    byte[] answerRequest(byte[] bytes) throws IOException {
        PeerMessage request = PeerMessage.fromBytes(bytes);
        Optional<FormerCluster> former = localMember.findFormerCluster(request.clusterId());
        if (former.isPresent()) {
            // The claims to other names may stem from the configuration of the recovery.
            return createMessage(
                    former.get().id(),
                    former.get().createState(request.minTerm()),
                    Map.of(options.name(), generations.getClaim(options.name())),
                    0);
        }
        request.checkOrigin(localMember.getClusterId());
        if (request.sender().name().equals(options.name())) {
            throw new IOException("received a poll from another coordinator named " + options.name());
        }
        observeSender(request);
        if (!generations.isSenderReplaced(request) && localMember.getState().term() < request.minTerm()) {
            localMember.raiseTerm(request.minTerm());
        }
        return createMessage(0);
    }

    private PeerMessage acceptReply(Member destination, byte[] bytes, long minTerm) {
        PeerMessage reply = PeerMessage.fromBytes(bytes);
        reply.checkOrigin(localMember.getClusterId());
        if (!reply.sender().name().equals(destination.name()) || reply.state().term() < minTerm) {
            throw new IllegalStateException("reply is from %s in term %d; expected %s in term %d or later"
                    .formatted(reply.sender().name(), reply.state().term(), destination.name(), minTerm));
        }
        if (!reply.state().hasDeparted()) {
            observeSender(reply);
        }
        return reply;
    }

    /** A replaced sender is ignored, but gets a reply, from which it learns that it must end. */
    private void observeSender(PeerMessage message) {
        try {
            generations.mergeClaims(message.claims(), localMember.getState().position());
            generations.checkNotRetired(message.configuredNames());
        } catch (IOException exception) {
            localMember.reportFailure(exception);
            throw new UncheckedIOException(exception);
        }
        if (generations.isSenderReplaced(message)) {
            return;
        }
        String name = message.sender().name();
        members.put(name, message.sender());
        boolean reconnected = message.started()
                && !message.incarnation().equals(connectedIncarnations.put(name, message.incarnation()));
        localMember.observePeer(message, reconnected);
    }

    private byte[] createMessage(long minTerm) {
        return createMessage(
                localMember.getClusterId(), localMember.getState(), generations.getStoredClaims(), minTerm);
    }

    private byte[] createMessage(UUID clusterId, MemberState state, Map<String, NameClaim> claims, long minTerm) {
        return new PeerMessage(
                        PeerMessage.FORMAT_VERSION,
                        clusterId,
                        options.getLocalMember(),
                        generations.getIncarnation(),
                        localMember.isStarted(),
                        state,
                        claims,
                        options.getMemberNames(),
                        writeProbe.getWriteDuration().toMillis(),
                        minTerm)
                .toBytes();
    }

    /** This process's member. */
    interface LocalMember {
        UUID getClusterId();

        /** Returns the cluster whose polls this member still answers, if it has {@code clusterId}. */
        Optional<FormerCluster> findFormerCluster(UUID clusterId);

        boolean isStarted();

        MemberState getState();

        /** Durably moves to {@code term}, unless the current term is as high, and casts no further vote in it. */
        void raiseTerm(long term) throws IOException;

        /** {@code reconnected} is true if the sender has just started or become reachable again. */
        void observePeer(PeerMessage message, boolean reconnected);

        /** Stops the member for good. */
        void reportFailure(IOException cause);
    }
}
