package org.gngtree.formats.parquet;

import dev.hardwood.metadata.FileMetaData;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.jspecify.annotations.Nullable;

/** Arrow, pandas and Polars record in the footer what Parquet's own types omit: the zone of a timestamp, and what an integer counts. */
final class ArrowSchema {
    /** A continuation marker and the size precede the message. Before Arrow 0.15, only the size did. */
    private static final int CONTINUATION_MARKER = -1;

    private ArrowSchema() {}

    /** Returns the zone of the column {@code name}, or UTC if the file records none. */
    static ZoneId findZone(String location, FileMetaData metadata, String name) throws InvalidVectorFileException {
        Optional<String> zoneName = readField(
                location,
                metadata,
                name,
                field -> field.typeType() == Type.Timestamp
                        ? ((Timestamp) field.type(new Timestamp())).timezone()
                        : null);
        try {
            return zoneName.isEmpty() ? ZoneOffset.UTC : ZoneId.of(zoneName.get(), ZoneId.SHORT_IDS);
        } catch (DateTimeException exception) {
            throw new InvalidVectorFileException(
                    location, "column '" + name + "' has an unknown time zone: " + exception.getMessage());
        }
    }

    /** Returns whether the integers of the column {@code name} stand for durations, or for periods of pandas. */
    static boolean countsTimeUnits(String location, FileMetaData metadata, String name)
            throws InvalidVectorFileException {
        return readField(location, metadata, name, field -> field.typeType() == Type.Duration || isPeriod(field))
                .orElse(false);
    }

    private static boolean isPeriod(Field field) {
        return IntStream.range(0, field.customMetadataLength())
                .anyMatch(index ->
                        "pandas.period".equals(field.customMetadata(index).value()));
    }

    /** A field decodes its bytes on access, so {@code reader} can meet the damage too. */
    private static <T> Optional<T> readField(
            String location, FileMetaData metadata, String name, Function<Field, @Nullable T> reader)
            throws InvalidVectorFileException {
        String encodedSchema = metadata.keyValueMetadata().get("ARROW:schema");
        if (encodedSchema == null) {
            return Optional.empty();
        }
        try {
            ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encodedSchema));
            bytes.position(bytes.getInt() == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
            Schema schema = new Schema();
            Message.getRootAsMessage(bytes).header(schema);
            Field field = findField(schema.fieldsVector(), name);
            return Optional.ofNullable(field == null ? null : reader.apply(field));
        } catch (RuntimeException exception) {
            throw new InvalidVectorFileException(
                    location, "the type of column '" + name + "' is unknown, because ARROW:schema is damaged");
        }
    }

    /** {@code path} has the names of nested fields, joined by dots. */
    private static @Nullable Field findField(Field.@Nullable Vector fields, String path) {
        Field match = null;
        for (int index = 0; match == null && fields != null && index < fields.length(); index++) {
            Field field = fields.get(index);
            if (path.equals(field.name())) {
                match = field;
            } else if (path.startsWith(field.name() + ".")) {
                match = findField(
                        field.childrenVector(), path.substring(field.name().length() + 1));
            }
        }
        return match;
    }
}
