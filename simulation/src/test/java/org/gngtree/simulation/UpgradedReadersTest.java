package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.catalog.RowSchema;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An open import that release 0.4.0 or 0.5.0 has left in the catalog commits no chunk that its readers may have misread. */
class UpgradedReadersTest {
    private final ScriptedCluster scripted = new ScriptedCluster();
    private int earlierReaderVersion = 1;
    private boolean declaresSchema;

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void importOfFilesIsAbortedAtItsNextStep(int readerVersion, boolean repeatsBegin) {
        earlierReaderVersion = readerVersion;
        scripted.runUnchecked(() -> {
            long importId = openEarlierImport("1.csv");
            if (repeatsBegin) {
                assertThat(beginImport().open()).isFalse();
            }

            assertThatThrownBy(() -> scripted.client.callWithRetries("commit", api -> api.commitImport(importId, 1)))
                    .hasMessageContaining("changed the file readers");
            assertThat(scripted.cluster.getCommittedCatalog().datasets()).isEmpty();
        });
    }

    @Test
    void importOfRowsFromMemoryContinues() {
        scripted.runUnchecked(() -> {
            long importId = openEarlierImport(null);

            assertThat(beginImport().storedChunkIndexes()).containsExactly(0);
            assertThat(scripted.client
                            .callWithRetries("commit", api -> api.commitImport(importId, 1))
                            .rowCount())
                    .isEqualTo(1);
        });
    }

    @Test
    void uploadWithAFileNameContinuesAfterRelease050() {
        earlierReaderVersion = 2;
        declaresSchema = true;
        scripted.runUnchecked(() -> {
            long importId = openEarlierImport("1.csv");

            assertThat(scripted.client
                            .callWithRetries("commit", api -> api.commitImport(importId, 1))
                            .rowCount())
                    .isEqualTo(1);
        });
    }

    private long openEarlierImport(@Nullable String fileName) {
        scripted.cluster.rewriteProposals(this::downgradeCommand);
        long importId = beginImport().id();
        scripted.client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, fileName, new byte[Float.BYTES]));
        scripted.cluster.rewriteProposals(command -> command);
        return importId;
    }

    private ImportSession beginImport() {
        return scripted.client.callWithRetries(
                "begin", api -> api.beginImport("prints", new ImportRequest(1, 1), "key"));
    }

    private Command downgradeCommand(Command command) {
        Command action = command instanceof RequestCommands.ApplyRequest request ? request.action() : command;
        return action instanceof ImportCommands.BeginImport begin
                ? new ImportCommands.BeginImport(
                        begin.key(),
                        begin.parameters(),
                        begin.dataset(),
                        begin.dimension(),
                        begin.maxChunkRowCount(),
                        begin.files(),
                        new Import.Options(
                                1,
                                true,
                                RowSchema.NONE,
                                null,
                                earlierReaderVersion,
                                declaresSchema ? begin.options().declaredSchema() : null,
                                null,
                                null,
                                null))
                : command;
    }
}
