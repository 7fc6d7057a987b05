package org.gngtree.cluster.label;

import java.time.Duration;
import java.util.Arrays;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * The labels of answers that are too large to hold. It fetches one piece at a time while they are read, and throws an
 * {@link ApiException} if that fails. It is efficient only for labels that are read in order. Not thread-safe.
 */
final class LabelStream {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final NodeContext node;
    private final LabelReader reader;
    private @Nullable Window window;

    LabelStream(NodeContext node, LabelReader reader) {
        this.node = node;
        this.reader = reader;
    }

    /** Returns the label of {@code ids[index]}, where {@code ids} are those of answer {@code answerIndex}. */
    String getLabel(int answerIndex, long[] ids, int index) {
        int start = index - index % LabelReader.PIECE_ID_COUNT;
        if (window == null || window.answerIndex != answerIndex || window.start != start) {
            if (window != null) {
                reader.releasePiece(window.piece);
                window = null;
            }
            long[] pieceIds = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + LabelReader.PIECE_ID_COUNT));
            window = new Window(answerIndex, start, fetchPiece(LabelReader.sortDistinctIds(pieceIds)));
        }
        return window.piece.getLabel(ids[index]);
    }

    /** A response that has begun can no longer be refused, so it waits for overloaded workers. */
    private LabelReader.Piece fetchPiece(long[] sortedIds) {
        try (Deadline deadline = Deadline.start(node.scheduler(), null)) {
            while (true) {
                Duration timeout = Duration.ofNanos(deadline.getRemainingNanos());
                deadline.checkNotExpired();
                try (Deadline attempt = new Deadline(node.scheduler(), timeout, ErrorCode.UNAVAILABLE)) {
                    return reader.fetchPiece(sortedIds, attempt);
                } catch (ApiException error) {
                    if (error.getCode() != ErrorCode.OVERLOADED) {
                        throw error;
                    }
                }
                node.tasks().sleep(RETRY_DELAY);
            }
        }
    }

    private record Window(int answerIndex, int start, LabelReader.Piece piece) {}
}
