package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockOutputStreamTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushDeliversAllBytesInOrder(boolean isAsynchronous) throws IOException {
        byte[] contents = new byte[4 * AlignedBuffer.CAPACITY_BYTES + 7];
        new SplittableRandom(1).nextBytes(contents);
        ByteBuffer actual = ByteBuffer.allocate(contents.length);

        try (BlockOutputStream output = new BlockOutputStream(actual::put, selectExecutor(isAsynchronous))) {
            output.write(contents[0]);
            output.write(contents, 1, contents.length - 1);
            output.flush();

            assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(contents));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushReportsAnEarlierFailureAndWritesNothingAfterIt(boolean isAsynchronous) throws IOException {
        IOException failure = new IOException("No space left on device");
        AtomicInteger callCount = new AtomicInteger();
        BlockOutputStream.Sink sink = _ -> {
            callCount.incrementAndGet();
            throw failure;
        };

        try (BlockOutputStream output = new BlockOutputStream(sink, selectExecutor(isAsynchronous))) {
            output.write(new byte[AlignedBuffer.CAPACITY_BYTES + 1]);

            assertThatThrownBy(output::flush).isSameAs(failure);
        }
        assertThat(callCount).hasValue(1);
    }

    private static Executor selectExecutor(boolean isAsynchronous) {
        return isAsynchronous ? Thread::startVirtualThread : Runnable::run;
    }
}
