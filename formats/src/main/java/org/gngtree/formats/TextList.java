package org.gngtree.formats;

import java.util.List;
import java.util.regex.Pattern;

/**
 * The numbers of a list that is printed as text in any notation, such as {@code (0.5, 1)}, <code>{0.5,1}</code> or
 * {@code tensor([[0.5, 1]])}, or of at least three fractions without brackets.
 *
 * @param length 0 for any other text
 */
record TextList(int length, boolean hasFractions) {
    static final TextList NONE = new TextList(0, false);
    private static final Pattern START = Pattern.compile("[\\w.]*+[\\[({]");
    private static final Pattern JOINED_FRACTIONS =
            Pattern.compile("(-?\\d++\\.\\d++([eE][-+]?\\d++)?([\\s,]++|$)){3}");
    private static final Pattern SEPARATOR = Pattern.compile("np\\.\\w+|[\\s,\\[\\](){}]");

    static TextList parseText(String paddedText) {
        String text = paddedText.strip();
        boolean isBracketed = !text.isEmpty()
                && "])}".indexOf(text.charAt(text.length() - 1)) >= 0
                && START.matcher(text).lookingAt();
        if (!isBracketed && !JOINED_FRACTIONS.matcher(text).lookingAt()) {
            return NONE;
        }
        List<String> tokens =
                SEPARATOR.splitAsStream(text).filter(token -> !token.isEmpty()).toList();
        List<String> numbers = tokens.stream().filter(DecimalNumbers::isNumber).toList();
        return numbers.size() > 1 && 2 * numbers.size() > tokens.size()
                ? new TextList(numbers.size(), numbers.stream().anyMatch(number -> number.contains(".")))
                : NONE;
    }
}
