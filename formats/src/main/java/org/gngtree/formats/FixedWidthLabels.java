package org.gngtree.formats;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;

/** Converts the elements of NumPy and HDF5 arrays to labels. Each method consumes the rest of its buffer. */
final class FixedWidthLabels {
    private FixedWidthLabels() {}

    static String formatInteger(ByteBuffer element, ByteOrder byteOrder, boolean isSigned) {
        byte[] bytes = new byte[element.remaining()];
        for (int index = 0; index < bytes.length; index++) {
            bytes[byteOrder.equals(ByteOrder.BIG_ENDIAN) ? index : bytes.length - 1 - index] = element.get();
        }
        return (isSigned ? new BigInteger(bytes) : new BigInteger(1, bytes)).toString();
    }

    /** Removes the null characters with which a string is padded. */
    static String decodeString(ByteBuffer element, Charset charset) throws CharacterCodingException {
        String text = charset.newDecoder().decode(element).toString();
        int length = text.length();
        while (length > 0 && text.charAt(length - 1) == 0) {
            length--;
        }
        return text.substring(0, length);
    }
}
