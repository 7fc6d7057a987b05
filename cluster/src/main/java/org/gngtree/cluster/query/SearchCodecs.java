package org.gngtree.cluster.query;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;

/** The binary form of search messages, which are the most frequent ones in a cluster. */
public final class SearchCodecs {
    /** Layout: int64 build id, int64 timeout, then per probe: float64 bound, the query and the shards' bit set. */
    static final Codec<SearchRequest> REQUEST = new Codec<>(SearchCodecs::encodeRequest, SearchCodecs::decodeRequest);

    /** Layout per probe: the counts, then the hits, which are empty if the probe was cancelled. */
    public static final Codec<List<SearchResult>> REPLY =
            new Codec<>(SearchCodecs::encodeReply, SearchCodecs::decodeReply);

    private SearchCodecs() {}

    private static byte[] encodeRequest(SearchRequest request) {
        List<byte[]> fields = new ArrayList<>();
        for (Probe probe : request.probes()) {
            fields.add(probe.query().toBytes());
            fields.add(probe.shards().toByteArray());
        }
        ByteBuffer buffer =
                Codec.allocateBulk(2 * Long.BYTES + request.probes().size() * Double.BYTES + sumSizes(fields));
        buffer.putLong(request.buildId()).putLong(request.timeoutNanos());
        for (int index = 0; index < request.probes().size(); index++) {
            buffer.putDouble(request.probes().get(index).bound());
            putField(buffer, fields.get(2 * index));
            putField(buffer, fields.get(2 * index + 1));
        }
        return Codec.BULK.encoder().apply(buffer);
    }

    private static SearchRequest decodeRequest(byte[] bytes) {
        ByteBuffer buffer = Codec.BULK.decoder().apply(bytes);
        long buildId = buffer.getLong();
        long timeoutNanos = buffer.getLong();
        List<Probe> probes = new ArrayList<>();
        while (buffer.hasRemaining()) {
            double bound = buffer.getDouble();
            probes.add(new Probe(Query.fromBytes(getField(buffer)), bound, BitSet.valueOf(getField(buffer))));
        }
        return new SearchRequest(buildId, timeoutNanos, probes);
    }

    private static byte[] encodeReply(List<SearchResult> results) {
        List<byte[]> fields = new ArrayList<>();
        for (SearchResult result : results) {
            Hits hits = result.hits();
            fields.add(hits == null ? new byte[0] : hits.toBytes());
        }
        ByteBuffer buffer = Codec.allocateBulk(results.size() * SearchCounts.SERIALIZED_SIZE + sumSizes(fields));
        for (int index = 0; index < results.size(); index++) {
            results.get(index).counts().writeTo(buffer);
            putField(buffer, fields.get(index));
        }
        return Codec.BULK.encoder().apply(buffer);
    }

    private static List<SearchResult> decodeReply(byte[] bytes) {
        ByteBuffer buffer = Codec.BULK.decoder().apply(bytes);
        List<SearchResult> results = new ArrayList<>();
        while (buffer.hasRemaining()) {
            SearchCounts counts = SearchCounts.readFrom(buffer);
            byte[] hits = getField(buffer);
            results.add(new SearchResult(hits.length == 0 ? null : Hits.fromBytes(hits), counts));
        }
        return results;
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
