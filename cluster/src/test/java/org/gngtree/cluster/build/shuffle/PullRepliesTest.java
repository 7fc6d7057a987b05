package org.gngtree.cluster.build.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PullRepliesTest {
    private static final List<Integer> PARTITIONS = List.of(0, 1, 2, 3);

    private final List<Integer> consumedPartitions = new ArrayList<>();
    private final PullReplies replies = new PullReplies(reply -> {
        while (reply.hasRemaining()) {
            consumedPartitions.add(reply.getInt());
        }
    });

    @Test
    void eachReplyIsConsumedBeforeTheNextIsRequested() {
        replies.pullPartitions(PARTITIONS, missing -> {
            assertThat(consumedPartitions).isEqualTo(PARTITIONS.subList(0, missing.getFirst()));
            return createReply(missing.subList(0, 1));
        });
        replies.flushReplies();

        assertThat(consumedPartitions).isEqualTo(PARTITIONS);
    }

    @Test
    void substituteRequestsOnlyWhatAFailedSourceHasNotSent() {
        assertThatThrownBy(() -> replies.pullPartitions(PARTITIONS, missing -> {
                    if (missing.getFirst() == 2) {
                        throw new IllegalStateException("the source has failed");
                    }
                    return createReply(missing.subList(0, 1));
                }))
                .hasMessage("the source has failed");

        replies.pullPartitions(PARTITIONS, missing -> {
            assertThat(missing).containsExactly(2, 3);
            return createReply(missing);
        });
        replies.flushReplies();

        assertThat(consumedPartitions).isEqualTo(PARTITIONS);
    }

    @Test
    void replyThatOverlapsThatOfASubstituteIsRequestedAgain() {
        replies.pullPartitions(PARTITIONS, missing -> {
            replies.pullPartitions(List.of(1), PullRepliesTest::createReply);
            return createReply(missing);
        });
        replies.flushReplies();

        assertThat(consumedPartitions).containsExactly(1, 0, 2, 3);
    }

    @Test
    void replyAfterTheEndOfThePullIsDiscarded() {
        replies.pullPartitions(PARTITIONS, missing -> {
            replies.close();
            return createReply(missing.subList(0, 1));
        });
        replies.flushReplies();

        assertThat(consumedPartitions).isEmpty();
    }

    @Test
    void failureOfTheSinkIsNotHiddenByASubstitute() {
        RuntimeException error = new IllegalStateException("the sink has failed");
        PullReplies failing = new PullReplies(reply -> {
            if (reply.getInt() == 0) {
                throw error;
            }
        });
        assertThatThrownBy(() -> failing.pullPartitions(PARTITIONS, missing -> createReply(missing.subList(0, 1))))
                .isSameAs(error);

        failing.pullPartitions(PARTITIONS, PullRepliesTest::createReply);

        assertThatThrownBy(failing::flushReplies).isSameAs(error);
    }

    /** The segment of each partition is its index. */
    private static ByteBuffer createReply(List<Integer> partitions) {
        ByteBuffer reply =
                ByteBuffer.allocate((1 + partitions.size()) * Integer.BYTES).putInt(partitions.size());
        partitions.forEach(reply::putInt);
        return reply.flip();
    }
}
