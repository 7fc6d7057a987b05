package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.api.Test;

/** A source may stall, so it must not be accessed on shared threads. A refused path reveals which threads access it. */
class SourceReadTest {
    private static final String LOCATION = "/not-allowed/rows.fbin";

    private final Set<Object> workClasses = new HashSet<>();
    private final ScriptedCluster scripted =
            new ScriptedCluster((descriptor, settings, runtime, log) -> NodeFactory.PRODUCTION.startNode(
                    descriptor,
                    settings,
                    new NodeRuntime(recordRefusals(runtime.scheduler()), runtime.transport(), runtime.disk()),
                    log));

    @Test
    void workersAccessSourcesOnlyOnSourceThreads() {
        LoadRequest load = new LoadRequest(
                List.of(new LoadRequest.SourceFile("rows", LOCATION, null, 1)), null, null, null, null, null, null);
        DigestRequest digest = new DigestRequest(List.of(new DigestRequest.SizedFile(LOCATION, null, 1)), null);
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(10, false);
            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("loaded", new ImportRequest(1, 1), "key"))
                    .id();

            assertThatThrownBy(() -> scripted.client.runWithRetries("load", api -> api.loadFiles(importId, load)))
                    .hasMessageContaining(LOCATION);
            assertThatThrownBy(() -> scripted.client.runWithRetries("digest", api -> api.digestFiles(digest)))
                    .hasMessageContaining(LOCATION);
        });

        assertThat(workClasses).containsExactly(Scheduler.WorkClass.SOURCE);
    }

    private Scheduler recordRefusals(Scheduler scheduler) {
        return (Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    try {
                        return method.invoke(scheduler, arguments);
                    } catch (InvocationTargetException error) {
                        if (String.valueOf(error.getCause()).contains(LOCATION)) {
                            workClasses.add(arguments[0]);
                        }
                        throw error.getCause();
                    }
                });
    }
}
