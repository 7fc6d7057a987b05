package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A file that ends the workers that read it. A worker that survives refuses the path, which shows that it got the task. */
class FatalLoadTest {
    private static final LoadRequest REQUEST = new LoadRequest(
            List.of(new LoadRequest.SourceFile("rows", "/rows.parquet", null, 1)), null, null, null, null, null, null);

    private final List<String> readers = new ArrayList<>();
    private int fatalReadCount = Integer.MAX_VALUE;
    private boolean restartsWorkers;
    private Duration readDuration = Duration.ZERO;
    private final ScriptedCluster scripted =
            new ScriptedCluster((descriptor, settings, runtime, log) -> NodeFactory.PRODUCTION.startNode(
                    descriptor,
                    settings,
                    new NodeRuntime(
                            injectCrashes(descriptor.name(), runtime.scheduler()), runtime.transport(), runtime.disk()),
                    log));

    /** A long read gets duplicates before its worker ends. */
    @ParameterizedTest
    @CsvSource({"coordinator-0, 0", "coordinator-0, 900", "worker-0, 0", "worker-1, 0"})
    void taskEndsAtMostTwoWorkers(String receiver, int readSeconds) {
        readDuration = Duration.ofSeconds(readSeconds);
        scripted.runUnchecked(() -> {
            long importId = beginImport();

            assertThatThrownBy(() -> loadFile(receiver, importId))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL)
                    .hasMessageContainingAll("/rows.parquet", "2 workers were lost");
            assertThat(readers).hasSize(2).doesNotContain(receiver);
        });
    }

    @Test
    void earlierCrashesAndOneLossDoNotStopTheTask() {
        fatalReadCount = 1;
        scripted.runUnchecked(() -> {
            long importId = beginImport();
            scripted.cluster.getNode("worker-0").getMachine().killProcess();
            scripted.cluster.getNode("worker-1").getMachine().killProcess();

            assertThatThrownBy(() -> loadFile("coordinator-0", importId))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void unrelatedCrashesOfWorkersThatRestartDoNotStopTheTask(int crashCount) {
        fatalReadCount = crashCount;
        restartsWorkers = true;
        scripted.runUnchecked(() -> {
            long importId = beginImport();

            assertThatThrownBy(() -> loadFile("coordinator-0", importId))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            assertThat(readers).hasSize(crashCount);
        });
    }

    @Test
    void taskEndsNoThirdWorkerWhileTheLostOnesRestart() {
        restartsWorkers = true;
        scripted.runUnchecked(() -> {
            long importId = beginImport();

            assertThatThrownBy(() -> loadFile("coordinator-0", importId))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL);
            assertThat(readers).hasSize(5);
            assertThat(readers.stream().distinct()).hasSize(2);
        });
    }

    @Test
    @ExpectedToFail("K61: two workers that crash during one task and never restart count as a fatal file, and give 500")
    void twoUnrelatedCrashesDoNotStopTheTask() {
        fatalReadCount = 2;
        scripted.runUnchecked(() -> {
            long importId = beginImport();

            assertThatThrownBy(() -> loadFile("coordinator-0", importId))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
        });
    }

    private long beginImport() {
        scripted.importer.uploadFiles(10, false);
        return scripted.client
                .callWithRetries("begin", api -> api.beginImport("loaded", new ImportRequest(1, 1), "key"))
                .id();
    }

    /** Runs in the receiver's process, because the simulated client gives up before a task gets a duplicate. */
    private void loadFile(String receiver, long importId) {
        SimulatedNode node = scripted.cluster.getNode(receiver);
        CompletableFuture<Boolean> result = new Tasks(node.getMachine().getProcess()).forkTask(() -> {
            node.findApi().loadFiles(importId, REQUEST);
            return true;
        });
        while (!result.isDone() && node.findApi() != null) {
            scripted.client.sleep(Duration.ofSeconds(1));
        }
        assertThat(result).isDone();
        Tasks.joinUnwrapped(result);
    }

    private Scheduler injectCrashes(String name, Scheduler scheduler) {
        return (Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    if (arguments != null
                            && arguments[0] == Scheduler.WorkClass.SOURCE
                            && readers.size() < fatalReadCount) {
                        readers.add(name);
                        scripted.client.startTask(() -> {
                            scripted.client.sleep(readDuration);
                            scripted.cluster.getNode(name).getMachine().killProcess();
                            if (restartsWorkers) {
                                scripted.client.sleep(Duration.ofMinutes(1));
                                scripted.cluster.startNode(scripted.cluster.getNode(name));
                            }
                        });
                        scheduler.startTimer(readDuration.plusMinutes(1)).join();
                    }
                    try {
                        return method.invoke(scheduler, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
    }
}
