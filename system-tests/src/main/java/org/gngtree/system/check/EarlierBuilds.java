package org.gngtree.system.check;

import java.util.List;
import java.util.Objects;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.History;
import org.gngtree.system.history.OperationType;

/** The builds that had ended before a history began. The list is empty unless the history records a rebuild. */
record EarlierBuilds(List<BuildStatus> builds) {
    static EarlierBuilds read(History history) {
        return new EarlierBuilds(history.findInspection(OperationType.LIST_BUILDS).stream()
                .flatMap(inspection -> inspection.parseBuilds().stream())
                .filter(build -> build.dataset().equals(history.header().dataset())
                        && build.state().isFinal())
                .toList());
    }

    boolean containsBuild(long buildId) {
        return builds.stream().anyMatch(build -> build.id() == buildId);
    }

    /** A {@link DigestOracle} for datasets that are too large for a local build. */
    String findDigest(DatasetRows rows, long seed, int leafSize) {
        return builds.reversed().stream()
                .filter(build ->
                        build.rowCount() == rows.getRowCount() && build.seed() == seed && build.leafSize() == leafSize)
                .map(BuildStatus::treeDigest)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("that of an earlier build with the same row_count, seed and leaf_size, but there is none");
    }
}
