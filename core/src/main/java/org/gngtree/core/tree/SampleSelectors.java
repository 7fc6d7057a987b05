package org.gngtree.core.tree;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.TreeParameters;
import org.jspecify.annotations.Nullable;

/** The sample selectors of some tree nodes of one level. Immutable. */
public final class SampleSelectors {
    private final int firstNodeId;
    private final @Nullable SampleSelector[] selectors;

    private SampleSelectors(TreeParameters parameters, int[] treeNodeIds, List<NodeSpec> specs) {
        firstNodeId = treeNodeIds[0];
        selectors = new SampleSelector[treeNodeIds[treeNodeIds.length - 1] - firstNodeId + 1];
        for (int index = 0; index < treeNodeIds.length; index++) {
            selectors[treeNodeIds[index] - firstNodeId] = SampleSelector.of(parameters, specs.get(index));
        }
    }

    /** Selects the rows that {@code nodes} train on. */
    public static SampleSelectors selectSamples(TreeParameters parameters, OpenNodes nodes) {
        return new SampleSelectors(parameters, nodes.treeNodeIds(), nodes.specs());
    }

    /**
     * Selects candidates for the samples of the children of {@code level} before their rows are counted. A larger tree node
     * samples a smaller fraction of its rows, so the sample of the smallest possible open node normally includes it.
     */
    public static SampleSelectors selectCandidates(
            TreeParameters parameters, Level level, OpenNodes parents, long subtreeRowLimit) {
        List<NodeSpec> specs =
                level.predictChildSpecs(parents.specs(), Math.max(subtreeRowLimit, parameters.leafSize()) + 1);
        int firstNodeId = level.getFirstChildNodeId();
        return new SampleSelectors(
                parameters,
                IntStream.range(firstNodeId, firstNodeId + specs.size()).toArray(),
                specs);
    }

    /** Returns the indexes of the selected rows, of which row i has the id {@code firstId + i} and {@code treeNodeIds[i]}. */
    public int[] selectRows(long firstId, int[] treeNodeIds) {
        int[] rows = new int[treeNodeIds.length];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (containsRow(treeNodeIds[row], firstId + row)) {
                rows[count++] = row;
            }
        }
        return Arrays.copyOf(rows, count);
    }

    boolean containsRow(int treeNodeId, long id) {
        SampleSelector selector = findSelector(treeNodeId);
        return selector != null && selector.contains(id);
    }

    /** Returns whether these selectors contain every row that {@code other} contains. */
    public boolean includesSamples(SampleSelectors other) {
        return IntStream.range(0, other.selectors.length).allMatch(index -> {
            SampleSelector required = other.selectors[index];
            SampleSelector selector = findSelector(other.firstNodeId + index);
            return required == null || (selector != null && selector.includesSample(required));
        });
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
