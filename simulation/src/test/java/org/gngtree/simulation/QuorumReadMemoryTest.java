package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/** A coordinator's heap is sized for two copies of the catalog: that of its state machine, and its replica. */
class QuorumReadMemoryTest {
    private static final Duration CATCH_UP_DURATION = Duration.ofMinutes(1);

    /** The lambdas of {@code Function.andThen} lead to the handlers of remote calls. */
    private static final List<String> TRAVERSED_PACKAGES = List.of("org.gngtree.cluster.", "java.util.function.");

    private final Map<String, ClusterNode> nodes = new HashMap<>();
    private final ScriptedCluster scripted = new ScriptedCluster((descriptor, settings, runtime, log) -> {
        ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
        nodes.put(descriptor.name(), node);
        node.start();
        return node.getApi();
    });
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void runningCoordinatorServesFromItsTwoCatalogs() {
        scripted.runUnchecked(() -> {
            beginImport();
            assertThat(countCatalogCopies("coordinator-0")).isEqualTo(2);
            cluster.getNode("coordinator-1").getMachine().killProcess();
            cluster.getNode("coordinator-2").getMachine().killProcess();

            startNodes("coordinator-1");

            assertThat(isReady("coordinator-1")).isTrue();
            assertThat(countCatalogCopies("coordinator-0")).isBetween(1L, 2L);
            assertThat(countCatalogCopies("coordinator-1")).isEqualTo(1);
        });
    }

    /** The state machine and the replica will each load a copy when the third coordinator starts. */
    @Test
    void coordinatorThatCannotServeKeepsNoCatalog() {
        scripted.runUnchecked(() -> {
            beginImport();
            cluster.getNodes().forEach(node -> node.getMachine().killProcess());

            startNodes("coordinator-0", "coordinator-1");

            assertThat(isReady("coordinator-0")).isFalse();
            assertThat(countCatalogCopies("coordinator-0")).isZero();
        });
    }

    private void beginImport() {
        scripted.client.callWithRetries("begin", api -> api.beginImport("open", new ImportRequest(1, 1), "key"));
        scripted.client.sleep(Duration.ofSeconds(5));
    }

    private void startNodes(String... names) {
        Stream.of(names).map(cluster::getNode).forEach(cluster::startNode);
        scripted.client.sleep(CATCH_UP_DURATION);
    }

    private boolean isReady(String name) {
        return scripted.client
                .callNode(cluster.getNode(name), api -> api.getNodeStatus())
                .ready();
    }

    /** Counts the instances of the only import that the node references. Catalogs that share their data have one together. */
    private long countCatalogCopies(String name) {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> pending = new ArrayDeque<>(List.of(Objects.requireNonNull(nodes.get(name))));
        while (!pending.isEmpty()) {
            Object next = pending.pop();
            if (visited.add(next)) {
                streamReferences(next).filter(Objects::nonNull).forEach(pending::push);
            }
        }
        return visited.stream().filter(Import.class::isInstance).count();
    }

    private static Stream<?> streamReferences(Object source) {
        return switch (source) {
            case Map<?, ?> map -> map.values().stream();
            case Collection<?> collection -> collection.stream();
            default ->
                TRAVERSED_PACKAGES.stream().anyMatch(source.getClass().getName()::startsWith)
                        ? Stream.of(source.getClass().getDeclaredFields())
                                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                                .map(field -> readField(field, source))
                        : Stream.empty();
        };
    }

    private static Object readField(Field field, Object source) {
        return ReflectionSupport.tryToReadFieldValue(field, source).getOrThrow(IllegalStateException::new);
    }
}
