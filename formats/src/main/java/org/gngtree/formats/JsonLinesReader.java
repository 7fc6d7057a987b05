package org.gngtree.formats;

import java.io.CharConversionException;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.gngtree.core.data.RowBlock;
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

    private final JsonParser parser;
    private final ReadOptions options;
    private final Map<String, Object> fields = new LinkedHashMap<>();

    private @Nullable String labelField;

    /** The fields of row 0 if each further field would be a coordinate, and otherwise null. */
    private @Nullable Set<String> allowedFields;

    private double[] numbers = new double[64];
    private long lineNumber;

    /** A value that is neither a scalar nor an array of numbers. */
    private record OtherValue(String description) {}

    private JsonLinesReader(InputFile input, ReadOptions options) throws IOException {
        super(input.getLocation());
        this.options = options;
        parser = FACTORY.createParser(ObjectReadContext.empty(), TextInput.openStream(input));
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

    private void decodeObject() throws InvalidVectorFileException {
        fields.clear();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            fields.put(name, readValue());
        }
        if (getColumnNames().isEmpty()) {
            selectFields();
        }
        checkFieldNames();
        for (String name : getColumnNames()) {
            Object value = getField(name);
            if (value instanceof double[] vector) {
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
        if (labelField != null) {
            Object value = getField(labelField);
            if (!(value instanceof String label)) {
                throw createRowError("has " + describeValue(value) + " in field '" + labelField
                        + "'; a label must be a string or a number");
            }
            setLabel(label);
        }
    }

    private void selectFields() throws InvalidVectorFileException {
        List<String> names = List.copyOf(fields.keySet());
        Predicate<Object> isList = value -> value instanceof double[] vector && vector.length > 0;
        ColumnSelection columns = ColumnSelection.selectColumns(
                location, names, index -> isList.test(fields.get(names.get(index))), options);
        setColumns(columns);
        labelField = columns.labelIndex() < 0 ? null : names.get(columns.labelIndex());
        if (columns.isAllScalars()) {
            allowedFields = Set.copyOf(names);
        }
    }

    /** Writers omit null fields, so a coordinate that row 0 lacks would otherwise be dropped from every row. */
    private void checkFieldNames() throws InvalidVectorFileException {
        if (allowedFields == null) {
            return;
        }
        for (String name : fields.keySet()) {
            if (!allowedFields.contains(name)) {
                throw createRowError("has the field " + DecimalNumbers.quoteText(name)
                        + ", which row 0 lacks; list the coordinates with --vector-column");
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
    private Object readValue() throws InvalidVectorFileException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_STRING || token.isNumeric()) {
            return parser.getString();
        }
        if (token != JsonToken.START_ARRAY) {
            String description = token == JsonToken.START_OBJECT ? "an object" : parser.getString();
            parser.skipChildren();
            return new OtherValue(description);
        }
        int count = 0;
        OtherValue other = null;
        while ((token = parser.nextToken()) != JsonToken.END_ARRAY) {
            if (!token.isNumeric()) {
                other = new OtherValue("an array that contains " + DecimalNumbers.quoteText(parser.getString()));
                parser.skipChildren();
            } else if (count == RowBlock.MAX_DIMENSION) {
                other = new OtherValue("an array with more than " + RowBlock.MAX_DIMENSION + " numbers");
            } else {
                if (count == numbers.length) {
                    numbers = Arrays.copyOf(numbers, 2 * count);
                }
                numbers[count++] = parser.getDoubleValue();
            }
        }
        return other == null ? Arrays.copyOf(numbers, count) : other;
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
