package org.gngtree.formats.numpy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.formats.matrix.ArrayBinding;
import org.gngtree.formats.matrix.BinaryFile;
import org.gngtree.formats.matrix.FixedWidthValues;
import org.gngtree.formats.reader.AttributeValues;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.jspecify.annotations.Nullable;

/** A one-dimensional NumPy array of labels or attributes. */
final class NpyValues implements ArrayBinding.ValueArray {
    private static final Map<String, ChronoUnit> TIME_UNITS = Map.of(
            "[D]",
            ChronoUnit.DAYS,
            "[s]",
            ChronoUnit.SECONDS,
            "[ms]",
            ChronoUnit.MILLIS,
            "[us]",
            ChronoUnit.MICROS,
            "[ns]",
            ChronoUnit.NANOS);

    private static final int BYTE_ORDER_MARK = 0xfeff;

    private final BinaryFile file;
    private final long dataOffset;
    private final NpyHeader.DataType type;
    private final ByteBuffer element;

    NpyValues(BinaryFile file, String name, long rowCount, boolean isLabel) throws IOException {
        this.file = file;
        NpyHeader header = NpyHeader.readHeader(file);
        String requirement = "the " + (isLabel ? "label" : "attribute") + " array '" + name + "' must have the shape ("
                + rowCount + ",) and a string or integer dtype (convert objects with astype(str))";
        if (!header.parseShape().equals(List.of(rowCount))) {
            throw header.createError(requirement);
        }
        dataOffset = header.dataOffset();
        type = header.parseDataType()
                .filter(candidate -> "USiu".indexOf(candidate.kind()) >= 0 || (!isLabel && isAttributeType(candidate)))
                .orElseThrow(() -> header.createError(requirement));
        element = ByteBuffer.allocate(type.size() * (type.kind() == 'U' ? Integer.BYTES : 1));
    }

    private static boolean isAttributeType(NpyHeader.DataType type) {
        return type.kind() == 'M'
                ? type.size() == Long.BYTES && TIME_UNITS.containsKey(type.timeUnit())
                : type.kind() == 'b'
                        || (type.kind() == 'f' && (type.size() == Float.BYTES || type.size() == Double.BYTES));
    }

    @Override
    public List<@Nullable Object> readValues(long firstRow, int count) throws IOException {
        List<@Nullable Object> values = new ArrayList<>();
        for (long row = firstRow; row < firstRow + count; row++) {
            file.readBytes(dataOffset + row * element.capacity(), element, element.capacity(), row);
            try {
                values.add(decodeElement());
            } catch (CharacterCodingException exception) {
                throw new InvalidVectorFileException(
                        file.getLocation(), row, "has a label or an attribute that is not valid UTF-8");
            }
        }
        return values;
    }

    private @Nullable Object decodeElement() throws CharacterCodingException {
        return switch (type.kind()) {
            case 'U' -> {
                // The decoder consumes one byte order mark, which must not be the label's own first character.
                ByteBuffer marked =
                        ByteBuffer.allocate(Integer.BYTES + element.capacity()).order(type.byteOrder());
                yield FixedWidthValues.decodeString(
                        marked.putInt(BYTE_ORDER_MARK).put(element).flip(), StandardCharsets.UTF_32);
            }
            case 'S' -> FixedWidthValues.decodeString(element, StandardCharsets.UTF_8);
            case 'f' -> FixedWidthValues.decodeFloat(element, type.byteOrder());
            case 'b' -> element.get() != 0;
            case 'M' -> {
                long count = element.order(type.byteOrder()).getLong();
                // The smallest value is NaT.
                yield count == Long.MIN_VALUE
                        ? null
                        : AttributeValues.convertTime(
                                count, Objects.requireNonNull(TIME_UNITS.get(type.timeUnit())), null);
            }
            default -> FixedWidthValues.decodeInteger(element, type.byteOrder(), type.kind() == 'i');
        };
    }
}
