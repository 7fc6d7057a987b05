package org.gngtree.cluster.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ErasureStatus;
import org.gngtree.api.ErasureStatus.OmittedDirectory;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditHistory;
import org.gngtree.cluster.catalog.EditMerges;
import org.gngtree.cluster.catalog.ErasureCommands;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.UnknownWorkers;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.cluster.storage.OrphanedFiles;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the rows of an edit have left the disks. Once no listed chunk has one, no listed file derives from one either. It then asks every
 * node for the files that the catalog does not list, which include the garbage and the orphaned files. Those, the chunks of open imports
 * and the data directories that a worker runs without block the confirmation. Thread-safe.
 */
public final class ErasureMonitor {
    static final Duration INTERVAL = Duration.ofSeconds(5);

    /** Takes a catalog revision. */
    private static final RpcMethod<Long, UnlistedOwners> LIST = RpcMethod.define(
            "erasure.list", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), Long.class, UnlistedOwners.class);

    private final NodeContext node;
    private final BlobStore store;
    private final OrphanedFiles orphans;

    public ErasureMonitor(NodeContext node, BlobStore store, OrphanedFiles orphans) {
        this.node = node;
        this.store = store;
        this.orphans = orphans;
        node.rpc().registerHandler(LIST, this::listLocalOwners);
        AbsentFiles.registerHandler(node, store);
    }

    /** Releases the edits that no chunk has, and confirms those that no node has. Runs on the leader. */
    void advanceErasures(Leadership leadership) {
        for (Dataset dataset : leadership.getCatalog().datasets().values()) {
            if (dataset.input().edits().edits().stream().anyMatch(edit -> edit.releaseId() == null)) {
                List<String> lostNames = listLostFiles(leadership.getCatalog(), dataset);
                var release = new ErasureCommands.ReleaseEdits(dataset.name(), lostNames.isEmpty() ? null : lostNames);
                if (!release.listReleasableRevisions(dataset).isEmpty()) {
                    leadership.commitCommand(release);
                }
            }
        }
        Catalog catalog = leadership.getCatalog();
        List<EditHistory> histories = EditHistory.listHistories(catalog);
        if (histories.stream().allMatch(history -> listReleasedEdits(history).isEmpty())
                || catalog.members().keySet().stream().anyMatch(leadership::hasHeartbeatTimedOut)
                || UnknownWorkers.mayHaveUnknownWorker(node, catalog)) {
            return;
        }
        SortedMap<String, UnlistedOwners> replies = surveyNodes(catalog);
        if (replies.size() < catalog.members().size()
                || !listOmittedDirectories(replies).isEmpty()) {
            return;
        }
        Set<Long> ownerIds = Stream.concat(
                        streamOpenImportIds(catalog),
                        replies.values().stream()
                                .flatMap(owners -> Stream.concat(owners.garbage.stream(), owners.orphaned.stream())))
                .collect(Collectors.toSet());
        for (EditHistory history : histories) {
            SortedSet<Long> revisions = listReleasedEdits(history).stream()
                    .filter(edit ->
                            ownerIds.stream().noneMatch(ownerId -> mayHoldRows(catalog, history.name(), edit, ownerId)))
                    .map(Edit::revision)
                    .collect(Collectors.toCollection(TreeSet::new));
            if (!revisions.isEmpty()) {
                leadership.commitCommand(new ErasureCommands.ConfirmErasure(history.name(), revisions));
            }
        }
    }

    /** Returns the first edit files with stale values, as long as no member has them. They cannot be rewritten, and need not be. */
    private List<String> listLostFiles(Catalog catalog, Dataset dataset) {
        Set<Long> staleRevisions = EditMerges.listStaleRevisions(dataset);
        return dataset.input().edits().edits().stream()
                .filter(edit -> catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                        && staleRevisions.contains(edit.revision()))
                .map(Edit::fileName)
                .takeWhile(name -> Optional.ofNullable(catalog.blobs().get(name))
                        .filter(blob -> isAbsent(blob)
                                && isAbsent(blob.withReplicas(
                                        List.copyOf(catalog.members().keySet()))))
                        .isPresent())
                .toList();
    }

    private boolean isAbsent(Blob blob) {
        return !AbsentFiles.selectAbsentNames(node, List.of(blob)).isEmpty();
    }

    public ErasureStatus describeErasure(String name) {
        Catalog catalog = node.catalogClient().readLatest();
        Dataset dataset = catalog.requireDataset(name);
        new LostEdits(catalog).checkReadable(catalog, name);
        List<Edit> unerasedEdits = EditHistory.fromCatalog(catalog, name).listUnerasedEdits();
        List<Edit> erasedEdits = dataset.input().edits().edits().stream()
                .filter(edit -> edit.erased() && !catalog.findHistoryId().isEmpty())
                .toList();
        SortedMap<String, UnlistedOwners> replies =
                unerasedEdits.isEmpty() && erasedEdits.isEmpty() ? new TreeMap<>() : surveyNodes(catalog);
        SortedSet<Long> orphanIds = replies.values().stream()
                .flatMap(owners -> owners.orphaned.stream())
                .collect(Collectors.toCollection(TreeSet::new));
        // After a recovery, a data directory from before a confirmed erasure keeps its files as orphaned ones.
        List<Edit> pendingEdits = Stream.concat(
                        unerasedEdits.stream(),
                        erasedEdits.stream()
                                .filter(edit -> orphanIds.stream()
                                        .anyMatch(ownerId -> mayHoldRows(catalog, name, edit, ownerId))))
                .toList();
        InputReaders readers = new InputReaders(catalog, dataset);
        List<Build> blockingBuilds = readers.listBlockingBuilds();
        long compactingRowCount = readers.listErasableChunks().stream()
                .mapToLong(InputReaders.ErasableChunk::countEditedRows)
                .sum();
        boolean awaitsReplacement = compactingRowCount > 0
                || (pendingEdits.stream().anyMatch(edit -> edit.releaseId() == null)
                        && !(EditMerges.listStaleRevisions(dataset).isEmpty()
                                && dataset.input().supersededFiles().isEmpty()));
        SortedSet<String> nodeNames = new TreeSet<>(catalog.members().keySet());
        nodeNames.addAll(UnknownWorkers.fetchNames(node, catalog));
        Set<String> unreachableNodes = nodeNames.stream()
                .filter(member -> !catalog.members().containsKey(member)
                        || (!replies.containsKey(member) && node.catalogClient().hasHeartbeatTimedOut(member)))
                .collect(Collectors.toSet());
        Predicate<Long> isBlocking =
                ownerId -> pendingEdits.stream().anyMatch(edit -> mayHoldRows(catalog, name, edit, ownerId));
        List<String> unconfirmedNodes = nodeNames.stream()
                .filter(member -> replies.containsKey(member)
                        ? replies.get(member).garbage.stream().anyMatch(isBlocking)
                        : !pendingEdits.isEmpty())
                .toList();
        // The operator is advised to destroy the disks of an unreachable node, so one that only replies late must not
        // count.
        Predicate<String> isUnreachable = unreachableNodes::contains;
        return new ErasureStatus(
                name,
                catalog.getDatasetRevision(name),
                // A merged edit no longer counts its erased rows.
                pendingEdits.stream()
                        .mapToLong(edit -> edit.erased() ? Math.max(1, edit.rowCount()) : edit.rowCount())
                        .sum(),
                dataset.versions().stream()
                        .filter(version -> blockingBuilds.stream().anyMatch(build -> build.id() == version.buildId()))
                        .map(Version::number)
                        .toList(),
                Stream.concat(
                                blockingBuilds.stream(),
                                awaitsReplacement ? readers.listRunningBuilds().stream() : Stream.empty())
                        .filter(build -> !build.state().isFinal())
                        .map(Build::id)
                        .distinct()
                        .sorted()
                        .toList(),
                compactingRowCount,
                unconfirmedNodes.stream().filter(isUnreachable.negate()).toList(),
                unconfirmedNodes.stream().filter(isUnreachable).toList(),
                orphanIds.stream().filter(isBlocking).toList(),
                pendingEdits.isEmpty()
                        ? List.of()
                        : List.copyOf(dataset.input().edits().exports().keySet()),
                streamOpenImportIds(catalog).filter(isBlocking).sorted().toList(),
                listOmittedDirectories(replies));
    }

    private static List<OmittedDirectory> listOmittedDirectories(SortedMap<String, UnlistedOwners> replies) {
        return replies.values().stream()
                .flatMap(owners -> Stream.ofNullable(owners.omittedDirectories))
                .flatMap(List::stream)
                .toList();
    }

    /** The catalog lists the stored chunks of an open import, but no edit reaches them. */
    private static Stream<Long> streamOpenImportIds(Catalog catalog) {
        return catalog.imports().values().stream()
                .filter(source -> source.state() == Import.State.OPEN
                        && !source.listParts().isEmpty())
                .map(Import::id);
    }

    private static List<Edit> listReleasedEdits(EditHistory history) {
        return history.listUnerasedEdits().stream()
                .filter(edit -> edit.releaseId() != null)
                .toList();
    }

    /** Returns whether a file of the import or build {@code ownerId} can derive from a row of {@code edit}. That of an unknown owner can. */
    private static boolean mayHoldRows(Catalog catalog, String dataset, Edit edit, long ownerId) {
        Build build = catalog.builds().get(ownerId);
        Import ownerImport = catalog.imports().get(ownerId);
        if (ownerId >= Objects.requireNonNullElse(edit.releaseId(), Long.MAX_VALUE)) {
            return false;
        }
        return build != null
                ? build.specification().dataset().equals(dataset)
                        && build.specification().resolveRevision() < edit.revision()
                : ownerImport == null || ownerImport.dataset().equals(dataset);
    }

    private SortedMap<String, UnlistedOwners> surveyNodes(Catalog catalog) {
        return Broadcast.callEach(
                node.scheduler(),
                HedgePolicy.LARGE_QUERY,
                catalog.members().keySet().stream()
                        .filter(name -> !node.catalogClient().hasHeartbeatTimedOut(name))
                        .toList(),
                name -> node.rpc().callNode(catalog.requireMember(name).descriptor(), LIST, catalog.revision()));
    }

    private UnlistedOwners listLocalOwners(long revision) {
        Catalog catalog = node.catalogClient().awaitRevision(revision);
        List<OmittedDirectory> omitted = Stream.ofNullable(catalog.members().get(node.getName()))
                .flatMap(member -> member.resolveDirectories().entrySet().stream())
                .filter(entry -> !node.directories().containsKey(entry.getKey()))
                .map(entry -> new OmittedDirectory(node.getName(), entry.getKey(), entry.getValue()))
                .toList();
        UnlistedOwners owners =
                new UnlistedOwners(new TreeSet<>(), new TreeSet<>(), omitted.isEmpty() ? null : omitted);
        for (String name : store.listBlobFiles()) {
            if (!BlobNames.hasOnlyIds(name) && OrphanedFiles.findListedBlob(catalog, name) == null) {
                (orphans.isMarked(name) ? owners.orphaned : owners.garbage).add(BlobNames.getOwnerId(name));
            }
        }
        store.syncDirectory();
        return owners;
    }

    /**
     * The owner ids of a node's unlisted files.
     *
     * @param omittedDirectories those whose files the node cannot list; null for none, and thus always below feature level 2
     */
    private record UnlistedOwners(
            SortedSet<Long> garbage,
            SortedSet<Long> orphaned,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<OmittedDirectory> omittedDirectories) {}
}
