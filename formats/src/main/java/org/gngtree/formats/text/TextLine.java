package org.gngtree.formats.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.InvalidVectorFileException;

/**
 * One record of delimited text.
 *
 * @param number its first line, counted from 1
 * @param writtenFields the fields as FastCSV returns them, for which every space is a separator
 * @param fields those fields, with a run of spaces as one separator
 * @param width the number of fields up to the last one that is not blank
 * @param quotedFields the indexes of those {@code fields} that were enclosed in quotes
 * @param malformedFields the fields that had bytes that are invalid in the file's encoding
 */
record TextLine(
        long number,
        char separator,
        List<String> writtenFields,
        List<String> fields,
        int width,
        BitSet quotedFields,
        Set<String> malformedFields) {
    /** Removes surrounding whitespace, including the no-break spaces of spreadsheets. */
    static String stripField(String field) {
        int start = 0;
        int end = field.length();
        while (start < end && isSpace(field.charAt(start))) {
            start++;
        }
        while (end > start && isSpace(field.charAt(end - 1))) {
            end--;
        }
        return field.substring(start, end);
    }

    boolean hasQuotes() {
        return !quotedFields.isEmpty();
    }

    /** Returns field {@code index} without surrounding whitespace, or an empty string if the line is shorter. */
    String getCell(int index) {
        return index < width ? stripField(fields.get(index)) : "";
    }

    List<String> listCells() {
        return IntStream.range(0, width).mapToObj(this::getCell).toList();
    }

    List<String> listCells(int[] indexes) {
        return Arrays.stream(indexes).mapToObj(this::getCell).toList();
    }

    /** Returns the cells without the leading {@code #} with which NumPy writes a header. */
    List<String> listNames() {
        List<String> names = new ArrayList<>(listCells());
        names.replaceAll(name -> name.replace('\u00a0', ' '));
        if (separator == ' ' && getCell(0).equals("#")) {
            names.removeFirst();
        } else if (getCell(0).startsWith("#") && getCell(0).length() > 1) {
            names.set(0, names.getFirst().substring(1).strip());
        }
        return names;
    }

    /** Returns whether the line starts with {@code #} and a space, unlike an error value such as {@code #N/A}. */
    boolean isComment() {
        String first = getCell(0);
        return first.startsWith("# ") || (first.equals("#") && (separator == ' ' || width == 1));
    }

    boolean hasValue() {
        return IntStream.range(0, width).mapToObj(this::getCell).anyMatch(DecimalNumbers::isValue);
    }

    InvalidVectorFileException createError(String location, long rowNumber, String problem) {
        return new InvalidVectorFileException(location, rowNumber, "(line " + number + ") " + problem);
    }

    private static boolean isSpace(char character) {
        return Character.isWhitespace(character) || character == '\u00a0';
    }
}
