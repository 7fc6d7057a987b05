package org.gngtree.cluster.deletion;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.lease.EditAcknowledger;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;

/** Turns selected rows into a replicated edit file and a command. Thread-safe. */
public final class EditCommitter {
    /** An attempt is repeated only if another command has changed what it was based on. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_RETRY_DELAY_MILLIS = 50;

    final RowMatcher matcher;
    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final BlobReplicator replicator;

    public EditCommitter(NodeContext node, BlobStore store, BlobReplicator replicator, EditCache edits) {
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.replicator = replicator;
        matcher = new RowMatcher(node, store, edits);
    }

    static long countDeletedRows(Catalog catalog, String dataset, long revision) {
        return Stream.ofNullable(catalog.datasets().get(dataset))
                .flatMap(found -> found.input().edits().listEdits(revision - 1, revision).stream())
                .mapToLong(Edit::rowCount)
                .sum();
    }

    /** Returns the first result of {@code attempt} on the latest catalog that is not {@link EditCommands.CommitDeletion#OUTDATED}. */
    long repeatAttempt(ToLongFunction<Catalog> attempt) {
        long revision = attempt.applyAsLong(catalogClient.readLatest());
        long startNanoTime = node.scheduler().getNanoTime();
        while (revision == EditCommands.CommitDeletion.OUTDATED) {
            if (node.tasks().hasElapsed(startNanoTime, RETRY_TIMEOUT)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "concurrent requests keep changing the rows of the dataset; repeat the request");
            }
            node.tasks()
                    .sleep(Duration.ofMillis(Math.floorMod(node.scheduler().getRandomLong(), MAX_RETRY_DELAY_MILLIS)));
            revision = attempt.applyAsLong(catalogClient.readLatest());
        }
        return revision;
    }

    List<RowMatcher.LiveMatch> findMatches(Catalog catalog, String dataset, RowSelector selector) {
        Dataset current = catalog.requireDataset(dataset);
        return matcher.sumRows(
                catalog,
                current.dimension(),
                selector.selectRows(
                        catalog, current, SnapshotChunks.selectRetained(current).listChunks()));
    }

    /** Stores the ids of {@code matches}, adds them to {@code withoutRows}, and submits what {@code wrapper} makes of that command. */
    long commitMatches(
            Catalog catalog,
            EditCommands.CommitDeletion withoutRows,
            List<RowMatcher.LiveMatch> matches,
            Function<EditCommands.CommitDeletion, Command> wrapper) {
        if (matches.isEmpty()) {
            return catalogClient.submitCommand(wrapper.apply(withoutRows));
        }
        IdSet ids = IdSet.uniteSets(
                matches.stream().map(match -> IdSet.fromBytes(match.ids())).toList());
        long ownerId = openOwner(catalog.requireDataset(withoutRows.dataset()));
        try {
            EditFile file = EditFile.encodeIds(ownerId, withoutRows.datasetKey(), ids);
            return catalogClient.submitCommand(wrapper.apply(new EditCommands.CommitDeletion(
                    withoutRows.key(),
                    withoutRows.dataset(),
                    withoutRows.datasetKey(),
                    replicator.replicateBytes(file.name(), file.contents()),
                    matches.stream().map(RowMatcher.LiveMatch::rows).toList())));
        } catch (ApiException error) {
            node.scheduler()
                    .startThread(() -> Tasks.tryAction(
                            "Aborting an edit",
                            () -> catalogClient.submitCommand(new ImportCommands.AbortImport(ownerId))));
            throw error;
        }
    }

    /** Waits a few seconds for the acknowledgement of the committed {@code revision}. */
    Deletion awaitDeletion(String dataset, long revision) {
        long rowCount = countDeletedRows(node.getCatalog(), dataset, revision);
        boolean isAcknowledged =
                catalogClient.callLeader(EditAcknowledger.AWAIT, new EditAcknowledger.AwaitRequest(dataset, revision));
        return new Deletion(
                dataset, revision, rowCount, isAcknowledged ? Deletion.State.COMPLETE : Deletion.State.PENDING);
    }

    /** The dataset may have been replaced by one with another schema. The next attempt decides whether that refuses the request. */
    private long openOwner(Dataset dataset) {
        try {
            return catalogClient.submitCommand(
                    EditCommands.createOwner(dataset, node.scheduler().getRandomLong()));
        } catch (ApiException error) {
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error);
        }
    }
}
