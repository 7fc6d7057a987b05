package org.gngtree.formats;

import java.util.List;
import org.gngtree.formats.reader.InvalidVectorFileException;

/**
 * Refuses space-separated text in which every row also fits the reading that each space is a separator, with an empty
 * column that shifts the others. See journal/K7-ambiguous-text.md.
 */
final class EmptyColumnCheck {
    private final String location;
    private final CsvLayout layout;
    private List<String> headerFields = List.of();
    private boolean isAmbiguous;

    EmptyColumnCheck(String location, CsvLayout layout) {
        this.location = location;
        this.layout = layout;
        isAmbiguous = layout.separator() == ' ';
    }

    void setHeader(List<String> writtenFields) {
        headerFields = writtenFields;
    }

    void addRow(List<String> writtenFields) {
        isAmbiguous =
                isAmbiguous && (layout.hasHeader() ? fitsUnnamedIndex(writtenFields) : fitsEmptyLabel(writtenFields));
    }

    /** Must follow the last row. */
    void checkRows() throws InvalidVectorFileException {
        if (isAmbiguous) {
            throw new InvalidVectorFileException(
                    location,
                    "has an extra space in every row, which can be alignment or an empty column that shifts the others;"
                            + " save it with another separator or, if no column is empty, remove the extra spaces");
        }
    }

    /** Pandas starts the header with a space for each level of an unnamed index. */
    private boolean fitsUnnamedIndex(List<String> writtenFields) {
        int levelCount = headerFields.size() - layout.columnNames().size();
        return levelCount > 0
                && headerFields.stream().limit(levelCount).allMatch(String::isEmpty)
                && writtenFields.size() == headerFields.size()
                && !writtenFields.getFirst().isEmpty()
                && (writtenFields.getLast().isEmpty() || !FieldSpan.areAligned(writtenFields, headerFields));
    }

    /** A fraction in place of the label is probably the next coordinate. */
    private boolean fitsEmptyLabel(List<String> writtenFields) {
        int labelIndex = layout.columns().labelIndex();
        return labelIndex >= 0
                && writtenFields.size() == layout.columnNames().size() + 1
                && writtenFields.get(labelIndex).isEmpty()
                && DecimalNumbers.isFraction(writtenFields.get(labelIndex + 1));
    }
}
