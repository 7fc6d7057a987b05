package org.gngtree.formats.reader;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.gngtree.api.AttributeScalars;
import org.gngtree.core.attributes.InvalidValueException;
import org.jspecify.annotations.Nullable;

/**
 * Text without a type that is either a string, or a writer's spelling of a null, a Boolean or an integer. A label or a string
 * attribute refuses it unless {@link ReadOptions#parsesValues} decides. The lists are closed: see journal/one-value-conversion.md.
 */
public record AmbiguousText(String text, @Nullable String parsedValue) {
    private static final Set<String> NULLS = Set.of("NA", "NaN", "nan", "NULL", "null", "#N/A");

    /** What NumPy's {@code astype(str)} makes of a missing value. */
    private static final Set<String> ARRAY_NULLS = Set.of("nan", "None", "<NA>", "NaT");

    private static final Set<String> BOOLEANS = Set.of("True", "False", "TRUE", "FALSE");
    private static final Pattern INTEGRAL_NUMBER = Pattern.compile("(0|-?[1-9]\\d*)[.,]0");

    /** Returns the scalar for an unquoted cell, or for the value of a partition directory. */
    public static @Nullable Object parseCell(String text, ReadOptions options) {
        return parseText(text, NULLS, options);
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
        }
        if (!text.endsWith("0") || !INTEGRAL_NUMBER.matcher(text).matches()) {
            return text;
        }
        String digits = text.substring(0, text.length() - 2);
        double number = Double.parseDouble(digits);
        // The conversion refuses such a float, unless its column is not stored.
        return Boolean.TRUE.equals(options.parsesValues()) && Math.abs(number) >= AttributeScalars.MIN_INEXACT_FLOAT
                ? (Object) number
                : resolveText(text, digits, options);
    }

    InvalidValueException createRefusal() {
        return new InvalidValueException("is '" + text + "', which has two readings; pass --parse-values=true to store "
                + (parsedValue == null ? "no value" : "'" + parsedValue + "'")
                + ", or --parse-values=false to store the text");
    }

    private static @Nullable Object resolveText(String text, @Nullable String parsedValue, ReadOptions options) {
        Boolean parsesValues = options.parsesValues();
        if (parsesValues == null) {
            return new AmbiguousText(text, parsedValue);
        }
        return parsesValues ? parsedValue : text;
    }
}
