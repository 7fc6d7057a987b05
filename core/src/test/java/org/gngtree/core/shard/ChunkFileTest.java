package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.kernel.Hashes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkFileTest {
    @ParameterizedTest
    @CsvSource({"0,3", "1,1", "1000,1", "5001,64", "333,67", "70,2048"})
    void readsAnyRangeBitForBit(int rowCount, int dimension) throws IOException {
        SplittableRandom random = new SplittableRandom(rowCount);
        float[] values = InputKind.WHOLE_RANGE.generateValues(random, rowCount, dimension);
        ChunkFile chunk = openChunk(writeChunk("a", dimension, values));
        assertThat(chunk.getRowCount()).isEqualTo(rowCount);
        assertThat(Arrays.mismatch(chunk.readRows(0, rowCount, 0).getValues(), values))
                .isEqualTo(-1);
        for (int trial = 0; trial < 50; trial++) {
            int firstRow = random.nextInt(rowCount + 1);
            int endRow = random.nextInt(firstRow, rowCount + 1);
            RowBlock rows = chunk.readRows(firstRow, endRow - firstRow, 500L - firstRow);
            assertThat(rows.getIds())
                    .isEqualTo(LongStream.range(500, 500 + endRow - firstRow).toArray());
            assertThat(Arrays.mismatch(
                            rows.getValues(), Arrays.copyOfRange(values, firstRow * dimension, endRow * dimension)))
                    .isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @CsvSource({"1,1,1", "5001,64,1024", "5001,64,3", "5001,64,4000", "90000,1,1001", "3333,67,50", "70,2048,9"})
    void streamsAnyRangeInFullBatches(int rowCount, int dimension, int batchRowCount) throws IOException {
        SplittableRandom random = new SplittableRandom(rowCount);
        float[] values = InputKind.WHOLE_RANGE.generateValues(random, rowCount, dimension);
        ChunkFile chunk = openChunk(writeChunk("a", dimension, values));
        float[] buffer = new float[batchRowCount * dimension];
        for (int trial = 0; trial < 20; trial++) {
            int firstRow = random.nextInt(rowCount);
            int endRow = trial == 0 ? rowCount : random.nextInt(firstRow, rowCount + 1);
            FloatBuffer streamed = FloatBuffer.allocate((endRow - firstRow) * dimension);

            chunk.streamRows(firstRow, endRow - firstRow, buffer, (start, count) -> {
                assertThat(start).isEqualTo(firstRow + streamed.position() / dimension);
                assertThat(count).isEqualTo(Math.min(batchRowCount, endRow - start));
                streamed.put(buffer, 0, count * dimension);
            });

            assertThat(streamed.array())
                    .isEqualTo(Arrays.copyOfRange(values, firstRow * dimension, endRow * dimension));
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void visitingRowsDoesNotMapTheFile(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("chunk"), writeChunk("a", 1, new float[] {5, 6}));
        try (ChunkFile chunk = ChunkFile.open(FileByteSource.openMappable(path, System::nanoTime), "a")) {
            chunk.visitRows(new int[] {1}, (values, _) -> assertThat(values).containsExactly(6));

            assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(path.toString());
        }
    }

    @ParameterizedTest
    @CsvSource({"1,1,3", "5001,64,20", "5001,64,8000", "70,2048,100"})
    void visitsSparseDenseAndRepeatedRows(int rowCount, int dimension, int visitCount) throws IOException {
        SplittableRandom random = new SplittableRandom(visitCount);
        float[] values = InputKind.WHOLE_RANGE.generateValues(random, rowCount, dimension);
        int[] rows = random.ints(visitCount, 0, rowCount).sorted().toArray();
        float[][] visited = new float[visitCount][];

        openChunk(writeChunk("a", dimension, values)).visitRows(rows, (row, index) -> visited[index] = row.clone());

        for (int index = 0; index < visitCount; index++) {
            assertThat(visited[index])
                    .isEqualTo(Arrays.copyOfRange(values, rows[index] * dimension, (rows[index] + 1) * dimension));
        }
    }

    @Test
    void detectsEveryFlippedByteAndEveryWrongLength() throws IOException {
        byte[] file = writeChunk(
                "a", 5, TestIndex.generateRows(InputKind.CLUSTERS, 130, 5).getValues());
        for (int position = 0; position < file.length; position++) {
            byte[] flipped = file.clone();
            flipped[position] ^= (byte) (1 << (position % Byte.SIZE));
            assertCorrupt(flipped);
            assertCorrupt(Arrays.copyOf(file, position));
        }
        assertCorrupt(Arrays.copyOf(file, file.length + 1));
    }

    @Test
    void detectsIntactBlocksFromAnotherPositionOrFile() throws IOException {
        int blockSize = 1028;
        float[] values = TestIndex.generateRows(InputKind.CLUSTERS, 12, 64).getValues();
        byte[] moved = writeChunk("a", 64, values);
        System.arraycopy(moved, moved.length - 2 * blockSize, moved, moved.length - blockSize, blockSize);
        assertCorrupt(moved);

        byte[] mixed = writeChunk("a", 64, values);
        byte[] other = writeChunk("b", 64, new float[values.length]);
        System.arraycopy(other, other.length - blockSize, mixed, mixed.length - blockSize, blockSize);
        assertCorrupt(mixed);
    }

    @Test
    void rowChecksumIgnoresOrderAndDetectsChanges() {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 100, 7);
        RowBlock reversed = new RowBlock(7, 0);
        IntStream.range(0, 100).forEach(row -> reversed.addRow(rows, 99 - row));
        long expected = RowChecksum.sumRows(rows);
        assertThat(RowChecksum.sumRows(reversed)).isEqualTo(expected);
        assertThat(Hashes.sumRows(rows, 0, 30) + Hashes.sumRows(rows, 30, 70)).isEqualTo(expected);

        reversed.getIds()[0] = 98;
        reversed.getIds()[1] = 99;
        assertThat(RowChecksum.sumRows(reversed)).as("two ids exchanged").isNotEqualTo(expected);
        rows.getValues()[5] = Math.nextUp(rows.getValues()[5]);
        assertThat(RowChecksum.sumRows(rows)).as("one value changed").isNotEqualTo(expected);
    }

    @Test
    void keepsIdsWithGaps() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        long[] ids = LongStream.range(1L << 40, (1L << 40) + 600)
                .filter(_ -> random.nextInt(3) > 0)
                .toArray();
        float[] values = InputKind.WHOLE_RANGE.generateValues(random, ids.length, 2);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ChunkFile.write(output, "a", 2, values, ChunkIds.fromIds(ids));
        ChunkFile chunk = openChunk(output.toByteArray());

        assertThat((long) chunk.getIds().countAbsentIds()).isEqualTo(ids[ids.length - 1] - ids[0] + 1 - ids.length);
        for (int offset = 0; offset < 610; offset++) {
            assertThat(chunk.getIds().findRow(offset))
                    .isEqualTo(Math.max(-1, Arrays.binarySearch(ids, ids[0] + offset)));
        }
        for (int row = 0; row < ids.length; row++) {
            int endRow = random.nextInt(row, ids.length + 1);
            RowBlock rows = chunk.readRows(row, endRow - row, ids[0]);
            assertThat(ids[0] + chunk.getIds().getOffset(row)).isEqualTo(ids[row]);
            assertThat(rows.getIds()).isEqualTo(Arrays.copyOfRange(ids, row, endRow));
            assertThat(rows.getValues()).isEqualTo(Arrays.copyOfRange(values, 2 * row, 2 * endRow));
        }
        for (int position = 0; position < output.size(); position++) {
            byte[] damaged = output.toByteArray();
            damaged[position] ^= 1;
            assertCorrupt(damaged);
        }
    }

    @ParameterizedTest
    @CsvSource({"5, 5", "5, 4", "0, 2147483647"})
    void refusesIdsThatDoNotAscendOrAreTooFarApart(long firstId, long secondId) {
        assertThatThrownBy(() -> ChunkIds.fromIds(new long[] {firstId, secondId}))
                .hasMessageEndingWith("got %d after %d", secondId, firstId);
    }

    private static void assertCorrupt(byte[] file) {
        assertThatThrownBy(() -> {
                    ChunkFile chunk = openChunk(file);
                    chunk.readRows(0, chunk.getRowCount(), 0);
                })
                .isInstanceOf(CorruptDataException.class);
    }

    private static ChunkFile openChunk(byte[] file) throws IOException {
        return ChunkFile.open(new ArrayByteSource(file), "a");
    }

    private static byte[] writeChunk(String instanceId, int dimension, float[] values) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ChunkFile.write(output, instanceId, dimension, values);
        return output.toByteArray();
    }
}
