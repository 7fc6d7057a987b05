package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.gngtree.cluster.rpc.Codec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Checks which format versions are written and read. Release 0.1.0 reads version 2 only. */
class CatalogFormatTest {
    private static final LogEntry ENTRY = new LogEntry(1, null, new ImportCommands.AbortImport(7));

    @Test
    void writesTheVersionOfTheFeatureLevel() {
        assertThat(ENTRY.toBytes(1)).startsWith(6);
        assertThat(ENTRY.toBytes(2)).startsWith(7);
        assertThat(CatalogFormat.encodeSnapshot(Catalog.EMPTY)).startsWith(6);
    }

    @ParameterizedTest
    @ValueSource(bytes = {2, 3, 4, 5, 6, 7})
    void readsSupportedVersion(byte version) {
        assertThat(LogEntry.fromBytes(encodeEntry(version))).isEqualTo(ENTRY);
    }

    @ParameterizedTest
    @ValueSource(bytes = {1, 8})
    void refusesOtherVersion(byte version) {
        assertThatThrownBy(() -> LogEntry.fromBytes(encodeEntry(version)))
                .hasMessageContaining("format version " + version + ", but this release reads versions 2 to 7");
    }

    @Test
    void refusesAnUnknownFieldOrCommand() {
        assertThat(decodeCommand(Map.of("command", "AbortImport", "importId", 7)))
                .isEqualTo(ENTRY.command());
        assertThatThrownBy(() -> decodeCommand(Map.of("command", "AbortImport", "importId", 7, "laterField", 1)))
                .hasMessageContaining("laterField");
        assertThatThrownBy(() -> decodeCommand(Map.of("command", "LaterCommand")))
                .hasMessageContaining("LaterCommand");
    }

    @Test
    void refusesAnUnknownFieldOfASnapshot() {
        ObjectNode snapshot = Codec.CBOR.valueToTree(Catalog.EMPTY);
        byte[] bytes = CatalogFormat.encodeValue(snapshot.put("laterField", 1), 1);

        assertThatThrownBy(() -> CatalogFormat.decodeValue(bytes, Catalog.class))
                .hasMessageContaining("laterField");
    }

    @Test
    void earlierProgramDecodesALaterRecordWhoseNewFieldIsNull() {
        byte[] bytes = CatalogFormat.encodeValue(new LaterPart(7, null), 1);

        assertThat(CatalogFormat.decodeValue(bytes, EarlierPart.class)).isEqualTo(new EarlierPart(7));
    }

    @Test
    void encodesNoCommandOrFieldOfAHigherLevel() {
        assertThat(new LogEntry(1, null, new PartCommand(Map.of("a", new LaterPart(7, null)))).toBytes(1))
                .isNotEmpty();
        for (Command command : List.of(new LaterCommand(), new PartCommand(Map.of("a", new LaterPart(7, "set"))))) {
            LogEntry entry = new LogEntry(1, null, ClientRequest.create("id").wrapCommand(command));
            assertThatThrownBy(() -> entry.toBytes(1)).hasMessageContaining("needs feature level 2");
            assertThat(entry.toBytes(2)).isNotEmpty();
        }
    }

    private static Command decodeCommand(Map<String, Object> fields) {
        return LogEntry.fromBytes(CatalogFormat.encodeValue(Map.of("fencingTerm", 1, "command", fields), 1))
                .command();
    }

    record EarlierPart(int count) {}

    record LaterPart(int count, @SinceLevel(2) @Nullable String laterField) {}

    record PartCommand(Map<String, LaterPart> parts) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return 0;
        }
    }

    @SinceLevel(2)
    record LaterCommand() implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return 0;
        }
    }

    private static byte[] encodeEntry(byte version) {
        byte[] bytes = ENTRY.toBytes();
        bytes[0] = version;
        return bytes;
    }
}
