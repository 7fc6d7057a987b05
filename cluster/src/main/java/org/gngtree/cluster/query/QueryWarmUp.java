package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.rows.ChunkRowService;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;

/**
 * Runs the encoding steps of a query on synthetic values. A node receives only a few requests per second, so otherwise
 * its first ones would load these classes, and its first batch would be parsed and written by the interpreter.
 */
public final class QueryWarmUp {
    private static final int DIMENSION = 64;
    private static final int HIT_COUNT = 100;
    private static final int REQUEST_COUNT = 300;

    private QueryWarmUp() {}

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
