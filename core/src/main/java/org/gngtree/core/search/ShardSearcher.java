package org.gngtree.core.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.Shard;
import org.gngtree.core.shard.StoredSubtree;

/** Exact search over open shards, one subtree at a time. Thread-safe. */
public final class ShardSearcher {
    private ShardSearcher() {}

    /**
     * Returns the answer over {@code shards}.
     *
     * @param bound for a kNN query, rows with a greater squared distance are omitted; other queries ignore it
     * @throws CorruptDataException if bytes that the answer depends on are damaged
     */
    public static Hits search(List<Shard> shards, Query query, double bound) throws IOException {
        return Objects.requireNonNull(runTasks(List.of(SearchTask.create(shards, query, bound)))
                .getFirst()
                .hits());
    }

    /**
     * Returns one result per task. All tasks visit a subtree in turn, while its codes are in the processor's cache.
     *
     * @throws CorruptDataException if bytes that an answer depends on are damaged
     */
    public static List<SearchResult> runTasks(List<SearchTask> tasks) throws IOException {
        RecordReader reader = new RecordReader();
        List<TaskSearcher> searchers = new ArrayList<>();
        Map<StoredSubtree, List<TaskSearcher>> visitors = new LinkedHashMap<>();
        for (SearchTask task : tasks) {
            TaskSearcher searcher = new TaskSearcher(task, reader);
            searchers.add(searcher);
            searcher.searchSeedSubtrees();
            for (StoredSubtree subtree : searcher.rankOtherSubtrees()) {
                visitors.computeIfAbsent(subtree, _ -> new ArrayList<>()).add(searcher);
            }
        }
        for (Map.Entry<StoredSubtree, List<TaskSearcher>> entry : visitors.entrySet()) {
            for (TaskSearcher searcher : entry.getValue()) {
                searcher.searchSubtree(entry.getKey(), false);
            }
        }
        List<SearchResult> results = new ArrayList<>();
        for (TaskSearcher searcher : searchers) {
            results.add(searcher.getResult());
        }
        return results;
    }

    /**
     * Writes and searches a small synthetic shard until the JIT compiler has seen enough calls to optimize the kernels;
     * before that, Vector API code is far slower. Only the first call in a JVM does any work.
     */
    public static void warmUp() {
        SearchWarmUp.runOnce();
    }
}
