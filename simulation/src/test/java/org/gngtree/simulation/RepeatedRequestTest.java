package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats requests after the state has changed, as an attempt does that has waited in a paused node. */
class RepeatedRequestTest {
    private static final BuildRequest BUILD = new BuildRequest(null, null, null);
    private static final ImportRequest IMPORT = new ImportRequest(2, 0);
    private static final byte[] ROW = new byte[2 * Float.BYTES];

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final Client client = scripted.client;

    @Test
    void refusedChangesOfADatasetStayRefused() {
        scripted.runUnchecked(() -> {
            List<Consumer<ClusterApi>> requests = List.of(
                    api -> api.deleteDataset("d", "key"),
                    api -> api.setRetention("d", 1, "key"),
                    api -> api.rollBackDataset("d", 1, "key"),
                    api -> api.removeFile("d", 1, "key"),
                    api -> api.setSchedule("d", new ScheduleRequest("@daily", null, null, null), "key"),
                    api -> api.deleteSchedule("d", "key"),
                    api -> api.submitBuild("d", BUILD, "key"));
            assertRefused(requests, ErrorCode.NOT_FOUND);
            createVersion();

            assertRefused(requests, ErrorCode.NOT_FOUND);
        });
    }

    @Test
    void refusedRequestsForLaterIdsStayRefused() {
        scripted.runUnchecked(() -> {
            createVersion();
            long importId = scripted.cluster.getCommittedCatalog().lastId() + 1;
            List<Consumer<ClusterApi>> requests = List.of(
                    api -> api.cancelBuild(importId + 1, "key"),
                    api -> api.abortImport(importId, "key"),
                    withRequestId("call", api -> api.uploadChunk(importId, 0, null, ROW)),
                    withRequestId("call", api -> api.uploadLabels(importId, 0, List.of("label"))),
                    withRequestId("call", api -> api.commitImport(importId, 0)));
            assertRefused(requests, ErrorCode.NOT_FOUND);
            client.runWithRetries("begin", api -> api.beginImport("d", IMPORT, "open"));
            client.runWithRetries("build", api -> api.submitBuild("d", BUILD, "second"));

            assertRefused(requests, ErrorCode.NOT_FOUND);
        });
    }

    @Test
    void refusalForLackOfSpaceIsFinalForTheCallButNotForTheKeyOfAnImport() {
        scripted.runUnchecked(() -> {
            ImportRequest request = new ImportRequest(2, 1_000_000);
            List<Consumer<ClusterApi>> requests = List.of(
                    withRequestId("call", api -> api.beginImport("a", request, "key")),
                    api -> api.beginImport("b", request.withResumable(false), "key"),
                    api -> api.generateDataset("c", createGeneration(1_000_000, 2), "key"));
            Consumer<ClusterApi> withKeyOnly = api -> api.beginImport("e", request, "key");
            changeDisks(disk ->
                    disk.fillSpace(scripted.cluster.getShape().settings().maxSubtreeBytes() + 2_000_000));
            assertRefused(requests, ErrorCode.INSUFFICIENT_SPACE);
            assertRefused(List.of(withKeyOnly), ErrorCode.INSUFFICIENT_SPACE);
            changeDisks(SimulatedDisk::freeSpace);

            assertRefused(requests, ErrorCode.INSUFFICIENT_SPACE);
            client.runWithRetries("begin", withRequestId("next call", api -> api.beginImport("a", request, "key")));
            client.runWithRetries("begin", withKeyOnly);
        });
    }

    @Test
    void keyWithAnyOtherParameterIsAConflict() {
        scripted.runUnchecked(() -> {
            createVersion();
            client.runWithRetries("retention", api -> api.setRetention("d", 9, "key"));
            client.runWithRetries("begin", api -> api.beginImport("d", IMPORT, "key"));
            client.runWithRetries("rollback", api -> api.rollBackDataset("d", 1, true, "key"));
            client.runWithRetries("remove", api -> api.removeFile("d", 1, "key"));
            ImportRequest explicitDefaults = new ImportRequest(
                    2, 0, false, Map.of(), false, List.of(), false, true, null, List.of(), false, false, null, null);
            client.runWithRetries("begin", api -> api.beginImport("d", explicitDefaults, "key"));
            client.runWithRetries(
                    "build", api -> api.submitBuild("d", createBuild(ExecutionPlan.RowFiles.ON_BUILDER), "first"));

            assertRefused(
                    List.of(
                            api -> api.beginImport("d", new ImportRequest(2, 10), "key"),
                            api -> api.beginImport("d", new ImportRequest(2, 0, true, null, null), "key"),
                            api -> api.beginImport("d", new ImportRequest(2, 0, null, Map.of("a", "1"), null), "key"),
                            api -> api.beginImport("d", new ImportRequest(2, 0, null, null, true), "key"),
                            api -> api.beginImport("d", IMPORT.withResumable(false), "key"),
                            api -> api.rollBackDataset("d", 1, false, "key"),
                            api -> api.removeFile("d", 2, "key"),
                            api -> api.submitBuild("d", createBuild(ExecutionPlan.RowFiles.NONE), "first")),
                    ErrorCode.CONFLICT);
        });
    }

    @Test
    void repeatedCommitWithAnotherChunkCountIsAConflict() {
        scripted.runUnchecked(() -> {
            long importId = client.callWithRetries("begin", api -> api.beginImport("d", IMPORT, "key"))
                    .id();
            client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, null, ROW));
            client.runWithRetries("commit", api -> api.commitImport(importId, 1));

            assertRefused(
                    List.of(api -> api.commitImport(importId, 0), api -> api.commitImport(importId, 2)),
                    ErrorCode.CONFLICT);
            client.runWithRetries("commit", api -> api.commitImport(importId, 1));
        });
    }

    @Test
    void delayedWriteUndoesNoLaterOne() {
        checkDelayedWrite("key");
    }

    @Test
    @ExpectedToFail("K14: a delayed write without an idempotency key equals a new one")
    void delayedWriteWithoutAKeyUndoesNoLaterOne() {
        checkDelayedWrite(null);
    }

    private void checkDelayedWrite(@Nullable String key) {
        scripted.runUnchecked(() -> {
            createVersion();
            Tasks tasks = new Tasks(scripted.cluster.getClientProcess());
            SimulatedNode pausedNode = scripted.cluster.getNode("worker-0");
            SimulatedNode otherNode = scripted.cluster.getNode("worker-1");
            Runnable resume = new Faults(scripted.cluster)
                    .injectFault(FaultKind.PAUSE, pausedNode)
                    .orElseThrow();
            var delayedWrite = tasks.forkTask(() -> client.callNode(pausedNode, api -> api.setRetention("d", 1, key)));
            client.callNode(otherNode, api -> api.setRetention("d", 1, key));
            client.callNode(otherNode, api -> api.setRetention("d", 3, "later"));

            resume.run();

            assertThat(tasks.awaitDone(delayedWrite, Duration.ofMinutes(1))).isTrue();
            assertThat(scripted.cluster
                            .getCommittedCatalog()
                            .requireDataset("d")
                            .retainedVersionCount())
                    .isEqualTo(3);
        });
    }

    @Test
    void writeOfADisconnectedClientIsDropped() {
        scripted.runUnchecked(() -> {
            createVersion();
            RequestContext context = new RequestContext(null, null, () -> false);

            assertThatThrownBy(() -> client.callNode(
                            client.drawNode(), api -> context.callAsCurrent(() -> api.setRetention("d", 1, null))))
                    .hasMessageContaining("closed the connection");
            assertThat(scripted.cluster
                            .getCommittedCatalog()
                            .requireDataset("d")
                            .retainedVersionCount())
                    .isEqualTo(2);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 130})
    void generationOfADisconnectedClientIsNotCommittedUntilItIsRepeated(int delaySeconds) {
        scripted.runUnchecked(() -> {
            GenerateRequest request = createGeneration(3000, 2);
            RequestContext context = new RequestContext(
                    null,
                    null,
                    () -> scripted.cluster.getCommittedCatalog().imports().isEmpty());
            assertThatThrownBy(() -> client.callNode(
                            client.drawNode(),
                            api -> context.callAsCurrent(() -> api.generateDataset("d", request, "key"))))
                    .hasMessageContaining("closed the connection");

            client.sleep(Duration.ofSeconds(delaySeconds));

            assertThat(scripted.cluster.getCommittedCatalog().datasets()).isEmpty();
            assertThat(client.callWithRetries("list", ClusterApi::listImports)).hasSize(delaySeconds < 120 ? 1 : 0);
            assertThat(client.callWithRetries("generate", api -> api.generateDataset("d", request, "key"))
                            .rowCount())
                    .isEqualTo(3000);
        });
    }

    @Test
    void generationThatWasRefusedAtItsCommitSucceedsOnlyAsANewRequest() {
        scripted.runUnchecked(() -> {
            GenerateRequest request = createGeneration(3000, 3);
            BiFunction<String, BooleanSupplier, Long> generate = (requestId, isConnected) -> client.callNode(
                    client.drawNode(),
                    api -> new RequestContext(requestId, null, isConnected)
                            .callAsCurrent(() ->
                                    api.generateDataset("d", request, "key").rowCount()));
            assertThatThrownBy(() -> generate.apply(
                            "first",
                            () -> scripted.cluster
                                    .getCommittedCatalog()
                                    .imports()
                                    .isEmpty()))
                    .hasMessageContaining("closed the connection");
            client.runWithRetries("generate", api -> api.generateDataset("d", createGeneration(100, 2), "other"));
            assertThatThrownBy(() -> generate.apply("first", () -> true)).hasMessageContaining("has dimension 2");
            assertThat(scripted.cluster.getCommittedCatalog().imports().values())
                    .as("the imports, of which a delayed attempt could commit an open one")
                    .noneMatch(stored -> stored.state() == Import.State.OPEN);
            client.runWithRetries("delete", api -> api.deleteDataset("d", "deletion"));

            assertThatThrownBy(() -> generate.apply("first", () -> true)).hasMessageContaining("has dimension 2");
            assertThat(generate.apply("second", () -> true)).isEqualTo(3000);
        });
    }

    private void createVersion() {
        client.runWithRetries("generate", api -> api.generateDataset("d", createGeneration(100, 2), "rows"));
        long buildId = client.callWithRetries("build", api -> api.submitBuild("d", BUILD, "first"))
                .id();
        while (scripted.cluster.getCommittedCatalog().isOwnerActive(buildId)) {
            client.sleep(Duration.ofMillis(100));
        }
    }

    private void changeDisks(Consumer<SimulatedDisk> change) {
        scripted.cluster
                .listNodes(SimulatedNode::isWorker)
                .forEach(worker -> change.accept(worker.getMachine().getDisk()));
        client.sleep(Duration.ofSeconds(5));
    }

    private void assertRefused(List<Consumer<ClusterApi>> requests, ErrorCode expectedCode) {
        assertThat(requests)
                .allSatisfy(request -> assertThatThrownBy(() -> client.runWithRetries("request", request))
                        .hasFieldOrPropertyWithValue("code", expectedCode));
    }

    private static Consumer<ClusterApi> withRequestId(String requestId, Consumer<ClusterApi> request) {
        return api -> new RequestContext(requestId, null, () -> true).callAsCurrent(() -> {
            request.accept(api);
            return true;
        });
    }

    private static GenerateRequest createGeneration(long rowCount, int dimension) {
        return new GenerateRequest(rowCount, "uniform", 1, dimension, false);
    }

    private static BuildRequest createBuild(ExecutionPlan.RowFiles rowFiles) {
        return new BuildRequest(null, null, null, new ExecutionPlan(null, rowFiles));
    }
}
