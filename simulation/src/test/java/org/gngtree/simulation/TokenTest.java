package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.TokenRequest;
import org.gngtree.api.TokenRole;
import org.gngtree.api.TokenStatus;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.lease.ReadLease;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.node.TokenAuthority;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks that no node accepts a revoked token, whatever has failed, on three coordinators and five workers. */
class TokenTest {
    private static final Duration CLOCK_ERROR = Duration.ofHours(3);

    private final Map<String, TokenAuthority> authorities = new HashMap<>();
    private final Map<String, Long> generations = new HashMap<>();
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private final ScriptedCluster scripted = new ScriptedCluster((descriptor, settings, runtime, log) -> {
        NodeDescriptor self = new NodeDescriptor(
                descriptor.name(),
                descriptor.role(),
                descriptor.zone(),
                descriptor.address(),
                descriptor.endpoint(),
                generations.get(descriptor.name()));
        ClusterNode node = new ClusterNode(self, settings, runtime, log, featureLevels);
        authorities.put(descriptor.name(), node.getTokenAuthority());
        node.start();
        return node.getApi();
    });
    private final SimulatedCluster cluster = scripted.cluster;
    private final Client client = scripted.client;

    @Test
    void everyNodeAppliesACreationAndARevocationBeforeTheReply() {
        scripted.runUnchecked(() -> {
            String secret = createToken("a", "first");
            String repeatedSecret = createToken("a", "first");
            assertOutcomeOnAllNodes(secret, "accepted");
            assertOutcomeOnAllNodes(repeatedSecret, "accepted");
            assertOutcomeOnAllNodes(secret + "0", "UNAUTHENTICATED");
            assertThatThrownBy(() -> createToken("a", "second")).hasMessageContaining("token 'a' exists");

            assertThat(revokeToken("a", "revocation")).isEqualTo(TokenStatus.State.REVOKED);
            assertOutcomeOnAllNodes(secret, "UNAUTHENTICATED");
            assertOutcomeOnAllNodes(repeatedSecret, "UNAUTHENTICATED");
            assertThatThrownBy(() -> createToken("a", "first")).hasMessageContaining("has been revoked since");

            String laterSecret = createToken("a", "third");
            revokeToken("a", "revocation");
            assertOutcomeOnAllNodes(laterSecret, "accepted");
            assertOutcomeOnAllNodes(secret, "UNAUTHENTICATED");
        });
    }

    @Test
    void revocationIsPendingUntilAnIsolatedNodeRefusesTheToken() {
        scripted.runUnchecked(() -> {
            String secret = createToken("a", "first");
            Runnable healing = cluster.getNetwork()
                    .addPartition((source, target) -> source.equals("worker-0") != target.equals("worker-0"));
            String unseenSecret = createToken("b", "second");
            assertThat(verifySecret("worker-0", unseenSecret)).isEqualTo("UNAVAILABLE");

            assertThat(revokeToken("a", "revocation")).isEqualTo(TokenStatus.State.REVOKING);
            assertThat(verifySecret("worker-0", secret)).isEqualTo("accepted");
            SimulatedNode leader =
                    cluster.getNode(cluster.getLogGroup().findLeader().getName());
            leader.getMachine().cutPower();
            cluster.startNode(leader);
            while (callWorker(ClusterApi::listTokens).getFirst().state() == TokenStatus.State.REVOKING) {
                client.sleep(Duration.ofSeconds(1));
            }
            assertThat(verifySecret("worker-0", secret)).isEqualTo("UNAVAILABLE");

            healing.run();
            awaitOutcomeOnAllNodes(unseenSecret, "accepted");
            assertOutcomeOnAllNodes(secret, "UNAUTHENTICATED");
        });
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void revocationIsPendingUntilARemovedNodeRefusesTheToken(int featureLevel, boolean restartsLeader) {
        featureLevels = new FeatureLevels(1, featureLevel);
        scripted.runUnchecked(() -> {
            String secret = createToken("a", "first");
            cluster.getNetwork()
                    .addPartition((source, target) -> source.equals("worker-0") != target.equals("worker-0"));
            awaitWorkerDown();
            callWorker(api -> {
                api.removeNode("worker-0", "removal");
                return true;
            });
            if (restartsLeader) {
                restartLeader();
            }
            assertThat(verifySecret("worker-0", secret)).isEqualTo("accepted");

            measureRevocation("a");

            assertThat(verifySecret("worker-0", secret)).isEqualTo("UNAVAILABLE");
        });
    }

    /** Edits use the same wait. */
    @Test
    @ExpectedToFail(
            value = "K1116: each new leader restarts the wait for the lease of a removed node",
            withExceptions = AssertionError.class)
    void revocationCompletesDespiteRepeatedElections() {
        scripted.runUnchecked(() -> {
            createToken("a", "first");
            cluster.getNode("worker-0").getMachine().cutPower();
            awaitWorkerDown();
            callWorker(api -> {
                api.removeNode("worker-0", "removal");
                return true;
            });
            revokeToken("a", "revocation");
            for (int electionCount = 0; electionCount < 3; electionCount++) {
                client.sleep(Duration.ofSeconds(90));
                restartLeader();
            }

            assertThat(callWorker(ClusterApi::listTokens))
                    .noneMatch(token -> token.state() == TokenStatus.State.REVOKING);
        });
    }

    /** The leader cannot tell whether the replaced process still runs. */
    @Test
    void revocationWaitsOnceForTheLeaseOfAReplacedNode() {
        scripted.runUnchecked(() -> {
            createToken("a", "first");
            createToken("b", "second");
            cluster.getNode("worker-0").getMachine().cutPower();
            generations.put("worker-0", 1L);
            cluster.startNode(cluster.getNode("worker-0"));
            scripted.convergence.waitUntilResolved(
                    "replacement",
                    () -> cluster.getCommittedCatalog()
                                            .requireMember("worker-0")
                                            .descriptor()
                                            .resolveGeneration()
                                    == 1
                            ? null
                            : "worker-0");

            assertThat(measureRevocation("a")).isGreaterThan(ReadLease.DURATION);
            scripted.convergence.waitUntilResolved(
                    "expiry",
                    () -> cluster.getCommittedCatalog().memberChanges().expiredDepartures() == null
                            ? "not recorded"
                            : null);
            restartLeader();
            assertThat(measureRevocation("b")).isLessThan(ReadLease.DURATION.dividedBy(2));
        });
    }

    @Test
    void revocationDoesNotWaitAfterAnAddition() {
        scripted.runUnchecked(() -> {
            createToken("a", "first");
            generations.put("worker-5", 1_800_000_000L);
            cluster.addWorker("zone-0");
            scripted.convergence.waitUntilResolved(
                    "addition",
                    () -> cluster.getCommittedCatalog().members().containsKey("worker-5") ? null : "worker-5");

            assertThat(measureRevocation("a")).isLessThan(ReadLease.DURATION.dividedBy(2));
        });
    }

    private void awaitWorkerDown() {
        scripted.convergence.waitUntilResolved(
                "worker-0 is down",
                () -> callWorker(ClusterApi::getClusterStatus).nodes().stream()
                                .anyMatch(node -> node.name().equals("worker-0") && node.alive())
                        ? "alive"
                        : null);
    }

    private void restartLeader() {
        SimulatedNode leader =
                cluster.getNode(cluster.getLogGroup().findLeader().getName());
        leader.getMachine().cutPower();
        cluster.startNode(leader);
    }

    /** Revokes the token {@code name}, and returns the simulated time until that is complete. */
    private Duration measureRevocation(String name) {
        long startNanos = cluster.getLoop().getNowNanos();
        revokeToken(name, "revocation-" + name);
        while (callWorker(ClusterApi::listTokens).stream()
                .anyMatch(token -> token.state() == TokenStatus.State.REVOKING)) {
            client.sleep(Duration.ofSeconds(1));
        }
        return Duration.ofNanos(cluster.getLoop().getNowNanos() - startNanos);
    }

    @Test
    void restartOfAllNodesKeepsTokensAndRevocations() {
        scripted.runUnchecked(() -> {
            String revokedSecret = createToken("a", "first");
            String secret = createToken("b", "second");
            revokeToken("a", "revocation");

            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            cluster.getNodes().forEach(cluster::startNode);
            assertRefusedUntil(revokedSecret, () -> listOutcomes(secret).equals(Set.of("accepted")));
        });
    }

    @Test
    void restoredCatalogDoesNotReviveARevokedToken() {
        scripted.runUnchecked(() -> {
            String secret = createToken("a", "first");
            Runnable restoreLog = cluster.backUpLog();
            revokeToken("a", "revocation");

            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            restoreLog.run();
            cluster.getLogGroup().forceRecovery();
            cluster.getNodes().forEach(cluster::startNode);
            CompletableFuture<Void> adoption = client.startTask(scripted::adoptCluster);
            assertRefusedUntil(
                    secret, () -> adoption.isDone() && listOutcomes(secret).equals(Set.of("UNAUTHENTICATED")));

            awaitOutcomeOnAllNodes(createToken("a", "second"), "accepted");
        });
    }

    @Test
    void tokenExpiresAtItsTime() {
        scripted.runUnchecked(() -> {
            String secret = createExpiringToken(Duration.ofSeconds(60));
            assertOutcomeOnAllNodes(secret, "accepted");

            client.sleep(Duration.ofSeconds(60));
            assertOutcomeOnAllNodes(secret, "UNAUTHENTICATED");
            assertThat(callWorker(ClusterApi::listTokens).getFirst().state()).isEqualTo(TokenStatus.State.EXPIRED);
        });
    }

    @Test
    void oneWrongClockDoesNotReviveAnExpiredToken() {
        scripted.runUnchecked(() -> {
            String secret = createExpiringToken(Duration.ofSeconds(60));
            client.sleep(Duration.ofSeconds(70));
            assertOutcomeOnAllNodes(secret, "UNAUTHENTICATED");

            cluster.getNode("worker-0").getMachine().setWallClockOffset(-CLOCK_ERROR.toMillis());
            client.sleep(Duration.ofSeconds(20));

            assertThat(verifySecret("worker-0", secret)).isIn("UNAUTHENTICATED", "UNAVAILABLE");
        });
    }

    @Test
    void oneWrongClockDoesNotExpireAValidToken() {
        scripted.runUnchecked(() -> {
            String secret = createExpiringToken(CLOCK_ERROR.dividedBy(2));
            assertOutcomeOnAllNodes(secret, "accepted");

            cluster.getNode("worker-0").getMachine().setWallClockOffset(CLOCK_ERROR.toMillis());
            client.sleep(Duration.ofSeconds(20));

            assertThat(verifySecret("worker-0", secret)).isIn("accepted", "UNAVAILABLE");
        });
    }

    /** The leader's pause ensures that a heartbeat is in flight, whose reply reaches the worker during its own pause. */
    @Test
    void resumedWorkerDoesNotCallANewTokenUnknown() {
        scripted.runUnchecked(() -> {
            SimulatedProcess leader = cluster.getNode(
                            cluster.getLogGroup().findLeader().getName())
                    .getMachine()
                    .getProcess();
            SimulatedProcess worker = cluster.getNode("worker-0").getMachine().getProcess();
            for (int trial = 0; trial < 5; trial++) {
                client.sleep(Duration.ofSeconds(10));
                leader.pauseProcess();
                client.sleep(Duration.ofMillis(1100));
                worker.pauseProcess();
                leader.resumeProcess();
                client.sleep(Duration.ofMillis(200));
                String secret = createToken("token-" + trial, "key-" + trial);
                worker.resumeProcess();

                for (int step = 0; step < 200; step++) {
                    assertThat(verifySecret("worker-0", secret)).isIn("accepted", "UNAVAILABLE");
                    client.sleep(Duration.ofNanos(100_000));
                }
            }
        });
    }

    private String createExpiringToken(Duration lifetime) {
        Instant expiryTime = Instant.ofEpochMilli(
                        cluster.getNode("worker-1").getMachine().getProcess().getEpochMillis())
                .plus(lifetime);
        return callWorker(api -> api.createToken(new TokenRequest("a", TokenRole.QUERY, null, expiryTime), null))
                .token();
    }

    private String createToken(String name, String key) {
        return callWorker(api -> api.createToken(new TokenRequest(name, TokenRole.QUERY, null, null), key))
                .token();
    }

    private TokenStatus.State revokeToken(String name, String key) {
        return callWorker(api -> api.submitRevocation(name, key)).state();
    }

    private <T> T callWorker(Function<ClusterApi, T> call) {
        return client.callNode(cluster.getNode("worker-1"), call);
    }

    private String verifySecret(String nodeName, String secret) {
        try {
            authorities.get(nodeName).verifySecret(secret);
            return "accepted";
        } catch (ApiException error) {
            return error.getCode().name();
        }
    }

    private Set<String> listOutcomes(String secret) {
        return cluster.getNodes().stream()
                .map(node -> node.findApi() == null ? "not started" : verifySecret(node.getName(), secret))
                .collect(Collectors.toSet());
    }

    private void assertOutcomeOnAllNodes(String secret, String expected) {
        assertThat(listOutcomes(secret)).containsExactly(expected);
    }

    private void awaitOutcomeOnAllNodes(String secret, String expected) {
        scripted.convergence.waitUntilResolved(
                "token",
                () -> listOutcomes(secret).equals(Set.of(expected))
                        ? null
                        : listOutcomes(secret).toString());
    }

    private void assertRefusedUntil(String secret, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(listOutcomes(secret)).doesNotContain("accepted");
            client.sleep(Duration.ofMillis(10));
        }
        assertOutcomeOnAllNodes(secret, "UNAUTHENTICATED");
    }
}
