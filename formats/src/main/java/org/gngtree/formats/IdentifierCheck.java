package org.gngtree.formats;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.RowBatch;

/**
 * Refuses a default vector that includes a column whose first values resemble a key, a timestamp or a row index. Counts,
 * flags and grades repeat in no order, and pass.
 */
final class IdentifierCheck {
    /** In fewer rows, integer coordinates are often distinct or sorted by chance. */
    private static final int MIN_STATISTICS_ROW_COUNT = 8;

    private static final double KEY_DISTINCT_FRACTION = 0.9;

    /** More distinct values than a byte has. */
    private static final int KEY_DISTINCT_COUNT = 300;

    /** Unix timestamps and dates such as 20240131 are above this. */
    private static final double MIN_TIMESTAMP = 1e7;

    /** The names of keys that can repeat in no order. Beside integer columns, or with fractions, they can be coordinates. */
    private static final Pattern KEY_NAME = Pattern.compile(
            "(?i)(sample|specimen|subject|patient|participant|user|customer|item|batch|run|trial|session|group|cluster|category"
                    + "|serial)([_ .-]?(no|nr|num|number|code)\\.?)?|.*[_ .-](key|idx|label)");

    private IdentifierCheck() {}

    /** {@code names} has the column of each axis. */
    static void checkColumns(String location, List<String> names, RowBatch sample, int rowCount)
            throws InvalidVectorFileException {
        List<double[]> columns = IntStream.range(0, names.size())
                .mapToObj(axis -> IntStream.range(0, rowCount)
                        .mapToDouble(row -> sample.getExactValue(row, axis))
                        .toArray())
                .toList();
        long fractionalCount =
                columns.stream().filter(values -> !areIntegers(values)).count();
        for (int axis = 0; axis < columns.size(); axis++) {
            double[] values = columns.get(axis);
            boolean isOnlyLeadingInteger = axis == 0 && fractionalCount == columns.size() - 1;
            if (areIntegers(values)
                    && (fractionalCount > 0
                            ? KEY_NAME.matcher(names.get(axis)).matches()
                                    || resemblesIdentifier(values, isOnlyLeadingInteger)
                            : axis == 0 && hasRowIndex(columns))) {
                String name = names.get(axis);
                throw new InvalidVectorFileException(
                        location,
                        "column '" + name + "' holds integers that resemble an identifier, a timestamp or a row index;"
                                + " exclude it with --ignore-column or --label-column or, if it is a coordinate, pass"
                                + " --allow-integer-columns or list it in --vector-column");
            }
        }
    }

    private static boolean resemblesIdentifier(double[] values, boolean isOnlyLeadingInteger) {
        if (Arrays.stream(values).allMatch(value -> Math.abs(value) >= MIN_TIMESTAMP)) {
            return true;
        }
        long distinctCount = Arrays.stream(values).distinct().count();
        if (values.length < MIN_STATISTICS_ROW_COUNT) {
            return (isOnlyLeadingInteger
                            && distinctCount > 1
                            && Arrays.stream(values).allMatch(value -> value >= 0))
                    || (values.length > 2 && allStepsMatch(values, step -> step == 1));
        }
        return distinctCount >= Math.min(KEY_DISTINCT_FRACTION * values.length, KEY_DISTINCT_COUNT)
                || (distinctCount > 2 && isSorted(values));
    }

    /** Among integer columns only a leading counter stands out, and only if the others are not a grid or a ramp. */
    private static boolean hasRowIndex(List<double[]> columns) {
        return columns.getFirst().length >= MIN_STATISTICS_ROW_COUNT
                && allStepsMatch(columns.getFirst(), step -> step == 1)
                && columns.stream().anyMatch(values -> countDistinctSteps(values) > 2);
    }

    private static long countDistinctSteps(double[] values) {
        return streamSteps(values).distinct().count();
    }

    private static boolean areIntegers(double[] values) {
        return Arrays.stream(values).allMatch(value -> value % 1 == 0);
    }

    private static boolean isSorted(double[] values) {
        return allStepsMatch(values, step -> step >= 0) || allStepsMatch(values, step -> step <= 0);
    }

    private static boolean allStepsMatch(double[] values, DoublePredicate condition) {
        return streamSteps(values).allMatch(condition);
    }

    private static DoubleStream streamSteps(double[] values) {
        return IntStream.range(1, values.length).mapToDouble(row -> values[row] - values[row - 1]);
    }
}
