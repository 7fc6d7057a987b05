package org.gngtree.cluster.label;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ChunkLabels;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.gngtree.core.shard.LabelChecksum;

/** Validated labels in UTF-8. Label {@code i} has the bytes from {@code offsets[i]} to {@code offsets[i + 1]}. */
public record LabelList(int[] offsets, byte[] text) {
    /** Encodes {@code labels}, or throws an {@link ApiException} that names the first invalid one. */
    public static LabelList encodeLabels(int chunkIndex, List<String> labels) {
        int[] offsets = new int[labels.size() + 1];
        int textSize = 0;
        int row = 0;
        for (String label : labels) {
            if (label == null) {
                throw createInvalid(chunkIndex, row, "is null; every label must be a string");
            }
            byte[] bytes = label.getBytes(StandardCharsets.UTF_8);
            if (bytes.length > ChunkLabels.MAX_LABEL_BYTES) {
                throw createInvalid(
                        chunkIndex, row, "has " + bytes.length + " bytes; the limit is " + ChunkLabels.MAX_LABEL_BYTES);
            }
            if (!new String(bytes, StandardCharsets.UTF_8).equals(label)) {
                throw createInvalid(chunkIndex, row, "has an unpaired surrogate, which UTF-8 cannot represent");
            }
            textSize += bytes.length;
            offsets[++row] = textSize;
            if (textSize + (long) row > ImportSession.MAX_CHUNK_BYTES) {
                throw new ApiException(
                        ErrorCode.REQUEST_TOO_LARGE,
                        "the labels of chunk " + chunkIndex + " exceed " + ImportSession.MAX_CHUNK_BYTES
                                + " bytes; use chunks with fewer rows");
            }
        }
        // A second pass allocates the text once, where a growing buffer would hold it up to three times.
        ByteBuffer text = ByteBuffer.allocate(textSize);
        labels.forEach(label -> text.put(label.getBytes(StandardCharsets.UTF_8)));
        return new LabelList(offsets, text.array());
    }

    int countLabels() {
        return offsets.length - 1;
    }

    long computeHash() {
        return LabelChecksum.hashLabels(offsets, text);
    }

    private static ApiException createInvalid(int chunkIndex, int row, String problem) {
        return new ApiException(ErrorCode.INVALID_REQUEST, "label " + row + " of chunk " + chunkIndex + " " + problem);
    }
}
