package org.gngtree.cluster.raft;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Checks the sender's key for each message on the Raft port, because a connection and its streams can outlive a revocation.
 *
 * @param keyCheck returns the reason to refuse the peer of a session, if there is one
 */
record RevokedKeyInterceptor(Function<SSLSession, Optional<String>> keyCheck) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        SSLSession session = Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            @Override
            public void onMessage(Q message) {
                keyCheck.apply(session).ifPresent(reason -> {
                    throw Status.UNAUTHENTICATED.withDescription(reason).asRuntimeException();
                });
                super.onMessage(message);
            }
        };
    }
}
