package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.cluster.schedule.Schedules;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnSet;
import org.jspecify.annotations.Nullable;

/** Drives dataset "d" through a state machine with encoded commands. Every chunk has ten rows. */
final class CatalogFixture {
    private final CatalogStateMachine stateMachine = new CatalogStateMachine();
    private int keyCount;

    Catalog getCatalog() {
        return stateMachine.getCatalog();
    }

    String createKey() {
        return "key-" + keyCount++;
    }

    long applyCommand(Command command) {
        return CommandResult.CODEC
                .decoder()
                .apply(stateMachine.applyCommand(1, new LogEntry(1, 1L, command).toBytes()))
                .requireValue();
    }

    long beginImport() {
        return applyCommand(new ImportCommands.BeginImport(createKey(), "", "d", 4, 100, Import.SourceFiles.NONE));
    }

    void addBlob(long importId, int chunkIndex, String blobName, @Nullable String fileName) {
        applyCommand(new ImportCommands.AddChunks(
                importId, List.of(new StoredChunk(chunkIndex, 10, createBlob(blobName)).withFileName(fileName))));
    }

    /** Imports one chunk per element of {@code fileNames}. */
    void importFiles(boolean labelled, String... fileNames) {
        long importId = beginImport();
        for (int index = 0; index < fileNames.length; index++) {
            addBlob(importId, index, BlobNames.getChunkName(importId, index, 0), fileNames[index]);
            if (labelled) {
                addBlob(importId, index, BlobNames.getLabelsName(importId, index, 0), null);
            }
        }
        commitImport(importId);
    }

    /** Commits the stored chunks without checking their replicas. */
    void commitImport(long importId) {
        int chunkCount = getCatalog().requireImport(importId).chunks().size();
        applyCommand(new ImportCommands.CommitImport(importId, chunkCount, true, null, null, true, null));
    }

    void setSchedule(ScheduleRequest request, long nowEpochMillis) {
        String key = createKey();
        applyCommand(new Schedules.SetRequest(ClientRequest.create(key), key, "d", Schedules.createDefinition(request))
                .createCommand(nowEpochMillis));
    }

    long submitBuild() {
        return applyCommand(
                BuildCommands.SubmitBuild.fromRequest(createKey(), "d", new BuildRequest(null, null, null), 0));
    }

    void publishBuild(long buildId) {
        applyCommand(new BuildCommands.PublishVersion(
                buildId, "digest", createBlob(new BuildKey(buildId, 0).getManifestName()), List.of()));
        finishBuild(buildId, BuildState.COMMITTED);
    }

    long commitBuild() {
        long buildId = submitBuild();
        publishBuild(buildId);
        return buildId;
    }

    void finishBuild(long buildId, BuildState state) {
        applyCommand(new BuildCommands.FinishBuild(buildId, state, Build.Outcome.createUncommitted(null)));
    }

    /** Checks that a snapshot restores the whole catalog. */
    void checkSnapshot() {
        CatalogStateMachine restored = new CatalogStateMachine();
        restored.restoreSnapshot(stateMachine.captureSnapshot().get());
        assertThat(restored.getCatalog()).isEqualTo(getCatalog());
    }

    static String digestLabels(List<String> labels) {
        return SequenceDigest.digestColumns(ColumnSet.fromColumns(
                Map.of(ColumnSet.LABEL_NAME, AttributeColumn.copyValues(AttributeType.STRING, labels))));
    }

    static Blob createBlob(String name) {
        return new Blob(name, 1, 0, List.of());
    }
}
