package org.gngtree.formats.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.ReadOptions;

/**
 * Refuses space-separated text in which every sampled row also fits the reading that each space is a separator, with an empty
 * column that shifts the others. See journal/K7-ambiguous-text.md.
 */
final class EmptyColumnCheck {
    private EmptyColumnCheck() {}

    /** The offsets of a field in its line. */
    private record Span(int start, int end) {}

    static Optional<String> findProblem(TextLayout layout, ReadOptions options) {
        TextLine header = layout.getHeader();
        if (layout.getSeparator() != Separator.SPACE || layout.getSampledRows().isEmpty()) {
            return Optional.empty();
        }
        // A fraction at the label's index is probably the next coordinate.
        boolean isAmbiguous = layout.getSampledRows().stream()
                .allMatch(row -> header == null
                        ? fitsEmptyLabel(layout, row, DecimalNumbers::isFraction)
                        : fitsUnnamedIndex(header, row));
        if (isAmbiguous) {
            return Optional.of(
                    "has an extra space in every row, which can be alignment or an empty column that shifts the others;"
                            + " save it with another separator or, if no column is empty, remove the extra spaces");
        }
        // The dimension of a schema shows whether the integer is a coordinate.
        return header == null
                        && options.schema() == null
                        && options.separator() == null
                        && layout.getSampledRows().stream()
                                .allMatch(row -> fitsEmptyLabel(layout, row, DecimalNumbers::isNumber))
                ? Optional.of(
                        "has an extra space in every row, which can be alignment or an empty label before integers;"
                                + " pass --separator=space if it is alignment, or save the file with another separator")
                : Optional.empty();
    }

    /** Pandas starts the header with a space for each level of an unnamed index. */
    private static boolean fitsUnnamedIndex(TextLine header, TextLine row) {
        List<String> fields = row.writtenFields();
        int levelCount = header.writtenFields().size() - header.width();
        return levelCount > 0
                && header.writtenFields().stream().limit(levelCount).allMatch(String::isEmpty)
                && fields.size() == header.writtenFields().size()
                && !fields.getFirst().isEmpty()
                && (fields.getLast().isEmpty() || !areAligned(listSpans(row), listSpans(header)));
    }

    private static boolean fitsEmptyLabel(TextLayout layout, TextLine row, Predicate<String> isCoordinate) {
        List<String> fields = row.writtenFields();
        return fields.size() == row.width() + 1
                && Arrays.stream(layout.getBinding().getValueIndexes())
                        .anyMatch(index -> index < row.width()
                                && fields.get(index).isEmpty()
                                && isCoordinate.test(fields.get(index + 1)));
    }

    private static boolean areAligned(List<Span> spans, List<Span> otherSpans) {
        return spans.size() <= otherSpans.size()
                && IntStream.range(0, spans.size())
                        .allMatch(index -> spans.get(index).start == otherSpans.get(index).start
                                || spans.get(index).end == otherSpans.get(index).end);
    }

    private static List<Span> listSpans(TextLine line) {
        List<Span> spans = new ArrayList<>();
        int offset = 0;
        for (String field : line.writtenFields()) {
            if (!field.isEmpty()) {
                spans.add(new Span(offset, offset + field.length()));
            }
            offset += field.length() + 1;
        }
        return spans;
    }
}
