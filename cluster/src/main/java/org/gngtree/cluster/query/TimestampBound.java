package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.Condition.Operator;
import org.gngtree.core.attributes.RowFilter;

/**
 * A bound such as {@code 2020-01-31T13:05:00.250Z} for a string column, or a date, which stands for its midnight. The texts of timestamps sort by time, except that the {@code Z} of a
 * shorter fraction sorts after the digits of a longer one. See journal/K1090-timestamp-bounds.md.
 *
 * @param prefix sorts before the text of every time from the bound on, and after all earlier ones but {@code earlierTexts}
 * @param equalTexts the texts of the bound's own time
 */
record TimestampBound(String prefix, List<String> earlierTexts, List<String> equalTexts) {
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern TIMESTAMP =
            Pattern.compile("((" + DATE.pattern() + ")T\\d\\d:\\d\\d:\\d\\d)(?:\\.(\\d{1,9}))?Z");
    private static final int MAX_DIGIT_COUNT = 9;

    static Optional<TimestampBound> parseText(String text) {
        Matcher parts = TIMESTAMP.matcher(DATE.matcher(text).matches() ? text + "T00:00:00Z" : text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String fraction = Objects.requireNonNullElse(parts.group(3), "").replaceFirst("0+$", "");
        String paddedText = parts.group(1) + "." + fraction + "0".repeat(MAX_DIGIT_COUNT);
        List<String> earlierTexts = new ArrayList<>();
        List<String> equalTexts = new ArrayList<>();
        for (int digitCount = 0; digitCount <= MAX_DIGIT_COUNT; digitCount++) {
            int length = parts.end(1) + (digitCount == 0 ? 0 : 1 + digitCount);
            (digitCount < fraction.length() ? earlierTexts : equalTexts).add(paddedText.substring(0, length) + "Z");
        }
        String prefix = equalTexts.getFirst().replace("Z", "");
        if (prefix.endsWith("T00:00:00")) {
            // A midnight without a zone is stored as its date.
            prefix = parts.group(2);
            equalTexts.add(prefix);
        }
        return Optional.of(new TimestampBound(prefix, earlierTexts, equalTexts));
    }

    /** Returns the comparison by time. {@code operator} must be one of the four that take a bound. */
    RowFilter createFilter(ColumnSelector column, Operator operator) {
        List<String> lowerTexts = new ArrayList<>(earlierTexts);
        if (operator == Operator.GREATER || operator == Operator.LESS_OR_EQUAL) {
            lowerTexts.addAll(equalTexts);
        }
        return operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL
                ? new RowFilter.Any(List.of(
                        createCondition(column, Operator.LESS, List.of(prefix)),
                        createCondition(column, Operator.IN, lowerTexts)))
                : new RowFilter.All(List.of(
                        createCondition(column, Operator.GREATER_OR_EQUAL, List.of(prefix)),
                        createCondition(column, Operator.NOT_IN, lowerTexts)));
    }

    private static Condition createCondition(ColumnSelector column, Operator operator, List<String> texts) {
        ColumnBuilder operands = new ColumnBuilder(column.type());
        texts.forEach(operands::addText);
        return new Condition(column, operator, operands.buildColumn());
    }
}
