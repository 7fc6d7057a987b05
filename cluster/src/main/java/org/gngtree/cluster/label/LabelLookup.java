package org.gngtree.cluster.label;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
import org.gngtree.core.search.Hits;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the labels of all answers to one request from the workers, with the failover and hedging of a search and
 * without a coordinator. An answer has all its labels, or it is an error.
 */
public final class LabelLookup {
    /** Bounds one reply to about 8 MiB. */
    private static final int BATCH_ID_COUNT = 8192;

    private static final int BATCH_CONCURRENCY = 4;

    /** Bounds the memory of one request. Answers that have a row in common share its label. */
    private static final long MAX_TOTAL_LABEL_LENGTH = 128 << 20;

    private final NodeContext node;
    private final HedgePolicy hedgePolicy;

    public LabelLookup(NodeContext node, HedgePolicy hedgePolicy) {
        this.node = node;
        this.hedgePolicy = hedgePolicy;
    }

    /**
     * Returns one label per id of each answer, or null if {@code version} has no labels.
     *
     * @param abortSignal its failure ends the lookup with the same error
     */
    public @Nullable List<List<String>> fetchLabels(
            Catalog catalog, Version version, List<Hits> answers, CompletableFuture<?> abortSignal) {
        Build.Specification specification =
                catalog.requireBuild(version.buildId()).specification();
        if (!specification.labelled()) {
            return null;
        }
        Lookup lookup = new Lookup(
                catalog,
                version,
                catalog.requireDataset(specification.dataset()).input(),
                answers);
        List<Integer> batchIndexes = IntStream.range(0, Math.ceilDiv(lookup.sortedIds.length, BATCH_ID_COUNT))
                .boxed()
                .toList();
        node.tasks().mapParallel(batchIndexes, BATCH_CONCURRENCY, index -> lookup.fetchBatch(index, abortSignal));
        return answers.stream().map(lookup::listLabels).toList();
    }

    private final class Lookup {
        private final Catalog catalog;
        private final Version version;
        private final DatasetInput input;
        private final int answerCount;
        private final long[] sortedIds;
        private final String[] labels;
        private final AtomicLong totalLength = new AtomicLong();

        Lookup(Catalog catalog, Version version, DatasetInput input, List<Hits> answers) {
            this.catalog = catalog;
            this.version = version;
            this.input = input;
            this.answerCount = answers.size();
            this.sortedIds = sortDistinctIds(answers);
            this.labels = new String[sortedIds.length];
            Arrays.fill(labels, "");
        }

        /** Avoids {@code LongStream.distinct}, which boxes every id. */
        private static long[] sortDistinctIds(List<Hits> answers) {
            long[] ids = answers.stream()
                    .flatMapToLong(hits -> Arrays.stream(hits.ids()))
                    .sorted()
                    .toArray();
            return IntStream.range(0, ids.length)
                    .filter(index -> index == 0 || ids[index] != ids[index - 1])
                    .mapToLong(index -> ids[index])
                    .toArray();
        }

        List<String> listLabels(Hits hits) {
            return Arrays.stream(hits.ids())
                    .mapToObj(id -> labels[findIndex(id)])
                    .toList();
        }

        private int findIndex(long id) {
            return Arrays.binarySearch(sortedIds, id);
        }

        boolean fetchBatch(int batchIndex, CompletableFuture<?> abortSignal) {
            int start = batchIndex * BATCH_ID_COUNT;
            new Scatter<LabelStore.FileRows, LabelStore.ReadReply>(
                            node.scheduler(),
                            hedgePolicy,
                            rows -> node.peers()
                                    .orderByHealth(
                                            catalog.requireBlob(rows.blobName()).replicas()),
                            (worker, files) ->
                                    node.peers().callNode(worker, LabelStore.READ, new LabelStore.ReadRequest(files)))
                    .abortOn(abortSignal)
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
                    > MAX_TOTAL_LABEL_LENGTH) {
                String advice = answerCount > 1
                        ? "send fewer queries at once"
                        : "page through them with \"version\": " + version.number() + ", \"limit\" and \"after_id\"";
                throw new ApiException(
                        ErrorCode.TOO_MANY_HITS,
                        "the labels of the " + labels.length + " hits exceed " + MAX_TOTAL_LABEL_LENGTH
                                + " characters; " + advice);
            }
            for (int index = 0; index < reply.ids().length; index++) {
                labels[findIndex(reply.ids()[index])] = reply.labels().get(index);
            }
        }
    }
}
