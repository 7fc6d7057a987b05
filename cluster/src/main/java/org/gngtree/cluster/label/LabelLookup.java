package org.gngtree.cluster.label;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the labels of an answer from the workers, with the failover and hedging of a search and without a
 * coordinator. An answer has all its labels, or it is an error.
 */
public final class LabelLookup {
    /** Bounds one reply to about 8 MiB. */
    private static final int BATCH_ID_COUNT = 8192;

    private static final int BATCH_CONCURRENCY = 4;
    private static final long MAX_ANSWER_LABEL_LENGTH = 128 << 20;

    private final NodeContext node;
    private final HedgePolicy hedgePolicy;

    public LabelLookup(NodeContext node, HedgePolicy hedgePolicy) {
        this.node = node;
        this.hedgePolicy = hedgePolicy;
    }

    /** Returns one label per element of the distinct {@code ids}, or null if {@code version} has no labels. */
    public @Nullable List<String> fetchLabels(Catalog catalog, Version version, long[] ids) {
        Build.Specification specification =
                catalog.requireBuild(version.buildId()).specification();
        if (!specification.labelled()) {
            return null;
        }
        Lookup lookup = new Lookup(
                catalog,
                version,
                catalog.requireDataset(specification.dataset()).input(),
                ids);
        List<Integer> batchIndexes = IntStream.range(0, Math.ceilDiv(ids.length, BATCH_ID_COUNT))
                .boxed()
                .toList();
        node.tasks().mapParallel(batchIndexes, BATCH_CONCURRENCY, lookup::fetchBatch);
        return Arrays.stream(ids)
                .mapToObj(id -> lookup.labels[lookup.findIndex(id)])
                .toList();
    }

    private final class Lookup {
        private final Catalog catalog;
        private final Version version;
        private final DatasetInput input;
        private final long[] sortedIds;
        private final String[] labels;
        private final AtomicLong totalLength = new AtomicLong();

        Lookup(Catalog catalog, Version version, DatasetInput input, long[] ids) {
            this.catalog = catalog;
            this.version = version;
            this.input = input;
            this.sortedIds = Arrays.stream(ids).sorted().toArray();
            this.labels = new String[ids.length];
            Arrays.fill(labels, "");
        }

        int findIndex(long id) {
            return Arrays.binarySearch(sortedIds, id);
        }

        boolean fetchBatch(int batchIndex) {
            int start = batchIndex * BATCH_ID_COUNT;
            new Scatter<LabelStore.FileRows, LabelStore.ReadReply>(
                            node.scheduler(),
                            hedgePolicy,
                            rows -> node.peers()
                                    .orderByHealth(
                                            catalog.requireBlob(rows.blobName()).replicas()),
                            (worker, files) ->
                                    node.peers().callNode(worker, LabelStore.READ, new LabelStore.ReadRequest(files)))
                    .streamReplies(
                            groupByFile(start, Math.min(sortedIds.length, start + BATCH_ID_COUNT)), this::addReply);
            return true;
        }

        private List<LabelStore.FileRows> groupByFile(int startIndex, int endIndex) {
            List<LabelStore.FileRows> groups = new ArrayList<>();
            for (int index = startIndex; index < endIndex; ) {
                int firstIndex = index;
                Chunk chunk = input.findChunk(sortedIds[index]);
                do {
                    index++;
                } while (index < endIndex && sortedIds[index] < chunk.firstId() + chunk.rowCount());
                if (chunk.labelBlobName() != null) {
                    groups.add(new LabelStore.FileRows(
                            chunk.labelBlobName(), chunk.firstId(), Arrays.copyOfRange(sortedIds, firstIndex, index)));
                }
            }
            return groups;
        }

        private void addReply(LabelStore.ReadReply reply) {
            if (totalLength.addAndGet(
                            reply.labels().stream().mapToLong(String::length).sum())
                    > MAX_ANSWER_LABEL_LENGTH) {
                throw new ApiException(
                        ErrorCode.TOO_MANY_HITS,
                        "the labels of the " + labels.length + " hits exceed " + MAX_ANSWER_LABEL_LENGTH
                                + " characters; page through them with \"version\": " + version.number()
                                + ", \"limit\" and \"after_id\"");
            }
            for (int index = 0; index < reply.ids().length; index++) {
                labels[findIndex(reply.ids()[index])] = reply.labels().get(index);
            }
        }
    }
}
