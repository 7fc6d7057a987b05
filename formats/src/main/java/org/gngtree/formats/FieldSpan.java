package org.gngtree.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The offsets of a field in a space-separated line. */
record FieldSpan(int start, int end) {
    /** Returns whether each of {@code writtenFields} starts or ends at the same offset as its counterpart in {@code otherFields}. */
    static boolean areAligned(List<String> writtenFields, List<String> otherFields) {
        List<FieldSpan> spans = listSpans(writtenFields);
        List<FieldSpan> otherSpans = listSpans(otherFields);
        return spans.size() <= otherSpans.size()
                && IntStream.range(0, spans.size())
                        .allMatch(index -> spans.get(index).start == otherSpans.get(index).start
                                || spans.get(index).end == otherSpans.get(index).end);
    }

    private static List<FieldSpan> listSpans(List<String> writtenFields) {
        List<FieldSpan> spans = new ArrayList<>();
        int offset = 0;
        for (String field : writtenFields) {
            if (!field.isEmpty()) {
                spans.add(new FieldSpan(offset, offset + field.length()));
            }
            offset += field.length() + 1;
        }
        return spans;
    }
}
