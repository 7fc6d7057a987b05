package org.gngtree.api;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The one conversion of Java values to labels and attributes, which the client and all file readers share. A refusal is an {@link
 * IllegalArgumentException} whose message completes "the value ...". See journal/one-value-conversion.md.
 */
public final class AttributeScalars {
    /** A float of this magnitude can stand for several integers. */
    public static final double MIN_INEXACT_FLOAT = 0x1p53;

    private static final double MIN_INEXACT_FLOAT32 = 0x1p24;

    /** pandas writes an integer column with nulls as floats. Leading zeros mark an identifier, which must keep them. */
    private static final Pattern INTEGER = Pattern.compile("(0|-?[1-9]\\d*)(\\.0)?");

    private static final int MAX_QUOTED_LENGTH = 40;

    private AttributeScalars() {}

    /** Returns null, or the {@link String}, {@link Long} or {@link LocalDate} that a column of {@code type} stores. */
    public static @Nullable Object convertValue(AttributeDefinition.Type type, @Nullable Object value) {
        Object scalar = type == AttributeDefinition.Type.STRING ? normalizeStringValue(value) : normalizeValue(value);
        if (scalar == null) {
            return null;
        }
        return switch (type) {
            case STRING -> formatText(scalar);
            case INTEGER -> scalar instanceof Long ? scalar : (Object) parseInteger(scalar.toString());
            case DATE -> scalar instanceof LocalDate ? scalar : parseDate(scalar);
        };
    }

    /**
     * Applies the rules for a value whose column type is unknown. NaN is null, an integral number is an integer, a Boolean is its text,
     * and a timestamp at midnight in its own zone is that date. A fraction and any other timestamp keep their values.
     */
    public static @Nullable Object normalizeValue(@Nullable Object value) {
        if (value == null || value instanceof String || value instanceof Long || value instanceof LocalDate) {
            return value;
        } else if (value instanceof Number number) {
            return normalizeNumber(number);
        } else if (value instanceof Boolean
                || value instanceof CharSequence
                || value instanceof Character
                || value instanceof UUID) {
            return value.toString();
        } else if (value instanceof Enum) {
            // The snake case that release 0.5.0 has stored differs from the text of files, and merges some constants.
            throw createRefusal(
                    value,
                    "an enum constant, whose text is ambiguous; pass its name(), or '"
                            + ApiJson.MAPPER.convertValue(value, String.class)
                            + "' for rows that the client of release 0.5.0 has stored");
        } else if (value instanceof LocalDateTime time) {
            return time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : time;
        } else if (value instanceof OffsetDateTime time) {
            return time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : time;
        } else if (value instanceof ZonedDateTime time) {
            return normalizeValue(time.toOffsetDateTime());
        } else if (value instanceof Instant time) {
            return normalizeValue(time.atOffset(ZoneOffset.UTC));
        }
        throw createRefusal(
                value,
                "a " + value.getClass().getName() + "; expected a string, a number, a Boolean or a java.time date");
    }

    /**
     * Like {@link #normalizeValue}, for a client's value that may belong to a string column. An {@link Instant} becomes its text, which a date
     * column refuses. Other timestamps are refused, because the client of release 0.5.0 has stored another text for them than files give.
     */
    public static @Nullable Object encodeValue(@Nullable Object value) {
        if (value instanceof LocalDateTime || value instanceof OffsetDateTime || value instanceof ZonedDateTime) {
            throw createRefusal(
                    value,
                    "a " + value.getClass().getSimpleName()
                            + ", whose text is ambiguous; pass an Instant, a LocalDate or a string");
        }
        return normalizeStringValue(value);
    }

    public static boolean hasIntegerForm(String text) {
        return INTEGER.matcher(text).matches();
    }

    static IllegalArgumentException createRefusal(Object value, String problem) {
        String text = value.toString();
        return new IllegalArgumentException("is '"
                + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "', "
                + problem);
    }

    private static @Nullable Object normalizeNumber(Number number) {
        if (number instanceof BigInteger integer) {
            return integer.bitLength() < Long.SIZE ? (Object) integer.longValue() : integer;
        } else if (number instanceof BigDecimal decimal) {
            return decimal.stripTrailingZeros().scale() > 0 ? decimal : normalizeNumber(decimal.toBigInteger());
        }
        double value = number.doubleValue();
        if (number instanceof Float && Math.abs(value) >= MIN_INEXACT_FLOAT32) {
            throw createRefusal(
                    number, "a float32 of 2^24 or more, which may have lost digits; write integers or strings");
        }
        checkExactFloat(number, value);
        if (Double.isNaN(value)) {
            return null;
        }
        return value == Math.rint(value) ? (Object) (long) value : number;
    }

    private static void checkExactFloat(Object original, double value) {
        if (Math.abs(value) >= MIN_INEXACT_FLOAT) {
            throw createRefusal(
                    original, "a float of 2^53 or more, which may have lost digits; write integers or strings");
        }
    }

    /** A timestamp with a zone is written in UTC, also at midnight, so that the texts sort by time. */
    private static @Nullable Object normalizeStringValue(@Nullable Object value) {
        return value instanceof TemporalAccessor time && time.isSupported(ChronoField.INSTANT_SECONDS)
                ? Instant.from(time).toString()
                : normalizeValue(value);
    }

    /** A timestamp without a zone is written as one in UTC, like those that release 0.5.0 has stored from files. */
    private static String formatText(Object scalar) {
        return scalar instanceof LocalDateTime time
                ? time.toInstant(ZoneOffset.UTC).toString()
                : scalar.toString();
    }

    private static long parseInteger(String text) {
        Matcher parts = INTEGER.matcher(text);
        try {
            long integer = Long.parseLong(parts.matches() ? parts.group(1) : "");
            if (parts.group(2) != null) {
                checkExactFloat(text, (double) integer);
            }
            return integer;
        } catch (NumberFormatException exception) {
            throw createRefusal(text, "expected a 64-bit integer without leading zeros");
        }
    }

    private static LocalDate parseDate(Object scalar) {
        if (scalar instanceof LocalDateTime || scalar instanceof OffsetDateTime) {
            throw DateTexts.createRefusal(scalar, DateTexts.TIME_PROBLEM);
        }
        return DateTexts.parseDate(scalar.toString());
    }
}
