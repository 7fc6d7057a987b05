package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/** The standalone recorder and checker, as they are used against a cluster on other machines. */
class HistoryScriptIT {
    private static final Cli SCRIPT = Cli.DEFAULT.withProgram(Path.of("history"));

    @Test
    void recordsAndChecksHistory() throws Exception {
        Path directory = TestDirectories.createRunDirectory("history_script");
        Path history = directory.resolve("history.jsonl");

        try (StartedCluster cluster = new StartedCluster(Cli.DEFAULT, directory, 3)) {
            String endpoints = "--endpoint=" + String.join(",", cluster.getEndpoints());
            SCRIPT.runCommand("record", endpoints, "--output", history, "--rows=50000", "--duration-seconds=40");
        }
        assertThat(SCRIPT.runCommand("check", history, "--available=0:9999999999"))
                .contains("by 61 clients")
                .endsWith("PASSED\n");
        assertThat(SCRIPT.tryCommand("check", history, "--available=0:1").exitCode())
                .isEqualTo(1);
    }

    @Test
    void recordsAndChecksRebuildThatLosesWorker() throws Exception {
        Waiting.waitUntil("a kill before the commit", HistoryScriptIT::checkRebuildWithKill);
    }

    /** Records and checks a rebuild, and returns whether the worker was killed before the recorder saw the commit. */
    private static boolean checkRebuildWithKill() throws Exception {
        boolean wasKilledDuringBuild;
        Path directory = TestDirectories.createRunDirectory("history_script_rebuild");
        Path history = directory.resolve("history.jsonl");
        Path log = directory.resolve("recorder.log");
        try (StartedCluster cluster = new StartedCluster(Cli.DEFAULT, directory, 4)) {
            Cli cli = cluster.getCli();
            cli.runCommand("dataset", "generate", "prints", "--count=500000", "--distribution=balanced", "--seed=3");
            cli.runCommand("build", "submit", "prints", "--seed=5", "--leaf-size=500", "--wait");
            long workerPid = cluster.restartNodes().getLast().required("pid").asLong();
            Function<Integer, Object[]> arguments = seed -> new Object[] {
                "record-rebuild",
                "--endpoint=" + String.join(",", cluster.getEndpoints()),
                "--output=" + history,
                "--dataset=prints",
                "--rows=500000",
                "--distribution=balanced",
                "--seed=" + seed
            };
            assertThat(SCRIPT.tryCommand(arguments.apply(4)).errors()).contains("other values in row 499999");

            Process recorder = SCRIPT.createProcess(arguments.apply(3))
                    .redirectError(log.toFile())
                    .start();
            try {
                Waiting.waitUntil("the submission", () -> Files.readString(log).contains("submitted build"));
                ProcessHandle.of(workerPid).orElseThrow().destroyForcibly();
                wasKilledDuringBuild = !Files.readString(log).contains("phase committed");
                assertThat(recorder.waitFor(Waiting.TIMEOUT))
                        .as("the recorder ends")
                        .isTrue();
                assertThat(recorder.exitValue()).as(Files.readString(log)).isZero();
            } finally {
                recorder.destroyForcibly();
            }
        }
        assertThat(SCRIPT.runCommand("check", history, "--available=0:9999999999"))
                .endsWith("PASSED\n");
        return wasKilledDuringBuild;
    }
}
