package org.gngtree.cluster.erasure;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.ErasureCommands;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.MergeCommands;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Backoff;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the chunks whose deleted rows or old values nothing reads any longer, and the lost chunks that a compaction before a recovery has replaced.
 * It also has small files merged. Runs on the leader, on one thread. See journal/erasure.md.
 */
final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

    /** Keeps a batch far below the idle timeout of its import and the size limit of a command. */
    private static final int BATCH_CHUNKS_PER_WORKER = 8;

    private static final int MAX_BATCH_CHUNK_COUNT = 1024;
    private static final int MAX_BATCH_MERGE_COUNT = 16;
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(2);

    private final NodeContext node;
    private final Leadership leadership;
    private final ChunkRecovery recovery;
    private final FileRegrouper regrouper;

    /** The chunks whose last attempt has failed. */
    private final Map<String, Backoff> backoffs = new ConcurrentHashMap<>();

    Compactor(NodeContext node, Leadership leadership, ChunkRecovery recovery) {
        this.node = node;
        this.leadership = leadership;
        this.recovery = recovery;
        this.regrouper = new FileRegrouper(node);
    }

    /** Compacts each dataset until nothing is left, or a batch makes no progress. */
    void compactDatasets() {
        backoffs.keySet().removeIf(name -> !leadership.getCatalog().blobs().containsKey(name));
        for (String name : leadership.getCatalog().datasets().keySet()) {
            Tasks.tryAction("Compacting " + name, () -> {
                dropSupersededFiles(name);
                for (boolean hasProgress = true; hasProgress && leadership.isCurrent(); ) {
                    hasProgress = recoverChunks(name) || compactBatch(name) || mergeBatch(name);
                }
            });
        }
    }

    private void dropSupersededFiles(String name) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.requireDataset(name);
        if (!dataset.input().supersededFiles().isEmpty()
                && new InputReaders(catalog, dataset).listRunningBuilds().isEmpty()) {
            leadership.commitCommand(new MergeCommands.DropSupersededFiles(name));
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
        List<Chunk> lostChunks = recovery.listLostChunks(health, dataset).stream()
                .filter(this::isDue)
                .limit(countBatchChunks(catalog))
                .toList();
        lostChunks.forEach(this::delayRetry);
        return !lostChunks.isEmpty() && replaceChunks(dataset, recovery.planTasks(catalog, dataset, lostChunks), true);
    }

    private boolean compactBatch(String name) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.requireDataset(name);
        if (dataset.input().edits().edits().stream().allMatch(edit -> edit.releaseId() != null)) {
            return false;
        }
        InputReaders readers = new InputReaders(catalog, dataset);
        return !readers.forbidsReplacement()
                && replaceChunks(
                        dataset,
                        readers.listErasableChunks().stream()
                                .filter(erasable -> isDue(erasable.chunk()))
                                .limit(countBatchChunks(catalog))
                                .map(erasable -> new Task(
                                        erasable,
                                        erasable.countKeptRows() == 0
                                                ? List.of()
                                                : List.of(ChunkRewriter.Source.fromChunk(catalog, erasable)),
                                        SnapshotKey.NO_EDIT))
                                .toList(),
                        false);
    }

    /** Returns whether a chunk was replaced. */
    private boolean replaceChunks(Dataset dataset, List<Task> tasks, boolean recoversChunks) {
        if (tasks.isEmpty()) {
            return false;
        }
        long ownerId = leadership.commitCommand(
                EditCommands.createOwner(dataset, node.scheduler().getRandomLong()));
        Catalog catalog = leadership.getCatalog();
        List<Optional<ErasureCommands.Replacement>> results = node.tasks()
                .mapParallel(
                        IntStream.range(0, tasks.size()).boxed().toList(),
                        Math.max(1, catalog.listWorkers().size()),
                        index -> tryRewriteChunk(catalog, dataset, ownerId, index, tasks.get(index)));
        IntStream.range(0, tasks.size())
                .filter(index -> results.get(index).isEmpty())
                .forEach(index -> delayRetry(tasks.get(index).erasable.chunk()));
        try {
            return leadership.commitCommand(new ErasureCommands.ReplaceChunks(
                            ownerId,
                            dataset.name(),
                            results.stream().flatMap(Optional::stream).toList(),
                            recoversChunks,
                            tasks.stream().mapToLong(Task::foldedRevision).max().orElseThrow()))
                    > 0;
        } catch (ApiException error) {
            leadership.commitCommand(new ImportCommands.AbortImport(ownerId));
            throw error;
        }
    }

    private Optional<ErasureCommands.Replacement> tryRewriteChunk(
            Catalog catalog, Dataset dataset, long ownerId, int index, Task task) {
        Chunk chunk = task.erasable.chunk();
        var request = new ChunkRewriter.Request(
                ownerId,
                index,
                catalog.computeDatasetKey(dataset.name()),
                task.erasable,
                task.sources,
                dataset.input().listFileBoundaries(chunk));
        try {
            ChunkRewriter.Result result = ChunkRewriter.requestRewrite(node, request);
            return Optional.of(
                    new ErasureCommands.Replacement(chunk, result.chunk(), result.blobs(), result.rowCounts()));
        } catch (ApiException error) {
            LOG.warn("Compacting chunk {} failed: {}", task.erasable.chunk().blobName(), error.getMessage());
            return Optional.empty();
        }
    }

    private static int countBatchChunks(Catalog catalog) {
        return Math.min(
                MAX_BATCH_CHUNK_COUNT,
                BATCH_CHUNKS_PER_WORKER * catalog.listWorkers().size());
    }

    private boolean isDue(Chunk chunk) {
        Backoff backoff = backoffs.get(chunk.blobName());
        return backoff == null || backoff.hasExpired();
    }

    private void delayRetry(Chunk chunk) {
        backoffs.computeIfAbsent(chunk.blobName(), _ -> new Backoff(node.scheduler(), MAX_RETRY_DELAY))
                .startDelay();
    }

    /** {@code sources} is empty if no row remains. See {@link ErasureCommands.ReplaceChunks} for {@code foldedRevision}. */
    record Task(InputReaders.ErasableChunk erasable, List<ChunkRewriter.Source> sources, long foldedRevision) {}
}
