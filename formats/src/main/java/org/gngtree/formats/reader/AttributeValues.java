package org.gngtree.formats.reader;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.InvalidValueException;
import org.jspecify.annotations.Nullable;

/**
 * Converts the scalars of all formats to attribute values. A scalar is null, a {@link String}, a {@link LocalDate}, or an object whose text is a number.
 */
public final class AttributeValues {
    /** pandas writes an integer column with nulls as floats. Leading zeros mark an identifier, which must keep them. */
    private static final Pattern INTEGER = Pattern.compile("(0|-?[1-9]\\d*)(\\.0)?");

    private static final Pattern DATE = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)([ T]00:00:00(\\.0+)?Z?)?");

    private AttributeValues() {}

    /** Throws {@link InvalidValueException} if {@code value} does not have the type of {@code column}. */
    public static void addValue(ColumnBuilder column, @Nullable Object value) {
        String text = value == null ? null : value.toString();
        if (text == null || column.getType() == AttributeType.STRING) {
            column.addValue(text);
            return;
        }
        Matcher parts = (column.getType() == AttributeType.INTEGER ? INTEGER : DATE).matcher(text);
        if (parts.matches()) {
            column.addText(parts.group(1));
        } else if (isNull(text)) {
            column.addNull();
        } else {
            throw new InvalidValueException("is " + DecimalNumbers.quoteText(text) + ", expected "
                    + (column.getType() == AttributeType.INTEGER
                            ? "a 64-bit integer without leading zeros"
                            : "a date of the form YYYY-MM-DD"));
        }
    }

    /**
     * Returns the type of a column with the values {@code sample}, or nothing if it has only nulls, or numbers with a fraction.
     *
     * @param isUntyped whether the format writes numbers and strings alike
     */
    public static Optional<AttributeDefinition.Type> proposeType(List<@Nullable Object> sample, boolean isUntyped) {
        List<String> texts = sample.stream()
                .map(value -> Objects.toString(value, ""))
                .filter(text -> !isNull(text))
                .toList();
        boolean canBeNumbers = isUntyped || sample.stream().noneMatch(String.class::isInstance);
        if (texts.isEmpty()) {
            return Optional.empty();
        } else if (texts.stream().allMatch(DATE.asMatchPredicate())) {
            return Optional.of(AttributeDefinition.Type.DATE);
        } else if (canBeNumbers && texts.stream().allMatch(INTEGER.asMatchPredicate())) {
            return Optional.of(AttributeDefinition.Type.INTEGER);
        }
        boolean hasFractions = canBeNumbers
                && texts.stream().allMatch(DecimalNumbers::isNumber)
                && texts.stream().anyMatch(DecimalNumbers::isFraction);
        return hasFractions ? Optional.empty() : Optional.of(AttributeDefinition.Type.STRING);
    }

    /** Returns the scalar for a floating-point value: null for NaN, and an integer if it is certainly exact. */
    public static @Nullable Object convertFloat(double value) {
        if (Double.isNaN(value)) {
            return null;
        }
        return value == Math.rint(value) && Math.abs(value) < 0x1p53 ? (Object) (long) value : (Object) value;
    }

    /** Returns the scalar for the time that is {@code count} units after 1970-01-01: a date if it is midnight. */
    public static Object convertTime(long count, ChronoUnit unit) {
        try {
            Instant time = Instant.EPOCH.plus(count, unit);
            return time.equals(time.truncatedTo(ChronoUnit.DAYS))
                    ? LocalDate.ofInstant(time, ZoneOffset.UTC)
                    : time.toString();
        } catch (DateTimeException | ArithmeticException _) {
            return count + " " + unit + " after 1970-01-01";
        }
    }

    /** Completes "row N ..." for a value that {@link #addValue} has refused. */
    public static String describeRefusal(AttributeDefinition attribute, InvalidValueException refusal) {
        return "has a value in column '" + attribute.name() + "' that " + refusal.getMessage()
                + (attribute.type() == AttributeDefinition.Type.STRING
                        ? ""
                        : "; the import that adds the column can pass --attribute-column '" + attribute.name()
                                + ":string'");
    }

    private static boolean isNull(String text) {
        return text.isEmpty() || DecimalNumbers.isMissingValue(text);
    }
}
