package org.gngtree.cluster.column;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.core.attributes.ColumnSelector;
import org.jspecify.annotations.Nullable;

/**
 * The labels and attributes of answers that are too large to hold. It fetches one piece at a time while they are read, and throws an
 * {@link ApiException} if that fails. It is efficient only for values that are read in order. Not thread-safe.
 */
final class ColumnStream {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private static final int WINDOW_ID_COUNT = ColumnReader.computePieceIdCount(List.of(ColumnSelector.LABEL));

    private final NodeContext node;
    private final ColumnReader reader;
    private @Nullable Window window;

    ColumnStream(NodeContext node, ColumnReader reader) {
        this.node = node;
        this.reader = reader;
    }

    /** Returns the value of {@code ids[index]}, where {@code ids} are those of answer {@code answerIndex}. */
    @Nullable
    Object getValue(ColumnSelector column, int answerIndex, long[] ids, int index) {
        int start = index - index % WINDOW_ID_COUNT;
        if (window == null
                || window.answerIndex != answerIndex
                || window.start != start
                || !window.column.equals(column)) {
            if (window != null) {
                reader.releasePiece(window.piece);
                window = null;
            }
            long[] pieceIds = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + WINDOW_ID_COUNT));
            window = new Window(column, answerIndex, start, fetchPiece(column, ColumnReader.sortDistinctIds(pieceIds)));
        }
        return window.piece.getValue(0, ids[index]);
    }

    /** A response that has begun can no longer be refused, so it waits for overloaded workers. */
    private ColumnReader.Piece fetchPiece(ColumnSelector column, long[] sortedIds) {
        try (Deadline deadline = Deadline.start(node.scheduler(), null)) {
            while (true) {
                Duration timeout = Duration.ofNanos(deadline.getRemainingNanos());
                deadline.checkNotExpired();
                try (Deadline attempt = new Deadline(node.scheduler(), timeout, ErrorCode.UNAVAILABLE)) {
                    return reader.fetchPiece(List.of(column), sortedIds, attempt);
                } catch (ApiException error) {
                    if (error.getCode() != ErrorCode.OVERLOADED) {
                        throw error;
                    }
                }
                node.tasks().sleep(RETRY_DELAY);
            }
        }
    }

    private record Window(ColumnSelector column, int answerIndex, int start, ColumnReader.Piece piece) {}
}
