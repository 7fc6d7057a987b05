package org.gngtree.core.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The digest depends on the rows, the seed and the leaf size, and on nothing else. */
class TreeDigestTest {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 50);

    private static final TreeParameters MINIATURE = new TreeParameters(1, 50, TrainingVariant.STABLE_MINIATURE);

    @ParameterizedTest
    @EnumSource
    void digestIgnoresRowOrderSubtreeRowLimitAndTaskSize(InputKind kind) {
        RowBlock rows = RowBlock.wrap(9, 1L << 40, kind.generateValues(new SplittableRandom(1), 6000, 9));
        Random random = new Random(kind.ordinal());
        for (TreeParameters parameters : List.of(PARAMETERS, MINIATURE)) {
            String expected = TreeFixtures.computeDigest(parameters, rows);
            for (int limit : new int[] {1, 150, 1000, 6000}) {
                UpperTree tree = TreeFixtures.growUpperTree(parameters, rows, limit, 0, random);

                assertThat(TreeFixtures.computeDigest(tree, rows))
                        .as("%s, subtree row limit %d", parameters, limit)
                        .isEqualTo(expected);
                assertThat(TreeFixtures.growUpperTree(parameters, rows, limit, 6000, random)
                                .toBytes())
                        .isEqualTo(tree.toBytes());
            }
        }
    }

    @Test
    void digestChangesWithTheSeedTheLeafSizeOneValueOrOneId() {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 2000, 9);
        List<String> digests = new ArrayList<>();
        for (TreeParameters parameters : List.of(PARAMETERS, new TreeParameters(2, 50), new TreeParameters(1, 40))) {
            digests.add(TreeFixtures.computeDigest(parameters, rows));
        }
        rows.getValues()[1234] = Math.nextUp(rows.getValues()[1234]);
        digests.add(TreeFixtures.computeDigest(PARAMETERS, rows));
        rows.getIds()[1999]++;
        digests.add(TreeFixtures.computeDigest(PARAMETERS, rows));
        assertThat(digests).doesNotHaveDuplicates();
    }

    /** Detects a machine or a code change that builds another tree, with which a lost shard could not be rebuilt. */
    @Test
    void digestEqualsTheRecordedValue() {
        float[] values = new float[5000 * 20];
        for (int index = 0; index < values.length; index++) {
            values[index] = (Hashes.combine(1, index) >> 40) * 0x1p-23f;
        }
        assertThat(TreeFixtures.computeDigest(PARAMETERS, RowBlock.wrap(20, 0, values)))
                .isEqualTo("c9ab2307cf123dbf278ffa3c4a70db72b2f7c36bd9a157c87f3b8c2b5dcd7431");
    }

    /** Release 0.4.0 gives the second digest, and later ones must reproduce it to repair its versions. */
    @ParameterizedTest
    @CsvSource({
        "STABLE, 9f572c958072c7f6be969b7b8e275378d403776f1eac286b12c6032668490796",
        "BATCHED, 3444089f6e0310b8916da570f1ccd0c017498a7d5e4db60a06c09d61b4e81e93"
    })
    void digestOfALargeInputEqualsTheRecordedValue(TrainingVariant variant, String expected) {
        float[] values = new float[300_000 * 4];
        for (int index = 0; index < values.length; index++) {
            values[index] = (Hashes.combine(1, index) >> 40) * 0x1p-23f;
        }

        assertThat(TreeFixtures.computeDigest(new TreeParameters(1, 1024, variant), RowBlock.wrap(4, 0, values)))
                .isEqualTo(expected);
    }

    /** A processor without the requested width runs its widest one, so only an upper bound on the name is asserted. */
    @ParameterizedTest
    @CsvSource({
        "--add-modules=jdk.incubator.vector -XX:UseAVX=3, simd-(512|256|128)",
        "--add-modules=jdk.incubator.vector -XX:UseAVX=2, simd-(256|128)",
        "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=16, simd-128",
        "--add-modules=jdk.incubator.vector -Dgngtree.kernels=scalar, scalar",
        "-XX:TieredStopAtLevel=1, scalar"
    })
    void digestIsTheSameWithAllKernels(String options, String kernelPattern, @TempDir Path directory) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-Xmx256m"));
        command.addAll(List.of(options.split(" ")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), TreeDigestTest.class.getName()));
        Path outputFile = directory.resolve("output");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            String expected = computeDigestsOfAllKinds();
            assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
            assertThat(Files.readAllLines(outputFile).getLast()).matches(kernelPattern + " " + expected);
        } finally {
            process.destroyForcibly();
        }
    }

    /** Runs in the forked JVM, after a warm-up so that compiled kernels are tested. */
    public static void main(String[] arguments) {
        Kernels.warmUp();
        System.out.println(Kernels.getName() + " " + computeDigestsOfAllKinds());
    }

    private static String computeDigestsOfAllKinds() {
        return Arrays.stream(InputKind.values())
                .flatMap(kind -> Stream.of(5, 67).map(dimension -> TestIndex.generateRows(kind, 2000, dimension)))
                .map(rows -> TreeFixtures.computeDigest(PARAMETERS, rows) + TreeFixtures.computeDigest(MINIATURE, rows))
                .collect(Collectors.joining());
    }
}
