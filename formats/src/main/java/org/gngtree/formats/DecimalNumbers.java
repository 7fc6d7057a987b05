package org.gngtree.formats;

import java.util.regex.Pattern;
import tools.jackson.core.io.NumberInput;

/** Parses the numbers of text formats. */
final class DecimalNumbers {
    private static final Pattern NUMBER = Pattern.compile("[-+\u2212]?(\\d[\\d.,]*|[.,]\\d+)([eE][-+\u2212]?\\d+)?");
    /** Has spaces or apostrophes between the thousands. */
    private static final Pattern GROUPED_NUMBER =
            Pattern.compile("[-+\u2212]?[1-9]\\d{0,2}([ \u2009\u202f'\u2019]\\d{3})++([.,]\\d+)?");

    /** Excludes {@code Na}, which is the header of a sodium column. */
    private static final Pattern MISSING_VALUE =
            Pattern.compile("(?i)[-+]?(nan|inf|infinity)|(?-i:NA|na)|n/a|null|none|#[a-z/0]+[!?]|#n/a|#nv");

    /** Excludes the units {@code [-]} and {@code [1/s]}. */
    private static final Pattern LIST = Pattern.compile("\\[(?!\\s*(-\\s*]|1\\s*/))\\s*([-+.\\d]|np\\.)[^\\[\\]]*]");

    /** These stand for a missing value too, but can also be part of a title, a header or a row of units. */
    private static final Pattern PLACEHOLDER = Pattern.compile(
            "(?is)|[-?.\u2013\u2014]|--|\\\\N|<NA>|missing|nil|undefined|\\[\\s*(-\\s*|(nan|inf|infinity|none|null|na)\\b.*)?]");

    private static final Pattern LIST_SEPARATOR = Pattern.compile("\\s*,\\s*|\\s+");
    private static final Pattern NUMPY_SCALAR = Pattern.compile("np\\.\\w+\\(([^()]*)\\)");

    private DecimalNumbers() {}

    /** Returns whether {@code text} is a number in any notation, a list of numbers, or the marker of a missing one. */
    static boolean isValue(String text) {
        return isNumber(text)
                || isGroupedNumber(text)
                || isList(text)
                || MISSING_VALUE.matcher(text).matches();
    }

    static boolean isPlaceholder(String text) {
        return PLACEHOLDER.matcher(text).matches();
    }

    static boolean isList(String text) {
        return text.startsWith("[") && LIST.matcher(text).matches();
    }

    /** Returns the elements of a bracketed list, as JSON, Python and NumPy print it. */
    static String[] splitList(String text) {
        String elements = text.substring(1, text.length() - 1).strip();
        return LIST_SEPARATOR.split(
                elements.endsWith(")") ? NUMPY_SCALAR.matcher(elements).replaceAll("$1") : elements, -1);
    }

    static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    static boolean isFraction(String text) {
        return isNumber(text) && countFractionCharacters(text) > 0;
    }

    /** Such a number is never parsed, but shows that its line is a row. */
    static boolean isGroupedNumber(String text) {
        return GROUPED_NUMBER.matcher(text).matches();
    }

    /** Returns the number of characters after the decimal mark of {@code number}, including those of an exponent. */
    static int countFractionCharacters(String number) {
        int markIndex = Math.max(number.lastIndexOf('.'), number.lastIndexOf(','));
        return markIndex < 0 ? 0 : number.length() - markIndex - 1;
    }

    /** Returns the value of a plain or scientific decimal number, or NaN for any other text. */
    static double parseNumber(String text, char decimalMark) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if ((character < '0' || character > '9')
                    && character != decimalMark
                    && "-+eE\u2212".indexOf(character) < 0) {
                return Double.NaN;
            }
        }
        try {
            return NumberInput.parseDouble(text.replace(',', '.').replace('\u2212', '-'), /* useFastParser= */ true);
        } catch (NumberFormatException exception) {
            return Double.NaN;
        }
    }

    /** Returns {@code text} in quotes for an error message, abbreviated if it is long. */
    static String quoteText(String text) {
        return "'" + (text.length() > 40 ? text.substring(0, 40) + "..." : text) + "'";
    }
}
