package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import tools.jackson.databind.JsonNode;

/**
 * Checks what {@code store-release} has added to the archives since 0.5.0: the datasets and tokens of its {@code populate_gallery}, a
 * local index with attributes, an export and a backup. {@code directory} holds the unpacked archive.
 */
record StoredGallery(Path directory) {
    private static final String UNDELETED_PERSONS = "\"person\": {\"not_in\": [\"p1\", \"p2\", \"p5\"]}";
    private static final String SELECTED_FINGERS = "\"finger\": {\"lt\": 5}";

    static boolean isStoredIn(Path directory) {
        return Files.exists(directory.resolve("gallery-index"));
    }

    void checkLocalIndex() {
        CommandResult answers = CommandResult.runInProcess(
                "local",
                "query",
                directory.resolve("gallery-index"),
                getFileOption(),
                "--filter={" + SELECTED_FINGERS + "}");
        assertThat(answers.parseHits()).isEqualTo(scanFiles(3, SELECTED_FINGERS));
    }

    void checkCluster(ApiCommands commands) {
        for (String dataset : List.of("in-snapshot-gallery", "in-log-gallery")) {
            JsonNode status = commands.fetchJson("dataset", "status", dataset);
            assertThat(status.findValuesAsString("pinned")).containsExactly("true", "false");
            checkVersion(commands, dataset, 1, 1);
            checkVersion(commands, dataset, 2, 2);
            checkAnswers(commands, dataset, "--include-unindexed", 3);

            commands.fetchJson("build", "submit", dataset, "--leaf-size=32", "--wait");
            checkVersion(commands, dataset, 3, 3);
            checkVersion(commands, dataset, 1, 1);
        }
        JsonNode tokens = commands.fetchJson("token", "list");
        assertThat(tokens.findValuesAsString("state")).containsExactly("active", "revoked", "active", "revoked");
        assertThat(tokens.at("/tokens/0"))
                .hasToString(
                        "{\"name\":\"in-log-gallery-active\",\"role\":\"import\",\"datasets\":[\"in-log-gallery\"],"
                                + "\"expiry_time\":\"2200-01-01T00:00:00Z\",\"state\":\"active\"}");

        commands.fetchJson("dataset", "restore", "restored", directory.resolve("export"));
        commands.fetchJson("build", "submit", "restored", "--wait");
        checkVersion(commands, "restored", 1, 3);
    }

    void checkBackup(Launcher launcher) throws Exception {
        CommandResult restore = launcher.runCommand(
                "coordinator",
                "--configuration=" + directory.resolve("cluster"),
                "--name=coordinator-0",
                "--data-directory=" + directory.resolve("restored-coordinator"),
                "--restore=" + directory.resolve("catalog.backup"));
        assertThat(restore.assertSuccess().out()).contains("cluster_id");
    }

    private void checkVersion(ApiCommands commands, String dataset, int version, int fileCount) {
        JsonNode report = commands.fetchJson("verify", dataset, "--version=" + version);
        assertThat(report.get("damaged_replicas")).isEmpty();
        assertThat(report.get("damaged_cache_files")).isEmpty();
        checkAnswers(commands, dataset, "--version=" + version, fileCount);
    }

    private void checkAnswers(ApiCommands commands, String dataset, String versionOption, int fileCount) {
        CommandResult answers = commands.runCommand(
                "query",
                dataset,
                getFileOption(),
                versionOption,
                "--filter={" + SELECTED_FINGERS + "}",
                "--attribute=person",
                "--attribute=finger",
                "--attribute=enrolled");
        assertThat(answers.parseHits())
                .as("%s %s", dataset, versionOption)
                .isEqualTo(scanFiles(fileCount, SELECTED_FINGERS + ", " + UNDELETED_PERSONS));
        answers.out().lines().map(ApiJson.MAPPER::readTree).forEach(answer -> {
            for (int hitIndex = 0; hitIndex < answer.get("ids").size(); hitIndex++) {
                checkValues(answer, hitIndex);
            }
        });
    }

    private static void checkValues(JsonNode answer, int hitIndex) {
        int id = answer.get("ids").get(hitIndex).asInt();
        int person = id / 20;
        assertThat(Stream.of("/labels", "/attributes/person", "/attributes/finger", "/attributes/enrolled")
                        .map(pointer -> answer.at(pointer).get(hitIndex))
                        .map(value -> value.isNull() ? "null" : value.asString()))
                .containsExactly(
                        person == 6 ? "corrected" : "row-é" + id,
                        person == 3 ? "p4" : "p" + person,
                        String.valueOf(id % 7),
                        person == 3 ? "null" : "2020-01-%02d".formatted(1 + id % 28));
    }

    /** Scans the first {@code fileCount} input files. */
    private List<String> scanFiles(int fileCount, String conditions) {
        Stream<String> arguments = Stream.of(
                "local",
                "scan",
                getFileOption(),
                "--label-column=name",
                "--attribute-column=person,finger:integer,enrolled:date",
                "--filter={" + conditions + "}");
        Stream<Path> files =
                IntStream.rangeClosed(1, fileCount).mapToObj(number -> directory.resolve("gallery-" + number + ".csv"));
        return CommandResult.runInProcess(Stream.concat(arguments, files).toArray())
                .parseHits();
    }

    private String getFileOption() {
        return "--file=" + directory.resolve("queries.jsonl");
    }

    /** Runs commands against the cluster of the archive. */
    interface ApiCommands {
        CommandResult runCommand(Object... arguments);

        /** Fails unless the command succeeds. */
        default JsonNode fetchJson(Object... arguments) {
            return runCommand(Stream.concat(Stream.of(arguments), Stream.of("--json"))
                            .toArray())
                    .parseJson();
        }
    }
}
