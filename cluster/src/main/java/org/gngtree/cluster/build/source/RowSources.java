package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.shard.Manifest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link SourcePlan}s of one build on one node, and the readers of their partitions. The methods can block. Thread-safe. */
public final class RowSources {
    private static final Logger LOG = LoggerFactory.getLogger(RowSources.class);

    private final SourceFiles files;
    private final NodeContext node;
    private final SourceInput input;
    private final SourcePlan chunkPlan;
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
        if (!plan.isReplacement(index)) {
            return new ChunkSliceReader(files, input, slice, null);
        }
        // A later generation scans the same chunks again, and would wait for this scan.
        checkCurrent(generation);
        Manifest manifest = plan.getVersion().manifest();
        return new ChunkSliceReader(
                files,
                input,
                slice,
                selectorsByGeneration.getValue(
                        generation,
                        () -> new LostRowSelector(manifest.getUpperTree(), manifest.getPlan(), plan.getLostShards())));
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

    /**
     * Has the chunks supply the rows of the clustered partitions {@code indexes}, and returns the error that ends their reads. Unless
     * their holder has reported them itself, it is at fault, and all its row files are replaced.
     */
    public ApiException replacePartitions(int generation, List<Integer> indexes) {
        SourcePlan plan = getPlan(generation);
        BuildSources sources = requireSources(node.catalogClient().readLatest());
        BitSet lostShards = sources.findLostShards(sources.findGeneration());
        Set<String> holders = indexes.stream()
                .filter(index -> !lostShards.get(plan.getRowFileSlice(index).shardIndex()))
                .map(plan::getHolder)
                .collect(Collectors.toCollection(TreeSet::new));
        replaceShards(
                plan.listShards(holders::contains), "a call from " + node.getName() + " to " + holders + " has failed");
        return createReplacementError();
    }

    /** Returns whether the sources in {@code catalog} may lose the row files of the live {@code holder}, whose call is late by {@code delay}. */
    public boolean mayReplaceLateHolder(Catalog catalog, String holder, Duration delay) {
        return ReplacementPolicy.allowsReplacement(
                requireSources(catalog),
                node.catalogClient()::hasHeartbeatTimedOut,
                node.catalogClient().isSlow(holder),
                delay);
    }

    /**
     * Has the chunks supply the rows of {@code holder}, and returns the error that ends their reads. Nothing is replaced if the build has
     * left the generation of {@code catalog}, so concurrent callers cannot exceed the limit of {@link #mayReplaceLateHolder}.
     */
    public ApiException replaceLateHolder(Catalog catalog, String holder) {
        int generation = findGeneration(catalog);
        replaceShards(
                getPlan(generation).listShards(holder::equals),
                generation,
                "a call from " + node.getName() + " to " + holder + " is overdue in generation " + generation);
        return createReplacementError();
    }

    /** Starts a generation without the row files of {@code shardIndexes}. If that fails, their next read repeats it. */
    void replaceShards(List<Integer> shardIndexes, String reason) {
        replaceShards(shardIndexes, null, reason);
    }

    private void replaceShards(List<Integer> shardIndexes, @Nullable Integer expectedGeneration, String reason) {
        if (shardIndexes.isEmpty()) {
            return;
        }
        Tasks.tryAction("Replacing row files", () -> {
            BuildSources sources = requireSources(node.getCatalog());
            if (!shardIndexes.stream().allMatch(sources.findLostShards(sources.findGeneration())::get)) {
                LOG.info(
                        "Build {} replaces {} row files by the input chunks: {}",
                        input.buildId(),
                        shardIndexes.size(),
                        reason);
                node.catalogClient()
                        .submitCommand(
                                new BuildSources.ReplaceRowFiles(input.buildId(), shardIndexes, expectedGeneration));
            }
        });
    }

    private ApiException createReplacementError() {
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
            replaceShards(IntStream.range(0, sources.holders().size()).boxed().toList(), error.toString());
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
                files, input, plan.getVersion(), slice, chunks, () -> replaceUnreadableFiles(plan, slice.shardIndex()));
    }

    /** Each generation scans the chunks, so one report names all files that this worker is known to lack. */
    private void replaceUnreadableFiles(SourcePlan plan, int failedShardIndex) {
        replaceShards(
                plan.listShards(node.getName()::equals).stream()
                        .filter(shardIndex -> shardIndex == failedShardIndex
                                || !files.store()
                                        .isIntact(plan.getVersion().key().getRowsName(shardIndex)))
                        .toList(),
                node.getName() + " cannot read " + plan.getVersion().key().getRowsName(failedShardIndex));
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
