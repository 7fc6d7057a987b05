package org.gngtree.cli.console;

import org.gngtree.api.Deletion;

/** The messages of the commands that delete, correct or replace rows. */
public final class EditMessages {
    private EditMessages() {}

    /** Explains the wait for the edits up to {@code revision}, if {@code state} is pending. */
    public static void announceWait(Console console, Deletion.State state, long revision) {
        if (state == Deletion.State.PENDING) {
            console.printMessage(
                    "revision " + revision
                            + " is durable; waiting until every node has applied it or lost its read lease, which takes about 2 minutes");
        }
    }
}
