package org.gngtree.core.attributes;

import java.util.List;

/** The type of a column's values. Every type also admits null. */
public enum AttributeType {
    /** Unicode text of at most {@link AttributeColumn#MAX_STRING_BYTES} in UTF-8. */
    STRING,
    /** A signed 64-bit integer. */
    INTEGER,
    /** A calendar date of the years 1 to 9999, stored as days since 1970-01-01. */
    DATE;

    /** The stored code of a type is its index. */
    private static final List<AttributeType> CODED_TYPES = List.of(STRING, INTEGER, DATE);

    public static AttributeType fromCode(byte code) {
        return CODED_TYPES.get(code);
    }

    /** Returns the code that files and messages store. */
    public byte toCode() {
        return (byte) CODED_TYPES.indexOf(this);
    }

    /** Returns what an error message expects instead of an invalid value. */
    public String formatDescription() {
        return switch (this) {
            case STRING -> "a string";
            case INTEGER -> "a 64-bit integer";
            case DATE -> "a date of the form YYYY-MM-DD";
        };
    }
}
