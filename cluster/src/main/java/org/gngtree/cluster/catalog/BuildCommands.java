package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.rows.RowFileFormat;
import org.jspecify.annotations.Nullable;

/** The commands that move a build through its life cycle. */
public final class BuildCommands {
    private static final int MAX_PARTITION_COUNT = 100_000;

    /** One task holds several copies of a leaf, and a leaf cannot be divided among tasks. */
    private static final int MAX_LEAF_BYTES = 32 << 20;

    private BuildCommands() {}

    /** Throws if a parameter of {@code request} is out of range. */
    public static void checkRequest(BuildRequest request) {
        if (request.leafSize() != null) {
            Arguments.checkRange("leaf_size", request.leafSize(), 1, TreeParameters.MAX_LEAF_SIZE);
        }
        if (request.partitions() != null) {
            Arguments.checkRange("partitions", request.partitions(), 1, MAX_PARTITION_COUNT);
        }
    }

    /** Throws if a leaf of {@code leafSize} rows of {@code dataset} would be too large for a worker's memory. */
    static void checkLeafSize(Dataset dataset, int leafSize) {
        int maxLeafSize = MAX_LEAF_BYTES / (dataset.dimension() * Float.BYTES);
        if (leafSize > maxLeafSize) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "leaf_size must be at most " + maxLeafSize + " for dimension " + dataset.dimension() + ", got "
                            + leafSize);
        }
    }

    static Build requireActiveBuild(CatalogEditor editor, long buildId) {
        Build build = editor.getBase().requireBuild(buildId);
        if (build.state().isFinal()) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "build " + buildId + " is already " + build.progress().phase());
        }
        return build;
    }

    /** Queues a build of the dataset's present rows and returns its id. See {@link Version} for {@code provisional}. */
    public record SubmitBuild(
            String key,
            String dataset,
            long seed,
            int leafSize,
            int partitionCount,
            ExecutionPlan plan,
            long submitEpochMillis,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable Boolean provisional)
            implements Command {
        /** Fills in the defaults of a checked {@code request}. */
        public static SubmitBuild fromRequest(
                String key, String dataset, BuildRequest request, long submitEpochMillis) {
            return new SubmitBuild(
                    key,
                    dataset,
                    Objects.requireNonNullElse(request.seed(), BuildRequest.DEFAULT_SEED),
                    Objects.requireNonNullElse(request.leafSize(), BuildRequest.DEFAULT_LEAF_SIZE),
                    Objects.requireNonNullElse(request.partitions(), 0),
                    Objects.requireNonNullElse(request.plan(), ExecutionPlan.DEFAULT),
                    submitEpochMillis,
                    null);
        }

        /** Returns the submission of a build with the parameters of {@code build}. No key of a client has a control character. */
        public static SubmitBuild fromBuild(Build build) {
            Build.Specification specification = build.specification();
            return new SubmitBuild(
                    "\0successor-" + build.id(),
                    specification.dataset(),
                    specification.seed(),
                    specification.leafSize(),
                    specification.partitionCount(),
                    specification.plan(),
                    specification.submitEpochMillis(),
                    specification.provisional());
        }

        public SubmitBuild markProvisional() {
            return new SubmitBuild(key, dataset, seed, leafSize, partitionCount, plan, submitEpochMillis, true);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            String parameters = "a build with seed " + seed + ", leaf_size " + leafSize
                    + (partitionCount == 0 ? "" : ", partitions " + partitionCount);
            return editor.applyOnce("build/" + dataset + "/" + key, parameters, () -> queueBuild(editor));
        }

        /** Queues the build under {@code key} itself, which no key of a client can equal. */
        long applyWithInternalKey(CatalogEditor editor) {
            return editor.applyOnce(key, "a build", () -> queueBuild(editor));
        }

        private long queueBuild(CatalogEditor editor) {
            Dataset current = editor.getBase().requireDataset(dataset);
            checkLeafSize(current, leafSize);
            DatasetInput input = current.input();
            Build.Specification specification = new Build.Specification(
                    dataset,
                    seed,
                    leafSize,
                    partitionCount,
                    plan,
                    input.hasLabels(),
                    input.countRows(),
                    submitEpochMillis,
                    editor.findDatasetRevision(dataset),
                    provisional);
            Build.Progress progress = new Build.Progress(0, BuildPhase.QUEUED.getName(), null, Map.of());
            long id = editor.allocateId();
            editor.putBuild(new Build(
                    id, specification, BuildState.QUEUED, 0, null, null, null, null, progress, null, null, null, null));
            return id;
        }
    }

    /** Starts a queued build. A later leader keeps the first values. */
    public record StartBuild(
            long buildId,
            long subtreeRowLimit,
            @Nullable Long contentHash,
            @Nullable RowFileFormat rowFileFormat,
            @Nullable Integer featureLevel,
            @Nullable TrainingVariant trainingVariant)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Build build = requireActiveBuild(editor, buildId);
            if (build.state() == BuildState.QUEUED) {
                editor.putBuild(
                        build.withStart(subtreeRowLimit, contentHash, rowFileFormat, featureLevel, trainingVariant));
            }
            return 0;
        }
    }

    /** Queues an unpublished build again without its {@link ShardLayout}, so that {@link StartBuild} gives it another {@link BuildKey}. */
    @SinceLevel(FeatureLevels.LEVEL_2)
    public record RequeueBuild(long buildId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Build build = editor.getBase().requireBuild(buildId);
            if (build.canRestart()) {
                editor.removeShardLayout(buildId);
                editor.putBuild(build.withoutStart());
            }
            return 0;
        }
    }

    /** Records progress, which never goes backwards. */
    public record ReportProgress(long buildId, Build.Progress progress) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Build build = requireActiveBuild(editor, buildId);
            editor.putBuild(build.withProgress(build.progress().advanceTo(progress)));
            return 0;
        }
    }

    /** Records a checkpoint unless a deeper one exists. */
    public record SaveCheckpoint(long buildId, Build.Checkpoint checkpoint) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Build build = requireActiveBuild(editor, buildId);
            Build.Checkpoint previous = build.checkpoint();
            if (previous == null || previous.levelCount() <= checkpoint.levelCount()) {
                editor.putBuild(build.withCheckpoint(checkpoint));
            }
            return 0;
        }
    }

    /** The atomic commit: adds the version with all its files, and retires the oldest version beyond retention. */
    public record PublishVersion(long buildId, String treeDigest, Blob manifest, List<Blob> shards) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Build build = requireActiveBuild(editor, buildId);
            if (build.version() == null) {
                Dataset dataset = editor.getBase()
                        .requireDataset(build.specification().dataset())
                        .appendVersion(
                                editor.getBase().computeNumberFloor(),
                                buildId,
                                shards.size(),
                                treeDigest,
                                build.specification().provisional());
                editor.putBlob(manifest);
                shards.forEach(editor::putBlob);
                editor.putDataset(dataset);
                editor.putBuild(build.withVersion(dataset.versions().getLast()));
            }
            return 0;
        }
    }

    /** Makes a build final. It becomes committed if and only if it has published its version. */
    public record FinishBuild(long buildId, BuildState state, Build.Outcome outcome) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            if (editor.getBase().requireBuild(buildId).state() == state) {
                return 0;
            }
            Build build = requireActiveBuild(editor, buildId);
            if ((build.version() != null) != (state == BuildState.COMMITTED)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "build " + buildId + " has " + (build.version() == null ? "not" : "already")
                                + " published its version");
            }
            editor.putBuild(build.withOutcome(state, outcome));
            editor.collectRemovedFiles(build.specification().dataset());
            return 0;
        }
    }
}
