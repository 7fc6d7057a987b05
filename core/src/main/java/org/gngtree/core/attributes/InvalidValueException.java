package org.gngtree.core.attributes;

import java.io.Serial;

/**
 * A column cannot hold a value. The message is a predicate, such as "has 2000 bytes; the limit is 1024", to which the
 * caller prepends the value's file, row and column.
 */
public final class InvalidValueException extends IllegalArgumentException {
    @Serial
    private static final long serialVersionUID = 1;

    public InvalidValueException(String predicate) {
        super(predicate);
    }
}
