package org.gngtree.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;

/**
 * A response body that holds back the latest write until the next one, so that {@link #finishBody} can mark it as the
 * last. A body of one write thus gets a Content-Length and leaves in one packet. The writer must do its own buffering.
 * Closing the stream, which a JSON writer also does after a failure, does not complete the response.
 */
final class ResponseStream extends OutputStream {
    private final Response response;
    private final ClientPace pace;
    private ByteBuffer pending = ByteBuffer.allocate(0);

    ResponseStream(Response response, ClientPace pace) {
        this.response = response;
        this.pace = pace;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (pending.hasRemaining()) {
            sendPending(/* isLast= */ false);
        }
        pending = ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length));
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
