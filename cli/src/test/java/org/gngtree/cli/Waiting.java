package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.Callable;

/** Polls a condition for up to two minutes. */
final class Waiting {
    private Waiting() {}

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plusSeconds(120);
        while (!condition.call()) {
            assertThat(Instant.now()).as("the time at which " + description).isBefore(deadline);
            Thread.sleep(200);
        }
    }
}
