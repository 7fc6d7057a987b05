package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.core.shard.Manifest;

/** The {@link SourcePlan}s of one build on one node, and the readers of their partitions. The methods can block. Thread-safe. */
public final class RowSources {
    /** What one core reads from its chunks and routes beside other work; see journal/row-file-sources.md. */
    private static final double SCAN_BYTES_PER_SECOND = 128e6;

    private final SourceFiles files;
    private final NodeContext node;
    private final SourceInput input;
    private final SourcePlan chunkPlan;
    private final HolderReporter reporter;
    private final Duration scanDuration;
    private final Memoizer<Boolean, SourceVersion> version = new Memoizer<>();
    private final Memoizer<Boolean, LiveChunks> liveChunks = new Memoizer<>();
    private final Memoizer<Integer, SourcePlan> plansByGeneration = new Memoizer<>();
    private final Memoizer<Integer, LostRowSelector> selectorsByGeneration = new Memoizer<>();
    private final Memoizer<Integer, RowFileReader> readersByIndex = new Memoizer<>();

    public RowSources(SourceFiles files, SourceInput input) {
        this.files = files;
        this.node = files.node();
        this.input = input;
        chunkPlan = new SourcePlan(input.partitions());
        reporter = new HolderReporter(node, input.buildId());
        long coreCount = node.getCatalog().members().values().stream()
                .filter(Member::acceptsData)
                .mapToLong(member -> Math.max(1, member.taskSlotCount() - 1))
                .sum();
        double byteCount =
                (double) chunkPlan.countMaxRows(chunkPlan.listPartitionIndexes()) * input.dimension() * Float.BYTES;
        scanDuration = Duration.ofNanos((long) (1e9 * byteCount / SCAN_BYTES_PER_SECOND / Math.max(1, coreCount)));
    }

    /** Returns an estimate of the time in which the workers read one replica of all chunks, as each replacement of row files does. */
    public Duration getScanDuration() {
        return scanDuration;
    }

    NodeContext getNode() {
        return node;
    }

    HolderReporter getReporter() {
        return reporter;
    }

    /** Returns the plan of {@code generation}, which this node's catalog must have reached. */
    public SourcePlan getPlan(int generation) {
        return generation == BuildSources.NO_GENERATION
                ? chunkPlan
                : plansByGeneration.getValue(generation, () -> createPlan(generation));
    }

    /** Returns the reader of a partition of the plan of {@code generation}. */
    public PartitionReader openPartition(int generation, int index) {
        SourcePlan plan = getPlan(generation);
        if (plan.isClustered(index)) {
            return readersByIndex.getValue(index, () -> createRowFileReader(plan, index));
        }
        Partition slice = input.partitions().get(plan.getChunkSliceIndex(index));
        int lossGeneration = plan.getLossGeneration(index);
        if (lossGeneration == BuildSources.NO_GENERATION) {
            return new ChunkSliceReader(files, input, slice, null);
        }
        Manifest manifest = plan.getVersion().manifest();
        return new ChunkSliceReader(
                files,
                input,
                slice,
                selectorsByGeneration.getValue(
                        lossGeneration,
                        () -> new LostRowSelector(
                                manifest.getUpperTree(), manifest.getPlan(), plan.getLoss(lossGeneration))));
    }

    /** Returns whether a row has a label or an attribute. */
    public boolean hasPayloads() {
        return !input.columns().isEmpty();
    }

    /** Returns the size of the corrected payloads of a slice of a chunk, on any node. */
    public long estimateChunkPayloadBytes(int sliceIndex) {
        return new ChunkSliceReader(files, input, input.partitions().get(sliceIndex), null)
                .measurePayloads()
                .totalBytes();
    }

    /** Returns the latest generation in {@code catalog}, in which the build must have sources. */
    public int findGeneration(Catalog catalog) {
        return requireSources(catalog).findGeneration();
    }

    /** Returns whether {@code catalog} marks the row file of one of the partitions {@code indexes} of {@code generation} as lost. */
    public boolean hasLostRowFile(Catalog catalog, int generation, List<Integer> indexes) {
        if (generation == BuildSources.NO_GENERATION || findGeneration(catalog) == generation) {
            return false;
        }
        SourcePlan plan = getPlan(generation);
        BitSet lostShards = requireSources(catalog).findLostShards(findGeneration(catalog));
        return indexes.stream()
                .anyMatch(index -> plan.isClustered(index)
                        && lostShards.get(plan.getRowFileSlice(index).shardIndex()));
    }

    /** Throws if this node's catalog has a later generation than {@code generation}. */
    public void checkCurrent(int generation) {
        if (generation != BuildSources.NO_GENERATION && findGeneration(node.getCatalog()) > generation) {
            throw createReplacementError();
        }
    }

    void checkActive() {
        if (!node.getCatalog().isOwnerActive(input.buildId())) {
            throw new ApiException(ErrorCode.CONFLICT, "build " + input.buildId() + " has ended");
        }
    }

    /** Returns whether the leader has marked this node as slow or replaced all its row files. The delays of its calls are then no evidence. */
    boolean isLocalNodeAtFault() {
        return node.catalogClient().isSlow(node.getName())
                || getPlan(findGeneration(node.getCatalog())).isReplacedHolder(node.getName());
    }

    /** Returns the error that ends the work of an earlier generation. */
    public ApiException createReplacementError() {
        return new ApiException(
                ErrorCode.UNAVAILABLE, "build " + input.buildId() + " replaces lost row files by the input chunks");
    }

    private SourcePlan createPlan(int generation) {
        BuildSources sources = requireSources(node.getCatalog());
        if (sources.findLostShards(generation).cardinality()
                == sources.holders().size()) {
            return chunkPlan;
        }
        SourcePlan plan = new SourcePlan(
                input.partitions(), version.getValue(true, () -> loadVersion(sources)), sources, generation);
        return plan.isMostlyLost() ? chunkPlan : plan;
    }

    private SourceVersion loadVersion(BuildSources sources) {
        Manifest manifest;
        try {
            manifest = files.manifests().loadManifest(sources.manifest()).manifest();
        } catch (ApiException error) {
            reporter.reportUnreadableShards(sources.listUsedShards(_ -> true));
            throw error;
        }
        return SourceVersion.create(node.getCatalog(), input, sources.version(), manifest);
    }

    private RowFileReader createRowFileReader(SourcePlan plan, int index) {
        LiveChunks chunks = liveChunks.getValue(true, () -> {
            List<Chunk> inputChunks = node.getCatalog().getInput(input.buildId());
            return new LiveChunks(inputChunks, files.edits().loadLiveRows(inputChunks));
        });
        RowFileSlice slice = plan.getRowFileSlice(index);
        return new RowFileReader(
                files, input, plan.getVersion(), slice, chunks, () -> reportUnreadableFiles(plan, slice.shardIndex()));
    }

    /** Each generation scans the chunks, so one report names all files that this worker is known to lack. */
    private void reportUnreadableFiles(SourcePlan plan, int failedShardIndex) {
        reporter.reportUnreadableShards(plan.listShards(node.getName()::equals).stream()
                .filter(shardIndex -> shardIndex == failedShardIndex
                        || !files.store().isIntact(plan.getVersion().key().getRowsName(shardIndex)))
                .toList());
    }

    private BuildSources requireSources(Catalog catalog) {
        BuildSources sources = catalog.requireBuild(input.buildId()).sources();
        if (sources == null) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "build " + input.buildId() + " has no sources in the catalog of " + node.getName());
        }
        return sources;
    }
}
