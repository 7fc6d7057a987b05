package org.gngtree.cluster.edit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.FileStates;

/**
 * Reads the edit files that the states of a dataset's files need, each once. Imports and removals must work without an edit file, so an
 * unreadable one counts as a correction of its whole id range. Not thread-safe.
 */
final class EditedRowLoader implements FileStates.EditedRows {
    private final EditCache cache;
    private final List<Edit> corrections;
    private final Map<String, Optional<IdSet>> correctedIdsByFileName = new HashMap<>();

    EditedRowLoader(EditCache cache, DatasetEdits edits) {
        this.cache = cache;
        corrections =
                edits.edits().stream().filter(edit -> edit.corrected() != null).toList();
    }

    @Override
    public Optional<long[]> findDeletedIds(Chunk chunk) {
        return EditCache.tryRead(() -> cache.listDeletedIds(chunk));
    }

    @Override
    public boolean hasCorrection(long firstId, long lastId) {
        return corrections.stream()
                .filter(edit -> edit.correctsRange(firstId, lastId))
                .anyMatch(edit -> correctedIdsByFileName
                        .computeIfAbsent(edit.fileName(), name -> EditCache.tryRead(() -> fetchCorrectedIds(name)))
                        .map(ids -> ids.intersectsRange(firstId, lastId))
                        .orElse(true));
    }

    private IdSet fetchCorrectedIds(String fileName) {
        return IdSet.uniteSets(cache.fetchSections(fileName).stream()
                .filter(section -> section.correction() != null)
                .map(EditSection::ids)
                .toList());
    }
}
