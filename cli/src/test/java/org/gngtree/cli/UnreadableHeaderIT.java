package org.gngtree.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ImportRequest;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.gngtree.formats.storage.S3Access;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the first file of the dataset has its column names, and a mock S3 server fails one request for that file. */
class UnreadableHeaderIT extends ImportFixture {
    private static final String FIRST_FILE_TEXT = "x,y\n1.5,2.5\n";

    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile int failingRequestIndex;
    private volatile int failureStatus;
    private HttpServer server;

    @BeforeEach
    void storeFirstFile() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::handleRequest);
        server.start();
        ByteBuffer row = ByteBuffer.allocate(2 * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        row.putFloat(1.5f).putFloat(2.5f);
        try (GngTreeClient client = createClient()) {
            long importId =
                    client.beginImport(dataset, new ImportRequest(2, 1), null).id();
            client.uploadChunk(importId, 0, "s3://bucket/1.csv", row.array());
            client.commitImport(importId, 1);
        }
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    /** The requests list the object, read its header and read its first chunk. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void transientFailureDoesNotSkipTheOrderCheck(int requestIndex) throws IOException {
        failingRequestIndex = requestIndex;
        failureStatus = 408;

        assertThatThrownBy(this::importSwappedFile).hasMessageContaining("status 408");
        assertThat(importSwappedFile().columnNames()).containsExactly("x", "y");
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 404})
    void permanentFailureDoesNotBlockImports(int status) throws IOException {
        failureStatus = status;

        assertThat(importSwappedFile().rowCount()).isEqualTo(2);
    }

    private DatasetStatus importSwappedFile() throws IOException {
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        S3Access access = new S3Access(endpoint, "us-east-1", "the-id", "the-secret");
        PrintWriter output = new PrintWriter(Writer.nullWriter());
        FileImport.Settings settings = new FileImport.Settings(dataset, ReadOptions.DEFAULT, access, false, false);
        try (GngTreeClient client = createClient()) {
            return new FileImport(client, new Console(output, output, false), settings)
                    .importFiles(List.of(LocalFile.describeFile(writeFile("2.csv", "y,x\n4.5,3.5\n"))))
                    .status();
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            if (requestCount.getAndIncrement() == failingRequestIndex) {
                exchange.sendResponseHeaders(failureStatus, -1);
                return;
            }
            String body = exchange.getRequestURI().getQuery() == null
                    ? FIRST_FILE_TEXT
                    : "<ListBucketResult><Contents><Key>1.csv</Key><ETag>tag</ETag><Size>" + FIRST_FILE_TEXT.length()
                            + "</Size></Contents></ListBucketResult>";
            exchange.sendResponseHeaders(200, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
