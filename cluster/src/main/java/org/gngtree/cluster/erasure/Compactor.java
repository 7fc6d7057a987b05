package org.gngtree.cluster.erasure;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.MergeCommands;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Backoff;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.cluster.storage.ReplicaHealth;

/**
 * Replaces the chunks whose deleted rows or old values nothing reads any longer, and the lost chunks that a compaction before a recovery has replaced.
 * It also has small files merged, and oversized chunks split. Runs on the leader, on one thread. See journal/erasure.md.
 */
final class Compactor {
    private static final int MAX_BATCH_MERGE_COUNT = 16;
    private static final int MAX_BATCH_SPLIT_COUNT = 3;
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(2);

    private final NodeContext node;
    private final Leadership leadership;
    private final ChunkRecovery recovery;
    private final Predicate<String> isUnrestorable;
    private final ChunkReplacer replacer;
    private final FileRegrouper regrouper;
    private final ColumnSizes sizes;

    /** The chunks whose last attempt has failed. */
    private final Map<String, Backoff> backoffs = new ConcurrentHashMap<>();

    /** By dataset, the last input without an oversized chunk. Checking one takes a lookup per chunk. */
    private final Map<String, DatasetInput> checkedInputs = new HashMap<>();

    /** {@code isUnrestorable} accepts the name of a chunk that has no replica, and of which the row files lack rows. */
    Compactor(NodeContext node, Leadership leadership, ChunkRecovery recovery, Predicate<String> isUnrestorable) {
        this.node = node;
        this.leadership = leadership;
        this.recovery = recovery;
        this.isUnrestorable = isUnrestorable;
        this.replacer = new ChunkReplacer(
                node,
                recovery.edits(),
                leadership::getCatalog,
                leadership::commitCommand,
                (chunk, _) -> delayRetry(chunk),
                false);
        this.sizes = new ColumnSizes(node, recovery.edits());
        this.regrouper = new FileRegrouper(node);
    }

    /** Compacts each dataset until nothing is left, or a batch makes no progress. */
    void compactDatasets() {
        checkedInputs.keySet().retainAll(leadership.getCatalog().datasets().keySet());
        backoffs.keySet().removeIf(name -> !leadership.getCatalog().blobs().containsKey(name));
        for (String name : leadership.getCatalog().datasets().keySet()) {
            Tasks.tryAction("Compacting " + name, () -> {
                dropSupersededFiles(name);
                for (boolean hasProgress = true; hasProgress && leadership.isCurrent(); ) {
                    hasProgress = recoverChunks(name)
                            || (isDecided(name) && (splitBatch(name) || compactBatch(name) || mergeBatch(name)));
                }
            });
        }
    }

    /** A new chunk would hide the orphaned successor of the old one, which can be the only file with a correction. */
    private boolean isDecided(String name) {
        Catalog catalog = leadership.getRecoveredCatalog();
        return new LostEdits(catalog).isReadable(catalog, name);
    }

    private void dropSupersededFiles(String name) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.requireDataset(name);
        if (!dataset.input().supersededFiles().isEmpty()
                && new InputReaders(catalog, dataset).listRunningBuilds().isEmpty()) {
            leadership.commitCommand(new MergeCommands.DropSupersededFiles(name));
        }
    }

    /** Splits oversized chunks without applying an edit, so no retained version prevents it. See {@link ColumnSizes}. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of a catalog keep their identity.
    private boolean splitBatch(String name) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.requireDataset(name);
        if (checkedInputs.get(name) == dataset.input()
                || !ColumnSizes.canSplitChunks(catalog)
                || new InputReaders(catalog, dataset).forbidsReplacement()) {
            return false;
        }
        List<ChunkReplacer.Task> tasks = dataset.input().files().stream()
                .flatMap(file -> file.chunks().stream())
                .filter(chunk -> needsSplit(catalog, chunk, dataset.dimension()))
                .limit(MAX_BATCH_SPLIT_COUNT)
                .map(chunk -> new InputReaders.ErasableChunk(chunk, SnapshotKey.NO_EDIT))
                .map(unedited ->
                        new ChunkReplacer.Task(unedited, List.of(ChunkRewriter.Source.fromChunk(catalog, unedited))))
                .toList();
        if (tasks.isEmpty() && backoffs.isEmpty()) {
            checkedInputs.put(name, dataset.input());
        }
        return replacer.replaceChunks(dataset, tasks, false);
    }

    /** An unreadable edit file delays only the chunks that need it. */
    private boolean needsSplit(Catalog catalog, Chunk chunk, int dimension) {
        try {
            return chunk.hasValues() && isDue(chunk) && sizes.isOversized(catalog, chunk, dimension);
        } catch (ApiException _) {
            delayRetry(chunk);
            return false;
        }
    }

    private boolean mergeBatch(String name) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.requireDataset(name);
        return regrouper.mergeFiles(
                dataset,
                new MergePlanner(catalog, dataset, node.settings())
                        .planMerges(this::isDue).stream()
                                .limit(Math.min(
                                        MAX_BATCH_MERGE_COUNT,
                                        catalog.listWorkers().size()))
                                .toList(),
                files -> files.forEach(file -> file.chunks().forEach(this::delayRetry)));
    }

    private boolean recoverChunks(String name) {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Dataset dataset = catalog.requireDataset(name);
        List<Chunk> lostChunks = streamLostChunks(health, dataset)
                .filter(this::isDue)
                .limit(ChunkReplacer.countBatchChunks(catalog))
                .toList();
        lostChunks.forEach(this::delayRetry);
        return !lostChunks.isEmpty()
                && replacer.replaceChunks(
                        dataset,
                        recovery.confirmLosses(
                                recovery.planTasks(catalog, dataset, lostChunks).toList()),
                        true);
    }

    /** Returns whether a lost chunk of dataset {@code name} will be recovered from the orphaned files. Any thread may call this. */
    boolean isRecovering(String name) {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Dataset dataset = health.getCatalog().requireDataset(name);
        List<Chunk> lostChunks = streamLostChunks(health, dataset).toList();
        try {
            return !lostChunks.isEmpty()
                    && recovery.planTasks(health.getCatalog(), dataset, lostChunks)
                            .findFirst()
                            .isPresent();
        } catch (ApiException _) {
            return false;
        }
    }

    private boolean compactBatch(String name) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.requireDataset(name);
        if (dataset.input().edits().edits().stream().allMatch(edit -> edit.releaseId() != null)) {
            return false;
        }
        InputReaders readers = new InputReaders(catalog, dataset);
        return !readers.forbidsReplacement()
                && replacer.replaceChunks(
                        dataset,
                        readers.listErasableChunks().stream()
                                .filter(erasable -> isDue(erasable.chunk()))
                                .limit(ChunkReplacer.countBatchChunks(catalog))
                                .map(erasable -> new ChunkReplacer.Task(
                                        erasable,
                                        erasable.countKeptRows() == 0
                                                ? List.of()
                                                : List.of(ChunkRewriter.Source.fromChunk(catalog, erasable))))
                                .toList(),
                        false);
    }

    /** Returns the chunks that the row files cannot restore, or whose column file is lost. */
    private Stream<Chunk> streamLostChunks(ReplicaHealth health, Dataset dataset) {
        Catalog catalog = health.getCatalog();
        return catalog.findEpoch().clusterId() == null
                ? Stream.of()
                : dataset.input().files().stream()
                        .flatMap(file -> file.chunks().stream())
                        .filter(chunk -> isUnrestorable.test(chunk.blobName())
                                || (chunk.labelBlobName() != null
                                        && health.isLost(catalog.requireBlob(chunk.labelBlobName()))));
    }

    private boolean isDue(Chunk chunk) {
        Backoff backoff = backoffs.get(chunk.blobName());
        return backoff == null || backoff.hasExpired();
    }

    private void delayRetry(Chunk chunk) {
        backoffs.computeIfAbsent(chunk.blobName(), _ -> new Backoff(node.scheduler(), MAX_RETRY_DELAY))
                .startDelay();
    }
}
