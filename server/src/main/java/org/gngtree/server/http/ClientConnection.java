package org.gngtree.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;

/** Detects that a client has closed its connection, which Jetty does not read between a request's body and its response. Thread-safe. */
final class ClientConnection {
    private static final int BUFFER_BYTES = 64 << 10;

    /** More than the socket buffers hold, so a client that sends more is still connected. */
    private static final int MAX_DISCARDED_BYTES = 64 << 20;

    private final Request request;
    private final Response response;
    private boolean isDetached;

    ClientConnection(Request request, Response response) {
        this.request = request;
        this.response = response;
    }

    /** Ends the checks before the response is sent. A later one would consume the connection's next request. */
    synchronized void stopChecks() {
        isDetached = true;
    }

    /** Call it only after the body has been read. It does not block. */
    synchronized boolean isOpen() {
        if (isDetached) {
            return true;
        }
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
