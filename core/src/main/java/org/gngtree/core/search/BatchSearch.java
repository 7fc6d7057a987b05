package org.gngtree.core.search;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.gngtree.core.filter.Region;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.ShardIndex;

/**
 * An exact search for a batch of tasks that does no I/O. The caller alternates {@link #findRowsToMeasure} and {@link
 * #acceptMeasurements} until no rows are requested. Calls may come from different threads, one at a time.
 */
public final class BatchSearch {
    private static final int MAX_ROUND_ROW_COUNT = 65_536;

    private final List<State> states;
    private final List<RowRequest> requests = new ArrayList<>();
    private final List<State> requesters = new ArrayList<>();

    public BatchSearch(List<IndexTask> tasks) {
        states = tasks.stream().map(State::new).toList();
    }

    /** Returns one result per task. */
    public static List<SearchResult> run(List<IndexTask> tasks, RowStore store) throws IOException {
        BatchSearch search = new BatchSearch(tasks);
        for (List<RowRequest> round = search.findRowsToMeasure();
                !round.isEmpty();
                round = search.findRowsToMeasure()) {
            search.acceptMeasurements(store.measureRows(round));
        }
        return search.getResults();
    }

    /** Exercises encoding and search for the JIT compiler. Only the first call in a JVM does any work. */
    public static void warmUp() {
        SearchWarmUp.runOnce();
    }

    /** Continues the search, and returns the requests of the next round, or none if the search has finished. */
    public List<RowRequest> findRowsToMeasure() {
        requests.clear();
        requesters.clear();
        for (State state : states) {
            for (int rowCount = 0; rowCount < MAX_ROUND_ROW_COUNT && !state.leaves.isEmpty(); ) {
                Leaf leaf = state.leaves.remove();
                IndexNode node = leaf.node;
                if (state.collector.canAccept(node.minId(), node.maxId(), leaf.lowerBound)
                        && !state.updateCancellation()) {
                    requests.add(new RowRequest(
                            state.task.query(),
                            leaf.shard,
                            IntStream.range(node.firstRow(), node.getEndRow()).toArray(),
                            leaf.shard.getIds(node.firstRow(), node.rowCount())));
                    requesters.add(state);
                    state.counts.countLeaf(node.rowCount());
                    rowCount += node.rowCount();
                }
            }
        }
        return List.copyOf(requests);
    }

    /** Takes the result of {@link RowStore#measureRows} for the last round. */
    public void acceptMeasurements(List<double[]> measurements) {
        for (int index = 0; index < requests.size(); index++) {
            State state = requesters.get(index);
            long[] ids = requests.get(index).ids();
            state.counts.countRead(ids.length);
            for (int row = 0; row < ids.length; row++) {
                state.collector.offerHit(ids[row], measurements.get(index)[row]);
                state.counts.countComparison();
            }
            state.updateCancellation();
        }
    }

    /** Returns one result per task, once the search has finished. */
    public List<SearchResult> getResults() {
        return states.stream()
                .map(state -> new SearchResult(state.isCancelled ? null : state.collector.toHits(), state.counts))
                .toList();
    }

    private record Leaf(ShardIndex shard, IndexNode node, double lowerBound) {}

    private static final class State {
        private final IndexTask task;
        private final HitCollector collector;
        private final SearchCounts counts = new SearchCounts();
        private final Queue<Leaf> leaves = new ArrayDeque<>();
        private boolean isCancelled;

        State(IndexTask task) {
            this.task = task;
            collector = new HitCollector(task.query(), task.bound());
            QueryShape shape = QueryShape.of(task.query());
            for (ShardIndex shard : task.shards()) {
                task.query().checkDimension(shard.getDimension());
                for (IndexSubtree subtree : shard.getSubtrees()) {
                    for (IndexNode leaf : subtree.getRoot().listLeaves()) {
                        Region region = new Region(
                                leaf.box(),
                                subtree.getRegion().centre(),
                                subtree.getRegion().radius());
                        leaves.add(new Leaf(
                                shard, leaf, shape.measureRegion(region).lowerBound()));
                    }
                }
            }
        }

        boolean updateCancellation() {
            counts.setHitCount(collector.getHitCount());
            isCancelled = isCancelled || task.shouldCancel().test(counts);
            return isCancelled;
        }
    }
}
