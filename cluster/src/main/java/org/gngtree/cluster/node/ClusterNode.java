package org.gngtree.cluster.node;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.build.BuildServices;
import org.gngtree.cluster.build.ManifestRebuilder;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.candidates.CandidateService;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.column.ColumnFileStore;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.deletion.EditCommitter;
import org.gngtree.cluster.deletion.ReplacingImports;
import org.gngtree.cluster.edit.DeletedDatasetEdits;
import org.gngtree.cluster.edit.DeletionMasks;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.erasure.ChunkRecovery;
import org.gngtree.cluster.erasure.ChunkRewriter;
import org.gngtree.cluster.erasure.ErasureMonitor;
import org.gngtree.cluster.erasure.ErasureServices;
import org.gngtree.cluster.export.ExportService;
import org.gngtree.cluster.export.PartEncoder;
import org.gngtree.cluster.ingest.IngestServices;
import org.gngtree.cluster.lease.LeaseRenewer;
import org.gngtree.cluster.lease.ReadLease;
import org.gngtree.cluster.membership.CatalogGossip;
import org.gngtree.cluster.membership.ClusterAdoption;
import org.gngtree.cluster.membership.HeartbeatSender;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.NodeRegistrar;
import org.gngtree.cluster.membership.QuorumRead;
import org.gngtree.cluster.membership.UnknownWorkers;
import org.gngtree.cluster.migration.ShardConversions;
import org.gngtree.cluster.migration.ShardConverter;
import org.gngtree.cluster.monitor.QueryCounters;
import org.gngtree.cluster.monitor.QueryStatisticsCollector;
import org.gngtree.cluster.monitor.TreeBrowser;
import org.gngtree.cluster.orphan.OrphanDrainer;
import org.gngtree.cluster.orphan.OrphanRepair;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.profile.BuildProfiler;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.CatalogReader;
import org.gngtree.cluster.query.QueryWarmUp;
import org.gngtree.cluster.query.cache.CellFileRefiller;
import org.gngtree.cluster.query.cache.RowFileRefiller;
import org.gngtree.cluster.query.cache.RowPreloader;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.query.cache.ShardRoles;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.query.receiver.QueryService;
import org.gngtree.cluster.query.worker.SearchService;
import org.gngtree.cluster.repair.ChunkRestorer;
import org.gngtree.cluster.repair.SurvivingRows;
import org.gngtree.cluster.rows.RowServices;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.cluster.schedule.ClusterClock;
import org.gngtree.cluster.speed.ThroughputProbe;
import org.gngtree.cluster.storage.AddedWorkers;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.Conversions;
import org.gngtree.cluster.storage.DiskProbe;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.cluster.storage.MonitoredDisk;
import org.gngtree.cluster.storage.OrphanedFiles;
import org.gngtree.cluster.storage.ReplicaReconciler;
import org.gngtree.cluster.tail.TailWorker;
import org.gngtree.cluster.verify.VersionVerifier;
import org.jspecify.annotations.Nullable;

/** One coordinator or worker. A node has no orderly shutdown: ending its process is always safe. */
public final class ClusterNode {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

    private final NodeContext node;
    private final NodeRegistrar registrar;
    private final BlobStore store;
    private final DiskProbe diskProbe;
    private final ReplicaReconciler reconciler;
    private final OrphanService orphanService;
    private final OrphanDrainer orphanDrainer;
    private final OrphanRepair orphanRepair;
    private final RevocationTracker revocationTracker;
    private final ReadLease readLease;
    private final CatalogReader catalogReader;
    private final VersionLoader versionLoader;
    private final RowServices rows;
    private final EditCache edits;
    private final ExportService exports;
    private final DeletionMasks deletionMasks;
    private final TailWorker tailWorker;
    private final RowPreloader rowPreloader;
    private final RowFileRefiller refiller;
    private final CellFileRefiller cellRefiller;
    private final BuildServices buildServices;
    private final BuildRecorder recorder;
    private final @Nullable Coordinator coordinator;
    private final QuorumRead quorumRead;
    private final ClusterAdoption adoption;
    private final QueryCounters queryCounters;
    private final NodeTokenApi tokens;
    private final ClusterApi api;

    /** Creates a node. {@code log} is given for a coordinator and null for a worker. */
    public ClusterNode(
            NodeDescriptor self, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        this(self, settings, runtime, log, FeatureLevels.SUPPORTED);
    }

    /** Creates a node that registers {@code featureLevels} as those of its program. */
    public ClusterNode(
            NodeDescriptor self,
            ClusterSettings settings,
            NodeRuntime runtime,
            @Nullable ReplicatedLog log,
            FeatureLevels featureLevels) {
        node = NodeContext.create(self, settings, runtime);
        registrar = new NodeRegistrar(node, featureLevels);
        MonitoredDisk disk = new MonitoredDisk(runtime.disk());
        store = new BlobStore(self.name(), disk, runtime.scheduler(), settings.maxSubtreeBytes());
        store.setWriteBarrier(registrar::registerDirectories);
        BlobTransfer transfer = new BlobTransfer(node, store);
        BlobReplicator replicator = new BlobReplicator(node, transfer);
        ManifestCache manifests = new ManifestCache(node, store, transfer);
        edits = new EditCache(node, transfer);
        deletionMasks = new DeletionMasks(node, edits);
        ShardRoles shardRoles = new ShardRoles(node);
        rows = new RowServices(node, disk, store);
        ShardCache shards = new ShardCache(node, store, shardRoles, rows::createCodeFile);
        diskProbe = new DiskProbe(node.tasks(), store, disk);
        OrphanedFiles orphans = new OrphanedFiles(disk, runtime.scheduler(), store);
        orphanService = new OrphanService(node, store, transfer, orphans);
        orphanDrainer = new OrphanDrainer(node, store, transfer, replicator, orphans, orphanService);
        orphanRepair = new OrphanRepair(node, replicator, orphans, orphanService, orphanDrainer);
        Conversions conversions = new ShardConversions();
        reconciler = new ReplicaReconciler(
                node, store, transfer, manifests, diskProbe, orphans, conversions, new DeletedDatasetEdits(store));
        revocationTracker = new RevocationTracker(node);
        readLease = new ReadLease(node);
        catalogReader = new CatalogReader(node, readLease);
        versionLoader = new VersionLoader(node, store, manifests, shards, shardRoles);
        rowPreloader = new RowPreloader(node, store, shardRoles);
        cellRefiller = new CellFileRefiller(node, store, manifests, shards, shardRoles, rows);
        refiller = new RowFileRefiller(node, store, shards, shardRoles, rows.getInputRows(), cellRefiller);
        recorder = new BuildRecorder(node);
        BuildProfiler profiler = new BuildProfiler(node, recorder);
        buildServices = new BuildServices(
                new SourceFiles(node, store, edits, manifests, shards),
                transfer,
                replicator,
                versionLoader,
                recorder,
                profiler);
        ErasureServices erasure =
                new ErasureServices(node, new ErasureMonitor(node, store, orphans), orphanService, edits);
        orphanService.setPurgeCheck(new ChunkRecovery(node, orphanService, edits)::checkUnneeded);
        new ChunkRewriter(node, store, transfer, replicator, edits).registerHandlers();
        coordinator = log == null ? null : new Coordinator(node, log, buildServices, replicator, transfer, erasure);

        ColumnFileStore columnStore = new ColumnFileStore(node, store, replicator);
        columnStore.registerHandlers(edits);
        new ShardConverter(node, store, transfer, manifests).registerHandlers();
        new SurvivingRows(node, store, transfer, shards, conversions).registerHandlers();
        new ChunkRestorer(node, store, edits).registerHandlers();

        new SearchService(node, store, edits, deletionMasks, shards, manifests, rows).registerHandlers();
        tailWorker = new TailWorker(node, transfer, edits);
        tailWorker.registerHandlers();
        ManifestRebuilder.registerHandler(node, shards);
        ClusterClock.registerHandler(node);
        new ThroughputProbe(node.scheduler(), node.peers(), node.settings().transferBytes())
                .registerHandlers(node.rpc(), node.processorLoad(), diskProbe::writeAndRead);
        quorumRead = new QuorumRead(node, coordinator == null ? null : coordinator.createQuorumReadService());
        adoption = new ClusterAdoption(node, log);
        queryCounters = new QueryCounters(self.name());
        QueryService queries = new QueryService(node, catalogReader, manifests, rows.getInputRows(), edits);
        EditCommitter editCommitter = new EditCommitter(node, store, replicator, edits, orphanService);
        tokens = new NodeTokenApi(node, readLease);
        IngestServices ingest = IngestServices.create(
                node,
                store,
                replicator,
                columnStore,
                runtime.importSources(),
                new ReplacingImports(node, transfer, editCommitter),
                edits,
                transfer,
                orphanService);
        exports = new ExportService(node, new PartEncoder(node, transfer, edits), edits);
        api = CompositeApi.combineImplementations(
                new NodeExportApi(node, exports, ingest),
                new NodeImportApi(node, ingest),
                tokens,
                new NodeQueryApi(queries),
                new CandidateService(node, queries),
                createDatasetApi(transfer, manifests, shards),
                new NodeDeletionApi(node, editCommitter, orphanService, erasure.monitor()),
                new NodeUpgradeApi(node),
                new NodeBuildApi(node, readLease, profiler),
                new NodeScheduleApi(node),
                new NodeVectorFileApi(catalogReader),
                new NodeRecoveryApi(node, adoption),
                orphanService,
                new NodeMemberApi(
                        node,
                        readLease,
                        versionLoader,
                        new QueryStatisticsCollector(node, queryCounters),
                        coordinator));
        UpgradeInspector.registerHandler(node, featureLevels, api::getNodeStatus);
    }

    private NodeDatasetApi createDatasetApi(BlobTransfer transfer, ManifestCache manifests, ShardCache shards) {
        return new NodeDatasetApi(
                node,
                new VersionVerifier(node, store, edits, manifests, rows.getInputRows()),
                versionLoader,
                new TreeBrowser(node, catalogReader, manifests, shards),
                edits,
                transfer);
    }

    /** Starts the node in the background. */
    public void start() {
        start(() -> {});
    }

    /** Like {@link #start()}. A worker with index files runs {@code warmUp} after it has loaded them, and before it is ready. */
    public void start(Runnable warmUp) {
        AddedWorkers addedWorkers = new AddedWorkers(node, store);
        UnknownWorkers.registerHandler(node, addedWorkers::readMissingWorkers);
        CompletableFuture<Boolean> recovery = node.tasks().forkTask(() -> {
            while (!Tasks.tryAction("Listing files", store::recoverFiles)) {
                node.tasks().sleep(MAINTENANCE_INTERVAL);
            }
            // The log of a coordinator has its own watchdog.
            if (coordinator == null) {
                diskProbe.start();
                node.rpc().setDiskCheck(diskProbe::isHung, diskProbe::isProbeHung);
            }
            Runnable rowMaintenance = () -> startMaintenance("Preloading rows", rowPreloader::preloadRows);
            if (coordinator == null && store.listIntactNames(BlobKind.INDEX).isEmpty()) {
                rowMaintenance.run();
            } else if (coordinator == null) {
                WorkerStartup.startSteps(
                        node, versionLoader::preloadLatestVersions, rowPreloader::preloadRows, rowMaintenance, warmUp);
            }
            reconciler.start(orphanService::checkFile);
            orphanDrainer.start();
            orphanRepair.start();
            startMaintenance("Sampling usage", recorder::sampleActiveBuild);
            // A worker with a hung or unreadable disk counts as down: builds avoid it, and its replicas are recreated.
            new HeartbeatSender(
                            node,
                            registrar,
                            () -> diskProbe.isUnusable() ? Optional.empty() : Optional.of(reconciler.getReport()))
                    .start();
            new CatalogGossip(node).start();
            revocationTracker.start();
            quorumRead.start();
            new LeaseRenewer(node, readLease).start();
            startMaintenance("Detecting pauses", catalogReader::checkForPause);
            startMaintenance("Following the membership", () -> {
                adoption.joinEstablishedCluster();
                addedWorkers.updateFiles();
            });
            startMaintenance("Loading versions", versionLoader::preloadLatestVersions);
            if (coordinator == null) {
                startMaintenance("Recording versions", rows::recordVersions);
                startMaintenance("Discarding masks", deletionMasks::discardOldMasks);
                startMaintenance("Discarding unindexed rows", tailWorker::discardUnusedRuns);
                startMaintenance("Closing files", rows::closeStaleFiles);
                startMaintenance("Refilling row files", refiller::refillRowFiles);
                startMaintenance("Refilling cell files", cellRefiller::refillCellFiles);
            }
            startMaintenance("Discarding export plans", exports::discardOldPlans);
            startMaintenance("Discarding edit files", () -> {
                node.readerHolds().discardExpiredEntries();
                edits.discardUnusedFiles();
            });
            startMaintenance("Discarding workspaces", buildServices::discardUnusedWorkspaces);
            return true;
        });
        node.rpc().startListening(node.getName(), recovery);
        if (coordinator != null) {
            coordinator.start();
        }
    }

    /** Has {@code listener}, which must not block, called with every member whenever the members of the catalog change. */
    public void addMemberListener(Consumer<NodeDescriptor> listener) {
        node.catalogClient().addListener(updated -> {
            if (!updated.members().equals(node.getCatalog().members())) {
                updated.members().values().forEach(member -> listener.accept(member.descriptor()));
            }
        });
    }

    /** Returns whether this node's catalog lists the member {@code name} with the transport {@code address}. */
    public boolean isRegisteredAt(String name, String address) {
        Member member = node.getCatalog().members().get(name);
        return member != null && member.descriptor().address().equals(address);
    }

    /** Returns a future that completes, with the reason, if this process must end because a replacement has its name. */
    public CompletableFuture<String> getReplacementNotice() {
        return node.catalogClient().getReplacementNotice();
    }

    /** Returns the active feature level, as far as this node knows it. */
    public int getFeatureLevel() {
        return node.getCatalog().resolveFeatureLevel();
    }

    public RevocationTracker getRevocationTracker() {
        return revocationTracker;
    }

    public TokenAuthority getTokenAuthority() {
        return tokens;
    }

    public ClusterApi getApi() {
        return api;
    }

    public QueryWarmUp createQueryWarmUp() {
        return new QueryWarmUp(node, api);
    }

    public MemoryBudget getMemoryBudget() {
        return node.memory();
    }

    public WorkCounters getWorkCounters() {
        return node.workCounters();
    }

    /** Returns the counters in which the server that receives queries records them. */
    public QueryCounters getQueryCounters() {
        return queryCounters;
    }

    private void startMaintenance(String description, Runnable action) {
        node.tasks().repeatWhile(description, () -> true, MAINTENANCE_INTERVAL, action);
    }
}
