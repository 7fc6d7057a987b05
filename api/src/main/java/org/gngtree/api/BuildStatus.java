package org.gngtree.api;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The status of a build.
 *
 * @param revision the dataset's revision at submission; absent for a build of a release before 0.5.0
 * @param rowCount the rows of the dataset at submission, which are the input of the build
 * @param progress 0 to 1; never decreases, and is 1 only when the build is committed
 * @param waitingReason why the build cannot proceed at present
 * @param networkBytes the bytes that the build sent between nodes, replication included
 * @param networkBytesByPurpose {@code networkBytes} divided into control, training, shuffle and replication
 * @param phaseUsage the processor time, idle time and bytes of the workers in each phase
 * @param rowFileRowCount the rows that came from the row files of an earlier version, and not from the chunks
 * @param movedRowCount at most this many rows were not in a row file of the worker that built their subtree
 */
public record BuildStatus(
        long id,
        String dataset,
        long seed,
        int leafSize,
        long rowCount,
        @Nullable Long revision,
        Instant submitTime,
        BuildState state,
        double progress,
        String phase,
        @Nullable String waitingReason,
        @Nullable Long version,
        @Nullable String treeDigest,
        @Nullable Double elapsedSeconds,
        @Nullable Map<String, Double> phaseSeconds,
        @Nullable Long networkBytes,
        @Nullable Map<String, Long> networkBytesByPurpose,
        @Nullable Map<String, BuildProfile.PhaseUsage> phaseUsage,
        @Nullable Long rowFileRowCount,
        @Nullable Long movedRowCount,
        @Nullable String error) {}
