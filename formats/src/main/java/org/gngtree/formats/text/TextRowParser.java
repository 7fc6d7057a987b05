package org.gngtree.formats.text;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.ColumnBinding;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.jspecify.annotations.Nullable;

/** Checks the shape of a row of delimited text, and parses its cells. A coordinate cell holds a number or a bracketed list. */
final class TextRowParser {
    private final String location;
    private final ColumnBinding binding;
    private final char decimalMark;
    private final int columnCount;
    private final int minFieldCount;

    /** Without a header, only the sample has shown that these columns are empty. */
    private final int[] marginIndexes;

    TextRowParser(
            String location,
            List<String> names,
            ColumnBinding binding,
            boolean hasHeader,
            List<TextLine> sampledRows,
            char decimalMark) {
        this.location = location;
        this.binding = binding;
        this.decimalMark = decimalMark;
        columnCount = (int) names.reversed().stream().dropWhile(String::isEmpty).count();
        marginIndexes = IntStream.range(0, columnCount)
                .filter(index -> !hasHeader && names.get(index).isEmpty())
                .toArray();
        // A row may omit the columns of text after the vector, which a missing coordinate would have moved into the
        // vector. A run of spaces can hide any field.
        int lastIndex = columnCount - 1;
        boolean endsWithText = lastIndex > 0
                && Arrays.stream(binding.getVectorIndexes()).noneMatch(index -> index == lastIndex)
                && sampledRows.stream()
                        .noneMatch(row ->
                                row.separator() == ' ' || DecimalNumbers.isValue(row.getCell(findVectorEnd(binding))));
        minFieldCount = endsWithText ? findVectorEnd(binding) : columnCount;
    }

    private static int findVectorEnd(ColumnBinding binding) {
        return Arrays.stream(binding.selectFileColumns(binding.getVectorIndexes()))
                        .max()
                        .orElse(-1)
                + 1;
    }

    char getDecimalMark() {
        return decimalMark;
    }

    int getColumnCount() {
        return columnCount;
    }

    void checkShape(TextLine row, long rowNumber) throws InvalidVectorFileException {
        if (row.width() > columnCount || row.fields().size() < minFieldCount) {
            throw row.createError(
                    location,
                    rowNumber,
                    "has " + row.width() + " fields, but the file has " + columnCount
                            + " columns: the row, which starts with " + DecimalNumbers.quoteText(row.getCell(0))
                            + ", has another dimension, is truncated or is not data");
        }
        for (int index : marginIndexes) {
            if (!row.getCell(index).isEmpty()) {
                throw row.createError(
                        location,
                        rowNumber,
                        "has " + DecimalNumbers.quoteText(row.getCell(index)) + " in column " + (index + 1)
                                + ", in which the first rows have no value; if it is no coordinate, pass --ignore-column "
                                + (index + 1));
            }
        }
    }

    void parseNumbers(TextLine row, long rowNumber, int index, DoubleConsumer consumer)
            throws InvalidVectorFileException {
        String cell = row.getCell(index);
        if (cell.startsWith("[") && cell.endsWith("]")) {
            for (String element : DecimalNumbers.splitList(cell.replace('\u00a0', ' '))) {
                consumer.accept(parseNumber(row, rowNumber, index, element, '.'));
            }
        } else {
            consumer.accept(parseNumber(row, rowNumber, index, cell, decimalMark));
        }
    }

    /** Returns a label or an attribute, or null for an empty cell. */
    @Nullable
    String parseText(TextLine row, long rowNumber, int index) throws InvalidVectorFileException {
        String cell = row.getCell(index);
        if (cell.isEmpty()) {
            return null;
        }
        if (row.malformedFields().contains(row.fields().get(index))) {
            throw row.createError(
                    location,
                    rowNumber,
                    describeCell(cell, index) + ", which is not valid UTF-8; save the file as CSV UTF-8");
        }
        return cell;
    }

    private double parseNumber(TextLine row, long rowNumber, int index, String text, char mark)
            throws InvalidVectorFileException {
        double value = DecimalNumbers.parseNumber(text, mark);
        if (!Double.isNaN(value)) {
            return value;
        }
        String advice = "every value must be a finite number";
        if (DecimalNumbers.isNumber(text) || DecimalNumbers.isGroupedNumber(text)) {
            advice = "the decimal mark is '" + mark
                    + "' (see --decimal-comma), and thousands separators are not accepted";
        } else if (text.equalsIgnoreCase(binding.getName(index))) {
            advice = "the line repeats the header, so delete it or split the file there";
        } else if (rowNumber == 0 && !row.hasValue()) {
            advice += "; if the line holds units below a header, pass --units-row";
        } else if (binding.isDefaultScalars() && !DecimalNumbers.isValue(text)) {
            advice += "; " + ColumnNames.ADVICE;
        }
        throw row.createError(location, rowNumber, describeCell(text, index) + "; " + advice);
    }

    private String describeCell(String text, int index) {
        return "has " + (text.isEmpty() ? "no value" : DecimalNumbers.quoteText(text)) + " in column '"
                + binding.getName(index) + "'";
    }
}
