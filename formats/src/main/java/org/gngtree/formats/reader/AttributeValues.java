package org.gngtree.formats.reader;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.AttributeScalars;
import org.gngtree.api.DateTexts;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.InvalidValueException;
import org.jspecify.annotations.Nullable;

/**
 * Passes the scalars of all formats through {@link AttributeScalars}, and proposes their type. A scalar is a value that that class
 * accepts, or an {@link AmbiguousText}. Each refusal is an {@link InvalidValueException}.
 */
public final class AttributeValues {
    private AttributeValues() {}

    public static void addValue(ColumnBuilder column, @Nullable Object value) {
        if (column.getType() == AttributeType.STRING) {
            column.addValue(convertText(value));
            return;
        }
        Object scalar = value instanceof AmbiguousText ambiguous ? ambiguous.text() : value;
        AttributeDefinition.Type type = column.getType() == AttributeType.INTEGER
                ? AttributeDefinition.Type.INTEGER
                : AttributeDefinition.Type.DATE;
        column.addValue(
                scalar instanceof String text && isNull(text)
                        ? null
                        : translateRefusal(() -> AttributeScalars.convertValue(type, scalar)));
    }

    /** Returns the label or the string attribute for {@code value}. */
    public static @Nullable String convertText(@Nullable Object value) {
        if (value instanceof AmbiguousText ambiguous) {
            throw ambiguous.createRefusal();
        }
        return (String) translateRefusal(() -> AttributeScalars.convertValue(AttributeDefinition.Type.STRING, value));
    }

    /** Returns {@code value} as an element of the sample of {@link #proposeType}. Refuses long texts before they fill the heap. */
    public static @Nullable Object convertSample(@Nullable Object value) {
        Object scalar = value instanceof AmbiguousText ambiguous
                ? ambiguous.text()
                : translateRefusal(() -> AttributeScalars.normalizeValue(value));
        new ColumnBuilder(AttributeType.STRING).addValue(convertText(scalar));
        return scalar;
    }

    /**
     * Returns the type of a column with the values {@code sample}, or nothing if it has only nulls, or numbers with a fraction.
     * If all values with a digit have the form of a date, it is a date column, which then refuses a value that is not one day.
     *
     * @param isUntyped whether the format writes numbers and strings alike
     */
    public static Optional<AttributeDefinition.Type> proposeType(List<@Nullable Object> sample, boolean isUntyped) {
        List<String> texts = sample.stream()
                .map(value -> Objects.toString(value, ""))
                .filter(text -> !isNull(text))
                .toList();
        List<String> textsWithDigits = texts.stream()
                .filter(text -> text.chars().anyMatch(Character::isDigit))
                .toList();
        boolean canBeNumbers = isUntyped || sample.stream().noneMatch(String.class::isInstance);
        if (texts.isEmpty()) {
            return Optional.empty();
        } else if (!textsWithDigits.isEmpty() && textsWithDigits.stream().allMatch(DateTexts::hasDateForm)) {
            return Optional.of(AttributeDefinition.Type.DATE);
        } else if (canBeNumbers && texts.stream().allMatch(AttributeScalars::hasIntegerForm)) {
            return Optional.of(AttributeDefinition.Type.INTEGER);
        }
        boolean hasFractions = canBeNumbers
                && texts.stream().allMatch(DecimalNumbers::isNumber)
                && texts.stream().anyMatch(DecimalNumbers::isFraction);
        return hasFractions ? Optional.empty() : Optional.of(AttributeDefinition.Type.STRING);
    }

    /** Returns the scalar for the time that is {@code count} units after 1970-01-01. {@code zone} is null for a local time. */
    public static Object convertTime(long count, ChronoUnit unit, @Nullable ZoneId zone) {
        try {
            return convertTime(Instant.EPOCH.plus(count, unit), zone);
        } catch (DateTimeException | ArithmeticException _) {
            return count + " " + unit + " after 1970-01-01";
        }
    }

    public static Object convertTime(Instant time, @Nullable ZoneId zone) {
        return zone == null ? LocalDateTime.ofInstant(time, ZoneOffset.UTC) : time.atZone(zone);
    }

    /** Completes "row N ..." for a value that {@link #addValue} has refused. */
    public static String describeRefusal(AttributeDefinition attribute, InvalidValueException refusal) {
        return describeRefusal(attribute.name(), refusal)
                + (attribute.type() == AttributeDefinition.Type.STRING
                        ? ""
                        : "; the import that adds the column can pass --attribute-column '" + attribute.name()
                                + ":string'");
    }

    /** Completes "row N ..." for a value that {@link #convertText} has refused. */
    public static String describeRefusal(String columnName, InvalidValueException refusal) {
        return "has a value in column '" + columnName + "' that " + refusal.getMessage();
    }

    private static @Nullable Object translateRefusal(Supplier<@Nullable Object> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException refusal) {
            throw new InvalidValueException(String.valueOf(refusal.getMessage()));
        }
    }

    private static boolean isNull(String text) {
        return text.isEmpty() || DecimalNumbers.isMissingValue(text);
    }
}
