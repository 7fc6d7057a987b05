package org.gngtree.cluster.node;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.OpenImport;
import org.gngtree.cluster.build.BuildAdmission;
import org.gngtree.cluster.build.BuildQueue;
import org.gngtree.cluster.build.BuildServices;
import org.gngtree.cluster.build.ManifestRebuilder;
import org.gngtree.cluster.build.ShardRebuilder;
import org.gngtree.cluster.build.source.HolderReport;
import org.gngtree.cluster.catalog.AgeHistory;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogStateMachine;
import org.gngtree.cluster.edit.EditMerger;
import org.gngtree.cluster.erasure.ErasureServices;
import org.gngtree.cluster.ingest.ImportSupervisor;
import org.gngtree.cluster.lease.EditAcknowledger;
import org.gngtree.cluster.lease.JoinConfirmer;
import org.gngtree.cluster.lease.LeaseGrantor;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.ImportKeepalive;
import org.gngtree.cluster.membership.ImportWrites;
import org.gngtree.cluster.membership.LeaderMethods;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.QuorumReadService;
import org.gngtree.cluster.membership.UnknownWorkers;
import org.gngtree.cluster.migration.ShardMigration;
import org.gngtree.cluster.monitor.ClusterInspector;
import org.gngtree.cluster.orphan.OrphanReportRecorder;
import org.gngtree.cluster.query.RevisionAnnouncer;
import org.gngtree.cluster.repair.InputRepair;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.schedule.ClusterClock;
import org.gngtree.cluster.schedule.ScheduleRunner;
import org.gngtree.cluster.schedule.Schedules;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.InputBalancer;
import org.gngtree.cluster.storage.InputCheck;
import org.gngtree.cluster.storage.RepairPlanner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The duties of a coordinator: it applies the replicated log and, while it leads, serves and schedules the cluster. */
final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final RpcMethod<byte[], byte[]> PEER_MESSAGE = RpcMethod.define(
            ReplicatedLog.PEER_METHOD_NAME,
            RpcMethod.Purpose.CONTROL,
            Duration.ofMinutes(2),
            byte[].class,
            byte[].class);
    private static final Duration LEADERSHIP_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(2);

    /** The file names of an import exist in the message, and as UTF-16 in the request and in the applied command. */
    private static final int BEGIN_COPY_COUNT = 5;

    private final NodeContext node;
    private final ReplicatedLog log;
    private final BuildServices buildServices;
    private final BlobReplicator replicator;
    private final BlobTransfer transfer;
    private final ErasureServices erasure;
    private final CatalogStateMachine stateMachine = new CatalogStateMachine();
    private volatile @Nullable Leadership lastLeadership;
    private volatile @Nullable ImportSupervisor importSupervisor;
    private volatile @Nullable InputRepair inputRepair;

    Coordinator(
            NodeContext node,
            ReplicatedLog log,
            BuildServices buildServices,
            BlobReplicator replicator,
            BlobTransfer transfer,
            ErasureServices erasure) {
        this.erasure = erasure;
        this.node = node;
        this.log = log;
        this.buildServices = buildServices;
        this.replicator = replicator;
        this.transfer = transfer;
        node.rpc()
                .registerHandler(
                        PEER_MESSAGE,
                        message -> log.handlePeerMessage(message)
                                .exceptionally(error -> {
                                    throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()));
                                })
                                .join());
        LeaseGrantor grantor =
                new LeaseGrantor(node, () -> requireLeadership().awaitReadBarrier(), stateMachine::getCatalog);
        registerLeaderHandler(LeaseGrantor.GRANT, (_, _) -> grantor.grantLease());
        registerLeaderHandler(
                EditAcknowledger.AWAIT,
                (leadership, request) -> EditAcknowledger.awaitAcknowledgement(node, leadership, request));
        registerLeaderHandler(HolderReport.METHOD, buildServices::handleHolderReport);
        registerLeaderHandler(LeaderMethods.SYNC, Leadership::handleSync);
        registerLeaderHandler(LeaderMethods.CONFIRM_RECEIPT, Leadership::confirmReceipt);
        registerLeaderHandler(LeaderMethods.REGISTER, Leadership::registerNode);
        registerLeaderHandler(
                LeaderMethods.SUBMIT,
                (leadership, command) -> BuildAdmission.findRefusal(node, leadership, command)
                        .orElseGet(() -> leadership
                                .getCatalogAdmission()
                                .admitCommand(command, () -> leadership.appendCommand(command))));
        registerLeaderHandler(LeaderMethods.REMOVE_NODE, Leadership::removeNode);
        registerLeaderHandler(LeaderMethods.ADD_VOTER, Leadership::addVoter);
        registerLeaderHandler(UnknownWorkers.LIST, (leadership, _) -> {
            Catalog catalog = leadership.getCatalog();
            return UnknownWorkers.collectWorkers(
                            node, catalog, catalog.members().keySet())
                    .keySet()
                    .toArray(String[]::new);
        });
        registerLeaderHandler(
                Schedules.SET,
                (leadership, request) -> leadership.appendCommand(request.createCommand(
                        new ClusterClock(node).readTime(leadership).epochMillis())));
        registerLeaderHandler(
                LeaderMethods.GET_STATUS,
                (leadership, _) -> ClusterInspector.describeCluster(node, leadership, replicator));
        registerLeaderHandler(
                UpgradeInspector.DESCRIBE, (leadership, _) -> new UpgradeInspector(node, leadership).describeUpgrade());
        registerLeaderHandler(
                ImportSupervisor.BEGIN,
                (leadership, begin) -> leadership
                        .getCatalogAdmission()
                        .admitCommand(
                                begin.request().wrapCommand(begin.command()),
                                () -> Objects.requireNonNull(importSupervisor).beginImport(begin)));
        new ReplyAdmission(node.memory(), node.rpc()).holdRequests(ImportSupervisor.BEGIN, BEGIN_COPY_COUNT);
        registerLeaderHandler(ImportKeepalive.KEEP_ALIVE, (_, importId) -> {
            Objects.requireNonNull(importSupervisor).recordKeepalive(importId);
            return true;
        });
        registerLeaderHandler(ImportWrites.REPORT_FAILURE, (_, failure) -> {
            Objects.requireNonNull(importSupervisor).recordFailure(failure);
            return true;
        });
        registerLeaderHandler(
                ImportSupervisor.LIST,
                (_, _) -> Objects.requireNonNull(importSupervisor)
                        .describeImports()
                        .toArray(OpenImport[]::new));
        registerLeaderHandler(
                InputCheck.METHOD,
                (_, request) -> Objects.requireNonNull(inputRepair).checkInput(request));
    }

    void start() {
        log.startMember(
                stateMachine,
                (address, message) ->
                        node.tasks().forkTask(() -> node.rpc().callAddress(address, PEER_MESSAGE, message)));
        node.tasks().repeatWhile("Watching the leadership", () -> true, LEADERSHIP_POLL_INTERVAL, this::startNewTerm);
    }

    QuorumReadService createQuorumReadService() {
        return new QuorumReadService(node, log, stateMachine::getCatalog);
    }

    boolean isLeader() {
        Leadership current = lastLeadership;
        return current != null && current.isCurrent();
    }

    boolean isVoting() {
        return log.isVoting();
    }

    private <Q, R> void registerLeaderHandler(
            RpcMethod<LeaderRequest<Q>, R> method, BiFunction<Leadership, Q, R> handler) {
        node.rpc().registerHandler(method, request -> {
            Leadership leadership = requireLeadership();
            return handler.apply(leadership, leadership.admitRequest(request));
        });
    }

    private Leadership requireLeadership() {
        Leadership current = lastLeadership;
        if (current != null) {
            current.checkHistoryIntact();
        }
        if (current == null || !current.isCurrent()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " is not the leader");
        }
        return current;
    }

    private void startNewTerm() {
        OptionalLong leaderTerm = log.getLeaderTerm();
        Leadership previous = lastLeadership;
        if (leaderTerm.isEmpty() || (previous != null && (previous.isCurrent() || previous.hasLostHistory()))) {
            return;
        }
        LOG.info("{} is the leader in term {}", node.getName(), leaderTerm.getAsLong());
        Leadership leadership = new Leadership(node, log, stateMachine, leaderTerm.getAsLong());
        ImportSupervisor supervisor = new ImportSupervisor(node, leadership, replicator);
        InputRepair repair = new InputRepair(node, leadership, replicator, transfer);
        importSupervisor = supervisor;
        inputRepair = repair;
        lastLeadership = leadership;
        Tasks tasks = node.tasks();
        BooleanSupplier isCurrent = leadership::isCurrent;
        tasks.repeatWhile(
                "Detecting unresponsive nodes",
                isCurrent,
                Heartbeat.MIN_INTERVAL.dividedBy(2),
                leadership::updateTimedOutNodes);
        tasks.repeatWhile(
                "Planning repairs",
                isCurrent,
                MAINTENANCE_INTERVAL,
                new RepairPlanner(
                        node.scheduler(),
                        leadership,
                        replicator,
                        name -> repair.findMissingRows(name).isEmpty())::planRepairs);
        tasks.repeatWhile(
                "Balancing input",
                isCurrent,
                MAINTENANCE_INTERVAL,
                new InputBalancer(node, leadership, replicator)::balanceInput);
        tasks.repeatWhile(
                "Rebuilding shards",
                isCurrent,
                MAINTENANCE_INTERVAL,
                new ShardRebuilder(buildServices, leadership)::rebuildLostShards);
        tasks.repeatWhile(
                "Rebuilding manifests",
                isCurrent,
                MAINTENANCE_INTERVAL,
                new ManifestRebuilder(buildServices, leadership)::rebuildLostManifests);
        tasks.repeatWhile(
                "Converting shards",
                isCurrent,
                MAINTENANCE_INTERVAL,
                new ShardMigration(node, leadership)::advanceMigration);
        tasks.repeatWhile(
                "Recording orphaned files",
                isCurrent,
                MAINTENANCE_INTERVAL,
                new OrphanReportRecorder(node, leadership)::recordReports);
        tasks.repeatWhile(
                "Confirming added workers",
                isCurrent,
                JoinConfirmer.INTERVAL,
                () -> JoinConfirmer.confirmJoins(node, leadership));
        tasks.repeatWhile("Repairing input", isCurrent, MAINTENANCE_INTERVAL, repair::runPass);
        tasks.repeatWhile("Aborting stalled imports", isCurrent, MAINTENANCE_INTERVAL, supervisor::abortStalledImports);
        tasks.repeatWhile(
                "Scheduling builds",
                isCurrent,
                Duration.ofSeconds(1),
                new ScheduleRunner(node, leadership)::advanceSchedules);
        node.scheduler().startThread(() -> {
            tasks.sleep(AgeHistory.INTERVAL);
            tasks.repeatWhile(
                    "Aging the history",
                    isCurrent,
                    AgeHistory.INTERVAL,
                    () -> leadership.commitCommand(new AgeHistory()));
        });
        new EditAcknowledger(node, leadership).start();
        tasks.repeatWhile(
                "Merging edits",
                isCurrent,
                EditMerger.INTERVAL,
                new EditMerger(node, leadership, erasure.edits(), replicator)::mergeDatasets);
        Predicate<String> isRecovering = erasure.startErasure(
                leadership, name -> repair.findMissingRows(name).isPresent());
        node.scheduler().startThread(() -> RevisionAnnouncer.announceRevisions(node, leadership));
        node.scheduler().startThread(new BuildQueue(buildServices, leadership, repair, isRecovering)::runBuilds);
    }
}
