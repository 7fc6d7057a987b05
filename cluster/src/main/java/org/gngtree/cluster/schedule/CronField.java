package org.gngtree.cluster.schedule;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The five fields of a cron expression. Each is a list of values, ranges and wildcards, with optional steps. */
enum CronField {
    MINUTE(0, 59, ""),
    HOUR(0, 23, ""),
    DAY_OF_MONTH(1, 31, ""),
    MONTH(1, 12, "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC"),
    /** Sunday is both 0 and 7. */
    DAY_OF_WEEK(0, 7, "SUN MON TUE WED THU FRI SAT");

    private static final Pattern NUMBER = Pattern.compile("\\+?\\d{1,9}");

    private final int min;
    private final int max;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> valueNames;

    CronField(int min, int max, String valueNames) {
        this.min = min;
        this.max = max;
        this.valueNames = valueNames.isEmpty() ? List.of() : List.of(valueNames.split(" "));
    }

    /** Returns the values that {@code text} selects, or throws {@link IllegalArgumentException}. */
    BitSet parseValues(String text) {
        BitSet values = new BitSet();
        for (String element : text.split(",", -1)) {
            String[] parts = element.split("/", 2);
            boolean hasStep = parts.length == 2;
            int step = hasStep ? parseStep(parts[1]) : 1;
            Range range = parseRange(parts[0], hasStep);
            for (int value = range.first; value <= range.last; value += step) {
                values.set(value);
            }
        }
        return values;
    }

    private Range parseRange(String text, boolean hasStep) {
        if (text.equals("*") || (hasStep && text.isEmpty())) {
            return new Range(min, max);
        }
        String[] bounds = text.split("-", 2);
        int first = parseValue(bounds[0]);
        if (bounds.length == 1) {
            return hasStep ? new Range(this == DAY_OF_WEEK ? first % max : first, max) : new Range(first, first);
        }
        int last = parseValue(bounds[1]);
        if (this == DAY_OF_WEEK && last == min && first > min) {
            return new Range(first, max);
        }
        if (first > last) {
            // Vixie cron accepts such a range and selects nothing.
            throw new IllegalArgumentException(
                    "the " + getLabel() + " range " + text + " descends; write it as two ranges with a comma");
        }
        return new Range(first, last);
    }

    private int parseValue(String text) {
        int nameIndex = valueNames.indexOf(text.toUpperCase(Locale.ROOT));
        int value = nameIndex >= 0 ? min + nameIndex : parseNumber(text);
        if (value < min || value > max) {
            String names = valueNames.isEmpty() ? "" : " or " + valueNames.getFirst() + " to " + valueNames.getLast();
            throw new IllegalArgumentException(
                    getLabel() + " must be " + min + " to " + max + names + ", got '" + text + "'");
        }
        return value;
    }

    private int parseStep(String text) {
        int step = parseNumber(text);
        if (step < 1) {
            throw new IllegalArgumentException(
                    "the " + getLabel() + " step must be a positive integer, got '" + text + "'");
        }
        return step;
    }

    /** Returns -1 unless {@code text} is a decimal number. */
    private static int parseNumber(String text) {
        return NUMBER.matcher(text).matches() ? Integer.parseInt(text) : -1;
    }

    private String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private record Range(int first, int last) {}
}
