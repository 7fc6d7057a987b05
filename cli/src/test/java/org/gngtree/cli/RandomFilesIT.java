package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.FileChunks;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Every row and label of files in random layouts equals what h5py, pyarrow, pandas or NumPy reads back. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RandomFilesIT {
    private static final long SEED = Long.getLong("gngtree.files.seed", 1);
    private static final int FILE_COUNT = 360;
    private static final int IMPORTED_FILE_COUNT = 36;

    /** Each stored row takes a request. */
    private static final int MAX_IMPORTED_ROW_COUNT = 600;

    private static final int THREAD_COUNT = 4;

    /** A prime, so that the reads start at all offsets within the files' chunks and pages. */
    private static final int READ_ROW_COUNT = 137;

    @TempDir
    static Path directory;

    private static Path shared;
    private static List<RandomFile> files;

    /** An entry of the script's {@code cases.json}. */
    record RandomFile(
            String name,
            List<String> layout,
            List<String> vectorColumns,
            @Nullable String labelColumn,
            List<String> labels,
            int rowCount,
            int dimension) {
        void assertRow(int row, float[] actual, int offset, FloatBuffer expected) {
            float[] expectedRow = new float[dimension];
            expected.get(row * dimension, expectedRow);
            assertThat(Arrays.copyOfRange(actual, offset, offset + dimension))
                    .as("row %d", row)
                    .isEqualTo(expectedRow);
        }

        FloatBuffer readExpectedRows() throws IOException {
            return ByteBuffer.wrap(Files.readAllBytes(shared.resolve(name + ".rows")))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer();
        }
    }

    @FunctionalInterface
    private interface FileCheck {
        void checkFile(RandomFile file) throws Exception;
    }

    @BeforeAll
    static void writeFiles() throws Exception {
        Path python = findPython();
        assumeTrue(python != null, "no python3 on PATH has h5py, hdf5plugin, pandas and pyarrow");
        shared = Files.createDirectory(directory.resolve("shared"));
        Path log = directory.resolve("python.log");

        int status = runPython(python, log, "src/test/python/write_random_files.py", shared, SEED, FILE_COUNT);

        assertThat(status).as(Files.readString(log)).isZero();
        files = List.of(ApiJson.MAPPER.readValue(shared.resolve("cases.json").toFile(), RandomFile[].class));
    }

    @Test
    void readersReturnWhatTheWritersReadBack() {
        checkFiles(files, file -> {
            ReadOptions options = ReadOptions.DEFAULT.toBuilder()
                    .setVectorColumns(file.vectorColumns)
                    .setLabelColumn(file.labelColumn)
                    .setAllowsRounding(true)
                    .setAllowsIntegerColumns(true)
                    .build();
            VectorFile input = VectorFiles.inspectFiles(
                            List.of(LocalFile.describeFile(shared.resolve(file.name))), options)
                    .getFirst();
            assertThat(input.rowCount()).isEqualTo(file.rowCount);
            assertThat(input.dimension()).isEqualTo(file.dimension);

            FileChunks chunks = new FileChunks(0, file.rowCount, READ_ROW_COUNT);
            FloatBuffer expected = file.readExpectedRows();
            List<String> labels = new ArrayList<>();
            try (VectorFile.RowCursor cursor = input.openCursor()) {
                for (int index = 0; index < chunks.getEndIndex(); index++) {
                    FileChunks.Chunk chunk = chunks.readChunk(cursor, index, Integer.MAX_VALUE);
                    labels.addAll(chunk.labels());
                    for (int row = 0; row < chunks.getRowCount(index); row++) {
                        file.assertRow(index * READ_ROW_COUNT + row, chunk.values(), row * file.dimension, expected);
                    }
                }
            }
            assertThat(labels).isEqualTo(file.labels);
        });
    }

    /** Each dataset receives its file three times: from the command, from the workers, and from S3 through one of them. */
    @Test
    void importsStoreWhatTheWritersReadBack() throws Exception {
        assumeTrue(SeaweedServer.findProgram().isPresent(), "the SeaweedFS program 'weed' is not on PATH");
        try (SeaweedServer s3 = new SeaweedServer(SeaweedServer.findProgram().get(), directory.resolve("s3"))) {
            Launcher launcher = Launcher.create(directory)
                    .withVariable("GNGTREE_IMPORT_SOURCES", shared + "," + s3.getEndpoint())
                    .withVariable("GNGTREE_S3_ACCESS_KEY_ID", SeaweedServer.ACCESS_KEY_ID)
                    .withVariable("GNGTREE_S3_SECRET_ACCESS_KEY", SeaweedServer.SECRET_ACCESS_KEY);
            JsonNode status = launcher.startCluster(1, 2);
            String endpoint = status.get("endpoints").get(0).asString();
            try (GngTreeClient client = new GngTreeClient(ClientOptions.create(List.of(endpoint)))) {
                List<RandomFile> importedFiles = files.stream()
                        .filter(file -> file.rowCount <= MAX_IMPORTED_ROW_COUNT)
                        .limit(IMPORTED_FILE_COUNT)
                        .toList();
                checkFiles(importedFiles, file -> {
                    Path path = shared.resolve(file.name);
                    s3.putObject("lab/" + file.name, path);
                    CommandResult.runInProcess(createImportCommand(file, endpoint, path))
                            .assertSuccess();
                    CommandResult.runInProcess(createImportCommand(file, endpoint, path, "--on-workers"))
                            .assertSuccess();
                    launcher.runCommand(createImportCommand(
                                    file,
                                    endpoint,
                                    "s3://lab/" + file.name,
                                    "--s3-endpoint=" + s3.getEndpoint(),
                                    "--s3-region=us-east-1",
                                    "--on-workers=" + (files.indexOf(file) % 2 == 0)))
                            .assertSuccess();
                    assertStoredCopies(client, endpoint, file, 3);
                });
            } finally {
                launcher.runCommand("cluster", "stop", "--directory", "cluster");
            }
        }
    }

    /** The checks of rounding and of identifiers would refuse some of the random integers. */
    private static Object[] createImportCommand(RandomFile file, String endpoint, Object... arguments) {
        List<Object> command = new ArrayList<>(List.of("dataset", "import", file.name, "--endpoint", endpoint));
        command.addAll(List.of("--allow-rounding", "--allow-integer-columns", "--allow-duplicates"));
        command.addAll(List.of(arguments));
        if (!file.vectorColumns.isEmpty()) {
            command.add("--vector-column=" + String.join(",", file.vectorColumns));
        }
        if (file.labelColumn != null) {
            command.add("--label-column=" + file.labelColumn);
        }
        return command.toArray();
    }

    private static void assertStoredCopies(GngTreeClient client, String endpoint, RandomFile file, int copyCount)
            throws IOException {
        int rowCount = copyCount * file.rowCount;
        assertThat(client.getDataset(file.name).rowCount()).isEqualTo(rowCount);
        FloatBuffer expected = file.readExpectedRows();
        for (int id = 0; id < rowCount; id++) {
            float[] actual = client.getRow(file.name, id, null).vector();
            assertThat(actual).hasSize(file.dimension);
            file.assertRow(id % file.rowCount, actual, 0, expected);
        }
        if (file.labelColumn == null) {
            return;
        }

        CommandResult.runInProcess("build", "submit", file.name, "--wait", "--endpoint", endpoint)
                .assertSuccess();
        float[] lower = new float[file.dimension];
        float[] upper = new float[file.dimension];
        Arrays.fill(lower, -Float.MAX_VALUE);
        Arrays.fill(upper, Float.MAX_VALUE);
        var answer = client.runQuery(file.name, QueryRequest.createBox(lower, upper));
        assertThat(answer.labels()).hasSize(rowCount);
        for (int index = 0; index < rowCount; index++) {
            long id = answer.ids()[index];
            assertThat(answer.labels().get(index)).as("the label of row %d", id).isEqualTo(file.labels.get((int)
                    (id % file.rowCount)));
        }
    }

    /** Reports every file that fails, with its layout. */
    private static void checkFiles(List<RandomFile> checkedFiles, FileCheck check) {
        try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Executable> results = new ArrayList<>();
            for (RandomFile file : checkedFiles) {
                Future<?> result = executor.submit(() -> {
                    try {
                        check.checkFile(file);
                    } catch (Exception | AssertionError failure) {
                        throw new AssertionError(file.name + " " + file.layout + ": " + failure, failure);
                    }
                });
                results.add(result::get);
            }
            assertAll("seed " + SEED, results);
        }
    }

    private static @Nullable Path findPython() throws Exception {
        for (String entry : System.getenv("PATH").split(File.pathSeparator, -1)) {
            Path python = Path.of(entry, "python3");
            if (Files.isExecutable(python)
                    && runPython(
                                    python,
                                    directory.resolve("probe.log"),
                                    "-c",
                                    "import h5py, hdf5plugin, pandas, pyarrow")
                            == 0) {
                return python;
            }
        }
        return null;
    }

    private static int runPython(Path python, Path log, Object... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(python.toString()));
        Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start()
                .waitFor();
    }
}
