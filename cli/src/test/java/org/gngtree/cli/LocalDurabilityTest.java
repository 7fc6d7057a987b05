package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.client.LocalExportDirectory;
import org.gngtree.core.io.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks with the flight recorder that a command fsyncs all its output before it succeeds. */
class LocalDurabilityTest {
    @TempDir
    Path directory;

    @Test
    void everyFileOfAnIndexIsSyncedBeforeTheIndexAppears() throws IOException {
        Path rows = Files.writeString(directory.resolve("rows.csv"), "x,y\n0.5,1.5\n2.5,0.5\n");
        Path parent = directory.resolve("new-parent");
        Path index = parent.resolve("index");

        List<Path> syncedPaths = listSyncedPaths("local", "build", rows, "--output", index);

        assertThat(syncedPaths).contains(directory).endsWith(parent);
        assertThat(DurableFiles.listDirectory(index))
                .contains(index.resolve("schema.json"))
                .allSatisfy(file -> assertThat(syncedPaths)
                        .anyMatch(path -> !path.startsWith(index)
                                && path.toString().endsWith(file.getFileName().toString())));
    }

    @Test
    void generateSyncsTheFileAndThenItsDirectory() throws IOException {
        assertThat(listSyncedPaths("generate", directory.resolve("rows.fbin"), "--count", 10))
                .containsExactly(directory.resolve("rows.fbin.tmp"), directory);
    }

    @Test
    void exportSyncsTheParentOfEachDirectoryThatItCreates() throws IOException {
        Path output = directory.resolve("backups/first");

        assertThat(SyncRecording.listSyncedPaths(
                        directory, () -> new LocalExportDirectory(output).writeFile("part", new byte[1])))
                .contains(directory, output.getParent())
                .endsWith(output);
    }

    /** Runs a command, and returns the paths within the test's directory that it fsyncs, in order. */
    private List<Path> listSyncedPaths(Object... arguments) throws IOException {
        return SyncRecording.listSyncedPaths(
                directory, () -> CommandResult.runInProcess(arguments).assertSuccess());
    }
}
