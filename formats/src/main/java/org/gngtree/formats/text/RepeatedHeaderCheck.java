package org.gngtree.formats.text;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.ReadOptions;
import org.jspecify.annotations.Nullable;

/** Recognizes a header of numbers that recurs among the rows of concatenated files. See journal/K234-repeated-numeric-header.md. */
final class RepeatedHeaderCheck {
    /** A row of fewer integers can equal the header by chance. */
    private static final int MIN_INTEGER_COLUMN_COUNT = 8;

    private final List<String> headerCells;
    private final @Nullable String advice;

    RepeatedHeaderCheck(TextLayout layout, ReadOptions options) {
        TextLine header = layout.getHeader();
        headerCells = header == null ? List.of() : header.listCells();
        if (headerCells.stream().noneMatch(DecimalNumbers::isNumber)) {
            advice = null;
        } else if (isHeaderUnlike(layout.getSampledRows().stream()
                .filter(row -> !equalsHeader(row))
                .toList())) {
            advice = "rename the columns";
        } else {
            advice = options.vectorColumns().isEmpty() ? "list the columns with --vector-column" : null;
        }
    }

    /** Returns the refusal of {@code line} if it can be a repeated header, and otherwise null. */
    @Nullable
    String findProblem(TextLine line) {
        return advice != null && equalsHeader(line)
                ? "repeats the header; delete it or, if it is a vector, " + advice
                : null;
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
