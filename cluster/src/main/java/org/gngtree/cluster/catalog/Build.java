package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.shard.IndexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A build from its submission on.
 *
 * @param subtreeRowLimit fixed when the build starts, so that every leader derives the same shards; 0 while queued
 * @param contentHash see {@link BuildKey}; null while queued
 * @param rowFileFormat fixed when the build starts, so that a rewritten row file has the original's bytes; null while
 *     queued, and for a build that a release before 0.4.0 started
 * @param featureLevel the active level when the build started. It selects the formats of all its files and task outputs, also
 *     after an upgrade is finalized, so that a repeated task writes the same bytes. Null while queued, and up to catalog format 5
 * @param trainingVariant fixed when the build starts; null while queued, and up to catalog format 5
 * @param checkpoint the newest stored upper tree
 * @param version set by the entry that publishes the tree; the build is reported as committed once nodes serve it
 * @param sources null if the build reads only chunks, or is final
 */
public record Build(
        long id,
        Specification specification,
        BuildState state,
        long subtreeRowLimit,
        @Nullable Long contentHash,
        @Nullable RowFileFormat rowFileFormat,
        @Nullable Integer featureLevel,
        @Nullable TrainingVariant trainingVariant,
        Progress progress,
        @Nullable Checkpoint checkpoint,
        @Nullable Version version,
        @Nullable Outcome outcome,
        @Nullable BuildSources sources) {

    /** The highest progress of a build that is not committed. */
    private static final double MAX_UNCOMMITTED_PROGRESS = 0.999;

    @JsonIgnore
    public boolean isProgressing() {
        return state == BuildState.RUNNING && progress.waitingReason() == null;
    }

    public RowFileFormat resolveRowFileFormat() {
        return Objects.requireNonNullElse(rowFileFormat, RowFileFormat.WITHOUT_IDS);
    }

    public IndexFormat resolveIndexFormat() {
        if (featureLevel == null) {
            return IndexFormat.MONOLITHIC;
        }
        boolean hasAxisErrors = featureLevel >= FeatureLevels.LEVEL_2
                && specification.plan.withoutDefaults().standbyFilter() == null;
        return hasAxisErrors ? IndexFormat.AXIS_ERRORS : IndexFormat.RELOCATABLE;
    }

    public TreeParameters resolveTreeParameters() {
        return new TreeParameters(
                specification.seed,
                specification.leafSize,
                Objects.requireNonNullElse(trainingVariant, TrainingVariant.BATCHED));
    }

    Build withStart(
            long limit,
            @Nullable Long hash,
            @Nullable RowFileFormat format,
            @Nullable Integer level,
            @Nullable TrainingVariant variant) {
        return new Build(
                id,
                specification,
                BuildState.RUNNING,
                limit,
                hash,
                format,
                level,
                variant,
                progress,
                checkpoint,
                version,
                outcome,
                sources);
    }

    /** A build of a release before 0.5.0 has neither a layout nor codebook files, and needs no restart. */
    boolean canRestart() {
        return state == BuildState.RUNNING && version == null && featureLevel != null;
    }

    /** Keeps the progress, which never goes backwards. Its phase makes {@link #toStatus} report the build as running. */
    Build withoutStart() {
        Progress started = progress.advanceTo(new Progress(0, BuildPhase.SCAN.getName(), null, Map.of()));
        return new Build(
                id, specification, BuildState.QUEUED, 0, null, null, null, null, started, null, null, null, null);
    }

    Build withProgress(Progress newProgress) {
        return new Build(
                id,
                specification,
                state,
                subtreeRowLimit,
                contentHash,
                rowFileFormat,
                featureLevel,
                trainingVariant,
                newProgress,
                checkpoint,
                version,
                outcome,
                sources);
    }

    Build withCheckpoint(Checkpoint newCheckpoint) {
        return new Build(
                id,
                specification,
                state,
                subtreeRowLimit,
                contentHash,
                rowFileFormat,
                featureLevel,
                trainingVariant,
                progress,
                newCheckpoint,
                version,
                outcome,
                sources);
    }

    Build withSources(BuildSources newSources) {
        return new Build(
                id,
                specification,
                state,
                subtreeRowLimit,
                contentHash,
                rowFileFormat,
                featureLevel,
                trainingVariant,
                progress,
                checkpoint,
                version,
                outcome,
                newSources);
    }

    Build withVersion(Version newVersion) {
        return new Build(
                id,
                specification,
                state,
                subtreeRowLimit,
                contentHash,
                rowFileFormat,
                featureLevel,
                trainingVariant,
                progress,
                checkpoint,
                newVersion,
                outcome,
                sources);
    }

    Build withOutcome(BuildState finalState, Outcome newOutcome) {
        Progress finalProgress = new Progress(
                finalState == BuildState.COMMITTED ? 1 : progress.fraction(),
                finalState.name().toLowerCase(Locale.ROOT),
                null,
                progress.phaseSeconds());
        return new Build(
                id,
                specification,
                finalState,
                subtreeRowLimit,
                contentHash,
                rowFileFormat,
                featureLevel,
                trainingVariant,
                finalProgress,
                null,
                version,
                newOutcome,
                null);
    }

    /** Returns the public view of this build. */
    public BuildStatus toStatus() {
        Version committed = state == BuildState.COMMITTED ? version : null;
        boolean isRequeued = state == BuildState.QUEUED && !progress.phase().equals(BuildPhase.QUEUED.getName());
        Map<String, Long> bytes = outcome == null ? null : outcome.networkBytes();
        RowCounts rowCounts = outcome == null ? null : outcome.rowCounts();
        return new BuildStatus(
                id,
                specification.dataset(),
                specification.seed(),
                specification.leafSize(),
                specification.rowCount(),
                specification.revision(),
                Instant.ofEpochMilli(specification.submitEpochMillis()),
                isRequeued ? BuildState.RUNNING : state,
                progress.fraction(),
                progress.phase(),
                progress.waitingReason() != null ? progress.waitingReason() : progress.delayReason(),
                committed == null ? null : committed.number(),
                committed == null ? null : committed.treeDigest(),
                outcome == null ? null : outcome.elapsedSeconds(),
                progress.phaseSeconds(),
                bytes == null
                        ? null
                        : bytes.values().stream().mapToLong(Long::longValue).sum(),
                bytes,
                outcome == null ? null : outcome.phaseUsage(),
                rowCounts == null ? null : rowCounts.rowFileRowCount(),
                rowCounts == null ? null : rowCounts.movedRowCount(),
                outcome == null ? null : outcome.error());
    }

    /**
     * What a build is asked to do. Its input is the files that the dataset had at submission.
     *
     * @param partitionCount the scheduling hint, or 0 for none
     * @param labelled whether a file of the input has labels
     * @param revision the dataset's revision at submission; null up to catalog format 5
     */
    public record Specification(
            String dataset,
            long seed,
            int leafSize,
            int partitionCount,
            ExecutionPlan plan,
            boolean labelled,
            long rowCount,
            long submitEpochMillis,
            @Nullable Long revision,
            @Nullable Boolean provisional) {
        /** Returns the revision up to which the build omits deleted rows. */
        public long resolveRevision() {
            return Objects.requireNonNullElse(revision, 0L);
        }
    }

    /**
     * How far a build has come, and why it cannot proceed if it is waiting.
     *
     * @param delayReason why it proceeds slowly; unlike {@code waitingReason}, it lets no other build overtake
     */
    public record Progress(
            double fraction,
            String phase,
            @Nullable String waitingReason,
            Map<String, Double> phaseSeconds,
            @Nullable String delayReason) {
        public Progress(
                double fraction, String phase, @Nullable String waitingReason, Map<String, Double> phaseSeconds) {
            this(fraction, phase, waitingReason, phaseSeconds, null);
        }

        /** Returns {@code reported} with the high-water marks of both, since a new leader repeats work. */
        public Progress advanceTo(Progress reported) {
            Map<String, Double> maxSeconds = new LinkedHashMap<>(phaseSeconds);
            reported.phaseSeconds.forEach((name, seconds) -> maxSeconds.merge(name, seconds, Math::max));
            boolean isLaterPhase = BuildPhase.fromName(reported.phase).compareTo(BuildPhase.fromName(phase)) > 0;
            return new Progress(
                    Math.clamp(reported.fraction, fraction, MAX_UNCOMMITTED_PROGRESS),
                    isLaterPhase ? reported.phase : phase,
                    reported.waitingReason,
                    maxSeconds,
                    reported.delayReason);
        }
    }

    /** A stored upper tree with {@code levelCount} levels. */
    public record Checkpoint(int levelCount, Blob blob) {}

    /** Where the rows came from; see {@link BuildStatus}. */
    public record RowCounts(long rowFileRowCount, long movedRowCount) {}

    /** What is known about a build once it is final. {@code rowCounts} is null if another leader has published its version. */
    public record Outcome(
            @Nullable Double elapsedSeconds,
            @Nullable Map<String, Long> networkBytes,
            @Nullable Map<String, BuildProfile.PhaseUsage> phaseUsage,
            @Nullable String error,
            @Nullable RowCounts rowCounts) {
        /** Returns the outcome of a build that did not commit. */
        public static Outcome createUncommitted(@Nullable String error) {
            return new Outcome(null, null, null, error, null);
        }
    }
}
