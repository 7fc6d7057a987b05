package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Each resource has one line per log entry or snapshot, which the encoder of a release produced from records in which every field
 * has a value. A failure means that a cluster of that release could not start: see {@link CatalogFormat}.
 */
class ReleasedCatalogFieldsTest {
    @ParameterizedTest
    @ValueSource(bytes = {2, 3, 4, 5})
    void decodesEveryCommandAndFieldOfTheFormat(byte version) throws IOException {
        List<String> lines;
        try (InputStream input =
                Objects.requireNonNull(getClass().getResourceAsStream("format-" + version + ".jsonl"))) {
            lines = new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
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
