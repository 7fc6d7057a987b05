package org.gngtree.cluster.deletion;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.api.ApiException;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.FileStates;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.io.ArrayByteSource;

/** Commits the imports that replace the earlier rows with their values of a key column. Runs on any node. Thread-safe. */
public final class ReplacingImports {
    /** Every worker receives the distinct values. */
    private static final int MAX_KEY_COUNT = 200_000;

    private static final int MAX_KEY_BYTES = 8 << 20;

    /** A column file exists as bytes, as columns, and as decoded values. */
    private static final int COLUMN_COPY_COUNT = 3;

    /** The entries of a key in the set of distinct values, and in the one that sorts them. */
    private static final long WORKING_BYTES_PER_KEY = 144;

    /** Until the condition exists, a key is also a string, and is in an unsorted and a sorted column that grow by doubling. */
    private static final long WORKING_COPY_COUNT = 7;

    private final NodeContext node;
    private final BlobTransfer transfer;
    private final EditCommitter committer;

    public ReplacingImports(NodeContext node, BlobTransfer transfer, EditCommitter committer) {
        this.node = node;
        this.transfer = transfer;
        this.committer = committer;
    }

    /** Returns the column {@code replaceBy} of an import with {@code schema}, or throws. */
    public static ColumnSelector resolveColumn(String replaceBy, DatasetSchema schema) {
        String key = DatasetSchema.normalizeName(replaceBy);
        String labelColumn = schema.labelColumn();
        if (key.equals(ColumnSelector.LABEL.key())
                || (labelColumn != null
                        && schema.findAttribute(replaceBy).isEmpty()
                        && key.equals(DatasetSchema.normalizeName(labelColumn)))) {
            return ColumnSelector.LABEL;
        }
        return DatasetColumns.toSelector(schema.findAttribute(replaceBy)
                .orElseThrow(() -> new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "replace_by is '" + replaceBy + "', expected 'label' or one of the import's attribute columns "
                                + schema.attributeColumns())));
    }

    /**
     * Applies {@code commit} of an import that was open with {@link Import.Options#replaceBy} a moment ago, together with its deletion.
     * The caller records a refusal that no command has produced. See {@link CommitRequest} for {@code skippedFileIds}.
     */
    public void commitImport(ClientRequest request, ImportCommands.CommitImport commit, Set<Long> skippedFileIds) {
        RequestMemory.callWithCurrent(node.memory(), memory -> commitImport(request, commit, skippedFileIds, memory));
    }

    private long commitImport(
            ClientRequest request, ImportCommands.CommitImport commit, Set<Long> skippedFileIds, RequestMemory memory) {
        Map<List<String>, Optional<RowSelector>> selectorsByFiles = new HashMap<>();
        return committer.repeatAttempt(catalog -> {
            Import source = catalog.requireImport(commit.importId());
            String replaceBy = source.options().replaceBy();
            if (replaceBy == null) {
                // Another attempt has closed the import, so the plain command only repeats its outcome.
                node.catalogClient().submitCommand(request.wrapCommand(commit));
                return catalog.revision();
            }
            List<String> fileNames = source.listAppendedColumnFiles(catalog);
            List<RowMatcher.LiveMatch> matches = !catalog.datasets().containsKey(source.dataset())
                    ? List.of()
                    : selectorsByFiles
                            .computeIfAbsent(
                                    fileNames,
                                    _ -> createSelector(
                                            catalog,
                                            source,
                                            resolveColumn(replaceBy, source.getSchema()),
                                            fileNames,
                                            memory))
                            .map(selector -> committer.findMatches(catalog, source.dataset(), selector))
                            .orElse(List.of());
            EditCommitter.Plan plan = EditCommitter.Plan.createDeletion(matches);
            if (!matches.isEmpty()) {
                checkSkippedFiles(catalog, source, skippedFileIds, plan.uniteIds());
            }
            long baseRevision = catalog.getDatasetRevision(source.dataset());
            return committer.commitPlan(
                    catalog,
                    createDeletion(catalog, source),
                    plan,
                    true,
                    deletion -> request.wrapCommand(
                            new EditCommands.CommitReplacement(commit, baseRevision, fileNames, deletion)));
        });
    }

    /** Throws if {@code deletedIds} include a row of a file that the client or the commit skips, since nothing would replace that row. */
    private static void checkSkippedFiles(Catalog catalog, Import source, Set<Long> skippedFileIds, IdSet deletedIds) {
        FileStates states =
                new FileStates(catalog.requireDataset(source.dataset()).input(), null);
        Set<Long> fileIds = new HashSet<>(skippedFileIds);
        fileIds.addAll(source.checkAdmission(states));
        List<String> names = states.listPresentFiles(fileIds::contains).stream()
                .filter(file -> deletedIds.intersectsRange(file.firstRowId(), file.lastRowId()))
                .map(file -> file.identity().name())
                .toList();
        if (!names.isEmpty()) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "--replace-by " + source.options().replaceBy() + " would delete rows of " + names.getFirst()
                            + (names.size() > 1 ? " and " + (names.size() - 1) + " more" : "")
                            + ", which this import skips because dataset '" + source.dataset() + "' holds it."
                            + " To delete those rows, list only the new files, or pass --replace-skipped-rows."
                            + " To keep them, list only the files with these values, and pass --allow-duplicates, which appends each again");
        }
    }

    /** Returns the rows that the committed import {@code importId} has replaced, after a brief wait until no node serves them. */
    public Optional<Long> awaitReplacement(long importId) {
        Catalog catalog = node.getCatalog();
        Import source = catalog.requireImport(importId);
        return createDeletion(catalog, source)
                .findRevision(catalog)
                .map(revision ->
                        committer.awaitDeletion(source.dataset(), revision).deletedRowCount());
    }

    /** No key of a client has a control character. */
    private static EditCommands.CommitEdit createDeletion(Catalog catalog, Import source) {
        return EditCommands.CommitEdit.createWithoutRows(catalog, source.dataset(), "\0import-" + source.id());
    }

    /** Returns nothing if the files have no key. Neither null nor the empty string is one. */
    private Optional<RowSelector> createSelector(
            Catalog catalog, Import source, ColumnSelector column, List<String> fileNames, RequestMemory memory) {
        // The dataset's column has the same type, or the commit is refused.
        source.computeDatasetSchema(catalog);
        // Commits that only grew key by key would fill the pool together, and all be refused.
        long rowCount = source.labels().values().stream()
                .mapToLong(Import.Part::rowCount)
                .sum();
        long fileBytes = fileNames.stream()
                .mapToLong(name -> catalog.requireBlob(name).size())
                .sum();
        memory.reserveAhead(
                estimateWorkingBytes(Math.min(rowCount, MAX_KEY_COUNT), Math.min(fileBytes, MAX_KEY_BYTES)),
                RequestMemory.MAX_WAIT);
        Set<Object> values = new HashSet<>();
        ColumnBuilder keys = new ColumnBuilder(column.type());
        AtomicLong workingBytes = new AtomicLong();
        for (String name : fileNames) {
            Blob blob = catalog.requireBlob(name);
            try (var _ = node.memory().reserveBytes(MemoryPool.IMPORTS, COLUMN_COPY_COUNT * blob.size())) {
                byte[] contents = transfer.loadBytes(blob);
                node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                    ColumnFile file = new ColumnFile(new ArrayByteSource(contents), name);
                    AttributeColumn stored =
                            file.readColumns(0, file.countRows()).columns().get(column.key());
                    if (stored == null) {
                        throw new ApiException(
                                ErrorCode.INVALID_REQUEST,
                                "replace_by is 'label', but import " + source.id() + " has no labels");
                    }
                    for (int row = 0; row < file.countRows(); row++) {
                        Object value = stored.getJsonValue(row);
                        if (value != null && !value.equals("") && values.add(value)) {
                            keys.addRow(stored, row);
                            checkKeys(source, values.size(), keys.countBytes());
                            long totalBytes = estimateWorkingBytes(values.size(), keys.countBytes());
                            memory.addBytes(totalBytes - workingBytes.getAndSet(totalBytes));
                        }
                    }
                    return true;
                });
            }
        }
        RowFilter filter = new Condition(column, Condition.Operator.IN, keys.buildColumn());
        memory.removeBytes(workingBytes.get());
        memory.addBytes(2 * filter.countEncodedBytes());
        return values.isEmpty() ? Optional.empty() : Optional.of(new FilterSelector(committer.matcher, _ -> filter));
    }

    private static long estimateWorkingBytes(long keyCount, long keyBytes) {
        return keyCount * WORKING_BYTES_PER_KEY + keyBytes * WORKING_COPY_COUNT;
    }

    private static void checkKeys(Import source, int keyCount, long keyBytes) {
        if (keyCount > MAX_KEY_COUNT || keyBytes > MAX_KEY_BYTES) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the replace_by column of import " + source.id() + " exceeds " + MAX_KEY_COUNT
                            + " distinct values or " + MAX_KEY_BYTES
                            + " bytes of them; import fewer files at a time");
        }
    }
}
