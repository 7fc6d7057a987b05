package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.MatchedFile;
import org.gngtree.cluster.catalog.MergeCommands;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.core.data.Buffers;
import org.junit.jupiter.api.Test;

/** Merges files with long attributes, and replaces many merged files at once. */
class MergeLimitsTest {
    private static final DatasetSchema PLAIN_SCHEMA = new DatasetSchema(DIMENSION, List.of(), null, List.of(), false);

    @Test
    void mergedColumnFilesStayWithinTheLimitOfAChunk() {
        int fileCount = 64;
        int rowCount = 35;
        List<AttributeDefinition> attributes = IntStream.range(0, 16)
                .mapToObj(index -> new AttributeDefinition("note" + index, AttributeDefinition.Type.STRING))
                .toList();
        List<Object> values = IntStream.range(0, rowCount)
                .<Object>mapToObj("%01000d"::formatted)
                .toList();
        ChunkColumns columns = new ChunkColumns(
                null, attributes.stream().collect(Collectors.toMap(AttributeDefinition::name, _ -> values)));
        DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
        scenario.scripted.runUnchecked(() -> {
            long importId = uploadFiles(
                    scenario, fileCount, rowCount, new DatasetSchema(DIMENSION, List.of(), null, attributes, false));
            IntStream.range(0, fileCount)
                    .forEach(index -> scenario.client.runWithRetries(
                            "columns", api -> api.uploadColumns(importId, index, columns)));
            commitImport(scenario, importId, fileCount);
            awaitChunkCountBelow(scenario, fileCount);

            assertThat(scenario.listChunks())
                    .map(chunk -> ColumnSizes.getStoredBytes(scenario.cluster.getCommittedCatalog(), chunk))
                    .allMatch(byteCount -> byteCount <= ImportSession.MAX_CHUNK_BYTES);
        });
    }

    /** The pieces take longer than the idle timeout of an import, and the leader could merge them again meanwhile. */
    @Test
    void importReplacesAllMergedFilesAlthoughThePiecesAreSlow() {
        int fileCount = 200;
        DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
        scenario.scripted.runUnchecked(() -> {
            commitImport(scenario, uploadFiles(scenario, fileCount, 1, PLAIN_SCHEMA), fileCount);
            awaitChunkCountBelow(scenario, 2);
            long importId = uploadFiles(scenario, fileCount, 2, PLAIN_SCHEMA);
            scenario.cluster.rewriteProposals(command -> {
                if (command instanceof MergeCommands.RegroupFiles regroup) {
                    assertThat(regroup.regroupings())
                            .allMatch(step -> step.pieces().size() <= 8);
                }
                return command;
            });
            scenario.cluster.getNetwork().delayCalls(_ -> true, "erasure.rewrite", Duration.ofSeconds(6));

            DatasetStatus status = commitImport(scenario, importId, fileCount);

            assertThat(status.rowCount()).isEqualTo(2 * fileCount);
            assertThat(status.matchedFiles())
                    .hasSize(fileCount)
                    .allMatch(file -> file.outcome() == MatchedFile.Outcome.REPLACED);
        });
    }

    private static long uploadFiles(DeletionScenario scenario, int fileCount, int rowCount, DatasetSchema schema) {
        List<String> names =
                IntStream.range(0, fileCount).mapToObj(index -> "file-" + index).toList();
        Map<String, String> fingerprints =
                names.stream().collect(Collectors.toMap(name -> name, name -> rowCount + " rows of " + name));
        ImportRequest request = new ImportRequest(DIMENSION, 0, null, fingerprints, false)
                .withSchema(schema)
                .withFilePolicy(true, false);
        String key = scenario.createKey();
        long importId = scenario.client
                .callWithRetries("begin", api -> api.beginImport(DATASET, request, key))
                .id();
        IntStream.range(0, fileCount).forEach(index -> {
            ByteBuffer vectors =
                    Buffers.allocate(rowCount * DIMENSION * Float.BYTES).putFloat(index);
            scenario.client.runWithRetries(
                    "upload", api -> api.uploadChunk(importId, index, names.get(index), vectors.array()));
        });
        return importId;
    }

    private static DatasetStatus commitImport(DeletionScenario scenario, long importId, int chunkCount) {
        List<DatasetStatus> results = new ArrayList<>();
        scenario.scripted.convergence.runWithDeadline(
                "commit",
                () -> results.add(
                        scenario.client.callWithRetries("commit", api -> api.commitImport(importId, chunkCount))));
        return results.getFirst();
    }

    private static void awaitChunkCountBelow(DeletionScenario scenario, int count) {
        scenario.scripted.convergence.waitUntilResolved(
                "merge", () -> scenario.listChunks().size() < count ? null : "pending");
    }
}
