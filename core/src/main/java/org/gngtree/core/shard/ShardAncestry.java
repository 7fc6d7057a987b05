package org.gngtree.core.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * Relates the subtrees of a new tree to the shards of the previous version. A subtree's <i>parent</i> is the shard to which the old tree
 * assigns its centre. A wrong parent costs only network bytes. See journal/index-patches.md.
 */
public final class ShardAncestry {
    /** With a smaller fraction of its rows from one parent, a shard has none. */
    private static final double MIN_PARENT_FRACTION = 0.3;

    private final UpperTree tree;
    private final int[] parentByNodeId;

    /** {@code previous} is null if no subtree has a parent. */
    public ShardAncestry(UpperTree tree, @Nullable Manifest previous) {
        this.tree = tree;
        parentByNodeId = new int[tree.getTreeNodeCount()];
        Arrays.fill(parentByNodeId, ShardPlan.NO_SHARD);
        if (previous != null) {
            routeSubtrees(previous);
        }
    }

    /**
     * Like {@link ShardPlan#packSubtrees}, but keeps the subtrees of one parent together. Where that gives more shards, it joins the smallest
     * ones, so that shards do not shrink from night to night.
     */
    public List<int[]> packSubtrees(int[] treeNodeIds, long targetRowCount) {
        long maxRowCount = targetRowCount + targetRowCount / 4;
        Map<Integer, IntStream.Builder> groups = new LinkedHashMap<>();
        for (int treeNodeId : treeNodeIds) {
            groups.computeIfAbsent(parentByNodeId[treeNodeId], _ -> IntStream.builder())
                    .add(treeNodeId);
        }
        List<int[]> shards = new ArrayList<>();
        groups.forEach((parent, builder) -> {
            int[] group = builder.build().toArray();
            boolean isOneShard = parent != ShardPlan.NO_SHARD && countRows(group) <= maxRowCount;
            shards.addAll(isOneShard ? List.of(group) : ShardPlan.packSubtrees(tree, group, targetRowCount));
        });
        int expectedCount =
                ShardPlan.packSubtrees(tree, treeNodeIds, targetRowCount).size();
        while (shards.size() > expectedCount) {
            shards.sort(Comparator.comparingLong(this::countRows).reversed());
            List<int[]> smallest = shards.subList(shards.size() - 2, shards.size());
            Set<Integer> joinedIds =
                    smallest.stream().flatMapToInt(Arrays::stream).boxed().collect(Collectors.toSet());
            int[] joined =
                    Arrays.stream(treeNodeIds).filter(joinedIds::contains).toArray();
            if (countRows(joined) > maxRowCount) {
                break;
            }
            smallest.clear();
            shards.add(joined);
        }
        return shards;
    }

    /** Returns for each shard of {@code plan} the parent of most of its rows, or {@link ShardPlan#NO_SHARD}. */
    public List<Integer> listParents(ShardPlan plan) {
        return IntStream.range(0, plan.getShardCount())
                .mapToObj(shard -> countRowsByParent(plan.getTreeNodeIds(shard)).entrySet().stream()
                        .filter(count -> count.getValue() >= MIN_PARENT_FRACTION * plan.getRowCount(shard))
                        .max(Map.Entry.comparingByValue())
                        .map(Map.Entry::getKey)
                        .orElse(ShardPlan.NO_SHARD))
                .toList();
    }

    private long countRows(int[] treeNodeIds) {
        return Arrays.stream(treeNodeIds)
                .mapToLong(treeNodeId -> tree.getSpec(treeNodeId).rowCount())
                .sum();
    }

    private Map<Integer, Long> countRowsByParent(int[] treeNodeIds) {
        Map<Integer, Long> rowCounts = new TreeMap<>();
        for (int treeNodeId : treeNodeIds) {
            rowCounts.merge(parentByNodeId[treeNodeId], tree.getSpec(treeNodeId).rowCount(), Long::sum);
        }
        rowCounts.remove(ShardPlan.NO_SHARD);
        return rowCounts;
    }

    /** The root and the parts of a split by id have no centre, and get a parent only if the old tree is a single subtree. */
    private void routeSubtrees(Manifest previous) {
        if (previous.getUpperTree().getSplitter(UpperTree.ROOT_NODE_ID) == null) {
            Arrays.fill(parentByNodeId, previous.getPlan().getShard(UpperTree.ROOT_NODE_ID));
            return;
        }
        for (int treeNodeId = 0; treeNodeId < tree.getTreeNodeCount(); treeNodeId++) {
            Splitter splitter = tree.getSplitter(treeNodeId);
            if (splitter != null && !splitter.isSplitById()) {
                int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
                routeCentres(
                        previous,
                        UpperTree.ROOT_NODE_ID,
                        RowBlock.wrap(tree.getDimension(), 0, splitter.getCentres()),
                        RowGroups.createRange(0, childNodeIds.length),
                        childNodeIds[0]);
            }
        }
    }

    /** Routes the rows {@code indexes} of {@code centres}, which belong to the tree nodes from {@code firstNodeId} on. Siblings mostly stay together. */
    private void routeCentres(Manifest previous, int oldNodeId, RowBlock centres, int[] indexes, int firstNodeId) {
        Splitter splitter = previous.getUpperTree().getSplitter(oldNodeId);
        if (splitter == null) {
            for (int index : indexes) {
                parentByNodeId[firstNodeId + index] = previous.getPlan().getShard(oldNodeId);
            }
        } else if (!splitter.isSplitById()) {
            int[] childIndexes = new int[indexes.length];
            splitter.assignRows(centres, indexes, 0, indexes.length, childIndexes);
            int[] childNodeIds = previous.getUpperTree().getChildNodeIds(oldNodeId);
            RowGroups groups = RowGroups.sort(childIndexes, childNodeIds.length, indexes, 0);
            for (int child = 0; child < childNodeIds.length; child++) {
                int start = groups.getStart(child);
                int end = groups.getStart(child + 1);
                if (start < end) {
                    routeCentres(
                            previous,
                            childNodeIds[child],
                            centres,
                            Arrays.copyOfRange(groups.getRowIndexes(), start, end),
                            firstNodeId);
                }
            }
        }
    }
}
