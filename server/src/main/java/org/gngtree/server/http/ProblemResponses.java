package org.gngtree.server.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.gngtree.api.Problem;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renders errors as RFC 9457 problem details. */
final class ProblemResponses {
    /** The threads that may discard request bodies at the same time. */
    static final int MAX_DISCARDING_THREAD_COUNT = 64;

    private static final Logger LOGGER = LoggerFactory.getLogger(ProblemResponses.class);
    private static final String CONTENT_TYPE = "application/problem+json";
    private static final long MAX_DISCARDED_BYTES = 2L * ImportSession.MAX_CHUNK_BYTES;

    private final Semaphore discardPermits = new Semaphore(MAX_DISCARDING_THREAD_COUNT);

    /** Sends the response at once, and then discards the unread part of the request body. */
    void sendProblem(Context context, ErrorCode code, @Nullable String detail) {
        if (code.isRetryable()) {
            context.header(Header.RETRY_AFTER, "1");
        }
        if (code == ErrorCode.UNAUTHENTICATED) {
            context.header(Header.WWW_AUTHENTICATE, "Bearer");
        }
        byte[] body = encodeProblem(code.getHttpStatus(), code, detail);
        context.status(code.getHttpStatus()).contentType(CONTENT_TYPE);
        context.res().setContentLength(body.length);
        try {
            context.res().getOutputStream().write(body);
            context.res().flushBuffer();
            discardRequestBody(context);
        } catch (IOException exception) {
            LOGGER.debug("the connection of a failed request to {} ended early", context.path(), exception);
        }
    }

    /**
     * Closing a socket with unread input resets the connection, and a client that is still sending then loses the
     * response. A client that sent Expect watches for an early response and may never send the body.
     */
    private void discardRequestBody(Context context) throws IOException {
        if (context.header(Header.EXPECT) == null && discardPermits.tryAcquire()) {
            try {
                InputStream input = context.req().getInputStream();
                long remainingBytes = MAX_DISCARDED_BYTES;
                while (remainingBytes > 0 && input.read() >= 0) {
                    remainingBytes -= 1 + input.skip(remainingBytes);
                }
            } finally {
                discardPermits.release();
            }
        }
    }

    /** Answers a request that Jetty rejects before routing, such as one with a malformed URI or too large a header. */
    static boolean sendProtocolProblem(Request request, Response response, Callback callback) {
        int status = response.getStatus();
        ErrorCode code = switch (status) {
            case 413, 414, 431 -> ErrorCode.REQUEST_TOO_LARGE;
            case 500 -> ErrorCode.INTERNAL;
            case 503 -> ErrorCode.UNAVAILABLE;
            default -> ErrorCode.INVALID_REQUEST;
        };
        String detail = (String) request.getAttribute(ErrorHandler.ERROR_MESSAGE);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, CONTENT_TYPE);
        response.write(true, ByteBuffer.wrap(encodeProblem(status, code, detail)), callback);
        return true;
    }

    private static byte[] encodeProblem(int status, ErrorCode code, @Nullable String detail) {
        String title = HttpStatus.forStatus(status).getMessage();
        return ApiJson.MAPPER.writeValueAsBytes(new Problem(
                "about:blank",
                title,
                status,
                Objects.requireNonNullElse(detail, title),
                code.name().toLowerCase(Locale.ROOT)));
    }
}
