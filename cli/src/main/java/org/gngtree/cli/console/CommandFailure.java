package org.gngtree.cli.console;

/** A command cannot complete, for the reason that the message explains to the user. */
public final class CommandFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public CommandFailure(String message) {
        super(message);
    }

    /** Prefixes the description of {@code cause} with {@code context}. */
    public CommandFailure(String context, Throwable cause) {
        super(context + ": " + ErrorMessages.describeFailure(cause), cause);
    }
}
