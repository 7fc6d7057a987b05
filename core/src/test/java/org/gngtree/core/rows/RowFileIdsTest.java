package org.gngtree.core.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes row files of two subtrees, and reads their ids without an index file or a summary. */
class RowFileIdsTest {
    private static final String INSTANCE_ID = "rows";
    private static final int ROW_COUNT = 1500;

    @ParameterizedTest
    @CsvSource({"0, 1", "100000000000, 1000", "7, 100000000", "0, 6000000000000000"})
    void readsIdsOfAnyRange(long firstId, long idStep) throws IOException {
        long[] expectedIds = LongStream.range(0, ROW_COUNT)
                .map(row -> firstId + (row + 700) % ROW_COUNT * idStep)
                .toArray();
        RowFileIds ids = new RowFileIds(new ArrayByteSource(writeFile(expectedIds)), INSTANCE_ID);
        assertThat(readAllIds(ids)).isEqualTo(expectedIds);
        assertThat(ids.hasUnknownIds()).isFalse();
        assertThat(ids.getShape()).isEqualTo(createContent(expectedIds).computeShape());
    }

    /** A block has 512 ids of two bytes. */
    @Test
    void corruptionOrTruncationOfTheLastBlockAffectsNoOtherId() throws IOException {
        long[] expectedIds = LongStream.range(0, ROW_COUNT).toArray();
        byte[] bytes = writeFile(expectedIds);
        Arrays.fill(expectedIds, 1024, ROW_COUNT, RowFileIds.UNKNOWN_ID);
        int position = bytes.length - 100;
        bytes[position]++;
        for (byte[] damaged : List.of(bytes, Arrays.copyOf(bytes, position))) {
            RowFileIds ids = new RowFileIds(new ArrayByteSource(damaged), INSTANCE_ID);
            assertThat(readAllIds(ids)).isEqualTo(expectedIds);
            assertThat(ids.hasUnknownIds()).isTrue();
        }
    }

    /** This format keeps the rows of a leaf in id order. */
    private static ShardContent createContent(long[] ids) {
        return ShardContent.create(IndexFormat.MONOLITHIC, createSubtrees(ids), ColumnEncoder.NONE);
    }

    private static long[] readAllIds(RowFileIds ids) {
        return IntStream.range(0, ROW_COUNT).mapToLong(ids::readId).toArray();
    }

    private static byte[] writeFile(long[] ids) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ShardContent content = createContent(ids);
        TestIndex.streamRows(content, RowFileWriter.createSink(output, INSTANCE_ID, RowFileFormat.WITH_IDS, content));
        return output.toByteArray();
    }

    private static List<Subtree> createSubtrees(long[] ids) {
        return List.of(createSubtree(Arrays.copyOf(ids, 800)), createSubtree(Arrays.copyOfRange(ids, 800, ids.length)));
    }

    private static Subtree createSubtree(long[] ids) {
        RowBlock rows = new RowBlock(1, ids.length);
        Arrays.stream(ids).forEach(id -> rows.addRow(id, new float[] {1}, 0));
        return new Subtree(TreeNode.createLeaf(0, rows, 0, ids.length), rows, RowGroups.createRange(0, ids.length));
    }
}
