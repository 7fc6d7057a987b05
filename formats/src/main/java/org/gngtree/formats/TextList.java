package org.gngtree.formats;

import java.util.List;
import java.util.regex.Pattern;

/**
 * The numbers of a list that is printed as text in any notation, such as {@code (0.5, 1)}, <code>{0.5,1}</code> or
 * {@code tensor([[0.5, 1]])}.
 *
 * @param length 0 for any other text
 */
record TextList(int length, boolean hasFractions) {
    private static final TextList NONE = new TextList(0, false);
    private static final Pattern START = Pattern.compile("[\\w.]*+[\\[({]");
    private static final Pattern SEPARATOR = Pattern.compile("np\\.\\w+|[\\s,\\[\\](){}]");

    static TextList parseText(String text) {
        if (text.isEmpty()
                || "])}".indexOf(text.charAt(text.length() - 1)) < 0
                || !START.matcher(text).lookingAt()) {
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
