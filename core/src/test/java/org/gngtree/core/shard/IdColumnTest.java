package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdColumnTest {
    @ParameterizedTest
    @ValueSource(longs = {2, 255, 256, (1L << 32) - 1, 1L << 32, 1L << 56, Long.MAX_VALUE - 7})
    void idRangeOfAnyWidthIsRestored(long range) throws IOException {
        long[] ids = {7, 7 + range / 2, 7 + range};
        RowBlock rows = new RowBlock(1, ids.length);
        for (int row = 0; row < ids.length; row++) {
            rows.addRow(ids[row], new float[] {row}, 0);
        }
        ByteArrayOutputStream file = new ByteArrayOutputStream();

        IndexWriter.write(file, "test", List.of(new Subtree(TreeNode.createLeaf(0, rows, 0, ids.length), rows)));

        assertThat(ShardIndex.open(new ArrayByteSource(file.toByteArray()), "test")
                        .getIds(0, ids.length))
                .containsExactly(ids);
    }
}
