package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gngtree.core.kernel.Hashes;

/** The checksum in the name of a label file. It is not cryptographic. */
public final class LabelChecksum {
    private LabelChecksum() {}

    /** Label {@code i} has the bytes of {@code text} from {@code offsets[i]} to {@code offsets[i + 1]}. */
    public static long hashLabels(int[] offsets, byte[] text) {
        long hash = 0;
        for (int offset : offsets) {
            hash = Hashes.combine(hash, offset);
        }
        for (byte value : text) {
            hash = Hashes.combine(hash, value);
        }
        return hash;
    }

    public static long hashLabels(List<String> labels) {
        int[] offsets = new int[labels.size() + 1];
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (int row = 0; row < labels.size(); row++) {
            text.writeBytes(labels.get(row).getBytes(StandardCharsets.UTF_8));
            offsets[row + 1] = text.size();
        }
        return hashLabels(offsets, text.toByteArray());
    }
}
