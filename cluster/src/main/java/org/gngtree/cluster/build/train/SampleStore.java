package org.gngtree.cluster.build.train;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.TrainingWave;
import org.jspecify.annotations.Nullable;

/**
 * The training samples of the chunk slices on this worker: their part of the {@link HashSample}, which is read once and by id, and their
 * rows for the latest wave. Both are caches, so any replica of a chunk can serve them. Thread-safe.
 */
public final class SampleStore implements Workspace.StageState {
    /** The hash sample takes short reads, of which a disk serves several at once. */
    private static final int CONCURRENT_READ_COUNT = 8;

    private static final int INDEX_BYTES = Long.BYTES + Integer.BYTES;

    private final SourceFiles files;
    private final NodeContext node;
    private final RetainedSamples retained;
    private final long buildId;
    private final BuildInput input;
    private final SliceCache<Optional<RowBlock>> hashSamples;
    private @Nullable WaveSamples latestWave;

    SampleStore(SourceFiles files, RetainedSamples retained, long buildId, BuildInput input) {
        this.retained = retained;
        this.buildId = buildId;
        this.files = files;
        this.node = files.node();
        this.input = input;
        this.hashSamples = new SliceCache<>(node.memory());
    }

    /** Frees the samples, so that the sorted rows can take their memory. */
    public static void discardSamples(Workspace workspace) {
        workspace.discardStageState(SampleStore.class);
    }

    @Override
    public synchronized void discardState() {
        hashSamples.close();
        if (latestWave != null) {
            latestWave.samples.close();
        }
    }

    /** Returns the samples of {@code wave}, and frees those of any other. */
    synchronized WaveSamples openWave(TrainingWave wave) {
        if (latestWave == null || !latestWave.wave.equals(wave)) {
            if (latestWave != null) {
                latestWave.samples.close();
            }
            latestWave = new WaveSamples(wave);
        }
        return latestWave;
    }

    private SliceReader openSlice(int sliceIndex) {
        return new SliceReader(files, input.partitions().get(sliceIndex), input.dimension());
    }

    /** Returns the part of {@code hashSample} in a slice, if it is retained or the cache has room for it. */
    private Optional<RowBlock> loadHashSample(int sliceIndex, HashSample hashSample) {
        SliceReader reader = openSlice(sliceIndex);
        RetainedSamples.Key key = RetainedSamples.Key.create(reader.slice(), input.parameters());
        Optional<RowBlock> retainedRows = retained.findRows(key, buildId);
        if (retainedRows.isPresent()) {
            return retainedRows;
        }
        long[] ids = reader.listSampledIds(hashSample);
        long byteCount = BuildSizing.estimateRowBytes(ids.length, input.dimension());
        if (!hashSamples.tryReserveBytes(byteCount)) {
            return Optional.empty();
        }
        try {
            RowBlock rows = reader.readRows(ids);
            retained.offerRows(key, buildId, rows);
            return hashSamples.putValue(sliceIndex, Optional.of(rows));
        } catch (RuntimeException error) {
            hashSamples.releaseBytes(byteCount);
            throw error;
        }
    }

    /** The samples of one wave. */
    final class WaveSamples {
        private final TrainingWave wave;
        private final SliceCache<SliceSample> samples = new SliceCache<>(node.memory());
        private final Set<Integer> preloadedSlices = ConcurrentHashMap.newKeySet();

        private WaveSamples(TrainingWave wave) {
            this.wave = wave;
        }

        /** Loads the samples of {@code sliceIndexes} in parallel, each once. A failure shows again when that sample is used. */
        void preloadSamples(List<Integer> sliceIndexes) {
            node.tasks()
                    .mapParallel(
                            sliceIndexes.stream().filter(preloadedSlices::add).toList(),
                            wave.isStable() ? CONCURRENT_READ_COUNT : node.getTaskSlotCount(),
                            index -> Tasks.tryAction("Loading a sample", () -> getSample(index)));
        }

        SliceSample getSample(int sliceIndex) {
            return samples.getValue(sliceIndex, () -> {
                SliceSample sample = wave.isStable() ? selectHashRows(sliceIndex) : selectStreamedRows(sliceIndex);
                return samples.tryReserveBytes((long) sample.ids().length * INDEX_BYTES)
                        ? samples.putValue(sliceIndex, sample)
                        : sample;
            });
        }

        private SliceSample selectHashRows(int sliceIndex) {
            SliceReader reader = openSlice(sliceIndex);
            HashSample hashSample = new HashSample(input.parameters(), input.dimension());
            Optional<RowBlock> cached = hashSamples.getValue(sliceIndex, () -> loadHashSample(sliceIndex, hashSample));
            if (cached.isPresent()) {
                return new SliceSample(reader, cached.get().getIds(), findTasks(cached.get()), cached.get());
            }
            long[] ids = LongStream.of(reader.listSampledIds(hashSample))
                    .filter(id -> hashSample.computeRank(id) < wave.getRankLimit())
                    .toArray();
            int pieceRowCount = input.countTransferRows(node);
            IntStream.Builder taskIndexes = IntStream.builder();
            for (int start = 0; start < ids.length; start += pieceRowCount) {
                long[] pieceIds = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + pieceRowCount));
                Arrays.stream(findTasks(reader.readRows(pieceIds))).forEach(taskIndexes);
            }
            return new SliceSample(reader, ids, taskIndexes.build().toArray(), null);
        }

        private int[] findTasks(RowBlock rows) {
            return node.scheduler()
                    .runWork(Scheduler.WorkClass.BACKGROUND, () -> wave.findTasks(AssignedRows.createAtRoot(rows), 0));
        }

        private SliceSample selectStreamedRows(int sliceIndex) {
            SliceReader reader = openSlice(sliceIndex);
            Selection selection = new Selection();
            try {
                reader.streamRows(Level.computePreferredRowCount(wave.getLevels()), selection::addRows);
            } catch (RuntimeException error) {
                selection.dropRows();
                throw error;
            }
            return new SliceSample(
                    reader,
                    selection.ids.build().toArray(),
                    selection.taskIndexes.build().toArray(),
                    selection.rows);
        }

        /** Collects the sampled rows of one slice, or only their ids once the cache is full. */
        private final class Selection {
            private final LongStream.Builder ids = LongStream.builder();
            private final IntStream.Builder taskIndexes = IntStream.builder();
            private @Nullable RowBlock rows = new RowBlock(input.dimension(), 0);
            private long reservedBytes;

            void addRows(RowBlock block) {
                int[] tasks = wave.findTasks(AssignedRows.createAtRoot(block), 0);
                int[] selected = IntStream.range(0, tasks.length)
                        .filter(row -> tasks[row] != RowGroups.NO_GROUP)
                        .toArray();
                for (int row : selected) {
                    ids.add(block.getId(row));
                    taskIndexes.add(tasks[row]);
                }
                // A block grows by half. Twice the size leaves room for the ids of the slices that follow.
                long byteCount = 2 * BuildSizing.estimateRowBytes(selected.length, input.dimension());
                if (rows != null && samples.tryReserveBytes(byteCount)) {
                    reservedBytes += byteCount;
                    rows.addRows(block, selected, 0, selected.length);
                } else {
                    dropRows();
                }
            }

            void dropRows() {
                rows = null;
                samples.releaseBytes(reservedBytes);
                reservedBytes = 0;
            }
        }
    }
}
