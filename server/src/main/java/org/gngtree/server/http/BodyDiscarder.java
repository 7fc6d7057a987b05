package org.gngtree.server.http;

import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Callback;
import org.gngtree.api.ImportSession;

/** Discards the rest of a request body, up to a limit, and then completes the request. It holds no thread while it waits. */
final class BodyDiscarder implements Runnable {
    private final Request request;
    private final Callback callback;
    private long remainingBytes = 2L * ImportSession.MAX_CHUNK_BYTES;

    BodyDiscarder(Request request, Callback callback) {
        this.request = request;
        this.callback = callback;
    }

    @Override
    public void run() {
        for (Content.Chunk chunk = request.read(); chunk != null; chunk = request.read()) {
            remainingBytes -= chunk.remaining();
            chunk.release();
            if (chunk.isLast() || Content.Chunk.isFailure(chunk) || remainingBytes <= 0) {
                callback.succeeded();
                return;
            }
        }
        request.demand(this);
    }
}
