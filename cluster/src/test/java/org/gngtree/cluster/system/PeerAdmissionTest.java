package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.gngtree.api.Release;
import org.gngtree.cluster.config.FeatureLevels;
import org.junit.jupiter.api.Test;

class PeerAdmissionTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    private final PeerAdmission admission = new PeerAdmission(
            TransportOptions.createDefault(CLUSTER_ID, "c0:7401", "c0", Map.of("c0:7401", "coordinator-0"), null));

    @Test
    void admitsAnotherReleaseWithACommonFeatureLevel() {
        String release = "9.0.0";

        assertThat(admission.checkPeer("release %s, cluster %s, levels 1-9".formatted(release, CLUSTER_ID), "w9:7401"))
                .isEmpty();
        assertThat(admission.findRelease("w9:7401")).contains(release);
    }

    @Test
    void refusesAReleaseWithoutACommonFeatureLevelByTheNameThatItStates() {
        String release = Release.NUMBER.replaceFirst("\\.\\d+$", "1.0");
        String identity =
                "release %s, cluster %s, node worker-9, levels 90-91, later field".formatted(release, CLUSTER_ID);

        assertThat(admission.checkPeer(identity, "w9:7401").orElseThrow())
                .startsWith("worker-9 at w9:7401 runs release %s, but coordinator-0 runs %s"
                        .formatted(release, Release.NUMBER));
        assertThat(admission.findRelease("w9:7401")).contains(release);
    }

    @Test
    void refusesAReleaseWithoutFeatureLevels() {
        assertThat(admission
                        .checkPeer("release 0.4.0, cluster " + CLUSTER_ID, "w9:7401")
                        .orElseThrow())
                .contains("runs release 0.4.0", "no feature level");
    }

    @Test
    void refusesThePreviousProgramInBothDirectionsOnceTheLevelIsRaised() {
        PeerAdmission previous = createAdmission("w9:7401", Map.of("c0:7401", "coordinator-0", "w9:7401", "worker-9"));
        previous.setFeatureLevels(new FeatureLevels(1, 1), () -> 1);
        admission.setFeatureLevels(new FeatureLevels(1, 2), () -> 1);
        assertThat(admission.checkPeer(previous.getIdentity("c0:7401"), "w9:7401"))
                .isEmpty();
        assertThat(previous.checkPeer(admission.getIdentity(), "c0:7401")).isEmpty();

        admission.setFeatureLevels(new FeatureLevels(1, 2), () -> 2);

        assertThat(admission
                        .checkPeer(previous.getIdentity("c0:7401"), "w9:7401")
                        .orElseThrow())
                .contains("supports feature level 1, but the cluster has feature level 2");
        assertThat(previous.checkPeer(admission.getIdentity(), "c0:7401")).isPresent();
    }

    @Test
    void admitsAnAddedNodeWhoseConfigurationListsThisOne() {
        PeerAdmission added = createAdmission("w9:7401", Map.of("c0:7401", "coordinator-0", "w9:7401", "worker-9"));

        assertThat(admission.checkPeer(added.getIdentity("c0:7401"), "w9:7401")).isEmpty();
        assertThat(added.checkPeer(admission.getIdentity("w9:7401"), "c0:7401")).isEmpty();
    }

    @Test
    void refusesANodeThatDoesNotListThisOneUntilItIsRegistered() {
        String identity = createAdmission("w9:7401", Map.of("copy:7401", "coordinator-0", "w9:7401", "worker-9"))
                .getIdentity("c0:7401");
        assertThat(admission.checkPeer(identity, "w9:7401").orElseThrow()).contains("worker-9", "restored copy");

        admission.setRegistrationCheck((name, address) -> name.equals("worker-9") && address.equals("w9:7401"));

        assertThat(admission.checkPeer(identity, "w9:7401")).isEmpty();
    }

    @Test
    void refusesACopyOnTheAddressOfAnotherConfiguredNode() {
        PeerAdmission original = createAdmission("c0:7401", Map.of("c0:7401", "coordinator-0", "w9:7401", "worker-9"));
        PeerAdmission copy = createAdmission("w9:7401", Map.of("w9:7401", "worker-0"));

        assertThat(original.checkPeer(copy.getIdentity("c0:7401"), "w9:7401")).isPresent();
    }

    /** The original still runs with the configuration from before the replacement of coordinator-1. */
    @Test
    void refusesACopyOfAReplacementOnTheAddressOfTheReplacedNode() {
        assertThat(checkCopyOnFormerAddress(1, CLUSTER_ID)).isPresent();
    }

    @Test
    void refusesACopyOfARetiredNodeOnItsOwnAddress() {
        assertThat(checkCopyOnFormerAddress(0, new UUID(3, 4))).isPresent();
    }

    private static Optional<String> checkCopyOnFormerAddress(long generation, UUID copyId) {
        PeerAdmission original =
                createAdmission("c0:7401", Map.of("c0:7401", "coordinator-0", "c1:7401", "coordinator-1"));
        PeerAdmission copy = new PeerAdmission(
                TransportOptions.createDefault(CLUSTER_ID, "c1:7401", "host", Map.of("c1:7401", "coordinator-1"), null)
                        .withGenerations(Map.of("coordinator-1", generation)));
        copy.getClusterIdentity().setClusterId(copyId);
        return original.checkPeer(copy.getIdentity("c0:7401"), "c1:7401");
    }

    private static PeerAdmission createAdmission(String address, Map<String, String> nodeNamesByAddress) {
        return new PeerAdmission(TransportOptions.createDefault(CLUSTER_ID, address, "host", nodeNamesByAddress, null));
    }
}
