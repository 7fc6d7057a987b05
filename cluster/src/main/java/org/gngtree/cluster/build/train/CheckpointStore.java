package org.gngtree.cluster.build.train;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.core.tree.UpperTree;

/** Stores and loads the upper trees from which a new leader resumes. A checkpoint only saves time, so nothing fails with it. */
public final class CheckpointStore {
    private final Scheduler scheduler;

    private final BlobTransfer transfer;
    private final BlobReplicator replicator;

    public CheckpointStore(Scheduler scheduler, BlobTransfer transfer, BlobReplicator replicator) {
        this.scheduler = scheduler;

        this.transfer = transfer;
        this.replicator = replicator;
    }

    Optional<UpperTree> tryLoadTree(Build build) {
        Build.Checkpoint checkpoint = build.checkpoint();
        AtomicReference<byte[]> bytes = new AtomicReference<>();
        if (checkpoint != null) {
            Tasks.tryAction("Loading a checkpoint", () -> bytes.set(transfer.loadBytes(checkpoint.blob())));
        }
        return Optional.ofNullable(bytes.get()).map(UpperTree::fromBytes);
    }

    void saveInBackground(Leadership leadership, BuildKey key, UpperTree tree) {
        int levelCount = tree.getLevels().size();
        scheduler.startThread(() -> Tasks.tryAction("Saving a checkpoint", () -> {
            Blob blob = replicator.replicateBytes(key.getCheckpointName(levelCount), tree.toBytes());
            Build.Checkpoint checkpoint = new Build.Checkpoint(levelCount, blob);
            leadership.commitCommand(new BuildCommands.SaveCheckpoint(key.id(), checkpoint));
        }));
    }
}
