package org.gngtree.cluster.edit;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.attributes.FilterTable;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/**
 * The rows of this worker's shards that remain after the deletions of a snapshot, and its corrections. A mask takes three bits per row, outside the memory pools.
 * That of a new revision starts from the last one, and tests each id of the shard against the later edits only. Thread-safe.
 */
public final class DeletionMasks {
    /** The second one serves the nodes that have not applied the last deletion yet. */
    private static final int RETAINED_MASK_COUNT = 2;

    private final NodeContext node;
    private final EditCache edits;

    /** By shard, and by {@link SnapshotKey#editRevision}. */
    private final Map<ShardKey, NavigableMap<Long, Mask>> masks = new ConcurrentHashMap<>();

    private final Memoizer<Key, Mask> computations = new Memoizer<>();

    public DeletionMasks(NodeContext node, EditCache edits) {
        this.node = node;
        this.edits = edits;
    }

    /** Returns the mask of shard {@code shardIndex} if that needs no work. */
    public Optional<Mask> findMask(SnapshotKey snapshot, int shardIndex) {
        return snapshot.editRevision() == SnapshotKey.NO_EDIT
                ? Optional.of(Mask.ALL_ROWS)
                : Optional.ofNullable(getMasks(ShardKey.create(node.getCatalog(), snapshot, shardIndex))
                        .get(snapshot.editRevision()));
    }

    /** Returns the mask of {@code shard}. It can wait for the catalog and for edit files, so it must not run in a unit of work. */
    public Mask loadMask(SnapshotKey snapshot, int shardIndex, ShardIndex shard) {
        return findMask(snapshot, shardIndex).orElseGet(() -> {
            Catalog catalog = node.catalogClient()
                    .requireCatalog(candidate -> node.readerHolds().requireEdits(candidate, snapshot));
            ShardKey key = ShardKey.create(catalog, snapshot, shardIndex);
            return computations.computeShared(new Key(key, snapshot.editRevision()), () -> {
                Map.Entry<Long, Mask> base = getMasks(key).floorEntry(snapshot.editRevision());
                Mask mask = advanceMask(
                        base == null ? Map.entry(SnapshotKey.NO_EDIT, Mask.ALL_ROWS) : base,
                        node.readerHolds().requireEdits(catalog, snapshot),
                        shard);
                getMasks(key).put(snapshot.editRevision(), mask);
                return mask;
            });
        });
    }

    /** Frees the masks of earlier revisions, of retired versions and of other histories. */
    public void discardOldMasks() {
        Catalog catalog = node.getCatalog();
        masks.keySet()
                .removeIf(key -> !catalog.blobs().containsKey(key.indexName)
                        || !catalog.findHistoryId().equals(key.historyId));
        for (NavigableMap<Long, Mask> shardMasks : masks.values()) {
            while (shardMasks.size() > RETAINED_MASK_COUNT) {
                shardMasks.pollFirstEntry();
            }
        }
    }

    private NavigableMap<Long, Mask> getMasks(ShardKey key) {
        return masks.computeIfAbsent(key, _ -> new ConcurrentSkipListMap<>());
    }

    /** Only a deletion takes a pass over the ids. */
    private Mask advanceMask(Map.Entry<Long, Mask> base, List<Edit> allEdits, ShardIndex shard) {
        List<Edit> newEdits = allEdits.stream()
                .filter(edit -> edit.revision() > base.getKey())
                .toList();
        IdSet deletedIds = edits.loadIds(newEdits.stream().map(Edit::fileName).toList());
        Corrections corrections = edits.loadCorrections(allEdits);
        Mask previous = base.getValue();
        BitSet deletedRows = deletedIds.isEmpty()
                ? new BitSet()
                : node.scheduler()
                        .runWork(
                                Scheduler.WorkClass.QUERY,
                                () -> deletedIds.selectRows(shard.getRowCount(), shard::getId));
        if (deletedRows.isEmpty()) {
            return new Mask(previous.liveRows, previous.deletedRows, corrections);
        }
        deletedRows.or(previous.deletedRows);
        BitSet liveRows = (BitSet) deletedRows.clone();
        liveRows.flip(0, shard.getRowCount());
        return new Mask(new RowMask(liveRows, shard.getRowCount()), deletedRows, corrections);
    }

    /** The edits of one shard. Thread-safe. */
    public static final class Mask {
        static final Mask ALL_ROWS = new Mask(null, new BitSet(), Corrections.NONE);

        private final @Nullable RowMask liveRows;
        private final BitSet deletedRows;
        private final Corrections corrections;

        /** Null until a filter tests a corrected column. */
        private volatile @Nullable BitSet correctedRows;

        private Mask(@Nullable RowMask liveRows, BitSet deletedRows, Corrections corrections) {
            this.liveRows = liveRows;
            this.deletedRows = deletedRows;
            this.corrections = corrections;
        }

        /** Returns null if no row is deleted. */
        public @Nullable RowMask liveRows() {
            return liveRows;
        }

        /** Returns a view of {@code attributes}, which are those of this mask's {@code shard}, with the corrected values. */
        public FilterTable correctTable(FilterTable attributes, ShardIndex shard) {
            return corrections.applyTo(attributes, shard::getId, () -> {
                BitSet rows = correctedRows;
                if (rows == null) {
                    rows = corrections.selectRows(shard.getRowCount(), shard::getId);
                    correctedRows = rows;
                }
                return rows;
            });
        }
    }

    /** A restore keeps the index files, but an edit revision of one history says nothing about the edits of another. */
    private record ShardKey(String historyId, String indexName) {
        static ShardKey create(Catalog catalog, SnapshotKey snapshot, int shardIndex) {
            return new ShardKey(catalog.findHistoryId(), snapshot.build().getIndexName(shardIndex));
        }
    }

    private record Key(ShardKey shard, long editRevision) {}
}
