package org.gngtree.cluster.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.EditedFile;
import org.gngtree.cluster.catalog.FileStates;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.io.ArrayByteSource;

/**
 * Reads the stored files of an import where the catalog's digests cannot decide whether they are copies: if a known file has no digest, and if other bytes
 * have the same digest. Thread-safe. See journal/K603-reencoded-copy.md and journal/K610-linear-vector-digest.md.
 */
record FileComparer(NodeContext node, RowHasher hasher, BlobTransfer transfer) {
    /** The columns exist as the bytes of a file, decoded, and in growing builders. */
    private static final int COLUMN_COPY_COUNT = 5;

    private static final int CONCURRENT_FILE_COUNT = 16;

    /** Prepares the commit of {@code source}, or throws if it would skip a file that is no copy. */
    void compareFiles(Catalog catalog, Import source) {
        List<InputFile> files =
                catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2 ? List.of() : source.listCheckedFiles();
        if (files.isEmpty()) {
            return;
        }
        Dataset target = catalog.datasets().get(source.dataset());
        confirmDigests(catalog, source, files, target == null ? List.of() : listIntactFiles(target, files));
        SortedMap<String, List<FileIdentity.ChunkChecksums>> checksums =
                target == null ? new TreeMap<>() : matchLayouts(catalog, target, files);
        if (!checksums.equals(Objects.requireNonNullElse(source.options().comparedChecksums(), Map.of()))) {
            node.catalogClient().submitCommand(new ImportCommands.RecordChecksums(source.id(), checksums));
        }
    }

    /** Returns the files of {@code target} that have the vector digest of one of {@code files}, and all their rows. */
    private static List<StoredFile> listIntactFiles(Dataset target, List<InputFile> files) {
        Set<String> digests = files.stream()
                .flatMap(file -> Stream.ofNullable(file.vectorDigest()))
                .collect(Collectors.toSet());
        List<StoredFile> intactFiles = new ArrayList<>();
        for (InputFile file : target.input().files()) {
            if (digests.contains(file.vectorDigest())) {
                EditedFile edited = target.input().edits().editedFiles().get(file.id());
                if (edited == null
                        || edited.identity().countRows() == file.toIdentity().countRows()) {
                    intactFiles.add(new StoredFile(
                            file.toIdentity(),
                            file.chunks(),
                            file.chunks().getFirst().firstId()));
                }
            } else if (file.merged() != null) {
                target.input().listMergedFiles(file).stream()
                        .filter(member -> digests.contains(member.identity().vectorDigest())
                                && member.storedRowCount() == member.identity().countRows())
                        .forEach(member ->
                                intactFiles.add(new StoredFile(member.identity(), file.chunks(), member.firstRowId())));
            }
        }
        return intactFiles;
    }

    /** The digest is linear, so two different files can be constructed to share it. */
    private void confirmDigests(Catalog catalog, Import source, List<InputFile> files, List<StoredFile> heldFiles) {
        Map<String, StoredFile> originalsByDigest = new HashMap<>();
        heldFiles.forEach(
                held -> originalsByDigest.putIfAbsent(Objects.requireNonNull(held.identity.vectorDigest()), held));
        List<StoredFile> pairs = new ArrayList<>();
        for (InputFile file : files) {
            StoredFile stored = new StoredFile(file.toIdentity(), file.chunks(), 0);
            StoredFile original =
                    file.vectorDigest() == null ? null : originalsByDigest.putIfAbsent(file.vectorDigest(), stored);
            if (original != null
                    && (file.fingerprint() == null || !file.fingerprint().equals(original.identity.fingerprint()))) {
                pairs.addAll(List.of(stored, original));
            }
        }
        if (pairs.isEmpty()) {
            return;
        }
        long[] sums = hasher.sumRanges(
                catalog,
                source.dimension(),
                pairs.stream().map(StoredFile::toRange).toList(),
                node.scheduler().getRandomLong());
        for (int index = 0; index < sums.length; index += 2) {
            if (sums[index] != sums[index + 1]) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        pairs.get(index).identity.name() + ": has the vector digest of "
                                + pairs.get(index + 1).identity.name() + ", but other vectors; "
                                + FileIdentity.FORCED_IMPORT_ADVICE);
            }
        }
    }

    /** Returns, by name, the checksums of those of {@code files} that have the vectors of a known file without a digest, at that file's chunk boundaries. */
    private SortedMap<String, List<FileIdentity.ChunkChecksums>> matchLayouts(
            Catalog catalog, Dataset target, List<InputFile> files) {
        Map<Long, List<FileIdentity>> candidatesByRowCount = new FileStates(target.input(), null)
                .listRepeatableIdentities().stream()
                        .filter(known -> known.vectorDigest() == null)
                        .sorted(Comparator.comparing(FileIdentity::removed))
                        .collect(Collectors.groupingBy(FileIdentity::countRows));
        SortedMap<String, List<FileIdentity.ChunkChecksums>> checksums = new TreeMap<>();
        List<Optional<List<FileIdentity.ChunkChecksums>>> matches = node.tasks()
                .mapParallel(
                        files,
                        CONCURRENT_FILE_COUNT,
                        file -> findOriginal(
                                        catalog,
                                        target.dimension(),
                                        file,
                                        candidatesByRowCount.getOrDefault(
                                                file.toIdentity().countRows(), List.of()))
                                .map(original -> replaceColumnChecksums(catalog, file, original.chunks())));
        for (int index = 0; index < files.size(); index++) {
            String name = files.get(index).name();
            matches.get(index).ifPresent(match -> checksums.put(name, match));
        }
        return checksums;
    }

    /** Compares the first chunk of all {@code candidates} at once, which usually excludes them. The commit itself compares those with the boundaries of {@code file}. */
    private Optional<FileIdentity> findOriginal(
            Catalog catalog, int dimension, InputFile file, List<FileIdentity> candidates) {
        List<Integer> ownRowCounts = file.toIdentity().listChunkRowCounts();
        List<FileIdentity> others = candidates.stream()
                .filter(known -> !known.listChunkRowCounts().equals(ownRowCounts))
                .toList();
        List<Integer> firstRowCounts = others.stream()
                .map(known -> known.chunks().getFirst().rowCount())
                .distinct()
                .toList();
        List<String> firstChecksums = computeRowChecksums(
                catalog,
                dimension,
                firstRowCounts.stream()
                        .map(count -> new RowHasher.Range(file.chunks(), 0, count))
                        .toList());
        return others.stream()
                .filter(known ->
                        firstChecksums.contains(known.chunks().getFirst().rowChecksum()))
                .filter(known -> computeRowChecksums(catalog, dimension, listRanges(file, known.chunks()))
                        .equals(known.chunks().stream()
                                .map(FileIdentity.ChunkChecksums::rowChecksum)
                                .toList()))
                .findFirst();
    }

    private List<String> computeRowChecksums(Catalog catalog, int dimension, List<RowHasher.Range> ranges) {
        return ranges.isEmpty()
                ? List.of()
                : Arrays.stream(hasher.sumRanges(catalog, dimension, ranges, null))
                        .mapToObj(Long::toHexString)
                        .toList();
    }

    private static List<RowHasher.Range> listRanges(InputFile file, List<FileIdentity.ChunkChecksums> layout) {
        List<RowHasher.Range> ranges = new ArrayList<>();
        long firstId = 0;
        for (FileIdentity.ChunkChecksums chunk : layout) {
            long startId = firstId;
            long endId = firstId + chunk.rowCount();
            ranges.add(new RowHasher.Range(
                    file.chunks().stream()
                            .filter(own -> own.firstId() < endId && own.getLastId() >= startId)
                            .toList(),
                    startId,
                    endId));
            firstId = endId;
        }
        return ranges;
    }

    /** Returns {@code layout} with the checksums of the labels and attributes of {@code file}. */
    private List<FileIdentity.ChunkChecksums> replaceColumnChecksums(
            Catalog catalog, InputFile file, List<FileIdentity.ChunkChecksums> layout) {
        List<RowHasher.Range> ranges = listRanges(file, layout);
        boolean hasColumns = file.chunks().getFirst().labelBlobName() != null;
        return IntStream.range(0, layout.size())
                .mapToObj(index -> new FileIdentity.ChunkChecksums(
                        layout.get(index).rowCount(),
                        layout.get(index).rowChecksum(),
                        hasColumns ? computeColumnChecksum(catalog, ranges.get(index)) : null))
                .toList();
    }

    /** Unlike the checksums of rows, those of columns do not add up, so this node assembles the range. */
    private String computeColumnChecksum(Catalog catalog, RowHasher.Range range) {
        List<Blob> blobs = range.chunks().stream()
                .map(chunk -> catalog.requireBlob(Objects.requireNonNull(chunk.labelBlobName())))
                .toList();
        SortedMap<String, ColumnBuilder> builders = new TreeMap<>();
        try (var _ = node.memory()
                .reserveBytes(
                        MemoryPool.IMPORTS,
                        COLUMN_COPY_COUNT * blobs.stream().mapToLong(Blob::size).sum())) {
            for (int index = 0; index < blobs.size(); index++) {
                Chunk chunk = range.chunks().get(index);
                Blob blob = blobs.get(index);
                byte[] contents = transfer.loadBytes(blob);
                node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                    new ColumnFile(new ArrayByteSource(contents), blob.name())
                            .readColumns(
                                    Math.clamp(range.firstId() - chunk.firstId(), 0, chunk.rowCount()),
                                    Math.clamp(range.endId() - chunk.firstId(), 0, chunk.rowCount()))
                            .columns()
                            .forEach((key, column) -> {
                                ColumnBuilder builder =
                                        builders.computeIfAbsent(key, _ -> new ColumnBuilder(column.type()));
                                IntStream.range(0, column.countRows()).forEach(row -> builder.addRow(column, row));
                            });
                    return true;
                });
            }
            return Long.toHexString(ColumnSet.fromColumns(builders.entrySet().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey, entry -> entry.getValue().buildColumn())))
                    .computeHash());
        }
    }

    /** An imported file whose rows are those of {@code chunks} from {@code firstRowId} on. */
    private record StoredFile(FileIdentity identity, List<Chunk> chunks, long firstRowId) {
        RowHasher.Range toRange() {
            return new RowHasher.Range(chunks, firstRowId, firstRowId + identity.countRows());
        }
    }
}
