package org.gngtree.simulation.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A model of the consensus group: one sequence of committed entries, and at most one member that can extend it.
 *
 * <p>The model assumes that consensus is safe, and reproduces what its users can observe: elections that take time and
 * need a connected quorum, deposed leaders that do not know it yet, failed appends that commit later, and the rejoin
 * rule. A restarted member votes only after it has reached a leader or, with no leader, a majority plus one of the
 * members. The group also checks that all state machines compute the same results and snapshots.
 */
public final class LogGroup {
    private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

    private final EventLoop loop;
    private final SimulatedNetwork network;
    private final Observer observer;
    private UnaryOperator<byte[]> proposalRewriter = UnaryOperator.identity();
    private final SortedMap<String, Optional<LogMember>> members = new TreeMap<>();
    private final List<Entry> committedEntries = new ArrayList<>();
    private final List<Entry> uncommittedEntries = new ArrayList<>();
    private final Map<Integer, byte[]> results = new HashMap<>();
    private final NavigableMap<Integer, byte[]> snapshots = new TreeMap<>();

    /** The number of committed entries that each member has received. */
    private final Map<String, Integer> storedCounts = new HashMap<>();

    private final Set<String> blockedNames = new TreeSet<>();
    private final Set<String> unreadableNames = new TreeSet<>();
    private @Nullable LogMember leader;
    private UUID clusterId = new UUID(0, 0);
    private long recoveryCount;
    private long term;
    private long electionTimeNanos;

    public LogGroup(EventLoop loop, SimulatedNetwork network, List<String> memberNames, Observer observer) {
        this.loop = loop;
        this.network = network;
        this.observer = observer;
        memberNames.forEach(name -> members.put(name, Optional.empty()));
        loop.scheduleEvent(TICK_NANOS, this::runTick);
    }

    /** Returns the member that runs in {@code process}. */
    public ReplicatedLog createMember(SimulatedProcess process) {
        return new LogMember(loop.getRandom(), this, process);
    }

    /** Returns the machine of the most recently elected member, unless that has stepped down. */
    public @Nullable Machine findLeader() {
        return leader == null ? null : leader.getProcess().getMachine();
    }

    /** Ends the current term, as a lost heartbeat does. The deposed leader notices after a delay. */
    public void deposeLeader() {
        leader = null;
    }

    /** Returns an action that resets the log to its present entries, as restoring the disks of all stopped members does. */
    public Runnable backUpLog() {
        List<Entry> entries = List.copyOf(committedEntries);
        Map<Integer, byte[]> savedResults = new HashMap<>(results);
        NavigableMap<Integer, byte[]> savedSnapshots = new TreeMap<>(snapshots);
        return () -> {
            clearLog();
            committedEntries.addAll(entries);
            results.putAll(savedResults);
            snapshots.putAll(savedSnapshots);
        };
    }

    /** Like {@link #backUpLog}, but the action also returns to the present cluster, as if later recoveries were abandoned. */
    public Runnable backUpCluster() {
        Runnable restoreLog = backUpLog();
        long savedTerm = term;
        UUID savedClusterId = clusterId;
        return () -> {
            restoreLog.run();
            term = savedTerm;
            clusterId = savedClusterId;
        };
    }

    private void clearLog() {
        leader = null;
        uncommittedEntries.clear();
        committedEntries.clear();
        results.clear();
        snapshots.clear();
    }

    /** Replaces each committed command, in log order, with what {@code rewriter} returns for its term and bytes. All members must be stopped. */
    public void rewriteLog(BiFunction<Long, byte[], byte[]> rewriter) {
        List<Entry> entries = List.copyOf(committedEntries);
        clearLog();
        entries.forEach(entry -> committedEntries.add(
                new Entry(entry.term, rewriter.apply(entry.term, entry.command), entry.appender, entry.result)));
    }

    /** Applies {@code rewriter} to each later command before it is appended. */
    public void setProposalRewriter(UnaryOperator<byte[]> rewriter) {
        proposalRewriter = rewriter;
    }

    byte[] rewriteProposal(byte[] command) {
        return proposalRewriter.apply(command);
    }

    /** Creates a new cluster from the log. Coordinators belong to it from their next start on; workers must adopt it. */
    public void forceRecovery() {
        leader = null;
        term += ReplicatedLog.TERMS_PER_EPOCH;
        clusterId = new UUID(0, ++recoveryCount);
    }

    public UUID getClusterId() {
        return clusterId;
    }

    /** Keeps later processes of {@code name} from opening their log, as a hung disk does. They still answer other calls. */
    public void blockStart(String name) {
        blockedNames.add(name);
    }

    /** Like {@link #blockStart}, but a read of the stored log of {@code name} never returns. */
    public void blockReads(String name) {
        blockStart(name);
        unreadableNames.add(name);
    }

    boolean areReadsBlocked(String name) {
        return unreadableNames.contains(name);
    }

    boolean isStartBlocked(String name) {
        return blockedNames.contains(name);
    }

    boolean isReachable(LogMember source, String name) {
        return members.getOrDefault(name, Optional.empty())
                .filter(member -> member.getProcess().isRunning() && isConnected(source, member))
                .isPresent();
    }

    void addMember(LogMember member) {
        String name = member.getProcess().getMachine().getName();
        if (!isStartBlocked(name)) {
            members.replace(name, Optional.of(member));
        }
    }

    public void removeMember(String name) {
        members.remove(name);
    }

    /** Returns whether {@code member} leads the current term and reaches a quorum. */
    boolean canCommit(LogMember member) {
        return member.equals(leader) && hasQuorum(member);
    }

    /** Replicates an entry that {@code member} accepted as the leader of {@code entry.term()}. */
    void proposeEntry(LogMember member, Entry entry) {
        if (member.equals(leader) && entry.term == term) {
            uncommittedEntries.add(entry);
            Machine machine = member.getProcess().getMachine();
            loop.scheduleEvent(0, () -> observer.observeProposal(machine, entry.command));
            loop.scheduleEvent(drawRoundTrip(member), this::commitEntries);
        }
    }

    long drawRoundTrip(LogMember member) {
        Machine machine = member.getProcess().getMachine();
        return 2 * network.drawDelay(machine, machine, 0) + machine.drawWorkNanos(Scheduler.WorkClass.DISK);
    }

    public int getCommitIndex() {
        return committedEntries.size();
    }

    Entry getEntry(int index) {
        return committedEntries.get(index);
    }

    /** Returns the latest snapshot and the number of entries that it includes. */
    Map.@Nullable Entry<Integer, byte[]> findSnapshot() {
        return snapshots.lastEntry();
    }

    /** A log ends before the entries that were committed while its member was down or cut off. Only their appender has uncommitted ones. */
    ReplicatedLog.StoredLog readStoredLog(String name) {
        int storedCount = Math.min(storedCounts.getOrDefault(name, 0), committedEntries.size());
        Map.Entry<Integer, byte[]> snapshot = snapshots.floorEntry(storedCount);
        int snapshotCount = snapshot == null ? 0 : snapshot.getKey();
        List<ReplicatedLog.StoredCommand> commands = Stream.concat(
                        committedEntries.subList(snapshotCount, storedCount).stream(),
                        uncommittedEntries.stream()
                                .filter(entry -> entry.appender
                                        .getProcess()
                                        .getMachine()
                                        .getName()
                                        .equals(name)))
                .map(entry -> new ReplicatedLog.StoredCommand(entry.term, entry.command))
                .toList();
        return new ReplicatedLog.StoredLog(
                term,
                (long) snapshotCount + commands.size(),
                List.of(listVoters()),
                snapshot == null ? null : snapshot.getValue(),
                commands);
    }

    List<String> listVoters() {
        return List.copyOf(members.keySet());
    }

    private void storeEntries(LogMember member) {
        storedCounts.put(member.getProcess().getMachine().getName(), committedEntries.size());
    }

    void recordResult(int index, byte[] result) {
        requireEqual(results.putIfAbsent(index, result), result, "results of entry " + index);
    }

    void recordSnapshot(int entryCount, byte[] snapshot) {
        requireEqual(snapshots.putIfAbsent(entryCount, snapshot), snapshot, "snapshots of " + entryCount + " entries");
    }

    private void requireEqual(byte @Nullable [] earlier, byte[] later, String subject) {
        loop.getTrace()
                .require(
                        earlier == null || Arrays.equals(earlier, later),
                        "state-machine-determinism",
                        () -> "two coordinators computed different " + subject);
    }

    private void commitEntries() {
        LogMember current = leader;
        if (current != null && hasQuorum(current) && !uncommittedEntries.isEmpty()) {
            commitPrefix(current, uncommittedEntries.size());
            current.scheduleCatchUp(drawRoundTrip(current) / 4);
        }
    }

    private void commitPrefix(LogMember committer, int entryCount) {
        List<Entry> prefix = List.copyOf(uncommittedEntries.subList(0, entryCount));
        uncommittedEntries.clear();
        committedEntries.addAll(prefix);
        listRunningMembers().stream()
                .filter(member -> isConnected(committer, member))
                .forEach(this::storeEntries);
        prefix.forEach(entry -> observer.observeCommit(committer.getProcess().getMachine(), entry.term, entry.command));
    }

    private void runTick() {
        List<LogMember> runningMembers = listRunningMembers();
        LogMember current = leader;
        if (current != null && hasQuorum(current)) {
            electionTimeNanos = loop.getNowNanos() + drawElectionTimeout();
            commitEntries();
            for (LogMember member : runningMembers) {
                if (isConnected(current, member)) {
                    storeEntries(member);
                    member.followLeader();
                }
            }
        } else if (loop.getNowNanos() >= electionTimeNanos) {
            leader = null;
            holdElection(runningMembers);
        }
        runningMembers.forEach(member -> member.checkLeadership(loop.getNowNanos()));
        loop.scheduleEvent(TICK_NANOS, this::runTick);
    }

    private void holdElection(List<LogMember> runningMembers) {
        int rejoinQuorum = Math.min(members.size(), members.size() / 2 + 2);
        for (LogMember member : runningMembers) {
            if (countReachable(member, _ -> true) >= rejoinQuorum) {
                member.startVoting();
            }
        }
        List<LogMember> candidates =
                runningMembers.stream().filter(this::hasQuorum).toList();
        electionTimeNanos = loop.getNowNanos() + drawElectionTimeout();
        if (!candidates.isEmpty()) {
            LogMember winner = loop.getRandom().drawElement(candidates);
            leader = winner;
            term++;
            loop.getTrace().writeLog(winner.getProcess().getMachine().getName(), "is elected in term " + term);
            loop.getTrace().incrementCounter("elections");
            // The winner may have received any prefix of the entries that the previous leader could not commit.
            commitPrefix(winner, loop.getRandom().nextInt(uncommittedEntries.size() + 1));
            winner.becomeLeader(term, drawRoundTrip(winner));
        }
    }

    long drawElectionTimeout() {
        return loop.getRandom().drawNanos(Duration.ofMillis(300), Duration.ofSeconds(3));
    }

    /** Ends the current term if {@code member}, which stopped leading {@code memberTerm}, was its leader. */
    void resignLeadership(LogMember member, long memberTerm) {
        if (member.equals(leader) && memberTerm == term) {
            leader = null;
        }
    }

    private boolean hasQuorum(LogMember member) {
        return member.getProcess().isRunning()
                && member.isVoting()
                && countReachable(member, LogMember::isVoting) > members.size() / 2;
    }

    private long countReachable(LogMember member, Predicate<LogMember> filter) {
        return listRunningMembers().stream()
                .filter(other -> filter.test(other) && isConnected(member, other))
                .count();
    }

    private List<LogMember> listRunningMembers() {
        List<LogMember> runningMembers = new ArrayList<>();
        for (Optional<LogMember> member : members.values()) {
            if (member.isPresent()
                    && member.get().getProcess().isRunning()
                    && member.get().belongsTo(clusterId)) {
                runningMembers.add(member.get());
            }
        }
        return runningMembers;
    }

    private boolean isConnected(LogMember first, LogMember second) {
        return network.isConnected(
                first.getProcess().getMachine(), second.getProcess().getMachine());
    }

    /** A command, and the future that the member that appended it returned. */
    record Entry(long term, byte[] command, LogMember appender, CompletableFuture<byte[]> result) {}

    /** Is told of the entries of the log, and may inject a fault at that point. */
    public interface Observer {
        /** Called when the leader has accepted a command that is not committed yet. */
        void observeProposal(Machine leader, byte[] command);

        /** Called in log order when a command is committed, before any member has applied it. */
        void observeCommit(Machine leader, long term, byte[] command);
    }
}
