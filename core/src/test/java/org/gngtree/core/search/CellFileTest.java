package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.core.shard.TestIndex.INSTANCE_ID;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Searches boxes through intact and damaged cell files, and compares the answers with an independent scan. */
class CellFileTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** Small subtrees share a group, and a large one has several groups that cross its segments. */
    @ParameterizedTest
    @EnumSource
    void answersEqualTheScanIfGroupsAndSegmentsAreUnaligned(InputKind kind) throws IOException {
        RowBlock rows = TestIndex.generateRows(kind, 40_001, 6);
        QueryGenerator generator = new QueryGenerator(random, kind, rows);
        for (int subtreeRowLimit : new int[] {1000, rows.getRowCount()}) {
            TestSearch search = new Shard(rows, subtreeRowLimit).search;
            for (int trial = 0; trial < 16; trial++) {
                search.checkQuery(generator.generateBox(-1, trial % 4 == 0 ? 100 : Query.MAX_HIT_COUNT));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void rowsAndSubtreesGiveTheSameBytes(InputKind kind) throws IOException {
        Shard shard = new Shard(TestIndex.generateRows(kind, 3001, 19), 1500);
        RowFile rows =
                RowFile.open(new ArrayByteSource(TestIndex.writeRowFile(shard.subtrees)), INSTANCE_ID, shard.summary);
        ByteArrayOutputStream file = new ByteArrayOutputStream();

        CellFileWriter.writeFromRows(file, INSTANCE_ID, shard.summary, rows);

        assertThat(file.toByteArray()).isEqualTo(shard.getExactCells());
    }

    @Test
    void exactCellsReduceTheRowsRead() throws IOException {
        TestSearch search = new Shard(generateUniformRows(20_000, 16), 20_000).search;

        List<SearchResult> results = search.runWithEachCellFile(search.createTask(createPartialBox(16)));

        SearchCounts withExactCells = results.getFirst().counts();
        assertThat(withExactCells.getReadRowCount())
                .isPositive()
                .isLessThan(withExactCells.getHitCount() / 10)
                .isLessThan(results.getLast().counts().getReadRowCount() / 2);
    }

    @Test
    void damageAtAnyByteIsDetected() throws IOException {
        Shard shard = new Shard(generateUniformRows(300, 2), 300);
        for (byte[] file : shard.search.cellFileBytes) {
            assertThat(shard.isReadable(file)).isTrue();
            for (int position = 0; position < file.length; position++) {
                byte[] damaged = file.clone();
                damaged[position] = (byte) (file[position] ^ (1 << (position % Byte.SIZE)));

                assertThat(shard.isReadable(damaged))
                        .as("damaged byte %d", position)
                        .isFalse();
                assertThat(shard.isReadable(Arrays.copyOf(file, position)))
                        .as("size %d", position)
                        .isFalse();
            }
        }
    }

    @Test
    void fileOfAnotherShardOrInstanceIsRefused() throws IOException {
        Shard shard = new Shard(generateUniformRows(300, 2), 300);
        Shard other = new Shard(generateUniformRows(300, 2), 300);
        ByteSource source = new ArrayByteSource(shard.getExactCells());

        assertThatThrownBy(() -> CellFile.open(source, INSTANCE_ID, other.summary))
                .isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> CellFile.open(source, "other", shard.summary))
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void damageTruncationAndClosingOfAMappedFileAreDetected(@TempDir Path directory) throws IOException {
        Shard shard = new Shard(generateUniformRows(10_000, 16), 10_000);
        Path path = Files.write(directory.resolve("cells"), shard.getExactCells());
        CellFile file = CellFile.open(FileByteSource.openMappable(path, System::nanoTime), INSTANCE_ID, shard.summary);
        try (file) {
            for (int size : new int[] {shard.getExactCells().length, 0}) {
                assertThat(shard.checkAnswer(file)).isTrue();
                Files.write(path, new byte[size]);
                assertThat(shard.checkAnswer(file)).isFalse();
                Files.write(path, shard.getExactCells());
            }
        }
        assertThat(shard.checkAnswer(file)).isFalse();
    }

    /** The JVM reports a fault in a mapping asynchronously, and compiled code checks for it less often than the interpreter. */
    @Test
    void truncationUnderCompiledCodeRaisesNoError(@TempDir Path directory) throws IOException {
        Shard shard = new Shard(generateUniformRows(10_000, 2), 10_000);
        byte[] contents = shard.getExactCells();
        Path path = Files.write(directory.resolve("cells"), contents);
        try (CellFile file =
                        CellFile.open(FileByteSource.openMappable(path, System::nanoTime), INSTANCE_ID, shard.summary);
                RandomAccessFile writer = new RandomAccessFile(path.toFile(), "rw")) {
            for (int trial = 0; trial < 3000; trial++) {
                assertThat(shard.checkAnswer(file)).isTrue();
                if (trial % 10 == 0) {
                    writer.setLength(random.nextInt(contents.length));
                    shard.checkAnswer(file);
                    writer.seek(0);
                    writer.write(contents);
                }
            }
        }
    }

    private RowBlock generateUniformRows(int rowCount, int dimension) {
        float[] values = new float[rowCount * dimension];
        for (int index = 0; index < values.length; index++) {
            values[index] = random.nextFloat();
        }
        return RowBlock.wrap(dimension, 0, values);
    }

    private static Query.Box createPartialBox(int dimension) {
        float[] lower = new float[dimension];
        float[] upper = new float[dimension];
        for (int axis = 0; axis < dimension; axis++) {
            lower[axis] = axis < 2 ? 0.3f : -Float.MAX_VALUE;
            upper[axis] = axis < 2 ? 0.7f : Float.MAX_VALUE;
        }
        return new Query.Box(lower, upper, -1, Query.MAX_HIT_COUNT);
    }

    /** One shard with all subtrees of an index. */
    private static final class Shard {
        final RowBlock rows;
        final List<Subtree> subtrees;
        final TestSearch search;
        final ShardSummary summary;

        Shard(RowBlock rows, int subtreeRowLimit) throws IOException {
            this.rows = rows;
            subtrees = TestIndex.build(rows, 512, subtreeRowLimit).subtrees().stream()
                    .flatMap(List::stream)
                    .toList();
            search = new TestSearch(rows, List.of(subtrees));
            summary = search.shards.getFirst().getSummary();
        }

        byte[] getExactCells() {
            return search.cellFileBytes.getFirst();
        }

        boolean isReadable(byte[] file) {
            try {
                return checkAnswer(CellFile.open(new ArrayByteSource(file), INSTANCE_ID, summary));
            } catch (IOException exception) {
                return false;
            }
        }

        /** Requires the right answer to a box, and returns whether all reads of {@code file} succeeded. */
        boolean checkAnswer(CellFile file) throws IOException {
            Query box = createPartialBox(rows.getDimension());
            CheckingStore store = new CheckingStore(search, file);
            assertThat(SharedScan.run(List.of(search.createTask(box)), store)
                            .getFirst()
                            .hits())
                    .isEqualTo(IndependentScan.scanRows(rows, box));
            return store.isIntact;
        }
    }

    private static final class CheckingStore implements RowStore {
        private final RowStore rows;
        private final CellFile file;
        private boolean isIntact = true;

        CheckingStore(RowStore rows, CellFile file) {
            this.rows = rows;
            this.file = file;
        }

        @Override
        public List<double[]> measureRows(List<RowRequest> requests) throws IOException {
            return rows.measureRows(requests);
        }

        @Override
        public boolean filterRows(ShardIndex shard, BoxFilter filter) {
            isIntact = isIntact && file.tryFilterRows(filter);
            return isIntact;
        }
    }
}
