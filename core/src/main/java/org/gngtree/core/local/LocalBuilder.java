package org.gngtree.core.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.gngtree.core.attributes.AttributeRowSource;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.frames.FrameEncoder;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.UpperTree;

/**
 * Builds an index in one process, with the upper tree, shard plan and file formats of a cluster build. The tree digest
 * therefore equals that of any cluster build of the same rows and parameters.
 */
public final class LocalBuilder {
    private static final double NANOS_PER_SECOND = 1e9;

    private final UpperTree tree;
    private final ShardPlan plan;
    private final ShardRowStore store;
    private final Path directory;
    private final ColumnEncoder columnEncoder;

    private LocalBuilder(
            UpperTree tree, long shardRowCount, Path directory, ThreadBuffers buffers, ColumnEncoder columnEncoder) {
        this.columnEncoder = columnEncoder;
        this.tree = tree;
        this.plan = ShardPlan.pack(tree, shardRowCount);
        this.store = new ShardRowStore(tree, plan, directory, buffers);
        this.directory = directory;
    }

    /** Builds an index without metadata files. */
    public static LocalBuildResult build(
            RowSource source, TreeParameters parameters, Path outputDirectory, int threadCount, long memoryBytes)
            throws IOException {
        return build(source, parameters, outputDirectory, threadCount, memoryBytes, Map.of());
    }

    /**
     * Builds the index of {@code source}. It appears in {@code outputDirectory} completely or not at all.
     *
     * @param outputDirectory must be absent or empty
     * @param memoryBytes the heap that the build may use; larger input is read once per pass and spilled to disk
     * @param metadataFiles the contents, by file name, of further files that must appear together with the index
     */
    public static LocalBuildResult build(
            RowSource source,
            TreeParameters parameters,
            Path outputDirectory,
            int threadCount,
            long memoryBytes,
            Map<String, byte[]> metadataFiles)
            throws IOException {
        if (threadCount < 1) {
            throw new IllegalArgumentException("thread count must be at least 1, got " + threadCount);
        }
        long rowCount = source.getRowCount();
        BuildLimits limits = BuildLimits.compute(
                rowCount,
                source.getDimension(),
                AttributeRowSource.estimateColumnBytesPerRow(source),
                parameters,
                threadCount,
                memoryBytes);
        try (StagingDirectory staging = new StagingDirectory(outputDirectory);
                TaskPool syncPool = new TaskPool(Executors.newFixedThreadPool(threadCount));
                TaskPool pool = new TaskPool(Executors.newFixedThreadPool(threadCount))) {
            Kernels.warmUp();
            if (rowCount >= BuildWarmUp.MIN_ENCODED_ROW_COUNT) {
                BuildWarmUp.encodeRandomRows();
            }
            long startNanos = System.nanoTime();
            InputScanner input = new InputScanner(source, limits, pool);
            UpperTree root = UpperTree.createRoot(
                    parameters,
                    source.getDimension(),
                    rowCount,
                    source.getFirstId(),
                    source.getLastId(),
                    limits.subtreeRowLimit());
            ThreadBuffers buffers = new ThreadBuffers(source.getDimension());
            UpperTree tree = new UpperTreeBuilder(input, pool, limits).growTree(root);
            LocalBuilder builder = new LocalBuilder(
                    tree,
                    limits.shardRowCount(),
                    staging.getPath(),
                    buffers,
                    new FrameEncoder(AttributeRowSource.listColumns(source)));
            builder.store.addInput(input, pool);
            long shardStartNanos = System.nanoTime();
            long upperNanos = shardStartNanos - startNanos - input.getReadNanos() - builder.store.getSpillNanos();
            List<ShardResult> shards =
                    pool.mapAll(builder.store.getShards(), shard -> builder.buildShard(shard, syncPool));
            double shardNanos = (System.nanoTime() - shardStartNanos) * computeConstructionShare(shards);
            TaskPool.awaitAll(shards.stream().map(ShardResult::sync).toList());
            Manifest manifest = builder.writeManifest(limits.shardRowCount(), shards);
            for (Map.Entry<String, byte[]> file : metadataFiles.entrySet()) {
                DurableFiles.writeFile(staging.getPath().resolve(file.getKey()), file.getValue());
            }
            staging.publish();
            return new LocalBuildResult(
                    manifest.getTreeDigest(),
                    rowCount,
                    manifest.getLeafCount(),
                    shards.stream().mapToDouble(ShardResult::squaredError).sum() / Math.max(1, rowCount),
                    (upperNanos + shardNanos) / NANOS_PER_SECOND);
        }
    }

    private ShardResult buildShard(int shard, TaskPool syncPool) throws IOException {
        long startNanos = System.nanoTime();
        List<Subtree> subtrees = store.buildSubtrees(shard);
        long constructionNanos = System.nanoTime() - startNanos;
        SquaredErrorSum squaredError = new SquaredErrorSum(subtrees, tree.getDimension());
        LocalShard files = new LocalShard(directory, shard);
        ShardSummary summary = files.writeWithoutSync(
                ShardContent.create(IndexFormat.RELOCATABLE, subtrees, columnEncoder), squaredError);
        Future<Boolean> sync = syncPool.startTask(() -> {
            files.syncFiles();
            return true;
        });
        return new ShardResult(summary, sync, squaredError.getSum(), constructionNanos, System.nanoTime() - startNanos);
    }

    /** Threads construct and write shards concurrently, so the wall time is divided in the ratio of their own times. */
    private static double computeConstructionShare(List<ShardResult> shards) {
        double constructionNanos =
                shards.stream().mapToLong(ShardResult::constructionNanos).sum();
        return constructionNanos
                / Math.max(1, shards.stream().mapToLong(ShardResult::totalNanos).sum());
    }

    private Manifest writeManifest(long shardRowCount, List<ShardResult> shards) throws IOException {
        Manifest manifest = Manifest.create(
                tree, shardRowCount, shards.stream().map(ShardResult::summary).toList());
        DurableFiles.writeFile(LocalIndex.getManifestPath(directory), manifest.toBytes());
        return manifest;
    }

    private record ShardResult(
            ShardSummary summary, Future<Boolean> sync, double squaredError, long constructionNanos, long totalNanos) {}
}
