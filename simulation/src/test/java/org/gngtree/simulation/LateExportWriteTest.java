package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportLocation;
import org.gngtree.cluster.membership.LeaderMethods;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A worker stalls before one of its accesses to the directory of an export, and continues after that directory has been moved away. Or it is full. */
class LateExportWriteTest {
    private static final String STALLED_WORKER = "worker-3";
    private static final int NO_ACCESS = 0;

    private final CompletableFuture<Void> resumption = new CompletableFuture<>();

    @TempDir
    private Path share;

    private int accessCount;
    private boolean isShareFull;

    /** The worker writes two parts. Each opens the directory, creates the temporary file, reads the manifest, and renames the file. */
    @CartesianTest(name = "stalls at access {0}, exports again: {1}")
    void stalledWorkerWritesNothingAtTheLocation(
            @CartesianTest.Values(ints = {3, 4, 8}) int stalledAccess,
            @CartesianTest.Values(booleans = {false, true}) boolean exportsAgain) {
        DeletionScenario scenario = createScenario(stalledAccess);
        File latest = share.resolve("latest").toFile();
        ExportLocation location = new ExportLocation(latest.toString(), null);
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 10, row -> "p" + row % 10);
            scenario.client.callWithRetries("export", api -> api.writeExport(DATASET, location, "first"));
            assertThat(accessCount).isGreaterThanOrEqualTo(stalledAccess);
            assertThat(latest.renameTo(share.resolve("archive").toFile())).isTrue();
            scenario.deletePersons("p1");
            if (exportsAgain) {
                scenario.client.callWithRetries("export", api -> api.writeExport(DATASET, location, "second"));
            }
            List<String> names = listNames(latest);
            assertThat(names).hasSize(exportsAgain ? 11 : 0);

            resumption.complete(null);
            scenario.client.sleep(Duration.ofMinutes(1));

            assertThat(listNames(latest)).containsExactlyInAnyOrderElementsOf(names);
        });
    }

    @Test
    void fullDirectoryFailsAndEndsTheExport() {
        DeletionScenario scenario = createScenario(NO_ACCESS);
        ExportLocation location = new ExportLocation(share.resolve("full").toString(), null);
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 10, row -> "p" + row % 10);
            isShareFull = true;

            for (int attempt = 0; attempt < 2; attempt++) {
                Throwable failure = scenario.client.callWithRetries(
                        "export", api -> catchThrowable(() -> api.writeExport(DATASET, location, "full")));

                assertThat(failure)
                        .hasMessageContaining("No space left on device")
                        .extracting("code")
                        .isEqualTo(ErrorCode.INSUFFICIENT_SPACE);
            }

            scenario.client.sleep(Duration.ofSeconds(10));
            assertThat(scenario.cluster
                            .getCommittedCatalog()
                            .requireDataset(DATASET)
                            .input()
                            .edits()
                            .exports())
                    .isEmpty();
            assertThat(listNames(share.resolve("full").toFile())).isEmpty();
        });
    }

    @Test
    void attemptThatRecordsAPartAfterTheCommitDoesNotRefuseTheRestore() {
        DeletionScenario scenario = createScenario(NO_ACCESS);
        ExportLocation location = new ExportLocation(share.resolve("export").toString(), null);
        Duration callDelay = Duration.ofSeconds(5);
        Function<String, DatasetStatus> restorer = receiver -> scenario.client.callNode(
                scenario.cluster.getNode(receiver), api -> api.loadExport("copy", location, "restore"));
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 2, row -> "p" + row % 10);
            scenario.client.callWithRetries("export", api -> api.writeExport(DATASET, location, "export"));
            scenario.cluster.getNetwork().delayCalls("coordinator-0"::equals, LeaderMethods.SUBMIT.name(), callDelay);
            CompletableFuture<Void> lateAttempt = scenario.client.startTask(() -> restorer.apply("coordinator-0"));
            scenario.client.sleep(Duration.ofSeconds(1));
            long rowCount = restorer.apply("coordinator-1").rowCount();
            lateAttempt.join();
            scenario.client.sleep(callDelay);

            assertThat(restorer.apply("coordinator-1").rowCount()).isEqualTo(rowCount);
        });
    }

    private DeletionScenario createScenario(int stalledAccess) {
        return new DeletionScenario(new ScriptedCluster((descriptor, settings, runtime, log) ->
                NodeFactory.PRODUCTION.startNode(
                        descriptor,
                        settings,
                        new NodeRuntime(
                                interceptAccesses(
                                        runtime.scheduler(),
                                        descriptor.name().equals(STALLED_WORKER) ? stalledAccess : NO_ACCESS),
                                runtime.transport(),
                                runtime.disk(),
                                AllowedSources.parseList(share.toString()),
                                runtime.identity()),
                        log)));
    }

    /** While the share is full, an access that creates a file fails afterwards, as a partial write does. */
    private <T> T runAccess(Scheduler.Work<T> work) throws IOException {
        File directory = share.resolve("full").toFile();
        int fileCount = listNames(directory).size();
        T result = runOutsideSimulation(work);
        if (isShareFull && listNames(directory).size() > fileCount) {
            throw new IOException("No space left on device");
        }
        return result;
    }

    private static List<String> listNames(File directory) {
        return List.of(Objects.requireNonNullElse(directory.list(), new String[0]));
    }

    /** A shared directory waits for real threads, for which a simulated thread must not park. */
    private static <T> T runOutsideSimulation(Scheduler.Work<T> work) throws IOException {
        FutureTask<T> task = new FutureTask<>(work::run);
        Thread.ofPlatform().start(task);
        while (!task.isDone()) {
            Thread.onSpinWait();
        }
        if (task.state() == Future.State.SUCCESS) {
            return task.resultNow();
        }
        if (task.exceptionNow() instanceof IOException error) {
            throw error;
        }
        throw (RuntimeException) task.exceptionNow();
    }

    private Scheduler interceptAccesses(Scheduler scheduler, int stalledAccess) {
        return (Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    if (method.getName().equals("runWork") && arguments[0] == Scheduler.WorkClass.SOURCE) {
                        if (stalledAccess != NO_ACCESS && ++accessCount == stalledAccess) {
                            resumption.join();
                        }
                        Scheduler.Work<?> work = (Scheduler.Work<?>) arguments[1];
                        return scheduler.runWork(Scheduler.WorkClass.SOURCE, () -> runAccess(work));
                    }
                    try {
                        return method.invoke(scheduler, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
    }
}
