package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which edits can share one file, and replaces them. See journal/edit-merging.md. */
public final class EditMerges {
    private EditMerges() {}

    /** Returns the chunks that list a correction, in id order, by its revision. */
    public static Map<Long, List<Chunk>> listCorrectedChunks(Dataset dataset) {
        Map<Long, List<Chunk>> chunks = new HashMap<>();
        dataset.input().files().stream()
                .flatMap(file -> file.chunks().stream())
                .forEach(chunk -> chunk.corrections()
                        .forEach(correction -> chunks.computeIfAbsent(correction.revision(), _ -> new ArrayList<>())
                                .add(chunk)));
        return chunks;
    }

    /** Returns the revisions of the edits whose files have values for a chunk that was replaced or removed since. */
    public static Set<Long> listStaleRevisions(Dataset dataset) {
        Map<Long, List<Chunk>> chunks = listCorrectedChunks(dataset);
        return dataset.input().edits().edits().stream()
                .filter(edit -> edit.corrected() != null
                        && edit.corrected().chunkHash()
                                != Edit.Corrected.hashChunks(chunks.getOrDefault(edit.revision(), List.of()).stream()
                                        .map(Chunk::blobName)))
                .map(Edit::revision)
                .collect(Collectors.toSet());
    }

    /**
     * Returns the runs of acknowledged edits that no version or build tells apart. They end before the first edit that a compaction is
     * about to apply, so a chunk lists either all edits of a run that concern it, or none.
     */
    public static List<List<Edit>> listMergeableRuns(Catalog catalog, Dataset dataset) {
        InputReaders readers = new InputReaders(catalog, dataset);
        NavigableSet<Long> boundaries = readers.listRevisions();
        DatasetEdits edits = dataset.input().edits();
        long lastRevision = readers.listErasableChunks().stream()
                .flatMapToLong(erasable -> erasable.chunk().streamEditRevisions())
                .map(revision -> revision - 1)
                .reduce(edits.acknowledgedRevision(), Math::min);
        return List.copyOf(edits.listEdits(SnapshotKey.NO_EDIT, lastRevision).stream()
                .collect(Collectors.groupingBy(
                        edit -> Objects.requireNonNullElse(boundaries.ceiling(edit.revision()), Long.MAX_VALUE),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    }

    /**
     * Replaces consecutive edits by one with {@code file}, and closes the import that owns that. Returns 1, or 0 if the edits have
     * changed or can no longer be merged.
     *
     * @param chunkHash see {@link Edit.Corrected}
     * @param replacesLostFile whether the only edit has lost its file, so that no running build can have read it
     */
    public record ReplaceEdits(
            String dataset, List<String> fileNames, Blob file, long chunkHash, boolean replacesLostFile)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            long ownerId = BlobNames.getOwnerId(file.name());
            if (!EditCommands.isImportOpen(catalog, ownerId)) {
                return 0;
            }
            Dataset current = catalog.datasets().get(dataset);
            List<Edit> edits = new ArrayList<>(
                    current == null ? List.of() : current.input().edits().edits());
            int start = Collections.indexOfSubList(
                    edits.stream().map(Edit::fileName).toList(), fileNames);
            if (current == null
                    || start < 0
                    || !isApplicable(catalog, current, edits.subList(start, start + fileNames.size()))) {
                editor.putImport(catalog.requireImport(ownerId).closeAsAborted(null));
                return 0;
            }
            List<Edit> replaced = edits.subList(start, start + fileNames.size());
            Edit merged = mergeEdits(replaced);
            replaced.clear();
            edits.add(start, merged);
            fileNames.forEach(editor::removeBlob);
            editor.putBlob(file);
            List<InputFile> files = current.input().files().stream()
                    .map(inputFile -> inputFile.chunks().stream().noneMatch(Chunk::hasEdits)
                            ? inputFile
                            : inputFile.withChunks(inputFile.chunks().stream()
                                    .map(chunk -> mergeChunk(chunk, merged))
                                    .toList()))
                    .toList();
            editor.putCompactedDataset(current.withInput(current.input()
                    .withFiles(files)
                    .withEdits(current.input()
                            .edits()
                            .withEdits(List.copyOf(edits))
                            .countCompaction())));
            editor.putImport(catalog.requireImport(ownerId).closeAsCommitted(0, List.of()));
            return 1;
        }

        private boolean isApplicable(Catalog catalog, Dataset current, List<Edit> replaced) {
            return catalog.members().keySet().containsAll(file.replicas())
                    && (replacesLostFile || !new InputReaders(catalog, current).forbidsReplacement())
                    && (replaced.size() == 1
                            || listMergeableRuns(catalog, current).stream()
                                    .anyMatch(run -> Collections.indexOfSubList(run, replaced) >= 0));
        }

        /** The erasure of the result is as far as that of its least advanced part. */
        private Edit mergeEdits(List<Edit> edits) {
            List<Edit.Corrected> ranges = edits.stream()
                    .flatMap(edit -> Stream.ofNullable(edit.corrected()))
                    .toList();
            long releaseId = edits.stream()
                    .mapToLong(edit -> Objects.requireNonNullElse(edit.releaseId(), Long.MAX_VALUE))
                    .max()
                    .orElseThrow();
            return new Edit(
                    edits.getLast().revision(),
                    file.name(),
                    edits.stream()
                            .filter(edit -> !edit.erased())
                            .mapToLong(Edit::rowCount)
                            .sum(),
                    releaseId == Long.MAX_VALUE ? null : releaseId,
                    edits.stream().allMatch(Edit::erased),
                    ranges.isEmpty()
                            ? null
                            : new Edit.Corrected(
                                    ranges.stream()
                                            .mapToLong(Edit.Corrected::firstId)
                                            .min()
                                            .orElseThrow(),
                                    ranges.stream()
                                            .mapToLong(Edit.Corrected::lastId)
                                            .max()
                                            .orElseThrow(),
                                    chunkHash),
                    edits.getFirst().resolveFirstRevision());
        }

        private static Chunk mergeChunk(Chunk chunk, Edit merged) {
            return !chunk.hasEdits()
                    ? chunk
                    : chunk.withEdits(
                            mergeEntries(
                                    chunk.deletions(),
                                    merged,
                                    ChunkDeletion::revision,
                                    parts -> new ChunkDeletion(
                                            merged.revision(),
                                            merged.fileName(),
                                            parts.stream()
                                                    .mapToInt(ChunkDeletion::rowCount)
                                                    .sum(),
                                            parts.stream()
                                                    .mapToLong(ChunkDeletion::contentHash)
                                                    .sum(),
                                            parts.getLast().firstLiveId(),
                                            parts.getLast().lastLiveId())),
                            mergeEntries(
                                    chunk.corrections(),
                                    merged,
                                    ChunkCorrection::revision,
                                    parts -> new ChunkCorrection(
                                            merged.revision(),
                                            merged.fileName(),
                                            parts.stream()
                                                    .mapToLong(ChunkCorrection::rowCount)
                                                    .sum())));
        }

        private static <T> List<T> mergeEntries(
                List<T> entries, Edit merged, ToLongFunction<T> revisionFunction, Function<List<T>, T> combiner) {
            int start = (int) entries.stream()
                    .mapToLong(revisionFunction)
                    .filter(revision -> revision < merged.resolveFirstRevision())
                    .count();
            int end = (int) entries.stream()
                    .mapToLong(revisionFunction)
                    .filter(revision -> revision <= merged.revision())
                    .count();
            return start == end
                    ? entries
                    : Stream.of(
                                    entries.subList(0, start),
                                    List.of(combiner.apply(entries.subList(start, end))),
                                    entries.subList(end, entries.size()))
                            .flatMap(List::stream)
                            .toList();
        }
    }
}
