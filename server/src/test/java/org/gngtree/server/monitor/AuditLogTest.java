package org.gngtree.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.ApiJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    @TempDir
    Path directory;

    @Test
    void rotatesEachCategoryByItselfAndKeepsTheNewestFiles() throws IOException {
        try (AuditLog log = AuditLog.start(directory, 1)) {
            writeEntry(log, AuditLog.Category.CHANGES, 0);
            IntStream.range(1, 21).forEach(status -> writeEntry(log, AuditLog.Category.QUERIES, status));
        }

        assertThat(directory.toFile().list()).hasSize(1 + RotatingFile.MAX_FILE_COUNT);
        assertThat(readStatuses("changes.jsonl")).containsExactly(0);
        assertThat(readStatuses("queries.jsonl")).containsExactly(20);
        assertThat(readStatuses("queries.7.jsonl")).containsExactly(13);
    }

    @Test
    void startsANewLineAfterAPartialOne() throws IOException {
        Files.writeString(directory.resolve("changes.jsonl"), "{\"format_ver");

        try (AuditLog log = AuditLog.start(directory, AuditLog.DEFAULT_MAX_FILE_BYTES)) {
            writeEntry(log, AuditLog.Category.CHANGES, 200);
        }

        assertThat(Files.readAllLines(directory.resolve("changes.jsonl")).get(1))
                .startsWith("{\"format_version\":1,");
    }

    @Test
    void countsEntriesThatCannotBeWrittenAndRecovers() throws IOException {
        Path obstacle = Files.createDirectory(directory.resolve("changes.jsonl"));
        try (AuditLog log = AuditLog.start(directory, AuditLog.DEFAULT_MAX_FILE_BYTES)) {
            writeEntry(log, AuditLog.Category.CHANGES, 1);
            Files.delete(obstacle);
            writeEntry(log, AuditLog.Category.CHANGES, 2);

            assertThat(log.getDroppedEntryCount()).isEqualTo(1);
            assertThat(readStatuses("changes.jsonl")).containsExactly(2);
        }
    }

    @Test
    @Timeout(60)
    void writesConcurrentEntriesInTheBackground() throws Exception {
        Path file = directory.resolve("queries.jsonl");
        try (AuditLog log = AuditLog.start(directory, AuditLog.DEFAULT_MAX_FILE_BYTES)) {
            IntStream.range(0, 5000)
                    .parallel()
                    .forEach(status -> log.addEntry(AuditLog.Category.QUERIES, createEntry(status)));
            while (!Files.exists(file) || Files.readAllLines(file).size() < 5000) {
                Thread.sleep(50);
            }
        }

        assertThat(readStatuses("queries.jsonl").stream().sorted())
                .isEqualTo(IntStream.range(0, 5000).boxed().toList());
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void flushReturnsWhileTheDiskHangsAndLosesNoEntry() throws Exception {
        CompletableFuture<Void> recovery = new CompletableFuture<>();
        Path hungDirectory = (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Path.class}, (_, method, arguments) -> {
                    recovery.join();
                    return method.invoke(directory, arguments);
                });
        try (AuditLog log = AuditLog.start(hungDirectory, AuditLog.DEFAULT_MAX_FILE_BYTES)) {
            IntStream.range(0, 100).forEach(status -> writeEntry(log, AuditLog.Category.QUERIES, status));

            recovery.complete(null);
            Path file = directory.resolve("queries.jsonl");
            while (!Files.exists(file) || Files.readAllLines(file).size() < 100) {
                Thread.sleep(10);
            }
        }
    }

    private static void writeEntry(AuditLog log, AuditLog.Category category, int status) {
        log.addEntry(category, createEntry(status));
        log.flushEntries(category);
    }

    private static AuditEntry createEntry(int status) {
        return new AuditEntry(
                1,
                Instant.EPOCH,
                null,
                null,
                "admin",
                "127.0.0.1",
                "POST",
                "/",
                Map.of(),
                status,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    private List<Integer> readStatuses(String fileName) throws IOException {
        return Files.readAllLines(directory.resolve(fileName)).stream()
                .map(line -> ApiJson.MAPPER.readValue(line, AuditEntry.class).status())
                .toList();
    }
}
