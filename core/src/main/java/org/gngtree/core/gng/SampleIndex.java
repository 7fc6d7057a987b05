package org.gngtree.core.gng;

import org.gngtree.core.gng.TrainingSchedule.Round;

/** The sampled rows of a block, sorted by slot, so that all rounds together hash each id once. */
final class SampleIndex {
    private final RowGroups slots;

    SampleIndex(TrainingSchedule schedule, long[] ids, int firstRow, int rowCount) {
        int slotCount = schedule.getSampleSlotCount();
        int[] rowSlots = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            long slot = schedule.getSlot(ids[firstRow + index]);
            rowSlots[index] = slot < slotCount ? (int) slot : RowGroups.NO_GROUP;
        }
        slots = RowGroups.sort(rowSlots, slotCount, firstRow);
    }

    /** Returns the row indexes of the batch of {@code round}. */
    int[] getBatch(Round round) {
        int endSlot = round.firstSlot() + round.slotCount();
        int wrappedSlotCount = Math.max(0, endSlot - slots.getGroupCount());
        int start = slots.getStart(round.firstSlot());
        int headLength = slots.getStart(endSlot - wrappedSlotCount) - start;
        int tailLength = slots.getStart(wrappedSlotCount);
        int[] batch = new int[headLength + tailLength];
        System.arraycopy(slots.getRowIndexes(), start, batch, 0, headLength);
        System.arraycopy(slots.getRowIndexes(), 0, batch, headLength, tailLength);
        return batch;
    }
}
