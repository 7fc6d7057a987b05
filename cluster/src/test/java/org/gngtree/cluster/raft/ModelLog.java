package org.gngtree.cluster.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** An immutable Raft log of {@link RejoinModel}. Sets of members are bit masks. */
record ModelLog(List<Entry> entries) {
    static final ModelLog EMPTY = new ModelLog(List.of());

    int getSize() {
        return entries.size();
    }

    /** Returns an entry without voters if the log is empty. */
    Entry getLastEntry() {
        return entries.isEmpty() ? new Entry(0, 0, 0) : entries.getLast();
    }

    LogPosition getPosition() {
        return new LogPosition(getLastEntry().term(), getSize() - 1);
    }

    ModelLog getPrefix(int size) {
        return new ModelLog(entries.subList(0, size));
    }

    ModelLog appendEntry(Entry entry) {
        List<Entry> extended = new ArrayList<>(entries);
        extended.add(entry);
        return new ModelLog(List.copyOf(extended));
    }

    int countSharedEntries(ModelLog other) {
        int count = 0;
        while (count < Math.min(getSize(), other.getSize())
                && entries.get(count).equals(other.entries.get(count))) {
            count++;
        }
        return count;
    }

    void appendKey(StringBuilder key, IntUnaryOperator renameMembers) {
        key.append((char) getSize());
        for (Entry entry : entries) {
            key.append(encodeTerm(entry.term()))
                    .append((char) renameMembers.applyAsInt(entry.voters()))
                    .append((char) renameMembers.applyAsInt(entry.previousVoters()));
        }
    }

    /** The bounds of the model keep each epoch below 100 terms. */
    static char encodeTerm(long term) {
        return (char) (100 * Epochs.getEpoch(term) + term % 100);
    }

    /** An entry, with the configuration that is in effect after it. */
    record Entry(long term, int voters, int previousVoters) {
        boolean isQuorum(int members) {
            return isMajority(members, voters) && (previousVoters == 0 || isMajority(members, previousVoters));
        }

        private static boolean isMajority(int members, int group) {
            return 2 * Integer.bitCount(members & group) > Integer.bitCount(group);
        }
    }
}
