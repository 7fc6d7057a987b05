package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** The SHA-256 of each part of an export, by index and in lower-case hexadecimal. */
public record PartDigests(@JsonProperty(required = true) List<String> sha256) {
    /** Returns the digest of {@code contents} from {@code offset} on. */
    public static String computeDigest(byte[] contents, int offset) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(contents, offset, contents.length - offset);
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK provides SHA-256", exception);
        }
    }
}
