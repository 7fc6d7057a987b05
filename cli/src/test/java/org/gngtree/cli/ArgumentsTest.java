package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.CommandResult.runInProcess;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Arrays;
import org.gngtree.cluster.system.PemFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Commands that end before they start or reach a node. */
class ArgumentsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            frobnicate                                        | frobnicate
            dataset                                           | gngtree dataset --help
            build status one                                  | 'one'
            generate D/rows.fbin                              | --count
            generate D/rows.fbin --count 1,5                  | not a whole number
            generate D/rows.fbin --count -1                   | negative
            generate D/rows.fbin --count 1e18 --first-row 9e18 | the first row must be 0 to
            generate D/rows.fbin --count 1 --distribution x   | skewed, balanced
            generate D/rows.npy --count 1                     | extension .fbin
            generate D/absent/rows.fbin --count 1             | no such file or directory
            build list --endpoint 127.0.0.1                   | http://HOST:PORT
            dataset export d --output s3a://b/x --endpoint http://127.0.0.1:1 | s3a://b/x is a URL
            dataset export d --output gs://b/x --on-workers --endpoint http://127.0.0.1:1 | gs://b/x is a URL
            generate s3://b/rows.fbin --count 1               | s3://b/rows.fbin is a URL
            dataset update-rows d --filter {} --set {"a":"M\uFFFDller"} --endpoint http://127.0.0.1:1 | not valid in the locale's encoding
            cluster status --directory D/                     | contains no cluster
            cluster start --directory D/ --workers 0          | --workers must be 1 to
            cluster start --directory D/ --port 70000         | 70000
            init --directory D/ --coordinator 127.0.0.1       | at least one worker
            init --directory D/ --overlap                     | requires --rotate-certificates
            init --directory D/ --add --secure                | exclude each other
            """)
    void failsWithOneMessage(String commandLine, String expectedMessage) {
        Object[] arguments = Arrays.stream(commandLine.split(" "))
                .map(word -> word.replace("D/", directory + "/"))
                .toArray();

        CommandResult result = runInProcess(arguments);

        result.assertFailure(expectedMessage);
        assertThat(result.out()).isEmpty();
    }

    @Test
    void printsHelp() {
        assertThat(runInProcess().assertSuccess().out()).contains("demo", "cluster", "local");
        assertThat(runInProcess("build", "submit", "--help").assertSuccess().out())
                .contains("--leaf-size", "1024", "--json");
    }

    @Test
    void refusesPortInUse() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            runInProcess("cluster", "start", "--directory", directory, "--port", socket.getLocalPort())
                    .assertFailure("port " + socket.getLocalPort() + " is in use");
        }
        assertThat(directory.resolve("cluster.json")).doesNotExist();
    }

    @Test
    void initCreatesExtendsAndEditsConfiguration() throws IOException {
        runInProcess(
                        "init",
                        "--directory",
                        directory,
                        "--secure",
                        "--coordinator",
                        "127.0.0.1",
                        "--worker",
                        "127.0.0.1:7500@a,127.0.0.1:7600@b")
                .assertSuccess();
        runInProcess("init", "--directory", directory, "--add", "--worker", "127.0.0.1:7700")
                .assertSuccess();
        runInProcess("init", "--directory", directory, "--replace", "worker-0", "--coordinator", "127.0.0.1:7900")
                .assertFailure("worker-0 is a worker, so --replace needs --worker");
        JsonNode result = runInProcess(
                        "init",
                        "--directory",
                        directory,
                        "--replace",
                        "worker-1",
                        "--worker",
                        "127.0.0.1:7800",
                        "--json")
                .parseJson();

        assertThat(result.findValuesAsString("endpoint"))
                .containsExactly(
                        "https://127.0.0.1:7400",
                        "https://127.0.0.1:7500",
                        "https://127.0.0.1:7800",
                        "https://127.0.0.1:7700");
        assertThat(directory.resolve("admin.token")).exists();
        runInProcess("init", "--directory", directory, "--rotate-certificates", "--overlap")
                .assertSuccess();
        assertThat(PemFiles.readCertificates(directory.resolve("ca.pem"))).hasSize(2);
        runInProcess("init", "--directory", directory, "--coordinator", "127.0.0.1", "--worker", "127.0.0.1")
                .assertFailure("--add");
        runInProcess("coordinator", "--configuration", directory, "--name", "worker-0", "--data-directory", directory)
                .assertFailure("worker-0 is a worker");
    }
}
