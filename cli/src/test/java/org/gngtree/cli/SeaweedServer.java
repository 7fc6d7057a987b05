package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.gngtree.cli.loopback.FreePorts;

/** A SeaweedFS process on loopback, whose S3 gateway requires {@link #SECRET_ACCESS_KEY}. {@link #ACCESS_KEY_ID} is read-only. */
final class SeaweedServer implements AutoCloseable {
    static final String ACCESS_KEY_ID = "test-access-key-id";
    static final String WRITER_ACCESS_KEY_ID = "test-writer-key-id";
    static final String SECRET_ACCESS_KEY = "test-secret-access-key";

    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final Map<String, Integer> ports = new TreeMap<>();
    private final HttpClient client = HttpClient.newHttpClient();
    private final Process process;

    /** Returns before the server is ready. */
    SeaweedServer(Path program, Path directory) throws IOException {
        Path identities =
                Files.writeString(Files.createDirectories(directory).resolve("identities.json"), """
                {"identities": [
                  {"name": "reader", "actions": ["Read", "List"],
                   "credentials": [{"accessKey": "%1$s", "secretKey": "%3$s"}]},
                  {"name": "writer", "actions": ["Read", "List", "Write"],
                   "credentials": [{"accessKey": "%2$s", "secretKey": "%3$s"}]}]}
                """.formatted(
                                ACCESS_KEY_ID, WRITER_ACCESS_KEY_ID, SECRET_ACCESS_KEY));
        List<String> command = new ArrayList<>(List.of(
                program.toString(),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=" + identities,
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0"));
        allocatePorts();
        ports.forEach((option, port) -> command.add("-" + option + "=" + port));
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
    }

    static Optional<Path> findProgram() {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, "weed"))
                .filter(Files::isExecutable)
                .findFirst();
    }

    String getEndpoint() {
        return "http://127.0.0.1:" + ports.get("s3.port");
    }

    /** Stores {@code file} through the filer's own HTTP interface, and waits until the S3 gateway answers. */
    void putObject(String bucketAndKey, Path file) throws Exception {
        URI uri = new URI("http", null, "127.0.0.1", ports.get("filer.port"), "/buckets/" + bucketAndKey, null, null);
        awaitStatus(HttpRequest.newBuilder(uri).PUT(HttpRequest.BodyPublishers.ofFile(file)), 201);
        awaitStatus(HttpRequest.newBuilder(URI.create(getEndpoint() + "/healthz")), 200);
    }

    @Override
    public void close() throws InterruptedException {
        client.close();
        process.destroyForcibly().waitFor();
    }

    /** An outgoing connection could take an ephemeral port before the server binds it. */
    private void allocatePorts() {
        List<String> services = List.of("master", "volume", "filer", "s3");
        int firstPort = FreePorts.findFreeRange(2 * services.size());
        for (String service : services) {
            for (String option : List.of(".port", ".port.grpc")) {
                ports.put(service + option, firstPort + ports.size());
            }
        }
    }

    private void awaitStatus(HttpRequest.Builder request, int expectedStatus) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!client.sendAsync(request.timeout(START_TIMEOUT).build(), HttpResponse.BodyHandlers.discarding())
                .handle((response, _) -> response != null && response.statusCode() == expectedStatus)
                .join()) {
            assertThat(process.isAlive() && System.nanoTime() < deadlineNanos)
                    .as("SeaweedFS starts")
                    .isTrue();
            Thread.sleep(100);
        }
    }
}
