package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.GngTreeClient;
import org.gngtree.core.data.Buffers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Deletes a person with the command and with the Java client, and repeats the nightly import afterwards. */
class DeletionIT extends ImportFixture {
    private static final String PERSON_FILTER = "{\"person\": {\"eq\": \"p1\"}}";

    @Test
    void deletedRowsLeaveAnswersAndNoImportRestoresThem() throws Exception {
        Path file = writeRows("night.csv", 0);
        assertRowCount(runImport(file, "--vector-column=x", "--attribute-column=person"), 300);
        buildIndex();

        assertThat(runCommand("delete-rows", "--filter", PERSON_FILTER, "--dry-run")
                        .parseJson()
                        .get("deleted_row_count")
                        .asLong())
                .isEqualTo(100);
        assertRowCount(runCommand("status"), 300);
        JsonNode deletion = runCommand("delete-rows", "--filter", PERSON_FILTER).parseJson();
        assertThat(deletion.get("deleted_row_count").asLong()).isEqualTo(100);
        assertThat(deletion.get("state").asString()).isEqualTo("complete");

        assertRowCount(runImport(file), 200);
        assertRowCount(runImport(file, writeRows("next.csv", 300), "--skip-imported"), 500);
        runImport(writeRows("night.csv", 600), "--replace").assertFailure("--replace could restore", "remove-file");
        try (GngTreeClient client = createClient()) {
            assertThat(client.deleteRows(dataset, Filter.createEqual("person", "p0"))
                            .deletedRowCount())
                    .isEqualTo(200);
            Answer answer = client.runQuery(dataset, QueryRequest.createKnn(new float[1], 3));
            assertThat(answer.ids()).containsExactly(2, 5, 8);
            assertThat(answer.revision()).isEqualTo(deletion.get("revision").asLong() + 2);
        }
    }

    /** The search covers the files of all nodes, with their logs, their audit entries and the catalog. */
    @Test
    void erasedRowIsInNoFileOfTheCluster() throws Exception {
        String label = "specimen-" + UUID.randomUUID();
        byte[] vector = Buffers.encode(
                2 * Float.BYTES, buffer -> buffer.putFloat(1234.567f).putFloat(-765.4321f));
        Path file =
                writeFile("a.csv", "x,y,specimen\n0.5,0.25,first\n1234.567,-765.4321," + label + "\n1.5,2.5,last\n");
        assertRowCount(runImport(file, "--label-column=specimen"), 3);
        buildIndex();
        runCommand("pin", "--version=1").assertSuccess();
        runCommand("retention", "--versions=1").assertSuccess();
        runCommand("delete-rows", "--filter", Filter.createEqual("label", label).toString())
                .assertSuccess();
        buildIndex();

        assertThat(runCommand("erasure-status").parseJson().get("blocking_versions"))
                .hasToString("[1]");
        assertThat(findFiles(vector)).isNotEmpty();
        assertThat(findFiles(label.getBytes(StandardCharsets.UTF_8))).isNotEmpty();
        runCommand("unpin", "--version=1").assertSuccess();
        try (GngTreeClient client = createClient()) {
            for (long startNanos = System.nanoTime();
                    client.getErasureStatus(dataset).pendingRowCount() > 0;
                    Thread.sleep(500)) {
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .as(client.getErasureStatus(dataset).toString())
                        .isLessThan(Duration.ofMinutes(5));
            }
            assertThat(client.runQuery(dataset, QueryRequest.createKnn(new float[2], 3))
                            .labels())
                    .containsExactly("first", "last");
        }
        assertThat(findFiles(vector)).isEmpty();
        assertThat(findFiles(label.getBytes(StandardCharsets.UTF_8))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void importReplacesTheRowsOfItsPersons(String reader) throws IOException {
        assertRowCount(runImport(writeRows("a.csv", 0), "--vector-column=x", "--attribute-column=person", reader), 300);
        Path file = writeFile("b.csv", "x,person\n1000.5,p1\n1001.5,p9\n");

        runImport(file, "--replace-by=finger", reader).assertFailure("replace_by is 'finger'", "person");
        for (long expectedCount : new long[] {100, 0}) {
            CommandResult result = runImport(file, "--replace-by=Person", reader);
            assertRowCount(result, 202);
            assertThat(result.parseJson().get("deleted_row_count").asLong()).isEqualTo(expectedCount);
        }
    }

    /** The second file has no column file until the correction is folded. */
    @Test
    void correctedValuesReachFiltersAndNoImportRevertsThem() throws IOException {
        Path file = writeRows("a.csv", 0);
        runImport(file, "--vector-column=x", "--attribute-column=person").assertSuccess();
        runImport(writeFile("b.csv", "x\n1000.5\n"), "--ignore-column=person").assertSuccess();
        buildIndex();
        for (Map.Entry<String, String> refusal : Map.of(
                        "{}",
                        "at least one column",
                        "{\"finger\": 1}",
                        "'finger' is unknown",
                        "{\"person\": 1}",
                        "expected a string",
                        "{\"label\": \"a\"}",
                        "without labels",
                        "person=1",
                        "invalid JSON")
                .entrySet()) {
            runCommand("update-rows", "--filter", PERSON_FILTER, "--set", refusal.getKey())
                    .assertFailure(refusal.getValue());
        }

        JsonNode update = runCommand(
                        "update-rows", "--filter", "{\"person\": {\"exists\": false}}", "--set", "{\"Person\": \"p9\"}")
                .parseJson();

        assertThat(update.get("updated_row_count").asLong()).isEqualTo(1);
        try (GngTreeClient client = createClient()) {
            assertThat(client.updateRows(
                                    dataset, Filter.fromJson(PERSON_FILTER), Collections.singletonMap("person", null))
                            .updatedRowCount())
                    .isEqualTo(100);
            assertRowCount(runImport(file), 301);
            for (int buildCount = 0; buildCount < 3; buildCount++, buildIndex()) {
                QueryRequest request = QueryRequest.createKnn(new float[1], 5)
                        .withFilter(Filter.createIn("person", List.of("p1", "p9")));
                assertThat(client.runQuery(dataset, request).ids()).containsExactly(300);
                assertThat(client.runScan(dataset, request).ids()).containsExactly(300);
                assertThat(client.getRow(dataset, 300).attributes()).containsEntry("person", "p9");
                assertThat(client.getRow(dataset, 1).attributes()).containsEntry("person", null);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "null"})
    void blankFilterIsRefused(String filter) throws IOException {
        Path file = writeFile("a.csv", "0.5,1.5\n");
        runImport(file).assertSuccess();
        buildIndex();

        CommandResult.runInProcess(
                        "query", dataset, "--file", file, "--k=1", "--filter", filter, "--endpoint", getEndpoint())
                .assertFailure("filter is blank or null");
    }

    /** The proxy reports the deletion as pending once, as a cluster with an unreachable node does for two minutes. */
    @Test
    void repeatedReplacementWaitsForThePendingDeletion() throws IOException {
        runImport(writeRows("a.csv", 0), "--vector-column=x", "--attribute-column=person")
                .assertSuccess();
        Path file = writeFile("b.csv", "x,person\n1000.5,p1\n");
        runImport(file, "--replace-by=person").assertSuccess();
        AtomicInteger pollCount = new AtomicInteger();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        proxy.createContext("/", exchange -> {
            try (exchange;
                    InputStream reply = URI.create(getEndpoint() + exchange.getRequestURI())
                            .toURL()
                            .openStream()) {
                String body = new String(reply.readAllBytes(), StandardCharsets.UTF_8);
                if (exchange.getRequestURI().getPath().contains("/deletions/") && pollCount.incrementAndGet() == 1) {
                    body = body.replace("complete", "pending");
                }
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
        });
        proxy.start();
        try {
            String endpoint = "http://127.0.0.1:" + proxy.getAddress().getPort();
            CommandResult result = CommandResult.runInProcess(
                    "dataset", "import", dataset, file, "--replace-by=person", "--endpoint", endpoint);

            assertThat(result.assertSuccess().err()).contains("skipped 1 of 1 files", "waiting until every node");
            assertThat(pollCount.get()).isGreaterThan(1);
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void invalidFilterIsRefused() throws IOException {
        assertRowCount(runImport(writeRows("a.csv", 0), "--vector-column=x", "--attribute-column=person"), 300);

        runCommand("delete-rows", "--filter", "{}").assertFailure("filter is empty", "dataset delete");
        runCommand("delete-rows", "--filter", "person=p1").assertFailure("filter is invalid JSON");
        runCommand("delete-rows", "--filter", "{\"person\": {\"eq\": 1}}").assertFailure("filter.person.eq is 1");
        assertRowCount(runCommand("status"), 300);
    }

    /** Returns the files of the cluster that contain {@code pattern}. */
    private List<Path> findFiles(byte[] pattern) throws IOException {
        return NodeFiles.findFiles(directory.resolveSibling("cluster"), pattern);
    }

    private Path writeRows(String fileName, int firstRow) throws IOException {
        return writeFile(
                fileName,
                IntStream.range(firstRow, firstRow + 300)
                        .mapToObj(row -> row + ".5,p" + row % 3)
                        .collect(Collectors.joining("\n", "x,person\n", "\n")));
    }
}
