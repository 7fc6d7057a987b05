package org.gngtree.cluster.deletion;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.lease.EditAcknowledger;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.LostEdits;

/** Resolves the filter of a deletion to row ids, and commits them as an edit file. Runs on any node. Thread-safe. See journal/deletion.md. */
public final class DeletionService {

    /** An attempt is repeated only if another edit or a compaction has changed one of its chunks. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_RETRY_DELAY_MILLIS = 50;

    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final BlobReplicator replicator;
    private final RowMatcher matcher;
    private final OrphanService orphans;

    public DeletionService(
            NodeContext node, BlobStore store, BlobReplicator replicator, EditCache edits, OrphanService orphans) {
        this.orphans = orphans;
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.replicator = replicator;
        matcher = new RowMatcher(node, store, edits);
    }

    /** Returns the result of a dry run. */
    public Deletion countRows(String dataset, Filter filter) {
        Catalog catalog = catalogClient.readLatest();
        long rowCount = findMatches(catalog, dataset, new FilterSelector(matcher, filter)).stream()
                .mapToLong(match -> match.rows().rowCount())
                .sum();
        return new Deletion(dataset, catalog.getDatasetRevision(dataset), rowCount, Deletion.State.DRY_RUN);
    }

    /** Commits one deletion per idempotency {@code key}, and waits briefly for its acknowledgement. */
    public Deletion deleteRows(String dataset, Filter filter, String key, ClientRequest request) {
        long revision = commitDeletion(dataset, new FilterSelector(matcher, filter), key, request);
        long rowCount = countDeletedRows(node.getCatalog(), dataset, revision);
        boolean isAcknowledged =
                catalogClient.callLeader(EditAcknowledger.AWAIT, new EditAcknowledger.AwaitRequest(dataset, revision));
        return new Deletion(
                dataset, revision, rowCount, isAcknowledged ? Deletion.State.COMPLETE : Deletion.State.PENDING);
    }

    /** Ends the refusal of reads that {@link LostEdits} cause. A node refuses them until it has the new deletion, so that needs no wait. */
    public Deletion recoverDeletions(String dataset, boolean applies, String key, ClientRequest request) {
        Catalog catalog = catalogClient.readLatest();
        OrphanedEdits orphaned = new OrphanedEdits(node, orphans, catalog, catalog.requireDataset(dataset));
        List<String> names = orphaned.listNames(BlobKind.EDIT).stream()
                .filter(name -> LostEdits.awaitsDecision(catalog, name))
                .toList();
        long revision = catalog.getDatasetRevision(dataset);
        long rowCount = 0;
        if (applies && !names.isEmpty()) {
            revision = commitDeletion(dataset, RowSelector.fromIds(orphaned.loadIds(names)), key, request);
            rowCount = countDeletedRows(node.getCatalog(), dataset, revision);
        }
        catalogClient.submitCommand(new EditCommands.ResolveLostEdits(
                dataset, catalog.computeDatasetKey(dataset), catalog.findEpoch().computeIdFloor()));
        return new Deletion(dataset, revision, rowCount, Deletion.State.COMPLETE);
    }

    private long commitDeletion(String dataset, RowSelector selector, String key, ClientRequest request) {
        long revision = attemptDeletion(dataset, selector, key, request);
        long startNanoTime = node.scheduler().getNanoTime();
        while (revision == EditCommands.CommitDeletion.OUTDATED) {
            if (node.tasks().hasElapsed(startNanoTime, RETRY_TIMEOUT)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "concurrent deletions keep changing the matching chunks of dataset '" + dataset
                                + "'; repeat the request");
            }
            node.tasks()
                    .sleep(Duration.ofMillis(Math.floorMod(node.scheduler().getRandomLong(), MAX_RETRY_DELAY_MILLIS)));
            revision = attemptDeletion(dataset, selector, key, request);
        }
        return revision;
    }

    /** Any past revision has a status, because a deletion that matches no row leaves no record. */
    public Deletion describeDeletion(String dataset, long revision) {
        Catalog catalog = catalogClient.readLatest();
        DatasetEdits edits = catalog.requireDataset(dataset).input().edits();
        if (revision < 1 || revision > catalog.getDatasetRevision(dataset)) {
            throw new ApiException(
                    ErrorCode.NOT_FOUND,
                    "dataset '" + dataset + "' has no revision " + revision + "; the latest is "
                            + catalog.getDatasetRevision(dataset));
        }
        return new Deletion(
                dataset,
                revision,
                countDeletedRows(catalog, dataset, revision),
                edits.hasPendingEdit(revision) ? Deletion.State.PENDING : Deletion.State.COMPLETE);
    }

    private static long countDeletedRows(Catalog catalog, String dataset, long revision) {
        return Stream.ofNullable(catalog.datasets().get(dataset))
                .flatMap(found -> found.input().edits().listEdits(revision - 1, revision).stream())
                .mapToLong(Edit::rowCount)
                .sum();
    }

    private long attemptDeletion(String dataset, RowSelector selector, String key, ClientRequest request) {
        Catalog catalog = catalogClient.readLatest();
        String datasetKey = catalog.computeDatasetKey(dataset);
        var withoutRows = new EditCommands.CommitDeletion(key, dataset, datasetKey, null, List.of());
        List<RowMatcher.LiveMatch> matches;
        try {
            matches = withoutRows.isKeyUsedIn(catalog)
                            || request.findRefusal(catalog).isPresent()
                    ? List.of()
                    : findMatches(catalog, dataset, selector);
        } catch (ApiException error) {
            return refuseDeletion(request, withoutRows, error);
        }
        if (matches.isEmpty()) {
            return catalogClient.submitCommand(request.wrapCommand(withoutRows));
        }
        IdSet ids = IdSet.uniteSets(
                matches.stream().map(match -> IdSet.fromBytes(match.ids())).toList());
        long ownerId = openOwner(catalog.requireDataset(dataset));
        try {
            EditFile file = EditFile.encodeIds(ownerId, datasetKey, ids);
            Blob blob = replicator.replicateBytes(file.name(), file.contents());
            return catalogClient.submitCommand(request.wrapCommand(new EditCommands.CommitDeletion(
                    key,
                    dataset,
                    datasetKey,
                    blob,
                    matches.stream().map(RowMatcher.LiveMatch::rows).toList())));
        } catch (ApiException error) {
            node.scheduler()
                    .startThread(() -> Tasks.tryAction(
                            "Aborting an edit",
                            () -> catalogClient.submitCommand(new ImportCommands.AbortImport(ownerId))));
            throw error;
        }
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

    /** Makes a refusal final, unless another attempt has succeeded. The catalog does not get its message, which can quote the filter. */
    private long refuseDeletion(ClientRequest request, Command command, ApiException error) {
        if (!Refusal.isDefinite(error)) {
            throw error;
        }
        try {
            return catalogClient.submitCommand(
                    request.refuseCommand(command, new Refusal(error.getCode(), "the deletion is refused")));
        } catch (ApiException recorded) {
            throw Refusal.isDefinite(recorded) ? error : recorded;
        }
    }

    private List<RowMatcher.LiveMatch> findMatches(Catalog catalog, String dataset, RowSelector selector) {
        Dataset current = catalog.requireDataset(dataset);
        return matcher.sumRows(
                catalog,
                current.dimension(),
                selector.selectRows(
                        catalog, current, SnapshotChunks.selectRetained(current).listChunks()));
    }
}
