package org.gngtree.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Converts the arguments that name a local file or directory. */
final class PathArguments {
    private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+://");

    private PathArguments() {}

    /** Like {@link #parsePath}, with the exception whose message picocli prints without a class name. */
    static Path convertArgument(String text) {
        try {
            return parsePath(text);
        } catch (IllegalArgumentException exception) {
            TypeConversionException refusal = new TypeConversionException(exception.getMessage());
            refusal.initCause(exception);
            throw refusal;
        }
    }

    /** Refuses a URL, since {@code s3a://bucket} is also a valid relative path, below a directory {@code s3a:}. */
    static Path parsePath(String text) {
        if (URL.matcher(text).lookingAt()) {
            throw new IllegalArgumentException(
                    text + " is a URL; expected a local path, or an s3:// location where the help offers one");
        }
        return Path.of(text);
    }
}
