package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class LauncherIT {
    @TempDir
    Path directory;

    @Test
    void distributionRunsElsewhereThroughSymbolicLink() throws Exception {
        Path script = copyDistribution(directory.resolve("with space"));
        Launcher launcher =
                new Launcher(Files.createSymbolicLink(directory.resolve("link"), script), directory, Map.of());

        CommandResult result = launcher.runCommand("--version").assertSuccess();

        assertThat(result.out()).matches("gngtree \\d+\\.\\d+\\.\\d+\\n");
        assertThat(result.err()).isEmpty();
    }

    @Test
    void findsJdkOnPathIfJavaHomeIsUnsuitable() throws Exception {
        Launcher.create(directory)
                .withVariable("JAVA_HOME", directory)
                .withVariable("PATH", System.getenv("PATH") + ":" + System.getProperty("java.home") + "/bin")
                .runCommand("--version")
                .assertSuccess();
    }

    @Test
    void explainsHowToInstallMissingJdk() throws Exception {
        Path script = copyDistribution(directory);
        Path finder = script.resolveSibling("find-jdk.sh");
        Files.writeString(
                finder, Files.readString(finder).replaceFirst("REQUIRED_JDK_VERSION=\\d+", "REQUIRED_JDK_VERSION=99"));

        CommandResult result = new Launcher(script, directory, Map.of()).runCommand("--version");

        assertThat(result.exitStatus()).isOne();
        assertThat(result.err()).contains("no JDK 99", "apt install openjdk-99");
    }

    @Test
    void failuresPrintOneLineWithoutJvmWarnings() throws Exception {
        Launcher launcher = Launcher.create(directory);

        launcher.runCommand("local", "build", directory.resolve("absent.fbin"), "--output", directory.resolve("index"))
                .assertFailure("absent.fbin");
        launcher.runCommand("build", "list").assertFailure("GNGTREE_ENDPOINT");
    }

    /** The jar of jHDF has a configuration that logs to standard output. Its copies precede the other jars in almost any order. */
    @Test
    void logConfigurationDoesNotDependOnTheOrderOfTheJars() throws Exception {
        Launcher launcher = new Launcher(copyDistribution(directory), directory, Map.of());
        Path libraryJar;
        try (var jars = Files.newDirectoryStream(directory.resolve("lib"), "jhdf-*.jar")) {
            libraryJar = jars.iterator().next();
        }
        for (int index = 0; index < 200; index++) {
            Files.createLink(libraryJar.resolveSibling("copy-" + index + ".jar"), libraryJar);
        }
        Path rows =
                Path.of("../formats/src/test/resources/samples/contiguous.hdf5").toAbsolutePath();

        CommandResult result =
                launcher.runCommand("local", "build", rows, "--output", directory.resolve("index"), "--json");

        assertThat(result.assertSuccess().out()).startsWith("{");
        assertThat(result.out() + result.err()).doesNotContain("jhdf");
    }

    /** The heap size also limits direct memory, from which every thread takes buffers for three files. */
    @Test
    void buildsWithManyThreadsOnASmallHeap() throws Exception {
        Launcher launcher = Launcher.create(directory).withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx128m");
        launcher.runCommand("generate", "rows.fbin", "--count", 200_000).assertSuccess();

        CommandResult result =
                launcher.runCommand("local", "build", "rows.fbin", "--output", "index", "--threads", 48, "--json");

        assertThat(result.assertSuccess().parseJson().get("row_count").asLong()).isEqualTo(200_000);
    }

    @Test
    void heapOfAWorkerGrowsWithTheMemoryOfItsMachine() throws Exception {
        CommandResult result = Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-XX:MaxRAM=160g -Xms32m -XshowSettings:vm")
                .runCommand("worker", "--help");

        assertThat(result.assertSuccess().err()).containsPattern("Max. Heap Size.*: 88.0\\dG");
    }

    @Test
    void passesExtraJavaOptions() throws Exception {
        CommandResult result = Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Dexample=1  -XshowSettings:properties")
                .runCommand("--version");

        assertThat(result.assertSuccess().err()).contains("example = 1");
    }

    @Test
    void demoAgreesWithTheScanAndRemovesItsFiles() throws Exception {
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));

        JsonNode result = Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Djava.io.tmpdir=" + temporaryDirectory)
                .runCommand("demo", "--json")
                .parseJson();

        assertThat(result.get("answers_equal_scan").asBoolean()).isTrue();
        assertThat(result.get("hit_count").asLong()).isGreaterThan(1000);
        assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/gngtree-*");
    }

    /** Returns the copied script. */
    private static Path copyDistribution(Path destination) throws IOException {
        for (String name : List.of("bin", "lib")) {
            Path subdirectory = Files.createDirectories(destination.resolve(name));
            try (Stream<Path> files = Files.list(Launcher.DISTRIBUTION_DIRECTORY.resolve(name))) {
                for (Path file : files.toList()) {
                    Files.copy(file, subdirectory.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
        }
        return destination.resolve("bin/gngtree");
    }
}
