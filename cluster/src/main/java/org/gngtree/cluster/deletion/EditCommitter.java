package org.gngtree.cluster.deletion;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ContentHashes;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.EditHistory;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditRewriter;
import org.gngtree.cluster.edit.EditScope;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.lease.EditAcknowledger;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.LostEdits;

/** Turns selected rows into a replicated edit file and a command. Thread-safe. */
public final class EditCommitter {
    /** An attempt is repeated only if another command has changed what it was based on. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_RETRY_DELAY_MILLIS = 50;

    final RowMatcher matcher;
    final EditCache edits;
    final EditRewriter rewriter;
    final EditFileRestorer restorer;
    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final LostImportGuard lostImportGuard;

    public EditCommitter(
            NodeContext node, BlobStore store, BlobReplicator replicator, EditCache edits, OrphanService orphans) {
        this.node = node;
        this.catalogClient = node.catalogClient();

        this.edits = edits;
        matcher = new RowMatcher(node, store, edits);
        lostImportGuard = new LostImportGuard(catalogClient, orphans);
        rewriter = new EditRewriter(node, replicator);
        restorer = new EditFileRestorer(matcher, edits, replicator);
    }

    /** Returns the rows that the edit of {@code revision} has corrected, or else deleted. */
    long countRows(Catalog catalog, String dataset, long revision, boolean isCorrection) {
        Edit edit = EditHistory.fromCatalog(catalog, dataset).findEdit(revision).orElse(null);
        if (edit == null || edit.firstRevision() == null) {
            return edit != null && (edit.corrected() != null) == isCorrection ? edit.rowCount() : 0;
        }
        return IdSet.uniteSets(edits.fetchSections(edit.fileName()).stream()
                        .filter(section ->
                                section.revision() == revision && (section.correction() != null) == isCorrection)
                        .map(EditSection::ids)
                        .toList())
                .countIds();
    }

    /** Any past revision has a status, because an edit that matches no row leaves no record. */
    static Deletion.State findState(Catalog catalog, String dataset, long revision) {
        EditHistory recorded =
                EditHistory.fromCatalog(catalog, catalog.requireDataset(dataset).name());
        if (revision < 1 || revision > catalog.getDatasetRevision(dataset)) {
            throw new ApiException(
                    ErrorCode.NOT_FOUND,
                    "dataset '" + dataset + "' has no revision " + revision + "; the latest is "
                            + catalog.getDatasetRevision(dataset));
        }
        return recorded.hasPendingEdit(revision) ? Deletion.State.PENDING : Deletion.State.COMPLETE;
    }

    /** Returns the revision that {@link #commitEdit} has created for {@code key}. */
    static Optional<Long> findRevision(Catalog catalog, String dataset, String key) {
        return Stream.of(key, ClientRequest.hashKey(key))
                .flatMap(stored ->
                        EditCommands.CommitEdit.createWithoutRows(catalog, dataset, stored)
                                .findRevision(catalog)
                                .stream())
                .findFirst();
    }

    /** Commits what {@code planner} derives from the latest catalog, once per idempotency {@code key}, and returns its revision. */
    long commitEdit(String dataset, String key, ClientRequest request, Function<Catalog, Plan> planner) {
        return commitEdit(dataset, key, request, planner, _ -> true, false);
    }

    /** Like {@link #commitEdit}, for a {@code planner} that selects by {@code filter}, which must not match a row of an open import either. */
    long commitFilteredEdit(
            String dataset, Filter filter, String key, ClientRequest request, Function<Catalog, Plan> planner) {
        OpenImportGuard guard = new OpenImportGuard(node, matcher);
        return commitEdit(
                dataset,
                key,
                request,
                planner,
                catalog -> {
                    lostImportGuard.recordMatchingChunks(catalog, dataset, filter);
                    return guard.abortMatchingImports(catalog, dataset, filter);
                },
                true);
    }

    /** {@code preparation} runs before each commit of a new plan, and returns false if its catalog is outdated. See {@link #commitPlan} for {@code isFiltered}. */
    private long commitEdit(
            String dataset,
            String key,
            ClientRequest plainRequest,
            Function<Catalog, Plan> planner,
            Predicate<Catalog> preparation,
            boolean isFiltered) {
        return repeatAttempt(catalog -> {
            // An attempt at feature level 1, which may have reached release 0.5.0, has used the plain key and digest.
            var plainCommand = EditCommands.CommitEdit.createWithoutRows(catalog, dataset, key);
            boolean isPlain = catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2
                    || plainCommand.findRevision(catalog).isPresent()
                    || plainRequest.findRefusal(catalog).isPresent();
            var withoutRows = isPlain
                    ? plainCommand
                    : EditCommands.CommitEdit.createWithoutRows(catalog, dataset, ClientRequest.hashKey(key));
            ClientRequest request = isPlain ? plainRequest : plainRequest.concealParameters(key);
            if (withoutRows.findRevision(catalog).isPresent()
                    || request.findRefusal(catalog).isPresent()) {
                return commitPlan(catalog, withoutRows, Plan.NONE, false, request::wrapCommand);
            }
            Plan plan;
            try {
                plan = planner.apply(catalog);
            } catch (ApiException error) {
                return refuseEdit(request, withoutRows, error);
            }
            return preparation.test(catalog)
                    ? commitPlan(catalog, withoutRows, plan, isFiltered, request::wrapCommand)
                    : EditCommands.CommitEdit.OUTDATED;
        });
    }

    /** Makes a refusal final, unless another attempt has succeeded. The catalog does not get its message, which can quote the filter. */
    private long refuseEdit(ClientRequest request, Command command, ApiException error) {
        if (!Refusal.isDefinite(error)) {
            throw error;
        }
        try {
            return catalogClient.submitCommand(
                    request.refuseCommand(command, new Refusal(error.getCode(), "the edit is refused")));
        } catch (ApiException recorded) {
            throw Refusal.isDefinite(recorded) ? error : recorded;
        }
    }

    /** Returns the first result of {@code attempt} on the latest catalog that is not {@link EditCommands.CommitEdit#OUTDATED}. */
    long repeatAttempt(ToLongFunction<Catalog> attempt) {
        long revision = attempt.applyAsLong(catalogClient.readLatest());
        long startNanoTime = node.scheduler().getNanoTime();
        while (revision == EditCommands.CommitEdit.OUTDATED) {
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

    /** Throws while {@code dataset} may lack a correction, because {@code selector} would match the old values. */
    List<RowMatcher.LiveMatch> findMatches(Catalog catalog, String dataset, RowSelector selector) {
        new LostEdits(catalog).checkReadable(catalog, dataset);
        return sumMatches(catalog, dataset, selector);
    }

    /** Like {@link #findMatches}, for rows that are selected by id. */
    List<RowMatcher.LiveMatch> findMatches(Catalog catalog, String dataset, IdSet ids) {
        return sumMatches(catalog, dataset, RowSelector.fromIds(ids));
    }

    private List<RowMatcher.LiveMatch> sumMatches(Catalog catalog, String dataset, RowSelector selector) {
        Dataset current = catalog.requireDataset(dataset);
        return matcher.sumRows(
                catalog,
                current.dimension(),
                selector.selectRows(
                        catalog, current, SnapshotChunks.selectRetained(current).listChunks()));
    }

    /**
     * Returns whether an edit without matches needs a file, because its filter may match rows that it could not examine: those in orphaned
     * files, or those of a dropped or lost file that no edit has recorded yet.
     */
    private boolean hasUnexaminedRows(Catalog catalog, Dataset dataset) {
        if (catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return false;
        }
        List<Edit> listed = dataset.input().edits().edits();
        // An unerased edit already marks all orphaned files as blocking, unless it was released before the recovery.
        long idFloor = catalog.findEpoch().computeIdFloor();
        if (listed.stream().allMatch(edit -> edit.erased() || (edit.releaseId() != null && edit.releaseId() <= idFloor))
                && catalog.orphanReports().values().stream().anyMatch(report -> report.fileCount() > 0)) {
            return true;
        }
        EditScope scope = EditScope.fromEdit(catalog, dataset.input(), IdSet.fromIds());
        return !EditScope.NONE.coversMissedFiles(scope)
                && (listed.isEmpty()
                        || EditCache.tryRead(() ->
                                        edits.fetchSections(listed.getLast().fileName()))
                                .filter(sections ->
                                        EditScope.uniteScopes(sections).coversMissedFiles(scope))
                                .isEmpty());
    }

    /**
     * Returns the content hashes of the files whose import an edit has aborted, and that no edit file has yet. A restore loses the catalog's
     * record. See journal/K1162-restore-forgets-aborted-import.md.
     */
    private Set<Long> listUnrecordedAborts(Dataset dataset) {
        // The catalog of the plan precedes the aborts of this attempt.
        Set<Long> hashes = node.getCatalog().imports().values().stream()
                .filter(source -> source.dataset().equals(dataset.name()))
                .flatMap(source -> source.listEditedContents().stream())
                .map(ContentHashes::hashContents)
                .collect(Collectors.toCollection(TreeSet::new));
        for (Edit edit : dataset.input().edits().edits().reversed()) {
            if (hashes.isEmpty()) {
                break;
            }
            EditCache.tryRead(() -> edits.fetchSections(edit.fileName()))
                    .ifPresent(sections ->
                            hashes.removeAll(EditScope.uniteScopes(sections).contentHashes()));
        }
        return hashes;
    }

    /**
     * Stores the edit file of {@code plan}, adds it to {@code withoutRows}, and submits what {@code wrapper} makes of that command.
     *
     * @param isFiltered whether the plan selects by value. Without matches, it can then still leave a file: a deletion of no row
     */
    long commitPlan(
            Catalog catalog,
            EditCommands.CommitEdit withoutRows,
            Plan plan,
            boolean isFiltered,
            Function<EditCommands.CommitEdit, Command> wrapper) {
        Dataset dataset = catalog.datasets().get(withoutRows.dataset());
        Set<Long> abortedHashes = dataset != null && isFiltered ? listUnrecordedAborts(dataset) : Set.of();
        if (dataset == null
                || (plan.matches.isEmpty()
                        && abortedHashes.isEmpty()
                        && !(isFiltered && hasUnexaminedRows(catalog, dataset)))) {
            return catalogClient.submitCommand(wrapper.apply(withoutRows));
        }
        IdSet ids = plan.uniteIds();
        boolean isDeletion = plan.corrections.isEmpty() || plan.matches.isEmpty();
        return rewriter.runWithOwner(dataset, ownerId -> {
            List<EditSection> sections = new ArrayList<>(
                    isDeletion
                            ? List.of(new EditSection(ownerId, 0, ids, null))
                            : plan.corrections.stream()
                                    .map(correction -> new EditSection(ownerId, 0, correction.pendingIds(), correction))
                                    .toList());
            sections.set(
                    0,
                    sections.getFirst()
                            .withScope(EditScope.fromEdit(catalog, dataset.input(), ids)
                                    .addHashes(plan.lostContentHashes)
                                    .addHashes(abortedHashes)));
            return catalogClient.submitCommand(wrapper.apply(withoutRows.withRows(
                    rewriter.storeFile(ownerId, withoutRows.datasetKey(), sections),
                    plan.matches.stream().map(RowMatcher.LiveMatch::rows).toList(),
                    isDeletion
                            ? null
                            : new Edit.Corrected(
                                    ids.getMinId(),
                                    ids.getMaxId(),
                                    Edit.Corrected.hashChunks(plan.matches.stream()
                                            .map(match -> match.rows().chunkName()))))));
        });
    }

    /** Waits a few seconds for the acknowledgement of the committed {@code revision}. */
    Deletion.State awaitEdit(String dataset, long revision) {
        return catalogClient.callLeader(EditAcknowledger.AWAIT, new EditAcknowledger.AwaitRequest(dataset, revision))
                ? Deletion.State.COMPLETE
                : Deletion.State.PENDING;
    }

    Deletion awaitDeletion(String dataset, long revision) {
        return new Deletion(
                dataset,
                revision,
                countRows(node.getCatalog(), dataset, revision, false),
                awaitEdit(dataset, revision));
    }

    /**
     * The rows of one edit, and their {@code corrections}, which a deletion lacks.
     *
     * @param lostContentHashes those of the lost edits that it repeats, whose files can be purged before the next restore
     */
    record Plan(
            List<RowMatcher.LiveMatch> matches, List<EditSection.Correction> corrections, Set<Long> lostContentHashes) {
        static final Plan NONE = createDeletion(List.of());

        Plan(List<RowMatcher.LiveMatch> matches, List<EditSection.Correction> corrections) {
            this(matches, corrections, Set.of());
        }

        static Plan createDeletion(List<RowMatcher.LiveMatch> matches) {
            return new Plan(matches, List.of());
        }

        /**
         * Adds {@code rowCount} rows that no listed chunk has, such as those of the lost imports with {@code contentHashes}. The edit then counts them as pending until
         * the orphaned files are purged.
         */
        Plan withUnlistedRows(long rowCount, Set<Long> contentHashes) {
            if (rowCount <= 0) {
                return this;
            }
            var rows = new EditCommands.MatchedRows("", 0, Math.clamp(rowCount, 0, Integer.MAX_VALUE), 0, 0, -1);
            return new Plan(
                    Stream.concat(
                                    matches.stream(),
                                    Stream.of(new RowMatcher.LiveMatch(
                                            rows, IdSet.fromIds().toBytes())))
                            .toList(),
                    corrections,
                    contentHashes);
        }

        long countRows() {
            return matches.stream().mapToLong(match -> match.rows().rowCount()).sum();
        }

        IdSet uniteIds() {
            return IdSet.uniteSets(
                    matches.stream().map(match -> IdSet.fromBytes(match.ids())).toList());
        }
    }
}
