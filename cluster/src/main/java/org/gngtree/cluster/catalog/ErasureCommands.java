package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/** The commands that remove deleted rows from the input, and record that they have left the disks. See journal/erasure.md. */
public final class ErasureCommands {
    private ErasureCommands() {}

    private static void updateEdits(CatalogEditor editor, Dataset dataset, UnaryOperator<Edit> update) {
        DatasetEdits edits = dataset.input().edits();
        editor.putDataset(dataset.withInput(dataset.input()
                .withEdits(edits.withEdits(edits.edits().stream().map(update).toList()))
                .dropErasedNames(EditedFile.keepsPathDigests(editor.getBase()))));
    }

    /**
     * A chunk and its successor, which has its later edits.
     *
     * @param successor null if no row remains
     * @param blobs the files of {@code successor}
     * @param rowCounts the rows of all successors in each imported file of {@code replaced}
     * @param laterSuccessors the further parts of a chunk that is split, whose files are in {@code blobs} too; null for none. Parts that have rows of the same file have no others
     */
    public record Replacement(
            Chunk replaced,
            @Nullable Chunk successor,
            List<Blob> blobs,
            List<Integer> rowCounts,

            @SinceLevel(FeatureLevels.LEVEL_2) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Chunk> laterSuccessors) {
        Stream<Chunk> streamSuccessors() {
            return Stream.concat(
                    Stream.ofNullable(successor),
                    Stream.ofNullable(laterSuccessors).flatMap(List::stream));
        }

        /** Returns the revision of the last correction that only the column files of the successors have, or 0. */
        long findNewFoldedRevision() {
            return streamSuccessors()
                    .mapToLong(Chunk::findFoldedRevision)
                    .filter(revision -> revision > replaced.findFoldedRevision())
                    .max()
                    .orElse(0);
        }
    }

    /**
     * Replaces chunks, returns their number, and closes the import that owns the new files. It skips a chunk that has changed since it was
     * read, and all of them while a build or an export is running. No version or build loses a row, because deleted rows never gain a reader.
     *
     * @param recoversChunks whether the successors stem from a compaction that a recovery has lost. The versions and builds that need an
     *     erased row or a replaced value then end, as they did in the lost history
     */
    public record ReplaceChunks(long ownerId, String dataset, List<Replacement> replacements, boolean recoversChunks)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            Import owner = catalog.requireOpenImport(ownerId);
            Dataset current = catalog.requireDataset(dataset);
            InputReaders readers = new InputReaders(catalog, current);
            Map<Chunk, Replacement> applicable = selectReplacements(catalog, current);
            if (applicable.isEmpty() || (!recoversChunks && readers.forbidsReplacement())) {
                editor.putImport(owner.closeAsAborted(null));
                return 0;
            }
            editor.putImport(owner.closeAsCommitted(0, List.of()));
            DatasetInput input = replaceInput(current.input(), applicable, EditedFile.keepsPathDigests(catalog));
            Map<Chunk, Long> recoveredRevisions = findRecoveredRevisions(applicable);
            boolean isLevel2 = catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
            List<Build> incompleteBuilds = listIncompleteBuilds(
                    catalog,
                    input,
                    recoveredRevisions,
                    revision -> isLevel2 && current.input().edits().listsRevision(revision));
            if (!recoversChunks && !incompleteBuilds.isEmpty()) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "build " + incompleteBuilds.getFirst().id() + " needs rows that the compaction omits");
            }
            for (Replacement replacement : applicable.values()) {
                replacement.replaced.listBlobNames().forEach(editor::removeBlob);
                replacement.blobs.forEach(editor::putBlob);
            }
            if (input.countRows() != current.input().countRows() || !recoveredRevisions.isEmpty()) {
                editor.advanceDatasetRevision(dataset);
            }
            editor.putCompactedDataset(
                    current.withInput(input).withoutVersions(endBuilds(editor, current, incompleteBuilds)));
            // The parts of an export no longer have the rows of its revision.
            for (long exportId : input.edits().exports().keySet()) {
                editor.putImport(catalog.requireImport(exportId)
                        .closeAsAborted("some of its rows were erased or corrected before the recovery"));
            }
            return applicable.size();
        }

        /**
         * Returns the command to propose. At feature level 1, a recovery would also end the readers that have all folded corrections, so it
         * becomes a plain compaction where that is possible.
         */
        public ReplaceChunks adaptToFeatureLevel(Catalog catalog) {
            if (!recoversChunks || catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
                return this;
            }
            Dataset current = catalog.requireDataset(dataset);
            Map<Chunk, Replacement> applicable = selectReplacements(catalog, current);
            Map<Chunk, Long> revisions = findRecoveredRevisions(applicable);
            DatasetInput input = replaceInput(current.input(), applicable, EditedFile.keepsPathDigests(catalog));
            boolean isPlain =
                    revisions.values().stream().allMatch(current.input().edits()::listsRevision)
                            && !new InputReaders(catalog, current).forbidsReplacement()
                            && listIncompleteBuilds(catalog, input, revisions, _ -> true)
                                    .isEmpty();
            return new ReplaceChunks(ownerId, dataset, replacements, !isPlain);
        }

        private Map<Chunk, Long> findRecoveredRevisions(Map<Chunk, Replacement> applicable) {
            return applicable.values().stream()
                    .filter(replacement -> recoversChunks && replacement.findNewFoldedRevision() > 0)
                    .collect(Collectors.toMap(Replacement::replaced, Replacement::findNewFoldedRevision));
        }

        /** Returns the builds that need a row which {@code input} lacks, or a value that a recovered correction has replaced. */
        private List<Build> listIncompleteBuilds(
                Catalog catalog, DatasetInput input, Map<Chunk, Long> recoveredRevisions, LongPredicate isListed) {
            InputReaders readers = new InputReaders(catalog, catalog.requireDataset(dataset));
            return Stream.concat(
                            readers.listIncompleteBuilds(input).stream(),
                            readers.streamOldValueReaders(recoveredRevisions, catalog.computeNumberFloor(), isListed))
                    .distinct()
                    .toList();
        }

        private Map<Chunk, Replacement> selectReplacements(Catalog catalog, Dataset current) {
            Set<Chunk> chunks = current.input().files().stream()
                    .flatMap(file -> file.chunks().stream())
                    .collect(Collectors.toSet());
            Map<Chunk, Replacement> applicable = new LinkedHashMap<>();
            replacements.stream()
                    .filter(replacement -> chunks.contains(replacement.replaced)
                            && replacement.blobs.stream()
                                    .allMatch(blob -> blob.replicas().stream()
                                            .allMatch(name -> catalog.members().containsKey(name))))
                    .forEach(replacement -> applicable.put(replacement.replaced, replacement));
            return applicable;
        }

        private static DatasetInput replaceInput(
                DatasetInput input, Map<Chunk, Replacement> applicable, boolean keepsPathDigests) {
            DatasetEdits edits = input.edits().countCompaction();
            List<InputFile> files = new ArrayList<>();
            for (InputFile file : input.files()) {
                if (file.chunks().stream().noneMatch(applicable::containsKey)) {
                    files.add(file);
                    continue;
                }
                if (file.merged() != null) {
                    Replacement replacement =
                            Objects.requireNonNull(applicable.get(file.chunks().getFirst()));
                    List<MergedFile> members = file.decodeMergedFiles(replacement.rowCounts, keepsPathDigests);
                    if (replacement.successor == null) {
                        edits = edits.putEmptiedFiles(members, keepsPathDigests);
                    } else if (replacement.laterSuccessors != null) {
                        edits = divideMergedFiles(file, members, replacement, edits, files);
                    } else {
                        files.add(InputFile.fromMergedFiles(members, replacement.successor, file.firstBuildId()));
                    }
                    continue;
                }
                List<Chunk> chunks = file.chunks().stream()
                        .flatMap(chunk -> applicable.containsKey(chunk)
                                ? applicable.get(chunk).streamSuccessors()
                                : Stream.of(chunk))
                        .toList();
                if (chunks.stream().mapToLong(Chunk::rowCount).sum() < file.countRows()) {
                    edits = edits.withDeletedRows(file);
                }
                if (!chunks.isEmpty()) {
                    files.add(file.withChunks(chunks));
                }
            }
            return input.withFiles(List.copyOf(files)).withEdits(edits).dropErasedNames(keepsPathDigests);
        }

        /** Appends the records into which the successors divide the {@code members} of {@code owner} to {@code files}, and returns the new edits. */
        private static DatasetEdits divideMergedFiles(
                InputFile owner,
                List<MergedFile> members,
                Replacement replacement,
                DatasetEdits edits,
                List<InputFile> files) {
            Map<List<MergedFile>, List<Chunk>> chunksByMembers = replacement
                    .streamSuccessors()
                    .collect(Collectors.groupingBy(
                            chunk -> members.stream()
                                    .filter(member -> member.firstRowId() <= chunk.getLastId()
                                            && chunk.firstId() < member.findEndRowId())
                                    .toList(),
                            LinkedHashMap::new,
                            Collectors.toList()));
            Set<MergedFile> emptied = new LinkedHashSet<>(members);
            DatasetEdits changed = edits;
            for (Map.Entry<List<MergedFile>, List<Chunk>> group : chunksByMembers.entrySet()) {
                group.getKey().forEach(emptied::remove);
                files.add(InputFile.fromMergedFiles(
                                group.getKey(), group.getValue().getFirst(), owner.firstBuildId())
                        .withChunks(List.copyOf(group.getValue())));
                if (group.getKey().size() == 1) {
                    changed = changed.putFile(group.getKey().getFirst().toEditedFile());
                }
            }
            // Only feature level 2 divides a chunk.
            return changed.putEmptiedFiles(List.copyOf(emptied), /* keepsPathDigests= */ true);
        }

        /** Fails those of {@code builds} that have not published a version, and returns the versions of the others. */
        private static List<Version> endBuilds(CatalogEditor editor, Dataset current, List<Build> builds) {
            builds.stream()
                    .filter(build -> build.version() == null)
                    .forEach(
                            build -> editor.putBuild(
                                    build.withOutcome(
                                            BuildState.FAILED,
                                            Build.Outcome.createUncommitted(
                                                    "some of its rows were erased or corrected before the recovery; submit another build"))));
            return current.versions().stream()
                    .filter(version -> builds.stream().anyMatch(build -> build.id() == version.buildId()))
                    .toList();
        }
    }

    /** Sets the {@link Edit#releaseId} of the edits of which no chunk has a row. {@code lostFileNames} are edit files that no member has. */
    public record ReleaseEdits(
            String dataset,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable List<String> lostFileNames) implements Command {
        /** Returns the revisions of the edits of {@code dataset} that this command changes. */
        public Set<Long> listReleasableRevisions(Dataset dataset) {
            // The file of an earlier correction can have values of the rows.
            Set<Long> staleRevisions = EditMerges.listStaleRevisions(dataset);
            Set<Long> revisions = dataset.input().edits().edits().stream()
                    .takeWhile(edit -> !staleRevisions.contains(edit.revision())
                            || (lostFileNames != null && lostFileNames.contains(edit.fileName())))
                    .filter(edit -> edit.releaseId() == null)
                    .map(Edit::revision)
                    .collect(Collectors.toCollection(HashSet::new));
            dataset.input().files().stream()
                    .flatMap(file -> file.chunks().stream())
                    .forEach(chunk -> chunk.streamEditRevisions().forEach(revisions::remove));
            // A superseded chunk does not list the later deletions of its rows.
            return dataset.input().supersededFiles().isEmpty() ? revisions : Set.of();
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            Dataset current = editor.getBase().requireDataset(dataset);
            Set<Long> revisions = listReleasableRevisions(current);
            updateEdits(
                    editor,
                    current,
                    edit -> revisions.contains(edit.revision()) ? edit.withErasure(editor.getNextId(), false) : edit);
            return 0;
        }
    }

    /** Records that no member has a file with a row of the released edits {@code revisions}. */
    public record ConfirmErasure(String dataset, SortedSet<Long> revisions) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            UnaryOperator<Edit> confirmation =
                    edit -> revisions.contains(edit.revision()) ? edit.withErasure(edit.releaseId(), true) : edit;
            boolean hasTombstoneEdits = editor.updateTombstoneEdits(
                    dataset,
                    edits -> edits.withEdits(
                            edits.edits().stream().map(confirmation).toList()));
            if (!hasTombstoneEdits || editor.getBase().datasets().containsKey(dataset)) {
                updateEdits(editor, editor.getBase().requireDataset(dataset), confirmation);
            }
            return 0;
        }
    }
}
