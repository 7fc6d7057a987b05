package org.gngtree.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;

/** Detects that a client has closed its connection, which Jetty does not read between a request's body and its response. */
record ClientConnection(HttpExchange exchange, Request request, Response response) {
    private static final int BUFFER_BYTES = 64 << 10;

    /** More than the socket buffers hold, so a client that sends more is still connected. */
    private static final int MAX_DISCARDED_BYTES = 64 << 20;

    /** Blocks only for a body that the route ignores. For the thread that serves the request. */
    boolean isOpen() {
        exchange.skipIgnoredBody();
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        try {
            int byteCount = endPoint.fill(BufferUtil.allocate(1));
            if (byteCount > 0) {
                // The bytes belong to a pipelined request, which its client repeats on a new connection.
                response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
                ByteBuffer buffer = BufferUtil.allocate(BUFFER_BYTES);
                for (int discardedBytes = 0;
                        byteCount > 0 && discardedBytes < MAX_DISCARDED_BYTES;
                        discardedBytes += byteCount) {
                    BufferUtil.clear(buffer);
                    byteCount = endPoint.fill(buffer);
                }
            }
            return byteCount >= 0;
        } catch (IOException exception) {
            return false;
        }
    }
}
