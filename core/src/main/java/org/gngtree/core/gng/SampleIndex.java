package org.gngtree.core.gng;

import org.gngtree.core.gng.TrainingSchedule.Round;

/** The sampled rows of a block, sorted by slot, so that all rounds together hash each id once. */
final class SampleIndex {
    private final RowGroups slots;

    SampleIndex(TrainingSchedule schedule, long[] ids, int[] rowIndexes, int start, int end) {
        slots = RowGroups.sort(
                findSlots(schedule, ids, rowIndexes, start, end), schedule.getSampleSlotCount(), rowIndexes, start);
    }

    private static int[] findSlots(TrainingSchedule schedule, long[] ids, int[] rowIndexes, int start, int end) {
        int slotCount = schedule.getSampleSlotCount();
        int[] rowSlots = new int[end - start];
        for (int index = 0; index < rowSlots.length; index++) {
            long slot = schedule.getSlot(ids[rowIndexes[start + index]]);
            rowSlots[index] = slot < slotCount ? (int) slot : RowGroups.NO_GROUP;
        }
        return rowSlots;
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
