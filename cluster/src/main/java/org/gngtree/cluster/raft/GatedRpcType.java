package org.gngtree.cluster.raft;

import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.gngtree.cluster.raft.RatisOptions.Member;
import org.jspecify.annotations.Nullable;

/** The RPC type that makes Ratis use {@link GatedRpc}. It is public because Ratis instantiates it by name. */
public final class GatedRpcType implements RpcType {
    static final String FACTORY_PARAMETER = "gngtree.rpc.factory";

    @Override
    public String name() {
        return GatedRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(FACTORY_PARAMETER, ServerFactory.class);
    }

    /** Creates the RPC layer and the log appenders of one server. */
    record Factory(
            Supplier<GrpcFactory> grpcFactories,
            MessageGate gate,
            Function<String, @Nullable Member> memberLookup,
            MemberGenerations generations)
            implements ServerFactory {
        @Override
        public RpcType getRpcType() {
            return new GatedRpcType();
        }

        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
            return new GatedRpc(server, grpcFactories, gate, memberLookup, generations);
        }

        @Override
        public LogAppender newLogAppender(
                RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
            return new RewindingLogAppender(division, leaderState, follower, gate);
        }
    }
}
