package org.gngtree.cluster.build;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.tree.Level;
import org.jspecify.annotations.Nullable;

/** The sample selectors of some tree node ids of one level. Immutable. */
final class SampleSelectors {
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
    static SampleSelectors selectSamples(TreeParameters parameters, SharedValues.OpenNodes nodes) {
        return new SampleSelectors(parameters, nodes.treeNodeIds(), nodes.specs());
    }

    /**
     * Selects candidates for the samples of the children of {@code level} before their rows are counted. A larger tree node
     * samples a smaller fraction of its rows, so the sample of the smallest possible open node normally includes it.
     */
    static SampleSelectors selectCandidates(
            TreeParameters parameters, Level level, SharedValues.OpenNodes parents, long subtreeRowLimit) {
        List<NodeSpec> specs =
                level.predictChildSpecs(parents.specs(), Math.max(subtreeRowLimit, parameters.leafSize()) + 1);
        int firstNodeId = level.getFirstChildNodeId();
        return new SampleSelectors(
                parameters,
                IntStream.range(firstNodeId, firstNodeId + specs.size()).toArray(),
                specs);
    }

    boolean containsRow(int treeNodeId, long id) {
        SampleSelector selector = findSelector(treeNodeId);
        return selector != null && selector.contains(id);
    }

    /** Returns whether these selectors contain every row that {@code other} contains. */
    boolean includesSamples(SampleSelectors other) {
        return IntStream.range(0, other.selectors.length).allMatch(index -> {
            SampleSelector required = other.selectors[index];
            SampleSelector selector = findSelector(other.firstNodeId + index);
            return required == null || (selector != null && selector.includesSample(required));
        });
    }

    private @Nullable SampleSelector findSelector(int treeNodeId) {
        int index = treeNodeId - firstNodeId;
        return index >= 0 && index < selectors.length ? selectors[index] : null;
    }
}
