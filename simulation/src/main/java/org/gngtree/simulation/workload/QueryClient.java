package org.gngtree.simulation.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.jspecify.annotations.Nullable;

/** Sends random queries for one dataset, and passes every answer to its {@link DatasetHistory}. */
public final class QueryClient {
    private final SimulatedCluster cluster;
    private final Client client;
    private final SimulationRandom random;
    private final DatasetHistory dataset;

    public QueryClient(SimulatedCluster cluster, DatasetHistory dataset) {
        this.cluster = cluster;
        this.client = new Client(cluster);
        this.random = cluster.getRandom();
        this.dataset = dataset;
    }

    /** Draws a query for the latest version, near an acknowledged row. */
    public QueryRequest drawQuery() {
        float[] vector = drawProbe();
        if (random.nextBoolean()) {
            return QueryRequest.createKnn(vector, (int) random.drawLogUniform(1, 2000));
        }
        QueryRequest request = random.nextBoolean()
                ? QueryRequest.createRadius(vector, random.drawLogUniform(1, 4000) / 1000.0)
                : drawBox(vector, drawRow());
        return random.drawChance(0.2)
                ? request.withPage(random.nextLong(dataset.getAcknowledgedRowCount()), random.nextInt(1, 200))
                : request;
    }

    /** Returns a query that every row matches, so that it needs every shard. */
    public QueryRequest createFullQuery() {
        float[] lower = new float[dataset.getDimension()];
        float[] upper = new float[dataset.getDimension()];
        Arrays.fill(lower, -Float.MAX_VALUE);
        Arrays.fill(upper, Float.MAX_VALUE);
        return QueryRequest.createBox(lower, upper);
    }

    /** Returns a query whose answer has the distance of every row, so that it needs all full rows. */
    public QueryRequest createFullRadiusQuery() {
        return QueryRequest.createRadius(new float[dataset.getDimension()], Double.MAX_VALUE);
    }

    /** Returns both queries that match every row: the one that the index files answer, and the one that reads all rows. */
    public List<QueryRequest> createFullQueries() {
        return List.of(createFullQuery(), createFullRadiusQuery());
    }

    /** Sends a query with random version constraints to a random node, and accepts any justified error. */
    void sendRandomQuery() {
        long version = dataset.getAcknowledgedVersion();
        QueryRequest request = drawQuery().withFilter(drawFilter());
        if (version > 0 && random.drawChance(0.2)) {
            request = request.withVersion(Math.max(1, version - random.nextInt(3)));
        } else if (version > 0 && random.drawChance(0.2)) {
            request = request.withMinVersion(version).withMinRevision(dataset.getAnsweredRevision());
        }
        sendQuery(client.drawNode(), request, random.drawChance(0.03), 0);
    }

    /** Sends a random query or candidates request that includes the unindexed rows. */
    void sendRandomUnindexedRequest() {
        if (random.drawChance(0.2)) {
            sendCandidatesRequest(true);
        } else {
            sendQuery(
                    client.drawNode(),
                    drawQuery().withFilter(drawFilter()).withIncludeUnindexed(true),
                    random.drawChance(0.05),
                    0);
        }
    }

    /**
     * Makes one attempt on {@code node}, and returns the error if there is no answer.
     *
     * @param scan whether to use the cluster's full scan instead of the index
     * @param expectedMinVersion the oldest version that the caller accepts as the latest one
     */
    public Optional<ApiException> sendQuery(
            SimulatedNode node, QueryRequest request, boolean scan, long expectedMinVersion) {
        String name = dataset.getName();
        boolean includesUnindexed = Boolean.TRUE.equals(request.includeUnindexed());
        long acknowledgedVersion = dataset.getAcknowledgedVersion();
        long minVersion = LongStream.of(
                        expectedMinVersion,
                        Objects.requireNonNullElse(request.minVersion(), 0L),
                        Math.min(acknowledgedVersion, getLastVersionNumber(node.getCatalogAtStart())))
                .max()
                .orElseThrow();
        long minRevision = LongStream.of(
                        Objects.requireNonNullElse(request.minRevision(), 0L),
                        includesUnindexed ? dataset.getAcknowledgedRevision() : 0,
                        Math.min(
                                dataset.getAnsweredRevision(),
                                node.getCatalogAtStart().getDatasetRevision(name)))
                .max()
                .orElseThrow();
        String source = request.type() + (scan ? " scan on " : " query on ") + node.getName() + " at "
                + cluster.getLoop().getNowNanos() / 1e9 + " s";
        try {
            Answer answer =
                    client.callNode(node, api -> scan ? api.runScan(name, request) : api.runQuery(name, request));
            dataset.recordAnswer(source, request, answer, minVersion);
            dataset.checkAnswerRevision(source, answer, minRevision);
            return Optional.empty();
        } catch (ApiException error) {
            checkError(source, error, (acknowledgedVersion == 0 && !includesUnindexed) || isRetired(request.version()));
            return Optional.of(error);
        }
    }

    /** Asks a random node for the groups that are near some vectors, which can take several batches. */
    void sendRandomCandidatesRequest() {
        sendCandidatesRequest(false);
    }

    private void sendCandidatesRequest(boolean includesUnindexed) {
        float[][] vectors = new float[random.drawChance(0.05) ? 300 : random.nextInt(1, 8)][];
        Arrays.setAll(vectors, _ -> drawProbe());
        CandidatesRequest request = CandidatesRequest.createBuilder(
                        vectors, dataset.getInput().getAttributes().selectGroupBy(vectors.length))
                .setK((int) random.drawLogUniform(1, 20))
                .setLimit(random.nextInt(1, 100))
                .setMaxDistance(random.nextBoolean() ? null : random.drawLogUniform(1, 4000) / 1000.0)
                .setIncludeMatches(true)
                .setFilter(drawFilter())
                .setIncludeUnindexed(includesUnindexed)
                .build();
        SimulatedNode node = client.drawNode();
        long acknowledgedVersion = dataset.getAcknowledgedVersion();
        long minVersion = Math.min(acknowledgedVersion, getLastVersionNumber(node.getCatalogAtStart()));
        long minRevision = includesUnindexed ? dataset.getAcknowledgedRevision() : 0;
        String source =
                "candidates on " + node.getName() + " at " + cluster.getLoop().getNowNanos() / 1e9 + " s";
        try {
            CandidateList reply = client.callNode(node, api -> api.findCandidates(dataset.getName(), request));
            dataset.recordCandidates(source, request, reply, minVersion);
            dataset.checkAnswerRevision(source, reply, minRevision);
        } catch (ApiException error) {
            boolean isUnlabelled = String.valueOf(error.getMessage()).endsWith("the version has no labels");
            if (!isUnlabelled) {
                checkError(source, error, acknowledgedVersion == 0 && !includesUnindexed);
            }
        }
    }

    private void checkError(String source, ApiException error, boolean mayBeAbsent) {
        cluster.getTrace().writeLog("client", source + ": " + error.getMessage());
        cluster.getTrace().incrementCounter("query errors");
        cluster.getTrace()
                .require(
                        error.getCode().isRetryable() || (error.getCode() == ErrorCode.NOT_FOUND && mayBeAbsent),
                        "query-error",
                        () -> source + " failed with " + error.getCode() + ": " + error.getMessage());
    }

    private long getLastVersionNumber(Catalog catalog) {
        Dataset committed = catalog.datasets().get(dataset.getName());
        return committed == null ? 0 : committed.lastVersionNumber();
    }

    private boolean isRetired(@Nullable Long version) {
        return version != null
                && cluster.getCommittedCatalog().requireDataset(dataset.getName()).versions().stream()
                        .noneMatch(retained -> retained.number() == version);
    }

    private float[] drawProbe() {
        float[] vector = drawRow();
        for (int axis = 0; axis < vector.length && random.nextBoolean(); axis++) {
            vector[axis] += random.nextFloat(-0.2f, 0.2f);
        }
        return vector;
    }

    private @Nullable Filter drawFilter() {
        return random.drawChance(0.4)
                ? dataset.getInput().getAttributes().drawFilter(random, dataset.getAcknowledgedRowCount())
                : null;
    }

    private float[] drawRow() {
        return dataset.getRow(random.nextLong(dataset.getAcknowledgedRowCount()));
    }

    /** Returns the box that has the two rows as corners, so that rows lie exactly on its boundary. */
    private static QueryRequest drawBox(float[] first, float[] second) {
        float[] lower = new float[first.length];
        float[] upper = new float[first.length];
        for (int axis = 0; axis < first.length; axis++) {
            lower[axis] = Math.min(first[axis], second[axis]);
            upper[axis] = Math.max(first[axis], second[axis]);
        }
        return QueryRequest.createBox(lower, upper);
    }
}
