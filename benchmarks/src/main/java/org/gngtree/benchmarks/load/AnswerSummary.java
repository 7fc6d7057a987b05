package org.gngtree.benchmarks.load;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.gngtree.api.Answer;
import org.gngtree.api.Explanation;
import org.jspecify.annotations.Nullable;

/** What is kept of an answer. {@code digest} is a SHA-256 hash of the ids and of the exact bits of the distances. */
public record AnswerSummary(
        long version,
        int hitCount,
        double serverSeconds,
        String digest,
        @Nullable Explanation explain) {
    public static AnswerSummary summarizeAnswer(Answer answer) {
        long[] ids = answer.ids();
        double[] distances = Objects.requireNonNullElse(answer.squaredDistances(), new double[0]);
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (1 + ids.length + distances.length));
        bytes.putLong(ids.length);
        Arrays.stream(ids).forEach(bytes::putLong);
        Arrays.stream(distances).forEach(bytes::putDouble);
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(bytes.array());
            return new AnswerSummary(
                    answer.version(),
                    ids.length,
                    answer.elapsedSeconds(),
                    HexFormat.of().formatHex(digest),
                    answer.explain());
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The JDK lacks SHA-256", exception);
        }
    }
}
