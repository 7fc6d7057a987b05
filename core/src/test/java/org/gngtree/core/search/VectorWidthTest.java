package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.gngtree.core.codes.CodeSoundnessTest;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Repeats the exactness and soundness properties in JVMs with other kernels, and requires the same file bytes from all, so
 * that any machine can rebuild a lost shard. A processor without a given width runs its widest one instead.
 */
class VectorWidthTest {
    private static final String VECTOR_MODULE = "--add-modules=jdk.incubator.vector";
    private static final List<List<String>> JVM_OPTIONS = List.of(
            List.of(VECTOR_MODULE),
            List.of(VECTOR_MODULE, "-XX:UseAVX=2"),
            List.of(VECTOR_MODULE, "-XX:MaxVectorSize=16"),
            List.of("-Dgngtree.kernels=scalar"));

    @Test
    void allKernelsAreExactAndWriteTheSameBytes(@TempDir Path directory) throws Exception {
        List<Process> processes = new ArrayList<>();
        try {
            for (List<String> options : JVM_OPTIONS) {
                processes.add(startJvm(options, directory.resolve("output-" + processes.size())));
            }
            List<String> digests = new ArrayList<>();
            for (int index = 0; index < processes.size(); index++) {
                assertThat(processes.get(index).waitFor(10, TimeUnit.MINUTES)).isTrue();
                List<String> output = Files.readAllLines(directory.resolve("output-" + index));
                assertThat(processes.get(index).exitValue())
                        .as("%s: %s", JVM_OPTIONS.get(index), String.join("\n", output))
                        .isZero();
                System.out.println(output);
                digests.add(output.getLast());
            }
            assertThat(digests).containsOnly(digests.getFirst());
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }

    private static Process startJvm(List<String> options, Path outputFile) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-Xmx512m"));
        command.addAll(options);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), VectorWidthTest.class.getName()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
    }

    /** Runs in the forked JVM, after a warm-up so that compiled kernels are tested. Prints the digest of all files last. */
    public static void main(String[] arguments) throws Exception {
        SharedScan.warmUp();
        SplittableRandom random = new SplittableRandom(1);
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        for (InputKind kind : InputKind.values()) {
            FilterSoundnessTest.checkFilters(random, kind, 100);
            for (int dimension : new int[] {17, 64, 127}) {
                digest.update(CodeSoundnessTest.checkCodes(random, kind, 1100, dimension));
            }
            RouterSoundnessTest.checkPlanes(random, kind, 200);
            for (int dimension : new int[] {3, 21, 64}) {
                TestIndex index = ExactSearchTest.checkAnswers(random, kind, 700, dimension);
                index.files().forEach(digest::update);
                digest.update(index.manifest().toBytes());
            }
        }
        CodeSoundnessTest.checkCellEdges(random, 64);
        System.out.println(Kernels.getName());
        System.out.println(HexFormat.of().formatHex(digest.digest()));
    }
}
