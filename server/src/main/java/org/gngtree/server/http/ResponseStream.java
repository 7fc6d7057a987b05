package org.gngtree.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.eclipse.jetty.io.Content;

/**
 * A response body that holds back the latest write until the next one, so that {@link #finishBody} can mark it as the
 * last. A body of one small write thus gets a Content-Length and leaves in one packet. The writer must do its own buffering.
 * Closing the stream, which a JSON writer also does after a failure, does not complete the response.
 */
final class ResponseStream extends OutputStream {
    /** The {@link ClientPace} learns of a client's progress only at the end of a write. */
    private static final int MAX_WRITE_BYTES = 128 << 10;

    private final Content.Sink response;
    private final ClientPace pace;
    private ByteBuffer pending = ByteBuffer.allocate(0);

    ResponseStream(Content.Sink response, ClientPace pace) {
        this.response = response;
        this.pace = pace;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        int end = offset + length;
        for (int start = offset; start < end; start += MAX_WRITE_BYTES) {
            if (pending.hasRemaining()) {
                sendPending(/* isLast= */ false);
            }
            pending = ByteBuffer.wrap(Arrays.copyOfRange(bytes, start, Math.min(end, start + MAX_WRITE_BYTES)));
        }
    }

    void finishBody() throws IOException {
        sendPending(/* isLast= */ true);
    }

    private void sendPending(boolean isLast) throws IOException {
        int byteCount = pending.remaining();
        pace.timeTransfer(() -> {
            Content.Sink.write(response, isLast, pending);
            return byteCount;
        });
    }
}
