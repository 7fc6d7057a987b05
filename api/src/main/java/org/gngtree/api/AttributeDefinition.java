package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/** A column whose value, or null, is stored with each row and does not affect the tree. */
public record AttributeDefinition(
        @JsonProperty(required = true) String name,
        @JsonProperty(required = true) Type type) {
    /** The type of the values. */
    public enum Type {
        STRING,
        /** A signed 64-bit integer. */
        INTEGER,
        /** A calendar date without a time zone, written as {@code 2020-01-31}. */
        DATE
    }

    @Override
    public String toString() {
        return name + " (" + type.name().toLowerCase(Locale.ROOT) + ")";
    }
}
