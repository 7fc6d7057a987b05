package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which format versions are written and read. Release 0.1.0 reads version 2 only. */
class CatalogFormatTest {
    private static final LogEntry ENTRY = new LogEntry(1, null, new ImportCommands.AbortImport(7));

    @Test
    void writesVersion6() {
        assertThat(ENTRY.toBytes()).startsWith(6);
        assertThat(CatalogFormat.encodeValue(Catalog.EMPTY)).startsWith(6);
    }

    @ParameterizedTest
    @ValueSource(bytes = {2, 3, 4, 5, 6})
    void readsSupportedVersion(byte version) {
        assertThat(LogEntry.fromBytes(encodeEntry(version))).isEqualTo(ENTRY);
    }

    @ParameterizedTest
    @ValueSource(bytes = {1, 7})
    void refusesOtherVersion(byte version) {
        assertThatThrownBy(() -> LogEntry.fromBytes(encodeEntry(version)))
                .hasMessageContaining("format version " + version + ", but this release reads versions 2 to 6");
    }

    private static byte[] encodeEntry(byte version) {
        byte[] bytes = ENTRY.toBytes();
        bytes[0] = version;
        return bytes;
    }
}
