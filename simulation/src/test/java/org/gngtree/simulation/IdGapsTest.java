package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.simulation.check.ReferenceScan;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.runtime.TestFiles;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Builds, queries and repairs chunks with id gaps. No command creates them yet, so the test replaces the files of an open import. */
class IdGapsTest {
    private static final String DATASET = "gaps";
    private static final int DIMENSION = 2;
    private static final int CHUNK_COUNT = 10;
    private static final int CHUNK_ROW_COUNT = 300;
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 32);

    private final RowFileScenario scenario = new RowFileScenario();
    private final SimulatedCluster cluster = scenario.scripted.cluster;
    private final Client client = scenario.scripted.client;
    private final RowBlock rows = generateRows();

    @ParameterizedTest
    @EnumSource(names = {"ON_BUILDER", "NONE"})
    void digestAnswersAndRowReadsUseTheStoredIds(ExecutionPlan.RowFiles rowFiles) {
        scenario.scripted.runUnchecked(() -> {
            importRows();
            buildAndCheck(rowFiles);
            for (long id = 0; id <= rows.getId(CHUNK_ROW_COUNT); id++) {
                assertThat(findRowError(id))
                        .isEqualTo(Arrays.binarySearch(rows.getIds(), id) < 0 ? ErrorCode.NOT_FOUND : null);
            }
        });
    }

    @Test
    void lostChunkIsRestoredWithItsGaps() {
        scenario.scripted.runUnchecked(() -> {
            String chunkName = importRows();
            buildAndCheck(ExecutionPlan.RowFiles.ON_BUILDER);
            destroyChunk(
                    chunkName,
                    () -> cluster.listNodes(node -> cluster.hasIntactFile(node.getName(), chunkName))
                                    .size()
                            >= 3);
            buildAndCheck(ExecutionPlan.RowFiles.NONE);
        });
    }

    @Test
    void partialChunkReportsNoLostRowAsAbsent() {
        scenario.scripted.runUnchecked(() -> {
            String chunkName = importRows();
            buildAndCheck(ExecutionPlan.RowFiles.ON_BUILDER);
            List<String> rowFileNames = List.copyOf(scenario.listRowFiles().keySet());
            rowFileNames.subList(0, rowFileNames.size() / 2).forEach(scenario::destroyFile);
            destroyChunk(
                    chunkName,
                    () -> PartialChunks.findBlob(cluster.getCommittedCatalog(), chunkName)
                            .isPresent());

            assertThat(IntStream.range(0, CHUNK_ROW_COUNT).mapToObj(row -> findRowError(rows.getId(row))))
                    .containsOnly(null, ErrorCode.UNAVAILABLE);
        });
    }

    private void destroyChunk(String chunkName, BooleanSupplier isRepaired) {
        scenario.destroyFile(chunkName);
        client.callWithRetries("verify", api -> api.verifyVersion(DATASET, null));
        scenario.scripted.convergence.waitUntilResolved(
                "the repair", () -> isRepaired.getAsBoolean() ? null : "it is incomplete");
    }

    /** Returns null after checking the row's vector. */
    private @Nullable ErrorCode findRowError(long id) {
        try {
            float[] vector = client.callNode(client.drawNode(), api -> api.getRow(DATASET, id))
                    .vector();
            int offset = Arrays.binarySearch(rows.getIds(), id) * DIMENSION;
            assertThat(vector).isEqualTo(Arrays.copyOfRange(rows.getValues(), offset, offset + DIMENSION));
            return null;
        } catch (ApiException error) {
            return error.getCode();
        }
    }

    private void buildAndCheck(ExecutionPlan.RowFiles rowFiles) {
        BuildRequest request = new BuildRequest(
                PARAMETERS.seed(), 3 * CHUNK_COUNT, PARAMETERS.leafSize(), new ExecutionPlan(null, rowFiles));
        long buildId = client.callWithRetries("submit", api -> api.submitBuild(DATASET, request, rowFiles.name()))
                .id();
        scenario.scripted.convergence.waitUntilResolved(
                "the build",
                () -> client.callWithRetries("poll", api -> api.getBuild(buildId))
                                .state()
                                .isFinal()
                        ? null
                        : "it is running");
        RowBlock copy = new RowBlock(DIMENSION, 0);
        copy.addRows(rows);
        NodeSpec root = NodeSpec.createRoot(PARAMETERS, rows.getRowCount(), 0, rows.getId(rows.getRowCount() - 1));
        assertThat(client.callWithRetries("poll", api -> api.getBuild(buildId)).treeDigest())
                .isEqualTo(HexFormat.of()
                        .formatHex(SubtreeBuilder.build(PARAMETERS, root, copy)
                                .root()
                                .hash()));
        assertThat(client.callWithRetries("verify", api -> api.verifyVersion(DATASET, null))
                        .valid())
                .isTrue();

        QueryRequest query = QueryRequest.createKnn(new float[DIMENSION], 1000);
        long[] expectedIds = ReferenceScan.scanRows(spreadValues(), DIMENSION, rows.getIds(), query).stream()
                .mapToLong(ReferenceScan.Hit::id)
                .toArray();
        for (Answer answer : List.of(
                client.callWithRetries("query", api -> api.runQuery(DATASET, query)),
                client.callWithRetries("scan", api -> api.runScan(DATASET, query)))) {
            assertThat(answer.ids()).isEqualTo(expectedIds);
            assertThat(answer.labels()).isEqualTo(createLabels(expectedIds));
        }
    }

    /** Returns the values with each row at the index of its id. */
    private float[] spreadValues() {
        float[] values = new float[(int) (rows.getId(rows.getRowCount() - 1) + 1) * DIMENSION];
        for (int row = 0; row < rows.getRowCount(); row++) {
            System.arraycopy(rows.getValues(), row * DIMENSION, values, (int) rows.getId(row) * DIMENSION, DIMENSION);
        }
        return values;
    }

    /** Returns the name of the first chunk. */
    private String importRows() {
        long importId = client.callWithRetries(
                        "begin", api -> api.beginImport(DATASET, new ImportRequest(DIMENSION, 0), "key"))
                .id();
        IntStream.range(0, CHUNK_COUNT)
                .forEach(index -> client.runWithRetries(
                        "upload", api -> api.uploadChunk(importId, index, null, new byte[DIMENSION * Float.BYTES])));
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        cluster.rewriteLog(command -> {
            Command inner = command instanceof RequestCommands.ApplyRequest request ? request.action() : command;
            return inner instanceof ImportCommands.AddChunks added
                    ? new ImportCommands.AddChunks(
                            importId, replaceChunk(importId, added.chunks().getFirst()))
                    : command;
        });
        cluster.getNodes().forEach(cluster::startNode);
        scenario.scripted.convergence.awaitNodes();
        assertThat(client.callWithRetries("commit", api -> api.commitImport(importId, CHUNK_COUNT))
                        .rowCount())
                .isEqualTo(rows.getRowCount());
        return cluster.getCommittedCatalog()
                .requireDataset(DATASET)
                .input()
                .findChunk(0)
                .blobName();
    }

    private List<StoredChunk> replaceChunk(long importId, StoredChunk placeholder) {
        int index = placeholder.index();
        RowBlock chunk = new RowBlock(DIMENSION, CHUNK_ROW_COUNT);
        chunk.copyRows(rows, index * CHUNK_ROW_COUNT, chunk.reserveRows(CHUNK_ROW_COUNT), CHUNK_ROW_COUNT);
        ChunkIds ids = ChunkIds.fromIds(chunk.getIds());
        ColumnSet labels = ColumnSet.fromColumns(Map.of(
                ColumnSet.LABEL_NAME, AttributeColumn.copyValues(AttributeType.STRING, createLabels(chunk.getIds()))));
        ids.numberRows(0, 0, chunk);
        String chunkName = BlobNames.getChunkName(importId, index, RowChecksum.sumRows(chunk));
        String labelName = BlobNames.getLabelsName(importId, index, labels.computeHash());
        ByteArrayOutputStream chunkFile = new ByteArrayOutputStream();
        ByteArrayOutputStream labelFile = new ByteArrayOutputStream();
        try {
            ChunkFile.write(chunkFile, chunkName, DIMENSION, chunk.getValues(), ids);
            ColumnFile.writeColumns(labelFile, labelName, labels, ids);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        List<String> replicas = placeholder.blob().replicas();
        return List.of(
                new StoredChunk(
                        index,
                        CHUNK_ROW_COUNT,
                        storeFile(chunkName, chunkFile.toByteArray(), replicas),
                        null,
                        null,
                        ids.countAbsentIds(),
                        null),
                new StoredChunk(index, CHUNK_ROW_COUNT, storeFile(labelName, labelFile.toByteArray(), replicas)));
    }

    private Blob storeFile(String name, byte[] contents, List<String> replicas) {
        for (String worker : replicas) {
            SimulatedDisk disk = cluster.getNode(worker).getMachine().getDisk();
            SortedMap<String, SimulatedFile> files = disk.copyFiles();
            files.put(name, TestFiles.createFile(contents));
            disk.replaceFiles(files);
        }
        return new Blob(name, contents.length, Checksums.computeCrc(contents, 0, contents.length), replicas);
    }

    private static List<String> createLabels(long[] ids) {
        return Arrays.stream(ids).mapToObj(id -> "row-" + id).toList();
    }

    /** A commit starts each chunk directly after the previous one, so all gaps are inside chunks. */
    private static RowBlock generateRows() {
        SplittableRandom random = new SplittableRandom(1);
        RowBlock rows = new RowBlock(DIMENSION, CHUNK_COUNT * CHUNK_ROW_COUNT);
        for (long id = -1; rows.getRowCount() < CHUNK_COUNT * CHUNK_ROW_COUNT; ) {
            id += rows.getRowCount() % CHUNK_ROW_COUNT > 0 && random.nextInt(5) == 0 ? random.nextInt(2, 9) : 1;
            rows.addRow(id, new float[] {random.nextFloat(), random.nextFloat()}, 0);
        }
        return rows;
    }
}
