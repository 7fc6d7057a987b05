package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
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
        JsonNode status = launcher.withVariable("GNGTREE_IMPORT_SOURCES", sources)
                .runCommand(
                        "cluster",
                        "start",
                        "--directory",
                        directory.resolve("cluster"),
                        "--coordinators",
                        1,
                        "--workers",
                        2,
                        "--json")
                .parseJson();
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
    void repeatedImportAppendsAgainUnlessImportedFilesAreSkipped() throws IOException {
        Path nightly = Files.createDirectory(directory.resolve("nightly"));
        Path first = generateFile(nightly.resolve("1.fbin"), 100);
        Files.copy(SAMPLES.resolve("empty.parquet"), nightly.resolve("0.parquet"));

        assertThat(importRows("nightly", nightly)).isEqualTo(100);
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(100);
        assertThat(runApiCommand("dataset", "import", "nightly", first, "--skip-imported")
                        .err())
                .contains("skipped 1 of 1 files");
        generateFile(nightly.resolve("2.fbin"), 20);
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(120);
        assertThat(importRows("nightly", first)).isEqualTo(220);
        assertThat(importRows("nightly", first)).isEqualTo(320);
        generateFile(first, 3);
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(323);
        runApiCommand("dataset", "delete", "nightly").assertSuccess();
        assertThat(importRows("nightly", nightly, "--skip-imported")).isEqualTo(23);
    }

    @Test
    void importInterruptedAfterItsCommitIsCompletedOnce() throws IOException {
        Path file = generateFile(directory.resolve("interrupted.fbin"), 100);
        assertThat(importRows("interrupted", file)).isEqualTo(100);

        commitWithoutAcknowledgement("interrupted", file);
        assertThat(importRows("interrupted", file)).isEqualTo(200);
        assertThat(importRows("interrupted", file)).isEqualTo(300);

        commitWithoutAcknowledgement("interrupted", file);
        runApiCommand("dataset", "delete", "interrupted").assertSuccess();
        assertThat(importRows("interrupted", file)).isEqualTo(100);
        assertThat(importRows("interrupted", file)).isEqualTo(200);
    }

    /** The workers store the shared file and refuse the other one, which leaves an open import with some chunks. */
    @Test
    void failedImportResumesWithoutDuplicates() throws IOException {
        Path allowed = generateFile(shared.resolve("first.fbin"), 60_000);
        Path forbidden = generateFile(directory.resolve("second.fbin"), 100);

        assertThat(runApiCommand("dataset", "import", "resumed", allowed, forbidden, "--on-workers")
                        .err())
                .contains("second.fbin is not within the worker's GNGTREE_IMPORT_SOURCES");
        CommandResult retry = runApiCommand("dataset", "import", "resumed", allowed, forbidden);

        assertThat(retry.err()).contains("resuming import");
        assertThat(retry.parseJson().get("row_count").asLong()).isEqualTo(60_100);
        assertSameDigest("resumed", allowed, forbidden);
    }

    @Test
    void answersCarryTheLabelsOfBothWaysToImport() throws IOException {
        Path first = writeLabelledFile("a.csv", 0, 9000);
        Path second = writeLabelledFile("b.csv", 9000, 18_000);
        importRows("labelled", first, "--label-column", "name");
        importRows("labelled", second, "--label-column", "name", "--on-workers");
        assertSameDigest("labelled", first, second, "--label-column", "name");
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
        runS3Import(SeaweedServer.SECRET_ACCESS_KEY, "tables", "s3://lab/tables/?.*", "--label-column=name")
                .assertSuccess();
        runS3Import("incorrect", "objects", "s3://lab/day 10").assertFailure("403", "credentials");

        assertSameDigest("objects", rows);
        assertSameDigest("tables", SAMPLES.resolve("lists.parquet"), SAMPLES.resolve("chunked-gzip.hdf5"));
        try (Stream<Path> files = Files.walk(directory.resolve("cluster"))) {
            for (Path log : files.filter(file -> file.toString().matches(".*\\.(log|jsonl)"))
                    .toList()) {
                assertThat(Files.readString(log))
                        .doesNotContain(SeaweedServer.SECRET_ACCESS_KEY, SeaweedServer.ACCESS_KEY_ID);
            }
        }
    }

    /** Leaves the state of a command that was killed between its commit and the reply. */
    private static void commitWithoutAcknowledgement(String dataset, Path file) throws IOException {
        Console console =
                new Console(new PrintWriter(Writer.nullWriter()), new PrintWriter(Writer.nullWriter()), false);
        ImportCommand command = new ImportCommand(console);
        new CommandLine(command).parseArgs(dataset, file.toString(), "--endpoint", endpoints);
        FileImport.Settings settings =
                new FileImport.Settings(dataset, command.input.getReadOptions(), null, false, false);
        try (GngTreeClient client = command.connection.createClient()) {
            new FileImport(client, console, settings).importFiles(command.input.listFiles(command.locations, console));
        }
    }

    private static CommandResult runS3Import(String secretAccessKey, Object... arguments) throws Exception {
        Object[] command = {"dataset", "import", "--s3-endpoint", s3Server.getEndpoint(), "--s3-region", "us-east-1"};
        return launcher.withVariable("GNGTREE_S3_ACCESS_KEY_ID", SeaweedServer.ACCESS_KEY_ID)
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

    private static Path generateFile(Path file, int rowCount) {
        CommandResult.runInProcess(
                        "generate", file, "--count", rowCount, "--distribution", "uniform", "--dimension", DIMENSION)
                .assertSuccess();
        return file;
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
