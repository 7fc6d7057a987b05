package org.gngtree.formats.reader;

import java.util.regex.Pattern;
import tools.jackson.core.io.NumberInput;

/** Parses the numbers of text formats. */
public final class DecimalNumbers {
    private static final Pattern NUMBER = Pattern.compile("[-+\u2212]?(\\d[\\d.,]*|[.,]\\d+)([eE][-+\u2212]?\\d+)?");
    /** Has spaces or apostrophes between the thousands. */
    private static final Pattern GROUPED_NUMBER =
            Pattern.compile("[-+\u2212]?[1-9]\\d{0,2}([ \u00a0\u2009\u202f'\u2019]\\d{3})++([.,]\\d+)?");

    /** Excludes {@code Na}, which is the header of a sodium column. */
    private static final Pattern MISSING_VALUE =
            Pattern.compile("(?i)[-+]?(nan|inf|infinity)|(?-i:NA|na|\\\\N)|n/a|null|none|#[a-z/0]+[!?]|#n/a|#nv");

    /** Excludes the units {@code [-]} and {@code [1/s]}. */
    private static final Pattern LIST = Pattern.compile("\\[(?!\\s*(-\\s*]|1\\s*/))\\s*([-+.\\d]|np\\.)[^\\[\\]]*]");

    private static final Pattern LIST_SEPARATOR = Pattern.compile("\\s*,\\s*|\\s+");
    private static final Pattern NUMPY_SCALAR = Pattern.compile("np\\.\\w+\\(([^()]*)\\)");

    private DecimalNumbers() {}

    /** Returns whether {@code text} is a number in any notation, a list of numbers, or the marker of a missing one. */
    public static boolean isValue(String text) {
        return isNumber(text) || isGroupedNumber(text) || isList(text) || isMissingValue(text);
    }

    public static boolean isMissingValue(String text) {
        return MISSING_VALUE.matcher(text).matches();
    }

    public static boolean isList(String text) {
        return text.startsWith("[") && LIST.matcher(text).matches();
    }

    /** Returns the elements of a bracketed list, as JSON, Python and NumPy print it. */
    public static String[] splitList(String text) {
        String elements = text.substring(1, text.length() - 1).strip();
        return LIST_SEPARATOR.split(
                elements.endsWith(")") ? NUMPY_SCALAR.matcher(elements).replaceAll("$1") : elements, -1);
    }

    public static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    public static boolean isFraction(String text) {
        return isNumber(text) && countFractionCharacters(text) > 0;
    }

    /** Such a number is never parsed, but shows that its line is a row. */
    public static boolean isGroupedNumber(String text) {
        return GROUPED_NUMBER.matcher(text).matches();
    }

    /** Returns the number of characters after the decimal mark of {@code number}, including those of an exponent. */
    public static int countFractionCharacters(String number) {
        int markIndex = Math.max(number.lastIndexOf('.'), number.lastIndexOf(','));
        return markIndex < 0 ? 0 : number.length() - markIndex - 1;
    }

    /** Returns the value of a plain or scientific decimal number, or NaN for any other text. */
    public static double parseNumber(String text, char decimalMark) {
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
    public static String quoteText(String text) {
        return "'" + abbreviateText(text) + "'";
    }

    static String abbreviateText(String text) {
        return text.length() > 40 ? text.substring(0, 40) + "..." : text;
    }
}
