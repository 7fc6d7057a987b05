package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.gngtree.api.NodeRole;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.NodeAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Create the configuration and credentials of a multi-machine cluster.")
@SuppressWarnings("NullAway.Init") // Picocli sets required options.
final class InitCommand implements Callable<Integer> {
    private static final String ADDRESS_LABEL = "HOST[:PORT][@ZONE]";

    private final Console console;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "D",
            description = "Receives cluster.json, the certificates and the tokens.")
    Path directory;

    @Option(
            names = "--coordinator",
            arity = "1..*",
            split = ",",
            hideParamSyntax = true,
            paramLabel = ADDRESS_LABEL,
            description = "A coordinator; repeatable. PORT is its HTTP port, and it also uses the next two.")
    List<String> coordinators = new ArrayList<>();

    @Option(
            names = "--worker",
            arity = "1..*",
            split = ",",
            hideParamSyntax = true,
            paramLabel = ADDRESS_LABEL,
            description = "A worker; repeatable.")
    List<String> workers = new ArrayList<>();

    @Option(names = "--add", description = "Add the nodes to the existing configuration in D.")
    boolean add;

    @Option(
            names = "--replace",
            paramLabel = "NAME",
            description = "Move this node to the one address given, with new credentials.")
    @Nullable
    String replacedNode;

    @Option(names = "--secure", description = "Use TLS and tokens even if every host is loopback.")
    boolean secure;

    @Option(
            names = "--rotate-certificates",
            description = "Replace the authority and all node certificates in D, which revokes the old ones.")
    boolean rotateCertificates;

    @Option(
            names = "--overlap",
            description =
                    "With --rotate-certificates: keep the old authority in ca.pem, for a rotation without downtime.")
    boolean overlap;

    @Option(
            names = "--end-overlap",
            description = "Remove the old authority from ca.pem, which revokes its certificates.")
    boolean endOverlap;

    @Option(
            names = "--copy-of",
            paramLabel = "SOURCE",
            description = "For a test restore: take the nodes of this configuration, with a new id, keys and tokens.")
    @Nullable
    Path sourceDirectory;

    private record Result(String directory, boolean secure, List<Node> nodes) {}

    private record Node(String name, NodeRole role, String zone, String endpoint) {}

    InitCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        ClusterConfiguration configuration = writeConfiguration(parseAddresses(coordinators), parseAddresses(workers));
        List<Node> nodes = configuration.nodes().stream()
                .map(node -> new Node(node.name(), node.role(), node.zone(), configuration.getEndpoint(node)))
                .toList();
        console.printResult(new Result(directory.toString(), configuration.security() != null, nodes));
        return CommandLine.ExitCode.OK;
    }

    private ClusterConfiguration writeConfiguration(
            List<NodeAddress> coordinatorAddresses, List<NodeAddress> workerAddresses) throws IOException {
        if (Stream.of(add, replacedNode != null, secure, rotateCertificates, endOverlap, sourceDirectory != null)
                        .filter(Boolean::booleanValue)
                        .count()
                > 1) {
            throw new CommandFailure(
                    "--add, --replace, --secure, --copy-of, --end-overlap and --rotate-certificates exclude each other");
        }
        if (overlap && !rotateCertificates) {
            throw new CommandFailure("--overlap requires --rotate-certificates");
        }
        if (rotateCertificates || endOverlap || sourceDirectory != null) {
            if (!coordinatorAddresses.isEmpty() || !workerAddresses.isEmpty()) {
                throw new CommandFailure(
                        (rotateCertificates ? "--rotate-certificates" : endOverlap ? "--end-overlap" : "--copy-of")
                                + " takes no --coordinator or --worker");
            }
            if (endOverlap) {
                return ClusterInitializer.removeFormerAuthorities(directory);
            }
            return sourceDirectory == null
                    ? ClusterInitializer.rotateCertificates(directory, overlap)
                    : ClusterInitializer.copyCluster(directory, sourceDirectory);
        }
        if (replacedNode != null) {
            List<NodeAddress> addresses = Stream.concat(coordinatorAddresses.stream(), workerAddresses.stream())
                    .toList();
            if (addresses.size() != 1) {
                throw new CommandFailure(
                        "--replace needs exactly one --coordinator or --worker address, got " + addresses.size());
            }
            boolean isWorker =
                    ClusterConfiguration.read(directory).getNode(replacedNode).role() == NodeRole.WORKER;
            if (isWorker == workerAddresses.isEmpty()) {
                throw new CommandFailure("%s is a %s, so --replace needs --%2$s"
                        .formatted(replacedNode, isWorker ? "worker" : "coordinator"));
            }
            return ClusterInitializer.replaceNode(directory, replacedNode, addresses.getFirst());
        }
        if (add) {
            return ClusterInitializer.addNodes(directory, coordinatorAddresses, workerAddresses);
        }
        return secure
                ? ClusterInitializer.createSecureCluster(directory, coordinatorAddresses, workerAddresses)
                : ClusterInitializer.createCluster(directory, coordinatorAddresses, workerAddresses);
    }

    private static List<NodeAddress> parseAddresses(List<String> addresses) {
        return addresses.stream().map(NodeAddress::parse).toList();
    }
}
