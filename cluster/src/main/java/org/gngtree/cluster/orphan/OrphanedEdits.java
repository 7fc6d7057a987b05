package org.gngtree.cluster.orphan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ContentHashes;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditFile;
import org.gngtree.cluster.edit.EditScope;
import org.gngtree.cluster.edit.EditSection;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.UnknownWorkers;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ChunkFile;

/** The orphaned files that the lost edits and compactions of one dataset have left on the reachable workers. */
public final class OrphanedEdits {
    private static final RpcMethod<String, byte[]> READ = RpcMethod.define(
            "orphan.read-edit", RpcMethod.Purpose.REPLICATION, Duration.ofMinutes(1), String.class, byte[].class);

    private final NodeContext node;
    private final OrphanService orphans;
    private final Catalog catalog;
    private final Dataset dataset;
    private final SortedMap<String, List<String>> holdersByName = new TreeMap<>();

    /** The edit files of which no reachable holder has seen the commit. */
    private final Set<String> tentativeNames = new HashSet<>();

    private final Set<String> abortedNames = new HashSet<>();
    private final List<String> silentWorkers = new ArrayList<>();

    /** Throws if the workers that do not reply can hold all replicas of such a file. */
    public OrphanedEdits(NodeContext node, OrphanService orphans, Catalog catalog, Dataset dataset) {
        this.node = node;
        this.orphans = orphans;
        this.catalog = catalog;
        this.dataset = dataset;
        if (catalog.findHistoryId().isEmpty()) {
            return;
        }
        new LostEdits(catalog).checkReported(catalog, dataset.name());
        SortedMap<String, OrphanService.NodeFiles> filesByWorker = orphans.collectFiles(catalog, catalog.listWorkers());
        catalog.listWorkers().stream()
                .filter(worker -> !filesByWorker.containsKey(worker))
                .forEach(silentWorkers::add);
        if (LostEdits.canHoldAllReplicas(catalog, silentWorkers)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    silentWorkers.size() + " workers, such as " + silentWorkers.getFirst()
                            + ", do not list their orphaned files; start or remove them");
        }
        filesByWorker.forEach((worker, files) -> files.sizes().keySet().stream()
                .filter(name -> LostEdits.belongsTo(catalog, dataset, name)
                        || LostEdits.isSuccessorEdit(catalog, dataset, name))
                .forEach(name -> holdersByName
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(worker)));
        silentWorkers.addAll(UnknownWorkers.fetchNames(node, catalog));
        for (String name : listNames(BlobKind.EDIT)) {
            if (wasAborted(catalog, name)) {
                abortedNames.add(name);
            } else if (listHolders(name).stream()
                    .allMatch(worker ->
                            Objects.requireNonNull(filesByWorker.get(worker)).isTentative(name))) {
                tentativeNames.add(name);
            }
        }
    }

    /**
     * Below feature level 2 no holder records a commit, so only the catalog can rule it out. An abort by the leader does not: the owner
     * can have been open in the backup, and committed afterwards.
     */
    private static boolean wasAborted(Catalog catalog, String name) {
        Import owner = catalog.imports().get(BlobNames.getOwnerId(name));
        return catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2
                && owner != null
                && owner.state() == Import.State.ABORTED
                && owner.abortReason() == null;
    }

    /** Throws if a silent worker may have seen the commit of one of the edit files {@code names} that {@link #loadFiles} skips. */
    public void checkCommitsKnown(List<String> names) {
        Optional<String> name = names.stream().filter(tentativeNames::contains).findFirst();
        if (name.isPresent() && !silentWorkers.isEmpty()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "no running worker has seen the commit of edit file " + name.get() + ", but "
                            + silentWorkers.getFirst()
                            + " may have; start and adopt the stopped workers, or remove them");
        }
    }

    static void registerHandler(NodeContext node, BlobStore store) {
        node.rpc().registerHandler(READ, store::readBytes);
    }

    public List<String> listNames(BlobKind kind) {
        return holdersByName.keySet().stream().filter(kind::matchesName).toList();
    }

    public List<String> listHolders(String name) {
        return holdersByName.getOrDefault(name, List.of());
    }

    /** Loads the orphaned row file {@code file} of a chunk from its replicas, and returns its ids. */
    public ChunkIds loadChunkIds(Blob file) {
        try (var _ = node.memory().reserveBytes(MemoryPool.IMPORTS, file.size())) {
            byte[] bytes = orphans.transfer.loadBytes(file);
            return node.scheduler()
                    .runWork(
                            Scheduler.WorkClass.BACKGROUND,
                            () -> ChunkFile.open(new ArrayByteSource(bytes), file.name())
                                    .getIds());
        }
    }

    /** Returns the sections of each of the edit files {@code names} that was committed, the oldest file first. */
    public SequencedMap<String, List<EditSection>> loadFiles(List<String> names) {
        SequencedMap<String, List<EditSection>> sectionsByName = new LinkedHashMap<>();
        names.stream()
                .filter(name -> !tentativeNames.contains(name) && !abortedNames.contains(name))
                .sorted(Comparator.comparingLong(BlobNames::getOwnerId))
                .forEach(name -> {
                    List<EditSection> sections = loadFile(node, name, listHolders(name));
                    sectionsByName.put(
                            name,
                            LostEdits.belongsTo(catalog, dataset, name)
                                    ? sections
                                    : sections.stream()
                                            .map(this::convertSuccessorSection)
                                            .toList());
                });
        return sectionsByName;
    }

    /** The ids of a successor name other rows, so its edit counts as a deletion of no row that has missed the files with its hashes. */
    private EditSection convertSuccessorSection(EditSection section) {
        Set<Long> hashes = section.scope().contentHashes();
        IdSet missedFileIds = IdSet.fromIds(dataset.input().listIdentities().stream()
                .filter(file -> ContentHashes.listHashes(file).stream().anyMatch(hashes::contains))
                .mapToLong(FileIdentity::id)
                .toArray());
        return new EditSection(
                section.originId(),
                0,
                IdSet.fromIds(),
                null,
                new EditScope(missedFileIds, section.scope().contentHashes(), IdSet.fromIds()));
    }

    /** Returns the sections of a result of {@link #loadFiles} in the order of their commits, each from the newest file that has it. */
    public static List<EditSection> selectNewestSections(SequencedMap<String, List<EditSection>> sectionsByName) {
        SortedMap<Long, List<EditSection>> sectionsByOrigin = new TreeMap<>();
        sectionsByName
                .values()
                .forEach(sections -> sectionsByOrigin.putAll(
                        sections.stream().collect(Collectors.groupingBy(EditSection::originId))));
        return sectionsByOrigin.values().stream().flatMap(List::stream).toList();
    }

    static List<EditSection> loadFile(NodeContext node, String name, List<String> holders) {
        return new Scatter<String, List<EditSection>>(
                        node.scheduler(),
                        HedgePolicy.LARGE_QUERY,
                        _ -> holders,
                        (worker, _) -> new EditFile(name, node.peers().callNode(worker, READ, name)).decodeSections())
                .describeItemsWith(Function.identity())
                .collectReplies(List.of(name))
                .getFirst();
    }
}
