package org.gngtree.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;

/**
 * A response body that holds back the latest write until the next one, so that {@link #close} can mark it as the last.
 * A body of one write thus gets a Content-Length and leaves in one packet. The writer must do its own buffering.
 */
final class ResponseStream extends OutputStream {
    private final Response response;
    private ByteBuffer pending = ByteBuffer.allocate(0);

    ResponseStream(Response response) {
        this.response = response;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (pending.hasRemaining()) {
            Content.Sink.write(response, false, pending);
        }
        pending = ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    @Override
    public void close() throws IOException {
        Content.Sink.write(response, true, pending);
    }
}
