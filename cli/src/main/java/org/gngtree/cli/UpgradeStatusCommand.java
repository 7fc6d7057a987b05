package org.gngtree.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.gngtree.api.UpgradeStatus;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade-status",
        description = "Show the feature level, the release of each node, and which zones and nodes can be stopped.")
@SuppressWarnings("NullAway.Init") // Picocli sets the mixin.
final class UpgradeStatusCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Console console;

    @Mixin
    ConnectionOptions connection;

    @Option(
            names = "--wait",
            arity = "0..1",
            fallbackValue = "",
            paramLabel = "NAME",
            description = "Wait until this zone or node can be stopped or, without a name, until all nodes are ready.")
    @Nullable
    String awaitedName;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 600;

    UpgradeStatusCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws InterruptedException {
        long deadlineNanos =
                System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
        try (GngTreeClient client = connection.createClient()) {
            String printedObstacle = "";
            while (true) {
                UpgradeStatus status = client.getUpgradeStatus();
                Optional<String> obstacle =
                        Optional.ofNullable(awaitedName).flatMap(name -> findObstacle(status, name));
                if (obstacle.isEmpty()) {
                    console.printResult(status);
                    return CommandLine.ExitCode.OK;
                }
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new CommandFailure("timeout after %d s: %s".formatted(timeoutSeconds, obstacle.get()));
                }
                if (!obstacle.get().equals(printedObstacle)) {
                    printedObstacle = obstacle.get();
                    console.printMessage("waiting: " + printedObstacle);
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    static Optional<String> findObstacle(UpgradeStatus status, String name) {
        for (UpgradeStatus.Zone zone : status.zones()) {
            if (zone.name().equals(name)) {
                return zone.canStop() ? Optional.empty() : Optional.of(String.join("; ", zone.obstacles()));
            }
        }
        List<String> unreadyNames = status.nodes().stream()
                .filter(node -> !node.ready() && !node.name().equals(name))
                .map(UpgradeStatus.Node::name)
                .toList();
        Optional<UpgradeStatus.Node> awaitedNode =
                status.nodes().stream().filter(node -> node.name().equals(name)).findFirst();
        if (awaitedNode.isEmpty() && !name.isEmpty()) {
            throw new CommandFailure("--wait is '%s', which names no node and none of the zones %s"
                    .formatted(
                            name,
                            status.zones().stream()
                                    .map(UpgradeStatus.Zone::name)
                                    .toList()));
        }
        if (!unreadyNames.isEmpty()) {
            return Optional.of("not ready: " + String.join(" ", unreadyNames));
        }
        return awaitedNode
                .filter(node -> !node.canStop())
                .map(_ -> name + " has the only confirmed replica of a file, or the majority of the voters needs it");
    }
}
