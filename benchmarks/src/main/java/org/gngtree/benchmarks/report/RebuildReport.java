package org.gngtree.benchmarks.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.VerifyReport;
import org.jspecify.annotations.Nullable;

/**
 * The result of a rebuild.
 *
 * @param wallSeconds the client's time from submission until the build was reported committed and the new version had
 *     answered a query; absent if the build did not commit
 * @param build the final status, with the phase times, the network bytes and the tree digest
 * @param verifyError why a requested verification could not run
 */
public record RebuildReport(
        @Nullable Double wallSeconds,
        BuildStatus build,
        @Nullable Double verifySeconds,
        @Nullable VerifyReport verify,
        @Nullable String verifyError) {
    List<String> listProblems() {
        if (build.state() != BuildState.COMMITTED) {
            String reason = Objects.requireNonNullElse(
                    build.error(), Objects.requireNonNullElse(build.waitingReason(), "no reason given"));
            return List.of(
                    "Build %d did not commit: its state is %s (%s)".formatted(build.id(), build.state(), reason));
        }
        if (verifyError != null) {
            return List.of("The verification could not run: " + verifyError);
        }
        return verify == null ? List.of() : verify.problems();
    }

    void addFigures(Map<String, @Nullable Object> figures) {
        figures.put("verify_valid", verify == null ? null : verify.valid());
        figures.put("tree_digest", build.treeDigest());
        figures.put("network_bytes", build.networkBytes());
        Map<String, Double> phaseSeconds = build.phaseSeconds();
        if (phaseSeconds != null) {
            phaseSeconds.forEach((phase, seconds) -> figures.put("phase_" + phase + "_seconds", seconds));
        }
        figures.put("rebuild_wall_seconds", wallSeconds);
    }
}
