package org.gngtree.cluster.query;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;

/** The binary form of search messages, which are the most frequent ones in a cluster. Each begins with a version byte. */
public final class SearchCodecs {
    /** Another version may be sent only from a new feature level on. */
    private static final byte FORMAT_VERSION = 1;

    /** Layout: int64 build id, int64 content hash, int64 revision, int64 edit revision, int64 request id, int64 timeout, int32 query count of the batch, the filter, then per shard query: float64 bound, uint8 replica index, the query and the int32 shard indexes. */
    static final Codec<SearchRequest> REQUEST = new Codec<>(SearchCodecs::encodeRequest, SearchCodecs::decodeRequest);

    /** Layout: int64 worker time, the int32 count of deferred parts, each with its int32 query index and its rows as hits, then per shard query: the counts, then the hits, which are empty if the shard query was cancelled. */
    public static final Codec<SearchReply> REPLY = new Codec<>(SearchCodecs::encodeReply, SearchCodecs::decodeReply);

    private SearchCodecs() {}

    private static byte[] encodeRequest(SearchRequest request) {
        List<byte[]> fields = new ArrayList<>();
        for (ShardQuery shardQuery : request.shardQueries()) {
            fields.add(shardQuery.query().toBytes());
            fields.add(encodeShards(shardQuery.shards()));
        }
        byte[] filter = request.filter().toBytes();
        ByteBuffer buffer = allocateMessage(6 * Long.BYTES
                + 2 * Integer.BYTES
                + filter.length
                + request.shardQueries().size() * (Double.BYTES + 1)
                + sumSizes(fields));
        buffer.putLong(request.getBuild().id())
                .putLong(request.getBuild().contentHash())
                .putLong(request.snapshot().revision())
                .putLong(request.snapshot().editRevision())
                .putLong(request.requestId())
                .putLong(request.timeoutNanos())
                .putInt(request.batchQueryCount());
        putField(buffer, filter);
        for (int index = 0; index < request.shardQueries().size(); index++) {
            ShardQuery shardQuery = request.shardQueries().get(index);
            buffer.putDouble(shardQuery.bound()).put((byte) shardQuery.replicaIndex());
            putField(buffer, fields.get(2 * index));
            putField(buffer, fields.get(2 * index + 1));
        }
        return Codec.BULK.encoder().apply(buffer);
    }

    private static SearchRequest decodeRequest(byte[] bytes) {
        ByteBuffer buffer = openMessage(bytes);
        BuildKey build = new BuildKey(buffer.getLong(), buffer.getLong());
        SnapshotKey snapshot = new SnapshotKey(build, buffer.getLong(), buffer.getLong());
        long requestId = buffer.getLong();
        long timeoutNanos = buffer.getLong();
        int batchQueryCount = buffer.getInt();
        RowFilter filter = RowFilter.fromBytes(getField(buffer));
        List<ShardQuery> shardQueries = new ArrayList<>();
        while (buffer.hasRemaining()) {
            double bound = buffer.getDouble();
            int replicaIndex = buffer.get();
            shardQueries.add(new ShardQuery(
                    Query.fromBytes(getField(buffer)), bound, decodeShards(getField(buffer)), replicaIndex));
        }
        return new SearchRequest(snapshot, requestId, timeoutNanos, filter, batchQueryCount, shardQueries);
    }

    /** A list of indexes is smaller than a bit set, because a worker holds few of a version's shards. */
    private static byte[] encodeShards(BitSet shards) {
        ByteBuffer buffer = ByteBuffer.allocate(shards.cardinality() * Integer.BYTES);
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            buffer.putInt(shard);
        }
        return buffer.array();
    }

    private static BitSet decodeShards(byte[] bytes) {
        BitSet shards = new BitSet();
        for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
            shards.set(buffer.getInt());
        }
        return shards;
    }

    private static byte[] encodeReply(SearchReply reply) {
        List<SearchResult> results = reply.results();
        List<byte[]> fields = new ArrayList<>();
        for (SearchResult result : results) {
            Hits hits = result.hits();
            fields.add(hits == null ? new byte[0] : hits.toBytes());
        }
        List<byte[]> deferredFields = new ArrayList<>();
        reply.deferredRows().forEach(rows -> deferredFields.add(new Hits(rows.ids(), rows.lowerBounds()).toBytes()));
        int deferredSize = (1 + deferredFields.size()) * Integer.BYTES + sumSizes(deferredFields);
        ByteBuffer buffer = allocateMessage(
                Long.BYTES + deferredSize + results.size() * SearchCounts.SERIALIZED_SIZE + sumSizes(fields));
        buffer.putLong(reply.workerNanos()).putInt(deferredFields.size());
        for (int index = 0; index < deferredFields.size(); index++) {
            putField(buffer.putInt(reply.deferredRows().get(index).queryIndex()), deferredFields.get(index));
        }
        for (int index = 0; index < results.size(); index++) {
            results.get(index).counts().writeTo(buffer);
            putField(buffer, fields.get(index));
        }
        return Codec.BULK.encoder().apply(buffer);
    }

    private static SearchReply decodeReply(byte[] bytes) {
        ByteBuffer buffer = openMessage(bytes);
        long workerNanos = buffer.getLong();
        List<DeferredRows> deferredRows = new ArrayList<>();
        for (int remainingCount = buffer.getInt(); remainingCount > 0; remainingCount--) {
            int queryIndex = buffer.getInt();
            Hits rows = Hits.fromBytes(getField(buffer));
            deferredRows.add(new DeferredRows(queryIndex, rows.ids(), Objects.requireNonNull(rows.squaredDistances())));
        }
        List<SearchResult> results = new ArrayList<>();
        while (buffer.hasRemaining()) {
            SearchCounts counts = SearchCounts.readFrom(buffer);
            byte[] hits = getField(buffer);
            results.add(new SearchResult(hits.length == 0 ? null : Hits.fromBytes(hits), counts));
        }
        return new SearchReply(results, deferredRows, workerNanos);
    }

    private static ByteBuffer allocateMessage(int size) {
        return Codec.allocateBulk(1 + size).put(FORMAT_VERSION);
    }

    private static ByteBuffer openMessage(byte[] bytes) {
        ByteBuffer buffer = Codec.BULK.decoder().apply(bytes);
        byte version = buffer.get();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("the search message has format version " + version
                    + ", but this release reads version " + FORMAT_VERSION);
        }
        return buffer;
    }

    private static int sumSizes(List<byte[]> fields) {
        int size = 0;
        for (byte[] field : fields) {
            size += Integer.BYTES + field.length;
        }
        return size;
    }

    /** A field of variable size is preceded by its int32 size. */
    private static void putField(ByteBuffer buffer, byte[] field) {
        buffer.putInt(field.length).put(field);
    }

    private static byte[] getField(ByteBuffer buffer) {
        byte[] field = new byte[buffer.getInt()];
        buffer.get(field);
        return field;
    }
}
