package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.config.ClusterSettings;

/** Selects the small files to merge. See journal/merged-files.md. */
final class MergePlanner {
    /** Fewer neighbouring chunks cost too little to be rewritten. */
    private static final int MIN_CHUNK_COUNT = 64;

    /** A worker fetches so many chunks well within the timeout of its call. */
    private static final int MAX_CHUNK_COUNT = 1024;

    /** Bounds the records that one command decodes. */
    private static final int MAX_FILE_COUNT = 4096;

    /** A file is small while it has at most this fraction of each limit of a merged one. */
    private static final int SMALL_DIVISOR = 4;

    private final Catalog catalog;
    private final Dataset dataset;
    private final ClusterSettings settings;

    MergePlanner(Catalog catalog, Dataset dataset, ClusterSettings settings) {
        this.catalog = catalog;
        this.dataset = dataset;
        this.settings = settings;
    }

    /** Returns lists of at least two neighbouring files, each of which fits one chunk. They have only chunks that pass {@code isDue}. */
    List<List<InputFile>> planMerges(Predicate<Chunk> isDue) {
        InputReaders readers = new InputReaders(catalog, dataset);
        List<List<InputFile>> merges = new ArrayList<>();
        List<InputFile> neighbours = new ArrayList<>();
        Predicate<InputFile> isReplaced = InputFile.createNameFilter(listReplacedNames());
        for (InputFile file : readers.allowsMerging() ? dataset.input().files() : List.<InputFile>of()) {
            boolean isCandidate = new Size(file).fitsLimits(file, SMALL_DIVISOR)
                    && !isReplaced.test(file)
                    && file.chunks().stream().allMatch(isDue);
            if (!neighbours.isEmpty() && !(isCandidate && readers.canMerge(neighbours.getLast(), file))) {
                merges.addAll(divideFiles(neighbours));
                neighbours.clear();
            }
            if (isCandidate) {
                neighbours.add(file);
            }
        }
        merges.addAll(divideFiles(neighbours));
        return merges;
    }

    /** The commit of an import splits off the files that it replaces in several steps, which a merge would undo. */
    private Set<String> listReplacedNames() {
        return catalog.imports().values().stream()
                .filter(source -> source.state() == Import.State.OPEN
                        && source.dataset().equals(dataset.name())
                        && Boolean.TRUE.equals(source.files().replacesFiles()))
                .flatMap(source -> source.files().fingerprints().keySet().stream())
                .collect(Collectors.toSet());
    }

    private List<List<InputFile>> divideFiles(List<InputFile> neighbours) {
        List<List<InputFile>> merges = new ArrayList<>();
        if (neighbours.stream().mapToInt(file -> file.chunks().size()).sum() < MIN_CHUNK_COUNT) {
            return merges;
        }
        for (int start = 0, end; start < neighbours.size(); start = end) {
            Size size = new Size(neighbours.get(start));
            end = start + 1;
            while (end < neighbours.size() && size.addFile(neighbours.get(end)).fitsLimits(neighbours.get(end), 1)) {
                end++;
            }
            if (end - start > 1) {
                merges.add(List.copyOf(neighbours.subList(start, end)));
            }
        }
        return merges;
    }

    private final class Size {
        private long rowCount;
        private long columnBytes;
        private int chunkCount;
        private int fileCount;

        Size(InputFile file) {
            addFile(file);
        }

        Size addFile(InputFile file) {
            for (Chunk chunk : file.chunks()) {
                rowCount += chunk.rowCount();
                columnBytes += ColumnSizes.getStoredBytes(catalog, chunk);
            }
            chunkCount += file.chunks().size();
            fileCount += file.countFiles();
            return this;
        }

        /** The limits of rows and column bytes are those of an import of {@code file}. */
        boolean fitsLimits(InputFile file, int divisor) {
            int maxRowCount = settings.computeMaxChunkRowCount(
                    dataset.dimension(), file.chunks().getFirst().labelBlobName() != null);
            return rowCount <= maxRowCount / divisor
                    && columnBytes <= ImportSession.MAX_CHUNK_BYTES / divisor
                    && chunkCount <= MAX_CHUNK_COUNT / divisor
                    && fileCount <= MAX_FILE_COUNT / divisor;
        }
    }
}
