package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.cluster.config.FeatureLevels;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Each sample file has one line per log entry or snapshot, which the encoder of a release produced from records in which every field
 * has a value. A failure means that a cluster of that release could not start: see {@link CatalogFormat}.
 */
class ReleasedCatalogFieldsTest {
    private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/org/gngtree/cluster/catalog");
    private static final byte CURRENT_VERSION =
            CatalogFormat.encodeValue(Catalog.EMPTY, FeatureLevels.SUPPORTED.max())[0];

    @Test
    void decodesTheSamplesOfThisProgram() throws IOException {
        List<String> lines = CatalogSamples.encodeSamples();

        checkSamples(CURRENT_VERSION, lines);
        if (Boolean.getBoolean("gngtree.levels.record")) {
            Files.write(getSampleFile(CURRENT_VERSION), lines);
        }
    }

    @ParameterizedTest
    @MethodSource("listReleasedVersions")
    void decodesEveryCommandAndFieldOfTheFormat(int version) throws IOException {
        checkSamples((byte) version, Files.readAllLines(getSampleFile(version)));
    }

    /** The current version is released once config/record-feature-level has written its samples. */
    static IntStream listReleasedVersions() {
        return IntStream.rangeClosed(
                2, Files.exists(getSampleFile(CURRENT_VERSION)) ? CURRENT_VERSION : CURRENT_VERSION - 1);
    }

    private static Path getSampleFile(int version) {
        return SAMPLE_DIRECTORY.resolve("format-" + version + ".jsonl");
    }

    private static void checkSamples(byte version, List<String> lines) {
        assertThat(lines).hasSizeGreaterThan(20).allSatisfy(line -> {
            JsonNode value = JsonMapper.shared().readTree(line);
            byte[] bytes = CatalogFormat.encodeValue(value, 1);
            bytes[0] = version;
            if (value.has("command")) {
                assertThat(LogEntry.fromBytes(bytes).fencingTerm()).isEqualTo(1);
            } else {
                assertThat(CatalogFormat.decodeValue(bytes, Catalog.class).datasets())
                        .hasSize(1);
            }
        });
    }
}
