package org.gngtree.formats;

import java.io.CharConversionException;
import java.io.IOException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gngtree.core.data.RowBlock;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * Reads JSON Lines in which each row is an array of numbers or an object. The first object determines the fields. The
 * parser itself accepts byte order marks, UTF-16, CRLF and blank lines.
 */
final class JsonLinesReader extends RecordReader {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER, StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private final InputFile input;
    private final JsonParser parser;
    private final ReadOptions options;
    private final Map<String, Object> fields = new LinkedHashMap<>();
    private final CharsetEncoder labelEncoder = StandardCharsets.UTF_8.newEncoder();

    private @Nullable String labelField;

    /** The fields of row 0 and the ignored ones if each further field would be a coordinate, and otherwise null. */
    private @Nullable Set<String> allowedFields;

    /** If the vector is by default the only list, its field and those that options name; otherwise null. */
    private @Nullable Set<String> excludedFields;

    private double[] numbers = new double[64];
    private long lineNumber;

    /**
     * A value that is neither a scalar nor a readable array of numbers.
     *
     * @param isNumeric whether it is null, or an array of nothing but numbers, nulls and such arrays
     * @param maxListLength the length of the longest list of numbers within it
     */
    private record OtherValue(String description, boolean isNumeric, int maxListLength) {}

    private JsonLinesReader(InputFile input, ReadOptions options) throws IOException {
        super(input.getLocation());
        this.input = input;
        this.options = options;
        parser = openParser(input);
    }

    private static JsonParser openParser(InputFile input) throws IOException {
        return FACTORY.createParser(ObjectReadContext.empty(), TextInput.openStream(input));
    }

    static RowReader open(InputFile input, ReadOptions options) throws IOException {
        try {
            return new JsonLinesReader(input, options).readFirstRow();
        } catch (JacksonIOException exception) {
            throw exception.getCause();
        }
    }

    @Override
    boolean canBeEmpty() {
        return TextInput.isPartitionFile(location);
    }

    @Override
    boolean decodeRecord() throws IOException {
        try {
            if (!advanceToRecord()) {
                return false;
            }
            if (parser.currentToken() == JsonToken.START_OBJECT) {
                decodeObject();
            } else if (options.listNamedColumns().isEmpty() && readValue() instanceof double[] vector) {
                Arrays.stream(vector).forEach(this::addValue);
            } else {
                throw createRowError(
                        "must be an object" + (options.listNamedColumns().isEmpty() ? " or an array of numbers" : "")
                                + "; JSON Lines has one row per line, without an enclosing array");
            }
            return true;
        } catch (JacksonException exception) {
            throw translateFailure(exception);
        }
    }

    @Override
    boolean skipRecord() throws IOException {
        try {
            boolean hasRecord = advanceToRecord();
            parser.skipChildren();
            return hasRecord;
        } catch (JacksonException exception) {
            throw translateFailure(exception);
        }
    }

    @Override
    long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() {
        parser.close();
    }

    private boolean advanceToRecord() {
        try {
            return parser.nextToken() != null;
        } finally {
            lineNumber = parser.currentLocation().getLineNr();
        }
    }

    private void decodeObject() throws IOException {
        fields.clear();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            fields.put(name, readValue());
        }
        if (getColumnNames().isEmpty()) {
            selectFields();
        }
        checkFieldNames();
        checkOtherLists();
        for (String name : getColumnNames()) {
            Object value = getField(name);
            if (value instanceof double[] vector) {
                if (vector.length == 0 && getColumnNames().size() > 1) {
                    throw createRowError("has an empty list in field '" + name + "'; " + ColumnSelection.ADVICE);
                }
                Arrays.stream(vector).forEach(this::addValue);
                continue;
            }
            double number = value instanceof String text ? DecimalNumbers.parseNumber(text, '.') : Double.NaN;
            if (Double.isNaN(number)) {
                throw createRowError("has " + describeValue(value) + " in field '" + name
                        + "'; every value must be a finite number");
            }
            addValue(number);
        }
        checkTextLists();
        if (labelField != null) {
            Object value = getField(labelField);
            if (!(value instanceof String label)) {
                throw createRowError("has " + describeValue(value) + " in field '" + labelField
                        + "'; a label must be a string or a number");
            }
            if (!labelEncoder.canEncode(label)) {
                throw createRowError("has a label with an unpaired surrogate, which is not valid UTF-8");
            }
            setLabel(label);
        }
    }

    private void selectFields() throws IOException {
        List<String> names = listFieldNames();
        ColumnSelection columns = ColumnSelection.selectColumns(
                location, names, index -> isNumberList(Objects.requireNonNull(fields.get(names.get(index)))), options);
        setColumns(columns);
        labelField = columns.labelIndex() < 0 ? null : names.get(columns.labelIndex());
        if (columns.isAllScalars()) {
            allowedFields = Set.copyOf(names);
        } else if (options.vectorColumns().isEmpty()) {
            excludedFields = new HashSet<>(columns.vectorNames());
            for (String name : options.listNamedColumns()) {
                int index = ColumnSelection.indexOfName(names, name);
                excludedFields.add(index < 0 ? name : names.get(index));
            }
        }
    }

    /** Returns the fields of row 0, and the ignored ones that only later rows have. A misspelled name is in no row. */
    private List<String> listFieldNames() throws IOException {
        List<String> names = new ArrayList<>(fields.keySet());
        List<String> missingNames = new ArrayList<>(options.ignoredColumns());
        missingNames.removeIf(name -> ColumnSelection.indexOfName(names, name) >= 0);
        if (missingNames.isEmpty()) {
            return names;
        }
        try (JsonParser scanner = openParser(input)) {
            while (!missingNames.isEmpty() && scanner.nextToken() != null) {
                if (scanner.hasToken(JsonToken.PROPERTY_NAME)) {
                    List<String> field = List.of(scanner.currentName());
                    if (missingNames.removeIf(name -> ColumnSelection.indexOfName(field, name) == 0)) {
                        names.addAll(field);
                    }
                    scanner.nextToken();
                    scanner.skipChildren();
                }
            }
        }
        return names;
    }

    /** Writers omit null fields, so a coordinate that row 0 lacks would otherwise be dropped from every row. */
    private void checkFieldNames() throws InvalidVectorFileException {
        if (allowedFields == null) {
            return;
        }
        for (String name : fields.keySet()) {
            if (!allowedFields.contains(name)) {
                throw createRowError(
                        "has the field " + DecimalNumbers.quoteText(name)
                                + ", which row 0 lacks; exclude it with --ignore-column, or list the coordinates with --vector-column");
            }
        }
    }

    /**
     * The intended vector may be null or absent in row 0, where another list is then the only one. A list within an
     * object, such as metadata, competes only if it is longer.
     */
    private void checkOtherLists() throws InvalidVectorFileException {
        if (excludedFields == null) {
            return;
        }
        String vectorField = getColumnNames().getFirst();
        int dimension = getMaxListLength(getField(vectorField));
        for (Map.Entry<String, Object> field : fields.entrySet()) {
            Object value = field.getValue();
            if (!excludedFields.contains(field.getKey())
                    && dimension > 0
                    && (isNumberList(value) || getMaxListLength(value) > dimension)) {
                throw ColumnSelection.createAmbiguityError(location, vectorField, field.getKey());
            }
        }
    }

    private void checkTextLists() throws InvalidVectorFileException {
        for (Map.Entry<String, Object> field : fields.entrySet()) {
            if (excludedFields != null && !excludedFields.contains(field.getKey())) {
                addOmittedColumn(field.getKey());
                if (field.getValue() instanceof String text) {
                    checkTextList(field.getKey(), TextList.parseText(text));
                }
            }
        }
    }

    private Object getField(String name) throws InvalidVectorFileException {
        Object value = fields.get(name);
        if (value == null) {
            throw createRowError("has no field '" + name + "'");
        }
        return value;
    }

    /** Returns the text of a scalar, the numbers of an array, or an {@link OtherValue}. */
    private Object readValue() {
        return switch (parser.currentToken()) {
            case VALUE_STRING, VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getString();
            case START_ARRAY -> readArray();
            case START_OBJECT -> {
                int maxListLength = 0;
                while (parser.nextName() != null) {
                    parser.nextToken();
                    maxListLength = Math.max(maxListLength, getMaxListLength(readValue()));
                }
                yield new OtherValue("an object", /* isNumeric= */ false, maxListLength);
            }
            default -> new OtherValue(parser.getString(), parser.hasToken(JsonToken.VALUE_NULL), 0);
        };
    }

    private Object readArray() {
        int count = 0;
        int maxListLength = 0;
        boolean isNumeric = true;
        String description = null;
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            if (!token.isNumeric()) {
                description = "an array that contains " + DecimalNumbers.quoteText(parser.getString());
                Object element = readValue();
                isNumeric &= isNumeric(element);
                count += element instanceof String && isNumeric ? 1 : 0;
                maxListLength = Math.max(maxListLength, getMaxListLength(element));
            } else if (description == null && count < RowBlock.MAX_DIMENSION) {
                if (count == numbers.length) {
                    numbers = Arrays.copyOf(numbers, 2 * count);
                }
                numbers[count++] = parser.getDoubleValue();
            } else if (count++ == RowBlock.MAX_DIMENSION && description == null) {
                description = "an array with more than " + RowBlock.MAX_DIMENSION + " numbers";
            }
        }
        return description == null
                ? Arrays.copyOf(numbers, count)
                : new OtherValue(description, isNumeric, Math.max(maxListLength, isNumeric ? count : 0));
    }

    /** Includes the lists that cannot be read, so that no other list is stored in their place. */
    private static boolean isNumberList(Object value) {
        return isNumeric(value) && getMaxListLength(value) > 0;
    }

    /** Some writers quote their numbers. Quoted integers are more often identifiers. */
    private static boolean isNumeric(Object value) {
        return switch (value) {
            case String text -> text.contains(".") && !Double.isNaN(DecimalNumbers.parseNumber(text, '.'));
            case OtherValue other -> other.isNumeric;
            default -> true;
        };
    }

    private static int getMaxListLength(Object value) {
        return switch (value) {
            case double[] vector -> vector.length;
            case OtherValue other -> other.maxListLength;
            default -> 0;
        };
    }

    private static String describeValue(Object value) {
        return switch (value) {
            case String text -> DecimalNumbers.quoteText(text);
            case OtherValue other -> other.description();
            default -> "an array";
        };
    }

    private IOException translateFailure(JacksonException exception) {
        if (exception.getCause() instanceof IOException cause && !(cause instanceof CharConversionException)) {
            return cause;
        }
        return createRowError("is truncated or is not valid JSON in UTF-8: "
                + exception.getOriginalMessage().replaceFirst("(?s) \\((start marker|not recognized).*", ""));
    }
}
