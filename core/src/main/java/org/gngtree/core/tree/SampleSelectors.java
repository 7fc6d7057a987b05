package org.gngtree.core.tree;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.TreeParameters;
import org.jspecify.annotations.Nullable;

/** The sample selectors of some tree nodes of one level. Immutable. */
public final class SampleSelectors {
    private final int firstNodeId;
    private final @Nullable SampleSelector[] selectors;

    /** {@code selectorFunction} takes an index in the ascending {@code treeNodeIds}. */
    private SampleSelectors(int[] treeNodeIds, IntFunction<SampleSelector> selectorFunction) {
        firstNodeId = treeNodeIds[0];
        selectors = new SampleSelector[treeNodeIds[treeNodeIds.length - 1] - firstNodeId + 1];
        for (int index = 0; index < treeNodeIds.length; index++) {
            selectors[treeNodeIds[index] - firstNodeId] = selectorFunction.apply(index);
        }
    }

    /** Selects the rows that {@code nodes} train on. */
    public static SampleSelectors selectSamples(TreeParameters parameters, OpenNodes nodes) {
        return new SampleSelectors(
                nodes.treeNodeIds(),
                index -> SampleSelector.of(parameters, nodes.specs().get(index)));
    }

    /** Selects all rows of the ascending {@code treeNodeIds}. */
    public static SampleSelectors selectAllRows(int[] treeNodeIds) {
        return new SampleSelectors(treeNodeIds, _ -> SampleSelector.ALL_ROWS);
    }

    /**
     * Selects candidates for the samples of the children {@code treeNodeIds} of {@code level} before their rows are counted. A larger tree node
     * samples a smaller fraction of its rows, so the sample of the smallest possible open node normally includes it.
     */
    public static SampleSelectors selectCandidates(
            TreeParameters parameters, Level level, OpenNodes parents, long subtreeRowLimit, int[] treeNodeIds) {
        List<NodeSpec> specs =
                level.predictChildSpecs(parents.specs(), Math.max(subtreeRowLimit, parameters.leafSize()) + 1);
        return new SampleSelectors(
                treeNodeIds,
                index -> SampleSelector.of(parameters, specs.get(treeNodeIds[index] - level.getFirstChildNodeId())));
    }

    /** Returns the indexes of the selected rows. Row i has {@code treeNodeIds[i]} and the id that {@code idFunction} returns for i. */
    public int[] selectRows(IntToLongFunction idFunction, int[] treeNodeIds) {
        int[] rows = new int[treeNodeIds.length];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (containsRow(treeNodeIds[row], idFunction.applyAsLong(row))) {
                rows[count++] = row;
            }
        }
        return Arrays.copyOf(rows, count);
    }

    boolean containsRow(int treeNodeId, long id) {
        SampleSelector selector = findSelector(treeNodeId);
        return selector != null && selector.contains(id);
    }

    /** Returns the id that follows those of all tree nodes with a selector. */
    int getEndNodeId() {
        return firstNodeId + selectors.length;
    }

    private @Nullable SampleSelector findSelector(int treeNodeId) {
        int index = treeNodeId - firstNodeId;
        return index >= 0 && index < selectors.length ? selectors[index] : null;
    }
}
