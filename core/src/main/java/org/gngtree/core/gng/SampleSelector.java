package org.gngtree.core.gng;

/** Tells by id whether a row of a tree node is in the batch of any training round. Immutable. */
public final class SampleSelector {
    private final TrainingSchedule schedule;
    private final int sampleSlotCount;

    private SampleSelector(TrainingSchedule schedule) {
        this.schedule = schedule;
        this.sampleSlotCount = schedule.getSampleSlotCount();
    }

    public static SampleSelector of(TreeParameters parameters, NodeSpec spec) {
        return new SampleSelector(new TrainingSchedule(parameters, spec));
    }

    public boolean contains(long id) {
        return schedule.getSlot(id) < sampleSlotCount;
    }

    public long getExpectedRowCount() {
        return schedule.getExpectedSampleRowCount();
    }
}
