package org.gngtree.cluster.rows;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.core.search.Query;

/** The rows of several {@link InputRows.Request}s as one sequence, and their measurements as the replies arrive. Not thread-safe. */
final class MeasurementBatch {
    private final List<InputRows.Request> requests;
    private final List<byte[]> encodedQueries = new ArrayList<>();
    private final long[] ids;
    private final int[] queryIndexes;
    private final double[] measurements;

    MeasurementBatch(List<InputRows.Request> requests) {
        this.requests = requests;
        int rowCount =
                requests.stream().mapToInt(request -> request.ids().length).sum();
        ids = new long[rowCount];
        queryIndexes = new int[rowCount];
        measurements = new double[rowCount];
        // A query can have several requests, and is sent only once.
        IdentityHashMap<Query, Integer> indexesByQuery = new IdentityHashMap<>();
        int start = 0;
        for (InputRows.Request request : requests) {
            int queryIndex = indexesByQuery.computeIfAbsent(request.query(), query -> {
                encodedQueries.add(query.toBytes());
                return encodedQueries.size() - 1;
            });
            System.arraycopy(request.ids(), 0, ids, start, request.ids().length);
            Arrays.fill(queryIndexes, start, start + request.ids().length, queryIndex);
            start += request.ids().length;
        }
    }

    int getRowCount() {
        return ids.length;
    }

    /** Returns the rows from {@code start} that fit one round. {@code maxQueryBytes} must exceed the size of one query. */
    Round createRound(int start, int maxRowCount, int maxQueryBytes) {
        BitSet usedQueries = new BitSet();
        int queryBytes = 0;
        int end = start;
        for (; end < ids.length && end - start < maxRowCount; end++) {
            int addedBytes = usedQueries.get(queryIndexes[end]) ? 0 : encodedQueries.get(queryIndexes[end]).length;
            if (queryBytes + addedBytes > maxQueryBytes) {
                break;
            }
            queryBytes += addedBytes;
            usedQueries.set(queryIndexes[end]);
        }
        return new Round(SortedIds.sortRange(ids, start, end), usedQueries.cardinality(), queryBytes);
    }

    /** Returns the request for the rows at {@code rowIndexes}, which {@code chunks} lists, with only the queries that they need. */
    ChunkRowService.MeasureRequest createRequest(
            List<ChunkRowService.ChunkRows> chunks, int[] rowIndexes, Deadline deadline) {
        List<byte[]> sentQueries = new ArrayList<>();
        int[] sentIndexesByQuery = new int[encodedQueries.size()];
        Arrays.fill(sentIndexesByQuery, -1);
        int[] sentIndexes = new int[rowIndexes.length];
        for (int index = 0; index < rowIndexes.length; index++) {
            int queryIndex = queryIndexes[rowIndexes[index]];
            if (sentIndexesByQuery[queryIndex] < 0) {
                sentIndexesByQuery[queryIndex] = sentQueries.size();
                sentQueries.add(encodedQueries.get(queryIndex));
            }
            sentIndexes[index] = sentIndexesByQuery[queryIndex];
        }
        return new ChunkRowService.MeasureRequest(deadline.getRemainingNanos(), sentQueries, chunks, sentIndexes);
    }

    void acceptReply(int[] rowIndexes, ByteBuffer reply) {
        for (int rowIndex : rowIndexes) {
            measurements[rowIndex] = reply.getDouble();
        }
    }

    /** Returns one array per request. */
    List<double[]> getMeasurements() {
        List<double[]> parts = new ArrayList<>();
        int start = 0;
        for (InputRows.Request request : requests) {
            parts.add(Arrays.copyOfRange(measurements, start, start + request.ids().length));
            start += request.ids().length;
        }
        return parts;
    }

    /** The rows of one round of calls, and the number and the encoded size of their queries. */
    record Round(SortedIds ids, int queryCount, int queryBytes) {}
}
