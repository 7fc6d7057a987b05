package org.gngtree.cluster.system;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** An event loop, the receive budget that its connections share, and the payload bytes in their send queues. */
record NetworkThread(EventLoop eventLoop, ReceiveBudget budget, AtomicLong queuedBytes) implements AutoCloseable {

    /** Starts the thread at once, so that it cannot inherit the priority of a background thread that uses it first. */
    static NetworkThread start(String name, long budgetBytes) {
        EventLoop eventLoop = new MultiThreadIoEventLoopGroup(
                        1, Thread.ofPlatform().daemon().name(name).factory(), NioIoHandler.newFactory())
                .next();
        eventLoop.execute(() -> {});
        return new NetworkThread(eventLoop, new ReceiveBudget(budgetBytes, eventLoop), new AtomicLong());
    }

    /** Closes the connections of the event loop and waits for its thread. */
    @Override
    public void close() {
        eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
