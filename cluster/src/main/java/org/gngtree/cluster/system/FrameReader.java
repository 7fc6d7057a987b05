package org.gngtree.cluster.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;
import org.gngtree.cluster.runtime.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the bytes of one connection into {@link Frame}s.
 *
 * <p>Payload bytes are copied straight into their final array and the network buffers are released at once, so direct
 * memory does not grow with the frame size. While the {@link ReceiveBudget} has no room for a large payload, the
 * connection is not read, and TCP slows the sender down.
 */
final class FrameReader extends ChannelInboundHandlerAdapter {
    private static final int MAX_UNBUDGETED_BYTES = 64 << 10;

    private final ReceiveBudget budget;
    private final Queue<ByteBuf> input = new ArrayDeque<>();
    private final ByteBuf header = Unpooled.wrappedBuffer(new byte[Frame.HEADER_BYTES + Frame.MAX_NAME_BYTES])
            .clear();
    private byte @Nullable [] payload;
    private int payloadOffset;
    private int reservedBytes;
    private boolean suspended;
    private boolean closed;

    FrameReader(ReceiveBudget budget) {
        this.budget = budget;
    }

    boolean hasPartialFrame() {
        return header.isReadable();
    }

    /** Returns whether the connection waits for the budget instead of reading. */
    boolean isSuspended() {
        return suspended;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
        input.add((ByteBuf) message);
        decodeInput(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        closed = true;
        input.forEach(ByteBuf::release);
        input.clear();
        releaseReservation();
    }

    private void decodeInput(ChannelHandlerContext context) throws IOException {
        while (!suspended && !input.isEmpty()) {
            ByteBuf buffer = input.element();
            if (payload == null) {
                readHeader(context, buffer);
            }
            Frame frame = readPayload(buffer);
            if (!buffer.isReadable() && !suspended) {
                input.remove().release();
            }
            if (frame != null) {
                context.fireChannelRead(frame);
            }
        }
    }

    private void readHeader(ChannelHandlerContext context, ByteBuf buffer) throws IOException {
        if (!fillHeader(buffer, Frame.HEADER_BYTES) || !fillHeader(buffer, Frame.HEADER_BYTES + getNameLength())) {
            return;
        }
        int payloadLength = header.getInt(2);
        if (payloadLength < 0 || payloadLength > Transport.MAX_MESSAGE_BYTES) {
            throw new IOException(
                    "payload length %d is outside 0..%d".formatted(payloadLength, Transport.MAX_MESSAGE_BYTES));
        }
        if (payloadLength > MAX_UNBUDGETED_BYTES && reservedBytes == 0) {
            if (!budget.reserveBytes(payloadLength, () -> resumeReading(context, payloadLength))) {
                suspended = true;
                context.channel().config().setAutoRead(false);
                return;
            }
            reservedBytes = payloadLength;
        }
        payload = new byte[payloadLength];
        payloadOffset = 0;
    }

    /** Returns whether the header has at least {@code length} bytes after the copy. */
    private boolean fillHeader(ByteBuf buffer, int length) {
        header.writeBytes(buffer, Math.clamp(length - header.writerIndex(), 0, buffer.readableBytes()));
        return header.writerIndex() >= length;
    }

    private @Nullable Frame readPayload(ByteBuf buffer) throws IOException {
        if (payload == null) {
            return null;
        }
        int byteCount = Math.min(buffer.readableBytes(), payload.length - payloadOffset);
        buffer.readBytes(payload, payloadOffset, byteCount);
        payloadOffset += byteCount;
        if (payloadOffset < payload.length) {
            return null;
        }
        String name = header.toString(Frame.HEADER_BYTES, getNameLength(), StandardCharsets.UTF_8);
        Frame frame = new Frame(Frame.Type.fromCode(header.getByte(0)), header.getLong(6), name, payload);
        header.clear();
        payload = null;
        releaseReservation();
        return frame;
    }

    private int getNameLength() {
        return header.getUnsignedByte(1);
    }

    private void resumeReading(ChannelHandlerContext context, int grantedBytes) {
        reservedBytes = grantedBytes;
        if (closed) {
            releaseReservation();
            return;
        }
        suspended = false;
        context.channel().config().setAutoRead(true);
        try {
            decodeInput(context);
        } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            context.fireExceptionCaught(failure);
        }
    }

    private void releaseReservation() {
        budget.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }
}
