package org.gngtree.cluster.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A global state of {@link RejoinModel}. It is modified only by the step that creates it. */
final class ModelState {
    /** One process per name, and at the end the replaced one, if there is one. */
    ModelMember[] members;

    final int nameCount;
    /** The name of the replaced process, as a bit mask. */
    int replacedName;
    /** The names whose removal any member has made final. No rule can read this field. */
    int finalRemovals;
    /** The members in cluster.json, as a bit mask. */
    int configuredMembers;
    /** The committed entries of the latest epoch that has any. No rule can read this field. */
    ModelLog committedLog = ModelLog.EMPTY;

    @Nullable
    String violation;

    private final byte[] eventCounts;
    private final @Nullable Step lastStep;

    ModelState(int memberCount) {
        this(new ModelMember[memberCount], memberCount, new byte[Event.values().length], null);
        Arrays.setAll(members, _ -> new ModelMember());
    }

    private ModelState(ModelMember[] members, int nameCount, byte[] eventCounts, @Nullable Step lastStep) {
        this.nameCount = nameCount;
        this.members = members;
        this.eventCounts = eventCounts;
        this.lastStep = lastStep;
    }

    /** Returns a successor, which shares its members with this state until {@link #editMember} copies them. */
    ModelState beginStep(String action, int memberIndex) {
        ModelState next = new ModelState(
                members.clone(), nameCount, eventCounts.clone(), new Step(action, memberIndex, lastStep));
        next.configuredMembers = configuredMembers;
        next.committedLog = committedLog;
        next.replacedName = replacedName;
        next.finalRemovals = finalRemovals;

        return next;
    }

    ModelState beginStep(Event event, int memberIndex) {
        ModelState next = beginStep(event.name(), memberIndex);
        next.eventCounts[event.ordinal()]++;
        return next;
    }

    ModelMember editMember(int index) {
        members[index] = members[index].clone();
        return members[index];
    }

    /** Returns the index of the name of the process {@code index}. */
    int getNameIndex(int index) {
        return index < nameCount ? index : Integer.numberOfTrailingZeros(replacedName);
    }

    /** Returns whether another process has the name of the process {@code index}. */
    boolean isNameShared(int index) {
        return 1 << getNameIndex(index) == replacedName;
    }

    /** Returns whether a claim of rank {@code claim} stops the process {@code index}. */
    boolean isReplaced(int index, int claim) {
        return isNameShared(index) && !members[index].needsClaim && members[index].ownClaim < claim;
    }

    int getEventCount(Event event) {
        return eventCounts[event.ordinal()];
    }

    List<String> listSteps() {
        List<String> steps = new ArrayList<>();
        for (Step step = lastStep; step != null; step = step.previous()) {
            steps.addFirst(step.action() + " " + step.memberIndex());
        }
        return steps;
    }

    /** Encodes the whole state with its members sorted, so that most states which differ only by names have one key. */
    String computeKey() {
        String[] signatures = new String[nameCount];
        Integer[] order = new Integer[nameCount];
        for (int index = 0; index < nameCount; index++) {
            StringBuilder signature = new StringBuilder(64);
            members[index].appendKey(signature, Integer::bitCount);
            signatures[index] = signature.toString();
            order[index] = index;
        }
        Arrays.sort(order, Comparator.comparing(index -> signatures[index]));
        IntUnaryOperator renameMembers = mask -> {
            int renamed = 0;
            for (int index = 0; index < order.length; index++) {
                renamed |= (mask >> order[index] & 1) << index;
            }
            return renamed;
        };
        StringBuilder key = new StringBuilder(256).append((char) renameMembers.applyAsInt(configuredMembers));
        committedLog.appendKey(key, renameMembers);
        for (int index : order) {
            members[index].appendKey(key, renameMembers);
        }
        if (replacedName != 0) {
            members[nameCount].appendKey(key.append((char) renameMembers.applyAsInt(replacedName)), renameMembers);
        }
        key.append((char) renameMembers.applyAsInt(finalRemovals));
        for (byte count : eventCounts) {
            key.append((char) count);
        }
        return key.toString();
    }

    /** The steps whose number per execution is bounded. */
    enum Event {
        COMMAND,
        ELECTION,
        FENCE,
        RESTART,
        DISK_FAULT,
        MEMBERSHIP_CHANGE,
        FORCED_RECOVERY,
        REPLACEMENT,
        DUPLICATION,
        FINAL_REMOVAL
    }

    private record Step(
            String action, int memberIndex, @Nullable Step previous) {}
}
