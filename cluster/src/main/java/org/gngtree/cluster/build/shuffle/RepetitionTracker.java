package org.gngtree.cluster.build.shuffle;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.gngtree.cluster.build.source.SourcePlan;

/**
 * Tells which rows of one pull may arrive twice, over all its generations. The partitions of a {@link SourcePlan} are disjoint, so no row
 * repeats while each of them starts once. See journal/pull-calls.md. Thread-safe.
 */
final class RepetitionTracker {
    private final IntPredicate isLocalRowFile;
    private final BitSet startedPartitions = new BitSet();
    private List<Integer> planPartitions;
    private Scope scope = Scope.NONE;

    /** {@code planPartitions} are those of {@link SourcePlan#listPartitionIndexes}. */
    RepetitionTracker(List<Integer> planPartitions, IntPredicate isLocalRowFile) {
        this.planPartitions = planPartitions;
        this.isLocalRowFile = isLocalRowFile;
    }

    synchronized Scope getScope() {
        return scope;
    }

    /** Announces rows of {@code partitions}. One of another generation may have any rows. */
    synchronized void startPartitions(List<Integer> partitions) {
        for (int index : partitions) {
            if (!isPlanned(index)) {
                widenScope(Scope.ALL);
            } else if (startedPartitions.get(index)) {
                widenScope(isLocalRowFile.test(index) ? Scope.ALL : Scope.OTHER_ROWS);
            }
            startedPartitions.set(index);
        }
    }

    /** Announces a later plan, whose replacements repeat the rows of the row files that it lacks. */
    synchronized void advancePlan(List<Integer> laterPartitions) {
        planPartitions = laterPartitions;
        boolean replacesLocalRows =
                startedPartitions.stream().filter(isLocalRowFile).anyMatch(index -> !isPlanned(index));
        widenScope(replacesLocalRows ? Scope.ALL : Scope.OTHER_ROWS);
    }

    private boolean isPlanned(int index) {
        return Collections.binarySearch(planPartitions, index) >= 0;
    }

    private void widenScope(Scope required) {
        scope = required.compareTo(scope) > 0 ? required : scope;
    }

    /** The rows that may repeat, in ascending order. */
    enum Scope {
        NONE,
        /** All except those that the builder reads from its own row files. */
        OTHER_ROWS,
        ALL
    }
}
