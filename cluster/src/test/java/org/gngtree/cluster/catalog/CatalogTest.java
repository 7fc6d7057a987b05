package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.gngtree.api.BuildState;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Drives the state machine with encoded commands, as the replicated log does. */
class CatalogTest {
    private static final long TERM = 7;
    private static final Build.Outcome NO_OUTCOME = Build.Outcome.createUncommitted(null);

    private final CatalogStateMachine stateMachine = new CatalogStateMachine();

    @BeforeEach
    void createDataset() {
        applyCommand(new MemberCommands.RegisterNodes(
                List.of(new Registration(new NodeDescriptor("w", NodeRole.WORKER, "z", "h:1", "http://h"), 2, null))));
        importChunks("first", 10, 5);
    }

    @Test
    void assignsConsecutiveIdsAcrossImportsAndPinsTheInputAtSubmission() {
        long buildId = submitBuild("key", 1);
        importChunks("second", 3);

        assertThat(getCatalog().requireDataset("d").input().listChunks(Long.MAX_VALUE))
                .extracting(Chunk::firstId)
                .containsExactly(0L, 10L, 15L);
        assertThat(getCatalog().getInput(buildId)).hasSize(2);
    }

    @Test
    void refusesToCommitAnImportWithAMissingChunk() {
        long importId = applyCommand(new ImportCommands.BeginImport("gap", "", "d", 4, 100, Import.SourceFiles.NONE));
        applyCommand(new ImportCommands.AddChunks(importId, List.of(createChunk(importId, 1, 8))));

        assertThatThrownBy(() -> applyCommand(new ImportCommands.CommitImport(importId, 1)))
                .hasMessageContaining("indexes up to 1");
        assertThat(getCatalog().describeDataset("d").rowCount()).isEqualTo(15);
    }

    @Test
    void refusesACommitForTheGenerationOfADeletedDataset() {
        long generation = getCatalog().getGeneration("d");
        long importId = applyCommand(new ImportCommands.BeginImport("late", "", "d", 4, 100, Import.SourceFiles.NONE));
        applyCommand(new ImportCommands.AddChunks(importId, List.of(createChunk(importId, 0, 8))));
        applyCommand(new DatasetCommands.DeleteDataset("k", "d"));

        assertThatThrownBy(() -> applyCommand(new ImportCommands.CommitImport(importId, 1, generation)))
                .hasMessageContaining("was deleted during the import");
        assertThat(getCatalog().datasets()).isEmpty();
    }

    @Test
    void provisionalVersionsRetireOnlyEachOther() {
        publishVersion(submitBuild("a", 1));
        publishVersion(submitBuild("b", 1));
        for (String key : List.of("c", "d", "e")) {
            publishVersion(
                    applyCommand(new BuildCommands.SubmitBuild(key, "d", 1, 16, 0, ExecutionPlan.DEFAULT, 0, true)));
        }
        assertThat(getCatalog().requireDataset("d").versions())
                .map(Version::number)
                .containsExactly(1L, 2L, 4L, 5L);

        publishVersion(submitBuild("f", 1));
        assertThat(getCatalog().requireDataset("d").versions())
                .map(Version::number)
                .containsExactly(2L, 5L, 6L);

        publishVersion(submitBuild("g", 1));
        assertThat(getCatalog().requireDataset("d").versions())
                .map(Version::number)
                .containsExactly(6L, 7L);
    }

    @Test
    void createsOneBuildPerKeyAndRefusesTheKeyWithOtherParameters() {
        assertThat(submitBuild("key", 1)).isEqualTo(submitBuild("key", 1));
        assertThatThrownBy(() -> submitBuild("key", 2)).hasMessageContaining("already used");
        assertThat(getCatalog().builds()).hasSize(1);
    }

    @Test
    void keepsTheHighestProgressAndStaysBelowOneUntilCommitted() {
        long buildId = submitBuild("key", 1);
        applyCommand(new BuildCommands.ReportProgress(buildId, new Build.Progress(1, "commit", null, Map.of())));
        applyCommand(new BuildCommands.ReportProgress(buildId, new Build.Progress(0.1, "scan", null, Map.of())));

        assertThat(getCatalog().requireBuild(buildId).progress().fraction()).isEqualTo(0.999);
    }

    @Test
    void ignoresACommandThatIsAppendedInAnotherTerm() {
        Catalog before = getCatalog();
        byte[] reply = stateMachine.applyCommand(
                TERM + 1, new LogEntry(TERM, 1L, new DatasetCommands.DeleteDataset("k", "d")).toBytes());

        assertThat(CommandResult.CODEC.decoder().apply(reply).errorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(getCatalog()).isEqualTo(before);
    }

    @Test
    void excludesCancellationAndPublicationFromEachOther() {
        long cancelledId = submitBuild("a", 1);
        applyCommand(new BuildCommands.FinishBuild(cancelledId, BuildState.CANCELLED, NO_OUTCOME));
        long publishedId = submitBuild("b", 1);
        publishVersion(publishedId);

        assertThatThrownBy(() -> publishVersion(cancelledId)).hasMessageContaining("already cancelled");
        assertThatThrownBy(() ->
                        applyCommand(new BuildCommands.FinishBuild(publishedId, BuildState.CANCELLED, NO_OUTCOME)))
                .hasMessageContaining("already published");
    }

    @Test
    void keepsTheFilesOfARolledBackBuildAndRemovesThoseOfARetiredOne() {
        long firstId = submitBuild("a", 1);
        long secondId = submitBuild("b", 2);
        publishVersion(firstId);
        publishVersion(secondId);
        applyCommand(new DatasetCommands.RollBack("k", "d", 1, false));
        applyCommand(new DatasetCommands.SetRetention("k", "d", 1));

        assertThat(getCatalog().requireDataset("d").versions())
                .containsExactly(new Version(3, firstId, 1, "digest", null));
        assertThat(getCatalog().blobs())
                .containsKey(new BuildKey(firstId, 0).getShardName(0))
                .doesNotContainKey(new BuildKey(secondId, 0).getShardName(0));
    }

    @Test
    void describesUnindexedRowsAndARollback() {
        assertThat(getCatalog().describeDataset("d").unindexedRowCount()).isEqualTo(15);
        long firstId = submitBuild("a", 1);
        importChunks("second", 3);
        publishVersion(firstId);
        assertThat(getCatalog().describeDataset("d").unindexedRowCount()).isEqualTo(3);
        publishVersion(submitBuild("b", 1));
        assertThat(getCatalog().describeDataset("d").unindexedRowCount()).isZero();
        assertThat(getCatalog().describeDataset("d").rolledBackTo()).isNull();

        applyCommand(new DatasetCommands.RollBack("k", "d", 1, false));

        assertThat(getCatalog().describeDataset("d").unindexedRowCount()).isEqualTo(3);
        assertThat(getCatalog().describeDataset("d").rolledBackTo()).isEqualTo(1);
    }

    @Test
    void updatesAReplicaByEntriesAndReplacesOneWithAnotherHistory() {
        Catalog replica = getCatalog();
        publishVersion(submitBuild("a", 1));
        CatalogUpdate byEntries = stateMachine.createUpdate(replica.revision(), replica.historyHash(), Supplier::get);
        CatalogUpdate bySnapshot =
                stateMachine.createUpdate(replica.revision(), replica.historyHash() + 1, Supplier::get);

        assertThat(byEntries.entries()).hasSize(2);
        assertThat(byEntries.applyTo(replica)).isEqualTo(getCatalog());
        assertThat(byEntries.findEndRevision()).isEqualTo(getCatalog().revision());
        assertThat(bySnapshot.snapshot()).isNotNull();
        assertThat(bySnapshot.applyTo(replica)).isEqualTo(getCatalog());
    }

    @Test
    void continuesTheVersionNumbersOfADeletedDataset() {
        long firstId = submitBuild("a", 1);
        publishVersion(firstId);
        applyCommand(new BuildCommands.FinishBuild(firstId, BuildState.COMMITTED, NO_OUTCOME));
        applyCommand(new DatasetCommands.DeleteDataset("k", "d"));
        importChunks("second", 3);
        publishVersion(submitBuild("b", 1));

        assertThat(getCatalog().requireDataset("d").versions())
                .extracting(Version::number)
                .containsExactly(2L);
    }

    @Test
    void skipsTheIdsThatAForcedRecoveryMayHaveLost() {
        long term = ReplicatedLog.TERMS_PER_EPOCH + 1;
        stateMachine.applyCommand(
                term,
                new LogEntry(
                                term,
                                1L,
                                new BuildCommands.SubmitBuild("k", "d", 1, 16, 0, ExecutionPlan.DEFAULT, 0, null))
                        .toBytes());

        assertThat(getCatalog().builds()).containsOnlyKeys(ReplicatedLog.TERMS_PER_EPOCH + 1);
    }

    private Catalog getCatalog() {
        return stateMachine.getCatalog();
    }

    private long applyCommand(Command command) {
        return CommandResult.CODEC
                .decoder()
                .apply(stateMachine.applyCommand(TERM, new LogEntry(TERM, 1L, command).toBytes()))
                .requireValue();
    }

    private long submitBuild(String key, long seed) {
        return applyCommand(new BuildCommands.SubmitBuild(key, "d", seed, 16, 0, ExecutionPlan.DEFAULT, 0, null));
    }

    private void publishVersion(long buildId) {
        applyCommand(new BuildCommands.PublishVersion(
                buildId,
                "digest",
                createBlob(new BuildKey(buildId, 0).getManifestName()),
                List.of(createBlob(new BuildKey(buildId, 0).getShardName(0)))));
    }

    private void importChunks(String key, int... rowCounts) {
        long importId = applyCommand(new ImportCommands.BeginImport(key, "", "d", 4, 100, Import.SourceFiles.NONE));
        for (int index = rowCounts.length - 1; index >= 0; index--) {
            applyCommand(
                    new ImportCommands.AddChunks(importId, List.of(createChunk(importId, index, rowCounts[index]))));
        }
        applyCommand(new ImportCommands.CommitImport(importId, rowCounts.length, true, null, null, true, null));
    }

    private static StoredChunk createChunk(long importId, int index, int rowCount) {
        return new StoredChunk(index, rowCount, createBlob(BlobNames.getChunkName(importId, index, 0)));
    }

    private static Blob createBlob(String name) {
        return new Blob(name, 1, 0, List.of("w"));
    }
}
