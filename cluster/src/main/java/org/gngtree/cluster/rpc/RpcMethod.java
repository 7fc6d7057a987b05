package org.gngtree.cluster.rpc;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.gngtree.cluster.runtime.Transport;

/** A remote procedure with request type {@code Q} and reply type {@code R}. */
public record RpcMethod<Q, R>(
        String name, Purpose purpose, Duration timeout, Codec<Q> requestCodec, Codec<R> replyCodec) {

    /**
     * The timeout of calls whose duration depends on the data. It is a last resort: the transport detects an unresponsive
     * peer, the leader one with a hung disk, and hedging replaces a slow one.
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

    /** Selects the traffic class, and the category under which a build's traffic is reported. */
    public enum Purpose {
        CONTROL(Transport.TrafficClass.INTERACTIVE),
        LIVENESS(Transport.TrafficClass.LIVENESS),
        QUERY(Transport.TrafficClass.INTERACTIVE),
        LARGE_QUERY(Transport.TrafficClass.BULK),
        TRAINING(Transport.TrafficClass.BULK),
        SHUFFLE(Transport.TrafficClass.BULK),
        REPLICATION(Transport.TrafficClass.BULK);

        final Transport.TrafficClass trafficClass;

        Purpose(Transport.TrafficClass trafficClass) {
            this.trafficClass = trafficClass;
        }
    }
}
