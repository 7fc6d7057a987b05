package org.gngtree.cluster.node;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.api.ClusterApi;

/** Combines one implementation per resource into a {@link ClusterApi}. */
final class CompositeApi {
    private CompositeApi() {}

    /** Throws unless {@code implementations} cover every interface that {@link ClusterApi} extends. */
    @SuppressWarnings("ReferenceEquality") // A proxy equals only itself.
    static ClusterApi combineImplementations(Object... implementations) {
        Map<Class<?>, Object> targets = new HashMap<>();
        targets.put(Object.class, new Object());
        for (Class<?> resourceApi : ClusterApi.class.getInterfaces()) {
            targets.put(
                    resourceApi,
                    Stream.of(implementations)
                            .filter(resourceApi::isInstance)
                            .findFirst()
                            .orElseThrow(() -> new IllegalArgumentException("no implementation of " + resourceApi)));
        }
        return (ClusterApi) Proxy.newProxyInstance(
                ClusterApi.class.getClassLoader(), new Class<?>[] {ClusterApi.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("equals")) {
                        return proxy == arguments[0];
                    }
                    try {
                        return method.invoke(targets.get(method.getDeclaringClass()), arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
    }
}
