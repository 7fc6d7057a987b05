package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.SortedMap;
import java.util.SortedSet;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * A node's summary of its orphaned files. The catalog records the last one, so that it is known while the node is down.
 *
 * @param historyId the {@link Catalog#findHistoryId} with which the node has compared its files
 * @param uncopiedFileCount those of the files that no drain has copied to enough other workers
 * @param lastEditOwners the highest owner id of the edit files among them, by {@link Catalog#computeDatasetKey}
 * @param editOwners all these owner ids; null below feature level 2
 * @param replacedDirectory true if the node has come with a new or copied data directory, which can lack the files of lost edits. Otherwise null,
 *     as always below feature level 2
 */
public record OrphanReport(
        String historyId,
        int fileCount,
        long byteCount,
        int uncopiedFileCount,
        SortedMap<String, Long> lastEditOwners,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable SortedMap<String, SortedSet<Long>> editOwners,

        @SinceLevel(FeatureLevels.LEVEL_2) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        Boolean replacedDirectory) {
    /** Stands for a node that has joined a recovered cluster, until its first report. */
    static final OrphanReport JOINED = new OrphanReport("", 0, 0, 0, Collections.emptySortedMap(), null, null);

    /** Returns whether this is {@link #JOINED}. */
    @JsonIgnore
    public boolean isPlaceholder() {
        return historyId.isEmpty();
    }

    /** Throws if {@code name} is a worker, which need not be a member, whose removal may lose orphaned files. */
    public static void checkRemoval(Catalog catalog, String name) {
        Member member = catalog.members().get(name);
        if (catalog.findHistoryId().isEmpty()
                || (member != null && member.descriptor().role() != NodeRole.WORKER)) {
            return;
        }
        OrphanReport report = catalog.orphanReports().get(name);
        if (report == null || !report.historyId.equals(catalog.findHistoryId())) {
            throw createRefusal(
                    name, "has not run since the last restore or forced recovery, and may hold orphaned files");
        }
        if (report.uncopiedFileCount > 0) {
            throw createRefusal(name, "holds " + report.uncopiedFileCount + " orphaned files");
        }
    }

    private static ApiException createRefusal(String name, String reason) {
        return new ApiException(
                ErrorCode.CONFLICT,
                "worker '" + name + "' " + reason
                        + ", which can be the last copies of imported rows; start and drain it,"
                        + " or pass --abandon-orphaned-files (abandon_orphaned_files=true)");
    }

    /** Records the reports of members, by name. */
    public record RecordOrphanReports(SortedMap<String, OrphanReport> reports) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            reports.forEach(editor::putOrphanReport);
            return 0;
        }
    }
}
