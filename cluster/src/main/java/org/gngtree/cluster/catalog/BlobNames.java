package org.gngtree.cluster.catalog;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The file names of blobs: {@code <owner id>-<kind>-<index>-<content hash>}. With the hash, a name never stands for two
 * different contents.
 */
public final class BlobNames {
    private static final Pattern OWNED_NAME = Pattern.compile(
            Stream.of(BlobKind.values()).map(BlobKind::getInfix).collect(Collectors.joining("|", "\\d{1,18}(", ").*")));

    private BlobNames() {}

    /** Returns the name of a chunk whose rows, numbered from 0, have the row checksum {@code contentHash}. */
    public static String getChunkName(long importId, int chunkIndex, long contentHash) {
        return getName(importId, BlobKind.CHUNK, chunkIndex, contentHash);
    }

    public static String getLabelsName(long importId, int chunkIndex, long contentHash) {
        return getName(importId, BlobKind.LABELS, chunkIndex, contentHash);
    }

    /** The name has the {@link Catalog#computeDatasetKey}, so that a catalog which lacks the file can tell whose rows it deletes. */
    public static String getEditName(long ownerId, boolean hasValues, String datasetKey, long contentHash) {
        return getPrefix(ownerId, BlobKind.EDIT, hasValues ? 1 : 0) + "-" + datasetKey + "-"
                + Long.toHexString(contentHash);
    }

    /** Returns whether {@code name} is an edit file without a label or an attribute, which can outlive an erasure. */
    public static boolean hasOnlyIds(String name) {
        return BlobKind.EDIT.matchesName(name) && getIndex(name) == 0;
    }

    /**
     * Returns the name of a file that a compaction or a merge writes. It states the dataset and the id range of its rows, so
     * that a catalog which still lists the replaced chunk can find it, and the {@link #getFoldedRevision}.
     */
    public static String getReplacementName(
            long ownerId,
            BlobKind kind,
            int index,
            String datasetKey,
            long firstId,
            long lastId,
            long foldedRevision,
            long contentHash) {
        return getPrefix(ownerId, kind, index) + "-" + datasetKey + "-" + firstId + "-" + lastId + "-" + foldedRevision
                + "-" + Long.toHexString(contentHash);
    }

    /** Returns the key in the name of an edit file, or of a chunk or column file that a compaction has written. */
    public static Optional<String> findDatasetKey(String name) {
        String[] parts = name.split("-", -1);
        return parts.length > 4 && !BlobKind.PARTIAL.matchesName(name) ? Optional.of(parts[3]) : Optional.empty();
    }

    /** Returns the first id in a name of {@link #getReplacementName}. */
    public static long getFirstId(String replacementName) {
        return Long.parseLong(replacementName.split("-", -1)[4]);
    }

    /** Returns the last id in a name of {@link #getReplacementName}. */
    public static long getLastId(String replacementName) {
        return Long.parseLong(replacementName.split("-", -1)[5]);
    }

    /** Returns the revision of the last correction that is folded into the chunk with the row file or column file {@code name}, or 0. */
    public static long getFoldedRevision(String name) {
        return findDatasetKey(name).isPresent() ? Long.parseLong(name.split("-", -1)[6]) : 0;
    }

    public static String getCodebooksName(long buildId, int fileIndex, long contentHash) {
        return getName(buildId, BlobKind.CODEBOOKS, fileIndex, contentHash);
    }

    /** Returns the name of the partial file of {@code chunkName} whose rows have the row checksum {@code contentHash}. */
    public static String getPartialName(String chunkName, long contentHash) {
        return getPartialPrefix(chunkName) + Long.toHexString(contentHash);
    }

    static String getPartialPrefix(String chunkName) {
        return getSiblingName(chunkName, BlobKind.PARTIAL) + "-";
    }

    /** Returns the name of the chunk whose surviving rows the file {@code partialName} holds. */
    public static String getCompleteName(String partialName) {
        return getSiblingName(partialName.substring(0, partialName.lastIndexOf('-')), BlobKind.CHUNK);
    }

    static String getName(long ownerId, BlobKind kind, int index, long contentHash) {
        return getPrefix(ownerId, kind, index) + "-" + Long.toHexString(contentHash);
    }

    static String getPrefix(long ownerId, BlobKind kind, int index) {
        return ownerId + kind.getInfix() + index;
    }

    /** Returns the name of the file of {@code kind} that belongs to the same shard as the file {@code name}. */
    public static String getSiblingName(String name, BlobKind kind) {
        return name.replace(BlobKind.fromName(name).getInfix(), kind.getInfix());
    }

    public static boolean isBlobName(String name) {
        return OWNED_NAME.matcher(name).matches();
    }

    public static long getOwnerId(String name) {
        return Long.parseLong(name, 0, name.indexOf('-'), 10);
    }

    /** Returns the index of a chunk in its import, or of a shard in its version. */
    public static int getIndex(String name) {
        return Integer.parseInt(name.split("-", -1)[2]);
    }

    public static long getContentHash(String name) {
        return Long.parseUnsignedLong(name, name.lastIndexOf('-') + 1, name.length(), 16);
    }
}
