package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.MatchedFile;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An import. While it is open, {@code chunks} and {@code labels} hold the stored files by chunk index.
 *
 * @param abortReason why the leader has aborted the import; null if it has not
 * @param committedChunkCount null unless the import is committed, and up to catalog format 4
 * @param matchedFiles null unless the import is committed, and up to catalog format 5
 */
public record Import(
        long id,
        String dataset,
        int dimension,
        int maxChunkRowCount,
        SourceFiles files,
        State state,
        SortedMap<Integer, Part> chunks,
        SortedMap<Integer, Part> labels,
        Options options,
        @Nullable String abortReason,
        @Nullable Integer committedChunkCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<MatchedFile> matchedFiles) {

    /** Catalog format 2 has no options. */
    public Import {
        options = Objects.requireNonNullElse(options, Options.DEFAULT);
    }

    static Import createOpen(
            long id, String dataset, int dimension, int maxChunkRowCount, SourceFiles files, Options options) {
        return new Import(
                id,
                dataset,
                dimension,
                maxChunkRowCount,
                files,
                State.OPEN,
                TreePMap.empty(),
                TreePMap.empty(),
                options,
                null,
                null,
                null);
    }

    /** Returns the columns that the open import supplies. */
    @JsonIgnore
    public DatasetSchema getSchema() {
        return Objects.requireNonNullElseGet(
                options.declaredSchema(), () -> options.schema().toDatasetSchema(dimension));
    }

    /** Returns the schema that the commit would give the dataset in {@code catalog}, or throws if it would be refused. */
    public DatasetSchema computeDatasetSchema(Catalog catalog) {
        Dataset target = catalog.datasets().get(dataset);
        return target == null ? getSchema() : target.getSchema().mergeWith(getSchema(), dataset);
    }

    /** Returns the column files that the commit would append in {@code catalog}, in id order, or nothing if it would be refused. */
    public List<String> listAppendedColumnFiles(Catalog catalog) {
        if (!labels.keySet().equals(chunks.keySet())) {
            return List.of();
        }
        Dataset target = Objects.requireNonNullElseGet(
                catalog.datasets().get(dataset), () -> Dataset.createEmpty(dataset, dimension, Dataset.Tombstone.NONE));
        try {
            return new FileAdmission(
                            new FileStates(target.input(), null),
                            this,
                            catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2)
                    .listAppendedColumnFiles();
        } catch (ApiException _) {
            return List.of();
        }
    }

    /** Returns the ids of the files of {@code input} that the commit would replace, or nothing if it would be refused. */
    public Set<Long> listReplacedFiles(DatasetInput input) {
        if (!hasPendingFiles()) {
            return Set.of();
        }
        try {
            return new FileAdmission(new FileStates(input, null), this, true).getReplacedFileIds();
        } catch (ApiException _) {
            return Set.of();
        }
    }

    /** Returns the ids of the files for whose sake the commit would skip others, or throws if {@code states} conflict with a file. */
    public Set<Long> checkAdmission(FileStates states) {
        return !hasPendingFiles()
                ? Set.of()
                : new FileAdmission(states, this, true)
                        .getMatchedFiles().stream()
                                .filter(file -> file.outcome() == MatchedFile.Outcome.SKIPPED)
                                .map(MatchedFile::fileId)
                                .collect(Collectors.toSet());
    }

    /** Returns the files whose identity the commit checks, each with row ids from 0, or nothing if the import is incomplete. */
    public List<InputFile> listCheckedFiles() {
        return !hasPendingFiles() || files.allowsDuplicates()
                ? List.of()
                : PendingFile.listFiles(this).stream()
                        .filter(PendingFile::hasIdentity)
                        .map(file -> file.toInputFile(0, 0, 0))
                        .toList();
    }

    boolean hasLabels() {
        return labels.values().stream().anyMatch(part -> part.omitsLabels() == null);
    }

    private boolean hasPendingFiles() {
        return state == State.OPEN && (labels.isEmpty() || labels.keySet().equals(chunks.keySet()));
    }

    Import withSchema(DatasetSchema schema) {
        return withOptions(
                new Options(options.expectedRowCount(), options.resumable(), schema, options.workerReaderVersion())
                        .withReplaceBy(options.replaceBy())
                        .withRestoration(options.restoration()));
    }

    Import withOptions(Options newOptions) {
        return new Import(
                id, dataset, dimension, maxChunkRowCount, files, state, chunks, labels, newOptions, null, null, null);
    }

    /** Throws if {@code generation} is set, and the dataset that had it is deleted in {@code catalog}. */
    public void checkGeneration(Catalog catalog, @Nullable Long generation) {
        if (generation != null
                && (!catalog.datasets().containsKey(dataset) || catalog.getGeneration(dataset) != generation)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "dataset '" + dataset
                            + "' was deleted during the import, which had skipped files because of it; repeat the import");
        }
    }

    /** Throws if the import is committed or aborted. */
    void checkOpen() {
        if (state != State.OPEN) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "import " + id + " is already " + state.name().toLowerCase(Locale.ROOT)
                            + (abortReason == null ? "" : ": " + abortReason));
        }
    }

    /** Returns the stored files of the same kind as {@code blobName}: rows or labels. */
    SortedMap<Integer, Part> selectParts(String blobName) {
        return BlobKind.LABELS.matchesName(blobName) ? labels : chunks;
    }

    Import withPart(Part part) {
        SortedMap<Integer, Part> parts =
                TreePMap.fromSortedMap(selectParts(part.blobName())).plus(part.index(), part);
        return BlobKind.LABELS.matchesName(part.blobName()) ? withParts(chunks, parts) : withParts(parts, labels);
    }

    /** Returns the import without the rows and the labels of chunk {@code index}. */
    Import withoutChunk(int index) {
        return withParts(
                TreePMap.fromSortedMap(chunks).minus(index),
                TreePMap.fromSortedMap(labels).minus(index));
    }

    /** Returns the stored rows and labels. */
    public List<Part> listParts() {
        return Stream.concat(chunks.values().stream(), labels.values().stream()).toList();
    }

    private Import withParts(SortedMap<Integer, Part> newChunks, SortedMap<Integer, Part> newLabels) {
        return new Import(
                id,
                dataset,
                dimension,
                maxChunkRowCount,
                files,
                state,
                newChunks,
                newLabels,
                options,
                null,
                null,
                null);
    }

    Import closeAsAborted(@Nullable String reason) {
        return closeAsAborted(reason, List.of());
    }

    /** Keeps {@code editedContents} for {@link #listEditedContents}. They replace the file names, which can be personal data. */
    Import closeAsAborted(@Nullable String reason, List<String> editedContents) {
        SortedMap<String, String> fingerprints = TreePMap.fromSortedMap(new TreeMap<>(
                editedContents.stream().distinct().collect(Collectors.toMap(content -> content, content -> content))));
        return closeAs(State.ABORTED, new SourceFiles(fingerprints, false, false, false), reason, null, null);
    }

    /** Returns the content prefixes of the files for whose stored rows an edit has aborted this import. */
    public Set<String> listEditedContents() {
        return state == State.ABORTED ? files.fingerprints().keySet() : Set.of();
    }

    Import closeAsCommitted(@Nullable Integer chunkCount, @Nullable List<MatchedFile> matches) {
        return closeAs(State.COMMITTED, SourceFiles.NONE, null, chunkCount, matches);
    }

    private Import closeAs(
            State finalState,
            SourceFiles keptFiles,
            @Nullable String reason,
            @Nullable Integer chunkCount,
            @Nullable List<MatchedFile> matches) {
        return new Import(
                id,
                dataset,
                dimension,
                maxChunkRowCount,
                keptFiles,
                finalState,
                TreePMap.empty(),
                TreePMap.empty(),
                Options.DEFAULT,
                reason,
                chunkCount,
                matches);
    }

    /**
     * The fields of the same names in {@link org.gngtree.api.ImportRequest}, and the schema of the rows.
     *
     * @param schema used up to catalog format 5, like {@code readerVersion}
     * @param workerReaderVersion the version of the workers' file readers when the import was opened; null once it is
     *     closed, and up to catalog format 4
     * @param declaredSchema null once the import is closed, and up to catalog format 5
     * @param restoration null unless the import is an open restore
     * @param comparedChecksums see {@link ImportCommands.RecordChecksums}
     */
    @JsonIgnoreProperties("titleWords")
    public record Options(
            long expectedRowCount,
            boolean resumable,
            RowSchema schema,
            @Nullable Integer readerVersion,
            @Nullable Integer workerReaderVersion,
            @Nullable DatasetSchema declaredSchema,
            @Nullable String replaceBy,
            @Nullable Restoration restoration,

            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable
            SortedMap<String, List<FileIdentity.ChunkChecksums>> comparedChecksums) {
        public static final Options DEFAULT = new Options(0, true, RowSchema.NONE, null, null, null, null, null, null);

        public Options(
                long expectedRowCount,
                boolean resumable,
                DatasetSchema declaredSchema,
                @Nullable Integer workerReaderVersion) {
            this(
                    expectedRowCount,
                    resumable,
                    RowSchema.NONE,
                    null,
                    workerReaderVersion,
                    declaredSchema,
                    null,
                    null,
                    null);
        }

        public Options withReplaceBy(@Nullable String column) {
            return new Options(
                    expectedRowCount,
                    resumable,
                    schema,
                    readerVersion,
                    workerReaderVersion,
                    declaredSchema,
                    column,
                    restoration,
                    comparedChecksums);
        }

        public Options withRestoration(@Nullable Restoration newRestoration) {
            return new Options(
                    expectedRowCount,
                    resumable,
                    schema,
                    readerVersion,
                    workerReaderVersion,
                    declaredSchema,
                    replaceBy,
                    newRestoration,
                    comparedChecksums);
        }

        Options withComparedChecksums(SortedMap<String, List<FileIdentity.ChunkChecksums>> checksums) {
            return new Options(
                    expectedRowCount,
                    resumable,
                    schema,
                    readerVersion,
                    workerReaderVersion,
                    declaredSchema,
                    replaceBy,
                    restoration,
                    checksums.isEmpty() ? null : checksums);
        }
    }

    /** The catalog's record of a {@link StoredChunk}. */
    public record Part(
            int index,
            String blobName,
            int rowCount,
            @Nullable String fileName,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String digest,

            @Nullable Integer absentIdCount,
            @Nullable Boolean omitsLabels,
            @Nullable SourceRevision sourceRevision) {}

    /** The fingerprints of the files by name, and the options of {@link FileAdmission}. The last two are null up to catalog format 5. */
    public record SourceFiles(
            SortedMap<String, String> fingerprints,
            boolean allowsDuplicates,
            @Nullable Boolean replacesFiles,
            @Nullable Boolean skipsRemoved) {
        public static final SourceFiles NONE = new SourceFiles(TreePMap.empty(), false, false, false);
    }

    /** The life cycle of an import. */
    public enum State {
        OPEN,
        @JsonAlias("ACKNOWLEDGED") // Catalog formats 3 to 5 distinguish the two.
        COMMITTED,
        ABORTED;

        public boolean isCommitted() {
            return this == COMMITTED;
        }
    }
}
