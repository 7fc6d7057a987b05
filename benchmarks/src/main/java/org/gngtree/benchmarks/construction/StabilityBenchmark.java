package org.gngtree.benchmarks.construction;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.GroupedRows;
import org.gngtree.core.tree.NodeCounts;
import org.gngtree.core.tree.TrainedNode;
import org.gngtree.core.tree.TrainingWave;
import org.gngtree.core.tree.UpperTree;
import org.gngtree.core.tree.UpperTreeTrainer;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;

/**
 * Prints how many rows keep their subtree and their worker from night to night. The upper tree depends on the hash sample alone, so only
 * the sample of the modelled input is stored, with one held-out row per four sampled ones. Arguments: a distribution or a vector file, the
 * modelled row count, the worker count, the subtree row limit, the seed count, the night count, and the fraction that a night appends.
 */
public final class StabilityBenchmark {
    private static final int DIMENSION = 64;
    private static final int BLOCK_ROW_COUNT = 4096;
    private static final int SAMPLED_PER_HELD_OUT = 4;
    private static final int ROWS_PER_HELD_OUT = 1024;
    private static final int TASK_ROW_COUNT = 500_000;
    private static final double MAX_LOAD_RATIO = 1.05;

    private final RowBlock sampledRows;
    private final RowBlock heldOutRows;
    private final int workerCount;
    private final long subtreeRowLimit;

    private StabilityBenchmark(RowSource source, int workerCount, long subtreeRowLimit) throws IOException {
        this.workerCount = workerCount;
        this.subtreeRowLimit = subtreeRowLimit;
        int heldOutCount = (int) (source.getRowCount() / (SAMPLED_PER_HELD_OUT + 1) + 1);
        sampledRows = new RowBlock(source.getDimension(), SAMPLED_PER_HELD_OUT * heldOutCount);
        heldOutRows = new RowBlock(source.getDimension(), heldOutCount);
        source.readBlocks(BLOCK_ROW_COUNT, block -> {
            for (int row = 0; row < block.getRowCount(); row++) {
                (block.getId(row) % (SAMPLED_PER_HELD_OUT + 1) == 0 ? heldOutRows : sampledRows).addRow(block, row);
            }
        });
    }

    public static void main(String[] arguments) throws IOException {
        double heldOutCount = Double.parseDouble(arguments[1]) / ROWS_PER_HELD_OUT;
        int nightCount = Integer.parseInt(arguments[5]);
        double growth = 1 + Double.parseDouble(arguments[6]);
        long storedCount = Math.round(heldOutCount * Math.pow(growth, nightCount) + 2) * (SAMPLED_PER_HELD_OUT + 1);
        RowSource source = arguments[0].contains(".")
                ? VectorFiles.open(List.of(Path.of(arguments[0])))
                : RowGenerator.create(Distribution.parse(arguments[0]), 1, storedCount, DIMENSION, false);
        StabilityBenchmark benchmark =
                new StabilityBenchmark(source, Integer.parseInt(arguments[2]), Long.parseLong(arguments[3]));
        double[][] results = IntStream.rangeClosed(1, Integer.parseInt(arguments[4]))
                .mapToObj(seed -> benchmark.runNights(new TreeParameters(seed, 1024), heldOutCount, nightCount, growth))
                .flatMap(Arrays::stream)
                .toArray(double[][]::new);
        String[] names = {"same subtree %", "same worker %", "subtrees"};
        for (int column = 0; column < names.length; column++) {
            int index = column;
            double[] values = Arrays.stream(results)
                    .mapToDouble(night -> night[index])
                    .sorted()
                    .toArray();
            System.out.printf(
                    "%s: mean %.1f, median %.1f, min %.1f; ",
                    names[column], Arrays.stream(values).average().orElseThrow(), values[values.length / 2], values[0]);
        }
        System.out.println();
    }

    private double[][] runNights(TreeParameters parameters, double heldOutCount, int nightCount, double growth) {
        HashSample sample = new HashSample(parameters, sampledRows.getDimension());
        long id = 0;
        for (int row = 0; row < sampledRows.getRowCount(); id++) {
            if (sample.computeRank(id) < sample.getRankLimit()) {
                sampledRows.getIds()[row++] = id;
            }
        }
        int[] subtrees = assignRows(parameters, (int) heldOutCount);
        int[] workers = placeSubtrees(subtrees, new int[0]);
        double[][] results = new double[nightCount][];
        for (int night = 0; night < nightCount; night++) {
            int[] oldWorkers = workers;
            int[] newSubtrees = assignRows(parameters, (int) (heldOutCount * Math.pow(growth, night + 1)));
            int[] newWorkers = placeSubtrees(newSubtrees, oldWorkers);
            Map<Integer, Integer> majorities = new HashMap<>();
            countPairs(newSubtrees, subtrees)
                    .forEach((pair, count) -> majorities.merge(pair.subtree, count, Math::max));
            results[night] = new double[] {
                100.0 * majorities.values().stream().mapToInt(Integer::intValue).sum() / subtrees.length,
                100.0
                        * IntStream.range(0, oldWorkers.length)
                                .filter(row -> oldWorkers[row] == newWorkers[row])
                                .count()
                        / oldWorkers.length,
                majorities.size()
            };
            subtrees = newSubtrees;
            workers = newWorkers;
        }
        return results;
    }

    /** Trains on a prefix of the input, and returns the depth-first index of the subtree of each of its held-out rows. */
    private int[] assignRows(TreeParameters parameters, int heldOutCount) {
        UpperTree root = UpperTree.createRoot(
                parameters, sampledRows.getDimension(), (long) heldOutCount * ROWS_PER_HELD_OUT, 0, 0, subtreeRowLimit);
        UpperTreeTrainer.NewLevels added = UpperTreeTrainer.trainLevels(
                root, TASK_ROW_COUNT, wave -> runWave(wave, heldOutCount * SAMPLED_PER_HELD_OUT));
        AssignedRows rows = takePrefix(heldOutRows, heldOutCount);
        rows.applyLevels(added.levels());
        UpperTree tree = root.grow(added.levels(), new ScaledCounts(NodeStatistics.countRows(rows, added.levels())));
        int[] subtreeIndexes = new int[tree.getTreeNodeCount()];
        int[] subtreeNodeIds = tree.getSubtreeNodeIds();
        IntStream.range(0, subtreeNodeIds.length).forEach(index -> subtreeIndexes[subtreeNodeIds[index]] = index);
        return Arrays.stream(rows.treeNodeIds())
                .map(treeNodeId -> subtreeIndexes[treeNodeId])
                .toArray();
    }

    private List<TrainedNode> runWave(TrainingWave wave, int sampledCount) {
        GroupedRows samples = wave.groupSamples(takePrefix(sampledRows, sampledCount), 0);
        return IntStream.range(0, wave.getTasks().size())
                .parallel()
                .mapToObj(index -> {
                    RowBlock sample = new RowBlock(sampledRows.getDimension(), samples.countRows(index));
                    samples.appendRows(index, sample);
                    return wave.runTask(index, sample);
                })
                .toList();
    }

    private static AssignedRows takePrefix(RowBlock rows, int rowCount) {
        RowBlock prefix = rows.shareRows();
        prefix.clear();
        prefix.reserveRows(rowCount);
        return AssignedRows.createAtRoot(prefix);
    }

    /** Returns the worker of each row. A subtree goes where most of its rows are, or else to the first worker below an even share. */
    private int[] placeSubtrees(int[] subtrees, int[] oldWorkers) {
        int[] sizes = new int[Arrays.stream(subtrees).max().orElseThrow() + 1];
        Arrays.stream(subtrees).forEach(subtree -> sizes[subtree]++);
        int[] owners = new int[sizes.length];
        Arrays.fill(owners, -1);
        int[] loads = new int[workerCount];
        double share = (double) subtrees.length / workerCount;
        countPairs(subtrees, oldWorkers).entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> (double) -entry.getValue() / sizes[entry.getKey().subtree]))
                .map(Map.Entry::getKey)
                .forEachOrdered(pair -> {
                    if (owners[pair.subtree] < 0
                            && loads[pair.source] + sizes[pair.subtree] <= MAX_LOAD_RATIO * share) {
                        owners[pair.subtree] = pair.source;
                        loads[pair.source] += sizes[pair.subtree];
                    }
                });
        for (int subtree = 0, worker = 0; subtree < sizes.length; subtree++) {
            while (worker < workerCount - 1 && loads[worker] >= share) {
                worker++;
            }
            if (owners[subtree] < 0) {
                owners[subtree] = worker;
                loads[worker] += sizes[subtree];
            }
        }
        return Arrays.stream(subtrees).map(subtree -> owners[subtree]).toArray();
    }

    private static Map<Pair, Integer> countPairs(int[] subtrees, int[] sources) {
        Map<Pair, Integer> counts = new HashMap<>();
        for (int row = 0; row < sources.length; row++) {
            counts.merge(new Pair(subtrees[row], sources[row]), 1, Integer::sum);
        }
        return counts;
    }

    /** A new subtree, and a previous subtree or worker. */
    private record Pair(int subtree, int source) {}

    private record ScaledCounts(NodeCounts heldOutCounts) implements NodeCounts {
        @Override
        public long getRowCount(int treeNodeId) {
            return heldOutCounts.getRowCount(treeNodeId) * ROWS_PER_HELD_OUT;
        }

        @Override
        public long getMinId(int treeNodeId) {
            return 0;
        }

        @Override
        public long getMaxId(int treeNodeId) {
            return 0;
        }
    }
}
