package org.gngtree.benchmarks;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;

/** Creates a {@link ClusterApi} from handlers for the few methods that a test needs. */
public final class FakeApi {
    private FakeApi() {}

    /** Each handler receives the arguments of the method that its key names. */
    public static ClusterApi createApi(Map<String, Function<Object[], Object>> handlers) {
        return (ClusterApi) Proxy.newProxyInstance(
                ClusterApi.class.getClassLoader(),
                new Class<?>[] {ClusterApi.class},
                (_, method, arguments) -> Objects.requireNonNull(handlers.get(method.getName()), method.getName())
                        .apply(arguments));
    }

    /** Returns an API whose method {@code methodName} calls {@code handler}. */
    public static ClusterApi createQueryApi(String methodName, Function<QueryRequest, Answer> handler) {
        return createApi(Map.of(methodName, arguments -> handler.apply((QueryRequest) arguments[1])));
    }
}
