package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.util.ProtoUtils;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.Revocations;
import org.gngtree.cluster.system.NodeCredentials;
import org.gngtree.cluster.system.NodeKeyManager;
import org.gngtree.cluster.system.NodeTrustManager;
import org.gngtree.cluster.system.ReplacedKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Checks the Raft port's mutual TLS and its failure to bind. */
@Execution(ExecutionMode.CONCURRENT)
class RaftPortTest {
    private static final String PASSWORD = "test-password";

    @TempDir
    Path root;

    private final ReplacedKeys replacedKeys = new ReplacedKeys();

    /** Member 2 trusts the others, but they do not trust its certificate, as a client or as a server. */
    @Test
    void memberWithUntrustedCertificateIsExcluded() throws Exception {
        RatisOptions.Tls trusted = createSelfSignedCredentials("trusted");
        RatisOptions.Tls foreign = createSelfSignedCredentials("foreign");
        RatisOptions.Tls untrusted = new RatisOptions.Tls(trusted.trustManager(), foreign.keyManager());
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            group.setCredentials(index -> trusted);
            group.startGroup(10);
            group.stopMembers(0, 1, 2);

            // Member 2 could become the leader by its own connections, and no other pair is connected.
            group.setCredentials(index -> index == 2 ? untrusted : trusted);
            group.blockRaftLink(0, 1);
            group.blockRaftLink(1, 0);
            group.startMembers(0, 1, 2);
            group.assertNoLeader();

            group.stopMembers(0, 1, 2);
            group.healLinks();
            group.setCredentials(index -> trusted);
            group.startGroup(10);
        }
    }

    @Test
    void membersWithReplacedKeyElectNoLeader() throws Exception {
        RatisOptions.Tls credentials = createSelfSignedCredentials("replaced");
        replacedKeys.recordGeneration("replaced", 1);
        try (LoopbackGroup group = new LoopbackGroup(root, 2)) {
            group.setCredentials(_ -> credentials);

            group.startMembers(0, 1);

            group.awaitOpenPort(0);
            group.awaitOpenPort(1);
            group.assertNoLeader();
        }
    }

    /** Both members have the same key, so the follower refuses the leader's open stream of entries. */
    @Test
    void removedKeyCommitsNothingOnAnEstablishedConnection() throws Exception {
        RatisOptions.Tls credentials = createSelfSignedCredentials("removed");
        try (LoopbackGroup group = new LoopbackGroup(root, 2)) {
            group.setCredentials(_ -> credentials);
            int leader = group.startGroup(10);

            replacedKeys.setRevocations(Revocations.NONE.withRemoval(
                    1, "removed", new Revocations.Removal(NodeRole.COORDINATOR, 0, false)));

            assertThat(group.appendCommand(leader, 16).join()).isFalse();
        }
    }

    /** Ratis' own client sends what a coordinator of release 0.3.0 or older does. */
    @Test
    void candidateOfAnotherReleaseGetsNoVote() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3);
                RatisMember candidate = group.startUnsupervisedMember(0);
                RatisMember voter = group.startUnsupervisedMember(1)) {
            voter.getGate().setOpen(true);
            RaftRpcRequestProto header = RaftRpcRequestProto.newBuilder()
                    .setRequestorId(candidate.getDivision().getId().toByteString())
                    .setReplyId(voter.getDivision().getId().toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                            voter.getDivision().getMemberId().getGroupId()))
                    .build();
            GatedRpc rpc = GatedRpc.fromDivision(candidate.getDivision());

            for (RaftRpcRequestProto oldHeader : List.of(
                    header,
                    new SenderStamp("0.4.0", null, Map.of()).addToHeader(header),
                    new SenderStamp("9.0.0", new FeatureLevels(90, 91), Map.of()).addToHeader(header))) {
                RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                        .setServerRequest(oldHeader)
                        .setCandidateTerm(7)
                        .build();
                LoopbackGroup.waitUntil("the voter replies", () -> {
                    Throwable refusal = catchThrowable(() -> rpc.getSender().requestVote(request));
                    assertThat(refusal).isNotNull();
                    return refusal.toString().contains("runs a release that is incompatible");
                });
            }
            assertThat(voter.getState().term()).isLessThan(7);
        }
    }

    @Test
    void portInUseCallsOnFatalError() throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 1);
                ServerSocket socket = new ServerSocket(group.getRaftPort(0), 1, InetAddress.getLoopbackAddress())) {
            assertThat(socket.isBound()).isTrue();
            group.startMembers(0);
            LoopbackGroup.waitUntil("onFatalError is called", () -> group.hasFailed(0));
        }
    }

    private RatisOptions.Tls createSelfSignedCredentials(String name)
            throws IOException, InterruptedException, GeneralSecurityException {
        Path storeFile = root.resolve(name + ".p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                storeFile.toString()));
        command.addAll(List.of(
                "-genkeypair -alias key -keyalg EC -groupname secp256r1 -ext san=ip:127.0.0.1 -dname CN=%s -storepass %s"
                        .formatted(name, PASSWORD)
                        .split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
        var certificate = (X509Certificate) store.getCertificate("key");
        var key = (PrivateKey) store.getKey("key", PASSWORD.toCharArray());
        return new RatisOptions.Tls(
                new NodeTrustManager(List.of(certificate), replacedKeys),
                new NodeKeyManager(new NodeCredentials(List.of(certificate), certificate, key)));
    }
}
