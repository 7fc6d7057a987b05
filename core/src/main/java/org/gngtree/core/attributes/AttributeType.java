package org.gngtree.core.attributes;

/** The type of a column's values. Every type also admits null. */
public enum AttributeType {
    /** Unicode text of at most {@link AttributeColumn#MAX_STRING_BYTES} in UTF-8. */
    STRING,
    /** A signed 64-bit integer. */
    INTEGER,
    /** A calendar date of the years 1 to 9999, stored as days since 1970-01-01. */
    DATE
}
