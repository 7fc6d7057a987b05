package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.TestDirectories;
import org.junit.jupiter.api.Test;

/** The standalone recorder and checker, as they are used against a cluster on other machines. */
class HistoryScriptIT {
    @Test
    void recordsAndChecksHistory() throws Exception {
        Path directory = TestDirectories.createRunDirectory("history_script");
        Path history = directory.resolve("history.jsonl");
        Cli script = Cli.DEFAULT.withProgram(Path.of("history"));
        try (StartedCluster cluster = new StartedCluster(Cli.DEFAULT, directory, 3)) {
            String endpoints = "--endpoint=" + String.join(",", cluster.getEndpoints());
            script.runCommand("record", endpoints, "--output", history, "--rows=50000", "--duration-seconds=40");
        }
        assertThat(script.runCommand("check", history, "--available=0:9999999999"))
                .contains("by 61 clients")
                .endsWith("PASSED\n");
        assertThat(script.tryCommand("check", history, "--available=0:1").exitCode())
                .isEqualTo(1);
    }
}
