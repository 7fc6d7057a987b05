package org.gngtree.cluster.deletion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.cluster.column.LostAttributes;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.erasure.ChunkRecovery;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanedEdits;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.kernel.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * One decision about orphaned edit files of {@code dataset}, after a restore or a forced recovery. See journal/edit-merging.md.
 *
 * @param ownerIds those of the undecided files that {@code request} has found. The decision covers no others
 */
record EditRecovery(
        NodeContext node, EditCommitter committer, String dataset, ClientRequest request, SortedSet<Long> ownerIds) {
    /**
     * Writes the files of the listed edits again that the lost history has merged or rewritten, and returns the sections of the lost edits.
     * {@code orphanedFiles} also has files that were replaced or abandoned before the backup, and not yet deleted.
     *
     * @param skipsUncertain whether to omit a correction that an unreadable listed file may have, instead of throwing
     */
    List<EditSection> restoreListedEdits(
            SequencedMap<String, List<EditSection>> orphanedFiles, boolean skipsUncertain) {
        if (orphanedFiles.isEmpty()) {
            return List.of();
        }
        Catalog catalog = node.getCatalog();
        Dataset current = catalog.requireDataset(dataset);
        DatasetEdits listed = current.input().edits();
        Map<Edit, List<EditSection>> newerSections = findNewerSections(listed, orphanedFiles);
        List<EditSection> listedSections = new ArrayList<>();
        NavigableMap<Long, Edit> unreadableEdits = new TreeMap<>();
        for (Edit edit : listed.edits()) {
            List<EditSection> parts = newerSections.get(edit);
            Optional.ofNullable(parts)
                    .or(() -> findOrigins(edit))
                    .ifPresentOrElse(
                            listedSections::addAll,
                            () -> unreadableEdits.put(BlobNames.getOwnerId(edit.fileName()), edit));
            if (parts != null
                    && !committer.rewriter.replaceEdits(current, new LinkedHashMap<>(Map.of(edit, parts)), true)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the edits of dataset '" + dataset + "' have changed; repeat the request");
            }
        }
        Set<Long> listedOriginIds =
                listedSections.stream().map(EditSection::originId).collect(Collectors.toSet());
        // An attempt commits only if no correction has since it began, so an unlisted earlier one has failed.
        long lastCorrectionId = listedSections.stream()
                .filter(section -> section.correction() != null)
                .mapToLong(EditSection::originId)
                .filter(originId -> originId <= catalog.findEpoch().computeIdFloor())
                .reduce(0, Math::max);
        Set<Long> decidedIds = Objects.requireNonNullElse(listed.decidedOwnerIds(), Set.of());
        List<EditSection> lostSections = new ArrayList<>();
        for (EditSection section : OrphanedEdits.selectNewestSections(orphanedFiles)) {
            if (listedOriginIds.contains(section.originId())
                    || (section.correction() != null
                            && (section.originId() <= lastCorrectionId || decidedIds.contains(section.originId())))) {
                continue;
            }
            // The origins in a rewritten file are below its owner id.
            Map.Entry<Long, Edit> unreadable = unreadableEdits.higherEntry(section.originId());
            if (section.correction() == null || unreadable == null) {
                lostSections.add(section);
            } else if (!skipsUncertain && !isKnownToBeListed(catalog, listed, section)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "the edit file " + unreadable.getValue().fileName() + " of dataset '" + dataset
                                + "' is unreadable, so it is unknown whether the dataset has the orphaned correction "
                                + section.originId() + " of " + section.ids().countIds() + " rows with ids from "
                                + section.ids().getMinId() + " to "
                                + section.ids().getMaxId()
                                + "; start all workers or, if the file is lost, repeat the request with --accept-missing-rows"
                                + " (accept_missing_rows=true), which skips such corrections, and check those rows");
            }
        }
        return lostSections;
    }

    /** The command that lists an edit also commits the import that owns its first file. The catalog keeps that for seven days. */
    private static boolean isKnownToBeListed(Catalog catalog, DatasetEdits listed, EditSection section) {
        Import owner = catalog.imports().get(section.originId());
        return (owner != null && owner.state().isCommitted()) || listed.listsRevision(section.revision());
    }

    /**
     * Returns the sections of {@code edit}, of which the caller uses only the origin and the kind. For an unreadable file, one section with its
     * owner id stands for them, unless it is a rewritten one with corrections, whose origins are unknown.
     */
    private Optional<List<EditSection>> findOrigins(Edit edit) {
        IdSet noIds = IdSet.fromIds();
        EditSection placeholder = new EditSection(
                BlobNames.getOwnerId(edit.fileName()),
                0,
                noIds,
                edit.corrected() == null ? null : new EditSection.Correction(noIds, new TreeMap<>()));
        return EditCache.tryRead(() -> committer.edits.fetchSections(edit.fileName()))
                .or(() -> Optional.of(List.of(placeholder))
                        .filter(_ -> edit.firstRevision() == null || edit.corrected() == null));
    }

    /** Returns the sections of each listed edit in the newest of {@code orphanedFiles} that has them all, unless its own file is newer. */
    private static Map<Edit, List<EditSection>> findNewerSections(
            DatasetEdits listed, SequencedMap<String, List<EditSection>> orphanedFiles) {
        Map<Edit, List<EditSection>> sectionsByEdit = new HashMap<>();
        orphanedFiles.forEach((name, sections) -> sections.stream()
                .collect(Collectors.groupingBy(section -> listed.findEdit(section.revision())))
                .forEach((found, parts) -> found.filter(
                                edit -> BlobNames.getOwnerId(name) > BlobNames.getOwnerId(edit.fileName())
                                        && parts.getFirst().revision() == edit.resolveFirstRevision()
                                        && parts.getLast().revision() == edit.revision())
                        .ifPresent(edit -> sectionsByEdit.put(edit, parts))));
        return sectionsByEdit;
    }

    /**
     * Deletes the live rows among {@code staleIds}, whose corrected values are erased, so that their old ones do not return. Throws instead
     * if one of them is not among {@code deletableIds}, which is null if all are.
     */
    void deleteStaleRows(IdSet staleIds, @Nullable IdSet deletableIds, String key) {
        if (staleIds.isEmpty()) {
            return;
        }
        Function<Catalog, EditCommitter.Plan> planner =
                catalog -> EditCommitter.Plan.createDeletion(committer.findMatches(catalog, dataset, staleIds));
        IdSet liveIds = planner.apply(node.getCatalog()).uniteIds();
        IdSet refusedIds = liveIds.subtractSet(Objects.requireNonNullElse(deletableIds, liveIds));
        if (!refusedIds.isEmpty()) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "no reachable file has the corrected values of " + refusedIds.countIds() + " rows of dataset '"
                            + dataset
                            + "' with ids from " + refusedIds.getMinId() + " to " + refusedIds.getMaxId()
                            + "; start and adopt all workers or, if their file or dataset was removed since the backup, delete them by repeating the"
                            + " request with --accept-missing-rows (accept_missing_rows=true)");
        }
        if (!liveIds.isEmpty()) {
            committer.commitEdit(dataset, qualifyKey("stale-rows", key), request, planner);
        }
    }

    /** Adds the attributes that the corrections among {@code sections} set on listed rows. Throws if one does not fit, unless {@code acceptsLoss}. */
    void restoreAttributes(List<EditSection> sections, boolean acceptsLoss) {
        List<Chunk> chunks = SnapshotChunks.selectRetained(node.getCatalog().requireDataset(dataset))
                .listChunks();
        List<ColumnSelector> refused = LostAttributes.restoreColumns(
                node,
                dataset,
                EditSection.listPendingCorrections(sections).stream()
                        .filter(correction ->
                                !correction.pendingIds().selectChunks(chunks).isEmpty())
                        .flatMap(correction -> correction.values().entrySet().stream())
                        .map(value -> new ColumnSelector(
                                value.getKey(), value.getValue().type()))
                        .toList());
        if (!refused.isEmpty() && !acceptsLoss) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    LostAttributes.describeRefusal(dataset, refused.getFirst().key()));
        }
    }

    /** Deletes {@code ids} in one edit. Returns the revision of the first attempt with {@code key} that did. */
    Optional<Long> repeatDeletions(IdSet ids, Set<Long> lostContentHashes, String key) {
        if (ownerIds.isEmpty()) {
            return EditCommitter.findRevision(node.getCatalog(), dataset, key);
        }

        Function<Catalog, EditCommitter.Plan> planner = catalog -> {
            DatasetEdits listed = catalog.requireDataset(dataset).input().edits();
            if (isDecided(listed)) {
                return EditCommitter.Plan.NONE;
            }
            IdSet liveIds = ids.subtractSet(committer.edits.loadReadableIds(listed.edits()));
            EditCommitter.Plan plan = EditCommitter.Plan.createDeletion(committer.findMatches(catalog, dataset, ids));
            return plan.withUnlistedRows(liveIds.countIds() - plan.countRows(), lostContentHashes);
        };
        long revision = committer.commitEdit(dataset, key, request, planner);
        // An earlier or concurrent attempt may have used the key for fewer files.
        if (!planner.apply(node.catalogClient().readLatest()).uniteIds().isEmpty()) {
            committer.commitEdit(dataset, qualifyKey("deletions", key), request, planner);
        }
        return Optional.of(revision);
    }

    /**
     * Commits the corrections among {@code sections} as one edit, and returns the owner id of its file. Those without values are in the
     * column files of the lost compactions.
     */
    Optional<Long> repeatCorrections(
            OrphanedEdits orphaned, List<EditSection> sections, Set<Long> lostContentHashes, String key) {
        List<EditSection> lostSections = sections.stream()
                .filter(section -> section.correction() != null)
                .toList();
        List<EditSection.Correction> lost = EditSection.listPendingCorrections(lostSections);
        if (lost.isEmpty()) {
            return Optional.empty();
        }
        long revision = committer.commitEdit(dataset, qualifyKey("corrections", key), request, catalog -> {
            Dataset current = catalog.requireDataset(dataset);
            if (isDecided(current.input().edits())) {
                return EditCommitter.Plan.NONE;
            }
            List<Chunk> chunks = SnapshotChunks.selectRetained(current).listChunks();
            List<EditSection> applied = loadAppliedCorrections(
                    orphaned, catalog, lostSections.getFirst().originId());
            List<EditSection.Correction> corrections = new ArrayList<>();
            for (int index = 0; index < lost.size(); index++) {
                long originId = lostSections.get(index).originId();
                corrections.addAll(omitOverwrittenValues(
                        selectListedValues(current, lost.get(index)).restrictTo(chunks),
                        applied.stream()
                                .filter(section -> section.originId() > originId)
                                .toList()));
            }
            corrections.removeIf(correction ->
                    correction.values().isEmpty() || correction.pendingIds().isEmpty());
            IdSet ids = IdSet.uniteSets(
                    corrections.stream().map(EditSection.Correction::pendingIds).toList());
            IdSet lostIds =
                    IdSet.uniteSets(lostSections.stream().map(EditSection::ids).toList());
            // A plan without a correction would be a deletion.
            return new EditCommitter.Plan(
                            committer.matcher.selectLiveRows(
                                    RowSelector.fromIds(ids).selectRows(catalog, current, chunks)),
                            corrections.isEmpty()
                                    ? List.of(new EditSection.Correction(ids, new TreeMap<>()))
                                    : corrections)
                    .withUnlistedRows(
                            lostIds.countIds() - lostIds.selectChunks(chunks).countIds(), lostContentHashes);
        });
        return node.getCatalog()
                .requireDataset(dataset)
                .input()
                .edits()
                .findEdit(revision)
                .map(edit -> BlobNames.getOwnerId(edit.fileName()));
    }

    /**
     * Commits an edit without ids that counts the rows which the edits in {@code sections} have erased or rewritten before the recovery, and which
     * no repetition counts. They are thus pending until every node has confirmed their erasure. See journal/K1140-restore-forgets-erasure.md.
     */
    void recordErasedRows(ChunkRecovery chunks, List<EditSection> sections, boolean applies, String key) {
        Catalog latest = node.catalogClient().readLatest();
        Dataset current = latest.requireDataset(dataset);
        IdSet ids;
        if (applies) {
            ids = IdSet.uniteSets(
                            sections.stream().map(EditSection::findValuelessIds).toList())
                    .selectChunks(SnapshotChunks.selectRetained(current).listChunks())
                    .subtractSet(EditFile.uniteDeletedIds(sections));
        } else {
            IdSet editedIds =
                    IdSet.uniteSets(sections.stream().map(EditSection::ids).toList());
            ids = editedIds.subtractSet(chunks.selectUnchangedIds(latest, current, editedIds));
        }
        long rowCount = ids.isEmpty()
                ? 0
                : ids.subtractSet(committer.edits.loadReadableIds(
                                current.input().edits().edits()))
                        .countIds();
        if (rowCount > 0) {
            committer.commitEdit(
                    dataset,
                    qualifyKey("erased-rows", key),
                    request,
                    catalog -> isDecided(catalog.requireDataset(dataset).input().edits())
                            ? EditCommitter.Plan.NONE
                            : EditCommitter.Plan.NONE.withUnlistedRows(rowCount, Set.of()));
        }
    }

    /** Records the decision, which covers the corrections among {@code lostSections} in whatever file they appear later. Below feature level 2 it covers all owner ids up to the highest of {@link #ownerIds}. */
    void commitDecision(Catalog catalog, List<EditSection> lostSections, Optional<Long> repetitionOwnerId) {
        if (ownerIds.isEmpty()) {
            return;
        }
        SortedSet<Long> decidedIds = new TreeSet<>(ownerIds);
        lostSections.stream()
                .filter(section -> section.correction() != null)
                .forEach(section -> decidedIds.add(section.originId()));
        repetitionOwnerId.ifPresent(ownerId -> decidedIds.add(ownerId));
        boolean listsOwners = catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        node.catalogClient()
                .submitCommand(new EditCommands.ResolveLostEdits(
                        dataset,
                        catalog.computeDatasetKey(dataset),
                        listsOwners ? 0 : ownerIds.last(),
                        listsOwners ? decidedIds : null,
                        null));
    }

    /** Returns whether a concurrent request has made the decision. */
    private boolean isDecided(DatasetEdits listed) {
        return ownerIds.stream().allMatch(listed::isDecided);
    }

    /** No key of a client has a control character. */
    String qualifyKey(String kind, String key) {
        return "\0" + kind + "-" + key + "-"
                + Long.toHexString(ownerIds.stream().mapToLong(Long::longValue).reduce(0, Hashes::combine));
    }

    /**
     * Returns the corrections that the dataset has, at least those after {@code minOriginId}, with the origin ids of their first commit. For a correction that an earlier decision has
     * repeated, only its orphaned file has that id.
     */
    private List<EditSection> loadAppliedCorrections(OrphanedEdits orphaned, Catalog catalog, long minOriginId) {
        DatasetEdits listed = catalog.requireDataset(dataset).input().edits();
        List<EditSection> sections = listed.edits().stream()
                .filter(edit -> edit.corrected() != null && BlobNames.getOwnerId(edit.fileName()) > minOriginId)
                .flatMap(edit -> committer.edits.fetchSections(edit.fileName()).stream())
                .collect(Collectors.toCollection(ArrayList::new));
        long idFloor = catalog.findEpoch().computeIdFloor();
        boolean hasRepetition =
                sections.removeIf(section -> section.originId() > idFloor && listed.isDecided(section.originId()));
        List<EditSection> decided =
                OrphanedEdits.selectNewestSections(orphaned.loadFiles(orphaned.listNames(BlobKind.EDIT).stream()
                        .filter(name -> listed.isDecided(BlobNames.getOwnerId(name)))
                        .toList()));
        // The folded rows of a decided correction have its values without a repetition.
        decided.forEach(section -> sections.add(hasRepetition ? section : section.withoutPendingRows()));
        sections.removeIf(section -> section.correction() == null);
        return sections;
    }

    /** Omits the columns that {@link #restoreAttributes} has not added. */
    private static EditSection.Correction selectListedValues(Dataset current, EditSection.Correction correction) {
        List<ColumnSelector> columns =
                DatasetColumns.listColumns(current.getSchema().attributeColumns());
        SortedMap<String, AttributeColumn> values = new TreeMap<>(correction.values());
        values.entrySet()
                .removeIf(value -> !columns.contains(
                        new ColumnSelector(value.getKey(), value.getValue().type())));
        return new EditSection.Correction(correction.pendingIds(), values);
    }

    /** Returns {@code correction} without the values that the {@code later} sections have set. A section without values may have set any. */
    private static List<EditSection.Correction> omitOverwrittenValues(
            EditSection.Correction correction, List<EditSection> later) {
        if (later.isEmpty()) {
            return List.of(correction);
        }
        List<EditSection.Correction> parts = new ArrayList<>();
        correction
                .values()
                .forEach((column, value) -> parts.add(new EditSection.Correction(
                        correction
                                .pendingIds()
                                .subtractSet(IdSet.uniteSets(later.stream()
                                        .map(section -> Objects.requireNonNull(section.correction())
                                                        .values()
                                                        .containsKey(column)
                                                ? section.ids()
                                                : section.findValuelessIds())
                                        .toList())),
                        new TreeMap<>(Map.of(column, value)))));
        return parts;
    }
}
