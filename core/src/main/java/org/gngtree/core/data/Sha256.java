package org.gngtree.core.data;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash function that every Java platform provides. */
public final class Sha256 {
    private Sha256() {}

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the Java platform requires SHA-256", exception);
        }
    }
}
