package org.gngtree.cluster.raft;

import java.util.Arrays;
import java.util.List;
import org.gngtree.cluster.raft.ModelMember.Role;
import org.gngtree.cluster.raft.ModelState.Event;

/**
 * The initial state and the bounds of one exploration.
 *
 * @param initialVoterCount the members that are configured and have a leader at first; 0 for a new group of all members
 * @param eventLimits the maximum count of each {@link Event}, by ordinal, or 0 if absent; at most 2 forced recoveries and 1 replacement or duplication
 */
record ModelScenario(int memberCount, int initialVoterCount, DiskFaults diskFaults, List<Integer> eventLimits) {
    /** Parses the components in their order, separated by spaces. */
    static ModelScenario parseScenario(String text) {
        List<String> fields = Arrays.asList(text.strip().split(" +"));
        return new ModelScenario(
                Integer.parseInt(fields.get(0)),
                Integer.parseInt(fields.get(1)),
                DiskFaults.valueOf(fields.get(2)),
                fields.stream().skip(3).map(Integer::valueOf).toList());
    }

    boolean allowsEvent(ModelState state, Event event) {
        return event.ordinal() < eventLimits.size() && state.getEventCount(event) < eventLimits.get(event.ordinal());
    }

    /** Returns whether a second history can arise, so that only the entries that a member has applied must stay. */
    boolean permitsSecondHistory() {
        return diskFaults == DiskFaults.UNRESTRICTED || diskFaults == DiskFaults.OLD_CONFIGURATION;
    }

    ModelState createInitialState() {
        ModelState state = new ModelState(memberCount);
        state.configuredMembers = (1 << (initialVoterCount == 0 ? memberCount : initialVoterCount)) - 1;
        if (initialVoterCount > 0) {
            state.committedLog = ModelLog.EMPTY.appendEntry(new ModelLog.Entry(1, state.configuredMembers, 0));
            for (int index = 0; index < initialVoterCount; index++) {
                state.members[index].term = 1;
                state.members[index].log = state.committedLog;
                state.members[index].setRole(index == 0 ? Role.LEADER : Role.FOLLOWER);
            }
            state.members[0].commitCount = 1;
        }
        return state;
    }

    enum DiskFaults {
        /** One disk at a time is empty, damaged or an old copy, and it is not that of a sole voter. */
        TOLERATED,
        /** Any disks but one are erased or damaged at once. The group may stop, but must lose no committed entry. */
        DETECTABLE,
        /** Any disk is empty, damaged or an old copy at any time. No member may replace an entry that it has applied. */
        UNRESTRICTED,
        /** Once all members vote, the first gets back its initial disk and cluster.json. The others must not stop. */
        OLD_CONFIGURATION
    }
}
