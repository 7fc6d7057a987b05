package org.gngtree.server.http;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Fields;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.RequestMemory;
import org.jspecify.annotations.Nullable;

/** The parameters and the body of one HTTP request. */
final class HttpExchange implements Exchange {

    /** Some HTTP libraries and gateways send an empty object or null for an absent body. */
    private static final Pattern EMPTY_BODY = Pattern.compile("\\s*+(\\{\\s*+}|null)?\\s*+");

    private final Request request;
    private final Map<String, String> parameters = new LinkedHashMap<>();
    private final InputStream body;
    private @Nullable RequestBody admittedBody;
    private Runnable bodyListener = () -> {};
    private Consumer<Object> bodyCheck = _ -> {};

    HttpExchange(Request request) {
        this.request = request;
        this.body = Content.Source.asInputStream(request);
    }

    /** Returns the path parameters and the accepted query parameters. */
    Map<String, String> getParameters() {
        return parameters;
    }

    @Nullable
    CaseEvidence getEvidence() {
        return admittedBody == null ? null : admittedBody.getEvidence();
    }

    InputStream getBody() {
        return body;
    }

    /** Allows the body to be read. {@code listener} runs once that has happened, and can refuse the request. */
    void admitBody(RequestMemory memory, ClientPace pace, Runnable listener) {
        for (String encoding : request.getHeaders().getCSV(HttpHeader.CONTENT_ENCODING, false)) {
            if (!encoding.equalsIgnoreCase("identity")) {
                throw createInvalid(
                        "Content-Encoding '%s' is not supported; send the body uncompressed".formatted(encoding));
            }
        }
        admittedBody = new RequestBody(request, body, memory, pace);
        bodyListener = listener;
    }

    /** {@code check} receives the parsed JSON body before the operation does, and can refuse the request. */
    void setBodyCheck(Consumer<Object> check) {
        bodyCheck = check;
    }

    /** Refuses other query parameters, because ignoring a misspelled one would change the meaning of the request. */
    void parseQueryParameters(List<String> expectedNames) {
        if (request.getHttpURI().getQuery() == null) {
            return;
        }
        Fields fields;
        try {
            fields = Request.extractQueryParameters(request, StandardCharsets.UTF_8);
        } catch (RuntimeException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, "the query string is not percent-encoded UTF-8", exception);
        }
        for (Fields.Field field : fields) {
            if (!expectedNames.contains(field.getName())) {
                throw createInvalid("query parameter '%s' is unknown; this route takes %s"
                        .formatted(
                                field.getName(),
                                expectedNames.isEmpty() ? "none" : "'" + String.join("', '", expectedNames) + "'"));
            }
            if (field.getValues().stream().distinct().count() > 1) {
                throw createInvalid("query parameter '%s' has several values".formatted(field.getName()));
            }
            parameters.put(field.getName(), field.getValue());
        }
    }

    @Override
    public @Nullable String getOptionalString(String name) {
        return parameters.get(name);
    }

    @Override
    public String getString(String name) {
        String value = parameters.get(name);
        if (value == null) {
            throw createInvalid("query parameter '%s' is required".formatted(name));
        }
        return value;
    }

    @Override
    public @Nullable Long getOptionalLong(String name) {
        return parameters.containsKey(name) ? getLong(name) : null;
    }

    @Override
    public long getLong(String name) {
        return parseParameter(name, Long::valueOf, "a 64-bit integer");
    }

    @Override
    public int getInt(String name) {
        return parseParameter(name, Integer::valueOf, "a 32-bit integer");
    }

    @Override
    public boolean getFlag(String name) {
        return getOptionalString(name) != null && getBoolean(name);
    }

    @Override
    public boolean getBoolean(String name) {
        String value = getString(name);
        if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw createInvalid("parameter '%s' must be true or false, not '%s'".formatted(name, value));
        }
        return Boolean.parseBoolean(value);
    }

    @Override
    public @Nullable String getIdempotencyKey() {
        return request.getHeaders().get(ApiHeaders.IDEMPOTENCY_KEY);
    }

    @Override
    public <T> T readJson(Class<T> type, int limitBytes) {
        T value = Objects.requireNonNull(admittedBody).readJson(type, limitBytes);
        bodyListener.run();
        bodyCheck.accept(value);
        return value;
    }

    @Override
    public byte[] readBody(int limitBytes) {
        byte[] bytes = Objects.requireNonNull(admittedBody).readBytes(limitBytes);
        bodyListener.run();
        return bytes;
    }

    /** For a route without a body, since ignoring a filter or {@code dry_run} would change the meaning of the request. */
    void requireEmptyBody() {
        if (!EMPTY_BODY
                .matcher(new String(readBody(ApiLimits.MAX_JSON_BYTES), StandardCharsets.ISO_8859_1))
                .matches()) {
            throw createInvalid(
                    "%s %s takes no request body, so nothing was done; see /v1/openapi.json for its parameters"
                            .formatted(request.getMethod(), request.getHttpURI().getPath()));
        }
    }

    private <T> T parseParameter(String name, Function<String, T> parser, String expectedType) {
        String value = getString(name);
        try {
            return parser.apply(value);
        } catch (NumberFormatException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "parameter '%s' must be %s, not '%s'".formatted(name, expectedType, value),
                    exception);
        }
    }

    private static ApiException createInvalid(String message) {
        return new ApiException(ErrorCode.INVALID_REQUEST, message);
    }
}
