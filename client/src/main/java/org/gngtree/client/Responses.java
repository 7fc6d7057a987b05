package org.gngtree.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.channels.UnresolvedAddressException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLHandshakeException;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Problem;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Converts the outcome of an HTTP exchange to an API record or an {@link ApiException}. */
final class Responses {
    private static final JsonMapper MAPPER = ApiJson.MAPPER
            .rebuild()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.USE_LONG_FOR_INTS)
            .build();

    /** The statuses with which a proxy reports that it could not reach the node. */
    private static final Set<Integer> GATEWAY_STATUSES = Set.of(502, 504);

    private Responses() {}

    static <T> T parseBody(HttpResponse<byte[]> response, Class<T> type) {
        T value = parseJson(response.body(), type);
        if (value == null) {
            throw new ApiException(
                    ErrorCode.INTERNAL,
                    response.uri() + " did not reply with a " + type.getSimpleName() + "; is it a gngtree node?");
        }
        return value;
    }

    /** Converts a response with an error status, whose body a proxy rather than a node may have written. */
    static ApiException convertError(HttpResponse<byte[]> response) {
        int status = response.statusCode();
        Problem problem = parseJson(response.body(), Problem.class);
        if (problem == null || problem.detail() == null) {
            return new ApiException(findCode(status), response.uri() + " replied with HTTP status " + status);
        }
        ErrorCode code = Arrays.stream(ErrorCode.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(problem.code()))
                .findFirst()
                .orElseGet(() -> findCode(status));
        return new ApiException(code, problem.detail());
    }

    /** Converts the lack of a response. The outcome of the call is unknown. */
    static ApiException convertFailure(URI endpoint, IOException failure) {
        return new ApiException(ErrorCode.UNAVAILABLE, endpoint + ": " + describeFailure(failure), failure);
    }

    /** Returns whether the request was certainly not sent. */
    static boolean isConnectionFailure(@Nullable Throwable failure) {
        return failure instanceof ConnectException || failure instanceof SSLHandshakeException;
    }

    private static String describeFailure(IOException failure) {
        Throwable rootCause = failure;
        while (rootCause.getCause() != null) {
            rootCause = rootCause.getCause();
        }
        if (failure instanceof SSLHandshakeException) {
            return "TLS handshake failed; check the CA certificate and the host name (" + rootCause.getMessage() + ")";
        }
        if (failure instanceof ConnectException) {
            return rootCause instanceof UnresolvedAddressException ? "unknown host" : "cannot connect";
        }
        return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }

    private static <T> @Nullable T parseJson(byte[] body, Class<T> type) {
        try {
            return MAPPER.readValue(body, type);
        } catch (JacksonException exception) {
            return null;
        }
    }

    private static ErrorCode findCode(int status) {
        if (GATEWAY_STATUSES.contains(status)) {
            return ErrorCode.UNAVAILABLE;
        }
        return Arrays.stream(ErrorCode.values())
                .filter(code -> code.getHttpStatus() == status)
                .findFirst()
                .orElse(ErrorCode.INTERNAL);
    }
}
