package org.gngtree.cluster.build.train;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;

/**
 * The result of training one open tree node.
 *
 * @param sampleCounts the number of sampled rows that {@code splitter} sends to each child; zeros if they are unknown
 */
record TrainedNode(Splitter splitter, int[] sampleCounts) {
    /** Equal id ranges hold about equal numbers of rows. As a sample count, this value allows a child 1.5 times its share. */
    private static final int ID_RANGE_SAMPLE_COUNT = 80;

    static TrainedNode createWithoutSample(Splitter splitter) {
        int[] counts = new int[splitter.getChildCount()];
        Arrays.fill(counts, splitter.isSplitById() ? ID_RANGE_SAMPLE_COUNT : 0);
        return new TrainedNode(splitter, counts);
    }

    static TrainedNode fromSample(Splitter splitter, RowBlock sample) {
        int[] counts = new int[splitter.getChildCount()];
        for (int child : splitter.assignRows(sample, 0, sample.getRowCount())) {
            counts[child]++;
        }
        return new TrainedNode(splitter, counts);
    }

    Encoded encodeNode() {
        return new Encoded(splitter.toBytes(), sampleCounts);
    }

    /** The form in messages. */
    record Encoded(byte[] splitter, int[] sampleCounts) {
        TrainedNode decodeNode() {
            return new TrainedNode(Splitter.fromBytes(splitter), sampleCounts);
        }
    }
}
