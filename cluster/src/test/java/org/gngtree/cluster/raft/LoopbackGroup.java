package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.gngtree.cluster.raft.RatisOptions.Member;
import org.gngtree.core.io.DurableFiles;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Real Ratis members on loopback, with faults, and a record of the acknowledged commands.
 *
 * <p>Members learn each other's addresses from poll messages. The group rewrites the Raft address in each message to a
 * {@link TcpForwarder} of that pair of members, so that every direction can be partitioned.
 */
final class LoopbackGroup implements Closeable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final CBORMapper MAPPER = new CBORMapper();

    private final Path root;
    private final UUID clusterId = UUID.randomUUID();
    private final List<Member> members = new CopyOnWriteArrayList<>();
    private final Map<Integer, RunningMember> running = new ConcurrentHashMap<>();
    private final Map<String, TcpForwarder> forwarders = new ConcurrentHashMap<>();
    private final Set<List<Integer>> blockedLinks = ConcurrentHashMap.newKeySet();
    private final Set<List<Integer>> blockedRaftLinks = ConcurrentHashMap.newKeySet();
    private final Map<Integer, int[]> configuredIndexesByMember = new ConcurrentHashMap<>();
    private final Set<Integer> unpolledMembers = ConcurrentHashMap.newKeySet();
    private final Set<Integer> droppedReplyReceivers = ConcurrentHashMap.newKeySet();
    private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> failedMembers = ConcurrentHashMap.newKeySet();
    private final AtomicLong nextId = new AtomicLong();
    private final Map<Integer, Integer> pollRequestCounts = new ConcurrentHashMap<>();
    private volatile Duration fenceReplyDelay = Duration.ZERO;
    private volatile BiPredicate<Integer, PeerMessage> isPollMessageDropped = (_, _) -> false;
    private IntFunction<RatisOptions.Tls> credentials = index -> null;

    LoopbackGroup(Path root, int memberCount) {
        this.root = root;
        for (int index = 0; index < memberCount; index++) {
            members.add(createMember(index, 0));
        }
    }

    static void waitUntil(String condition, BooleanSupplier predicate) {
        long startNanos = System.nanoTime();
        while (!predicate.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("time until " + condition)
                    .isLessThan(TIMEOUT);
            sleepMillis(20);
        }
    }

    /** Returns the one of the unsupervised {@code candidates} that becomes a ready leader. */
    static RatisMember awaitLeaderAmong(List<RatisMember> candidates) {
        AtomicReference<RatisMember> leader = new AtomicReference<>();
        waitUntil("a leader exists", () -> {
            candidates.stream()
                    .filter(member -> member.getLeaderTerm().isPresent())
                    .forEach(leader::set);
            return leader.get() != null;
        });
        return leader.get();
    }

    static void sleepMillis(long milliseconds) {
        try {
            Thread.sleep(milliseconds);
        } catch (InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    void setCredentials(IntFunction<RatisOptions.Tls> credentials) {
        this.credentials = credentials;
    }

    /** Adds a member to the options of the members that start afterwards, with a higher generation, as {@code init --add} does. */
    void addMember() {
        members.add(createMember(members.size(), members.size()));
    }

    /** Gives the member new addresses in the options of the members that start afterwards. */
    void changeAddresses(int index) {
        members.set(index, createMember(index, members.get(index).generation()));
    }

    /**
     * Appends a member with the name of member {@code index}, a higher generation and its own addresses and disk, and
     * returns its index. Only the new member has the changed options.
     */
    int addReplacement(int index) {
        return addProcess(index, members.get(index).generation() + 1);
    }

    /** Like {@link #addReplacement}, but with an equal generation, as after an edit of the address by hand. */
    int addDuplicate(int index) {
        return addProcess(index, members.get(index).generation());
    }

    private int addProcess(int index, long generation) {
        int replacementIndex = members.size();
        int[] otherIndexes = listOthers(index);
        IntStream.of(listIndexes()).forEach(other -> configureMembers(other, listIndexes()));
        members.add(createMember(index, generation));
        configureMembers(
                replacementIndex,
                IntStream.concat(IntStream.of(otherIndexes), IntStream.of(replacementIndex))
                        .toArray());
        return replacementIndex;
    }

    /** Lists only {@code configuredIndexes} in the options of member {@code index}, from its next start on. */
    void configureMembers(int index, int... configuredIndexes) {
        configuredIndexesByMember.put(index, configuredIndexes);
    }

    RatisOptions createOptions(int index) {
        return createOptions(
                index,
                IntStream.of(configuredIndexesByMember.getOrDefault(index, listIndexes()))
                        .mapToObj(other -> routeMember(index, members.get(other)))
                        .toList());
    }

    Path getDirectory(int index) {
        return root.resolve("member-" + index);
    }

    StorageLayout getLayout(int index) {
        try {
            return StorageLayout.fromOptions(createOptions(index));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    RatisLog getLog(int index) {
        return running.get(index).log();
    }

    /** Waits for the snapshot that the member writes in the background. */
    void awaitSnapshot(int index) {
        waitUntil(
                "a snapshot is written",
                () -> Stream.of(getLayout(index).getSnapshotDirectory().toFile().list())
                        .anyMatch(name -> name.startsWith("snapshot-")));
    }

    RecordingStateMachine getStateMachine(int index) {
        return running.get(index).stateMachine();
    }

    int getRaftPort(int index) {
        return parseRaftPort(members.get(index));
    }

    /** Waits until the member has finished its start-up poll. */
    void awaitOpenPort(int index) {
        waitUntil("the Raft port is open", () -> LoopbackPorts.isPortOpen(getRaftPort(index)));
    }

    boolean hasFailed(int index) {
        return failedMembers.contains(index);
    }

    int[] listIndexes() {
        return IntStream.range(0, members.size()).toArray();
    }

    int[] listOthers(int excludedIndex) {
        return IntStream.of(listIndexes())
                .filter(index -> index != excludedIndex)
                .toArray();
    }

    void startMembers(int... indexes) {
        for (int index : indexes) {
            failedMembers.remove(index);
            RunningMember member = new RunningMember(
                    members.get(index), new RatisLog(createOptions(index)), new RecordingStateMachine());
            running.put(index, member);
            member.log().startMember(member.stateMachine(), (address, message) -> sendMessage(index, address, message));
        }
    }

    GroupOperator getOperator() {
        return new GroupOperator(this);
    }

    /** Starts a member with a closed gate and without polls, watchdog or forwarders. The caller closes it. */
    RatisMember startUnsupervisedMember(int index) throws IOException {
        RatisOptions options = createOptions(index, members);
        MemberState state = MemberStorage.openStorage(options, false).getState();
        return new RatisMember(
                options,
                new PollResult(options.name(), Map.of(options.name(), state), options.getMemberNames()),
                new RecordingStateMachine(),
                name -> members.get(options.getMemberNames().indexOf(name)),
                new MemberGenerations(options),
                RatisSettings.MIN_ELECTION_TIMEOUT,
                _ -> failedMembers.add(index));
    }

    /** Disconnects the members at the same instant, as a crash would, and then closes them. */
    void stopMembers(int... indexes) {
        List<RunningMember> stopped =
                IntStream.of(indexes).mapToObj(running::remove).toList();
        stopped.stream()
                .map(member -> CompletableFuture.runAsync(() -> closeLog(member.log()), RatisMember.BACKGROUND))
                .toList()
                .forEach(CompletableFuture::join);
        IntStream.of(indexes).forEach(droppedReplyReceivers::remove);
    }

    /** Starts all members, commits {@code commandCount} commands and returns the leader's index. */
    int startGroup(int commandCount) {
        startMembers(listIndexes());
        commitCommands(commandCount);
        awaitConvergence();
        return awaitLeader();
    }

    /** Drops everything on the connections that {@code source} opens to {@code destination}. */
    void blockLink(int source, int destination) {
        blockedLinks.add(List.of(source, destination));
    }

    /** Like {@link #blockLink}, but polls still pass. */
    void blockRaftLink(int source, int destination) {
        blockedRaftLinks.add(List.of(source, destination));
    }

    /** Opens the Raft links whose source and destination satisfy {@code isOpen}, and blocks all others. */
    void retainRaftLinks(BiPredicate<Integer, Integer> isOpen) {
        for (int source : listIndexes()) {
            for (int destination : listOthers(source)) {
                if (isOpen.test(source, destination)) {
                    blockedRaftLinks.remove(List.of(source, destination));
                } else {
                    blockRaftLink(source, destination);
                }
            }
        }
    }

    /** Drops the polls from and to member {@code index}, but no Raft message. */
    void blockPolls(int index) {
        unpolledMembers.add(index);
    }

    void unblockPolls(int index) {
        unpolledMembers.remove(index);
    }

    void dropPollMessages(BiPredicate<Integer, PeerMessage> matchesReceiverAndMessage) {
        isPollMessageDropped = matchesReceiverAndMessage;
    }

    /** Drops the replies to the polls of member {@code index} until it is stopped. Its requests are still handled. */
    void dropPollReplies(int index) {
        droppedReplyReceivers.add(index);
    }

    /** Delays the reply to each poll that raises the term, as a slow disk does. */
    void setFenceReplyDelay(Duration delay) {
        fenceReplyDelay = delay;
    }

    /** Waits until member {@code index} has sent the requests of {@code pollCount} further polls. */
    void awaitPolls(int index, int pollCount) {
        int expectedCount = pollRequestCounts.getOrDefault(index, 0) + pollCount * listOthers(index).length;
        waitUntil("member " + index + " has polled", () -> pollRequestCounts.getOrDefault(index, 0) >= expectedCount);
    }

    void isolateMember(int index) {
        for (int other : listOthers(index)) {
            blockLink(index, other);
            blockLink(other, index);
        }
    }

    void healLinks() {
        blockedLinks.clear();
        blockedRaftLinks.clear();
    }

    /** The directory is renamed first, because a running member may create or delete a file during a recursive deletion. */
    void eraseDisk(int index) throws IOException {
        if (Files.exists(getDirectory(index))) {
            FileUtils.deleteFully(Files.move(getDirectory(index), root.resolve("erased-" + UUID.randomUUID())));
        }
    }

    void damageFirstEntry(int index) throws IOException {
        Path file = SegmentFile.readDirectory(getLayout(index).getLogDirectory())
                .getFirst()
                .file();
        byte[] bytes = Files.readAllBytes(file);
        bytes[16] ^= 1;
        Files.write(file, bytes);
    }

    /** Copies the disk of a stopped or idle member. */
    void saveDisk(int index) throws IOException {
        copyTree(getDirectory(index), root.resolve("copy-" + index));
    }

    void restoreDisk(int index) throws IOException {
        restoreDisk(index, index);
    }

    /** Gives member {@code index} the saved disk of member {@code savedIndex}. */
    void restoreDisk(int index, int savedIndex) throws IOException {
        copyTree(root.resolve("copy-" + savedIndex), getDirectory(index));
    }

    /** Returns the running leader with the highest term. */
    OptionalInt findLeader() {
        return running.entrySet().stream()
                .map(entry -> Map.entry(
                        entry.getKey(), entry.getValue().log().getLeaderTerm().orElse(0)))
                .filter(entry -> entry.getValue() > 0)
                .max(Map.Entry.comparingByValue())
                .map(entry -> OptionalInt.of(entry.getKey()))
                .orElse(OptionalInt.empty());
    }

    int awaitLeader() {
        AtomicInteger leader = new AtomicInteger();
        waitUntil(
                "a leader exists",
                () -> leader.updateAndGet(previous -> findLeader().orElse(-1)) >= 0);
        return leader.get();
    }

    /** Returns the state that member {@code index} reports to a poll, or null while it opens its storage. */
    MemberState pollMember(int index) {
        Member observer = members.get(listOthers(index)[0]);
        PeerMessage request = new PeerMessage(
                PeerMessage.FORMAT_VERSION,
                getLayout(index).getClusterId(),
                routeMember(index, observer),
                UUID.randomUUID(),
                false,
                MemberState.LOST,
                Map.of(),
                createOptions(index).getMemberNames(),
                0,
                0);
        return getLog(index)
                .handlePeerMessage(request.toBytes())
                .handle((reply, error) -> error == null ? parseMessage(reply).state() : null)
                .join();
    }

    boolean hasWitness(int index) {
        return Files.exists(getLayout(index).getWitnessFile());
    }

    /** Observes the group for several election timeouts. */
    void assertNoLeader() {
        for (int check = 0; check < 100; check++) {
            assertThat(findLeader()).isEmpty();
            sleepMillis(50);
        }
    }

    /** Appends one command of {@code size} bytes; the result tells whether it was acknowledged. */
    CompletableFuture<Boolean> appendCommand(int index, int size) {
        long id = nextId.incrementAndGet();
        RunningMember member = running.get(index);
        if (member == null) {
            return CompletableFuture.completedFuture(false);
        }
        return member.log()
                .appendCommand(ByteBuffer.allocate(size).putLong(id).array())
                .handle((reply, error) -> error == null
                        && acknowledgedIds.add(ByteBuffer.wrap(reply).getLong()));
    }

    void commitCommands(int count) {
        commitCommands(count, 200);
    }

    /** Appends commands until {@code count} more have been acknowledged. */
    void commitCommands(int count, int size) {
        AtomicLong remainingCount = new AtomicLong(count);
        waitUntil(count + " commands are acknowledged", () -> {
            int leader = awaitLeader();
            List<CompletableFuture<Boolean>> results = Stream.generate(() -> appendCommand(leader, size))
                    .limit(Math.min(remainingCount.get(), Math.min(1000, (16 << 20) / size)))
                    .toList();
            return remainingCount.addAndGet(
                            -results.stream().filter(CompletableFuture::join).count())
                    == 0;
        });
    }

    /** Waits until all running members vote and have the same log, and checks that it has every acknowledged id. */
    void awaitConvergence() {
        commitCommands(1);
        Set<Long> expectedIds = Set.copyOf(acknowledgedIds);
        // Concurrent clients append ids out of order, so only an id allocated from here on follows all expected ones.
        commitCommands(1);
        long lastId = Collections.max(acknowledgedIds);
        waitUntil("all members vote and have applied id " + lastId, () -> {
            assertThat(failedMembers).doesNotContainAnyElementsOf(running.keySet());
            return running.values().stream()
                    .allMatch(member -> member.log().isVoting()
                            && member.stateMachine().getIds().contains(lastId));
        });
        List<List<Long>> logs = running.values().stream()
                .map(member -> member.stateMachine().getIds())
                .map(ids -> ids.subList(0, ids.indexOf(lastId) + 1))
                .distinct()
                .toList();
        assertThat(logs.size()).as("distinct logs").isEqualTo(1);
        Set<Long> appliedIds = new HashSet<>(logs.getFirst());
        assertThat(appliedIds.size())
                .as("distinct ids")
                .isEqualTo(logs.getFirst().size());
        assertThat(expectedIds.stream().filter(id -> !appliedIds.contains(id)))
                .as("lost ids")
                .isEmpty();
    }

    /** For a test whose operator accepts the loss of every command that {@code retainedIds} lacks. */
    void acceptLoss(List<Long> retainedIds) {
        acknowledgedIds.retainAll(retainedIds);
    }

    @Override
    public void close() {
        forwarders.values().forEach(TcpForwarder::close);
        stopMembers(running.keySet().stream().mapToInt(Integer::intValue).toArray());
    }

    private RatisOptions createOptions(int index, List<Member> view) {
        return new RatisOptions(
                members.get(index).name(),
                clusterId,
                getDirectory(index),
                "127.0.0.1",
                view,
                credentials.apply(index),
                () -> failedMembers.add(index));
    }

    private CompletableFuture<byte[]> sendMessage(int source, String address, byte[] message) {
        pollRequestCounts.merge(source, 1, Integer::sum);
        for (Map.Entry<Integer, RunningMember> entry : running.entrySet()) {
            int destination = entry.getKey();
            if (entry.getValue().member().transportAddress().equals(address) && running.containsKey(source)) {
                return blockedLinks.contains(List.of(source, destination))
                                || unpolledMembers.contains(source)
                                || unpolledMembers.contains(destination)
                        ? CompletableFuture.failedFuture(new IOException("no route to " + address))
                        : deliverMessage(destination, message)
                                .thenCompose(entry.getValue().log()::handlePeerMessage)
                                .thenCompose(reply -> droppedReplyReceivers.contains(source)
                                        ? CompletableFuture.failedFuture(
                                                new IOException("dropped a poll reply to member " + source))
                                        : deliverMessage(source, reply))
                                .thenCompose(reply -> delayReply(message, reply));
            }
        }
        return CompletableFuture.failedFuture(new IOException("connection to " + address + " refused"));
    }

    private CompletableFuture<byte[]> deliverMessage(int receiver, byte[] message) {
        return isPollMessageDropped.test(receiver, parseMessage(message))
                ? CompletableFuture.failedFuture(new IOException("dropped a poll message to member " + receiver))
                : CompletableFuture.completedFuture(routeMessage(receiver, message));
    }

    private CompletableFuture<byte[]> delayReply(byte[] request, byte[] reply) {
        return fenceReplyDelay.isZero() || parseMessage(request).minTerm() == 0
                ? CompletableFuture.completedFuture(reply)
                : new CompletableFuture<byte[]>()
                        .completeOnTimeout(reply, fenceReplyDelay.toMillis(), TimeUnit.MILLISECONDS);
    }

    private byte[] routeMessage(int receiver, byte[] bytes) {
        PeerMessage message = parseMessage(bytes);
        return new PeerMessage(
                        message.formatVersion(),
                        message.clusterId(),
                        routeMember(receiver, message.sender()),
                        message.incarnation(),
                        message.started(),
                        message.state(),
                        message.claims(),
                        message.configuredNames(),
                        message.termWriteMillis(),
                        message.minTerm())
                .toBytes();
    }

    /** Returns {@code member} with the Raft address under which {@code source} reaches it. */
    private Member routeMember(int source, Member member) {
        int destination = IntStream.of(listIndexes())
                .filter(index -> members.get(index).name().equals(member.name()))
                .boxed()
                .max(Comparator.comparing(
                        index -> members.get(index).transportAddress().equals(member.transportAddress())))
                .orElseThrow();
        if (destination == source) {
            return member;
        }
        List<Integer> link = List.of(source, destination);
        TcpForwarder forwarder = forwarders.computeIfAbsent(source + " to " + member.raftAddress(), key -> {
            try {
                return new TcpForwarder(
                        parseRaftPort(member),
                        () -> blockedLinks.contains(link)
                                || blockedRaftLinks.contains(link)
                                || !running.containsKey(source)
                                || !running.containsKey(destination));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
        return new Member(
                member.name(), member.generation(), "127.0.0.1:" + forwarder.getPort(), member.transportAddress());
    }

    private static PeerMessage parseMessage(byte[] bytes) {
        return MAPPER.readValue(bytes, PeerMessage.class);
    }

    private static Member createMember(int index, long generation) {
        int port = LoopbackPorts.allocatePort();
        return new Member("coordinator-" + index, generation, "127.0.0.1:" + port, "transport:" + port);
    }

    private static int parseRaftPort(Member member) {
        return Integer.parseInt(member.raftAddress().split(":")[1]);
    }

    private static void closeLog(RatisLog log) {
        try {
            log.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Starts over if a file disappears: an idle member deletes its bootstrap marker up to a second after its first entry. */
    private static void copyTree(Path source, Path target) throws IOException {
        try {
            FileUtils.deleteFully(target);
            for (Path path : DurableFiles.listTree(source)) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        } catch (NoSuchFileException | UncheckedIOException error) {
            Throwable cause = error instanceof UncheckedIOException ? error.getCause() : error;
            if (!(cause instanceof NoSuchFileException) || !Files.exists(source)) {
                throw error;
            }
            copyTree(source, target);
        }
    }

    private record RunningMember(Member member, RatisLog log, RecordingStateMachine stateMachine) {}
}
