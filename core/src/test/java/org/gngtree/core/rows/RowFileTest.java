package org.gngtree.core.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes row files of three subtrees and compares what is read with the subtrees' rows. */
@ParameterizedClass
@EnumSource(RowFileFormat.class)
class RowFileTest {
    private static final String INSTANCE_ID = "rows";
    private static final int EMPTY_FRAME_SIZE = 12;

    private final RowFileFormat format;

    RowFileTest(RowFileFormat format) {
        this.format = format;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 64, 300})
    void readsScatteredAndConsecutiveRows(int dimension) throws IOException {
        TestShard shard = createShard(InputKind.WHOLE_RANGE, 1501, dimension);
        RowFile file = shard.openFile(shard.bytes);
        assertThat(RowFileWriter.estimateFileSize(shard.rows.getRowCount(), dimension))
                .isGreaterThan(shard.bytes.length);
        assertThat(file.readRows(0, shard.rows.getIds()).getValues()).isEqualTo(shard.rows.getValues());
        for (int count : new int[] {0, 1, 30, 1000}) {
            int[] rowIndexes = new SplittableRandom(count)
                    .ints(count, 0, shard.rows.getRowCount())
                    .sorted()
                    .toArray();
            RowBlock expected = new RowBlock(dimension, count);
            expected.addRows(shard.rows, rowIndexes, 0, count);
            RowBlock actual = new RowBlock(dimension, count);
            file.visitRows(rowIndexes, (index, values) -> actual.addRow(index, values, 0));
            assertThat(actual.getValues()).isEqualTo(expected.getValues());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 51, 203, 500, 10_000})
    void assemblerWritesTheSameBytesForAnyBatchSize(int batchRowCount) throws IOException {
        TestShard shard = createShard(InputKind.CLUSTERS, 203, 5);
        assertThat(shard.assembleFile(batchRowCount)).isEqualTo(shard.bytes);
        shard.rows.getValues()[7]++;
        assertThatThrownBy(() -> shard.assembleFile(batchRowCount)).isInstanceOf(CorruptDataException.class);
    }

    /** Requests of many rows read a mapping, in which a truncation is a fault of the processor. */
    @Test
    void truncationUnderCompiledCodeRaisesNoError(@TempDir Path directory) throws IOException {
        TestShard shard = createShard(InputKind.CLUSTERS, 1000, 16);
        Query query = new Query.Knn(new float[16], 1);
        int[] rowIndexes = IntStream.range(0, 100).map(index -> 30 * index).toArray();
        RowRequest request =
                new RowRequest(query, openAnyIndex(), rowIndexes, new long[100], new double[100], rowIndexes.length);
        double[] expected = IntStream.of(rowIndexes)
                .mapToDouble(row -> query.measureRow(shard.rows.getValues(), row * 16))
                .toArray();
        Path path = Files.write(directory.resolve("rows"), shard.bytes);
        SplittableRandom random = new SplittableRandom(1);
        try (RowFile file =
                        RowFile.open(FileByteSource.openMappable(path, System::nanoTime), INSTANCE_ID, shard.summary);
                RandomAccessFile writer = new RandomAccessFile(path.toFile(), "rw")) {
            for (int trial = 0; trial < 3000; trial++) {
                assertThat(file.measureRows(request)).isEqualTo(expected);
                if (trial % 10 == 0) {
                    writer.setLength(random.nextInt(shard.bytes.length / 2));
                    assertThatThrownBy(() -> file.measureRows(request)).isInstanceOf(IOException.class);
                    writer.seek(0);
                    writer.write(shard.bytes);
                }
            }
        }
    }

    private static ShardIndex openAnyIndex() throws IOException {
        TestIndex index = TestIndex.build(TestIndex.generateRows(InputKind.CLUSTERS, 1, 16), 1, 1);
        return ShardIndex.open(new ArrayByteSource(index.files().getFirst()), TestIndex.INSTANCE_ID);
    }

    @Test
    void detectsEveryFlippedByteAndTruncation() throws IOException {
        TestShard shard = createShard(InputKind.CLUSTERS, 60, 5);
        int idEnd = shard.bytes.length - EMPTY_FRAME_SIZE;
        long idStart = idEnd
                - (format == RowFileFormat.WITH_IDS ? BlockLayout.computeSectionSize(1, shard.rows.getRowCount()) : 0);
        for (int position = 0; position < shard.bytes.length; position++) {
            byte[] flipped = shard.bytes.clone();
            flipped[position] ^= (byte) (1 << (position % Byte.SIZE));
            byte[] truncated = Arrays.copyOf(shard.bytes, position);
            assertThatThrownBy(() -> shard.openFile(flipped).checkRows()).isInstanceOf(CorruptDataException.class);
            if (position < idStart || position >= idEnd) {
                assertThatThrownBy(() -> shard.openFile(flipped).readRows(0, shard.rows.getIds()))
                        .isInstanceOf(CorruptDataException.class);
            } else {
                RowBlock rows = shard.openFile(flipped).readRows(0, shard.rows.getIds());
                assertThat(rows.getValues()).isEqualTo(shard.rows.getValues());
            }
            assertThatThrownBy(() -> shard.openFile(truncated)).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void readsAllRowsAlthoughEveryByteBeforeThemIsDamaged() throws IOException {
        TestShard shard = createShard(InputKind.CLUSTERS, 60, 5);
        ShardShape shape = ShardShape.fromSummaries(shard.summary.decodeSubtrees());
        int frameSize =
                format == RowFileFormat.WITH_IDS ? EMPTY_FRAME_SIZE + RowFileLayout.computeEncodedSize(shape) : 0;
        Arrays.fill(shard.bytes, 0, format.createHeader(INSTANCE_ID).toBytes().length + frameSize, (byte) 0);
        RowFile file = RowFile.openDamaged(new ArrayByteSource(shard.bytes), INSTANCE_ID, shape, format);
        assertThat(file.readRows(0, shard.rows.getIds()).getValues()).isEqualTo(shard.rows.getValues());
    }

    @Test
    void rejectsTheFileOfAnotherShardBeforeAndAfterOpening() throws IOException {
        TestShard shard = createShard(InputKind.CLUSTERS, 60, 5);
        RowFile openedBefore = shard.openFile(shard.bytes);
        byte[] other = createShard(InputKind.LATTICE, 60, 5).bytes;
        assertThat(other).hasSameSizeAs(shard.bytes);
        System.arraycopy(other, 0, shard.bytes, 0, other.length);
        assertThatThrownBy(() -> shard.openFile(other)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> openedBefore.readRows(0, new long[1])).isInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.5, 0.0005})
    void streamsSelectedRowsWithTheirIds(double selectedFraction) throws IOException {
        TestShard shard = createShard(InputKind.values()[0], 3000, 512);
        Random random = new Random(1);
        int[] rowIndexes = IntStream.range(0, shard.rows.getRowCount())
                .filter(row -> row == 1 || random.nextDouble() < selectedFraction)
                .toArray();
        RowBlock expected = new RowBlock(512, rowIndexes.length);
        expected.addRows(shard.rows, rowIndexes, 0, rowIndexes.length);
        RowFile file = shard.openFile(shard.bytes);

        RowBlock streamed = new RowBlock(512, rowIndexes.length);
        file.streamRows(rowIndexes, file.hasIds() ? file.readIds(rowIndexes) : expected.getIds(), 7, streamed::addRows);

        assertThat(file.hasIds()).isEqualTo(format == RowFileFormat.WITH_IDS);
        assertThat(streamed.getIds()).isEqualTo(expected.getIds());
        assertThat(streamed.getValues()).isEqualTo(expected.getValues());
    }

    private TestShard createShard(InputKind kind, int subtreeRowCount, int dimension) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<Subtree> subtrees = new ArrayList<>();
        RowBlock allRows = new RowBlock(dimension, 3 * subtreeRowCount);
        while (subtrees.size() < 3) {
            RowBlock rows = RowBlock.wrap(
                    dimension, allRows.getRowCount(), kind.generateValues(random, subtreeRowCount, dimension));
            int[] rowOrder = IntStream.range(0, subtreeRowCount)
                    .map(row -> subtreeRowCount - 1 - row)
                    .toArray();
            RowBlock reversedRows = new RowBlock(dimension, subtreeRowCount);
            reversedRows.addRows(rows, rowOrder, 0, subtreeRowCount);
            subtrees.add(new Subtree(TreeNode.createLeaf(0, rows, 0, subtreeRowCount), reversedRows, rowOrder));
            allRows.addRows(rows);
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        // This format keeps the rows of a leaf in id order.
        ShardContent content = ShardContent.create(IndexFormat.MONOLITHIC, subtrees, ColumnEncoder.NONE);
        ShardSummary summary =
                TestIndex.streamRows(content, RowFileWriter.createSink(output, INSTANCE_ID, format, content));
        return new TestShard(format, summary, allRows, output.toByteArray());
    }

    private record TestShard(RowFileFormat format, ShardSummary summary, RowBlock rows, byte[] bytes) {
        RowFile openFile(byte[] content) throws IOException {
            return RowFile.open(new ArrayByteSource(content), INSTANCE_ID, summary);
        }

        byte[] assembleFile(int batchRowCount) throws IOException {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            RowFileAssembler assembler = new RowFileAssembler(output, INSTANCE_ID, format, summary, rows.getIds());
            int[] rowIndexes = RowGroups.createRange(0, rows.getRowCount());
            for (int row = 0; row < rowIndexes.length; row += batchRowCount) {
                RowBlock batch = new RowBlock(rows.getDimension(), 0);
                batch.addRows(rows, rowIndexes, row, Math.min(rowIndexes.length, row + batchRowCount));
                assembler.addRows(batch);
            }
            assembler.finishFile();
            return output.toByteArray();
        }
    }
}
