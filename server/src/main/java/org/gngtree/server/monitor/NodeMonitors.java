package org.gngtree.server.monitor;

import java.nio.file.Path;
import java.util.List;
import org.gngtree.cluster.monitor.QueryCounters;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.WorkCounters;

/** The recorders and the memory budget of one node, and the data directory whose file system the metrics describe. */
public record NodeMonitors(
        QueryCounters queries,
        WorkCounters work,
        RequestCounters requests,
        AuditLog auditLog,
        MemoryBudget memory,
        List<Path> dataDirectories) {}
