package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.OpenImport;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another command commits while a command's import is open, after the selection of its files. */
class ConcurrentImportIT extends ImportFixture {
    @AutoClose
    private final GngTreeClient client = createClient();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"x,y|y,x", "x,y|y,x_mm", "width,height|Hoehe,Breite"})
    void contradictingHeaderIsRefused(String otherHeader, String header) throws IOException {
        Path other = writeFile("1.csv", otherHeader + "\n1.5,2.5\n");
        Path file = writeFile("2.csv", header + "\n4.5,3.5\n");

        assertThatThrownBy(() -> importConcurrently(file, false, other)).hasMessageContaining("vector column 0");
        assertThat(client.getDataset(dataset).rowCount()).isEqualTo(1);
        assertThat(findOpenImport(client)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void independentFileIsAppended(boolean skipsImported) throws IOException {
        Path other = writeFile("1.csv", "x,y\n" + formatRows(0, 100));
        Path file = writeFile("2.csv", "x,y\n" + formatRows(100, 200));

        assertThat(importConcurrently(file, skipsImported, other).rowCount()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void convertedCopyIsSkipped(boolean skipsImported, boolean isOtherOnWorkers) throws IOException {
        Path other = writeFile("1.csv", formatRows(0, 100));
        Path file = writeFile("1.tsv", formatRows(0, 100).replace(',', '\t'));

        assertThat(importConcurrently(file, skipsImported, other, "--on-workers=" + isOtherOnWorkers)
                        .rowCount())
                .isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileThatAnotherCommandAlsoSelectsIsStoredOnce(boolean skipsImported) throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));
        writeFile("2.csv", formatRows(100, 150));

        assertThat(importConcurrently(file, skipsImported, directory).rowCount())
                .isEqualTo(150);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void identicalCommandsShareOneImport(boolean skipsImported) throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));

        assertThat(importConcurrently(file, skipsImported, file, "--skip-imported=" + skipsImported)
                        .rowCount())
                .isEqualTo(100);
    }

    @Test
    void commandReportsThatItsImportWasAborted() throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));

        assertThatThrownBy(() -> importWithAction(file, true, open -> client.abortImport(open.id())))
                .hasMessageContaining("aborted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importThatSkipsAHeldFileIsRefusedAfterTheDatasetIsDeleted(boolean recreatesDataset) throws IOException {
        Path held = writeFile("1.csv", formatRows(0, 100));
        Path added = writeFile("2.csv", formatRows(100, 150));
        Path other = writeFile("3.csv", formatRows(150, 160));
        runImport(held).assertSuccess();

        assertThatThrownBy(() -> importWithAction(List.of(LocalFile.describeFile(held)), added, false, _ -> {
                    client.deleteDataset(dataset, null);
                    if (recreatesDataset) {
                        runImport(other).assertSuccess();
                    }
                }))
                .hasMessageContaining("was deleted during the import");

        assertThat(client.listDatasets().stream()
                        .filter(status -> status.name().equals(dataset))
                        .mapToLong(DatasetStatus::rowCount)
                        .sum())
                .isEqualTo(recreatesDataset ? 10 : 0);
        assertThat(findOpenImport(client)).isEmpty();
    }

    @Test
    void failedImportLeavesNoRowsIfTheDatasetIsDeletedJustBeforeTheCommit() throws IOException {
        runImport(writeFile("1.csv", formatRows(0, 100))).assertSuccess();
        writeFile("2.csv", formatRows(100, 150));
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        proxy.createContext("/", exchange -> {
            if (exchange.getRequestURI().getPath().endsWith("/commit")) {
                client.deleteDataset(dataset, null);
            }
            forwardRequest(exchange);
        });
        proxy.start();
        try {
            String endpoint = "http://127.0.0.1:" + proxy.getAddress().getPort();
            CommandResult.runInProcess("dataset", "import", dataset, directory, "--endpoint", endpoint)
                    .assertFailure("was deleted during the import");
        } finally {
            proxy.stop(0);
        }

        assertThat(client.listDatasets()).map(DatasetStatus::name).doesNotContain(dataset);
    }

    private static void forwardRequest(HttpExchange exchange) throws IOException {
        try (exchange;
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(getEndpoint() + exchange.getRequestURI()))
                    .method(
                            exchange.getRequestMethod(),
                            BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
            for (String name : List.of("Content-Type", "Idempotency-Key")) {
                exchange.getRequestHeaders()
                        .getOrDefault(name, List.of())
                        .forEach(value -> request.header(name, value));
            }
            HttpResponse<byte[]> reply =
                    http.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
            exchange.sendResponseHeaders(reply.statusCode(), reply.body().length == 0 ? -1 : reply.body().length);
            exchange.getResponseBody().write(reply.body());
        }
    }

    private DatasetStatus importConcurrently(Path file, boolean skipsImported, Object... otherArguments)
            throws IOException {
        return importWithAction(
                file, skipsImported, _ -> runImport(otherArguments).assertSuccess());
    }

    /** Runs {@code action} when the command opens {@code file} for its upload. */
    private DatasetStatus importWithAction(Path file, boolean skipsImported, Consumer<OpenImport> action)
            throws IOException {
        return importWithAction(List.of(), file, skipsImported, action);
    }

    private DatasetStatus importWithAction(
            List<InputFile> earlierInputs, Path file, boolean skipsImported, Consumer<OpenImport> action)
            throws IOException {
        AtomicBoolean hasRun = new AtomicBoolean();
        InputFile input = new InterceptedFile(
                LocalFile.describeFile(file),
                () -> findOpenImport(client)
                        .filter(_ -> !hasRun.getAndSet(true))
                        .ifPresent(action));
        DatasetStatus status = importInputs(
                Stream.concat(earlierInputs.stream(), Stream.of(input)).toList(), skipsImported);
        assertThat(hasRun).isTrue();
        return status;
    }
}
