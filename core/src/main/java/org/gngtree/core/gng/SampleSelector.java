package org.gngtree.core.gng;

/** Tells by id whether a row of a tree node is in the batch of any training round. Immutable. */
public final class SampleSelector {
    private final long key;
    private final long slotCount;
    private final int sampleSlotCount;
    private final long expectedRowCount;

    private SampleSelector(long key, TrainingSchedule schedule) {
        this.key = key;
        this.slotCount = schedule.getSlotCount();
        this.sampleSlotCount = schedule.getSampleSlotCount();
        this.expectedRowCount = schedule.getExpectedSampleRowCount();
    }

    public static SampleSelector of(TreeParameters parameters, NodeSpec spec) {
        return new SampleSelector(spec.key(), new TrainingSchedule(parameters, spec));
    }

    public boolean contains(long id) {
        return TrainingSchedule.getSlot(key, slotCount, id) < sampleSlotCount;
    }

    /** Returns whether this selector contains every id that {@code other} contains. */
    public boolean includesSample(SampleSelector other) {
        // A sample is the ids whose hash, as a fraction of its range, is below sampleSlotCount / slotCount.
        return key == other.key && sampleSlotCount * other.slotCount >= other.sampleSlotCount * slotCount;
    }

    public long getExpectedRowCount() {
        return expectedRowCount;
    }
}
