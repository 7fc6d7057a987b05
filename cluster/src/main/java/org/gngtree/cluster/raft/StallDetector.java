package org.gngtree.cluster.raft;

import java.io.IOException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Counts the consecutive checks in which a member had pending storage work and made no progress. It counts checks
 * and not time, so a pause of the process is no stall.
 */
final class StallDetector {
    private Progress previous = new Progress(0, 0, 0, 0, 0, 0);
    private int stalledCheckCount;

    /** Returns the number of consecutive stalled checks. A null {@code current} means that reading it blocked. */
    int recordCheck(@Nullable Progress current) {
        stalledCheckCount = current == null || current.isStalledSince(previous) ? stalledCheckCount + 1 : 0;
        previous = current == null ? previous : current;
        return stalledCheckCount;
    }

    /** Three counters of completed work, each followed by its target. */
    record Progress(long flushIndex, long lastIndex, long appliedIndex, long commitIndex, long storedTerm, long term) {
        static Progress readProgress(RaftServer.Division division) throws IOException {
            RaftLog log = division.getRaftLog();
            return new Progress(
                    log.getFlushIndex(),
                    log.getNextIndex() - 1,
                    division.getInfo().getLastAppliedIndex(),
                    log.getLastCommittedIndex(),
                    log.loadMetadata().getTerm(),
                    division.getInfo().getCurrentTerm());
        }

        private boolean isStalledSince(Progress earlier) {
            return (flushIndex < earlier.lastIndex && flushIndex < lastIndex && flushIndex == earlier.flushIndex)
                    || (appliedIndex < earlier.commitIndex && appliedIndex == earlier.appliedIndex)
                    || (storedTerm < earlier.term && storedTerm == earlier.storedTerm);
        }
    }
}
