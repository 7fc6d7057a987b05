package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.LogEntry;
import org.gngtree.cluster.query.SearchCodecs;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.runtime.Trace;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/**
 * Shows that the checks can fail. Each test wraps an interface of the production node so that the node has a bug, and
 * searches the seeds from 1 upward for a violation of the check that should expose it.
 */
class PlantedBugTest {
    private static final int MAX_SEED = 300;

    @Test
    void skippedFsyncIsCaught() {
        assertCaught(
                Set.of("build-dropped", "storage-converges", "requests-finish"),
                (descriptor, settings, runtime, log) -> {
                    Disk disk = intercept(
                            Disk.class,
                            runtime.disk(),
                            "createFile",
                            (arguments, original) -> intercept(
                                    Disk.WritableFile.class,
                                    (Disk.WritableFile) original.invoke(),
                                    "syncContents",
                                    (_, _) -> null));
                    NodeRuntime buggyRuntime = new NodeRuntime(runtime.scheduler(), runtime.transport(), disk);
                    return NodeFactory.PRODUCTION.startNode(descriptor, settings, buggyRuntime, log);
                });
    }

    /** The leader leaves the last shard out of the commit. */
    @Test
    void droppedShardIsCaught() {
        assertCaught(Set.of("query-error", "verify"), (descriptor, settings, runtime, log) -> {
            Interceptor dropShard = (arguments, original) -> {
                LogEntry entry = LogEntry.fromBytes((byte[]) arguments[0]);
                if (entry.command() instanceof BuildCommands.PublishVersion publish) {
                    List<Blob> shards =
                            publish.shards().subList(0, publish.shards().size() - 1);
                    Command command = new BuildCommands.PublishVersion(
                            publish.buildId(), publish.treeDigest(), publish.manifest(), shards);
                    arguments[0] = new LogEntry(entry.fencingTerm(), entry.leaderId(), command).toBytes();
                }
                return original.invoke();
            };
            ReplicatedLog buggyLog =
                    log == null ? null : intercept(ReplicatedLog.class, log, "appendCommand", dropShard);
            return NodeFactory.PRODUCTION.startNode(descriptor, settings, runtime, buggyLog);
        });
    }

    /** The checksum in a reply with payloads no longer matches them, so the leader logs an error instead of committing. */
    @Test
    void changedAttributeIsNotCommitted() {
        assertCaught(Set.of("logged-error"), (descriptor, settings, runtime, log) -> {
            Transport transport =
                    intercept(Transport.class, runtime.transport(), "sendRequest", (arguments, original) -> {
                        CompletableFuture<?> reply = (CompletableFuture<?>) original.invoke();
                        return Rpc.removeDestination((String) arguments[2]).equals("columns.read-payloads")
                                ? reply.thenApply(value -> {
                                    ((byte[]) value)[Integer.BYTES] ^= 1;
                                    return value;
                                })
                                : reply;
                    });
            return NodeFactory.PRODUCTION.startNode(
                    descriptor, settings, new NodeRuntime(runtime.scheduler(), transport, runtime.disk()), log);
        });
    }

    /** A search on an unreachable worker counts as one without hits. */
    @Test
    void partialAnswerIsCaught() {
        byte[] noHits = SearchCodecs.REPLY
                .encoder()
                .apply(new SearchReply(
                        List.of(new SearchResult(new Hits(new long[0], new double[0]), new SearchCounts())), 0));
        assertCaught(Set.of("answer"), (descriptor, settings, runtime, log) -> {
            Transport transport =
                    intercept(Transport.class, runtime.transport(), "sendRequest", (arguments, original) -> {
                        CompletableFuture<?> reply = (CompletableFuture<?>) original.invoke();
                        return Rpc.removeDestination((String) arguments[2]).equals("query.search")
                                ? reply.handle((value, _) -> value == null ? noHits : value)
                                : reply;
                    });
            NodeRuntime buggyRuntime = new NodeRuntime(runtime.scheduler(), transport, runtime.disk());
            return NodeFactory.PRODUCTION.startNode(descriptor, settings, buggyRuntime, log);
        });
    }

    /** A build that has to repeat work reports no progress while it waits. */
    @Test
    void progressResetIsCaught() {
        assertCaught(Set.of("progress"), (descriptor, settings, runtime, log) -> {
            ClusterApi api = NodeFactory.PRODUCTION.startNode(descriptor, settings, runtime, log);
            return intercept(ClusterApi.class, api, "getBuild", (_, original) -> {
                BuildStatus status = (BuildStatus) original.invoke();
                ObjectNode fields = ApiJson.MAPPER.valueToTree(status);
                return status.waitingReason() == null
                        ? status
                        : ApiJson.MAPPER.treeToValue(fields.put("progress", 0.0), BuildStatus.class);
            });
        });
    }

    private static void assertCaught(Set<String> expectedChecks, NodeFactory buggyFactory) {
        Optional<SimulationResult> failure = LongStream.rangeClosed(1, MAX_SEED)
                .mapToObj(seed -> Simulation.runSeed(seed, buggyFactory, null))
                .filter(result -> result.violation() != null
                        && expectedChecks.contains(result.violation().check()))
                .findFirst();

        assertThat(failure).isPresent();
        System.out.println(failure.get().describeOutcome());
        Trace.Violation violationWithoutBug = Simulation.runSeed(failure.get().seed(), NodeFactory.PRODUCTION, null)
                .violation();
        assertThat(violationWithoutBug).isNull();
    }

    /** Returns {@code target} with its method {@code methodName} replaced by {@code interceptor}. */
    private static <T> T intercept(Class<T> type, T target, String methodName, Interceptor interceptor) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Invocation original = () -> {
                        try {
                            return method.invoke(target, arguments);
                        } catch (InvocationTargetException exception) {
                            throw exception.getCause();
                        }
                    };
                    return method.getName().equals(methodName)
                            ? interceptor.handleCall(arguments, original)
                            : original.invoke();
                }));
    }

    private interface Invocation {
        Object invoke() throws Throwable;
    }

    private interface Interceptor {
        Object handleCall(Object[] arguments, Invocation original) throws Throwable;
    }
}
