package org.gngtree.cluster.runtime;

import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Validation of request parameters. Every failure is an {@link ErrorCode#INVALID_REQUEST}. */
public final class Arguments {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    private Arguments() {}

    /** Checks the {@code name} of a {@code resource}, such as a dataset. */
    public static void checkName(String resource, @Nullable String name) {
        if (name == null || !NAME.matcher(name).matches()) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "a " + resource
                            + " name has 1 to 128 letters, digits, '.', '_' or '-', and starts with a letter or digit");
        }
    }

    /** Checks that {@code min <= value <= max}. */
    public static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, name + " must be " + min + " to " + max + ", got " + value);
        }
    }

    /** Returns {@code value} unless it is null. */
    public static <T> T checkPresent(String name, @Nullable T value) {
        if (value == null) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "field '" + name + "' is required");
        }
        return value;
    }

    /** Runs {@code constructor}, which reports bad input as {@link IllegalArgumentException}. */
    public static <T> T translateErrors(Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (IllegalArgumentException error) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()));
        }
    }
}
