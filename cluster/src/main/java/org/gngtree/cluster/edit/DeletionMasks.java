package org.gngtree.cluster.edit;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.attributes.CorrectedRows;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/**
 * The rows of this worker's shards that remain after the deletions of a snapshot, and their corrected values. A mask takes two bits per row and those values, outside the memory pools.
 * That of a new revision starts from the last one, and tests each id of the shard against the later edits only. Thread-safe.
 */
public final class DeletionMasks {
    /** The second one serves the nodes that have not applied the last deletion yet. */
    private static final int RETAINED_MASK_COUNT = 2;

    private static final int BLOCK_ROW_COUNT = 4096;

    private final NodeContext node;
    private final EditCache edits;

    /** By the name of the index file, and by {@link SnapshotKey#editRevision}. */
    private final Map<String, NavigableMap<Long, Mask>> masks = new ConcurrentHashMap<>();

    private final Memoizer<Key, Mask> computations = new Memoizer<>();

    public DeletionMasks(NodeContext node, EditCache edits) {
        this.node = node;
        this.edits = edits;
    }

    /** Returns the mask of shard {@code shardIndex} if that needs no work. */
    public Optional<Mask> findMask(SnapshotKey snapshot, int shardIndex) {
        return snapshot.editRevision() == SnapshotKey.NO_EDIT
                ? Optional.of(Mask.ALL_ROWS)
                : Optional.ofNullable(
                        getMasks(snapshot.build().getIndexName(shardIndex)).get(snapshot.editRevision()));
    }

    /** Returns the mask of {@code shard}. It can wait for the catalog and for edit files, so it must not run in a unit of work. */
    public Mask loadMask(SnapshotKey snapshot, int shardIndex, ShardIndex shard) {
        String name = snapshot.build().getIndexName(shardIndex);
        return findMask(snapshot, shardIndex)
                .orElseGet(() -> computations.computeShared(new Key(name, snapshot.editRevision()), () -> {
                    Map.Entry<Long, Mask> base = getMasks(name).floorEntry(snapshot.editRevision());
                    Mask mask = advanceMask(
                            base == null ? Map.entry(SnapshotKey.NO_EDIT, Mask.ALL_ROWS) : base,
                            node.catalogClient().lookUp(snapshot::requireEdits),
                            shard);
                    getMasks(name).put(snapshot.editRevision(), mask);
                    return mask;
                }));
    }

    /** Frees the masks of earlier revisions and of retired versions. */
    public void discardOldMasks() {
        masks.keySet().removeIf(name -> !node.getCatalog().blobs().containsKey(name));
        for (NavigableMap<Long, Mask> shardMasks : masks.values()) {
            while (shardMasks.size() > RETAINED_MASK_COUNT) {
                shardMasks.pollFirstEntry();
            }
        }
    }

    private NavigableMap<Long, Mask> getMasks(String indexName) {
        return masks.computeIfAbsent(indexName, _ -> new ConcurrentSkipListMap<>());
    }

    /** A new correction has all corrections resolved again, in the same pass over the ids. */
    private Mask advanceMask(Map.Entry<Long, Mask> base, List<Edit> allEdits, ShardIndex shard) {
        List<Edit> newEdits = allEdits.stream()
                .filter(edit -> edit.revision() > base.getKey())
                .toList();
        IdSet deletedIds = edits.loadIds(newEdits.stream().map(Edit::fileName).toList());
        Corrections corrections =
                edits.loadCorrections(newEdits).isEmpty() ? Corrections.NONE : edits.loadCorrections(allEdits);
        return node.scheduler()
                .runWork(Scheduler.WorkClass.QUERY, () -> applyEdits(base.getValue(), shard, deletedIds, corrections));
    }

    private static Mask applyEdits(Mask base, ShardIndex shard, IdSet deletedIds, Corrections corrections) {
        int rowCount = shard.getRowCount();
        CorrectedRows.Builder builder = new CorrectedRows.Builder();
        BitSet deletedRows = new BitSet();
        for (int firstRow = 0; firstRow < rowCount; firstRow += BLOCK_ROW_COUNT) {
            long[] ids = shard.getIds(firstRow, Math.min(BLOCK_ROW_COUNT, rowCount - firstRow));
            for (int index = 0; index < ids.length; index++) {
                if (deletedIds.containsId(ids[index])) {
                    deletedRows.set(firstRow + index);
                } else if (!corrections.isEmpty()) {
                    corrections.resolveRow(ids[index], firstRow + index, builder);
                }
            }
        }
        CorrectedRows correctedRows = corrections.isEmpty() ? base.correctedRows : builder.buildRows();
        if (deletedRows.isEmpty()) {
            return new Mask(base.deletedRows, base.liveRows, correctedRows);
        }
        deletedRows.or(base.deletedRows);
        BitSet liveRows = (BitSet) deletedRows.clone();
        liveRows.flip(0, rowCount);
        return new Mask(deletedRows, new RowMask(liveRows, rowCount), correctedRows);
    }

    /**
     * The edits of one shard.
     *
     * @param deletedRows row indexes, which the caller must not modify
     * @param liveRows null if no row is deleted
     */
    public record Mask(BitSet deletedRows, @Nullable RowMask liveRows, CorrectedRows correctedRows) {
        static final Mask ALL_ROWS = new Mask(new BitSet(), null, CorrectedRows.NONE);
    }

    private record Key(String indexName, long editRevision) {}
}
