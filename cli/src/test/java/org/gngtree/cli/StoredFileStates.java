package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Checks what {@code store-release} has added to the archives since 0.6.0: the datasets of its {@code populate_file_states}, and the export of one.
 * {@code directory} holds the unpacked archive.
 */
record StoredFileStates(Path directory, StoredGallery.ApiCommands commands) {
    /** In the order of their row ids. */
    private static final List<String> IMPORTED_FILES =
            List.of("gallery-1.csv", "missed.csv", "erased.csv", "corrected.csv", "added.csv");

    static boolean isStoredIn(Path directory) {
        return Files.exists(directory.resolve("states-export"));
    }

    void checkCluster() {
        JsonNode openImports = commands.fetchJson("import", "list");
        assertThat(openImports.findValuesAsString("dataset")).containsExactly("in-snapshot-states", "in-log-states");
        openImports.findValuesAsString("id").forEach(id -> commands.fetchJson("import", "abort", id));

        for (String dataset : List.of("in-snapshot-states", "in-log-states")) {
            checkVersion(dataset, 1);
            checkVersion(dataset, 2);
            checkImports(dataset);
            importFile(dataset, "aborted.csv").assertFailure("aborted");
            commands.fetchJson("build", "submit", dataset, "--leaf-size=32", "--wait");
            checkVersion(dataset, 3);
        }

        commands.fetchJson("dataset", "restore", "restored-states", directory.resolve("states-export"));
        checkImports("restored-states");
        commands.fetchJson("build", "submit", "restored-states", "--wait");
        checkVersion("restored-states", 1);
    }

    /** No import of a stored file may undo an edit. */
    private void checkImports(String dataset) {
        importFile(dataset, "missed.csv").assertFailure("was removed before a deletion");
        assertThat(importFile(dataset, "erased.csv").assertSuccess().err()).contains("has no rows left");
        assertThat(importFile(dataset, "corrected.csv").assertSuccess().err())
                .contains("was removed after a correction");
        assertThat(commands.fetchJson("dataset", "status", dataset)
                        .get("row_count")
                        .asLong())
                .isEqualTo(420);
    }

    private CommandResult importFile(String dataset, String name) {
        return commands.runCommand("dataset", "import", dataset, directory.resolve(name), "--ignore-column=enrolled");
    }

    private void checkVersion(String dataset, int version) {
        JsonNode report = commands.fetchJson("verify", dataset, "--version=" + version);
        assertThat(report.get("damaged_replicas")).isEmpty();
        assertThat(report.get("damaged_cache_files")).isEmpty();

        String fileOption = "--file=" + directory.resolve("queries.jsonl");
        Stream<String> scanArguments = Stream.of(
                "local",
                "scan",
                fileOption,
                "--attribute-column=person",
                "--ignore-column=name,finger,enrolled",
                "--filter={\"person\": {\"not_in\": [\"p20\", \"p21\", \"p22\"]}}");
        CommandResult scan = CommandResult.runInProcess(
                Stream.concat(scanArguments, IMPORTED_FILES.stream().map(directory::resolve))
                        .toArray());
        assertThat(commands.runCommand("query", dataset, fileOption, "--version=" + version)
                        .parseHits())
                .as("%s, version %d", dataset, version)
                .isEqualTo(scan.parseHits());
    }
}
