package org.gngtree.cluster.raft;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.gngtree.cluster.raft.RatisOptions.Member;

/** The Ratis configuration. Each value that differs from Ratis' default has its reason beside it. */
final class RatisSettings {
    private static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf("4MB");
    /** Leaves room for the entry's header and the record's framing. */
    static final int MAX_COMMAND_BYTES = MAX_ENTRY_SIZE.getSizeInt() - 4096;

    static final long SNAPSHOT_ENTRY_COUNT = 4096;
    static final long SNAPSHOT_BYTE_COUNT = 64 << 20;

    /** Long enough for a one-core machine under load. */
    static final Duration MIN_ELECTION_TIMEOUT = Duration.ofSeconds(1);

    static final Duration MAX_ELECTION_TIMEOUT = Duration.ofSeconds(30);

    /** A vote needs one and a half writes of the term in sequence, and can queue behind that of another candidate. */
    private static final int TERM_WRITES_PER_ELECTION = 3;

    private RatisSettings() {}

    /** Returns the lower bound of the random election timeout, in whole seconds, so that noise does not change it. */
    static Duration selectElectionTimeout(Duration termWriteDuration) {
        return Duration.ofSeconds(Math.clamp(
                Math.round(TERM_WRITES_PER_ELECTION * termWriteDuration.toMillis() / 1000.0),
                MIN_ELECTION_TIMEOUT.toSeconds(),
                MAX_ELECTION_TIMEOUT.toSeconds()));
    }

    static RaftPeer createPeer(Member member) {
        return RaftPeer.newBuilder()
                .setId(member.name())
                .setAddress(member.raftAddress())
                .build();
    }

    static RaftProperties createProperties(RatisOptions options, Duration electionTimeout) {
        RaftProperties properties = new RaftProperties();
        configureNetwork(properties, options);
        configureElections(properties, electionTimeout.toMillis());
        configureStorage(properties, options);
        return properties;
    }

    static GrpcFactory createGrpcFactory(RatisOptions options) {
        Parameters parameters = new Parameters();
        RatisOptions.Tls tls = options.tls();
        if (tls != null) {
            GrpcConfigKeys.Server.setServicesCustomizer(
                    parameters,
                    (server, _) -> server.intercept(new RevokedKeyInterceptor(tls.trustManager()::checkSession)));
            GrpcConfigKeys.TLS.setConf(
                    parameters,
                    GrpcTlsConfig.newBuilder()
                            .setKeyManager(tls.keyManager())
                            .setTrustManager(tls.trustManager())
                            .setMutualTls(true)
                            .build());
        }
        return new GrpcFactory(parameters);
    }

    private static void configureNetwork(RaftProperties properties, RatisOptions options) {
        String address = options.getLocalMember().raftAddress();
        RaftConfigKeys.Rpc.setType(properties, new GatedRpcType());
        GrpcConfigKeys.Server.setHost(properties, options.bindHost());
        GrpcConfigKeys.Server.setPort(properties, Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)));
        // Heartbeats share the connection of the entries, so that their replies show whether it has gone unresponsive.
        GrpcConfigKeys.Server.setHeartbeatChannel(properties, false);
        // The default delay grows to 5 s, longer than an election timeout.
        RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "10ms,5, 250ms," + Integer.MAX_VALUE / 2);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, MAX_ENTRY_SIZE);
        // Composition treats two requests with the same first index as equal and acknowledges the longer one.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        // Requests are submitted locally and never retried, so the cache only holds memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(5_000));
        RaftServerConfigKeys.setStagingCatchupGap(properties, 100);
    }

    static void configureElections(RaftProperties properties, long timeoutMillis) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(timeoutMillis));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(2 * timeoutMillis));
        RaftServerConfigKeys.Rpc.setRequestTimeout(properties, toDuration(3 * timeoutMillis));
        // Pre-vote keeps the short first timeout from deposing a leader.
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toDuration(3 * timeoutMillis / 10));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toDuration(timeoutMillis));
        RaftServerConfigKeys.LeaderElection.setPreVote(properties, true);
        // A deposed leader may have the only electable log, and by default waits 10 s before it is a candidate.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(2_000));
        // A pause is harmless, but by default one of 60 s closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
        RaftServerConfigKeys.setSleepDeviationThreshold(properties, toDuration(1_000));
    }

    private static void configureStorage(RaftProperties properties, RatisOptions options) {
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(options.directory().toAbsolutePath().toFile()));
        RaftServerConfigKeys.Log.setUnsafeFlushEnabled(properties, false);
        RaftServerConfigKeys.Log.setAsyncFlushEnabled(properties, false);
        // Ratis then awaits the state machine's flush after that of the log, as the FlushMarker requires.
        RaftServerConfigKeys.Log.StateMachineData.setSync(properties, false);
        // Commit index entries would double the fsyncs. Without them, entries are applied once a leader exists.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // The purge unit is a segment, and every start reads all of them.
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.ONE_MB);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.ONE_MB);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        // Only the size limit of 200 MB should trigger cache eviction, which can deadlock with closing the log.
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 10_000);
        // A member that is down must not block the purge, and one that is slightly behind needs no snapshot.
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, 64);
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_ENTRY_COUNT);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    }

    static TimeDuration toDuration(long milliseconds) {
        return TimeDuration.valueOf(milliseconds, TimeUnit.MILLISECONDS);
    }
}
