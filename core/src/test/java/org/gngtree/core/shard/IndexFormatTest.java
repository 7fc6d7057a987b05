package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IndexFormatTest {
    private static final int DIMENSION = 20;

    /** The second subtree has two segments. */
    private static final List<Subtree> SUBTREES = createSubtrees();

    /** Stores each row's id as the attribute "id", and the attribute "large" only in the second subtree. */
    private static final ColumnEncoder ID_ENCODER = (rows, rowOrder, segmentEnds) -> {
        List<byte[]> segments = new ArrayList<>();
        for (int index = 0; index < segmentEnds.length; index++) {
            segments.add(encodeIds(Arrays.stream(rowOrder, index == 0 ? 0 : segmentEnds[index - 1], segmentEnds[index])
                    .mapToLong(rows::getId)
                    .toArray()));
        }
        List<ColumnFrames> columns = List.of(
                new ColumnFrames("id", AttributeType.INTEGER, new byte[] {7}, segments),
                new ColumnFrames("large", AttributeType.DATE, new byte[0], segments));
        return new SubtreeColumns(columns.subList(0, segments.size()), rowOrder.length);
    };

    /** A lost index file is recomputed bit for bit. Release 0.4.0 wrote a file with this checksum. */
    @Test
    void formatOneKeepsItsBytes() throws IOException {
        byte[] file = writeFile(IndexFormat.MONOLITHIC, SUBTREES);
        assertThat(Checksums.computeCrc(file, 0, file.length)).isEqualTo(-132704228);
        assertThat(openFile(file).getFormat().hasColumns()).isFalse();
    }

    /** A change of the encoder, the row order or the choice of grids needs a new format once this one is released. */
    @Test
    void formatTwoKeepsItsBytes() throws IOException {
        byte[] file = writeFile(IndexFormat.RELOCATABLE, SUBTREES);
        assertThat(Checksums.computeCrc(file, 0, file.length)).isEqualTo(-1583438426);
    }

    @Test
    void formatThreeKeepsItsBytes() throws IOException {
        byte[] file = writeFile(IndexFormat.AXIS_ERRORS, SUBTREES);

        assertThat(Checksums.computeCrc(file, 0, file.length)).isEqualTo(-695977860);
        assertThat(openFile(file).getFormat()).isEqualTo(IndexFormat.AXIS_ERRORS);
    }

    @Test
    void columnsHaveTheRowOrderOfTheIndex() throws IOException {
        byte[] file = writeFile(IndexFormat.RELOCATABLE, SUBTREES);
        ShardIndex index = openFile(file);
        assertThat(index.listColumnNames()).containsExactly("id", "large");
        assertThat(index.getSummary().getAttributeChecksum()).isEqualTo(index.getRowCount());
        assertThat(index.readColumn("large", new ArrayByteSource(file)).findFrames(0))
                .isNull();

        ColumnFrames frames = Objects.requireNonNull(
                index.readColumn("id", new ArrayByteSource(file)).findFrames(1));
        IndexSubtree subtree = index.getSubtrees().get(1);
        int firstRow = subtree.getRoot().firstRow();
        assertThat(subtree.getSegmentEnds()).containsExactly(32_768, 40_000);
        assertThat(frames.type()).isEqualTo(AttributeType.INTEGER);
        assertThat(frames.header()).containsExactly(7);
        assertThat(frames.segments())
                .containsExactly(
                        encodeIds(index.getIds(firstRow, 32_768)),
                        encodeIds(index.getIds(firstRow + 32_768, 40_000 - 32_768)));
    }

    @Test
    void loadedColumnCountsAsMemoryUntilItIsPagedOut() throws IOException {
        byte[] file = writeFile(IndexFormat.RELOCATABLE, SUBTREES);
        ShardIndex index = openFile(file);
        long initialBytes = index.getMemoryBytes();
        assertThat(index.findLoadedColumn("id")).isNull();
        assertThat(index.loadColumn("id", new ArrayByteSource(file))).isSameAs(index.findLoadedColumn("id"));
        assertThat(index.getMemoryBytes() - initialBytes).isBetween(8L * index.getRowCount(), 9L * index.getRowCount());
        index.pageOutCodes(_ -> {});
        assertThat(index.findLoadedColumn("id")).isNull();
    }

    @Test
    void columnThatIsLoadedAfterTheCodesArePagedOutCanBeFreed() throws IOException {
        byte[] file = writeFile(IndexFormat.RELOCATABLE, SUBTREES);
        ShardIndex index = openFile(file);
        index.pageOutCodes(_ -> {});
        long pagedOutBytes = index.getMemoryBytes();
        index.loadColumn("id", new ArrayByteSource(file));

        assertThat(index.pageOutCodes(_ -> {})).isPositive();
        assertThat(index.findLoadedColumn("id")).isNull();
        assertThat(index.getMemoryBytes()).isEqualTo(pagedOutBytes);
    }

    @Test
    void damagedColumnIsDetectedWhenItIsRead() throws IOException {
        byte[] file = writeFile(IndexFormat.RELOCATABLE, SUBTREES);
        IndexDirectory.Part part =
                readEntries(file).getLast().columns().getFirst().part();
        file[(int) (part.position() + part.size() - 1)] ^= 1;
        ShardIndex index = openFile(file);
        assertThat(index.readColumn("large", new ArrayByteSource(file)).findFrames(1))
                .isNotNull();
        assertThatThrownBy(() -> index.readColumn("id", new ArrayByteSource(file)))
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void subtreeHasTheSameBytesAtAnyPositionOfAnyFile() throws IOException {
        Codebook codebook = ShardContent.trainCodebook(SUBTREES);
        List<byte[]> parts = new ArrayList<>();
        for (List<Subtree> subtrees : List.of(SUBTREES, SUBTREES.subList(1, 2))) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            IndexWriter writer = new IndexWriter(output, TestIndex.INSTANCE_ID, IndexFormat.AXIS_ERRORS);
            for (Subtree subtree : subtrees) {
                writer.addSubtree(subtree, codebook, ID_ENCODER, _ -> {});
            }
            writer.finishFile();
            IndexDirectory.Part part =
                    readEntries(output.toByteArray()).getLast().tree();
            parts.add(Arrays.copyOfRange(
                    output.toByteArray(), (int) part.position(), (int) (part.position() + part.size())));
        }
        assertThat(parts.getFirst()).isEqualTo(parts.getLast());
    }

    @ParameterizedTest
    @EnumSource
    void idsSurviveDamageToTheHeaderAndTheCodes(IndexFormat format) throws IOException {
        byte[] file = writeFile(format, SUBTREES);
        ShardIndex index = openFile(file);
        file[0] ^= 1;
        file[file.length / 2] ^= 1;
        DamagedIndex damaged = new DamagedIndex(new ArrayByteSource(file), TestIndex.INSTANCE_ID, format);
        assertThat(damaged.getSummary()).isEqualTo(index.getSummary());
        assertThat(IntStream.range(0, index.getRowCount())
                        .mapToLong(damaged::getId)
                        .toArray())
                .isEqualTo(index.getIds(0, index.getRowCount()));
    }

    private static byte[] writeFile(IndexFormat format, List<Subtree> subtrees) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        IndexWriter.write(output, TestIndex.INSTANCE_ID, ShardContent.create(format, subtrees, ID_ENCODER), _ -> {});
        return output.toByteArray();
    }

    private static ShardIndex openFile(byte[] file) throws IOException {
        return ShardIndex.open(new ArrayByteSource(file), TestIndex.INSTANCE_ID);
    }

    private static List<IndexDirectory.Entry> readEntries(byte[] file) throws IOException {
        return IndexDirectory.readFrom(new ArrayByteSource(file), TestIndex.INSTANCE_ID)
                .entries();
    }

    private static byte[] encodeIds(long[] ids) {
        return Buffers.encode(
                ids.length * Long.BYTES, buffer -> buffer.asLongBuffer().put(ids));
    }

    private static List<Subtree> createSubtrees() {
        Random random = new Random(1);
        List<Subtree> subtrees = new ArrayList<>();
        for (int rowCount : new int[] {300, 40_000}) {
            float[] values = new float[rowCount * DIMENSION];
            for (int index = 1; index < values.length; index++) {
                values[index] = values[index - 1] / 2 + random.nextFloat();
            }
            RowBlock rows = RowBlock.wrap(DIMENSION, rowCount, values);
            subtrees.add(new Subtree(TreeNode.createLeaf(0, rows, 0, rowCount), rows));
        }
        return subtrees;
    }
}
