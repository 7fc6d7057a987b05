package org.gngtree.cli.profile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.NodeRole;
import org.jspecify.annotations.Nullable;

/** A {@link BuildProfile} as two tables: the phases, and each worker in each phase. They may lack the incomplete workers. */
public record ProfileReport(
        long buildId, List<PhaseRow> phases, List<WorkerRow> workers, List<String> incompleteWorkers) {
    public static ProfileReport create(BuildProfile profile) {
        Map<String, Double> phaseSeconds = new LinkedHashMap<>();
        profile.phases().forEach(phase -> phaseSeconds.merge(phase.name(), phase.durationSeconds(), Double::sum));
        List<PhaseRow> phases = new ArrayList<>();
        List<WorkerRow> workers = new ArrayList<>();
        phaseSeconds.forEach((phase, seconds) -> {
            List<WorkerRow> rows = listWorkerRows(profile, phase);
            workers.addAll(rows);
            phases.add(summarizePhase(phase, seconds, rows));
        });
        return new ProfileReport(profile.buildId(), phases, workers, profile.incompleteWorkers());
    }

    private static List<WorkerRow> listWorkerRows(BuildProfile profile, String phase) {
        List<WorkerRow> rows = new ArrayList<>();
        for (BuildProfile.Node node : profile.nodes()) {
            BuildProfile.Usage usage = node.phases().get(phase);
            if (node.role() == NodeRole.WORKER && usage != null) {
                rows.add(new WorkerRow(
                        phase,
                        node.name(),
                        usage.cpuSeconds(),
                        usage.idleSeconds(),
                        usage.sentBytes(),
                        usage.receivedBytes()));
            }
        }
        return rows;
    }

    private static PhaseRow summarizePhase(String phase, double seconds, List<WorkerRow> rows) {
        var cpuSeconds = rows.stream().mapToDouble(WorkerRow::cpuSeconds).summaryStatistics();
        return new PhaseRow(
                phase,
                seconds,
                cpuSeconds.getAverage(),
                Math.max(0, cpuSeconds.getMax()),
                rows.stream().mapToDouble(WorkerRow::idleSeconds).average().orElse(0),
                rows.stream().mapToLong(WorkerRow::sentBytes).sum(),
                rows.stream()
                        .min(Comparator.comparingDouble(WorkerRow::idleSeconds))
                        .map(WorkerRow::worker)
                        .orElse(null));
    }

    /** One phase over all workers. The busiest worker is the one that was idle least. */
    public record PhaseRow(
            String phase,
            double seconds,
            double meanCpuSeconds,
            double maxCpuSeconds,
            double meanIdleSeconds,
            long sentBytes,
            @Nullable String busiestWorker) {}

    /** The {@link BuildProfile.Usage} of one worker in one phase. */
    public record WorkerRow(
            String phase, String worker, double cpuSeconds, double idleSeconds, long sentBytes, long receivedBytes) {}
}
