package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.gngtree.api.Release;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.system.format.LevelListing;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.NextProgram;
import org.gngtree.system.harness.TestDirectories;
import org.junit.jupiter.api.Test;

/** Compares this program's formats with those that {@code config/record-feature-level} has listed for each released level. */
class FeatureLevelGuardIT {
    private static final Path LISTING_DIRECTORY = Path.of("src/test/feature-levels");
    private static final List<String> FILE_KINDS =
            List.of("chunk", "labels", "edit", "index", "rows", "codebooks", "manifest");
    private static final int DIMENSION = 32;

    /** The listing of level 1 has three records that no message or file contains. */
    private static final Pattern SERVICE_LINE =
            Pattern.compile("^(record|field) (ChunkReplacer|ClusterSettings|NodeContext)(\\.[a-z]|$)");

    @Test
    void formatsOfReleasedLevelsAreUnchanged() throws Exception {
        FeatureLevels levels = FeatureLevels.SUPPORTED;
        LevelListing current = LevelListing.listProgram(levels.max(), listStoredFiles(Cli.DEFAULT, levels.max()));
        if (Boolean.getBoolean("gngtree.levels.record")) {
            Files.createDirectories(LISTING_DIRECTORY);
            Files.write(getListingFile(levels.max()), current.lines());
        }

        for (int level = levels.min(); level <= levels.max(); level++) {
            boolean isReleased = level < levels.max()
                    || Files.exists(Path.of("../cli/src/test/releases", Release.NUMBER + ".tar.gz"));
            if (isReleased || Files.exists(getListingFile(level))) {
                TreeSet<String> lines = new TreeSet<>(Files.readAllLines(getListingFile(level)));
                lines.removeIf(SERVICE_LINE.asPredicate());
                var released = new LevelListing(level, lines);
                assertThat(current.listViolations(released))
                        .as(
                                "changes of feature level %d, which need a new level; see docs/testing.md#feature-levels",
                                level)
                        .isEmpty();
            }
        }
    }

    /** The listing of a higher level excuses changed files, so each lower level needs a cluster of its own. */
    @Test
    void filesOfLowerLevelsAreUnchanged() throws Exception {
        for (int level = FeatureLevels.SUPPORTED.min(); level < FeatureLevels.SUPPORTED.max(); level++) {
            Path program = NextProgram.buildProgramAtLevel(Path.of("target", "level-program"), level);

            assertThat(listStoredFiles(Cli.DEFAULT.withProgram(program), level))
                    .as("files of feature level %d", level)
                    .containsExactlyInAnyOrderElementsOf(Files.readAllLines(getListingFile(level)).stream()
                            .filter(line -> line.startsWith("file "))
                            .toList());
        }
    }

    /** One worker with a fixed heap makes the shards, and thus all bytes, independent of the machine. */
    private static List<String> listStoredFiles(Cli program, int level) throws Exception {
        Path directory = TestDirectories.createRunDirectory("feature_level_guard_" + level);
        Cli launcher = program.withJavaOptions(
                "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Dgngtree.kernels=scalar");
        try (StartedCluster cluster = new StartedCluster(launcher, directory, 1)) {
            Cli cli = cluster.getCli();
            cli.runCommand(
                    "dataset",
                    "import",
                    "prints",
                    writeRows(directory, 0, 5000),
                    "--label-column",
                    "name",
                    "--attribute-column",
                    "year:integer");
            cli.runCommand("build", "submit", "prints", "--leaf-size", 100, "--wait");
            cli.runCommand("dataset", "import", "prints", writeRows(directory, 5000, 50));
            cli.runCommand("build", "submit", "prints", "--leaf-size", 100, "--wait");
            List<String> lines = hashFiles(directory, "chunk|labels|index|rows|codebooks|manifest");
            cli.runCommand("dataset", "delete-rows", "prints", "--filter", "{\"year\": {\"eq\": 2007}}");
            lines.addAll(hashFiles(directory, "edit"));
            assertThat(FILE_KINDS).allMatch(kind -> lines.stream().anyMatch(line -> line.contains("-" + kind + "-")));
            return lines;
        }
    }

    private static List<String> hashFiles(Path directory, String kindPattern) throws Exception {
        List<String> lines = new ArrayList<>();
        File blobDirectory = directory.resolve("cluster/nodes/worker-0/blobs").toFile();
        for (File file : blobDirectory.listFiles((_, name) -> name.matches("\\d+-(" + kindPattern + ")-[^.]*"))) {
            CRC32 checksum = new CRC32();
            checksum.update(Files.readAllBytes(file.toPath()));
            lines.add("file %s %d %08x".formatted(file.getName(), file.length(), checksum.getValue()));
        }
        return lines;
    }

    private static Path writeRows(Path directory, int firstRow, int rowCount) throws Exception {
        Random random = new Random(firstRow);
        List<String> lines = new ArrayList<>(List.of("name,year,"
                + IntStream.range(0, DIMENSION).mapToObj(axis -> "x" + axis).collect(Collectors.joining(","))));
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            lines.add("row-%d,%d,%s"
                    .formatted(
                            row,
                            2000 + row % 20,
                            random.ints(DIMENSION, -999, 999)
                                    .mapToObj(value -> value + ".5")
                                    .collect(Collectors.joining(","))));
        }
        return Files.write(directory.resolve("rows-" + firstRow + ".csv"), lines);
    }

    private static Path getListingFile(int level) {
        return LISTING_DIRECTORY.resolve(level + ".txt");
    }
}
