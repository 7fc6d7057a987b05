package org.gngtree.cluster.catalog;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.PartDigests;

/** The hashes by which a restored catalog recognizes the source of a lost import. See journal/K1042-lost-import-undoes-deletion.md. */
public final class ContentHashes {
    private ContentHashes() {}

    /** Returns the hashes of the bytes and of the vectors of {@code file}, as far as they are known. A re-encoded copy shares the second. */
    public static List<Long> listHashes(FileIdentity file) {
        return Stream.concat(Stream.ofNullable(file.fingerprint()), Stream.ofNullable(file.vectorDigest()))
                .map(ContentHashes::hashContents)
                .toList();
    }

    /** Returns 64 bits of the SHA-256 of {@code fingerprint} without its read options. */
    public static long hashContents(String fingerprint) {
        byte[] bytes = FileIdentity.getContentPrefix(fingerprint).getBytes(StandardCharsets.UTF_8);
        return Long.parseUnsignedLong(PartDigests.computeDigest(bytes, 0).substring(0, 2 * Long.BYTES), 16);
    }

    /** Returns whether {@code hashes} has one of the {@link #listHashes} of {@code file}, or the row checksum of one of its chunks. */
    public static boolean matchesFile(Set<Long> hashes, FileIdentity file) {
        return listHashes(file).stream().anyMatch(hashes::contains)
                || file.chunks().stream()
                        .map(chunk -> Long.parseUnsignedLong(chunk.rowChecksum(), 16))
                        .anyMatch(checksum -> checksum != RowPairHashes.MARKER && hashes.contains(checksum));
    }

    /** Returns the refusal of the file {@code name}, which has edited rows of a lost import. */
    public static ApiException createRefusal(String name) {
        return new ApiException(
                ErrorCode.CONFLICT,
                name + ": a deletion or correction has matched rows of this file, and a restore has lost its import."
                        + " Omit those rows from the file. To append them with corrected values, or nevertheless, "
                        + FileIdentity.FORCED_IMPORT_ADVICE);
    }
}
