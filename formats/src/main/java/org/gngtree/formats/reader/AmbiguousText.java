package org.gngtree.formats.reader;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.api.AttributeScalars;
import org.gngtree.core.attributes.InvalidValueException;
import org.jspecify.annotations.Nullable;

/**
 * Text without a type that is either a string, or a writer's spelling of a null, a Boolean or an integer. A label or a string
 * attribute refuses it unless {@link ReadOptions#parsesValues} decides. The lists are closed: see journal/one-value-conversion.md.
 *
 * @param textOnlyReason why only the text can be stored, or null if {@code parsedValue} can be too
 */
public record AmbiguousText(
        String text, @Nullable String parsedValue, @Nullable String textOnlyReason) {
    private static final Set<String> NULLS = Set.of("NA", "NaN", "nan", "NULL", "null", "#N/A", "\\N");

    /** What NumPy's {@code astype(str)} makes of a missing value. */
    private static final Set<String> ARRAY_NULLS = Set.of("nan", "None", "<NA>", "NaT");

    private static final Set<String> BOOLEANS = Set.of("True", "False", "TRUE", "FALSE");
    private static final Pattern INTEGRAL_NUMBER = Pattern.compile("(0|-?[1-9]\\d*)[.,]0");

    private static final Pattern FIXED_DECIMALS = Pattern.compile("(0|-?[1-9]\\d*)([.,])00+");
    private static final Pattern GROUPED_THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}[.,]000");

    /** Without a decimal mark or a plus sign, as in {@code 1E5}, the text is an identifier. */
    private static final Pattern EXPONENT_NUMBER = Pattern.compile("-?\\d([.,]\\d{1,40}[eE]\\+?|[eE]\\+)\\d{1,3}");

    /** Returns the scalar for an unquoted cell, or for the value of a partition directory. */
    public static @Nullable Object parseCell(String text, ReadOptions options) {
        return parseText(text, NULLS, options);
    }

    /**
     * Like {@link #parseCell}, for delimited text, whose writer can give all floats a fixed number of decimals, as in {@code 1001.00}.
     * Such text is kept or refused, but never converted, so that other rows cannot change the stored value.
     *
     * @param hasFractions whether the column has a number that is not integral, and so holds amounts instead of identifiers
     */
    public static @Nullable Object parseField(
            String text, char decimalMark, boolean hasFractions, ReadOptions options) {
        Matcher parts = text.endsWith("00") ? FIXED_DECIMALS.matcher(text) : null;
        if (parts == null || !parts.matches()) {
            return parseCell(text, options);
        }
        boolean isGrouped = text.charAt(parts.start(2)) != decimalMark
                && GROUPED_THOUSANDS.matcher(text).matches();
        return isGrouped || hasFractions
                ? text
                : resolveTextOnly(
                        text, "which can be an integer with decimals, an amount or grouped thousands", options);
    }

    /** Returns the scalar for an element of a string array, which can hold nothing but text. */
    public static @Nullable Object parseElement(String text, ReadOptions options) {
        return parseText(text, ARRAY_NULLS, options);
    }

    private static @Nullable Object parseText(String text, Set<String> nullTexts, ReadOptions options) {
        if (nullTexts.contains(text)) {
            return resolveText(text, null, options);
        } else if (BOOLEANS.contains(text)) {
            return resolveText(text, text.toLowerCase(Locale.ROOT), options);
        } else if (EXPONENT_NUMBER.matcher(text).matches()) {
            return parseExponentNumber(text, options);
        }
        return text.endsWith("0") && INTEGRAL_NUMBER.matcher(text).matches()
                ? resolveInteger(text, text.substring(0, text.length() - 2), options)
                : text;
    }

    private static @Nullable Object resolveInteger(String text, String digits, ReadOptions options) {
        double number = Double.parseDouble(digits);
        // The conversion refuses such a float, unless its column is not stored.
        return Boolean.TRUE.equals(options.parsesValues()) && Math.abs(number) >= AttributeScalars.MIN_INEXACT_FLOAT
                ? (Object) number
                : resolveText(text, digits, options);
    }

    /** A negative scale means that the text omits digits, as a spreadsheet's {@code 1.23457E+11} does. */
    private static @Nullable Object parseExponentNumber(String text, ReadOptions options) {
        BigDecimal number = new BigDecimal(text.replace(',', '.'));
        if (number.scale() < 0 || Math.abs(number.doubleValue()) >= AttributeScalars.MIN_INEXACT_FLOAT) {
            return resolveTextOnly(
                    text, "a float that may have lost digits, since it omits some or is 2^53 or more", options);
        }
        return number.stripTrailingZeros().scale() > 0
                ? text
                : resolveText(text, number.toBigInteger().toString(), options);
    }

    InvalidValueException createRefusal() {
        if (textOnlyReason != null) {
            return new InvalidValueException("is '" + text + "', " + textOnlyReason
                    + "; write integers or strings, or pass --parse-values=false to store the text");
        }
        return new InvalidValueException("is '" + text + "', which has two readings; pass --parse-values=true to store "
                + (parsedValue == null ? "no value" : "'" + parsedValue + "'")
                + ", or --parse-values=false to store the text");
    }

    private static Object resolveTextOnly(String text, String reason, ReadOptions options) {
        return Boolean.FALSE.equals(options.parsesValues()) ? text : new AmbiguousText(text, null, reason);
    }

    private static @Nullable Object resolveText(String text, @Nullable String parsedValue, ReadOptions options) {
        Boolean parsesValues = options.parsesValues();
        if (parsesValues == null) {
            return new AmbiguousText(text, parsedValue, null);
        }
        return parsesValues ? parsedValue : text;
    }
}
