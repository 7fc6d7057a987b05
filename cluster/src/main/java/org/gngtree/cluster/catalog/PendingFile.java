package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive chunks of a complete import that have the same file name.
 *
 * @param labels one per element of {@code rows}, or empty
 */
record PendingFile(String name, @Nullable String fingerprint, List<Import.Part> rows, List<Import.Part> labels) {
    /** The id of the import follows it in the name of rows without a file. */
    static final String DEFAULT_NAME_PREFIX = "import-";

    static List<PendingFile> listFiles(Import source) {
        List<Import.Part> parts = List.copyOf(source.chunks().values());
        List<Import.Part> labels = List.copyOf(source.labels().values());
        List<PendingFile> files = new ArrayList<>();
        for (int start = 0, end = 1; end <= parts.size(); end++) {
            String fileName = parts.get(start).fileName();
            if (end == parts.size() || !Objects.equals(parts.get(end).fileName(), fileName)) {
                String name = Objects.requireNonNullElse(fileName, DEFAULT_NAME_PREFIX + source.id());
                files.add(new PendingFile(
                        name,
                        source.files().fingerprints().get(name),
                        parts.subList(start, end),
                        labels.isEmpty() ? labels : labels.subList(start, end)));
                start = end;
            }
        }
        return files;
    }

    /** Returns false for rows that a program has sent from memory. */
    boolean hasIdentity() {
        return fingerprint != null || rows.stream().allMatch(part -> part.digest() != null);
    }

    InputFile toInputFile(long fileId, long firstRowId, long firstBuildId) {
        List<Chunk> chunks = new ArrayList<>();
        long rowId = firstRowId;
        for (Import.Part part : rows) {
            Import.Part columns = labels.isEmpty() ? null : labels.get(chunks.size());
            chunks.add(new Chunk(
                    part.blobName(),
                    rowId,
                    part.rowCount(),
                    columns == null ? null : columns.blobName(),
                    part.absentIdCount(),
                    columns == null ? null : columns.omitsLabels(),
                    List.of()));
            rowId = chunks.getLast().getLastId() + 1;
        }
        return new InputFile(
                fileId,
                name,
                fingerprint,
                List.copyOf(chunks),
                firstBuildId,
                null,
                concatenateDigests(rows),
                concatenateDigests(labels));
    }

    private static @Nullable String concatenateDigests(List<Import.Part> parts) {
        SequenceDigest digest = new SequenceDigest();
        for (Import.Part part : parts) {
            if (part.digest() == null) {
                return null;
            }
            digest.addRows(part.digest(), part.rowCount());
        }
        return parts.isEmpty() ? null : digest.formatDigest();
    }
}
