package org.gngtree.cluster.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The last entry of a log. Positions are ordered as in Raft's election restriction: by term, then by index. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, -1);

    static LogPosition fromTermIndex(@Nullable TermIndex entry) {
        // Terms start at 1. Ratis encodes an empty log as term 0 with index -1 or 0.
        return entry == null || entry.getTerm() == 0 ? EMPTY : new LogPosition(entry.getTerm(), entry.getIndex());
    }

    static LogPosition max(LogPosition first, LogPosition second) {
        return first.isBefore(second) ? second : first;
    }

    boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
    }

    @Override
    public String toString() {
        return equals(EMPTY) ? "empty" : "term " + term + " index " + index;
    }
}
