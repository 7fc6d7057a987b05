package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.api.Test;

/** A worker whose disk fails reads counts as down, but is reachable and answers queries from the other workers' replicas. */
class DownWorkerActivationTest {
    private static final String FAILED_WORKER = "worker-0";

    private boolean failsReads;
    private final ScriptedCluster scripted =
            new ScriptedCluster((descriptor, settings, runtime, log) -> NodeFactory.PRODUCTION.startNode(
                    descriptor,
                    settings,
                    descriptor.name().equals(FAILED_WORKER)
                            ? new NodeRuntime(
                                    runtime.scheduler(), runtime.transport(), injectReadFailures(runtime.disk()))
                            : runtime,
                    log));

    @Test
    void workerWithAFailedDiskSwitchesBeforeAChangeIsAcknowledged() {
        scripted.runUnchecked(() -> {
            String dataset = scripted.dataset.getName();
            var coordinator = scripted.cluster.getNode("coordinator-0");
            scripted.importer.uploadDistinctRows(1000);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            failsReads = true;
            // Exceeds the probe interval, the heartbeat timeout and its propagation to all nodes.
            scripted.client.sleep(Duration.ofSeconds(30));

            for (long expectedVersion = 2; expectedVersion <= 6; expectedVersion++) {
                long previousVersion = expectedVersion - 1;
                scripted.client.callNode(coordinator, api -> api.rollBackDataset(dataset, previousVersion, null));
                assertThat(queryVersion()).isEqualTo(expectedVersion);
            }
            scripted.client.callNode(coordinator, api -> {
                api.deleteDataset(dataset, null);
                return true;
            });
            assertThatThrownBy(this::queryVersion).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        });
    }

    private long queryVersion() {
        return scripted.client
                .callNode(
                        scripted.cluster.getNode(FAILED_WORKER),
                        api -> api.runQuery(scripted.dataset.getName(), QueryRequest.createKnn(new float[2], 1)))
                .version();
    }

    private Disk injectReadFailures(Disk disk) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (failsReads && method.getName().startsWith("open")) {
                        throw new IOException("Input/output error");
                    }
                    try {
                        return method.invoke(disk, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
    }
}
