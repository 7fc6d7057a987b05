package org.gngtree.formats.json;

import java.io.CharConversionException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.reader.ColumnBinding;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.EmptyFileReader;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RecordReader;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.reader.TextInput;
import org.gngtree.formats.reader.ValueColumns;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * Reads JSON Lines in which all rows are arrays of numbers, or all are objects. The parser itself accepts byte order marks,
 * UTF-16, CRLF and blank lines. Only the values of bound columns are kept, so the memory does not grow with the size of a row.
 */
public final class JsonLinesReader extends RecordReader {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(1024)
                    .maxStringLength(16 << 10)
                    .build())
            .build();

    /** Writers omit null fields, so one object does not show all columns. */
    private static final int SAMPLE_ROW_COUNT = 128;

    private static final int MAX_COLUMN_COUNT = 10_000;

    /** The only column of a row that is an array. */
    private static final String ARRAY_COLUMN = "1";

    private final JsonParser parser;
    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
    private final Map<String, Object> fields = new LinkedHashMap<>();
    private final Columns columns;
    private final Map<Integer, Object> valuesByColumn = new HashMap<>();
    private final int boundColumnCount;

    /** The columns whose values are read; none until the columns are bound. */
    private final BitSet usedColumns = new BitSet();

    private @Nullable JsonToken rowToken;
    private double[] numbers = new double[64];
    private long lineNumber;

    /** A number as it is written, which keeps every digit of a label or an attribute. */
    private record NumberText(String text) {
        /** Also accepts the tokens NaN and Infinity, which Python writes. */
        Number toNumber() {
            if (text.chars().allMatch(character -> character == '-' || Character.isDigit(character))) {
                return new BigInteger(text);
            }
            double value = Double.parseDouble(text.replace("INF", "Infinity"));
            return Double.isNaN(value) || value == Math.rint(value) ? (Number) value : new WrittenFraction(text);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    /** A fraction whose string is its text in the file, as in CSV. {@link BigDecimal} would write 0.0000001 as 1E-7. */
    private static final class WrittenFraction extends BigDecimal {
        private static final long serialVersionUID = 1;

        private final String text;

        WrittenFraction(String text) {
            super(text);
            this.text = text;
        }

        @Override
        public String toString() {
            return text;
        }
    }

    /** Null, an object, or an array that is no readable list of numbers. */
    private record OtherValue(String description, boolean hasNumbers) {
        static final OtherValue NULL = new OtherValue("null", false);
        static final OtherValue UNUSED_LIST = new OtherValue("an array", true);
    }

    /** The fields of all objects so far. Spellings that differ in letter case are one column, unless one object has both. */
    private static final class Columns {
        final List<String> names = new ArrayList<>();
        final BitSet lists = new BitSet();
        private final Map<String, Integer> indexesByName = new HashMap<>();
        private final Map<String, Integer> indexesByKey = new HashMap<>();

        /** Returns the column that {@link #resolveField} can give the field {@code name}, or -1 if it would be a new one. */
        int findField(String name) {
            Integer index = indexesByName.get(name);
            return index != null ? index : indexesByKey.getOrDefault(DatasetSchema.normalizeName(name), -1);
        }

        /** Returns -1 for a new field beyond the limit. */
        int resolveField(String name, Set<String> namesOfObject) {
            Integer index = indexesByName.get(name);
            if (index != null || indexesByName.size() == MAX_COLUMN_COUNT) {
                return Objects.requireNonNullElse(index, -1);
            }
            index = indexesByKey.computeIfAbsent(DatasetSchema.normalizeName(name), _ -> names.size());
            if (index == names.size() || namesOfObject.contains(names.get(index))) {
                index = names.size();
                names.add(name);
            }
            indexesByName.put(name, index);
            return index;
        }
    }

    private JsonLinesReader(InputFile input, Columns columns) throws IOException {
        super(input.getLocation());
        this.columns = columns;
        boundColumnCount = columns.names.size();
        try {
            parser = FACTORY.createParser(ObjectReadContext.empty(), TextInput.openStream(input));
        } catch (JacksonIOException exception) {
            throw exception.getCause();
        }
    }

    public static RowReader open(InputFile input, ReadOptions options) throws IOException {
        Columns columns = new Columns();
        ColumnBinding binding;
        try (JsonLinesReader scanner = new JsonLinesReader(input, columns)) {
            scanner.skipRows(SAMPLE_ROW_COUNT);
            if (scanner.rowToken == null) {
                return EmptyFileReader.open(input);
            }
            binding = scanner.bindColumns(input, options);
        }
        JsonLinesReader reader = new JsonLinesReader(input, columns);
        IntStream.concat(IntStream.of(binding.getVectorIndexes()), IntStream.of(binding.getValueIndexes()))
                .forEach(reader.usedColumns::set);
        return reader.readFirstRow(binding);
    }

    /** Reads on while an attribute or an ignored field, which any number of rows can omit, has not occurred. */
    private ColumnBinding bindColumns(InputFile input, ReadOptions options) throws IOException {
        boolean hasNames = rowToken == JsonToken.START_OBJECT;
        List<String> optionalNames = new ArrayList<>(options.schema() == null ? options.ignoredColumns() : List.of());
        ValueColumns.selectColumns(options, _ -> true)
                .attributes()
                .forEach(attribute -> optionalNames.add(attribute.name()));
        List<String> names = ColumnBinding.omitPartitionNames(input, optionalNames, options);
        for (long rowCount = SAMPLE_ROW_COUNT; hasNames && getRowNumber() == rowCount; rowCount *= 2) {
            if (ColumnNames.containsNames(ColumnNames.renameColumns(columns.names, options.columnMap()), names)) {
                break;
            }
            skipRows(rowCount);
        }
        return new ColumnBinding(
                input, new ColumnBinding.Table(List.copyOf(columns.names), hasNames, columns.lists::get), options);
    }

    @Override
    public List<String> listMessages() {
        List<String> laterNames = columns.names.subList(boundColumnCount, columns.names.size());
        return laterNames.isEmpty()
                ? List.of()
                : List.of("omitted fields that the first rows lack: " + ColumnNames.formatNames(laterNames));
    }

    @Override
    protected boolean advanceRecord(boolean isDecoded) throws IOException {
        try {
            JsonToken token;
            try {
                token = parser.nextToken();
            } finally {
                lineNumber = parser.currentLocation().getLineNr();
            }
            if (token == null) {
                return false;
            }
            rowToken = Objects.requireNonNullElse(rowToken, token);
            if (!token.isStructStart() || token != rowToken) {
                throw createRowError("must be an object or an array of numbers, like all rows of the file");
            }
            // Until the columns are bound, their values show which of them are lists.
            readFields(isDecoded || boundColumnCount == 0);
            return true;
        } catch (JacksonException exception) {
            throw translateFailure(exception);
        }
    }

    @Override
    protected void readNumbers(int index) throws InvalidVectorFileException {
        Object value = valuesByColumn.get(index);
        if (value instanceof double[] vector && vector.length > 0) {
            for (double number : vector) {
                addValue(number);
            }
            return;
        }
        double number = value instanceof String || value instanceof NumberText
                ? DecimalNumbers.parseNumber(value.toString().strip(), '.')
                : Double.NaN;
        if (Double.isNaN(number)) {
            throw createRowError(describeField(index)
                    + (rowToken == JsonToken.START_ARRAY
                            ? "; JSON Lines has one row of numbers per line, without an enclosing array"
                            : "; every value must be a finite number; " + ColumnNames.ADVICE));
        }
        addValue(number);
    }

    @Override
    protected @Nullable Object readScalar(int index) throws InvalidVectorFileException {
        Object value = valuesByColumn.getOrDefault(index, OtherValue.NULL);
        if (value.equals(OtherValue.NULL)) {
            return null;
        }
        if (value instanceof OtherValue || value instanceof double[]) {
            throw createRowError(describeField(index) + "; a label or an attribute must be a string or a number");
        }
        if (value instanceof String text && !encoder.canEncode(text)) {
            throw createRowError(
                    "has an unpaired surrogate, which is not valid UTF-8, in field '" + columns.names.get(index) + "'");
        }
        return value instanceof NumberText number ? number.toNumber() : value;
    }

    @Override
    protected long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() {
        parser.close();
    }

    private void readFields(boolean isDecoded) throws InvalidVectorFileException {
        fields.clear();
        if (rowToken == JsonToken.START_ARRAY) {
            fields.put(ARRAY_COLUMN, readField(ARRAY_COLUMN, isDecoded));
        } else {
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                if (fields.put(name, readField(name, isDecoded)) != null) {
                    throw createRowError("has the field " + DecimalNumbers.quoteText(name) + " twice");
                }
                if (fields.size() > MAX_COLUMN_COUNT) {
                    throw createRowError("has more than " + MAX_COLUMN_COUNT + " fields");
                }
            }
        }
        valuesByColumn.clear();
        fields.forEach((name, value) -> {
            int index = columns.resolveField(name, fields.keySet());
            valuesByColumn.put(index, value);
            if (index >= 0 && hasNumbers(value)) {
                columns.lists.set(index);
            }
        });
    }

    /** Of an unused column, only whether it is a list matters. */
    private Object readField(String name, boolean isDecoded) {
        int index = columns.findField(name);
        if (!isDecoded || (index >= 0 && usedColumns.get(index))) {
            return readValue(isDecoded);
        }
        boolean hasNumbers = false;
        for (int depth = 0; ; parser.nextToken()) {
            switch (parser.currentToken()) {
                case START_ARRAY -> depth++;
                case END_ARRAY -> depth--;
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> hasNumbers |= depth > 0;
                default -> parser.skipChildren();
            }
            if (depth == 0) {
                return hasNumbers ? OtherValue.UNUSED_LIST : OtherValue.NULL;
            }
        }
    }

    private Object readValue(boolean isDecoded) {
        if (!isDecoded || parser.hasToken(JsonToken.START_OBJECT)) {
            parser.skipChildren();
            return isDecoded ? new OtherValue("an object", false) : OtherValue.NULL;
        }
        return switch (parser.currentToken()) {
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new NumberText(parser.getString());
            case START_ARRAY -> readArray();
            case VALUE_NULL -> OtherValue.NULL;
            default -> parser.getString();
        };
    }

    private Object readArray() {
        int count = 0;
        boolean hasNumbers = false;
        String description = null;
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            if (!token.isNumeric()) {
                description = "an array that contains " + DecimalNumbers.quoteText(parser.getString());
                hasNumbers |= hasNumbers(readValue(/* isDecoded= */ true));
            } else if (count < RowBlock.MAX_DIMENSION) {
                if (count == numbers.length) {
                    numbers = Arrays.copyOf(numbers, 2 * count);
                }
                numbers[count++] = parser.getDoubleValue();
            } else {
                description = "an array with more than " + RowBlock.MAX_DIMENSION + " numbers";
            }
        }
        return description == null
                ? Arrays.copyOf(numbers, count)
                : new OtherValue(description, hasNumbers || count > 0);
    }

    /** Includes the lists that cannot be read, so that no other list is stored in their place. */
    private static boolean hasNumbers(Object value) {
        return (value instanceof double[] vector && vector.length > 0)
                || (value instanceof OtherValue other && other.hasNumbers);
    }

    private String describeField(int index) {
        String field = "field '" + columns.names.get(index) + "'";
        return "has "
                + switch (valuesByColumn.get(index)) {
                    case null -> "no " + field;
                    case OtherValue other -> other.description + " in " + field;
                    case double[] vector -> (vector.length == 0 ? "an empty list in " : "an array in ") + field;
                    case Object scalar -> DecimalNumbers.quoteText(scalar.toString()) + " in " + field;
                };
    }

    private IOException translateFailure(JacksonException exception) {
        if (exception.getCause() instanceof IOException cause && !(cause instanceof CharConversionException)) {
            return cause;
        }
        if (exception instanceof StreamConstraintsException) {
            return createRowError(
                    "exceeds a limit: " + exception.getOriginalMessage().replaceFirst(", from `.*`", ""));
        }
        return createRowError("is truncated or is not valid JSON in UTF-8: "
                + exception.getOriginalMessage().replaceFirst("(?s) \\((start marker|not recognized).*", ""));
    }
}
