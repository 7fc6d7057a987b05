package org.gngtree.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Problem;
import org.jspecify.annotations.Nullable;

/** Renders errors as RFC 9457 problem details. */
final class ProblemResponses {
    static final String CONTENT_TYPE = "application/problem+json";
    static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    private ProblemResponses() {}

    /** Never waits for the client. */
    static void sendProblem(Response response, InputStream requestBody, ApiException error, Callback callback)
            throws IOException {
        ErrorCode code = error.getCode();
        if (code.isRetryable()) {
            response.getHeaders().put(HttpHeader.RETRY_AFTER, RETRY_AFTER.toSeconds());
        }
        if (code == ErrorCode.UNAUTHENTICATED) {
            response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
        }
        byte[] body = encodeProblem(code.getHttpStatus(), code, error.getMessage());
        response.setStatus(code.getHttpStatus());
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, CONTENT_TYPE);
        // The stream releases its partly read buffer.
        requestBody.skipNBytes(requestBody.available());
        BodyDiscarder.sendResponse(response, body, callback);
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
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, CONTENT_TYPE).put(HttpFields.CONNECTION_CLOSE);
        response.write(true, ByteBuffer.wrap(encodeProblem(status, code, detail)), callback);
        return true;
    }

    static byte[] encodeProblem(int status, ErrorCode code, @Nullable String detail) {
        String title = HttpStatus.getMessage(status);
        return ApiJson.MAPPER.writeValueAsBytes(new Problem(
                "about:blank",
                title,
                status,
                Objects.requireNonNullElse(detail, title),
                code.name().toLowerCase(Locale.ROOT)));
    }
}
