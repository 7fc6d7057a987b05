package org.gngtree.cluster.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gngtree.cluster.runtime.ReplicatedLog;

/** Keeps the first eight bytes of every command, as an id, in log order. */
final class RecordingStateMachine implements ReplicatedLog.StateMachine {
    private final List<Long> ids = new ArrayList<>();
    private volatile CompletableFuture<Void> applyPermission = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<Void> encodingPermission = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<Void> decodingPermission = CompletableFuture.completedFuture(null);

    synchronized List<Long> getIds() {
        return List.copyOf(ids);
    }

    /** Blocks every command until the returned future is completed, as a hung disk would. */
    CompletableFuture<Void> blockCommands() {
        applyPermission = new CompletableFuture<>();
        return applyPermission;
    }

    /** Blocks the encoding of every snapshot until the returned future is completed, as a large state would. */
    CompletableFuture<Void> blockSnapshots() {
        encodingPermission = new CompletableFuture<>();
        return encodingPermission;
    }

    /** Blocks the decoding of every snapshot until the returned future is completed, as a large state would. */
    CompletableFuture<Void> blockDecoding() {
        decodingPermission = new CompletableFuture<>();
        return decodingPermission;
    }

    @Override
    public byte[] applyCommand(long term, byte[] command) {
        applyPermission.join();
        synchronized (this) {
            ids.add(ByteBuffer.wrap(command).getLong());
        }
        return Arrays.copyOf(command, Long.BYTES);
    }

    @Override
    public synchronized Supplier<byte[]> captureSnapshot() {
        ByteBuffer buffer = ByteBuffer.allocate(ids.size() * Long.BYTES);
        ids.forEach(buffer::putLong);
        return () -> {
            encodingPermission.join();
            return buffer.array();
        };
    }

    @Override
    public synchronized void restoreSnapshot(byte[] snapshot) {
        decodingPermission.join();
        ids.clear();
        for (ByteBuffer buffer = ByteBuffer.wrap(snapshot); buffer.hasRemaining(); ) {
            ids.add(buffer.getLong());
        }
    }
}
