package org.gngtree.server.monitor;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.NodeStatus;
import org.gngtree.api.QueryStatistics;
import org.gngtree.cluster.monitor.QueryCounters;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.WorkCounters;

/**
 * Renders the metrics of a node in the Prometheus text format.
 *
 * <p>Each scrape fills a new registry. Micrometer is therefore absent from start-up and from the path of a query, and
 * the series of a deleted dataset or a former leader end by themselves.
 */
public final class MetricsExporter {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private MetricsExporter() {}

    public static byte[] exportMetrics(ClusterApi api, NodeMonitors monitors) {
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        // A gauge refers weakly to the object that it measures.
        List<DiskSpaceMetrics> diskSpace = monitors.dataDirectories().stream()
                .map(directory -> new DiskSpaceMetrics(directory.toFile()))
                .toList();
        try {
            diskSpace.forEach(binder -> binder.bindTo(registry));
            List.of(new JvmMemoryMetrics(), new ProcessorMetrics(), new UptimeMetrics(), new FileDescriptorMetrics())
                    .forEach(binder -> binder.bindTo(registry));
            addRequestMetrics(registry, monitors);
            addWorkMetrics(registry, monitors.work());
            var gauges = new Gauges(registry);
            monitors.memory().listUsage().forEach(usage -> addMemoryMetrics(gauges, usage));
            NodeStatus node = api.getNodeStatus();
            gauges.addFlag(
                    "gngtree.node.ready",
                    "Whether the node has a read lease, is registered and has prepared its indexes",
                    node.ready());
            gauges.addValue(
                    "gngtree.node.read.lease.seconds",
                    "The remaining time of the read lease; at 0 the node refuses reads",
                    node.readLeaseSeconds());
            gauges.addFlag("gngtree.node.leader", "Whether the node is the leader", node.leader());
            gauges.addFlag("gngtree.node.voting", "Whether the node takes part in elections", node.voting());
            if (node.leader()) {
                ClusterMetrics.addMetrics(gauges, api, Instant.now());
            }
            return registry.scrape().getBytes(StandardCharsets.UTF_8);
        } finally {
            Reference.reachabilityFence(diskSpace);
            registry.close();
        }
    }

    private static void addRequestMetrics(PrometheusMeterRegistry registry, NodeMonitors monitors) {
        QueryStatistics.Node queries = monitors.queries().takeSnapshot();
        Collector latencies = () -> createLatencyHistogram(queries);
        registry.getPrometheusRegistry().register(latencies);
        Counter.builder("gngtree.query.failures")
                .description("Query requests that ended with a status of 500 or above")
                .register(registry)
                .increment((double) queries.failureCount());
        monitors.requests()
                .forEachCount((labels, count) -> Counter.builder("gngtree.http.requests")
                        .description("HTTP requests by route and by outcome, which is ok or an error code")
                        .tags(labels)
                        .register(registry)
                        .increment(count.doubleValue()));
        Counter.builder("gngtree.audit.dropped.entries")
                .description("Audit entries that were not written")
                .register(registry)
                .increment((double) monitors.auditLog().getDroppedEntryCount());
    }

    private static void addWorkMetrics(PrometheusMeterRegistry registry, WorkCounters counters) {
        for (WorkCounters.Event event : WorkCounters.Event.values()) {
            Counter.Builder builder = switch (event) {
                case REMOTE_ROW ->
                    Counter.builder("gngtree.query.remote.rows")
                            .description(
                                    "Rows that this node had measured in the input chunks, for lack of a row file");
                case SEARCH_HEDGE ->
                    Counter.builder("gngtree.query.search.hedges")
                            .description("Slow searches that this node repeated on other replicas");
                case MEASUREMENT_HEDGE ->
                    Counter.builder("gngtree.query.measurement.hedges")
                            .description("Slow requests for rows that this node repeated on other replicas");
                case INDEX_LOAD ->
                    Counter.builder("gngtree.query.index.loads")
                            .description("Index files that this node loaded while a request waited");
                case ROW_BLOCK ->
                    Counter.builder("gngtree.build.row.blocks")
                            .description("Blocks that this node allocated for the rows of shards");
            };
            builder.register(registry).increment((double) counters.getCount(event));
        }
        // Micrometer's JvmGcMetrics would count only from the creation of this registry.
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            Counter.builder("jvm.gc.collections")
                    .description("Garbage collections; those of G1 Old Generation are full ones")
                    .tag("gc", collector.getName())
                    .register(registry)
                    .increment((double) collector.getCollectionCount());
        }
    }

    private static void addMemoryMetrics(Gauges gauges, MemoryBudget.Usage usage) {
        String[] tags = {"pool", usage.poolName()};
        gauges.addValue(
                "gngtree.memory.reserved.bytes", "The heap reserved in a memory pool", usage.reservedBytes(), tags);
        gauges.addValue("gngtree.memory.limit.bytes", "The limit of a memory pool", usage.limitBytes(), tags);
        gauges.addValue(
                "gngtree.memory.waiters", "Reservations that wait for a memory pool", usage.waiterCount(), tags);
        Counter.builder("gngtree.memory.refusals")
                .description("Reservations that a memory pool refused")
                .tags(tags)
                .register(gauges.registry())
                .increment((double) usage.refusalCount());
    }

    private static HistogramSnapshot createLatencyHistogram(QueryStatistics.Node queries) {
        List<Double> upperBounds = new ArrayList<>(QueryCounters.BUCKET_UPPER_BOUNDS_SECONDS);
        upperBounds.add(Double.POSITIVE_INFINITY);
        return HistogramSnapshot.builder()
                .name("gngtree_query_duration_seconds")
                .help("The time from the arrival of a query request to its answer")
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, queries.bucketCounts()))
                        .sum(queries.totalSeconds())
                        .build())
                .build();
    }
}
