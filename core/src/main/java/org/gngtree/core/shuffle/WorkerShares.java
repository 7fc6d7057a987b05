package org.gngtree.core.shuffle;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Weights each worker's share of a build by a moving average of its throughput in wall time, which includes its queries, its replicas and the time
 * that its host withholds. See journal/speed-placement.md. Thread-safe.
 */
public final class WorkerShares {
    /** A host's load lasts for minutes, so a longer measurement is no more reliable. */
    private static final double MAX_SAMPLE_SECONDS = 20;

    /** The length of the moving average. */
    private static final double MAX_AVERAGED_SECONDS = 3 * MAX_SAMPLE_SECONDS;

    /** The median throughput counts as a sample of this length. Two thirds of a deviation in one night are gone in the next. */
    private static final double PRIOR_SECONDS = MAX_SAMPLE_SECONDS;

    /** A worker with fewer rows in relation to the median is new or has lost files, which says nothing about its speed. */
    private static final double MIN_HELD_RATIO = 0.4;

    /** A sample of the maximum length restarts the average if its logarithm differs by more. A shorter one must differ by more still. */
    private static final double MAX_LOG_DEVIATION = 0.8;

    /** The lowest throughput in relation to the median that counts. Every worker keeps some rows, so that its recovery is measured. */
    private static final double MIN_RATIO = 0.2;

    /** A worker may have this many shards more than the mean, within the following bounds of its load. */
    private static final double MAX_EXTRA_SHARD_COUNT = 2.4;

    private static final double MIN_LOAD_LIMIT = 1.1;
    private static final double MAX_LOAD_LIMIT = 1.3;

    private final Map<String, Average> averagesByWorker = new HashMap<>();

    /**
     * Returns the multiple of the mean rows that a worker may build. The size of a shard follows from the heap, so a worker with many has little
     * spare memory for the codes of further ones.
     */
    public static double computeLoadLimit(double shardsPerWorker) {
        return Math.clamp(1 + MAX_EXTRA_SHARD_COUNT / shardsPerWorker, MIN_LOAD_LIMIT, MAX_LOAD_LIMIT);
    }

    /** Adds the samples of one phase by worker. Only their ratios count, so the unit of work may differ between calls. */
    public synchronized void addSamples(Map<String, Sample> samplesByWorker) {
        double median = computePositiveMedian(samplesByWorker.values().stream()
                .filter(sample -> sample.seconds > 0)
                .mapToDouble(sample -> sample.work / sample.seconds)
                .toArray());
        samplesByWorker.forEach((worker, sample) -> {
            if (sample.seconds > 0 && median > 0) {
                double ratio = Math.max(MIN_RATIO, sample.work / sample.seconds / median);
                averagesByWorker.merge(
                        worker,
                        new Average(Math.log(ratio), Math.min(sample.seconds, MAX_SAMPLE_SECONDS)),
                        (average, latest) -> average.isConsistentWith(latest) ? average.merge(latest) : latest);
            }
        });
    }

    /** Restarts the average of {@code worker}, which was too slow to get any work, at the minimum. */
    public synchronized void markSlow(String worker) {
        averagesByWorker.put(worker, new Average(Math.log(MIN_RATIO), MAX_SAMPLE_SECONDS));
    }

    /**
     * Returns the weights of {@code workers} for a {@link SubtreePlacement}. That of a median worker is about 1.
     *
     * @param heldRowCounts the rows in each worker's row files, which stand in for the samples of earlier leaders
     * @param loadLimit see {@link #computeLoadLimit}
     */
    public synchronized double[] computeWeights(List<String> workers, double[] heldRowCounts, double loadLimit) {
        double medianRowCount = computePositiveMedian(heldRowCounts);
        return IntStream.range(0, workers.size())
                .mapToDouble(index -> {
                    Average measured = averagesByWorker.getOrDefault(workers.get(index), new Average(0, 0));
                    double heldRatio = medianRowCount > 0 ? heldRowCounts[index] / medianRowCount : 0;
                    Average held = new Average(
                            heldRatio < MIN_HELD_RATIO ? 0 : Math.log(heldRatio),
                            Math.max(0, MAX_SAMPLE_SECONDS - measured.seconds));
                    return Math.exp(new Average(0, PRIOR_SECONDS).merge(held.merge(measured)).logRatio);
                })
                .map(weight -> Math.min(weight, loadLimit / SubtreePlacement.MAX_LOAD_FACTOR))
                .toArray();
    }

    /** Returns {@code workers} by descending throughput, with those that match {@code isSlow} last. An unmeasured worker counts as the median. */
    public List<String> orderFastestFirst(List<String> workers, Predicate<String> isSlow) {
        double[] weights = computeWeights(workers, new double[workers.size()], Double.POSITIVE_INFINITY);
        Arrays.setAll(weights, index -> isSlow.test(workers.get(index)) ? 0 : weights[index]);
        return IntStream.range(0, weights.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -weights[index]))
                .map(workers::get)
                .toList();
    }

    /** Returns 0 if no value is positive. */
    private static double computePositiveMedian(double[] values) {
        double[] sorted =
                Arrays.stream(values).filter(value -> value > 0).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    /** The {@code work} that a worker has finished while it had tasks for {@code seconds}. */
    public record Sample(double work, double seconds) {}

    /** The mean logarithm of a worker's throughput in relation to the median, over {@code seconds}. */
    private record Average(double logRatio, double seconds) {
        boolean isConsistentWith(Average latest) {
            return Math.abs(latest.logRatio - logRatio)
                    < MAX_LOG_DEVIATION * Math.sqrt(MAX_SAMPLE_SECONDS / latest.seconds);
        }

        Average merge(Average other) {
            double totalSeconds = seconds + other.seconds;
            return new Average(
                    (logRatio * seconds + other.logRatio * other.seconds) / totalSeconds,
                    Math.min(totalSeconds, MAX_AVERAGED_SECONDS));
        }
    }
}
