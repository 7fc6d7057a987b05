package org.gngtree.formats;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The numbers of a list that is printed as text in any notation, such as {@code (0.5, 1)}, <code>{0.5,1}</code> or
 * {@code tensor([[0.5, 1]])}, of at least three fractions without brackets, or of float32 values in Base64.
 *
 * @param length 0 for any other text
 */
record TextList(int length, boolean hasFractions) {
    static final TextList NONE = new TextList(0, false);
    private static final Pattern START = Pattern.compile("[\\w.]*+[\\[({]");
    private static final Pattern JOINED_FRACTIONS =
            Pattern.compile("(-?\\d++\\.\\d++([eE][-+]?\\d++)?([\\s,]++|$)){3}");
    private static final Pattern SEPARATOR = Pattern.compile("np\\.\\w+|[\\s,\\[\\](){}]");

    /** At least 16 values, which random bytes put within {@link #MAX_EXPONENT} with a probability below 1e-9. */
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]{86,}+={0,2}");

    private static final int MAX_EXPONENT = 32;
    private static final int MIN_DISTINCT_VALUE_COUNT = 14;
    private static final int MAX_DECODED_CHARACTER_COUNT = 256;

    static TextList parseText(String paddedText) {
        String text = paddedText.strip();
        boolean isBracketed = !text.isEmpty()
                && "])}".indexOf(text.charAt(text.length() - 1)) >= 0
                && START.matcher(text).lookingAt();
        if (!isBracketed && !JOINED_FRACTIONS.matcher(text).lookingAt()) {
            return parseBase64(text);
        }
        List<String> tokens =
                SEPARATOR.splitAsStream(text).filter(token -> !token.isEmpty()).toList();
        List<String> numbers = tokens.stream().filter(DecimalNumbers::isNumber).toList();
        return numbers.size() > 1 && 2 * numbers.size() > tokens.size()
                ? new TextList(numbers.size(), numbers.stream().anyMatch(number -> number.contains(".")))
                : NONE;
    }

    /** The values are little-endian. Encoded ASCII text has no negative one, and periodic text has few distinct ones. */
    private static TextList parseBase64(String text) {
        if (text.length() % 4 != 0 || !BASE64.matcher(text).matches()) {
            return NONE;
        }
        String prefix = text.substring(0, Math.min(text.length(), MAX_DECODED_CHARACTER_COUNT));
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(prefix)).order(ByteOrder.LITTLE_ENDIAN);
        Set<Float> values = new HashSet<>();
        while (bytes.remaining() >= Float.BYTES) {
            float value = bytes.getFloat();
            if (value != 0 && Math.abs(Math.getExponent(value)) > MAX_EXPONENT) {
                return NONE;
            }
            values.add(value);
        }
        return values.size() >= MIN_DISTINCT_VALUE_COUNT && Collections.min(values) < 0
                ? new TextList(text.length() / 4 * 3 / Float.BYTES, true)
                : NONE;
    }
}
