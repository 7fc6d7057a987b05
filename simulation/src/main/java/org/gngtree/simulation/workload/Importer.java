package org.gngtree.simulation.workload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.formats.Distribution;
import org.gngtree.formats.RowGenerator;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.SimulationRandom;

/** Appends rows to one dataset, one append at a time, by upload or by generation in the cluster. */
public final class Importer {
    private static final int UPLOAD_THREAD_COUNT = 4;

    private final Client client;
    private final SimulationRandom random;
    private final DatasetHistory dataset;
    private int keyCount;

    public Importer(SimulatedCluster cluster, DatasetHistory dataset) {
        this.client = new Client(cluster);
        this.random = cluster.getRandom();
        this.dataset = dataset;
    }

    /** Appends {@code rowCount} rows, and returns when that is acknowledged. */
    public void appendRows(int rowCount) {
        if (random.drawChance(0.4)) {
            generateRows(rowCount);
            return;
        }
        float[] rows = drawRows(rowCount);
        Upload upload = uploadRows(rows);
        dataset.beginAppend(rows);
        dataset.acknowledgeAppend(client.callWithRetries(
                "commit import " + upload.importId, api -> api.commitImport(upload.importId, upload.chunkCount)));
    }

    /** Uploads {@code rowCount} rows and aborts the import, which must leave no trace. */
    void abortRows(int rowCount) {
        long importId = uploadRows(drawRows(rowCount)).importId;
        client.runWithRetries("abort import " + importId, api -> api.abortImport(importId));
    }

    private void generateRows(int rowCount) {
        Distribution distribution = random.drawElement(List.of(Distribution.values()));
        long seed = random.nextLong();
        boolean sorted = random.drawChance(0.3);
        float[] rows = new float[rowCount * dataset.getDimension()];
        RowGenerator.create(distribution, seed, rowCount, dataset.getDimension(), sorted)
                .generateRows(0, rowCount, rows);
        GenerateRequest request =
                new GenerateRequest(rowCount, distribution.getName(), seed, dataset.getDimension(), sorted);
        String key = "generate-" + keyCount++;
        dataset.beginAppend(rows);
        dataset.acknowledgeAppend(
                client.callWithRetries(key, api -> api.generateDataset(dataset.getName(), request, key)));
    }

    private Upload uploadRows(float[] rows) {
        int dimension = dataset.getDimension();
        String key = "import-" + keyCount++;
        ImportRequest request = new ImportRequest(dimension, rows.length / dimension);
        ImportSession session = client.callWithRetries(key, api -> api.beginImport(dataset.getName(), request, key));
        int chunkLength = session.maxChunkRowCount() * dimension;
        int chunkCount = Math.ceilDiv(rows.length, chunkLength);
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable uploadChunks = () -> {
            while (nextIndex.get() < chunkCount) {
                int index = nextIndex.getAndIncrement();
                int length = Math.min(chunkLength, rows.length - index * chunkLength);
                ByteBuffer bytes = ByteBuffer.allocate(length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
                bytes.asFloatBuffer().put(rows, index * chunkLength, length);
                client.runWithRetries(
                        "upload chunk " + index + " of import " + session.id(),
                        api -> api.uploadChunk(session.id(), index, null, bytes.array()));
            }
        };
        Stream.generate(() -> client.startTask(uploadChunks))
                .limit(UPLOAD_THREAD_COUNT)
                .toList()
                .forEach(CompletableFuture::join);
        return new Upload(session.id(), chunkCount);
    }

    /** Draws rows around a few centres. A coarse grid produces duplicates, and ties across shards. */
    private float[] drawRows(int rowCount) {
        int dimension = dataset.getDimension();
        double[] centres = random.doubles(random.nextLong(1, 8) * dimension).toArray();
        double gridStep = random.drawElement(List.of(0x1p-20, 0x1p-20, 0x1p-6, 0x1p-2));
        float[] rows = new float[rowCount * dimension];
        for (int row = 0; row < rowCount; row++) {
            int centreOffset = random.nextInt(centres.length / dimension) * dimension;
            for (int axis = 0; axis < dimension; axis++) {
                double value = centres[centreOffset + axis] + random.nextDouble(-0.1, 0.1);
                rows[row * dimension + axis] = (float) (Math.rint(value / gridStep) * gridStep);
            }
        }
        return rows;
    }

    private record Upload(long importId, int chunkCount) {}
}
