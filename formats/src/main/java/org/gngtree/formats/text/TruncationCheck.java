package org.gngtree.formats.text;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.InvalidVectorFileException;

/**
 * Refuses delimited text that ends within a line, if all earlier rows show that the line is incomplete: it has fewer
 * fields, or its last number has fewer digits than a fixed format. See journal/K6-truncated-text.md.
 */
final class TruncationCheck {
    /** Fewer rows can be alike by chance, as in a file that was typed. */
    private static final int MIN_ROW_COUNT = 20;

    /** Only a fixed format ends a fraction of several digits with 0. */
    private static final Pattern PADDED_NUMBER = Pattern.compile(".*[.,]\\d+0([eE].*)?");

    private final String location;
    private final int[] vectorIndexes;
    private final int lastIndex;

    private List<String> previousRow = List.of();
    private List<String> lastRow = List.of();
    private long rowCount;
    private int lastFieldCount = Integer.MAX_VALUE;
    private int minEarlierFieldCount = Integer.MAX_VALUE;
    private boolean hasFixedFormat;
    private boolean hasPadding;
    private boolean endsWithLineBreak;

    TruncationCheck(String location, TextLayout layout) {
        this.location = location;
        vectorIndexes = layout.getVectorIndexes();
        lastIndex = layout.getParser().getColumnCount() - 1;
        hasFixedFormat = Arrays.stream(vectorIndexes).anyMatch(index -> index == lastIndex);
    }

    /** Returns {@code stream}, whose end this check then knows. */
    InputStream observeStream(InputStream stream) {
        return new FilterInputStream(stream) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int byteCount = in.read(buffer, offset, length);
                // A character has up to four bytes.
                for (int index = Math.max(0, byteCount - Integer.BYTES); index < byteCount; index++) {
                    observeByte(buffer[offset + index]);
                }
                return byteCount;
            }

            @Override
            public int read() throws IOException {
                int value = in.read();
                if (value >= 0) {
                    observeByte(value);
                }
                return value;
            }
        };
    }

    /** UTF-16 and UTF-32 add zero bytes to a line break. */
    private void observeByte(int value) {
        endsWithLineBreak = value == '\n' || value == '\r' || (value == 0 && endsWithLineBreak);
    }

    /** {@code writtenFieldCount} includes the blank fields. */
    void addRow(List<String> fields, int writtenFieldCount) {
        if (hasFixedFormat && rowCount > 0) {
            hasFixedFormat = rowCount == 1 || compareFractions(lastIndex) == 0;
            hasPadding = hasPadding || PADDED_NUMBER.matcher(lastRow.getLast()).matches();
        }
        minEarlierFieldCount = Math.min(minEarlierFieldCount, lastFieldCount);
        lastFieldCount = writtenFieldCount;
        previousRow = lastRow;
        lastRow = fields;
        rowCount++;
    }

    /** Must be called at the end of the file. */
    void checkLastRow() throws IOException {
        if (endsWithLineBreak || rowCount <= MIN_ROW_COUNT) {
            return;
        }
        boolean lacksFields = lastFieldCount <= lastIndex && minEarlierFieldCount > lastIndex;
        // A row that was appended by hand differs from the format in its other numbers too.
        boolean lacksDigits = hasFixedFormat
                && hasPadding
                && !lastRow.getLast().endsWith("]")
                && compareFractions(lastIndex) < 0
                && Arrays.stream(vectorIndexes).allMatch(index -> index == lastIndex || compareFractions(index) == 0);
        if (lacksFields || lacksDigits) {
            throw new InvalidVectorFileException(
                    location,
                    rowCount - 1,
                    "appears to be truncated: it ends the file without a line break, and has fewer "
                            + (lacksFields ? "fields" : "digits in its last number")
                            + " than every earlier row. If it is complete, add the line break");
        }
    }

    /** Compares the length of the fraction in column {@code index} of the last row with that in the row before. */
    private int compareFractions(int index) {
        return Integer.compare(countFractionCharacters(lastRow, index), countFractionCharacters(previousRow, index));
    }

    private static int countFractionCharacters(List<String> fields, int index) {
        return index < fields.size() ? DecimalNumbers.countFractionCharacters(fields.get(index)) : 0;
    }
}
