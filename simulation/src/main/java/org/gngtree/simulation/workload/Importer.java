package org.gngtree.simulation.workload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.check.RowAttributes;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.gngtree.simulation.runtime.Trace;
import org.jspecify.annotations.Nullable;

/** Changes the files of one dataset, one change at a time: by upload, by generation in the cluster, or by removal. */
public final class Importer {
    private static final double FINE_GRID_STEP = 0x1p-20;

    private static final int UPLOAD_THREAD_COUNT = 4;
    private static final List<String> TEXT_SAMPLES = List.of(
            "", "print", "<b>&amp;</b>", "\"'`", "../a\\b/", "\0\t\r\n\033[2J", "指纹\uD83D\uDD0D", "x".repeat(200));

    private final Client client;
    private final SimulationRandom random;
    private final DatasetHistory dataset;
    private final Trace trace;
    private int keyCount;

    public Importer(SimulatedCluster cluster, DatasetHistory dataset) {
        this(cluster, dataset, cluster.getRandom());
    }

    /** With its own {@code random}, the rows do not depend on the events that precede their import. */
    public Importer(SimulatedCluster cluster, DatasetHistory dataset, SimulationRandom random) {
        this.client = new Client(cluster);
        this.random = random;
        this.dataset = dataset;
        this.trace = cluster.getTrace();
    }

    /** Appends at least {@code minRowCount} rows, and returns when that is acknowledged. */
    public void appendRows(int minRowCount) {
        int rowCount = minRowCount;
        while (!dataset.getInput().permitsChange(rowCount)) {
            rowCount++;
        }
        if (random.drawChance(0.4)) {
            generateRows(rowCount);
        } else {
            boolean labelled = random.nextBoolean();
            importRows(drawRows(rowCount), labelled, /* hasAttributes= */ keyCount % 3 != 2);
        }
    }

    /** Appends {@code rowCount} rows as one or more files. */
    public void uploadFiles(int rowCount, boolean labelled) {
        importRows(drawRows(rowCount), labelled);
    }

    /** Imports unlabelled rows with almost no duplicates. A search reads no row of a leaf whose rows are all equal. */
    public void uploadDistinctRows(int rowCount) {
        importRows(drawRows(rowCount, () -> FINE_GRID_STEP), /* labelled= */ false);
    }

    /** Imports rows near the diagonal, whose codes are in a rotated basis. */
    public void uploadCorrelatedRows(int rowCount) {
        int dimension = dataset.getDimension();
        float[] rows = new float[rowCount * dimension];
        for (int index = 0; index < rows.length; index++) {
            rows[index] =
                    index % dimension == 0 ? random.nextFloat() : rows[index - 1] + random.nextFloat(-0.05f, 0.05f);
        }
        importRows(rows, /* labelled= */ false);
    }

    private void importRows(float[] rows, boolean labelled) {
        importRows(rows, labelled, /* hasAttributes= */ false);
    }

    private void importRows(float[] rows, boolean labelled, boolean hasAttributes) {
        int rowCount = rows.length / dataset.getDimension();
        List<String> labels = labelled ? drawLabels(rowCount) : null;
        Upload upload = uploadRows(rows, labels, hasAttributes);
        RowAttributes attributes = dataset.getInput().getAttributes();
        if (hasAttributes) {
            attributes.addRows(
                    dataset.getInput().getNextId(), dataset.getInput().getNextId() + rowCount);
        }
        dataset.getInput().beginAppend(rows, labels, upload.fileRowCounts);
        acknowledgeChange(client.callWithRetries(
                "commit import " + upload.importId, api -> api.commitImport(upload.importId, upload.chunkCount)));
        if (hasAttributes) {
            attributes.acknowledgeColumns();
            trace.incrementCounter("imports with attributes");
        }
    }

    /** Removes {@code file}, unless that would repeat an earlier row count, such as 0. */
    public void removeFile(ImportedFile file) {
        if (dataset.getInput().permitsChange(-file.rowCount())) {
            dataset.getInput().beginRemoval(file);
            acknowledgeChange(client.callWithRetries(
                    "remove file " + file.id(), api -> api.removeFile(dataset.getName(), file.id())));
            trace.incrementCounter("file removals");
        }
    }

    /** Uploads {@code rowCount} rows and aborts the import, which must leave no trace. */
    void abortRows(int rowCount) {
        long importId = uploadRows(
                        drawRows(rowCount),
                        random.nextBoolean() ? drawLabels(rowCount) : null,
                        /* hasAttributes= */ false)
                .importId;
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
        dataset.getInput().beginAppend(rows, null, Map.of("", rowCount));
        acknowledgeChange(client.callWithRetries(key, api -> api.generateDataset(dataset.getName(), request, key)));
    }

    private Upload uploadRows(float[] rows, @Nullable List<String> labels, boolean hasAttributes) {
        int dimension = dataset.getDimension();
        String key = "import-" + keyCount++;
        ImportRequest unnamed = new ImportRequest(dimension, rows.length / dimension);
        ImportRequest request = hasAttributes
                ? unnamed.withSchema(new DatasetSchema(dimension, List.of(), null, RowAttributes.COLUMNS, false))
                : unnamed;
        long firstId = dataset.getInput().getNextId();
        ImportSession session = client.callWithRetries(key, api -> api.beginImport(dataset.getName(), request, key));
        int chunkLength = session.maxChunkRowCount() * dimension;
        int chunkCount = Math.ceilDiv(rows.length, chunkLength);
        List<String> fileNames = new ArrayList<>();
        Map<String, Integer> fileRowCounts = new LinkedHashMap<>();
        for (int index = 0; index < chunkCount; index++) {
            boolean startsFile = index == 0 || random.drawChance(2.0 / chunkCount);
            fileNames.add(startsFile ? random.drawElement(TEXT_SAMPLES) + index : fileNames.getLast());
            fileRowCounts.merge(
                    fileNames.getLast(),
                    Math.min(chunkLength, rows.length - index * chunkLength) / dimension,
                    Integer::sum);
        }
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable uploadChunks = () -> {
            while (nextIndex.get() < chunkCount) {
                int index = nextIndex.getAndIncrement();
                int length = Math.min(chunkLength, rows.length - index * chunkLength);
                ByteBuffer bytes = ByteBuffer.allocate(length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
                bytes.asFloatBuffer().put(rows, index * chunkLength, length);
                client.runWithRetries(
                        "upload chunk " + index + " of import " + session.id(),
                        api -> api.uploadChunk(session.id(), index, fileNames.get(index), bytes.array()));
                if (labels != null || hasAttributes) {
                    int firstRow = index * session.maxChunkRowCount();
                    int endRow = firstRow + length / dimension;
                    ChunkColumns columns = new ChunkColumns(
                            labels == null ? null : labels.subList(firstRow, endRow),
                            hasAttributes ? RowAttributes.listValues(firstId + firstRow, firstId + endRow) : null);
                    client.runWithRetries(
                            "upload labels " + index + " of import " + session.id(),
                            api -> api.uploadColumns(session.id(), index, columns));
                }
            }
        };
        Stream.generate(() -> client.startTask(uploadChunks))
                .limit(UPLOAD_THREAD_COUNT)
                .toList()
                .forEach(CompletableFuture::join);
        return new Upload(session.id(), chunkCount, fileRowCounts);
    }

    private List<String> drawLabels(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(row -> random.drawElement(TEXT_SAMPLES) + (row % 10 == 0 ? "" : keyCount + "/" + row))
                .toList();
    }

    private void acknowledgeChange(DatasetStatus status) {
        dataset.acknowledgeChange(status);
        dataset.getInput().checkFiles(client.callWithRetries("list files", api -> api.listFiles(dataset.getName())));
    }

    /** Draws rows around a few centres. A coarse grid produces duplicates, and ties across shards. */
    private float[] drawRows(int rowCount) {
        return drawRows(rowCount, () -> random.drawElement(List.of(FINE_GRID_STEP, FINE_GRID_STEP, 0x1p-6, 0x1p-2)));
    }

    private float[] drawRows(int rowCount, DoubleSupplier gridStepSupplier) {
        int dimension = dataset.getDimension();
        double[] centres = random.doubles(random.nextLong(1, 8) * dimension).toArray();
        double gridStep = gridStepSupplier.getAsDouble();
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

    private record Upload(long importId, int chunkCount, Map<String, Integer> fileRowCounts) {}
}
