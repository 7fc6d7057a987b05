package org.gngtree.server.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Problem;
import org.jspecify.annotations.Nullable;

/** Renders errors as RFC 9457 problem details. */
final class ProblemResponses {
    private static final String CONTENT_TYPE = "application/problem+json";

    private ProblemResponses() {}

    static void sendProblem(Context context, ErrorCode code, @Nullable String detail) {
        if (code.isRetryable()) {
            context.header(Header.RETRY_AFTER, "1");
        }
        if (code == ErrorCode.UNAUTHENTICATED) {
            context.header(Header.WWW_AUTHENTICATE, "Bearer");
        }
        context.status(code.getHttpStatus())
                .contentType(CONTENT_TYPE)
                .result(encodeProblem(code.getHttpStatus(), code, detail));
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
