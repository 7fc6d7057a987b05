package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.IndexBlobs;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.ChunkRowService;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.jspecify.annotations.Nullable;

/**
 * Runs the code of queries for the JIT compiler. A node receives only a few requests per second, so otherwise its first ones would load
 * these classes, and its first batch would be parsed and written by the interpreter. An instance is used by one thread.
 */
public final class QueryWarmUp {
    private static final int DIMENSION = 64;
    private static final int HIT_COUNT = 100;
    private static final int REQUEST_COUNT = 300;

    /** A whole query also loads the other workers, so most searches are local. */
    private static final int LOCAL_SEARCHES_PER_QUERY = 8;

    /** So many searches of clients warm up the code too, and further ones of this class would only delay them. */
    private static final int MAX_CLIENT_SEARCH_COUNT = 300;

    private final NodeContext node;
    private final QueryApi api;
    private final SplittableRandom random;

    /** The catalog of the current call. */
    private Catalog catalog;

    private long ownSearchCount;

    public QueryWarmUp(NodeContext node, QueryApi api) {
        this.node = node;
        this.api = api;
        this.catalog = node.getCatalog();
        this.random = new SplittableRandom(node.scheduler().getRandomLong());
    }

    /** Searches shards of this worker through its own transport, as both steps of a query do, and sometimes answers a whole query. Returns false if there is no version to warm up on, or other searches suffice. */
    public boolean tryRunSearches() {
        if (node.searchScheduler().getJobCount() - ownSearchCount > MAX_CLIENT_SEARCH_COUNT) {
            return false;
        }
        Optional<Build> build = findLargestBuild();
        build.ifPresent(this::searchLocalShards);
        return build.isPresent();
    }

    private void searchLocalShards(Build build) {
        float[] probe = drawProbe(build.specification());
        Query.Knn knn = new Query.Knn(probe, random.nextBoolean() ? HIT_COUNT : HIT_COUNT / 10);
        Hits hits = searchShards(build, knn, Double.POSITIVE_INFINITY, 1);
        double bound = hits == null ? Double.POSITIVE_INFINITY : hits.getBound(knn);
        searchShards(build, Double.isFinite(bound) ? drawBoundedQuery(knn, bound) : knn, bound, 2);
        if (random.nextInt(LOCAL_SEARCHES_PER_QUERY) == 0) {
            api.runQuery(build.specification().dataset(), QueryRequest.createKnn(probe, HIT_COUNT));
        }
    }

    private Query drawBoundedQuery(Query.Knn knn, double bound) {
        float[] lower = knn.vector().clone();
        float[] upper = knn.vector().clone();
        float halfWidth = (float) (2 * Math.sqrt(bound / lower.length));
        for (int axis = 0; axis < lower.length; axis++) {
            lower[axis] -= halfWidth;
            upper[axis] += halfWidth;
        }
        return switch (random.nextInt(4)) {
            case 0 -> new Query.Box(lower, upper, -1, HIT_COUNT);
            case 1 -> Query.Radius.fromRadius(knn.vector(), Math.sqrt(bound), -1, HIT_COUNT);
            default -> knn;
        };
    }

    private @Nullable Hits searchShards(Build build, Query query, double bound, int maxShardCount) {
        ownSearchCount++;
        int[] localShards = listLocalShards(build);
        BitSet shards = new BitSet();
        random.ints(maxShardCount, 0, localShards.length).forEach(index -> shards.set(localShards[index]));
        SearchRequest request = new SearchRequest(
                Snapshot.fromCatalog(catalog, build.specification().dataset(), null)
                        .createKey(),
                random.nextLong(),
                Deadline.MAX_TIMEOUT.toNanos(),
                List.of(new ShardQuery(query, bound, shards)));
        return node.peers()
                .callNode(node.getName(), SearchMethods.SEARCH, request)
                .results()
                .getFirst()
                .hits();
    }

    /** Returns a point between two stored rows, so that the costs of the searches vary. */
    private float[] drawProbe(Build.Specification specification) {
        float[] probe = api.getRow(specification.dataset(), random.nextLong(specification.rowCount()))
                .vector();
        float[] other = api.getRow(specification.dataset(), random.nextLong(specification.rowCount()))
                .vector();
        float weight = random.nextFloat(0.5f);
        for (int axis = 0; axis < probe.length; axis++) {
            probe[axis] = (1 - weight) * probe[axis] + weight * other[axis];
        }
        return probe;
    }

    /** Returns the build of the largest latest version of which this worker has a shard. */
    private Optional<Build> findLargestBuild() {
        catalog = node.getCatalog();
        return catalog.datasets().values().stream()
                .flatMap(dataset -> dataset.findLatestVersion().stream())
                .map(version -> catalog.requireBuild(version.buildId()))
                .filter(build -> listLocalShards(build).length > 0)
                .max(Comparator.comparingLong(build -> build.specification().rowCount()));
    }

    private int[] listLocalShards(Build build) {
        BuildKey key = catalog.getBuildKey(build.id());
        return IntStream.range(0, Objects.requireNonNull(build.version()).shardCount())
                .filter(shard -> IndexBlobs.requireIndexBlob(catalog, key, shard)
                        .replicas()
                        .contains(node.getName()))
                .toArray();
    }

    /** Runs the encoding steps on synthetic values, which needs no dataset. */
    public static void warmUpEncoding() {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < REQUEST_COUNT; index++) {
            float[] vector = new float[DIMENSION];
            for (int axis = 0; axis < DIMENSION; axis++) {
                vector[axis] = random.nextFloat(-1, 1);
            }
            QueryBatchRequest batch = QueryBatchRequest.create(List.of(
                    copyThroughJson(QueryRequest.createKnn(vector, HIT_COUNT), QueryRequest.class),
                    QueryRequest.createRadius(vector, 1),
                    QueryRequest.createBox(vector, vector)));
            List<Answer> answers = new ArrayList<>();
            for (Query query :
                    QueryParser.parseQueries(QueryParser.checkBatch(copyThroughJson(batch, QueryBatchRequest.class)))) {
                answers.add(createAnswer(query, random));
            }
            ApiJson.MAPPER.writeValueAsBytes(answers.getFirst());
            ApiJson.MAPPER.writeValueAsBytes(Map.of("answers", answers));
        }
    }

    private static Answer createAnswer(Query query, SplittableRandom random) {
        copyThroughCodec(
                new SearchRequest(
                        new SnapshotKey(new BuildKey(1, 1), 1, SnapshotKey.NO_EDIT),
                        1,
                        1,
                        List.of(new ShardQuery(query, 1, new BitSet()))),
                SearchCodecs.REQUEST);
        ChunkRowService.warmUpEncoding(query);
        Hits part = new Hits(
                random.longs(2 * HIT_COUNT, 0, 1L << 31).toArray(),
                random.doubles(2 * HIT_COUNT).toArray());
        copyThroughCodec(new SearchReply(List.of(new SearchResult(part, new SearchCounts())), 1), SearchCodecs.REPLY);
        Hits hits = Hits.merge(query, List.of(part));
        return new Answer(1, hits.ids(), hits.squaredDistances(), random.nextDouble());
    }

    private static <T> T copyThroughJson(T value, Class<T> type) {
        return ApiJson.MAPPER.readValue(ApiJson.MAPPER.writeValueAsBytes(value), type);
    }

    private static <T> T copyThroughCodec(T value, Codec<T> codec) {
        return codec.decoder().apply(codec.encoder().apply(value));
    }
}
