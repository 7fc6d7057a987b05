package org.gngtree.core.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.StoredSubtree;

/** Exact search over open shards, one subtree at a time. Thread-safe. */
public final class ShardSearcher {
    /** Each thread keeps its read buffer, of up to about 256 KiB, because a new one costs a short query about 5%. */
    private static final ThreadLocal<RecordReader> READERS = ThreadLocal.withInitial(RecordReader::new);

    private ShardSearcher() {}

    /** Returns the answer of a task that is never cancelled. */
    public static Hits runTask(SearchTask task) throws IOException {
        return Objects.requireNonNull(runTasks(List.of(task)).getFirst().hits());
    }

    /**
     * Returns one result per task. All tasks visit a subtree in turn, while its codes are in the processor's cache.
     *
     * @throws CorruptDataException if bytes that an answer depends on are damaged
     */
    public static List<SearchResult> runTasks(List<SearchTask> tasks) throws IOException {
        return runTasks(tasks, true, READERS.get());
    }

    /** Repeats a task without a prediction if its predicted limit was too low. */
    private static List<SearchResult> runTasks(List<SearchTask> tasks, boolean predictsLimit, RecordReader reader)
            throws IOException {
        List<TaskSearcher> searchers = new ArrayList<>();
        Map<StoredSubtree, List<PendingVisit>> visitsBySubtree = new LinkedHashMap<>();
        for (SearchTask task : tasks) {
            TaskSearcher searcher = new TaskSearcher(task, predictsLimit, reader);
            searchers.add(searcher);
            for (SubtreeQueue.Entry entry : searcher.searchSeedSubtrees()) {
                visitsBySubtree
                        .computeIfAbsent(entry.subtree(), _ -> new ArrayList<>())
                        .add(new PendingVisit(searcher, entry));
            }
        }
        for (List<PendingVisit> visits : visitsBySubtree.values()) {
            for (PendingVisit pending : visits) {
                pending.searcher.searchSubtree(pending.entry, false);
            }
        }
        List<SearchResult> results = new ArrayList<>();
        for (TaskSearcher searcher : searchers) {
            SearchResult result = searcher.finishSearch();
            if (!searcher.isComplete()) {
                SearchCounts firstCounts = result.counts();
                result = runTasks(List.of(searcher.createBoundedTask()), false, reader)
                        .getFirst();
                result.counts().addCounts(firstCounts);
            }
            results.add(result);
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

    private record PendingVisit(TaskSearcher searcher, SubtreeQueue.Entry entry) {}
}
