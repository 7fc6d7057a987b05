package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.OpenImport;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.gngtree.formats.storage.SourceException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Imports files into one real cluster, whose workers may read the directory {@code shared} and a local SeaweedFS. */
class ImportIT {
    private static final int DIMENSION = 64;
    private static final Path SAMPLES =
            Path.of("../formats/src/test/resources/samples").toAbsolutePath();

    @TempDir
    static Path directory;

    private static Path shared;
    private static Launcher launcher;
    private static SeaweedServer s3Server;
    private static String endpoints;

    @BeforeAll
    static void startServers() throws Exception {
        shared = Files.createDirectory(directory.resolve("shared"));
        String sources = shared.toString();
        if (SeaweedServer.findProgram().isPresent()) {
            s3Server = new SeaweedServer(SeaweedServer.findProgram().get(), directory.resolve("s3"));
            sources += "," + s3Server.getEndpoint();
        }
        launcher = Launcher.create(directory);
        JsonNode status =
                launcher.withVariable("GNGTREE_IMPORT_SOURCES", sources).startCluster(1, 2);
        endpoints =
                status.get("endpoints").valueStream().map(JsonNode::asString).collect(Collectors.joining(","));
        launcher = launcher.withVariable("GNGTREE_ENDPOINT", endpoints);
    }

    @AfterAll
    static void stopServers() throws Exception {
        if (s3Server != null) {
            s3Server.close();
        }
        launcher.runCommand("cluster", "stop", "--directory", directory.resolve("cluster"))
                .assertSuccess();
    }

    @Test
    void repeatedImportAppendsAgainOnlyIfDuplicatesAreAllowed() throws IOException {
        Path nightly = Files.createDirectory(directory.resolve("nightly"));
        Path first = generateFile(nightly.resolve("1.fbin"), 100);
        Files.copy(SAMPLES.resolve("empty.parquet"), nightly.resolve("0.parquet"));

        assertThat(importRows("nightly", nightly)).isEqualTo(100);
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(100);
        assertThat(runApiCommand("dataset", "import", "nightly", first, "--skip-imported")
                        .err())
                .contains("skipped 1 of 1 files");
        generateFile(nightly.resolve("2.fbin"), 20, "--seed", 7);
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(120);
        assertThat(importRows("nightly", first, "--allow-duplicates")).isEqualTo(220);
        assertThat(importRows("nightly", first, "--allow-duplicates")).isEqualTo(320);
        generateFile(first, 3);
        runApiCommand("dataset", "import", "nightly", nightly, "--skip-imported")
                .assertFailure("1.fbin", "remove-file");
        assertThat(importRows("nightly", first, "--allow-duplicates")).isEqualTo(323);
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(323);
        runApiCommand("dataset", "delete", "nightly").assertSuccess();
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(23);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipImportedRefusesOtherVersionsOfAFileUntilItIsRemoved(boolean onWorkers) throws IOException {
        String dataset = "grown-" + onWorkers;
        Object[] command = {"dataset", "import", dataset, "--skip-imported", "--on-workers=" + onWorkers};
        List<String> rows =
                IntStream.range(0, 1000).mapToObj(row -> row + ".5,0.25").toList();
        Path file = Files.write(shared.resolve(dataset + ".csv"), rows.subList(0, 600));
        Path renamed = Files.copy(file, shared.resolve(dataset + "-renamed.csv"));
        runApiCommand(joinArguments(command, file)).assertSuccess();
        String advice = "dataset remove-file " + dataset + " --id 1";

        runApiCommand(joinArguments(command, renamed, "--header=true")).assertFailure("same bytes", advice);

        for (List<String> contents : List.of(rows.subList(0, 300), rows.subList(1, 601), rows)) {
            runApiCommand(joinArguments(command, Files.write(file, contents))).assertFailure("same path", advice);
        }

        runApiCommand("dataset", "remove-file", dataset, "--id", 1).assertSuccess();
        assertThat(runApiCommand(joinArguments(command, file))
                        .parseJson()
                        .get("row_count")
                        .asLong())
                .isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipImportedResolvesSymbolicLinks(boolean importsLinkFirst) throws IOException {
        String dataset = "linked-" + importsLinkFirst;
        Path file = writeCutFile(dataset + ".csv", 600, 2);
        Path link = Files.createSymbolicLink(shared.resolve(dataset + "-link.csv"), file);
        assertThat(importRows(dataset, importsLinkFirst ? link : file, "--skip-imported"))
                .isEqualTo(600);

        writeCutFile(dataset + ".csv", 1000, 0);

        runApiCommand("dataset", "import", dataset, importsLinkFirst ? file : link, "--skip-imported")
                .assertFailure("same path", "dataset remove-file " + dataset + " --id 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipImportedRecognizesFilesByContent(boolean onWorkers) throws IOException {
        String dataset = "content-" + onWorkers;
        String reader = "--on-workers=" + onWorkers;
        Path original = Files.createDirectory(shared.resolve(dataset));
        Files.writeString(original.resolve("a.csv"), "1.5,2.5\n");
        Files.writeString(original.resolve("b.csv"), "3.5,4.5\n5.5,6.5\n");
        assertThat(importRows(dataset, original)).isEqualTo(3);

        Path renamed = Files.move(original, shared.resolve(dataset + "-renamed"));
        Path file = Files.setLastModifiedTime(renamed.resolve("a.csv"), FileTime.fromMillis(0));
        assertThat(importRows(dataset, renamed, "--skip-imported", reader)).isEqualTo(3);
        assertThat(importRows(dataset, renamed, "--skip-imported", reader, "--header=false"))
                .isEqualTo(3);

        Files.setLastModifiedTime(Files.writeString(file, "7.5,2.5\n"), FileTime.fromMillis(0));
        Files.copy(file, renamed.resolve("copy.csv"));
        assertThat(importRows(dataset, renamed, "--skip-imported", reader)).isEqualTo(4);

        runApiCommand("dataset", "remove-file", dataset, "--id", 2).assertSuccess();
        CommandResult nightly = runApiCommand("dataset", "import", dataset, renamed, "--skip-imported", reader);
        assertThat(nightly.parseJson().get("row_count").asLong()).isEqualTo(2);
        assertThat(nightly.err()).contains("b.csv, which was removed");

        Path compressed = Files.createDirectory(shared.resolve(dataset + "-compressed"));
        for (String name : List.of("a.csv", "b.csv")) {
            try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed.resolve(name + ".gz")))) {
                Files.copy(renamed.resolve(name), output);
            }
        }
        assertThat(importRows(dataset, compressed, "--skip-imported", reader)).isEqualTo(2);
        assertThat(importRows(dataset, renamed.resolve("b.csv"), reader)).isEqualTo(4);
    }

    @Test
    void fileWithoutFingerprintIsRecognizedByItsRowsAndLabels() throws IOException {
        try (GngTreeClient client = createClient()) {
            long importId = client.beginImport("uploaded", new ImportRequest(1, 3), null)
                    .id();
            client.uploadChunk(importId, 0, null, new byte[2 * Float.BYTES]);
            client.uploadLabels(importId, 0, List.of("a", "b"));
            client.uploadChunk(importId, 1, null, new byte[Float.BYTES]);
            client.uploadLabels(importId, 1, List.of("c"));
            client.commitImport(importId, 2);
        }
        assertThat(importLastRow("c,0.0")).isEqualTo(3);
        runApiCommand("dataset", "remove-file", "uploaded", "--id", 1).assertSuccess();

        assertThat(importLastRow("c,0.0")).isZero();
        assertThat(importLastRow("d,0.0")).isZero();
        assertThatThrownBy(() -> importLastRow("c,0.5")).hasMessageContaining("--vector-column");
        assertThat(importLastRow("c,0.5", "--vector-column=x")).isEqualTo(3);
    }

    @Test
    void rollbackRestoresRemovedFileOnlyOnRequest() {
        importRows(
                "erased",
                generateFile(directory.resolve("kept.fbin"), 10),
                generateFile(directory.resolve("erased.fbin"), 5));
        runApiCommand("build", "submit", "erased", "--wait").assertSuccess();
        runApiCommand("dataset", "remove-file", "erased", "--id", 2).assertSuccess();
        runApiCommand("build", "submit", "erased", "--wait").assertSuccess();

        runApiCommand("dataset", "rollback", "erased", "--version", 1)
                .assertFailure("erased.fbin", "--allow-removed-files");

        JsonNode status = runApiCommand("dataset", "rollback", "erased", "--version", 1, "--allow-removed-files")
                .parseJson();
        assertThat(status.get("versions").findValuesAsString("row_count")).containsExactly("10", "15");
    }

    @Test
    void laterImportsFollowTheColumnOrderOfTheDataset() throws IOException {
        Path permuted = Files.writeString(shared.resolve("yx.csv"), "y,x\n4.5,3.5\n");
        importRows("axes", Files.writeString(shared.resolve("xy.csv"), "x,y\n1.5,2.5\n"));
        importRows("axes", permuted);
        importRows("axes", permuted, "--on-workers", "--allow-duplicates");

        assertSameDigest("axes", Files.writeString(directory.resolve("axes.csv"), "1.5,2.5\n3.5,4.5\n3.5,4.5\n"));
        assertThat(runApiCommand("query", "axes", "--file", permuted, "--k", 1).parseHits())
                .containsExactly("[1] [0.0]");
    }

    @Test
    void allImportsOfADatasetAreNormalizedOrNone() throws IOException {
        Path file = Files.writeString(shared.resolve("long.csv"), "0.375,0.5\n");
        importRows("unit", file, "--normalize");
        importRows("unit", file, "--normalize", "--on-workers", "--allow-duplicates");
        importRows("raw", file);

        runApiCommand("dataset", "import", "unit", file).assertFailure("import with --normalize");
        runApiCommand("dataset", "generate", "unit", "--count", 1, "--dimension", 2)
                .assertFailure("are normalized");
        runApiCommand("dataset", "import", "raw", file, "--normalize").assertFailure("import without --normalize");
        assertSameDigest("unit", Files.writeString(directory.resolve("unit.csv"), "0.6,0.8\n0.6,0.8\n"));
    }

    @Test
    @ExpectedToFail("K12: a query of a normalized dataset is not scaled to length 1")
    void rawQueryFindsItsNormalizedRowAtDistanceZero() throws IOException {
        Path file = Files.writeString(shared.resolve("raw-query.csv"), "3.0,4.0\n");
        importRows("raw-query", file, "--normalize", "--allow-integer-columns");
        runApiCommand("build", "submit", "raw-query", "--wait").assertSuccess();

        assertThat(runApiCommand("query", "raw-query", "--file", file, "--k", 1).parseHits())
                .containsExactly("[0] [0.0]");
    }

    @Test
    void importListShowsOpenImportsUntilTheyAreAborted() {
        try (GngTreeClient client = createClient()) {
            long importId = client.beginImport("abandoned", new ImportRequest(1, 10), null)
                    .id();
            client.uploadChunk(importId, 0, null, new byte[3 * Float.BYTES]);

            JsonNode listed = runApiCommand("import", "list").parseJson().get("imports");
            assertThat(listed.findValuesAsString("id")).containsExactly(String.valueOf(importId));
            assertThat(listed.findValuesAsString("stored_row_count")).containsExactly("3");

            runApiCommand("import", "abort", importId).assertSuccess();
            assertThat(client.listImports()).isEmpty();
        }
    }

    /** Each of the two workers reports all free space of the file system, which must hold both replicas. */
    @Test
    void workersOnOneFileSystemShareItsSpace() throws IOException {
        long rowCount = Files.getFileStore(directory).getUsableSpace() * 3 / 4 / (DIMENSION * Float.BYTES);
        try (GngTreeClient client = createClient()) {
            assertThatThrownBy(() -> client.beginImport("large", new ImportRequest(DIMENSION, rowCount), null))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INSUFFICIENT_SPACE);
        }
    }

    /** A command that is killed after its commit leaves the same state as one that succeeds. */
    @Test
    void repetitionAfterTheCommitAppendsNothingUntilTheDatasetIsDeleted() {
        Path file = generateFile(directory.resolve("interrupted.fbin"), 100);
        assertThat(importRows("interrupted", file)).isEqualTo(100);
        assertThat(importRows("interrupted", file)).isEqualTo(100);

        runApiCommand("dataset", "delete", "interrupted").assertSuccess();
        assertThat(importRows("interrupted", file)).isEqualTo(100);
    }

    /** The second file becomes unreadable once the import is open, which leaves the chunks of the first. */
    @Test
    void failedImportResumesWithoutDuplicates() throws IOException {
        Path allowed = generateFile(shared.resolve("first.fbin"), 60_000);
        Path forbidden = generateFile(directory.resolve("second.fbin"), 100);

        assertThat(runApiCommand("dataset", "import", "resumed", allowed, forbidden, "--on-workers")
                        .err())
                .contains("second.fbin is not within the worker's GNGTREE_IMPORT_SOURCES");
        InputFile unreliable = new InterceptedFile(LocalFile.describeFile(forbidden), () -> {
            try (GngTreeClient client = createClient()) {
                // The error cancels the uploads in flight, so it waits for the first stored chunk.
                while (true) {
                    Optional<OpenImport> open = client.listImports().stream()
                            .filter(status -> status.dataset().equals("resumed"))
                            .findAny();
                    if (open.isEmpty()) {
                        return;
                    }
                    if (open.get().storedRowCount() > 0) {
                        throw new UncheckedIOException(new SourceException("no reply"));
                    }
                }
            }
        });
        assertThatThrownBy(() -> importInputs("resumed", LocalFile.describeFile(allowed), unreliable))
                .hasMessageContaining("no reply");
        CommandResult retry = runApiCommand("dataset", "import", "resumed", allowed, forbidden);

        assertThat(retry.err()).contains("resuming import");
        assertThat(retry.parseJson().get("row_count").asLong()).isEqualTo(60_100);
        assertSameDigest("resumed", allowed, forbidden);
    }

    @Test
    void answersCarryTheLabelsOfBothWaysToImport() throws IOException {
        Path first = writeLabelledFile("a.csv", 0, 9000);
        Path second = writeLabelledFile("b.csv", 9000, 18_000);
        importRows("labelled", first, "--label-column", "name", "--allow-integer-columns");
        importRows("labelled", second, "--on-workers");
        assertSameDigest("labelled", first, second, "--label-column", "name", "--allow-integer-columns");
        Path queries = Files.writeString(directory.resolve("queries.csv"), "8999.4,0.0\n");

        JsonNode answer =
                runApiCommand("query", "labelled", "--file", queries, "--k", 2).parseJson();

        assertThat(answer.get("labels").valueStream().map(JsonNode::asString)).containsExactly("<i>/8999", "<i>/9000");
        runApiCommand("query", "labelled", "--file", queries).assertFailure("--k");
    }

    @Test
    void workerNamesFileAndRowOfInvalidValue() throws IOException {
        Path file = Files.writeString(shared.resolve("invalid.csv"), "1.5,2\n3,NaN\n");

        assertThat(runApiCommand("dataset", "import", "invalid", file, "--on-workers")
                        .err())
                .contains("invalid.csv: row 1 ");
        runApiCommand("dataset", "status", "invalid").assertFailure("invalid");
    }

    @Test
    void importsFromS3WithoutStoringCredentials() throws Exception {
        assumeTrue(s3Server != null, "the SeaweedFS program 'weed' is not on PATH");
        Path rows = generateFile(directory.resolve("s3.fbin"), 20_000);

        s3Server.putObject("lab/day 1/é+.fbin", rows);
        s3Server.putObject("lab/day 10/other.fbin", rows);
        s3Server.putObject("lab/tables/a.parquet", SAMPLES.resolve("lists.parquet"));
        s3Server.putObject("lab/tables/b.hdf5", SAMPLES.resolve("chunked-gzip.hdf5"));

        runS3Import(SeaweedServer.SECRET_ACCESS_KEY, "objects", "s3://lab/day 1", "--on-workers")
                .assertSuccess();
        runS3Import(
                        SeaweedServer.SECRET_ACCESS_KEY,
                        "tables",
                        "s3://lab/tables/?.*",
                        "--allow-duplicates",
                        "--label-column=name")
                .assertSuccess();
        assertThat(runS3Import(SeaweedServer.SECRET_ACCESS_KEY, "objects", "s3://lab/day 10", "--skip-imported")
                        .assertSuccess()
                        .err())
                .contains("skipped 1 of 1");
        assertThat(importRows("objects", rows, "--skip-imported")).isEqualTo(20_000);
        runS3Import("incorrect", "objects", "s3://lab/day 10").assertFailure("403", "credentials");

        assertSameDigest("objects", rows);
        assertSameDigest("tables", SAMPLES.resolve("lists.parquet"), SAMPLES.resolve("chunked-gzip.hdf5"));
        assertThat(NodeFiles.listFiles(directory.resolve("cluster")))
                .filteredOn(file -> file.getFileName().toString().matches(".*\\.(log|jsonl)"))
                .isNotEmpty()
                .allSatisfy(log -> assertThat(Files.readString(log))
                        .doesNotContain(SeaweedServer.SECRET_ACCESS_KEY, SeaweedServer.ACCESS_KEY_ID));
    }

    private static void importInputs(String dataset, InputFile... files) throws IOException {
        Console console =
                new Console(new PrintWriter(Writer.nullWriter()), new PrintWriter(Writer.nullWriter()), false);
        FileImport.Settings settings =
                new FileImport.Settings(dataset, ReadOptions.DEFAULT, null, false, false, false, null, false, false);
        try (GngTreeClient client = createClient()) {
            new FileImport(client, console, settings).importFiles(List.of(files));
        }
    }

    private static GngTreeClient createClient() {
        return new GngTreeClient(ClientOptions.create(List.of(endpoints.split(",", -1))));
    }

    @Test
    void exportsToS3AndRestoresOnEitherRoute() throws Exception {
        assumeTrue(s3Server != null, "the SeaweedFS program 'weed' is not on PATH");
        Path rows = generateFile(directory.resolve("exported.fbin"), 20_000);
        s3Server.putObject("backups/readme", rows);
        runApiCommand("dataset", "import", "exported", rows).assertSuccess();
        String key = SeaweedServer.SECRET_ACCESS_KEY;
        String reader = SeaweedServer.ACCESS_KEY_ID;
        String writer = SeaweedServer.WRITER_ACCESS_KEY_ID;

        runS3Command(writer, key, "export", "exported", "--output=s3://backups", "--on-workers")
                .assertFailure("contains readme");
        for (boolean writesOnWorkers : new boolean[] {false, true}) {
            String name = "restored-" + writesOnWorkers;
            runS3Command(
                            reader,
                            key,
                            "export",
                            "exported",
                            "--output=s3://backups/refused",
                            "--on-workers=" + writesOnWorkers)
                    .assertFailure("403");
            runS3Command(
                            writer,
                            key,
                            "export",
                            "exported",
                            "--output=s3://backups/é " + name,
                            "--on-workers=" + writesOnWorkers)
                    .assertSuccess();
            runS3Command(reader, key, "restore", name, "s3://backups/é " + name, "--on-workers=" + !writesOnWorkers)
                    .assertSuccess();
            assertSameDigest(name, rows);
        }
    }

    private static CommandResult runS3Import(String secretAccessKey, Object... arguments) throws Exception {
        return runS3Command(SeaweedServer.ACCESS_KEY_ID, secretAccessKey, "import", arguments);
    }

    private static CommandResult runS3Command(
            String accessKeyId, String secretAccessKey, String name, Object... arguments) throws Exception {
        Object[] command = {"dataset", name, "--s3-endpoint", s3Server.getEndpoint(), "--s3-region", "us-east-1"};
        return launcher.withVariable("GNGTREE_S3_ACCESS_KEY_ID", accessKeyId)
                .withVariable("GNGTREE_S3_SECRET_ACCESS_KEY", secretAccessKey)
                .runCommand(joinArguments(command, arguments));
    }

    private static void assertSameDigest(String dataset, Object... localArguments) {
        JsonNode build =
                runApiCommand("build", "submit", dataset, "--seed", 1, "--wait").parseJson();
        JsonNode localBuild = CommandResult.runInProcess(joinArguments(
                        new Object[] {
                            "local", "build", "--json", "--seed", 1, "--output", directory.resolve(dataset + ".index")
                        },
                        localArguments))
                .parseJson();
        assertThat(build.get("tree_digest")).isEqualTo(localBuild.get("tree_digest"));
    }

    private static long importRows(Object... arguments) {
        return runApiCommand(joinArguments(new Object[] {"dataset", "import"}, arguments))
                .parseJson()
                .get("row_count")
                .asLong();
    }

    private static long importLastRow(String row, Object... options) throws IOException {
        Path file =
                Files.writeString(directory.resolve("uploaded-" + row + ".csv"), "name,x\na,0.0\nb,0.0\n" + row + "\n");
        return importRows(
                joinArguments(new Object[] {"uploaded", file, "--label-column=name", "--skip-imported"}, options));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipImportedRemembersTheTargetOfALink(boolean firstImportSkips) throws IOException {
        String dataset = "retargeted-" + firstImportSkips;
        Path first = writeCutFile(dataset + "-1.csv", 600, 2);
        Path link = Files.createSymbolicLink(shared.resolve(dataset + "-link.csv"), first);
        assertThat(importRows(dataset, link, "--skip-imported=" + firstImportSkips))
                .isEqualTo(600);
        writeCutFile(dataset + "-1.csv", 1000, 0);
        Files.delete(link);
        Files.createSymbolicLink(link, Files.writeString(shared.resolve(dataset + "-2.csv"), "7.5,8.5\n"));

        runApiCommand("dataset", "import", dataset, first, "--skip-imported").assertFailure("same path");
        assertThat(importRows(dataset, link, "--skip-imported")).isEqualTo(601);
        runApiCommand("dataset", "remove-file", dataset, "--file", link).assertSuccess();
    }

    private static Path generateFile(Path file, int rowCount, Object... options) {
        Object[] command = {"generate", file, "--count", rowCount, "--distribution", "uniform", "--dimension", DIMENSION
        };
        CommandResult.runInProcess(joinArguments(command, options)).assertSuccess();
        return file;
    }

    private static Path writeCutFile(String name, int rowCount, int cutByteCount) throws IOException {
        String text = String.join(
                "",
                IntStream.range(0, rowCount).mapToObj(row -> row + ".5,0.25\n").toList());
        return Files.writeString(shared.resolve(name), text.substring(0, text.length() - cutByteCount));
    }

    private static Path writeLabelledFile(String name, int firstRow, int endRow) throws IOException {
        Stream<String> rows = IntStream.range(firstRow, endRow).mapToObj(row -> "<i>/" + row + ";" + row + ",0;0");
        return Files.write(
                shared.resolve(name), Stream.concat(Stream.of("Name;x;y"), rows).toList());
    }

    private static CommandResult runApiCommand(Object... arguments) {
        return CommandResult.runInProcess(joinArguments(arguments, "--json", "--endpoint", endpoints));
    }

    private static Object[] joinArguments(Object[] first, Object... rest) {
        return Stream.concat(Arrays.stream(first), Arrays.stream(rest)).toArray();
    }
}
