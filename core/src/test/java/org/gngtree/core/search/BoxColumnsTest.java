package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.BoxColumns;
import org.gngtree.core.filter.BoxGrid;
import org.gngtree.core.filter.QueryCells;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests quantized hyperboxes at their worst case: each query equals one box, and shares a corner with the next. */
class BoxColumnsTest {
    private static final int BOX_COUNT = 64;

    @ParameterizedTest
    @EnumSource
    void boxesThatTouchOrEqualTheQueryAreSelected(InputKind kind) {
        SplittableRandom random = new SplittableRandom(kind.ordinal());
        for (int dimension = 1; dimension <= 20; dimension++) {
            RowBlock rows = FilterSoundnessTest.generateRows(random, kind, BOX_COUNT + 1, dimension, 150);
            List<Hyperbox> boxes = IntStream.range(0, BOX_COUNT)
                    .mapToObj(row -> TreeNode.createLeaf(0, rows, row, 2).box())
                    .toList();
            Hyperbox enclosingBox = boxes.stream().reduce(Hyperbox::merge).orElseThrow();
            BoxGrid grid = new BoxGrid(enclosingBox);
            BoxColumns columns = new BoxColumns(grid, boxes);
            QueryCells cells = new QueryCells(dimension);
            for (int index = 0; index < BOX_COUNT; index++) {
                cells.encodeQuery(boxes.get(index), enclosingBox, grid);

                assertThat(columns.selectIntersecting(cells, 0, 0b11L << index)).isEqualTo(0b11L << index);
                assertThat(columns.selectContained(cells, 0, 1L << index)).isEqualTo(1L << index);
            }
        }
    }
}
