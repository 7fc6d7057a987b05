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
    /** Blocks only for a body that the route ignores. For the thread that serves the request. */
    boolean isOpen() {
        exchange.skipIgnoredBody();
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        ByteBuffer buffer = BufferUtil.allocate(1);
        try {
            int byteCount = endPoint.fill(buffer);
            if (byteCount > 0) {
                // The byte belongs to a pipelined request, which its client repeats on a new connection.
                response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
            }
            return byteCount >= 0;
        } catch (IOException exception) {
            return false;
        }
    }
}
