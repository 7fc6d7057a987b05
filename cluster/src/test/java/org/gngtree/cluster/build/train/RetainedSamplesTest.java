package org.gngtree.cluster.build.train;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.cluster.query.ManualScheduler;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingVariant;
import org.junit.jupiter.api.Test;

class RetainedSamplesTest {
    /** The pool has 16 KiB, which is room for two samples. */
    private final RetainedSamples samples = new RetainedSamples(new MemoryBudget(new ManualScheduler(), 1 << 20));

    private final RowBlock rows = RowBlock.wrap(2, 0, new float[2 * 400]);

    @Test
    void buildEvictsOnlySamplesThatItHasNotUsed() {
        Stream.of("a", "b", "c").forEach(name -> samples.offerRows(createKey(name), 1, rows));
        assertThat(listRetainedChunks(1)).containsExactly("a", "b");

        assertThat(samples.findRows(createKey("a"), 2)).containsSame(rows);
        Stream.of("c", "d").forEach(name -> samples.offerRows(createKey(name), 2, rows));

        assertThat(listRetainedChunks(2)).containsExactly("a", "c");
    }

    private List<String> listRetainedChunks(long buildId) {
        return Stream.of("a", "b", "c", "d")
                .filter(name -> samples.findRows(createKey(name), buildId).isPresent())
                .toList();
    }

    private static RetainedSamples.Key createKey(String chunkName) {
        return new RetainedSamples.Key(chunkName, 0, 0, 0, 1, 1, TrainingVariant.STABLE);
    }
}
