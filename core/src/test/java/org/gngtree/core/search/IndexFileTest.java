package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An index file is read whole, so every damage must be detected when it is opened, and later damage must not change an answer. */
class IndexFileTest {
    private static final int ROW_COUNT = 150;
    private static final int DIMENSION = 5;

    @ParameterizedTest
    @EnumSource(names = {"CLUSTERS", "NEARLY_IDENTICAL"})
    void everyFlippedByteAndTruncationIsDetected(InputKind kind) throws IOException {
        byte[] file = writeFile(TestIndex.generateRows(kind, ROW_COUNT, DIMENSION));
        for (int position = 0; position < file.length; position++) {
            for (int mask : new int[] {1 << (position % Byte.SIZE), 0xff}) {
                byte[] flipped = file.clone();
                flipped[position] ^= (byte) mask;
                assertCorrupt(flipped);
            }
            assertCorrupt(Arrays.copyOf(file, position));
        }
        assertCorrupt(Arrays.copyOf(file, file.length + 1));
    }

    /** Both files have the same instance id, size and layout, as two local indexes of similar inputs can. */
    @Test
    void mixtureOfTwoValidFilesIsDetected() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, DIMENSION);
        byte[] file = writeFile(rows);
        IntStream.range(0, ROW_COUNT * DIMENSION).forEach(index -> rows.getValues()[index] *= 2);
        byte[] other = writeFile(rows);
        assertThat(other).hasSameSizeAs(file).isNotEqualTo(file);

        byte[] mixture = file.clone();
        for (int position = 0; position < file.length; position++) {
            mixture[position] = other[position];
            if (!Arrays.equals(mixture, file) && !Arrays.equals(mixture, other)) {
                assertCorrupt(mixture);
            }
        }
    }

    @Test
    void openIndexDoesNotDependOnItsFile() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, DIMENSION);
        byte[] file = writeFile(rows);
        TestSearch search = new TestSearch(rows, List.of());
        search.shards.add(TestSearch.openFile(file));
        Arrays.fill(file, (byte) 0);

        search.checkQuery(new Query.Knn(new float[DIMENSION], 3));
    }

    /** The dimensions give a partial stage, a packed one, and two groups. The last tile is partial. */
    @ParameterizedTest
    @CsvSource({"CLUSTERS,5", "LOW_RANK,50", "LOW_RANK,64", "CLUSTERS,100"})
    void pagedOutCodesGiveExactAnswersUntilTheirFileIsDamaged(InputKind kind, int dimension) throws IOException {
        RowBlock rows = TestIndex.generateRows(kind, 5000, dimension);
        byte[] file =
                TestSearch.writeFile(TestIndex.build(rows, 256, 5000).subtrees().getFirst());
        ShardIndex index = TestSearch.openFile(file);
        long freedBytes = index.pageOutCodes(reader -> {
            try {
                reader.readFrom(new ArrayByteSource(file));
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        });
        assertThat(freedBytes).isGreaterThan(5000L * dimension * 6 / Byte.SIZE);
        TestSearch search = new TestSearch(rows, List.of());
        search.shards.add(index);
        QueryGenerator generator = new QueryGenerator(new SplittableRandom(1), kind, rows);
        for (int trial = 0; trial < 100; trial++) {
            search.checkQuery(generator.generateQuery());
        }

        // The ids follow the codes, and take 10,000 bytes.
        file[file.length - 15_000] ^= 1;
        assertThatThrownBy(() -> search.checkQuery(new Query.Knn(new float[dimension], 5000)))
                .hasRootCauseInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"LOW_RANK", "NEARLY_IDENTICAL"})
    void rowWithA31BitIdTakesAtMost60Bytes(InputKind kind) throws IOException {
        int rowCount = 50_000;
        List<Subtree> subtrees = TestIndex.build(TestIndex.generateRows(kind, rowCount, 64), 1024, rowCount)
                .subtrees()
                .getFirst();
        long[] ids = subtrees.getFirst().rows().getIds();
        Arrays.setAll(ids, row -> ids[row] * (Integer.MAX_VALUE / rowCount));

        byte[] file = TestSearch.writeFile(subtrees);

        ShardIndex index = TestSearch.openFile(file);
        assertThat(file.length).isLessThanOrEqualTo(60 * rowCount);
        assertThat(index.getMemoryBytes()).isLessThanOrEqualTo(file.length + file.length / 4);
        LongStream.Builder expectedIds = LongStream.builder();
        TestIndex.streamRows(
                TestIndex.createContent(subtrees),
                rows -> Arrays.stream(rows.getIds(), 0, rows.getRowCount()).forEach(expectedIds));
        assertThat(index.getIds(0, rowCount)).isEqualTo(expectedIds.build().toArray());
        assertThat(LongStream.of(index.getIds(0, rowCount)).sorted().toArray())
                .isEqualTo(LongStream.of(ids).limit(rowCount).sorted().toArray());
    }

    @ParameterizedTest
    @CsvSource({
        "2,1,3000",
        "2,4,3000",
        "2,1024,20000",
        "64,1,1000",
        "64,8,2000",
        "64,1024,5000",
        "2048,1,100",
        "2048,8,200",
        "2048,1024,100"
    })
    void memoryEstimateCoversSmallLeavesAndHighDimensions(int dimension, int leafSize, int rowCount)
            throws IOException {
        for (InputKind kind : List.of(InputKind.CLUSTERS, InputKind.NEARLY_IDENTICAL, InputKind.IDENTICAL)) {
            RowBlock rows = TestIndex.generateRows(kind, rowCount, dimension);
            byte[] file = TestSearch.writeFile(
                    TestIndex.build(rows, leafSize, rowCount).subtrees().getFirst());
            long memoryBytes = TestSearch.openFile(file).getMemoryBytes();
            assertThat(ShardIndex.estimateMemoryBytes(file.length, dimension, leafSize))
                    .isBetween(memoryBytes, 3 * memoryBytes);
        }
    }

    private static byte[] writeFile(RowBlock rows) throws IOException {
        return TestSearch.writeFile(
                TestIndex.build(rows, 16, ROW_COUNT).subtrees().getFirst());
    }

    private static void assertCorrupt(byte[] file) {
        assertThatThrownBy(() -> TestSearch.openFile(file)).isInstanceOf(CorruptDataException.class);
    }
}
