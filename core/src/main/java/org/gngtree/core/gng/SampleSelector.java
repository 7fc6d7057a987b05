package org.gngtree.core.gng;

/** Tells by id whether a row of a tree node is in the batch of any training round. Immutable. */
public final class SampleSelector {
    private final long key;
    private final long slotCount;
    private final int sampleSlotCount;
    private final long expectedRowCount;

    private SampleSelector(long key, long slotCount, int sampleSlotCount, long expectedRowCount) {
        this.key = key;
        this.slotCount = slotCount;
        this.sampleSlotCount = sampleSlotCount;
        this.expectedRowCount = expectedRowCount;
    }

    public static SampleSelector of(TreeParameters parameters, NodeSpec spec) {
        TrainingSchedule schedule = new TrainingSchedule(parameters, spec);
        return new SampleSelector(
                spec.key(),
                schedule.getSlotCount(),
                schedule.getSampleSlotCount(),
                schedule.getExpectedSampleRowCount());
    }

    public boolean contains(long id) {
        return TrainingSchedule.getSlot(key, slotCount, id) < sampleSlotCount;
    }

    public long getExpectedRowCount() {
        return expectedRowCount;
    }
}
