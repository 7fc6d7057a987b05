package org.gngtree.cluster.rpc;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.gngtree.cluster.runtime.Transport;

/** A remote procedure with request type {@code Q} and reply type {@code R}. */
public record RpcMethod<Q, R>(
        String name, Purpose purpose, Duration timeout, Codec<Q> requestCodec, Codec<R> replyCodec) {

    /**
     * The timeout of calls whose duration depends on the data. It is a last resort: the transport detects a silent
     * peer, and hedging replaces a slow one.
     */
    public static final Duration LONG_TIMEOUT = Duration.ofMinutes(30);

    /** Defines a method with CBOR messages. */
    public static <Q, R> RpcMethod<Q, R> define(
            String name, Purpose purpose, Duration timeout, Class<Q> requestType, Class<R> replyType) {
        return new RpcMethod<>(name, purpose, timeout, Codec.createCbor(requestType), Codec.createCbor(replyType));
    }

    /** Defines a method with a CBOR request and a bulk reply. */
    public static <Q> RpcMethod<Q, ByteBuffer> defineBulk(String name, Purpose purpose, Class<Q> requestType) {
        return new RpcMethod<>(name, purpose, LONG_TIMEOUT, Codec.createCbor(requestType), Codec.BULK);
    }

    /** Selects the transport lane, and the category under which a build's traffic is reported. */
    public enum Purpose {
        CONTROL(Transport.Lane.INTERACTIVE),
        QUERY(Transport.Lane.INTERACTIVE),
        LARGE_QUERY(Transport.Lane.BULK),
        STATISTICS(Transport.Lane.BULK),
        TRAINING(Transport.Lane.BULK),
        SHUFFLE(Transport.Lane.BULK),
        REPLICATION(Transport.Lane.BULK);

        final Transport.Lane lane;

        Purpose(Transport.Lane lane) {
            this.lane = lane;
        }
    }
}
