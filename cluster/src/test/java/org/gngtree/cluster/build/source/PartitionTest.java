package org.gngtree.cluster.build.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Chunk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTest {
    private static final int CHUNK_COUNT = 16;
    private static final int CHUNK_ROW_COUNT = 125_000;

    @ParameterizedTest
    @CsvSource({"0, 16", "1000, 1000", "4096, 4096", "100000, 4096"})
    void requestedCountIsUsedUpToALimitPerChunk(int requestedCount, int expectedCount) {
        List<Chunk> chunks = IntStream.range(0, CHUNK_COUNT)
                .mapToObj(index -> new Chunk("chunk-" + index, (long) index * CHUNK_ROW_COUNT, CHUNK_ROW_COUNT, null))
                .toList();

        List<Partition> partitions = Partition.sliceChunks(chunks, requestedCount);

        assertThat(partitions.size()).isEqualTo(expectedCount);
        long nextId = 0;
        for (Partition partition : partitions) {
            assertThat(partition.chunk().firstId() + partition.firstRow()).isEqualTo(nextId);
            nextId += partition.rowCount();
        }
        assertThat(nextId).isEqualTo(CHUNK_COUNT * CHUNK_ROW_COUNT);
    }
}
