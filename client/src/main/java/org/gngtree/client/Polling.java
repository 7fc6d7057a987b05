package org.gngtree.client;

import java.util.concurrent.TimeUnit;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** The wait between two polls of a change that the nodes must acknowledge. */
final class Polling {
    private Polling() {}

    /** {@code change} names the pending change in the error that an interrupt causes. */
    static void waitInterval(String change) {
        try {
            TimeUnit.SECONDS.sleep(1);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new ApiException(ErrorCode.UNAVAILABLE, "interrupted while " + change + " was pending", exception);
        }
    }
}
