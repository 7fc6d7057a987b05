package org.gngtree.core.gng;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.kernel.Hashes;

/**
 * The rounds of one tree node and their batches.
 *
 * <p>One hash of (node key, id) puts each row into a slot of about {@link #ROWS_PER_SLOT} rows. The rounds take
 * consecutive runs of slots, wrapping around in a small node. The union of all batches is thus a prefix of the slots.
 */
final class TrainingSchedule {
    private static final int ROWS_PER_SLOT = 8;
    private static final int SEEDING_ROWS_PER_NEURON = 16;
    private static final int GROWTH_ROWS_PER_NEURON = 32;
    private static final int REFINEMENT_ROWS_PER_NEURON = 64;
    private static final int REFINEMENT_ROUND_COUNT = 3;

    /** A node of up to this many rows refines once more. One worker usually trains it, so the round costs no barrier. */
    private static final int MAX_EXTRA_ROUND_ROW_COUNT = 1 << 19;

    private static final int GROWTH_PERCENT = 50;
    private static final int SEED_DIVISOR = 4;

    /** A batch holds at least this fraction of the rows, so that a large node sees rare clusters. */
    private static final int BATCH_DIVISOR = 2048;

    /** Bounds the sample. */
    private static final int MAX_BATCH_ROW_COUNT = 12_288;

    private final NodeSpec spec;
    private final long slotCount;
    private final List<Round> rounds = new ArrayList<>();
    private long usedSlotCount;

    TrainingSchedule(TreeParameters parameters, NodeSpec spec) {
        this.spec = spec;
        this.slotCount = Math.max(1, spec.rowCount() / ROWS_PER_SLOT);
        if (spec.splitById()) {
            return;
        }
        int finalCount = parameters.getTargetChildCount(spec.rowCount());
        int neuronCount = Math.max(2, finalCount / SEED_DIVISOR);
        addRound(Phase.SEEDING, neuronCount, (long) SEEDING_ROWS_PER_NEURON * neuronCount);
        long minBatchRowCount = Math.min(spec.rowCount() / BATCH_DIVISOR, MAX_BATCH_ROW_COUNT);
        do {
            long batchRowCount = Math.max(minBatchRowCount, (long) GROWTH_ROWS_PER_NEURON * neuronCount);
            neuronCount = Math.min(finalCount, neuronCount + Math.ceilDiv(neuronCount * GROWTH_PERCENT, 100));
            addRound(Phase.GROWTH, neuronCount, batchRowCount);
        } while (neuronCount < finalCount);
        int roundCount = REFINEMENT_ROUND_COUNT + (spec.rowCount() <= MAX_EXTRA_ROUND_ROW_COUNT ? 1 : 0);
        for (int round = 0; round < roundCount; round++) {
            addRound(
                    round < roundCount - 1 ? Phase.REFINEMENT : Phase.FINAL,
                    finalCount,
                    Math.max(minBatchRowCount, (long) REFINEMENT_ROWS_PER_NEURON * finalCount));
        }
    }

    private void addRound(Phase phase, int targetNeuronCount, long batchRowCount) {
        int batchSlotCount = (int) Math.min(slotCount, batchRowCount / ROWS_PER_SLOT);
        long key = Hashes.combine(~spec.key(), rounds.size());
        rounds.add(new Round(phase, targetNeuronCount, key, (int) (usedSlotCount % slotCount), batchSlotCount));
        usedSlotCount += batchSlotCount;
    }

    List<Round> getRounds() {
        return rounds;
    }

    long getSlot(long id) {
        return getSlot(spec.key(), slotCount, id);
    }

    static long getSlot(long key, long slotCount, long id) {
        return Math.unsignedMultiplyHigh(Hashes.combine(key, id), slotCount);
    }

    long getSlotCount() {
        return slotCount;
    }

    /** Returns the length of the prefix of slots that some round uses. */
    int getSampleSlotCount() {
        return (int) Math.min(usedSlotCount, slotCount);
    }

    long getExpectedSampleRowCount() {
        return Math.round((double) spec.rowCount() * getSampleSlotCount() / slotCount);
    }

    boolean isInBatch(Round round, long id) {
        long distance = getSlot(id) - round.firstSlot();
        return (distance < 0 ? distance + slotCount : distance) < round.slotCount();
    }

    /** What a round measures and changes. */
    enum Phase {
        /** Chooses random rows as the initial neurons. */
        SEEDING,
        /** Moves neurons, ages edges, and removes and inserts neurons. */
        GROWTH,
        /** Like {@link #GROWTH}, but a neuron is inserted by replacing its parent with the means of the halves of its cell. */
        BISECTION,
        /** Moves the winners only, past the means of their rows. */
        REFINEMENT,
        /** Moves the winners to the means of their rows. */
        FINAL;

        boolean insertsNeurons() {
            return this == GROWTH || this == BISECTION;
        }
    }

    /**
     * One round of training.
     *
     * @param targetNeuronCount the number of neurons to aim for in the update
     * @param key seeds the random choices of this round
     */
    record Round(Phase phase, int targetNeuronCount, long key, int firstSlot, int slotCount) {}
}
