package org.gngtree.formats.text;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.DecimalNumbers;

/** Recognizes a header of numbers that recurs among the rows of concatenated files. See journal/K234-repeated-numeric-header.md. */
final class RepeatedHeaderCheck {
    /** A row of fewer integers can equal the header by chance. */
    private static final int MIN_INTEGER_COLUMN_COUNT = 8;

    private final List<String> headerCells;
    private final boolean isEnabled;

    RepeatedHeaderCheck(TextLayout layout) {
        TextLine header = layout.getHeader();
        headerCells = header == null ? List.of() : header.listCells();
        isEnabled = headerCells.stream().anyMatch(DecimalNumbers::isNumber)
                && isHeaderUnlike(layout.getSampledRows().stream()
                        .filter(row -> !equalsHeader(row))
                        .toList());
    }

    boolean isRepeatedHeader(TextLine line) {
        return isEnabled && equalsHeader(line);
    }

    /** Returns whether the header is long, has text or an empty index field, or all {@code rows} have fractions. */
    private boolean isHeaderUnlike(List<TextLine> rows) {
        return headerCells.size() >= MIN_INTEGER_COLUMN_COUNT
                || headerCells.stream().anyMatch(cell -> !cell.isEmpty() && !DecimalNumbers.isNumber(cell))
                || (headerCells.getFirst().isEmpty()
                        && rows.stream().anyMatch(row -> !row.getCell(0).isEmpty()))
                || (!rows.isEmpty()
                        && rows.stream()
                                .allMatch(row -> row.listCells().stream().anyMatch(DecimalNumbers::isFraction)));
    }

    /** An appended file can start with a byte order mark. */
    private boolean equalsHeader(TextLine line) {
        return line.width() == headerCells.size()
                && line.getCell(0).replace("\ufeff", "").equals(headerCells.getFirst())
                && IntStream.range(1, line.width())
                        .allMatch(index -> line.getCell(index).equals(headerCells.get(index)));
    }
}
