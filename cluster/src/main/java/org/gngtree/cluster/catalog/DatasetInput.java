package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;

/**
 * The imported files of a dataset in id order, including the removed ones that a build or a version still pins.
 *
 * @param nextRowId the id of the next imported row; row ids and file ids are never reused
 * @param schemas the distinct schemas of the imports, oldest first, without {@link RowSchema#NONE}
 * @param removedFiles outlives the chunks of the removed files, so that a repeated import does not restore them
 */
public record DatasetInput(
        List<InputFile> files,
        long nextRowId,
        long lastFileId,
        List<RowSchema> schemas,
        List<FileIdentity> removedFiles) {

    /** Catalog format 2 has neither of the two last lists. */
    public DatasetInput {
        schemas = Objects.requireNonNullElse(schemas, List.of());
        removedFiles = Objects.requireNonNullElse(removedFiles, List.of());
    }

    /** Returns the normalization of all rows, with the first column names that an import has given. */
    public RowSchema selectSchema() {
        return schemas.stream()
                .filter(schema -> !schema.columnNames().isEmpty())
                .findFirst()
                .orElse(schemas.isEmpty() ? RowSchema.NONE : schemas.getFirst());
    }

    /** Returns the column names that {@link #selectSchema} omits, and the title words of the first file. */
    List<List<String>> listColumnAliases() {
        List<String> axisNames = selectSchema().columnNames();
        return Stream.concat(
                        schemas.stream().map(RowSchema::columnNames),
                        streamPresentFiles().findFirst().map(InputFile::titleWords).orElse(List.of()).stream())
                .filter(names -> !names.isEmpty() && !names.equals(axisNames))
                .distinct()
                .toList();
    }

    /** Returns the present and the removed files in id order. */
    public List<FileIdentity> listIdentities() {
        SortedMap<Long, FileIdentity> identities = new TreeMap<>();
        files.forEach(file -> identities.put(file.id(), file.toIdentity()));
        removedFiles.forEach(file -> identities.put(file.id(), file));
        return List.copyOf(identities.values());
    }

    /** Returns, by import id, the files of each import that added a present file with the bytes of one of {@code fingerprints}. */
    public SortedMap<Long, List<InputFile>> findImports(Collection<String> fingerprints) {
        Set<Long> importIds = streamPresentFiles()
                .filter(createContentFilter(fingerprints))
                .map(InputFile::findImportId)
                .collect(Collectors.toSet());
        return files.stream()
                .filter(file -> importIds.contains(file.findImportId()))
                .collect(Collectors.groupingBy(InputFile::findImportId, TreeMap::new, Collectors.toList()));
    }

    private static Predicate<InputFile> createContentFilter(Collection<String> fingerprints) {
        Set<String> prefixes =
                fingerprints.stream().map(FileIdentity::getContentPrefix).collect(Collectors.toSet());
        return file ->
                file.fingerprint() != null && prefixes.contains(FileIdentity.getContentPrefix(file.fingerprint()));
    }

    /** Throws if a file after {@code seenFileId}, which the client of {@code source} has not examined, can conflict with it. */
    void checkLaterFiles(Import source, long seenFileId) {
        List<String> names = source.options().schema().columnNames();
        List<String> axisNames = selectSchema().columnNames();
        boolean dependsOnAllFiles = seenFileId == 0
                || !source.files().allowsDuplicates()
                || (!names.isEmpty() && !axisNames.isEmpty() && !names.equals(axisNames));
        Predicate<InputFile> canConflict = dependsOnAllFiles
                ? _ -> true
                : createContentFilter(source.files().fingerprints().values());
        if (files.stream().filter(file -> file.id() > seenFileId).anyMatch(canConflict)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "last_file_id is " + seenFileId + ", but another import has added a later file to dataset '"
                            + source.dataset() + "'");
        }
    }

    /** Throws if rows with {@code schema} are not comparable to those of an earlier import. */
    void checkSchema(String dataset, RowSchema schema) {
        (schemas.isEmpty() ? List.of(RowSchema.NONE) : schemas)
                .forEach(earlier -> earlier.checkAppend(dataset, schema));
    }

    /** Returns the chunks that build {@code buildId} reads, or would read if it were submitted next. */
    public List<Chunk> listChunks(long buildId) {
        return files.stream()
                .filter(file -> file.isInputOf(buildId))
                .flatMap(file -> file.chunks().stream())
                .toList();
    }

    /** Returns the chunk that holds the existing row {@code rowId}, in logarithmic time. */
    public Chunk findChunk(long rowId) {
        return findChunk(findFile(rowId).orElseThrow(), rowId);
    }

    /** Returns the only file that can hold {@code rowId}, unless there are no files. */
    Optional<InputFile> findFile(long rowId) {
        return files.isEmpty()
                ? Optional.empty()
                : Optional.of(findFloor(files, file -> file.chunks().getFirst().firstId(), rowId));
    }

    /** Returns the only chunk of {@code file} that can hold {@code rowId}. */
    static Chunk findChunk(InputFile file, long rowId) {
        return findFloor(file.chunks(), Chunk::firstId, rowId);
    }

    /** Returns the number of rows in the files that are not removed. */
    long countRows() {
        return streamPresentFiles().mapToLong(InputFile::countRows).sum();
    }

    /** Returns whether a file that is not removed has labels. */
    boolean hasLabels() {
        return streamPresentFiles().anyMatch(InputFile::hasLabels);
    }

    /** Throws if {@code source} would append a file that is present or removed, and does not allow that. */
    void checkDuplicates(Import source, boolean checksFileNames) {
        if (source.files().allowsDuplicates()) {
            return;
        }
        Set<String> fingerprints = new HashSet<>(source.files().fingerprints().values());
        for (InputFile file : streamPresentFiles().toList()) {
            if (fingerprints.contains(file.fingerprint())) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "another import has meanwhile added " + file.name() + " to dataset '" + source.dataset()
                                + "'; repeat the import without that file");
            }
            if (checksFileNames && source.files().fingerprints().containsKey(file.name())) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "dataset '" + source.dataset() + "' holds " + file.name()
                                + " with another fingerprint; remove file " + file.id()
                                + " first, or repeat the import with allow_duplicates to keep both");
            }
        }
        for (FileIdentity file : removedFiles) {
            if (fingerprints.contains(file.fingerprint())) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        file.name() + " was removed from dataset '" + source.dataset()
                                + "'; repeat the import without that file, or with allow_duplicates to restore it");
            }
        }
    }

    /** Appends the chunks of a complete import. Consecutive chunks with the same file name form one file. */
    DatasetInput appendImport(Import source, long firstBuildId) {
        List<InputFile> allFiles = new ArrayList<>(files);
        List<Chunk> fileChunks = new ArrayList<>();
        long rowId = nextRowId;
        long fileId = lastFileId;
        for (Import.Part rows : source.chunks().values()) {
            Import.Part labels = source.labels().get(rows.index());
            fileChunks.add(
                    new Chunk(rows.blobName(), rowId, rows.rowCount(), labels == null ? null : labels.blobName()));
            rowId += rows.rowCount();
            Import.Part next = source.chunks().get(rows.index() + 1);
            if (next == null || !Objects.equals(next.fileName(), rows.fileName())) {
                String name = Objects.requireNonNullElse(rows.fileName(), "import-" + source.id());
                boolean isFirstFile =
                        fileId == lastFileId && streamPresentFiles().findAny().isEmpty();
                allFiles.add(new InputFile(
                        ++fileId,
                        name,
                        source.files().fingerprints().get(name),
                        List.copyOf(fileChunks),
                        firstBuildId,
                        null,
                        isFirstFile ? source.options().titleWords() : null));
                fileChunks.clear();
            }
        }
        List<RowSchema> allSchemas = Stream.concat(
                        schemas.stream(), Stream.of(source.options().schema()))
                .filter(schema -> !schema.equals(RowSchema.NONE))
                .distinct()
                .toList();
        return new DatasetInput(List.copyOf(allFiles), rowId, fileId, allSchemas, removedFiles);
    }

    /** Hides file {@code fileId} from the builds from {@code endBuildId} on, unless it is removed already. */
    DatasetInput removeFile(long fileId, long endBuildId) {
        return withFiles(files.stream()
                .map(file -> file.id() == fileId && file.endBuildId() == null
                        ? new InputFile(
                                fileId,
                                file.name(),
                                file.fingerprint(),
                                file.chunks(),
                                file.firstBuildId(),
                                endBuildId,
                                null)
                        : file)
                .toList());
    }

    DatasetInput recordRemoval(long fileId) {
        Stream<FileIdentity> removed =
                files.stream().filter(file -> file.id() == fileId).map(InputFile::toRemovalRecord);
        return new DatasetInput(
                files,
                nextRowId,
                lastFileId,
                schemas,
                Stream.concat(removedFiles.stream(), removed).distinct().toList());
    }

    /** Returns whether {@code fileId} names a present or removed file. The ids up to {@code numberFloor} have a gap. */
    boolean wasFileIdIssued(long fileId, long numberFloor) {
        return fileId <= lastFileId
                && (fileId > numberFloor || listIdentities().stream().anyMatch(file -> file.id() == fileId));
    }

    /** Continues the row ids at {@code minRowId} or later, and the file ids above {@code fileIdFloor}. */
    DatasetInput skipIds(long minRowId, long fileIdFloor) {
        return new DatasetInput(
                files, Math.max(nextRowId, minRowId), Math.max(lastFileId, fileIdFloor), schemas, removedFiles);
    }

    DatasetInput withFiles(List<InputFile> newFiles) {
        return new DatasetInput(newFiles, nextRowId, lastFileId, schemas, removedFiles);
    }

    private Stream<InputFile> streamPresentFiles() {
        return files.stream().filter(file -> file.endBuildId() == null);
    }

    /** Returns the last of the ascending {@code elements} whose key is at most {@code key}. */
    private static <T> T findFloor(List<T> elements, ToLongFunction<T> keyFunction, long key) {
        int low = 0;
        for (int high = elements.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (keyFunction.applyAsLong(elements.get(middle)) <= key) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return elements.get(low);
    }
}
