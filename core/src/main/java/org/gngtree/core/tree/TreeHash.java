package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.Sha256;
import org.gngtree.core.gng.Splitter;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 Merkle hash of the logical tree. The root's hash is the tree digest. Upper nodes and subtree nodes use the
 * same functions, so the digest does not depend on where the upper tree ends.
 *
 * <p>An inner node's box is the union of its leaves' boxes, so the leaves' hashes cover it. A leaf's rows and ids enter
 * through a 64-bit non-cryptographic hash: the digest identifies a tree and detects faults, but does not authenticate
 * its rows.
 */
public final class TreeHash {
    public static final int SIZE_BYTES = 32;

    private static final byte TAG_EMPTY = 0;
    private static final byte TAG_LEAF = 1;
    private static final byte TAG_INNER = 2;

    private TreeHash() {}

    /** Returns the digest of a tree without rows. */
    public static byte[] hashEmptyTree() {
        return createDigest(TAG_EMPTY).digest();
    }

    /** Hashes int32 dimension, int32 row count, the int64 checksum of the (id, row) pairs and the float32 bounds of {@code box}, all little-endian. */
    public static byte[] hashLeaf(int rowCount, long rowChecksum, Hyperbox box) {
        int dimension = box.lower().length;
        byte[] bytes = new byte[2 * Integer.BYTES + Long.BYTES + 2 * dimension * Float.BYTES];
        ByteBuffer buffer = Buffers.wrap(bytes);
        buffer.putInt(dimension).putInt(rowCount).putLong(rowChecksum);
        Buffers.putFloats(buffer, box.lower());
        Buffers.putFloats(buffer, box.upper());
        return createDigest(TAG_LEAF).digest(bytes);
    }

    /**
     * Hashes the splitter, then uint8 child index and hash of each non-empty child.
     *
     * @param childHashes gives the hash for a child index of {@code splitter}, or null if that child has no rows
     */
    public static byte[] hashInnerNode(Splitter splitter, ChildHashes childHashes) {
        MessageDigest digest = createDigest(TAG_INNER);
        digest.update(splitter.toBytes());
        for (int childIndex = 0; childIndex < splitter.getChildCount(); childIndex++) {
            byte[] childHash = childHashes.getHash(childIndex);
            if (childHash != null) {
                digest.update((byte) childIndex);
                digest.update(childHash);
            }
        }
        return digest.digest();
    }

    private static MessageDigest createDigest(byte tag) {
        MessageDigest digest = Sha256.createDigest();
        digest.update(tag);
        return digest;
    }

    /** The hashes of the children of one node. */
    @FunctionalInterface
    public interface ChildHashes {
        byte @Nullable [] getHash(int childIndex);
    }
}
