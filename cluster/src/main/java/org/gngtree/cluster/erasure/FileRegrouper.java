package org.gngtree.cluster.erasure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.MergeCommands;
import org.gngtree.cluster.catalog.MergedFile;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.membership.ImportKeepalive;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.LostEdits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has workers merge small files into one chunk, and split a file off again before it is removed or replaced. Runs on any node. Thread-safe. */
public final class FileRegrouper {
    private static final Logger LOG = LoggerFactory.getLogger(FileRegrouper.class);
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Each piece reads its whole source, so a chunk is split into more pieces in several steps. See journal/K845-replace-merged-files.md. */
    private static final int MAX_PIECE_COUNT = 8;

    /** Bounds the size of a command, and the work that a failure discards. */
    private static final int MAX_BATCH_SPLIT_COUNT = 64;

    private static final int PLANS_PER_WORKER = 4;

    private final NodeContext node;

    public FileRegrouper(NodeContext node) {
        this.node = node;
    }

    /** Returns once the file {@code fileId} of {@code dataset} is not merged, if it exists. */
    public void isolateFile(String dataset, long fileId) {
        isolateFiles(dataset, _ -> Set.of(fileId));
    }

    /** Returns once no file that the commit of the open import {@code source} would replace is merged. */
    public void isolateReplacedFiles(Import source) {
        if (Boolean.TRUE.equals(source.files().replacesFiles())) {
            ImportKeepalive.runWithKeepalive(node, source.id(), () -> {
                isolateFiles(source.dataset(), source::listReplacedFiles);
                return true;
            });
        }
    }

    /** Merges each of {@code merges} into one chunk, passes those that have failed to {@code onFailure}, and returns whether any was merged. */
    boolean mergeFiles(Dataset dataset, List<List<InputFile>> merges, Consumer<List<InputFile>> onFailure) {
        return regroupFiles(
                dataset,
                merges.stream()
                        .map(files -> new Plan(
                                files,
                                List.of(files.stream()
                                        .mapToInt(InputFile::countFiles)
                                        .sum())))
                        .toList(),
                (plan, error) -> {
                    LOG.warn(
                            "Merging the files from {} of dataset {} failed: {}",
                            plan.files.getFirst().id(),
                            dataset.name(),
                            error.getMessage());
                    onFailure.accept(plan.files);
                });
    }

    private void isolateFiles(String name, Function<DatasetInput, Set<Long>> selector) {
        long minSharingCount = Long.MAX_VALUE;
        for (int attemptCount = 0; attemptCount <= MAX_ATTEMPT_COUNT; attemptCount++) {
            Dataset dataset = node.catalogClient().readLatest().datasets().get(name);
            if (dataset == null) {
                return;
            }
            Set<Long> fileIds = selector.apply(dataset.input());
            List<InputFile> owners = dataset.input().listMergedOwners(fileIds);
            if (owners.isEmpty()) {
                return;
            }
            // Every split lowers this count, also that of a concurrent request.
            long sharingCount =
                    owners.stream().mapToLong(owner -> owner.countFiles() - 1).sum();
            if (sharingCount < minSharingCount) {
                minSharingCount = sharingCount;
                attemptCount = 0;
            }
            // The pieces would hide the orphaned successor of the chunk, which can be the only file with a correction.
            new LostEdits(node.getCatalog()).checkReadable(node.getCatalog(), name);
            if (!dataset.input().edits().exports().isEmpty()) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "file "
                                + Collections.min(fileIds.stream()
                                        .filter(id -> id >= owners.getFirst().id())
                                        .toList())
                                + " shares a chunk that export "
                                + dataset.input().edits().exports().firstKey()
                                + " is reading; retry when that has ended");
            }
            regroupFiles(
                    dataset,
                    owners.stream()
                            .limit(MAX_BATCH_SPLIT_COUNT)
                            .map(owner -> planSplit(owner, fileIds))
                            .toList(),
                    (plan, error) -> {
                        InputFile owner = plan.files.getFirst();
                        String chunkName = owner.chunks().getFirst().blobName();
                        throw new ApiException(
                                ErrorCode.UNAVAILABLE,
                                "the file shares chunk %s, which cannot be split: %s. If that chunk is lost, remove all its files, %d to %d, with 'gngtree dataset remove-file' and --lost-chunk %s"
                                        .formatted(
                                                chunkName,
                                                error.getMessage(),
                                                owner.id(),
                                                owner.id() + owner.countFiles() - 1,
                                                chunkName));
                    });
        }
        throw new ApiException(
                ErrorCode.UNAVAILABLE,
                "concurrent requests keep changing the files of the dataset; repeat the request");
    }

    private static Plan planSplit(InputFile owner, Set<Long> fileIds) {
        List<Integer> fileCounts = new ArrayList<>();
        for (long fileId = owner.id(); fileId < owner.id() + owner.countFiles(); fileId++) {
            boolean startsPiece = fileCounts.isEmpty() || fileIds.contains(fileId) || fileIds.contains(fileId - 1);
            fileCounts.add(startsPiece ? 1 : fileCounts.removeLast() + 1);
        }
        int groupSize = Math.ceilDiv(fileCounts.size(), MAX_PIECE_COUNT);
        List<Integer> groupCounts = new ArrayList<>();
        for (int index = 0; index < fileCounts.size(); index++) {
            groupCounts.add(fileCounts.get(index) + (index % groupSize == 0 ? 0 : groupCounts.removeLast()));
        }
        return new Plan(List.of(owner), groupCounts);
    }

    private boolean regroupFiles(Dataset dataset, List<Plan> plans, BiConsumer<Plan, ApiException> onFailure) {
        if (plans.isEmpty()) {
            return false;
        }
        Catalog catalog = node.getCatalog();
        long ownerId = node.catalogClient()
                .submitCommand(
                        EditCommands.createOwner(dataset, node.scheduler().getRandomLong()));
        AtomicInteger nextIndex = new AtomicInteger();
        try {
            List<Optional<MergeCommands.Regrouping>> results = ImportKeepalive.runWithKeepalive(
                    node,
                    ownerId,
                    () -> node.tasks()
                            .mapParallel(
                                    plans,
                                    PLANS_PER_WORKER
                                            * Math.max(1, catalog.listWorkers().size()),
                                    plan -> {
                                        try {
                                            return Optional.of(rewriteFiles(dataset, ownerId, nextIndex, plan));
                                        } catch (ApiException error) {
                                            onFailure.accept(plan, error);
                                            return Optional.empty();
                                        }
                                    }));
            return node.catalogClient()
                            .submitCommand(new MergeCommands.RegroupFiles(
                                    ownerId,
                                    dataset.name(),
                                    results.stream().flatMap(Optional::stream).toList()))
                    > 0;
        } catch (ApiException error) {
            Tasks.tryAction(
                    "Aborting a merge",
                    () -> node.catalogClient().submitCommand(new ImportCommands.AbortImport(ownerId)));
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error);
        }
    }

    private MergeCommands.Regrouping rewriteFiles(Dataset dataset, long ownerId, AtomicInteger nextIndex, Plan plan) {
        Catalog catalog = node.getCatalog();
        List<Chunk> chunks =
                plan.files.stream().flatMap(file -> file.chunks().stream()).toList();
        List<ChunkRewriter.Source> sources = chunks.stream()
                .map(chunk -> ChunkRewriter.Source.fromChunk(
                        catalog, new InputReaders.ErasableChunk(chunk, SnapshotKey.NO_EDIT)))
                .toList();
        List<MergedFile> files = plan.files.stream()
                .flatMap(file -> dataset.input().listMergedFiles(file).stream())
                .toList();
        List<MergeCommands.Piece> pieces = new ArrayList<>();
        int start = 0;
        for (int fileCount : plan.fileCounts) {
            ChunkRewriter.Result result = ChunkRewriter.requestRewrite(
                    node,
                    new ChunkRewriter.Request(
                            ownerId,
                            nextIndex.getAndIncrement(),
                            catalog.computeDatasetKey(dataset.name()),
                            new InputReaders.ErasableChunk(chunks.getFirst(), SnapshotKey.NO_EDIT),
                            sources,
                            new long[] {
                                files.get(start).firstRowId(),
                                files.get(start + fileCount - 1).findEndRowId()
                            },
                            null));
            pieces.add(new MergeCommands.Piece(fileCount, result.chunk(), result.blobs()));
            start += fileCount;
        }
        return new MergeCommands.Regrouping(plan.files.getFirst().id(), chunks, pieces);
    }

    /** Consecutive {@code files}, and the number of imported files in each new chunk. */
    private record Plan(List<InputFile> files, List<Integer> fileCounts) {}
}
