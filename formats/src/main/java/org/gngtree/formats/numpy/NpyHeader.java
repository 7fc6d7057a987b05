package org.gngtree.formats.numpy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.formats.matrix.BinaryFile;
import org.gngtree.formats.matrix.ElementType;
import org.gngtree.formats.matrix.MatrixLayout;
import org.gngtree.formats.matrix.MatrixLayout.Arrangement;
import org.gngtree.formats.reader.InvalidVectorFileException;

/**
 * The header of NumPy's {@code .npy} format, versions 1 to 3: a magic string, the major and minor version, the header length (uint16
 * in version 1, else uint32), then a Python dictionary literal. The elements follow it.
 */
public record NpyHeader(String location, String dictionary, long dataOffset) {
    private static final ByteBuffer MAGIC = StandardCharsets.ISO_8859_1.encode("\u0093NUMPY");
    private static final int LENGTH_OFFSET = 8;
    private static final int MAX_MAJOR_VERSION = 3;
    private static final int MAX_HEADER_BYTES = 1 << 16;

    private static final Pattern DATA_TYPE =
            compileEntry("descr", "['\"]([<>|])([a-zA-Z])([1-9]\\d{0,5})(\\[\\w+]|)['\"]");
    private static final Pattern FORTRAN_ORDER = compileEntry("fortran_order", "(True|False)");
    private static final Pattern SHAPE = compileEntry("shape", "\\(((?:\\s*\\d{1,18}(?!\\d)L?\\s*+,?){0,64})\\s*\\)");
    private static final Pattern INTEGER = Pattern.compile("\\d+");

    /** A field of a structured dtype that has a shape, as in {@code ('embedding', '<f4', (3,))}. */
    private static final Pattern ARRAY_FIELD = Pattern.compile("'[<>|][fiu]\\d+', *\\(\\d");

    private static final Pattern OBJECT_TYPE = compileEntry("descr", "['\"]\\|O");

    /**
     * The start of the elements of a pickled array, if the first that is not None, NaN or [] is an array, or a list or tuple of
     * numbers. The opcodes are those of Python's {@code pickletools}: BUILD ends the dtype, and two BINGETs start an array.
     */
    private static final Pattern PICKLED_VECTOR =
            Pattern.compile("(?s)b[\\x88\\x89]](\\x94|q.)\\(?+(N|G[\\x7f\\xff]\\xf8\\x00{6}|](\\x94|q.)(?!\\())*+"
                    + "(h.h.K\\x00\\x85|(](\\x94|q.)\\(|\\()([GKMJ\\]]|.{0,24}scalar)|(G.{8}){2,3}[\\x86\\x87])");

    private static final int PICKLE_PREFIX_BYTES = 4096;

    /** A dtype such as {@code <f4}. {@code size} counts characters for the kind {@code U}, and otherwise bytes. */
    record DataType(ByteOrder byteOrder, char kind, int size, String timeUnit) {}

    static NpyHeader readHeader(BinaryFile file) throws IOException {
        ByteBuffer prefix = file.readHeader(0, LENGTH_OFFSET);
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
        ByteBuffer length = file.readHeader(LENGTH_OFFSET, headerOffset - LENGTH_OFFSET);
        long headerBytes = majorVersion == 1 ? length.getChar() : Integer.toUnsignedLong(length.getInt());
        if (headerBytes > MAX_HEADER_BYTES) {
            throw new InvalidVectorFileException(
                    file.getLocation(),
                    "the header must have at most " + MAX_HEADER_BYTES + " bytes, got " + headerBytes);
        }
        String header = StandardCharsets.UTF_8
                .decode(file.readHeader(headerOffset, (int) headerBytes))
                .toString()
                .strip();
        return new NpyHeader(file.getLocation(), header, headerOffset + headerBytes);
    }

    /** A one-dimensional array is one row. The shape (n, 1, d) results from stacking the outputs of a model. */
    public static MatrixLayout parseLayout(BinaryFile file) throws IOException {
        NpyHeader header = readHeader(file);
        Optional<DataType> dataType = header.parseDataType();
        ElementType elementType = dataType.flatMap(type -> ElementType.findType(type.kind(), type.size()))
                .orElseThrow(() -> header.createError("the dtype must be " + ElementType.DESCRIPTION));
        String fortranOrder = header.findEntry(FORTRAN_ORDER, "fortran_order must be True or False");
        List<Long> shape = header.parseShape();
        if (shape.isEmpty() || shape.size() > 3 || (shape.size() == 3 && shape.get(1) != 1)) {
            throw header.createError(
                    "the shape must be (row count, dimension), (row count, 1, dimension) or (dimension,)");
        }
        return new MatrixLayout(
                header.dataOffset,
                shape.size() == 1 ? 1 : shape.getFirst(),
                shape.getLast(),
                elementType,
                dataType.orElseThrow().byteOrder(),
                fortranOrder.equals("True") ? Arrangement.COLUMN_MAJOR : Arrangement.ROW_MAJOR,
                /* endsFile= */ true);
    }

    /** Returns nothing for a structured dtype and for objects. */
    Optional<DataType> parseDataType() {
        return DATA_TYPE
                .matcher(dictionary)
                .results()
                .findFirst()
                .map(type -> new DataType(
                        type.group(1).equals("<") ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN,
                        type.group(2).charAt(0),
                        Integer.parseInt(type.group(3)),
                        type.group(4)));
    }

    /** Includes the columns of arrays, which cannot be read, so that no other matrix is stored in their place. */
    boolean canHoldVectors(BinaryFile file) throws IOException {
        if (parseShape().size() > 1 || ARRAY_FIELD.matcher(dictionary).find()) {
            return true;
        } else if (!OBJECT_TYPE.matcher(dictionary).find()) {
            return false;
        }
        ByteBuffer prefix =
                file.readHeader(dataOffset, Math.clamp(file.getSize() - dataOffset, 0, PICKLE_PREFIX_BYTES));
        return PICKLED_VECTOR
                .matcher(StandardCharsets.ISO_8859_1.decode(prefix))
                .find();
    }

    List<Long> parseShape() throws InvalidVectorFileException {
        return INTEGER.matcher(findEntry(SHAPE, "the shape must be a tuple of integers"))
                .results()
                .map(length -> Long.valueOf(length.group()))
                .toList();
    }

    InvalidVectorFileException createError(String requirement) {
        return new InvalidVectorFileException(location, requirement + ", but the header is " + dictionary);
    }

    private static Pattern compileEntry(String key, String valuePattern) {
        return Pattern.compile("['\"]" + key + "['\"]\\s*:\\s*" + valuePattern);
    }

    private String findEntry(Pattern entry, String requirement) throws InvalidVectorFileException {
        Matcher matcher = entry.matcher(dictionary);
        if (!matcher.find()) {
            throw createError(requirement);
        }
        return matcher.group(1);
    }
}
