package org.gngtree.cluster.build.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.tree.UpperTree;
import org.junit.jupiter.api.Test;

/** Partitions 0 and 1 are indexed chunks, 2 is a new chunk, and 3 to 8 are the row files of six shards, of which two are lost in turn. */
class SourcePlanTest {
    private static final int SHARD_COUNT = 6;
    private static final List<Partition> CHUNK_SLICES = IntStream.range(0, 3)
            .mapToObj(index -> new Partition(new Chunk("chunk-" + index, index * 30L, 30, null), 0, 30, 0))
            .toList();

    @Test
    void laterLossKeepsTheReplacementsOfAnEarlierOne() {
        assertThat(createPlan(1).listPartitionIndexes()).containsExactly(2, 4, 5, 6, 7, 8, 12, 13);
        assertThat(createPlan(2).listPartitionIndexes()).containsExactly(2, 5, 6, 7, 8, 12, 13, 15, 16);
        assertThat(createPlan(2).getLossGeneration(13)).isEqualTo(1);
        assertThat(createPlan(2).getLossGeneration(15)).isEqualTo(2);
    }

    @Test
    void pullWaitsOnlyForTheReplacementsOfItsOwnRowFiles() {
        assertThat(createPlan(2).listSubstitutes(createPlan(0), List.of(3, 5))).containsExactly(5, 12, 13);
        assertThat(createPlan(2).listSubstitutes(createPlan(0), List.of(2, 4))).containsExactly(2, 15, 16);
        assertThat(createPlan(2).listSubstitutes(createPlan(1), List.of(4, 13))).containsExactly(13, 15, 16);
    }

    @Test
    void planOfAllChunksAddsTheIndexedOnes() {
        assertThat(new SourcePlan(CHUNK_SLICES).listSubstitutes(createPlan(1), List.of(4, 13)))
                .containsExactly(0, 1);
    }

    private static SourcePlan createPlan(int generation) {
        BuildKey key = new BuildKey(1, 0);
        SourceVersion version = new SourceVersion(
                key,
                Manifest.create(UpperTree.createRoot(new TreeParameters(1, 1), 1, 0, 0, 0, 1), 1, List.of()),
                IntStream.range(0, SHARD_COUNT)
                        .mapToObj(index -> new RowFileSlice(index, 0, 10))
                        .toList(),
                BitSet.valueOf(new long[] {0b11}),
                List.of());
        BuildSources sources = new BuildSources(
                key,
                new Blob(key.getManifestName(), 0, 0, List.of()),
                Collections.nCopies(SHARD_COUNT, "worker"),
                List.of(List.of(), List.of(0), List.of(1)));
        return new SourcePlan(CHUNK_SLICES, version, sources, generation);
    }
}
