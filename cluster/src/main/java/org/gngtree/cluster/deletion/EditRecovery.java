package org.gngtree.cluster.deletion;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSelector;

/** Uses the sections of orphaned edit files after a restore or a forced recovery. See journal/edit-merging.md. */
record EditRecovery(NodeContext node, EditCommitter committer) {
    /** Writes the files of the listed edits again that the lost history has merged or rewritten. Returns the other {@code sections}. */
    List<EditSection> restoreListedEdits(String dataset, List<EditSection> sections) {
        Dataset current = node.getCatalog().requireDataset(dataset);
        Map<Optional<Edit>, List<EditSection>> sectionsByEdit = sections.stream()
                .collect(Collectors.groupingBy(
                        section -> current.input().edits().findEdit(section.revision()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        sectionsByEdit.forEach((edit, parts) -> {
            if (edit.isPresent()
                    && !committer.rewriter.replaceEdits(
                            current, new LinkedHashMap<>(Map.of(edit.get(), parts)), true)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the edits of dataset '" + dataset + "' have changed; repeat the request");
            }
        });
        return sectionsByEdit.getOrDefault(Optional.empty(), List.of());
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
