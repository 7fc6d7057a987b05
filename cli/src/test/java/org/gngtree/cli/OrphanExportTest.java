package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.OrphanList;
import org.gngtree.api.OrphanedFile;
import org.gngtree.api.OrphanedRows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports from a fake cluster, in which every file has three rows in pages of two, and the copy on node "damaged" is unreadable. */
class OrphanExportTest {
    @TempDir
    Path directory;

    @Test
    void joinsLabelsAndReadsAnotherCopyOfADamagedFile() throws IOException {
        OrphanExport.Result result =
                exportFiles(createFile("chunk", "a", "damaged", "intact"), createFile("labels", "a", "intact"));

        assertThat(result).isEqualTo(new OrphanExport.Result(3, 1, List.of(0), List.of(), List.of()));
        assertThat(Files.readAllLines(directory.resolve("0000001-7-chunk-1-a.jsonl")))
                .containsExactly(
                        "{\"vector\":[0.0],\"label\":\"0\"}",
                        "{\"vector\":[1.0],\"label\":\"1\"}",
                        "{\"vector\":[2.0],\"label\":\"2\"}");
    }

    @Test
    void joinsNoLabelsIfTwoImportsShareTheId() throws IOException {
        OrphanExport.Result result = exportFiles(
                createFile("chunk", "a", "intact"),
                createFile("chunk", "b", "intact"),
                createFile("labels", "a", "intact"));

        assertThat(result.rowCount()).isEqualTo(6);
        assertThat(result.unmatchedFiles()).containsExactly("7-labels-1-a");
        assertThat(directory.resolve("0000001-7-chunk-1-a.jsonl")).content().doesNotContain("label");
        assertThat(directory.resolve("unmatched/0000001-7-labels-1-a.jsonl"))
                .content()
                .hasLineCount(3);
    }

    @Test
    void failsAfterWritingTheReadableFiles() {
        assertThatThrownBy(() -> exportFiles(createFile("chunk", "a", "damaged"), createFile("chunk", "b", "intact")))
                .hasMessageContaining("7-chunk-1-a");

        assertThat(directory.toFile().list()).containsExactly("0000001-7-chunk-1-b.jsonl");
    }

    /** The operator purges the orphaned files next. */
    @Test
    void syncsEachFileAndEachDirectory() throws IOException {
        assertThat(SyncRecording.listSyncedPaths(directory, () -> exportFiles(createFile("labels", "a", "intact"))))
                .anyMatch(path -> path.toString().endsWith(".tmp"))
                .startsWith(directory)
                .endsWith(directory.resolve("unmatched"));
    }

    private OrphanExport.Result exportFiles(OrphanedFile... files) throws IOException {
        return new OrphanExport(OrphanExportTest::readRows, directory)
                .exportFiles(new OrphanList(List.of(files), List.of()));
    }

    private static OrphanedFile createFile(String kind, String hash, String... nodes) {
        return new OrphanedFile("7-" + kind + "-1-" + hash, 7, kind, 1, 100, List.of(nodes));
    }

    private static OrphanedRows readRows(String nodeName, String fileName, int firstRow) {
        if (nodeName.equals("damaged")) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the file is damaged");
        }
        return new OrphanedRows(
                3,
                IntStream.range(firstRow, 3)
                        .limit(2)
                        .mapToObj(row -> fileName.contains("chunk")
                                ? new OrphanedRows.Row(null, new float[] {row}, null, null)
                                : new OrphanedRows.Row(null, null, String.valueOf(row), null))
                        .toList());
    }
}
