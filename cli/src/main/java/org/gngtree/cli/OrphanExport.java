package org.gngtree.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.OrphanApi;
import org.gngtree.api.OrphanList;
import org.gngtree.api.OrphanedFile;
import org.gngtree.api.OrphanedRows;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.core.io.DurableFiles;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the rows of the orphaned files of one import or build, as one JSON Lines file per chunk or shard. Labels join the rows of
 * their chunk. Those whose chunk is absent or ambiguous, because two histories have used the id, go to the subdirectory {@code unmatched}.
 */
final class OrphanExport {
    private static final Set<String> VECTOR_KINDS = Set.of("chunk", "partial", "rows");
    private static final Set<String> COLUMN_KINDS = Set.of("labels");

    private final PageReader reader;
    private final Path outputDirectory;
    private final List<String> unmatchedNames = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private int fileCount;
    private long rowCount;

    OrphanExport(PageReader reader, Path outputDirectory) {
        this.reader = reader;
        this.outputDirectory = outputDirectory;
    }

    /** Writes all readable files, and then throws if there are others. */
    Result exportFiles(OrphanList orphans) throws IOException {
        Map<Integer, List<OrphanedFile>> vectorFiles = groupByIndex(orphans, VECTOR_KINDS);
        Map<Integer, List<OrphanedFile>> columnFiles = groupByIndex(orphans, COLUMN_KINDS);
        if (vectorFiles.isEmpty() && columnFiles.isEmpty()) {
            throw new CommandFailure("these orphaned files hold no rows");
        }
        List<Integer> missingIndexes = new ArrayList<>();
        for (int index = 0; index <= orphans.files().getLast().index(); index++) {
            exportIndex(vectorFiles.getOrDefault(index, List.of()), columnFiles.getOrDefault(index, List.of()));
            if (!vectorFiles.containsKey(index)) {
                missingIndexes.add(index);
            }
        }
        if (!failures.isEmpty()) {
            throw new CommandFailure(rowCount + " rows are exported, but " + failures.size()
                    + " files have no readable copy, such as " + failures.getFirst());
        }
        return new Result(rowCount, fileCount, missingIndexes, unmatchedNames, orphans.unreachableNodes());
    }

    private static Map<Integer, List<OrphanedFile>> groupByIndex(OrphanList orphans, Set<String> kinds) {
        return orphans.files().stream()
                .filter(file -> kinds.contains(file.kind()))
                .collect(Collectors.groupingBy(OrphanedFile::index));
    }

    private void exportIndex(List<OrphanedFile> vectorFiles, List<OrphanedFile> columnFiles) throws IOException {
        boolean isMatched = vectorFiles.size() == 1
                && !columnFiles.isEmpty()
                && columnFiles.stream().map(OrphanedFile::kind).distinct().count() == columnFiles.size();
        if (isMatched
                && tryWriteRows(
                        Stream.concat(vectorFiles.stream(), columnFiles.stream())
                                .toList(),
                        _ -> {})) {
            return;
        }
        for (OrphanedFile file :
                Stream.concat(vectorFiles.stream(), columnFiles.stream()).toList()) {
            var _ = tryWriteRows(List.of(file), failures::add);
        }
    }

    /** Writes one line for each row of {@code files}. Returns false if one is unreadable, or if their row counts differ. */
    private boolean tryWriteRows(List<OrphanedFile> files, Consumer<String> onFailure) throws IOException {
        OrphanedFile first = files.getFirst();
        boolean hasVectors = VECTOR_KINDS.contains(first.kind());
        Path directory = hasVectors ? outputDirectory : outputDirectory.resolve("unmatched");
        DurableFiles.createDirectories(directory);
        Path temporaryPath = Files.createTempFile(directory, ".", ".tmp");
        try {
            List<RowCursor> cursors = files.stream().map(RowCursor::new).toList();
            int fileRowCount = cursors.getFirst().page.rowCount();
            if (cursors.stream().anyMatch(cursor -> cursor.page.rowCount() != fileRowCount)) {
                return false;
            }
            writeLines(cursors, fileRowCount, temporaryPath);
            DurableFiles.syncPath(temporaryPath);
            DurableFiles.renameFile(
                    temporaryPath,
                    directory.resolve(String.format(Locale.ROOT, "%07d-%s.jsonl", first.index(), first.name())));
            if (hasVectors) {
                rowCount += fileRowCount;
                fileCount++;
            } else {
                unmatchedNames.add(first.name());
            }
            return true;
        } catch (ApiException error) {
            onFailure.accept(first.name() + ": " + error.getMessage());
            return false;
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
    }

    private static void writeLines(List<RowCursor> cursors, int lineCount, Path path) throws IOException {
        try (Writer output = Files.newBufferedWriter(path)) {
            for (int row = 0; row < lineCount; row++) {
                ObjectNode line = ApiJson.MAPPER.createObjectNode();
                for (RowCursor cursor : cursors) {
                    line.setAll(ApiJson.MAPPER.<ObjectNode>valueToTree(cursor.readRow(row)));
                }
                // An import reads attributes from top-level fields.
                if (line.get("attributes") instanceof ObjectNode attributes
                        && attributes.propertyNames().stream().noneMatch(line::has)) {
                    line.without("attributes").setAll(attributes);
                }
                output.append(ApiJson.MAPPER.writeValueAsString(line)).append('\n');
            }
        }
    }

    /** {@code missingIndexes} are the chunks or shards below the highest one of which no reachable node has an orphaned file. */
    record Result(
            long rowCount,
            int fileCount,
            List<Integer> missingIndexes,
            List<String> unmatchedFiles,
            List<String> unreachableNodes) {}

    /** See {@link OrphanApi#readOrphanedRows}. */
    @FunctionalInterface
    interface PageReader {
        OrphanedRows readRows(String nodeName, String fileName, int firstRow);
    }

    /** Reads the rows of a file in ascending order, and moves to the next copy when a page is unreadable. */
    private final class RowCursor {
        private final OrphanedFile file;
        private OrphanedRows page;
        private int firstRow;
        private int nodeIndex;

        RowCursor(OrphanedFile file) {
            this.file = file;
            page = fetchPage();
        }

        OrphanedRows.Row readRow(int row) {
            if (row == firstRow + page.rows().size()) {
                firstRow = row;
                page = fetchPage();
            }
            return page.rows().get(row - firstRow);
        }

        private OrphanedRows fetchPage() {
            for (int attemptCount = 1; ; attemptCount++) {
                try {
                    return reader.readRows(file.nodes().get(nodeIndex), file.name(), firstRow);
                } catch (ApiException error) {
                    if (attemptCount == file.nodes().size()) {
                        throw error;
                    }
                    nodeIndex = (nodeIndex + 1) % file.nodes().size();
                }
            }
        }
    }
}
