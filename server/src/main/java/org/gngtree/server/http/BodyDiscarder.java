package org.gngtree.server.http;

import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.gngtree.api.ImportSession;

/** Discards the rest of a request body, up to a limit, and then completes the request. It holds no thread while it waits. */
final class BodyDiscarder implements Runnable {
    private static final long MAX_BYTES = 2L * ImportSession.MAX_CHUNK_BYTES;

    private final Request request;
    private final Callback callback;
    private long remainingBytes = MAX_BYTES;

    private BodyDiscarder(Request request, Callback callback) {
        this.request = request;
        this.callback = callback;
    }

    /**
     * Sends {@code body} at once, and then discards the unread part of the request body. Never waits for the client.
     *
     * <p>Jetty closes a connection with unread input, without notice if the response has begun. A client that is still sending then loses the
     * response, and one that reuses the connection loses its next request. A client that sent Expect may never send the body.
     */
    static void sendResponse(Response response, byte[] body, Callback callback) {
        Request request = response.getRequest();
        response.getHeaders().put(HttpHeader.CONTENT_LENGTH, body.length);
        if (request.getLength() > MAX_BYTES) {
            response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
        }
        response.write(
                false,
                ByteBuffer.wrap(body),
                request.getHeaders().contains(HttpHeader.EXPECT)
                        ? callback
                        : Callback.from(new BodyDiscarder(request, callback), callback::failed));
    }

    @Override
    public void run() {
        for (Content.Chunk chunk = request.read(); chunk != null; chunk = request.read()) {
            remainingBytes -= chunk.remaining();
            chunk.release();
            if (chunk.isLast() || Content.Chunk.isFailure(chunk) || remainingBytes < 0) {
                callback.succeeded();
                return;
            }
        }
        request.demand(this);
    }
}
