package org.gngtree.cluster.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A global state of {@link RejoinModel}. It is modified only by the step that creates it. */
final class ModelState {
    final ModelMember[] members;
    /** The members in cluster.json, as a bit mask. */
    int configuredMembers;
    /** The committed entries of the latest epoch that has any. No rule can read this field. */
    ModelLog committedLog = ModelLog.EMPTY;

    @Nullable
    String violation;

    private final byte[] eventCounts;
    private final @Nullable Step lastStep;

    ModelState(int memberCount) {
        this(new ModelMember[memberCount], new byte[Event.values().length], null);
        Arrays.setAll(members, _ -> new ModelMember());
    }

    private ModelState(ModelMember[] members, byte[] eventCounts, @Nullable Step lastStep) {
        this.members = members;
        this.eventCounts = eventCounts;
        this.lastStep = lastStep;
    }

    /** Returns a successor, which shares its members with this state until {@link #editMember} copies them. */
    ModelState beginStep(String action, int memberIndex) {
        ModelState next = new ModelState(members.clone(), eventCounts.clone(), new Step(action, memberIndex, lastStep));
        next.configuredMembers = configuredMembers;
        next.committedLog = committedLog;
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
        String[] signatures = new String[members.length];
        Integer[] order = new Integer[members.length];
        for (int index = 0; index < members.length; index++) {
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
        FORCED_RECOVERY
    }

    private record Step(
            String action, int memberIndex, @Nullable Step previous) {}
}
