package org.gngtree.formats.parquet;

import dev.hardwood.metadata.FileMetaData;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Objects;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.jspecify.annotations.Nullable;

/** Parquet stores a timestamp with a zone in UTC. Arrow, pandas and Polars record the zone in an Arrow schema in the footer. */
final class ArrowTimeZones {
    /** A continuation marker and the size precede the message. Before Arrow 0.15, only the size did. */
    private static final int CONTINUATION_MARKER = -1;

    private ArrowTimeZones() {}

    /** Returns the zone of the column {@code name}, or UTC if the file records none. */
    static ZoneId findZone(String location, FileMetaData metadata, String name) throws InvalidVectorFileException {
        String encodedSchema = metadata.keyValueMetadata().get("ARROW:schema");
        if (encodedSchema == null) {
            return ZoneOffset.UTC;
        }
        try {
            ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encodedSchema));
            bytes.position(bytes.getInt() == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
            Schema schema = new Schema();
            Message.getRootAsMessage(bytes).header(schema);
            return ZoneId.of(
                    Objects.requireNonNullElse(findZoneName(schema.fieldsVector(), name), "Z"), ZoneId.SHORT_IDS);
        } catch (DateTimeException exception) {
            throw new InvalidVectorFileException(
                    location, "column '" + name + "' has an unknown time zone: " + exception.getMessage());
        } catch (RuntimeException exception) {
            throw new InvalidVectorFileException(
                    location, "the time zone of column '" + name + "' is unknown, because ARROW:schema is damaged");
        }
    }

    /** {@code path} has the names of nested fields, joined by dots. */
    private static @Nullable String findZoneName(Field.@Nullable Vector fields, String path) {
        String zoneName = null;
        for (int index = 0; zoneName == null && fields != null && index < fields.length(); index++) {
            Field field = fields.get(index);
            if (path.equals(field.name()) && field.typeType() == Type.Timestamp) {
                zoneName = ((Timestamp) field.type(new Timestamp())).timezone();
            } else if (path.startsWith(field.name() + ".")) {
                zoneName = findZoneName(
                        field.childrenVector(), path.substring(field.name().length() + 1));
            }
        }
        return zoneName;
    }
}
