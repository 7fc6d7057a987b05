package org.gngtree.cluster.deletion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSelector;

/** Uses the sections of orphaned edit files after a restore or a forced recovery. See journal/edit-merging.md. */
record EditRecovery(NodeContext node, EditCommitter committer) {
    /**
     * Writes the files of the listed edits again that the lost history has merged or rewritten, and returns the sections of the lost edits.
     * {@code orphanedFiles} also has files that were replaced or abandoned before the backup, and not yet deleted.
     */
    List<EditSection> restoreListedEdits(String dataset, SequencedMap<String, List<EditSection>> orphanedFiles) {
        if (orphanedFiles.isEmpty()) {
            return List.of();
        }
        Catalog catalog = node.getCatalog();
        Dataset current = catalog.requireDataset(dataset);
        DatasetEdits listed = current.input().edits();
        Map<Edit, List<EditSection>> newerSections = findNewerSections(listed, orphanedFiles);
        List<EditSection> listedSections = new ArrayList<>();
        for (Edit edit : listed.edits()) {
            List<EditSection> parts = newerSections.get(edit);
            listedSections.addAll(parts == null ? committer.edits.fetchSections(edit.fileName()) : parts);
            if (parts != null
                    && !committer.rewriter.replaceEdits(current, new LinkedHashMap<>(Map.of(edit, parts)), true)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the edits of dataset '" + dataset + "' have changed; repeat the request");
            }
        }
        Set<Long> listedOriginIds =
                listedSections.stream().map(EditSection::originId).collect(Collectors.toSet());
        // An attempt commits only if no correction has since it began, so an unlisted one that began earlier has
        // failed.
        long lastCorrectionId = listedSections.stream()
                .filter(section -> section.correction() != null)
                .mapToLong(EditSection::originId)
                .filter(originId -> originId <= catalog.findEpoch().computeIdFloor())
                .reduce(0, Math::max);
        return OrphanedEdits.selectNewestSections(orphanedFiles).stream()
                .filter(section -> !listedOriginIds.contains(section.originId())
                        && (section.correction() == null || section.originId() > lastCorrectionId))
                .toList();
    }

    /** Returns the sections of each listed edit in the newest of {@code orphanedFiles} that has them all, unless its own file is newer. */
    private static Map<Edit, List<EditSection>> findNewerSections(
            DatasetEdits listed, SequencedMap<String, List<EditSection>> orphanedFiles) {
        Map<Edit, List<EditSection>> sectionsByEdit = new HashMap<>();
        orphanedFiles.forEach((name, sections) -> sections.stream()
                .collect(Collectors.groupingBy(section -> listed.findEdit(section.revision())))
                .forEach((found, parts) -> found.filter(
                                edit -> BlobNames.getOwnerId(name) > BlobNames.getOwnerId(edit.fileName())
                                        && parts.getFirst().revision() == edit.resolveFirstRevision()
                                        && parts.getLast().revision() == edit.revision())
                        .ifPresent(edit -> sectionsByEdit.put(edit, parts))));
        return sectionsByEdit;
    }

    /** Commits the corrections among {@code sections} as one edit. Those without values are in the column files of the lost compactions. */
    void repeatCorrections(String dataset, List<EditSection> sections, String key, ClientRequest request) {
        List<EditSection.Correction> lost = EditSection.listPendingCorrections(sections);
        if (lost.isEmpty()) {
            return;
        }
        // No key of a client has a control character.
        committer.commitEdit(dataset, "\0corrections-" + key, request, catalog -> {
            Dataset current = catalog.requireDataset(dataset);
            Set<ColumnSelector> columns =
                    Set.copyOf(DatasetColumns.listColumns(current.getSchema().attributeColumns()));
            List<Chunk> chunks = SnapshotChunks.selectRetained(current).listChunks();
            // The restored schema lacks the columns that the lost imports have added.
            List<EditSection.Correction> corrections = lost.stream()
                    .map(correction -> {
                        SortedMap<String, AttributeColumn> values = new TreeMap<>(correction.values());
                        values.entrySet()
                                .removeIf(value -> !columns.contains(new ColumnSelector(
                                        value.getKey(), value.getValue().type())));
                        return new EditSection.Correction(correction.pendingIds(), values).restrictTo(chunks);
                    })
                    .filter(correction -> !correction.values().isEmpty())
                    .toList();
            IdSet ids = IdSet.uniteSets(
                    corrections.stream().map(EditSection.Correction::pendingIds).toList());
            return new EditCommitter.Plan(
                    committer.matcher.selectLiveRows(RowSelector.fromIds(ids).selectRows(catalog, current, chunks)),
                    corrections);
        });
    }
}
