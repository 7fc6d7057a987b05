package org.gngtree.cli;

import java.net.http.HttpClient;
import java.util.List;
import java.util.Set;
import org.gngtree.api.ApiJson;
import org.gngtree.api.DatasetStatus;

/**
 * Loads the classes of the HTTP client and of the JSON mapper on other threads, while the main thread parses the arguments. The three take
 * about equally long, and make up most of a short command. See journal/command-line.md.
 */
final class ClientPreloader {
    /** The commands of an enrolment, a deletion and a search. */
    private static final Set<String> COMMANDS = Set.of("dataset", "query", "candidates");

    private ClientPreloader() {}

    static void startLoading(String[] arguments) {
        if (arguments.length > 0 && COMMANDS.contains(arguments[0])) {
            List.<Runnable>of(
                            () -> HttpClient.newHttpClient().shutdownNow(),
                            () -> ApiJson.MAPPER.readerFor(DatasetStatus.class))
                    .forEach(task -> Thread.ofPlatform()
                            .daemon()
                            // The command repeats the work, and reports a failure itself.
                            .uncaughtExceptionHandler((_, _) -> {})
                            .start(task));
        }
    }
}
