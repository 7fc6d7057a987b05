package org.gngtree.server.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.Callback;
import org.gngtree.api.ErrorCode;

/** Closes a connection without TLS after a constant problem response. An HTTP client would report the usual TLS alert as a parser error. */
final class TlsOnlyConnectionFactory extends DetectorConnectionFactory {
    TlsOnlyConnectionFactory(SslConnectionFactory tls) {
        super(tls);
    }

    @Override
    protected void nextProtocol(Connector connector, EndPoint endPoint, ByteBuffer buffer) {
        byte[] body = ProblemResponses.encodeProblem(
                400, ErrorCode.INVALID_REQUEST, "this port requires TLS; start the endpoint with https://");
        String head = "HTTP/1.1 400 Bad Request\r\nContent-Type: " + ProblemResponses.CONTENT_TYPE
                + "\r\nContent-Length: " + body.length + "\r\nConnection: close\r\n\r\n";
        endPoint.write(Callback.from(endPoint::close), StandardCharsets.US_ASCII.encode(head), ByteBuffer.wrap(body));
    }
}
