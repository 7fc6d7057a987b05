package org.gngtree.formats.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.gngtree.formats.VectorFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A location selects exactly the current data files, in a local directory and in a mock S3 bucket. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class FileSelectionTest {
    @Parameter
    boolean usesS3;

    @TempDir
    Path directory;

    private final Map<String, String> objects = new ConcurrentSkipListMap<>();
    private final List<String> messages = new ArrayList<>();
    private volatile String permittedPrefix = "";
    private volatile boolean permitsAllReads;
    private volatile int refusalStatus = 403;
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/bucket/", this::answerRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void includesCompressedTextAndReportsOtherFiles() throws IOException {
        createFiles("data/1.csv.gz", "data/2.csv", "data/3.csv.tmp", "data/_4.csv", "data/_SUCCESS");
        writeFile("data/README.txt", "Rows of 2 values, from run 7");
        writeFile("data/info.json", "{\"rows\": 2, \"dimension\": 2}");
        permittedPrefix = "data";

        assertThat(expandLocation("data")).containsExactly("data/1.csv.gz", "data/2.csv");
        assertThat(messages).singleElement().asString().endsWith("3.csv.tmp, README.txt, _4.csv, info.json");
    }

    @ParameterizedTest
    @CsvSource({
        "1.csv.bz2, BZh",
        "1.xlsx, PK",
        "1.txt, 0.5 1.5",
        "part-00000, '1,2'",
        "000000_0, PAR1",
        "1.json, '[{\"x\":0.5,\"y\":1.5}]'",
        "1.json, '{\"v\":[1,2,3]}'"
    })
    void refusesDirectoryWithUnreadDataFile(String name, String contents) throws IOException {
        createFiles("in/2.csv");
        writeFile("in/" + name, contents);

        assertThatThrownBy(() -> expandLocation("in")).hasMessageContainingAll("in/" + name, "glob");
        assertThat(expandLocation("in/**.csv")).containsExactly("in/2.csv");
    }

    @ParameterizedTest
    @CsvSource({
        "Delta Lake, _delta_log/00000000000000000000.json, day=1",
        "Iceberg, metadata/00001-9c12d441.metadata.json, data/day=1",
        "Hudi, .hoodie/hoodie.properties, day=1",
        "Hudi, .hoodie/hoodie.properties, oslo",
        "Hudi, .hoodie/hoodie.properties, 2026/01/08",
        "Iceberg, metadata/v1.metadata.json, data/0101/0110",
        "Paimon, snapshot/snapshot-1, bucket-0",
        "Spark stream, _spark_metadata/0, day=1"
    })
    void refusesTableWithLog(String format, String logFile, String partition) throws IOException {
        String dataFile = "in/table/" + partition + "/a.parquet";
        createFiles("in/table/" + logFile, dataFile);

        for (String location : List.of("in", "in/table/", "in/**.parquet", "in/table/" + partition + "/a*")) {
            assertThatThrownBy(() -> expandLocation(location))
                    .hasMessageContainingAll(format, "name each current file");
        }
        assertThat(expandLocation(dataFile)).containsExactly(dataFile);
    }

    @Test
    void neitherLinkNorFailedListingHidesTable() throws IOException {
        createFiles("table/.hoodie/hoodie.properties", "table/city=oslo/a.parquet");
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("table/city=oslo"));
        permittedPrefix = "table/city=oslo";
        refusalStatus = 400;

        assertThatThrownBy(() -> expandLocation(usesS3 ? "table/city=oslo" : "link"))
                .hasMessageContaining(usesS3 ? "400" : "Hudi");
    }

    @ParameterizedTest
    @CsvSource({
        "Delta Lake, _delta_log/00000000000000000000.json",
        "Delta Lake, _delta_log/_last_checkpoint",
        "Iceberg, metadata/version-hint.text",
        "Hudi, .hoodie/hoodie.properties",
        "Paimon, snapshot/LATEST",
        "Spark stream, _spark_metadata/0"
    })
    void refusesTableWhoseLogCanBeReadButNotListed(String format, String logFile) throws IOException {
        usesS3 = true;
        permittedPrefix = "table/day=1";
        permitsAllReads = true;
        createFiles("table/day=1/a.parquet");
        assertThat(expandLocation("table/day=1")).hasSize(1);

        createFiles("table/" + logFile);

        assertThatThrownBy(() -> expandLocation("table/day=1")).hasMessageContaining(format);
    }

    @Test
    @ExpectedToFail("K9: a table's log is invisible to S3 credentials that may list and read only one partition")
    void refusesTableWhoseLogIsOutsideThePermittedPrefix() throws IOException {
        usesS3 = true;
        createFiles("table/_delta_log/0.json", "table/day=1/a.parquet");
        permittedPrefix = "table/day=1";

        assertThatThrownBy(() -> expandLocation("table/day=1")).hasMessageContaining("Delta Lake");
    }

    @Test
    void existingNameIsNotAPattern() throws IOException {
        createFiles("run[1].fbin", "run[12].fbin", "run1.fbin", "set[12]/a.fbin", "set1/b.fbin");

        assertThat(expandLocation("run[1].fbin")).containsExactly("run[1].fbin");
        assertThat(expandLocation("run[12].fbin")).containsExactly("run[12].fbin");
        assertThat(expandLocation("set[12]")).containsExactly("set[12]/a.fbin");
        assertThat(expandLocation("set[12]/*.fbin")).containsExactly("set[12]/a.fbin");
        assertThat(expandLocation("run[0-9].fbin")).containsExactly("run1.fbin");
        assertThat(expandLocation("")).hasSize(5);
    }

    @Test
    void bracketsWithoutAChoiceAreNotAPattern() throws IOException {
        createFiles("run1.fbin", "copy[1].fbin");

        assertThatThrownBy(() -> expandLocation("run[1].fbin")).hasMessageContaining("run[1].fbin");
        assertThatThrownBy(() -> expandLocation("run{1}.fbin")).hasMessageContaining("run{1}.fbin");
        assertThat(expandLocation("*[1].fbin")).containsExactly("copy[1].fbin");
    }

    @ParameterizedTest
    @CsvSource({
        "in/**/*.npy, day0.npy day1.npy day2/a.npy day2/late/b.npy",
        "in/**/late/**/*.npy, day2/late/b.npy",
        "in/day[^0].npy, day1.npy",
        "in/day[!0].npy, day1.npy",
        "in/day*, day0.npy day1.npy day2/a.npy day2/late/b.npy",
        "in/day*/, day2/a.npy day2/late/b.npy",
        "in/*/*.npy, day2/a.npy",
        "in/*.npy, day0.npy day1.npy",
        "in/**, day0.npy day1.npy day2/a.npy day2/late/b.npy"
    })
    void globSelectsWhatAShellWould(String pattern, String expectedNames) throws IOException {
        createFiles("in/day0.npy", "in/day1.npy", "in/day2/a.npy", "in/day2/_SUCCESS", "in/day2/late/b.npy");

        assertThat(String.join(" ", expandLocation(pattern)).replace("in/", "")).isEqualTo(expectedNames);
    }

    @ParameterizedTest
    @ValueSource(strings = {"in", "in/**.csv"})
    void hiddenFileIsReportedOrIfItHasRowsRefused(String location) throws IOException {
        createFiles("in/a.csv");
        writeFile("in/_temporary/b.csv", "0.5,1.5");
        writeFile("in/_index.csv", "file,operator");

        assertThat(expandLocation(location)).containsExactly("in/a.csv");
        assertThat(messages).singleElement().asString().contains("_index.csv", "_temporary/b.csv");

        writeFile("in/_b.csv", "0.5,1.5");
        assertThatThrownBy(() -> expandLocation(location)).hasMessageContainingAll("in/_b.csv", "starts with _");
        assertThat(expandLocation("in/[!_]*.csv")).containsExactly("in/a.csv");
    }

    @Test
    void refusesDirectoryWithVectorsInAJsonObject() throws IOException {
        createFiles("in/a.csv");
        writeFile("in/b.json", "{\"model name\": \"the usual one\", \"mean\": [0.5, 0.5], \"std\": [0.2, 0.2]}");
        assertThat(expandLocation("in")).containsExactly("in/a.csv");

        String record = "{\"text\": \"a description of five words\", \"vector\": [0.5, -1.5e-3, 2, 3.5]}, ";
        writeFile("in/b.json", "{\"records\": [" + record.repeat(20) + "{}]}");
        assertThatThrownBy(() -> expandLocation("in")).hasMessageContaining("b.json: appears to hold data");
    }

    private void createFiles(String... names) throws IOException {
        for (String name : names) {
            writeFile(name, "");
        }
    }

    private void writeFile(String name, String contents) throws IOException {
        objects.put(name, contents);
        Files.createDirectories(directory.resolve(name).getParent());
        Files.writeString(directory.resolve(name), contents);
    }

    private List<String> expandLocation(String name) throws IOException {
        String root = usesS3 ? "s3://bucket" : directory.toString();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        S3Access access = new S3Access(endpoint, "region", "the-id", "the-secret");
        return new InputLocations(access, VectorFormat::isVectorFile, messages::add)
                .expandLocations(List.of(name.isEmpty() ? root : root + "/" + name)).stream()
                        .map(file -> file.getLocation().substring(root.length() + 1))
                        .toList();
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            URI uri = exchange.getRequestURI();
            boolean isListing = uri.getQuery() != null;
            String key = isListing
                    ? uri.getQuery().replaceFirst(".*prefix=?([^&]*).*", "$1")
                    : uri.getPath().substring("/bucket/".length());
            exchange.getResponseHeaders().set("Connection", "close");
            if (exchange.getRequestMethod().equals("HEAD")) {
                // Without permission to list a key, S3 does not reveal that it is absent.
                boolean isReadable = objects.containsKey(key) && (permitsAllReads || key.startsWith(permittedPrefix));
                exchange.sendResponseHeaders(isReadable ? 200 : refusalStatus, -1);
                return;
            }
            byte[] body = (isListing ? formatListing(key) : objects.get(key)).getBytes(UTF_8);
            exchange.sendResponseHeaders(key.startsWith(permittedPrefix) ? 200 : refusalStatus, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private String formatListing(String prefix) {
        return objects.entrySet().stream()
                .filter(object -> object.getKey().startsWith(prefix))
                .map(object -> "<Contents><Key>%s</Key><Size>%d</Size><ETag>tag</ETag></Contents>"
                        .formatted(object.getKey(), object.getValue().length()))
                .collect(Collectors.joining(
                        "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"));
    }
}
