package org.gngtree.server.http;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.ClusterApi;
import org.jspecify.annotations.Nullable;

/**
 * Learns the inputs and the result of each API route by running its operation on placeholders. The route table thus
 * stays the only description of the API.
 */
final class RouteInspector implements Exchange {
    private final List<Parameter> parameters = new ArrayList<>();
    private @Nullable Class<?> bodyType;
    private @Nullable Method apiMethod;

    private RouteInspector() {}

    static List<Description> describeRoutes() {
        var inspector = new RouteInspector();
        ClusterApi api = (ClusterApi) Proxy.newProxyInstance(
                ClusterApi.class.getClassLoader(), new Class<?>[] {ClusterApi.class}, (_, method, _) -> {
                    inspector.apiMethod = method;
                    return createPlaceholder(method.getReturnType());
                });
        return ApiRoutes.createRoutes(api).stream()
                .map(inspector::describeRoute)
                .toList();
    }

    @Override
    public @Nullable String getOptionalString(String name) {
        addParameter(name, String.class, false, "");
        return null;
    }

    @Override
    public String getString(String name) {
        return addParameter(name, String.class, true, "");
    }

    @Override
    public @Nullable Long getOptionalLong(String name) {
        return addParameter(name, Long.class, false, 0L);
    }

    @Override
    public long getLong(String name) {
        return addParameter(name, Long.class, true, 0L);
    }

    @Override
    public int getInt(String name) {
        return addParameter(name, Integer.class, true, 0);
    }

    @Override
    public boolean getFlag(String name) {
        return addParameter(name, Boolean.class, false, false);
    }

    @Override
    public boolean getBoolean(String name) {
        return addParameter(name, Boolean.class, true, false);
    }

    @Override
    public @Nullable String getIdempotencyKey() {
        return getOptionalString(ApiHeaders.IDEMPOTENCY_KEY);
    }

    @Override
    public <T> T readJson(Class<T> type, int limitBytes) {
        bodyType = type;
        return type.cast(Objects.requireNonNull(createPlaceholder(type)));
    }

    @Override
    public byte[] readBody(int limitBytes) {
        bodyType = byte[].class;
        return new byte[0];
    }

    private Description describeRoute(Route route) {
        parameters.clear();
        bodyType = null;
        apiMethod = null;
        Object result = route.operation().apply(this);
        if (route.changesState()) {
            getIdempotencyKey();
            getOptionalString(ApiHeaders.REQUEST_ID);
        }
        Method method = Objects.requireNonNull(apiMethod, route.path() + " calls no method of ClusterApi");
        String resultField = result instanceof Map<?, ?> wrapper
                ? (String) wrapper.keySet().iterator().next()
                : null;
        return new Description(
                route,
                method.getName(),
                parameters.stream().distinct().toList(),
                bodyType,
                method.getGenericReturnType(),
                resultField);
    }

    private <T> T addParameter(String name, Class<T> type, boolean required, T placeholder) {
        parameters.add(new Parameter(name, type, required));
        return placeholder;
    }

    private static @Nullable Object createPlaceholder(Class<?> type) {
        if (type.isRecord()) {
            Class<?>[] componentTypes = Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new);
            try {
                Constructor<?> constructor = type.getDeclaredConstructor(componentTypes);
                constructor.setAccessible(true);
                return constructor.newInstance(Stream.of(componentTypes)
                        .map(RouteInspector::createPlaceholder)
                        .toArray());
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException("cannot create a placeholder of " + type, exception);
            }
        }
        if (type.isPrimitive() && type != void.class) {
            return Array.get(Array.newInstance(type, 1), 0);
        }
        return type == List.class ? List.of() : null;
    }

    /** A path parameter, a query parameter or a header. */
    record Parameter(String name, Class<?> type, boolean required) {}

    /**
     * The interface of a route.
     *
     * @param bodyType {@code byte[]} for a binary body, and null for none
     * @param resultField the only field of the reply, if that wraps the result
     */
    record Description(
            Route route,
            String operationName,
            List<Parameter> parameters,
            @Nullable Class<?> bodyType,
            Type resultType,
            @Nullable String resultField) {}
}
