package org.gngtree.cli;

import java.util.Map;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "schedule", description = "Rebuild datasets at recurring times.", synopsisSubcommandLabel = "COMMAND")
final class ScheduleCommands {
    private final Console console;

    ScheduleCommands(Console console) {
        this.console = console;
    }

    @Command(name = "set", description = "Create or replace the schedule of a dataset.")
    void setSchedule(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(
                            names = "--cron",
                            required = true,
                            paramLabel = "EXPRESSION",
                            description = "Five crontab fields, such as '0 2 * * *'.")
                    String cron,
            @Option(
                            names = "--time-zone",
                            paramLabel = "ZONE",
                            description = "An IANA name such as Europe/Berlin. Default: UTC.")
                    @Nullable
                    String timeZone,
            @Option(
                            names = "--overdue-after",
                            paramLabel = "SECONDS",
                            description = "How long after its due time an unfinished run is overdue. Default: 3600.")
                    @Nullable
                    Integer overdueAfterSeconds,
            @Mixin BuildOptions buildOptions,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            ScheduleRequest request =
                    new ScheduleRequest(cron, timeZone, buildOptions.createRequest(), overdueAfterSeconds);
            console.printResult(client.setSchedule(name, request, null));
        }
    }

    @Command(name = "status", description = "Show the schedule of a dataset and its last run.")
    void showSchedule(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.getSchedule(name));
        }
    }

    @Command(name = "list", description = "List the schedules.")
    void listSchedules(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(
                    Map.of("schedules", client.listSchedules()),
                    "dataset",
                    "cron",
                    "time_zone",
                    "next_due_time",
                    "failed",
                    "overdue",
                    "warning");
        }
    }

    @Command(name = "delete", description = "Delete the schedule of a dataset. Its queued builds still run.")
    void deleteSchedule(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            client.deleteSchedule(name, null);
            console.printResult(Map.of("deleted", name));
        }
    }
}
