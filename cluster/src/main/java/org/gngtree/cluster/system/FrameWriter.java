package org.gngtree.cluster.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The send queue of one connection, confined to its event loop.
 *
 * <p>Queued payloads stay in the arrays of their callers. They are copied once, into one buffer at a time, so a
 * connection holds at most {@link #BUFFER_BYTES} of direct memory however slowly the peer reads. Small frames share a
 * buffer and therefore a system call.
 */
final class FrameWriter {
    /** Each write ends with a partial packet and wakes the peer, so small buffers cost processor time on both sides. */
    static final int BUFFER_BYTES = 512 << 10;

    private final Deque<Frame> queue = new ArrayDeque<>();
    private final AtomicLong queuedBytes;
    private @Nullable Channel channel;
    private boolean writing;

    /** The bytes of the first frame's payload that are already written, or -1 before its header is written. */
    private int payloadOffset = -1;

    /** Creates a writer that counts the payloads in its queue, and its unsent buffer, in {@code queuedBytes}. */
    FrameWriter(AtomicLong queuedBytes) {
        this.queuedBytes = queuedBytes;
    }

    /** Starts to write the queue to a connected channel. */
    void attachChannel(Channel connectedChannel) {
        channel = connectedChannel;
        scheduleWrite();
    }

    void enqueueFrame(Frame frame) {
        queue.add(frame);
        queuedBytes.addAndGet(frame.payload().length);
        scheduleWrite();
    }

    /** Removes the request {@code callId} from the queue unless a part of it is already written. */
    void discardRequest(long callId) {
        Iterator<Frame> frames = queue.iterator();
        if (payloadOffset >= 0) {
            frames.next();
        }
        while (frames.hasNext()) {
            Frame frame = frames.next();
            if (frame.type() == Frame.Type.REQUEST && frame.callId() == callId) {
                frames.remove();
                queuedBytes.addAndGet(-frame.payload().length);
                return;
            }
        }
    }

    boolean isIdle() {
        return queue.isEmpty() && !writing;
    }

    void discardAll() {
        queue.forEach(frame -> queuedBytes.addAndGet(-frame.payload().length));
        queue.clear();
        payloadOffset = -1;
    }

    /** Each buffer is a separate task, so that the connections of an event loop take turns. */
    private void scheduleWrite() {
        Channel target = channel;
        if (target != null && !writing && !queue.isEmpty()) {
            writing = true;
            target.eventLoop().execute(() -> writeBuffer(target));
        }
    }

    private void writeBuffer(Channel target) {
        try {
            ByteBuf buffer = fillBuffer(target);
            int byteCount = buffer.readableBytes();
            queuedBytes.addAndGet(byteCount);
            target.writeAndFlush(buffer).addListener(result -> {
                queuedBytes.addAndGet(-byteCount);
                writing = false;
                if (result.isSuccess()) {
                    scheduleWrite();
                } else if (target.isOpen()) {
                    target.pipeline().fireExceptionCaught(result.cause());
                }
            });
        } catch (RuntimeException | OutOfMemoryError failure) {
            target.pipeline().fireExceptionCaught(failure);
        }
    }

    private ByteBuf fillBuffer(Channel target) {
        ByteBuf buffer = target.alloc().directBuffer(estimateBufferBytes(), BUFFER_BYTES);
        while (!queue.isEmpty()) {
            Frame frame = queue.getFirst();
            if (payloadOffset < 0) {
                byte[] name = frame.name().getBytes(StandardCharsets.UTF_8);
                if (buffer.writableBytes() < Frame.HEADER_BYTES + name.length) {
                    break;
                }
                buffer.writeByte(frame.type().code).writeByte(name.length).writeInt(frame.payload().length);
                buffer.writeLong(frame.callId()).writeBytes(name);
                payloadOffset = 0;
            }
            int byteCount = Math.min(buffer.writableBytes(), frame.payload().length - payloadOffset);
            buffer.writeBytes(frame.payload(), payloadOffset, byteCount);
            payloadOffset += byteCount;
            if (payloadOffset < frame.payload().length) {
                break;
            }
            queuedBytes.addAndGet(-queue.removeFirst().payload().length);
            payloadOffset = -1;
        }
        return buffer;
    }

    private int estimateBufferBytes() {
        int byteCount = -Math.max(payloadOffset, 0);
        for (Frame frame : queue) {
            byteCount += Frame.HEADER_BYTES + Frame.MAX_NAME_BYTES + frame.payload().length;
            if (byteCount >= BUFFER_BYTES) {
                return BUFFER_BYTES;
            }
        }
        return byteCount;
    }
}
