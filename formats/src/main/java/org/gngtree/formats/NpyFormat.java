package org.gngtree.formats;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.formats.MatrixLayout.Arrangement;

/**
 * NumPy's {@code .npy} format, versions 1 to 3: a magic string, the major and minor version, the header length (uint16
 * in version 1, else uint32), a Python dictionary literal, then the elements. The array must be a matrix of floats or bytes.
 */
final class NpyFormat {
    private static final ByteBuffer MAGIC = StandardCharsets.ISO_8859_1.encode("\u0093NUMPY");
    private static final int LENGTH_OFFSET = 8;
    private static final int MAX_MAJOR_VERSION = 3;
    private static final int MAX_HEADER_BYTES = 1 << 16;

    private static final Pattern ELEMENT_TYPE = compileEntry("descr", "['\"]([<>|])(f[248]|[iu]1)['\"]");
    private static final Pattern FORTRAN_ORDER = compileEntry("fortran_order", "(True|False)");
    private static final Pattern SHAPE =
            compileEntry("shape", "\\(\\s*(\\d{1,18})L?\\s*,\\s*(\\d{1,18})L?\\s*,?\\s*\\)");

    private NpyFormat() {}

    static MatrixLayout parseLayout(BinaryFile file) throws IOException {
        ByteBuffer prefix = file.readHeader(0, LENGTH_OFFSET + Integer.BYTES);
        if (!prefix.slice(0, MAGIC.limit()).equals(MAGIC)) {
            throw new InvalidVectorFileException(
                    file.getLocation(), "does not start with the magic string of .npy files");
        }
        int majorVersion = prefix.get(MAGIC.limit());
        if (majorVersion < 1 || majorVersion > MAX_MAJOR_VERSION) {
            throw new InvalidVectorFileException(
                    file.getLocation(), ".npy version must be 1 to " + MAX_MAJOR_VERSION + ", got " + majorVersion);
        }
        int headerOffset = LENGTH_OFFSET + (majorVersion == 1 ? Short.BYTES : Integer.BYTES);
        long headerBytes = majorVersion == 1
                ? prefix.getChar(LENGTH_OFFSET)
                : Integer.toUnsignedLong(prefix.getInt(LENGTH_OFFSET));
        if (headerBytes > MAX_HEADER_BYTES) {
            throw new InvalidVectorFileException(
                    file.getLocation(),
                    "the header must have at most " + MAX_HEADER_BYTES + " bytes, got " + headerBytes);
        }
        String header = StandardCharsets.UTF_8
                .decode(file.readHeader(headerOffset, (int) headerBytes))
                .toString()
                .strip();
        Matcher type =
                findEntry(file, header, ELEMENT_TYPE, "the dtype must be float16, float32, float64, int8 or uint8");
        Matcher order = findEntry(file, header, FORTRAN_ORDER, "fortran_order must be True or False");
        Matcher shape = findEntry(file, header, SHAPE, "the shape must be (row count, dimension)");
        return new MatrixLayout(
                headerOffset + headerBytes,
                Long.parseLong(shape.group(1)),
                Long.parseLong(shape.group(2)),
                parseElementType(type.group(2)),
                type.group(1).equals("<") ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN,
                order.group(1).equals("True") ? Arrangement.COLUMN_MAJOR : Arrangement.ROW_MAJOR,
                /* endsFile= */ true);
    }

    private static ElementType parseElementType(String code) {
        return switch (code) {
            case "i1" -> ElementType.INT8;
            case "u1" -> ElementType.UINT8;
            case "f2" -> ElementType.FLOAT16;
            case "f4" -> ElementType.FLOAT32;
            default -> ElementType.FLOAT64;
        };
    }

    private static Pattern compileEntry(String key, String valuePattern) {
        return Pattern.compile("['\"]" + key + "['\"]\\s*:\\s*" + valuePattern);
    }

    private static Matcher findEntry(BinaryFile file, String header, Pattern entry, String requirement)
            throws InvalidVectorFileException {
        Matcher matcher = entry.matcher(header);
        if (!matcher.find()) {
            throw new InvalidVectorFileException(file.getLocation(), requirement + ", but the header is " + header);
        }
        return matcher;
    }
}
