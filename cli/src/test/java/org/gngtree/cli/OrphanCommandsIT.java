package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Restores a backup that lacks an import, and follows the manual's steps to get its rows back. */
class OrphanCommandsIT {
    @TempDir
    Path directory;

    private String endpoint = "";

    @AfterEach
    void stopCluster() throws Exception {
        runClusterCommand("stop");
    }

    @Test
    @Timeout(300)
    void lostImportIsExportedImportedAndPurged() throws Exception {
        // Enough rows for several chunks.
        List<String> lines = IntStream.range(0, 5000)
                .mapToObj(row -> "{\"vector\":[" + row / 7f + ",-0.5],\"label\":\"row " + row + "\"}")
                .toList();
        Path backup = directory.resolve("catalog.backup");
        runClusterCommand("start", "--coordinators=1", "--workers=1");
        runApiCommand("backup", backup).assertSuccess();
        importFiles(Files.write(directory.resolve("rows.jsonl"), lines));
        restoreBackup(backup);
        long importId = awaitCompleteList().at("/owners/0/id").asLong();

        Path outputDirectory = directory.resolve("lost");
        runApiCommand("orphan", "export", importId, "--output", outputDirectory).assertSuccess();

        Path[] exportedFiles = Stream.of(outputDirectory.toFile().list())
                .sorted()
                .map(outputDirectory::resolve)
                .toArray(Path[]::new);
        assertThat(List.of(exportedFiles))
                .flatMap(file -> Files.readAllLines(file))
                .isEqualTo(lines);
        assertThat(importFiles(exportedFiles).get("row_count").asInt()).isEqualTo(lines.size());
        runApiCommand("orphan", "purge", importId, importId + 1).assertFailure("no reachable node has orphaned files");
        assertThat(runApiCommand("orphan", "purge").exitStatus()).isNotZero();
        assertThat(runApiCommand("orphan", "list", importId).parseJson().findValuesAsString("kind"))
                .hasSize(2 * exportedFiles.length)
                .containsOnly("chunk", "labels");
        assertThat(runApiCommand("orphan", "purge", "--all").parseJson().get("owners"))
                .isEmpty();
        runApiCommand("build", "submit", "prints", "--wait").assertSuccess();
    }

    @Test
    @Timeout(300)
    void lostImportWithDeletedRowsIsExportedOnlyOnRequest() throws Exception {
        Path backup = directory.resolve("catalog.backup");
        runClusterCommand("start", "--coordinators=1", "--workers=1");
        importFiles(Files.writeString(directory.resolve("kept.jsonl"), "{\"vector\":[1,2],\"label\":\"kept\"}"));
        runApiCommand("backup", backup).assertSuccess();
        importFiles(Files.writeString(directory.resolve("lost.jsonl"), "{\"vector\":[3,4],\"label\":\"deleted\"}"));
        runApiCommand("dataset", "delete-rows", "prints", "--filter", "{\"label\":{\"eq\":\"deleted\"}}")
                .assertSuccess();
        restoreBackup(backup);
        JsonNode owners = awaitCompleteList().get("owners");
        Object[] export = {"orphan", "export", owners.at("/0/id").asLong(), "--output", directory.resolve("lost")};

        runApiCommand(export).assertFailure("may hold rows that the lost edit");
        runApiCommand("dataset", "recover-deletions", "prints", "--apply").assertSuccess();
        runApiCommand("orphan", "purge", owners.at("/1/id").asLong()).assertSuccess();
        runApiCommand(export).assertFailure("may hold rows that an edit of dataset 'prints'");

        assertThat(directory.resolve("lost")).doesNotExist();
        assertThat(runApiCommand(Stream.concat(Stream.of(export), Stream.of("--include-deleted-rows"))
                                .toArray())
                        .parseJson()
                        .get("row_count")
                        .asInt())
                .isEqualTo(1);
    }

    /** The first deletion is erased at once. The version still has the row of the second, so the rewritten chunk keeps it. */
    @Test
    @Timeout(300)
    void compactedChunkWithDeletedRowsIsNotExported() throws Exception {
        Path backup = directory.resolve("catalog.backup");
        runClusterCommand("start", "--coordinators=1", "--workers=1");
        runApiCommand("backup", backup).assertSuccess();
        importFiles(Files.writeString(directory.resolve("lost.jsonl"), """
                {"vector":[1,2],"label":"a"}
                {"vector":[3,4],"label":"b"}
                {"vector":[5,6],"label":"c"}
                """));
        for (String label : List.of("a", "b")) {
            runApiCommand("build", "submit", "prints", "--wait").assertSuccess();
            runApiCommand("dataset", "delete-rows", "prints", "--filter", "{\"label\":{\"eq\":\"" + label + "\"}}")
                    .assertSuccess();
        }
        runApiCommand("build", "submit", "prints", "--wait").assertSuccess();
        while (runApiCommand("dataset", "erasure-status", "prints")
                        .parseJson()
                        .get("compacting_row_count")
                        .asLong()
                > 0) {
            Thread.sleep(Duration.ofMillis(100));
        }
        restoreBackup(backup);

        assertThat(awaitCompleteList().get("owners"))
                .filteredOn(owner -> owner.get("kinds").toString().contains("chunk"))
                .last()
                .satisfies(owner -> runApiCommand(
                                "orphan", "export", owner.get("id").asLong(), "--output", directory.resolve("lost"))
                        .assertFailure("may hold rows that the lost edit"));
    }

    private void restoreBackup(Path backup) throws Exception {
        var steps = new RecoverySteps(Launcher.create(directory), directory.resolve("cluster"));
        runClusterCommand("stop");
        Files.move(steps.getDataDirectory("coordinator-0"), directory.resolve("discarded"));
        JsonNode recovery =
                steps.runNodeCommand("coordinator-0", "--restore", backup).parseJson();
        steps.startProcesses();
        steps.adoptCluster(recovery, "--retry-timeout=120").assertSuccess();
    }

    private JsonNode awaitCompleteList() throws InterruptedException {
        while (true) {
            JsonNode orphans = runApiCommand("orphan", "list").parseJson();
            if (orphans.get("unreachable_nodes").isEmpty()) {
                return orphans;
            }
            Thread.sleep(Duration.ofMillis(100));
        }
    }

    private JsonNode importFiles(Path... files) {
        return runApiCommand(Stream.concat(
                                Stream.of(
                                        "dataset",
                                        "import",
                                        "prints",
                                        "--vector-column=vector",
                                        "--label-column=label"),
                                Stream.of(files))
                        .toArray())
                .parseJson();
    }

    private void runClusterCommand(String subcommand, Object... options) throws Exception {
        Stream<Object> arguments =
                Stream.of("cluster", subcommand, "--directory", directory.resolve("cluster"), "--json");
        endpoint = Launcher.create(directory)
                .runCommand(Stream.concat(arguments, Stream.of(options)).toArray())
                .parseJson()
                .at("/endpoints/0")
                .asString();
    }

    private CommandResult runApiCommand(Object... arguments) {
        return CommandResult.runInProcess(
                Stream.concat(Stream.of(arguments), Stream.of("--endpoint", endpoint, "--json"))
                        .toArray());
    }
}
