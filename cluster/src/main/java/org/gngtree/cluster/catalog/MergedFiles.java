package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * The records of the files that one chunk holds, compressed. Their file ids and their imported row ids are consecutive. Rows that a program
 * has sent without a file name keep only their count and their import's id, which take about two bytes. Immutable. See journal/merged-files.md.
 *
 * @param endRowId the id after that of the last imported row
 * @param contents zlib-compressed CBOR of one {@link Entry} per file
 * @param keyHashes the ascending hashes of the names and the {@link FileAdmission#listKeys keys} of the other files, which spare a commit the decoding
 */
public record MergedFiles(
        long firstFileId, int fileCount, long firstRowId, long endRowId, byte[] contents, int[] keyHashes) {
    private static final Pattern DEFAULT_NAME = Pattern.compile(PendingFile.DEFAULT_NAME_PREFIX + "[1-9]\\d{0,17}");

    /** Stands for the checksums of rows without a file, and equals no hexadecimal number. */
    private static final String NO_CHECKSUM = "";

    static MergedFiles fromFiles(List<MergedFile> files) {
        List<Entry> entries = new ArrayList<>();
        IntStream.Builder hashes = IntStream.builder();
        long lastImportId = 0;
        for (MergedFile file : files) {
            FileIdentity identity = file.identity();
            int rowCount = Math.toIntExact(identity.countRows());
            if (isAnonymous(identity)) {
                long importId = identity.name().equals(FileIdentity.ERASED_NAME)
                        ? lastImportId
                        : Long.parseLong(identity.name().substring(PendingFile.DEFAULT_NAME_PREFIX.length()));
                entries.add(new Entry(rowCount, rowCount - file.storedRowCount(), importId - lastImportId, null));
                lastImportId = importId;
            } else {
                entries.add(new Entry(rowCount, rowCount - file.storedRowCount(), 0, withId(identity, 0)));
                Arrays.stream(hashKeys(identity)).forEach(hashes);
            }
        }
        return new MergedFiles(
                files.getFirst().identity().id(),
                files.size(),
                files.getFirst().firstRowId(),
                files.getLast().findEndRowId(),
                CatalogFormat.encodeValue(entries, FeatureLevels.INITIAL_LEVEL),
                hashes.build().sorted().distinct().toArray());
    }

    /** Returns whether {@code file} stands for rows that a program has sent without a file name. */
    static boolean isAnonymous(FileIdentity file) {
        return file.fingerprint() == null
                && file.vectorDigest() == null
                && (DEFAULT_NAME.matcher(file.name()).matches()
                        || (file.name().equals(FileIdentity.ERASED_NAME) && lacksChecksums(file)));
    }

    static boolean lacksChecksums(FileIdentity file) {
        return file.chunks().size() == 1
                && NO_CHECKSUM.equals(file.chunks().getFirst().rowChecksum());
    }

    /** Returns one hash for the name of {@code file}, and one for each key by which another file can equal it. */
    static int[] hashKeys(FileIdentity file) {
        return Stream.concat(Stream.of(file.name()), FileAdmission.listKeys(file).stream())
                .mapToInt(String::hashCode)
                .toArray();
    }

    /** Decodes the files, in id order. {@code hasColumns} tells whether their chunk has a column file. */
    List<MergedFile> listFiles(boolean hasColumns) {
        List<MergedFile> files = new ArrayList<>();
        long importId = 0;
        for (Entry entry : CatalogFormat.decodeValue(contents, Entry[].class)) {
            long fileId = firstFileId + files.size();
            importId += entry.importIdGap;
            FileIdentity identity = entry.identity != null
                    ? withId(entry.identity, fileId)
                    : new FileIdentity(
                            fileId,
                            entry.rowCount == entry.erasedRowCount
                                    ? FileIdentity.ERASED_NAME
                                    : PendingFile.DEFAULT_NAME_PREFIX + importId,
                            false,
                            null,
                            List.of(new FileIdentity.ChunkChecksums(
                                    entry.rowCount, NO_CHECKSUM, hasColumns ? NO_CHECKSUM : null)),
                            null,
                            null);
            files.add(new MergedFile(
                    identity,
                    files.isEmpty() ? firstRowId : files.getLast().findEndRowId(),
                    entry.rowCount - entry.erasedRowCount));
        }
        return files;
    }

    boolean containsFile(long fileId) {
        return fileId >= firstFileId && fileId < firstFileId + fileCount;
    }

    /** Returns false if no file has one of the ascending {@code hashes} of {@link #hashKeys}. */
    boolean mayContainKey(int[] hashes) {
        int[] shorter = hashes.length < keyHashes.length ? hashes : keyHashes;
        int[] longer = hashes.length < keyHashes.length ? keyHashes : hashes;
        return Arrays.stream(shorter).anyMatch(hash -> Arrays.binarySearch(longer, hash) >= 0);
    }

    /** Returns the approximate heap size. */
    public long countBytes() {
        return contents.length + (long) keyHashes.length * Integer.BYTES;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MergedFiles files
                && firstFileId == files.firstFileId
                && firstRowId == files.firstRowId
                && Arrays.equals(contents, files.contents);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(firstFileId);
    }

    private static FileIdentity withId(FileIdentity file, long id) {
        return new FileIdentity(
                id, file.name(), false, file.fingerprint(), file.chunks(), file.vectorDigest(), file.columnDigest());
    }

    /** A file has either an {@code identity}, or the default name of the import that is {@code importIdGap} after the previous such one. */
    private record Entry(
            int rowCount,
            int erasedRowCount,
            long importIdGap,
            @Nullable FileIdentity identity) {}
}
