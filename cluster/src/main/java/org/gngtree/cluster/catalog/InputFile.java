package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.ImportedFile;
import org.jspecify.annotations.Nullable;

/**
 * An imported file: one or more chunks with ascending ids. If {@code merged} is set, it is instead several present files from {@code id} on,
 * which share one chunk and the same readers.
 *
 * <p>Build ids grow with submission time, so an interval of them states which builds read the file. A build therefore
 * pins its input without listing it.
 *
 * @param fingerprint identifies the contents, so that a repeated import can be recognized
 * @param firstBuildId the lowest id of a build that reads the file
 * @param endBuildId the lowest id of a build that no longer reads it, or null until the file is removed
 * @param vectorDigest see {@link FileIdentity}, also for {@code columnDigest}
 */
@JsonIgnoreProperties("titleWords")
public record InputFile(
        long id,
        String name,
        @Nullable String fingerprint,
        List<Chunk> chunks,
        long firstBuildId,
        @Nullable Long endBuildId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String vectorDigest,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String columnDigest,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MergedFiles merged) {
    /** Creates the record of one imported file. */
    public InputFile(
            long id,
            String name,
            @Nullable String fingerprint,
            List<Chunk> chunks,
            long firstBuildId,
            @Nullable Long endBuildId,
            @Nullable String vectorDigest,
            @Nullable String columnDigest) {
        this(id, name, fingerprint, chunks, firstBuildId, endBuildId, vectorDigest, columnDigest, null);
    }

    /** Returns the record of the present {@code files}, whose rows are in {@code chunk}. */
    static InputFile fromMergedFiles(List<MergedFile> files, Chunk chunk, long firstBuildId) {
        FileIdentity first = files.getFirst().identity();
        return files.size() == 1
                ? new InputFile(
                        first.id(),
                        first.name(),
                        first.fingerprint(),
                        List.of(chunk),
                        firstBuildId,
                        null,
                        first.vectorDigest(),
                        first.columnDigest())
                : new InputFile(
                        first.id(),
                        "",
                        null,
                        List.of(chunk),
                        firstBuildId,
                        null,
                        null,
                        null,
                        MergedFiles.fromFiles(files));
    }

    /** Returns the number of imported files that this record stands for. */
    public int countFiles() {
        return merged == null ? 1 : merged.fileCount();
    }

    /** Returns a predicate that accepts each record with a file of one of {@code names}, and rarely another one. */
    public static Predicate<InputFile> createNameFilter(Set<String> names) {
        int[] hashes = names.stream().mapToInt(String::hashCode).sorted().toArray();
        return file -> file.merged == null ? names.contains(file.name) : file.merged.mayContainKey(hashes);
    }

    /** Returns the files that this record has merged, if any. */
    List<MergedFile> decodeMergedFiles() {
        return merged == null ? List.of() : merged.listFiles(chunks.getFirst().labelBlobName() != null);
    }

    /** Returns the merged files with {@code rowCounts} stored rows. */
    List<MergedFile> decodeMergedFiles(List<Integer> rowCounts, boolean keepsPathDigests) {
        List<MergedFile> files = decodeMergedFiles();
        return IntStream.range(0, files.size())
                .mapToObj(index -> files.get(index).withStoredRowCount(rowCounts.get(index), keepsPathDigests))
                .toList();
    }

    boolean isInputOf(long buildId) {
        return firstBuildId <= buildId && (endBuildId == null || buildId < endBuildId);
    }

    /** Returns whether the next build would read this file, and {@code version} lacks it. */
    boolean isUnindexedIn(Version version) {
        return endBuildId == null && !isInputOf(version.buildId());
    }

    boolean hasLabels() {
        return chunks.getFirst().hasLabels();
    }

    long countRows() {
        return chunks.stream().mapToLong(Chunk::rowCount).sum();
    }

    long countLiveRows() {
        return chunks.stream().mapToLong(Chunk::countLiveRows).sum();
    }

    public FileIdentity toIdentity() {
        List<FileIdentity.ChunkChecksums> checksums = chunks.stream()
                .map(chunk -> new FileIdentity.ChunkChecksums(
                        chunk.rowCount(),
                        Long.toHexString(chunk.getContentHash()),
                        chunk.labelBlobName() == null
                                ? null
                                : Long.toHexString(BlobNames.getContentHash(chunk.labelBlobName()))))
                .toList();
        return new FileIdentity(id, name, endBuildId != null, fingerprint, checksums, vectorDigest, columnDigest);
    }

    InputFile withChunks(List<Chunk> newChunks) {
        return new InputFile(
                id, name, fingerprint, newChunks, firstBuildId, endBuildId, vectorDigest, columnDigest, merged);
    }

    InputFile withEndBuildId(long buildId) {
        return new InputFile(id, name, fingerprint, chunks, firstBuildId, buildId, vectorDigest, columnDigest);
    }

    /** Returns what the dataset keeps of a removed file. */
    FileIdentity toRemovalRecord() {
        return new FileIdentity(id, name, true, fingerprint, toIdentity().chunks(), vectorDigest, columnDigest);
    }

    /** Returns the public view of this file. {@code edited} is null unless it has deleted rows. */
    ImportedFile toStatus(@Nullable EditedFile edited) {
        long rowCount = edited == null ? countRows() : edited.identity().countRows();
        return new ImportedFile(
                id,
                name,
                edited == null ? chunks.getFirst().firstId() : edited.firstRowId(),
                rowCount,
                hasLabels(),
                endBuildId != null,
                fingerprint,
                Math.max(0, rowCount - countLiveRows()));
    }
}
