package org.gngtree.cluster.system;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import jdk.net.ExtendedSocketOptions;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, over which both sides send requests. Its state is confined to its event loop.
 *
 * <p>A node sends heartbeats while it receives a frame or works on a request. A node that waits for its peer closes
 * the connection after {@link #TIMEOUT_TICK_COUNT} consecutive ticks without a received byte. Each tick is scheduled by
 * the previous one on the thread that reads the socket, so a local pause of any length counts as one tick. An idle
 * connection has no timer and no traffic.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    private static final int TIMEOUT_TICK_COUNT = 10;
    private static final int HEARTBEAT_TICK_COUNT = 2;

    /** How long a refused connection stays in its pool, where it fails calls without contacting the peer. */
    private static final Duration REFUSAL_BACKOFF = Duration.ofSeconds(5);

    private static final Duration RETIREMENT_DELAY = Duration.ofMinutes(1);

    /** Netty ignores it where the platform lacks it. */
    private static final ChannelOption<Boolean> QUICK_ACKNOWLEDGEMENT =
            NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK);

    private final Owner owner;
    private final NetworkThread thread;
    private final Duration livenessTimeout;
    private final UUID clusterId;
    private final FrameReader reader;
    private final FrameWriter writer;
    private final Map<Long, CompletableFuture<byte[]>> calls = new HashMap<>();
    private String peerAddress;
    private @Nullable Channel channel;
    private @Nullable IOException closeCause;
    private ReplacedKeys.@Nullable Owner peerKeyOwner;
    private @Nullable X509Certificate peerCertificate;
    /** The latest authorities that are known to accept {@link #peerCertificate}, or that its handshake will check. */
    private List<X509Certificate> checkedAuthorities;

    private @Nullable FeatureLevels peerLevels;
    /** The cluster of the peer if this node has left it, and otherwise null. */
    private @Nullable UUID formerClusterId;

    private boolean awaitingHello;
    private long nextCallId;
    private int activeRequestCount;
    private boolean tickScheduled;
    private int idleTickCount;
    private int ticksSinceSend;

    /** Creates a connection that queues its frames until {@link #startWriting} is called. */
    Connection(Owner owner, NetworkThread thread, String peerAddress, Duration livenessTimeout) {
        this.owner = owner;
        this.thread = thread;
        this.peerAddress = peerAddress;
        this.livenessTimeout = livenessTimeout;
        this.clusterId = owner.getAdmission().getClusterIdentity().getClusterId();
        this.checkedAuthorities = owner.getAdmission().getAuthorities();
        this.reader = new FrameReader(thread.budget());
        this.writer = new FrameWriter(thread.queuedBytes());
    }

    /** Starts a call. Unlike the other methods, this one may be called on any thread. */
    CompletableFuture<byte[]> sendRequest(String method, byte[] request) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        if (!runOnEventLoop(() -> startCall(method, request, reply))) {
            reply.completeExceptionally(new IOException("the transport is closed"));
        }
        return reply;
    }

    /** Returns false if the event loop has stopped. */
    boolean runOnEventLoop(Runnable task) {
        try {
            thread.eventLoop().execute(task);
            return true;
        } catch (RejectedExecutionException stopped) {
            return false;
        }
    }

    /** Takes ownership of a registered channel. On an accepted one, the first frame must be a hello. */
    void attachChannel(Channel newChannel, boolean accepted) {
        channel = newChannel;
        awaitingHello = accepted;
        if (closeCause != null) {
            newChannel.close();
            return;
        }
        // One read per turn keeps a pass over 1,000 busy connections well below the liveness timeout.
        newChannel
                .config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(2048, 2048, FrameWriter.BUFFER_BYTES).maxMessagesPerRead(1));
        newChannel.pipeline().addLast(reader, this);
        scheduleTick();
    }

    void startWriting(Channel connectedChannel) {
        idleTickCount = 0;
        writer.attachChannel(connectedChannel);
    }

    void sendFrame(Frame frame) {
        if (closeCause == null) {
            ticksSinceSend = 0;
            writer.enqueueFrame(frame);
            scheduleTick();
        }
    }

    /** Closes a connection that its pool has replaced, once its peer has stopped using it too. It may be called on any thread. */
    void retireConnection() {
        thread.eventLoop().schedule(this::closeIfIdle, RETIREMENT_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void closeIfIdle() {
        if (closeCause == null && (isWaitingForPeer() || isPeerWaiting())) {
            retireConnection();
        } else {
            failConnection("a connection with the current certificate has replaced it", null);
        }
    }

    /** Closes the connection and fails its calls. */
    void failConnection(String reason, @Nullable Throwable cause) {
        if (closeCause == null) {
            owner.removeConnection(peerAddress, this);
            closeConnection(reason, cause);
        }
    }

    private void closeConnection(String reason, @Nullable Throwable cause) {
        IOException failure = new IOException("connection to %s failed: %s".formatted(peerAddress, reason), cause);
        closeCause = failure;
        LOGGER.debug("closing a connection", failure);
        writer.discardAll();
        if (channel != null && channel.isOpen()) {
            // Bypasses the TLS handler, which would wait for an unresponsive peer to accept its close_notify.
            channel.pipeline().firstContext().close();
        }
        List<CompletableFuture<byte[]>> replies = List.copyOf(calls.values());
        calls.clear();
        replies.forEach(reply -> reply.completeExceptionally(failure));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Frame frame = (Frame) message;
        failIfClusterChanged();
        failIfAuthorityRemoved();
        if (closeCause != null || (awaitingHello && frame.type() != Frame.Type.HELLO)) {
            return;
        }
        if (awaitingHello && admitFormerPeer(frame)) {
            return;
        }
        if (formerClusterId != null) {
            serveFormerPeer(frame, formerClusterId);
            return;
        }
        // The refusal of a key ends the peer's process, so it must not reach a node of another copy of the cluster.
        if (frame.type() == Frame.Type.HELLO && !admitPeer(frame)) {
            return;
        }
        Optional<String> keyRefusal = owner.getAdmission().checkKey(peerKeyOwner);
        if (keyRefusal.isPresent()) {
            refusePeer(owner.getAdmission().selectRefusalName(Objects.requireNonNull(peerKeyOwner)), keyRefusal.get());
            return;
        }
        // The level can rise, or become known, after the hello.
        Optional<String> levelRefusal = owner.getAdmission().checkOutdated(peerLevels, getStatedAddress(frame));
        if (levelRefusal.isPresent()) {
            refusePeer(Frame.OUTDATED_PROGRAM, levelRefusal.get());
            return;
        }
        switch (frame.type()) {
            case HELLO -> receiveHello(frame);
            case REFUSAL -> receiveRefusal(frame);
            case REQUEST -> receiveRequest(frame);
            case REPLY, FAILURE -> finishCall(frame);
            case HEARTBEAT -> {}
        }
    }

    /** The requests that are queued on an outgoing connection must not reach a replaced key. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            SSLSession session =
                    context.pipeline().get(SslHandler.class).engine().getSession();
            peerCertificate = (X509Certificate) session.getPeerCertificates()[0];
            peerKeyOwner = ReplacedKeys.Owner.fromCertificate(peerCertificate);
            if (!awaitingHello) {
                owner.getAdmission().checkKey(peerKeyOwner).ifPresent(reason -> failConnection(reason, null));
            }
        }
    }

    /** Netty fires this event after each read from the socket, also if it ends within a frame or TLS record. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        idleTickCount = 0;
        scheduleTick();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failConnection("the socket was closed", null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Netty wraps TLS errors in an unchecked exception, so only routine socket errors are not logged.
        if (closeCause == null && !(cause instanceof IOException)) {
            LOGGER.warn("connection to {} failed: {}", peerAddress, cause.toString());
        }
        failConnection(cause.toString(), cause);
    }

    private void startCall(String method, byte[] request, CompletableFuture<byte[]> reply) {
        failIfClusterChanged();
        failIfAuthorityRemoved();
        if (closeCause != null) {
            reply.completeExceptionally(closeCause);
            return;
        }
        long callId = nextCallId++;
        calls.put(callId, reply);
        sendFrame(new Frame(Frame.Type.REQUEST, callId, method, request));
        reply.whenComplete((_, _) -> {
            if (thread.eventLoop().inEventLoop()) {
                abandonCall(callId);
            } else {
                runOnEventLoop(() -> abandonCall(callId));
            }
        });
    }

    private void failIfClusterChanged() {
        if (!clusterId.equals(owner.getAdmission().getClusterIdentity().getClusterId())) {
            failConnection("this node has adopted another cluster", null);
        }
    }

    private void failIfAuthorityRemoved() {
        List<X509Certificate> authorities = owner.getAdmission().getAuthorities();
        if (peerCertificate != null && !authorities.equals(checkedAuthorities)) {
            checkedAuthorities = authorities;
            if (!NodeCredentials.isIssuedByAny(peerCertificate, authorities)) {
                failConnection("the authority of its certificate is no longer in ca.pem", null);
            }
        }
    }

    private void abandonCall(long callId) {
        if (calls.remove(callId) != null) {
            writer.discardRequest(callId);
        }
    }

    private void finishCall(Frame frame) {
        CompletableFuture<byte[]> reply = calls.remove(frame.callId());
        if (reply == null) {
            return;
        }
        if (frame.type() == Frame.Type.REPLY) {
            reply.complete(frame.payload());
        } else {
            reply.completeExceptionally(new IOException("%s failed: %s".formatted(peerAddress, frame.getText())));
        }
    }

    /** After a refusal the peer closes the connection, because a close from this side could discard the reason. */
    private boolean admitPeer(Frame hello) {
        PeerAdmission admission = owner.getAdmission();
        Optional<String> refusal = admission.checkPeer(hello.name(), getStatedAddress(hello));
        peerLevels = PeerAdmission.parseLevels(hello.name());
        if (refusal.isPresent()) {
            admission.logRefusal("refusing a connection: " + refusal.get());
            String refusalName = refusal.equals(admission.checkOutdated(peerLevels, getStatedAddress(hello)))
                    ? Frame.OUTDATED_PROGRAM
                    : admission.getClusterIdentity().createOffer();
            sendFrame(Frame.createText(Frame.Type.REFUSAL, 0, refusalName, refusal.get()));
        }
        return refusal.isEmpty();
    }

    private String getStatedAddress(Frame frame) {
        return frame.type() == Frame.Type.HELLO && frame.payload().length > 0 ? frame.getText() : peerAddress;
    }

    /** The connection stays out of the pool, so this node sends no request over it. */
    private boolean admitFormerPeer(Frame hello) {
        PeerAdmission admission = owner.getAdmission();
        formerClusterId = admission
                .findFormerCluster(hello.name(), hello.getText())
                .filter(_ -> admission.checkKey(peerKeyOwner).isEmpty())
                .orElse(null);
        if (formerClusterId != null) {
            awaitingHello = false;
            peerAddress = hello.getText();
            sendFrame(Frame.createText(Frame.Type.HELLO, 0, admission.getFormerIdentity(formerClusterId), ""));
        }
        return formerClusterId != null;
    }

    private void serveFormerPeer(Frame frame, UUID peerClusterId) {
        if (!owner.getAdmission().isFormerPeer(peerClusterId, peerAddress)) {
            failConnection("the recovery of this node has been adopted", null);
        } else if (frame.type() == Frame.Type.REQUEST && frame.name().equals(ReplicatedLog.PEER_METHOD_NAME)) {
            receiveRequest(frame);
        } else if (frame.type() == Frame.Type.REQUEST) {
            sendFrame(Frame.createText(
                    Frame.Type.FAILURE, frame.callId(), "", "a forced recovery has moved it to cluster " + clusterId));
        }
    }

    private void receiveHello(Frame hello) {
        if (awaitingHello) {
            awaitingHello = false;
            sendFrame(Frame.createText(Frame.Type.HELLO, 0, owner.getAdmission().getIdentity(), ""));
        }
        if (hello.payload().length > 0) {
            peerAddress = hello.getText();
            owner.addConnection(peerAddress, this);
        }
    }

    /** Ignores all further frames. The peer closes the connection, or else the liveness check does. */
    private void refusePeer(String refusalName, String reason) {
        awaitingHello = true;
        owner.removeConnection(peerAddress, this);
        owner.getAdmission().logRefusal("refusing a connection: " + reason);
        sendFrame(Frame.createText(Frame.Type.REFUSAL, 0, refusalName, reason));
    }

    private void receiveRefusal(Frame refusal) {
        String reason = refusal.getText();
        owner.getAdmission().getClusterIdentity().recordOffer(peerAddress, refusal.name());
        if (owner.getAdmission().isFatalRefusal(refusal.name())) {
            owner.getAdmission().getReplacementNotice().complete(reason);
        }
        owner.getAdmission().logRefusal("%s refused the connection: %s".formatted(peerAddress, reason));
        closeConnection(reason, null);
        thread.eventLoop()
                .schedule(
                        () -> owner.removeConnection(peerAddress, this),
                        REFUSAL_BACKOFF.toNanos(),
                        TimeUnit.NANOSECONDS);
    }

    private void receiveRequest(Frame request) {
        long callId = request.callId();
        activeRequestCount++;
        scheduleTick();
        owner.handleRequest(request.name(), request.payload())
                .whenComplete((reply, failure) -> runOnEventLoop(() -> {
                    activeRequestCount--;
                    sendFrame(
                            failure == null
                                    ? new Frame(Frame.Type.REPLY, callId, "", reply)
                                    : Frame.createText(
                                            Frame.Type.FAILURE, callId, "", String.valueOf(failure.getMessage())));
                }));
    }

    private boolean isWaitingForPeer() {
        return awaitingHello || !calls.isEmpty() || reader.hasPartialFrame() || !writer.isIdle();
    }

    private boolean isPeerWaiting() {
        return activeRequestCount > 0 || reader.hasPartialFrame();
    }

    /** All connections tick at the same times, so that a call does not wake the thread once more. */
    private void scheduleTick() {
        if (!tickScheduled && closeCause == null && (isWaitingForPeer() || isPeerWaiting())) {
            tickScheduled = true;
            long intervalNanos = livenessTimeout.toNanos() / TIMEOUT_TICK_COUNT;
            long delayNanos = intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos);
            thread.eventLoop().schedule(this::checkLiveness, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void checkLiveness() {
        tickScheduled = false;
        idleTickCount = isWaitingForPeer() && !reader.isSuspended() ? idleTickCount + 1 : 0;
        if (idleTickCount >= TIMEOUT_TICK_COUNT) {
            failConnection("no byte received for %d ms".formatted(livenessTimeout.toMillis()), null);
        } else if (++ticksSinceSend >= HEARTBEAT_TICK_COUNT && isPeerWaiting() && writer.isIdle()) {
            sendFrame(Frame.HEARTBEAT);
        }
        scheduleTick();
        if (!tickScheduled) {
            ticksSinceSend = 0;
            delayNextAcknowledgement();
        }
    }

    /**
     * Lets the reply to the next request carry its TCP acknowledgement. Linux ends that mode whenever an acknowledgement has no data to
     * wait for, as after each reply that this side receives. A bulk sender would wait for it. See journal/transport.md.
     */
    private void delayNextAcknowledgement() {
        if (channel != null && channel.isOpen() && owner.getTrafficClass() != Transport.TrafficClass.BULK) {
            channel.config().setOption(QUICK_ACKNOWLEDGEMENT, false);
        }
    }

    /** The side of the transport that a connection calls, on its event loop. */
    interface Owner {
        PeerAdmission getAdmission();

        Transport.TrafficClass getTrafficClass();

        /** Offers an accepted connection for requests to {@code address}. */
        void addConnection(String address, Connection connection);

        void removeConnection(String address, Connection connection);

        CompletableFuture<byte[]> handleRequest(String method, byte[] request);
    }
}
