package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code ./gngtree} in a skeleton of the repository, with a fake Maven that records each build. */
class CheckoutLauncherTest {
    private static final String FAKE_MAVEN = """
            #!/bin/sh
            echo build >> builds.log
            [ -e compilation-error ] && echo "cannot find symbol" && exit 1
            sleep 1
            mkdir -p cli/target/bin cli/target/lib
            printf '#!/bin/sh\\necho "$1"\\n' > cli/target/bin/gngtree
            chmod +x cli/target/bin/gngtree
            touch cli/target/lib/gngtree-cli.jar
            """;

    @TempDir
    Path root;

    private Launcher launcher;

    @BeforeEach
    void createCheckout() throws IOException {
        Files.createFile(root.resolve("pom.xml"));
        for (String module : List.of("api", "core", "formats", "cluster", "client", "server", "cli")) {
            Files.createDirectories(root.resolve(module, "src", "main"));
            Files.createFile(root.resolve(module, "pom.xml"));
        }
        Files.createFile(root.resolve("core/src/main/Example.java"));
        for (String script : List.of("gngtree", "config/build-tools.sh", "cli/src/main/bin/find-jdk.sh")) {
            Files.createDirectories(root.resolve(script).getParent());
            Files.copy(Path.of("..", script), root.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Files.setPosixFilePermissions(
                Files.writeString(root.resolve("mvn"), FAKE_MAVEN), PosixFilePermissions.fromString("rwx------"));
        launcher = new Launcher(root.resolve("gngtree"), root, Map.of())
                .withVariable("JAVA_HOME", System.getProperty("java.home"))
                .withVariable("PATH", root + ":" + System.getenv("PATH"));
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "the lock needs flock")
    void concurrentInvocationsShareOneBuild() throws Exception {
        Callable<CommandResult> invocation = () -> launcher.runCommand("two words");
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<CommandResult> result : executor.invokeAll(Collections.nCopies(3, invocation))) {
                assertThat(result.get().assertSuccess().out()).isEqualTo("two words\n");
            }
        }

        assertThat(root.resolve("builds.log")).content().hasLineCount(1);
    }

    @Test
    void rebuildsOnlyAfterSourceChanges() throws Exception {
        assertBuildCountAfterRun(1);
        assertBuildCountAfterRun(1);
        Files.writeString(root.resolve("core/src/main/Example.java"), "edited");
        assertBuildCountAfterRun(2);
        Files.delete(root.resolve("core/src/main/Example.java"));
        assertBuildCountAfterRun(3);
    }

    @Test
    void showsTheErrorOfFailedBuild() throws Exception {
        Files.createFile(root.resolve("compilation-error"));

        CommandResult result = launcher.runCommand("demo");

        assertThat(result.exitStatus()).isOne();
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("cannot find symbol", "the build failed");
    }

    private void assertBuildCountAfterRun(int expectedCount) throws Exception {
        launcher.runCommand("demo").assertSuccess();
        assertThat(root.resolve("builds.log")).content().hasLineCount(expectedCount);
    }
}
