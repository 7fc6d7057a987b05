package org.gngtree.cluster.membership;

import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ProcessorLoad;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.WorkCounters;

/** The services that all components of a node share. */
public record NodeContext(
        NodeDescriptor self,
        ClusterSettings settings,
        ClusterIdentity identity,
        SortedMap<String, String> directories,
        Scheduler scheduler,
        Tasks tasks,
        MemoryBudget memory,
        SearchScheduler searchScheduler,
        ProcessorLoad processorLoad,
        WorkCounters workCounters,
        Rpc rpc,
        CatalogClient catalogClient,
        Peers peers,
        ReaderHolds readerHolds) {

    public static NodeContext create(NodeDescriptor self, ClusterSettings settings, NodeRuntime runtime) {
        Scheduler scheduler = runtime.scheduler();
        Tasks tasks = new Tasks(scheduler);
        MemoryBudget memory = new MemoryBudget(scheduler, settings.memoryBytes());
        Rpc rpc = new Rpc(self.address(), runtime.transport(), tasks, settings.memoryBytes());
        CatalogClient catalogClient = new CatalogClient(
                self.name(),
                self.resolveGeneration(),
                settings.coordinatorAddresses(),
                scheduler,
                rpc,
                new HistoryMarker(runtime.disk(), scheduler, runtime.identity()));
        catalogClient.addListener(new CatalogMemory(self.role(), scheduler, memory)::chargeCatalog);
        Peers peers = new Peers(scheduler, rpc, catalogClient);
        return new NodeContext(
                self,
                settings,
                runtime.identity(),
                runtime.directories(),
                scheduler,
                tasks,
                memory,
                new SearchScheduler(scheduler),
                new ProcessorLoad(scheduler),
                new WorkCounters(),
                rpc,
                catalogClient,
                peers,
                new ReaderHolds(scheduler, rpc, catalogClient, peers));
    }

    public String getName() {
        return self.name();
    }

    /** Returns the id of the cluster to which this node belongs now. */
    public UUID getClusterId() {
        return identity.getClusterId();
    }

    /** Returns the id of the cluster whose history has {@code catalog}. */
    public UUID getClusterId(Catalog catalog) {
        return Objects.requireNonNullElse(catalog.findEpoch().clusterId(), identity.getConfiguredId());
    }

    /** Returns this node's replica of the catalog. */
    public Catalog getCatalog() {
        return catalogClient.getCatalog();
    }

    /** Returns how many memory-intensive tasks run at once: one more than the cores, to overlap them with transfers. */
    public int getTaskSlotCount() {
        long affordableCount = memory.getLimitBytes(MemoryPool.BUILD_TASKS) / settings.maxSubtreeBytes();
        return Math.clamp(affordableCount, 1, scheduler.getCoreCount() + 1);
    }
}
