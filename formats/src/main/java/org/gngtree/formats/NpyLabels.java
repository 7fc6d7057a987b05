package org.gngtree.formats;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gngtree.formats.matrix.BinaryFile;
import org.gngtree.formats.reader.InvalidVectorFileException;

/** A one-dimensional NumPy array of integers, Unicode strings or UTF-8 byte strings. */
final class NpyLabels {
    private static final int BYTE_ORDER_MARK = 0xfeff;

    private final BinaryFile file;
    private final long dataOffset;
    private final NpyHeader.DataType type;
    private final ByteBuffer element;

    NpyLabels(BinaryFile file, String name, long rowCount) throws IOException {
        this.file = file;
        NpyHeader header = NpyHeader.readHeader(file);
        String requirement = "the label array '" + name + "' must have the shape (" + rowCount
                + ",) and a string or integer dtype (convert objects with astype(str))";
        if (!header.parseShape().equals(List.of(rowCount))) {
            throw header.createError(requirement);
        }
        dataOffset = header.dataOffset();
        type = header.parseDataType()
                .filter(candidate -> "USiu".indexOf(candidate.kind()) >= 0)
                .orElseThrow(() -> header.createError(requirement));
        element = ByteBuffer.allocate(type.size() * (type.kind() == 'U' ? Integer.BYTES : 1));
    }

    /** Adds the labels of {@code count} rows to {@code labels}. */
    void readLabels(long firstRow, int count, List<String> labels) throws IOException {
        for (long row = firstRow; row < firstRow + count; row++) {
            file.readBytes(dataOffset + row * element.capacity(), element, element.capacity(), row);
            try {
                labels.add(decodeElement());
            } catch (CharacterCodingException exception) {
                throw new InvalidVectorFileException(file.getLocation(), row, "has a label that is not valid UTF-8");
            }
        }
    }

    private String decodeElement() throws CharacterCodingException {
        return switch (type.kind()) {
            case 'U' -> {
                // The decoder consumes one byte order mark, which must not be the label's own first character.
                ByteBuffer marked =
                        ByteBuffer.allocate(Integer.BYTES + element.capacity()).order(type.byteOrder());
                yield FixedWidthLabels.decodeString(
                        marked.putInt(BYTE_ORDER_MARK).put(element).flip(), StandardCharsets.UTF_32);
            }
            case 'S' -> FixedWidthLabels.decodeString(element, StandardCharsets.UTF_8);
            default -> FixedWidthLabels.formatInteger(element, type.byteOrder(), type.kind() == 'i');
        };
    }
}
