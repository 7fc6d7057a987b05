package org.gngtree.cluster.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.cluster.raft.ModelLog.Entry;
import org.gngtree.cluster.raft.ModelMember.Role;
import org.gngtree.cluster.raft.ModelScenario.DiskFaults;
import org.gngtree.cluster.raft.ModelState.Event;

/** The crashes, disk faults and operator actions of {@link RejoinModel}. */
record ModelFaultSteps(ModelScenario scenario, ModelState state, Consumer<ModelState> successors) {
    void addSteps(int index) {
        if (scenario.allowsEvent(state, Event.RESTART)) {
            restartMember(index);
        }
        if (scenario.allowsEvent(state, Event.DISK_FAULT)) {
            if (scenario.diskFaults() == DiskFaults.DETECTABLE) {
                destroyOtherDisks(index);
            } else if (scenario.diskFaults() == DiskFaults.OLD_CONFIGURATION) {
                restoreConfiguration(index);
            } else if (scenario.diskFaults() == DiskFaults.UNRESTRICTED || isDiskFaultTolerated(index)) {
                restoreDisk(index);
            }
        }
        if (scenario.allowsEvent(state, Event.FORCED_RECOVERY) && state.members[index].log.getSize() > 0) {
            forceRecovery(index);
        }
        for (int cluster = 1; cluster <= state.getEventCount(Event.FORCED_RECOVERY); cluster++) {
            adoptCluster(index, cluster);
        }
        if (scenario.allowsEvent(state, Event.REPLACEMENT) && isDiskFaultTolerated(index)) {
            replaceMember(index);
        }
        if (scenario.allowsEvent(state, Event.DUPLICATION) && isDiskFaultTolerated(index)) {
            duplicateMember(index);
        }
    }

    private void forceRecovery(int index) {
        ModelState next = state.beginStep(Event.FORCED_RECOVERY, index);
        ModelMember member = next.editMember(index);
        member.restartProcess();
        if (!member.hasDeparted) {
            member.saveFormerLog();
        }
        member.hasDeparted = true;
        member.cluster = next.getEventCount(Event.FORCED_RECOVERY);
        member.term = Epochs.getFirstTerm(member.cluster);
        member.log = member.log.appendEntry(new Entry(member.term, 1 << index, 0));
        member.damaged = false;
        successors.accept(next);
    }

    /** The operator empties the directory of a member of an earlier cluster, and may repeat the adoption until a disk fails. */
    private void adoptCluster(int index, int cluster) {
        ModelState next = state.beginStep("ADOPT", index);
        ModelMember member = next.editMember(index);
        if (member.cluster < cluster) {
            member.saveFormerLog();
            replaceDisk(member, ModelLog.EMPTY, false);
            member.stale = false;
            member.cluster = cluster;
            successors.accept(next);
        } else if (member.cluster == cluster
                && !member.isStarted()
                && !member.stale
                && member.toMemberState().hasSoleVoter()) {
            member.isAdopted = true;
            member.hasDeparted = false;
            successors.accept(next);
        }
    }

    /** The old process keeps running, and a new one starts under its name with an empty disk. */
    private void replaceMember(int index) {
        ModelState next = addProcess(Event.REPLACEMENT, index, ModelLog.EMPTY);
        next.members[index].ownClaim = 1;
        next.members[index].knownClaim = 1;
        successors.accept(next);
    }

    /** Like {@link #replaceMember}, but the generation is equal, and the disk may be any copy of the old one. */
    private void duplicateMember(int index) {
        ModelLog log = state.members[index].log;
        for (int size = 0; size <= log.getSize(); size++) {
            ModelState next = addProcess(Event.DUPLICATION, index, log.getPrefix(size));
            next.members[index].needsClaim = true;
            successors.accept(next);
        }
    }

    private ModelState addProcess(Event event, int index, ModelLog log) {
        ModelState next = state.beginStep(event, index);
        next.members = Arrays.copyOf(next.members, state.nameCount + 1);
        next.members[state.nameCount] = state.members[index];
        next.replacedName = 1 << index;
        replaceDisk(next.editMember(index), log, false);
        return next;
    }

    private void restoreConfiguration(int index) {
        Entry configuration = state.committedLog.getLastEntry();
        if (state.committedLog.entries().getFirst().voters() == 1 << index
                && Integer.bitCount(configuration.voters()) == state.nameCount
                && configuration.previousVoters() == 0
                && Arrays.stream(state.members)
                        .allMatch(member -> member.appliedCount == state.committedLog.getSize())) {
            ModelState next = state.beginStep(Event.DISK_FAULT, index);
            replaceDisk(next.editMember(index), state.committedLog.getPrefix(1), false);
            next.members[index].hasOldConfiguration = true;
            successors.accept(next);
        }
    }

    private void restartMember(int index) {
        ModelMember member = state.members[index];
        // A leader sends and reports uncommitted entries before it has flushed them.
        int flushedCount =
                member.role == Role.LEADER && member.commitCount < member.log.getSize() && !hasSentAsSoleVoter(index)
                        ? member.log.getSize() - 1
                        : member.log.getSize();
        for (int size = flushedCount; size <= member.log.getSize(); size++) {
            ModelState next = state.beginStep(Event.RESTART, index);
            ModelMember restarted = next.editMember(index);
            restarted.log = member.log.getPrefix(size);
            restarted.hasBootstrapMarker |= size == 0 && member.role == Role.LEADER;
            restarted.restartProcess();
            restarted.needsClaim = state.isNameShared(index) && state.getEventCount(Event.DUPLICATION) > 0;
            successors.accept(next);
        }
    }

    /** A sole voter sends an entry only after its flush, also while it adds the second voter. */
    private boolean hasSentAsSoleVoter(int index) {
        ModelLog log = state.members[index].log;
        return (log.getLastEntry().voters() == 1 << index || log.getLastEntry().previousVoters() == 1 << index)
                && IntStream.range(0, state.members.length)
                        .anyMatch(other -> other != index && state.members[other].log.equals(log));
    }

    private boolean isDiskFaultTolerated(int index) {
        Entry configuration = state.committedLog.getLastEntry();
        return configuration.voters() != 1 << index
                && Arrays.stream(state.members).noneMatch(member -> member.stale && member != state.members[index]);
    }

    /** The empty prefix is an erased disk or, with the bootstrap marker, the earliest copy. */
    private void restoreDisk(int index) {
        ModelState earliest = state.beginStep(Event.DISK_FAULT, index);
        replaceDisk(earliest.editMember(index), ModelLog.EMPTY, false);
        earliest.members[index].hasBootstrapMarker = true;
        successors.accept(earliest);
        ModelMember member = state.members[index];
        for (boolean isFormer : List.of(false, true)) {
            ModelLog log = isFormer ? member.formerLog : member.log;
            for (int size = 0; size <= log.getSize(); size++) {
                for (boolean damaged : List.of(false, true)) {
                    ModelState next = state.beginStep(Event.DISK_FAULT, index);
                    replaceDisk(next.editMember(index), log.getPrefix(size), damaged);
                    next.members[index].cluster = isFormer ? member.formerCluster : member.cluster;
                    successors.accept(next);
                    if (state.members[index].finalRemovals != 0) {
                        ModelState withRemovals = next.beginStep("RESTORE_REMOVALS", index);
                        withRemovals.editMember(index).finalRemovals = state.members[index].finalRemovals;
                        successors.accept(withRemovals);
                    }
                }
            }
        }
    }

    /** Erases each subset of the other disks, or damages the last entry on each of them. */
    private void destroyOtherDisks(int survivor) {
        int others = state.members[survivor].log.getSize() == 0 ? 0 : state.configuredMembers & ~(1 << survivor);
        for (int subset = others; subset != 0; subset = (subset - 1) & others) {
            for (boolean damaged : List.of(false, true)) {
                ModelState next = state.beginStep(Event.DISK_FAULT, survivor);
                for (int index = 0; index < state.members.length; index++) {
                    if ((subset >> index & 1) != 0) {
                        ModelLog log = state.members[index].log;
                        replaceDisk(
                                next.editMember(index),
                                log.getPrefix(damaged ? Math.max(0, log.getSize() - 1) : 0),
                                damaged);
                    }
                }
                successors.accept(next);
            }
        }
    }

    private static void replaceDisk(ModelMember member, ModelLog log, boolean damaged) {
        member.log = log;
        member.term = log.getLastEntry().term();
        member.appliedCount = 0;
        member.damaged = damaged;
        member.hasBootstrapMarker = false;
        member.stale = true;
        member.finalRemovals = 0;
        member.hasDeparted = false;
        member.restartProcess();
    }
}
