package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An import. While it is open, {@code chunks} and {@code labels} hold the stored files by chunk index.
 *
 * @param abortReason why the leader has aborted the import; null if it has not
 * @param committedChunkCount null unless the import is committed, and up to catalog format 4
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
        @Nullable Integer committedChunkCount) {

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
                null);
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
                id, dataset, dimension, maxChunkRowCount, files, state, newChunks, newLabels, options, null, null);
    }

    Import closeAs(State finalState, @Nullable String reason) {
        return closeAs(finalState, reason, committedChunkCount);
    }

    Import closeAs(State finalState, @Nullable String reason, @Nullable Integer chunkCount) {
        // ImportedFiles needs allowsDuplicates until the acknowledgement.
        SourceFiles keptFiles = finalState == State.COMMITTED && chunkCount != null
                ? new SourceFiles(TreePMap.empty(), files.allowsDuplicates())
                : SourceFiles.NONE;
        return new Import(
                id,
                dataset,
                dimension,
                maxChunkRowCount,
                keptFiles,
                finalState,
                TreePMap.empty(),
                TreePMap.empty(),
                Options.createClosed(options.readerVersion()),
                reason,
                chunkCount);
    }

    /**
     * The fields of the same names in {@link org.gngtree.api.ImportRequest}, and the schema of the rows.
     *
     * @param workerReaderVersion the version of the workers' file readers when the import was opened; null once it is
     *     closed, and up to catalog format 4
     */
    public record Options(
            long expectedRowCount,
            boolean resumable,
            RowSchema schema,
            @Nullable Integer readerVersion,
            @Nullable Integer workerReaderVersion,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<List<String>> titleWords) {
        public static final Options DEFAULT = createClosed(null);

        private static Options createClosed(@Nullable Integer readerVersion) {
            return new Options(0, true, RowSchema.NONE, readerVersion, null, null);
        }
    }

    /** The stored rows, or the stored labels, of chunk {@code index}. Only rows carry a {@code fileName}. */
    public record Part(
            int index,
            String blobName,
            int rowCount,
            @Nullable String fileName) {}

    /** The fingerprints of the files by name, and whether the dataset may hold such a file already. */
    public record SourceFiles(SortedMap<String, String> fingerprints, boolean allowsDuplicates) {
        public static final SourceFiles NONE = new SourceFiles(TreePMap.empty(), false);
    }

    /** The life cycle of an import. */
    public enum State {
        OPEN,
        COMMITTED,
        /** Committed, and the client has reported that to its user. */
        ACKNOWLEDGED,
        ABORTED;

        /** Returns whether the rows were appended. */
        public boolean isCommitted() {
            return this == COMMITTED || this == ACKNOWLEDGED;
        }
    }
}
