package org.gngtree.simulation.workload;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.gngtree.simulation.check.BuildHistory;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.jspecify.annotations.Nullable;

/** The concurrent clients of one dataset: an importer, a builder, an observer, an administrator and readers. */
public final class DatasetWorkload {
    private final Client client;
    private final SimulationRandom random;
    private final DatasetHistory history;
    private final BuildHistory buildHistory;
    private final BuildClient builds;
    private final Importer importer;
    private final QueryClient queries;
    private final DatasetClient datasetClient;
    private final @Nullable ScheduleClient schedule;
    private final int baseRowCount;

    /** Creates the clients of a dataset whose first import has {@code baseRowCount} rows. */
    public DatasetWorkload(
            SimulatedCluster cluster,
            DatasetHistory history,
            BuildHistory buildHistory,
            BuildClient builds,
            int baseRowCount) {
        this.client = new Client(cluster);
        this.random = cluster.getRandom();
        this.history = history;
        this.buildHistory = buildHistory;
        this.builds = builds;
        this.importer = new Importer(cluster, history);
        this.queries = new QueryClient(cluster, history);
        this.datasetClient = new DatasetClient(cluster, history);
        this.schedule = !cluster.getShape().isLarge() && random.drawChance(0.4)
                ? new ScheduleClient(cluster, buildHistory, history)
                : null;
        this.baseRowCount = baseRowCount;
    }

    public DatasetHistory getHistory() {
        return history;
    }

    public QueryClient getQueries() {
        return queries;
    }

    public DatasetClient getDatasetClient() {
        return datasetClient;
    }

    /** Returns the client of the dataset's schedule, if the seed gives it one. */
    public Optional<ScheduleClient> findSchedule() {
        return Optional.ofNullable(schedule);
    }

    /** Creates the dataset unless it exists. */
    public void importBaseRows() {
        if (history.getAcknowledgedRowCount() == 0) {
            importer.appendRows(baseRowCount);
        }
    }

    /** Runs all clients. Each starts new operations while {@code isActive} holds, and completes its last one. */
    public void runClients(BooleanSupplier isActive) {
        importBaseRows();
        findSchedule().ifPresent(scheduleClient -> scheduleClient.setSchedule("* * * * *"));
        List.of(
                        repeatOperation(isActive, 3, 60, this::changeFiles),
                        repeatOperation(isActive, 1, 30, this::runBuild),
                        repeatOperation(isActive, 0.05, 3, this::observeBuilds),
                        repeatOperation(isActive, 2, 40, datasetClient::runRandomOperation),
                        repeatOperation(isActive, 0.5, 10, queries::sendRandomCandidatesRequest),
                        repeatOperation(isActive, 0.5, 8, queries::sendRandomUnindexedRequest),
                        repeatOperation(isActive, 0.05, 4, queries::sendRandomQuery),
                        repeatOperation(isActive, 0.05, 4, queries::sendRandomQuery))
                .forEach(CompletableFuture::join);
    }

    private CompletableFuture<Void> repeatOperation(
            BooleanSupplier isActive, double minPauseSeconds, double maxPauseSeconds, Runnable operation) {
        return client.startTask(() -> {
            while (isActive.getAsBoolean()) {
                operation.run();
                client.sleepBetween(
                        Duration.ofMillis(Math.round(minPauseSeconds * 1000)),
                        Duration.ofMillis(Math.round(maxPauseSeconds * 1000)));
            }
        });
    }

    private void changeFiles() {
        int rowCount = (int) random.drawLogUniform(1, Math.max(1, baseRowCount / 3));
        if (random.drawChance(0.2)) {
            importer.abortRows(rowCount);
        } else {
            importer.appendRows(rowCount);
        }
        if (random.drawChance(0.4)) {
            importer.removeFile(random.drawElement(history.getInput().getFiles()));
        }
    }

    private void runBuild() {
        long buildId = random.nextBoolean() ? builds.repeatBuild(history) : builds.submitBuild(history);
        if (random.drawChance(0.15)) {
            client.sleepBetween(Duration.ofMillis(10), Duration.ofSeconds(5));
            builds.cancelBuild(buildId);
        }
        // Without the wait, the next build queues behind this one.
        if (random.drawChance(0.8)) {
            builds.awaitBuild(buildId);
        }
    }

    private void observeBuilds() {
        List<Long> buildIds = buildHistory.listBuildIds();
        if (buildIds.isEmpty() || random.drawChance(0.2)) {
            builds.listBuilds();
        } else {
            builds.getStatus(buildIds.getLast());
        }
    }
}
