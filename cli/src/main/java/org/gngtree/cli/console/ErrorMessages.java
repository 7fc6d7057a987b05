package org.gngtree.cli.console;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import org.gngtree.api.ApiException;

/** Converts a failure to the one line that a user sees. */
public final class ErrorMessages {
    private ErrorMessages() {}

    public static String describeFailure(Throwable failure) {
        String message = switch (failure) {
            case UncheckedIOException wrapper when wrapper.getCause() != null -> describeFailure(wrapper.getCause());
            case CompletionException wrapper when wrapper.getCause() != null -> describeFailure(wrapper.getCause());
            case FileSystemException exception
            when exception.getReason() == null -> exception.getMessage() + ": " + describeReason(exception);

            case ApiException _, CommandFailure _, IOException _, IllegalArgumentException _
            when failure.getMessage() != null -> String.valueOf(failure.getMessage());
            case InterruptedException _ -> "interrupted";
            case OutOfMemoryError _ ->
                "out of memory; raise the limit with GNGTREE_JAVA_OPTIONS=-Xmx<size> (" + failure.getMessage() + ")";
            default -> "internal error: " + failure + " (--stack-trace shows where)";
        };
        return message.replaceAll("\\s*\\R\\s*", " ").replaceAll("\\p{Cntrl}", "?");
    }

    /** These exceptions carry their reason in their class, and only the path in their message. */
    private static String describeReason(FileSystemException exception) {
        return switch (exception) {
            case NoSuchFileException _ -> "no such file or directory";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "already exists";
            case NotDirectoryException _ -> "not a directory";
            default -> exception.getClass().getSimpleName();
        };
    }
}
