package org.gngtree.cluster.node;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileState;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.TreeNodeStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogSize;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetCommands;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.EditHistory;
import org.gngtree.cluster.catalog.FileStates;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.catalog.MergeCommands;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.erasure.FileRegrouper;
import org.gngtree.cluster.ingest.CorrectedFileDigester;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.monitor.TreeBrowser;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.cluster.verify.VersionVerifier;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link DatasetApi}. */
final class NodeDatasetApi implements DatasetApi {
    private static final int MAX_RETAINED_VERSION_COUNT = 1000;

    private final NodeContext node;
    private final CatalogClient catalogClient;
    private final WriteRequests writes;
    private final VersionVerifier verifier;
    private final VersionLoader versionLoader;
    private final TreeBrowser treeBrowser;
    private final EditCache edits;
    private final CorrectedFileDigester digester;

    NodeDatasetApi(
            NodeContext node,
            VersionVerifier verifier,
            VersionLoader versionLoader,
            TreeBrowser treeBrowser,
            EditCache edits,
            BlobTransfer transfer) {
        this.digester = new CorrectedFileDigester(node, transfer, edits);
        this.edits = edits;
        this.node = node;
        this.catalogClient = node.catalogClient();
        this.writes = new WriteRequests(node);
        this.verifier = verifier;
        this.versionLoader = versionLoader;
        this.treeBrowser = treeBrowser;
    }

    @Override
    public List<DatasetStatus> listDatasets() {
        Catalog catalog = catalogClient.readLatest();
        return catalog.datasets().keySet().stream()
                .map(catalog::describeDataset)
                .toList();
    }

    @Override
    public DatasetStatus getDataset(String dataset) {
        return catalogClient.readLatest().describeDataset(dataset);
    }

    @Override
    public void deleteDataset(String dataset, @Nullable String idempotencyKey) {
        Catalog catalog = node.catalogClient().readLatest();
        // Below level 2, the tombstone cannot keep the edit pending.
        if (catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2
                && EditHistory.fromCatalog(catalog, dataset).hasPendingEdit(Long.MAX_VALUE)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "a deletion or correction of rows of dataset '" + dataset
                            + "' is pending; retry when it is complete");
        }
        writes.submitRequest(idempotencyKey, key -> new DatasetCommands.DeleteDataset(key, dataset), "delete", dataset);
        versionLoader.activateRevision(node.getCatalog().revision());
    }

    @Override
    public DatasetStatus setRetention(String dataset, int versionCount, @Nullable String idempotencyKey) {
        Arguments.checkRange("version_count", versionCount, 1, MAX_RETAINED_VERSION_COUNT);
        writes.submitRequest(
                idempotencyKey,
                key -> new DatasetCommands.SetRetention(key, dataset, versionCount),
                "retention",
                dataset,
                versionCount);
        Catalog catalog = node.getCatalog();
        versionLoader.activateRevision(catalog.revision());
        return catalog.describeDataset(dataset);
    }

    @Override
    public DatasetStatus rollBackDataset(
            String dataset, long version, boolean allowRemovedFiles, @Nullable String idempotencyKey) {
        writes.submitRequest(
                idempotencyKey,
                key -> new DatasetCommands.RollBack(key, dataset, version, allowRemovedFiles),
                "rollback",
                dataset,
                version,
                allowRemovedFiles);
        Catalog catalog = node.getCatalog();
        versionLoader.activateRevision(catalog.revision());
        return catalog.describeDataset(dataset);
    }

    @Override
    public DatasetStatus pinVersion(String dataset, long version, @Nullable String idempotencyKey) {
        return setPin(dataset, version, true, idempotencyKey);
    }

    @Override
    public DatasetStatus unpinVersion(String dataset, long version, @Nullable String idempotencyKey) {
        DatasetStatus status = setPin(dataset, version, false, idempotencyKey);
        versionLoader.activateRevision(node.getCatalog().revision());
        return status;
    }

    private DatasetStatus setPin(String dataset, long version, boolean isPinned, @Nullable String idempotencyKey) {
        writes.submitRequest(
                idempotencyKey,
                key -> new DatasetCommands.SetPin(key, dataset, version, isPinned),
                "pin",
                dataset,
                version,
                isPinned);
        return node.getCatalog().describeDataset(dataset);
    }

    @Override
    public List<ImportedFile> listFiles(String dataset) {
        return RequestMemory.holdResult(
                catalogClient.readLatest().requireDataset(dataset).input().describeFiles(edits::listDeletedIds),
                CatalogSize::measureFiles);
    }

    @Override
    public DatasetStatus removeFile(
            String dataset, long fileId, @Nullable String lostChunk, @Nullable String idempotencyKey) {
        return lostChunk == null
                ? removeSingleFile(dataset, fileId, idempotencyKey)
                : removeMergedFiles(dataset, fileId, lostChunk, idempotencyKey);
    }

    private DatasetStatus removeMergedFiles(
            String dataset, long fileId, String chunkName, @Nullable String idempotencyKey) {
        Catalog catalog = node.catalogClient().readLatest();
        new LostEdits(catalog).checkReadable(catalog, dataset);
        DatasetInput input = catalog.requireDataset(dataset).input();
        SortedMap<Long, FileState> states = new TreeMap<>();
        for (InputFile owner : input.listMergedOwners(Set.of(fileId))) {
            edits
                    .createFileStates(input)
                    .listPresentFiles(id -> id >= owner.id() && id < owner.id() + owner.countFiles())
                    .stream()
                    .map(FileStates.PresentFile::identity)
                    .filter(file -> file.state() != FileState.PRESENT)
                    .forEach(file -> states.put(file.id(), file.resolveState()));
        }
        writes.submitRequest(
                idempotencyKey,
                key -> new MergeCommands.RemoveMergedFiles(
                        key, dataset, fileId, chunkName, catalog.getDatasetRevision(dataset), states),
                "remove-file",
                dataset,
                fileId,
                chunkName);
        return node.getCatalog().describeDataset(dataset);
    }

    private DatasetStatus removeSingleFile(String dataset, long fileId, @Nullable String idempotencyKey) {
        // Once the file has a chunk of its own, the catalog records each further correction of it.
        new FileRegrouper(node).isolateFile(dataset, fileId);
        Catalog catalog = node.getCatalog();
        Optional<DatasetInput> correctedInput = Optional.ofNullable(
                        catalog.datasets().get(dataset))
                .map(Dataset::input)
                .filter(input -> edits.createFileStates(input).listPresentFiles(id -> id == fileId).stream()
                        .anyMatch(file -> file.identity().state() == FileState.CORRECTED));
        boolean recordsCorrection =
                correctedInput.isPresent() && catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        DatasetCommands.CorrectedDigest digest = recordsCorrection
                ? digester.computeDigest(catalog, dataset, fileId).orElse(null)
                : null;
        Function<String, Command> commandFactory = key ->
                new DatasetCommands.RemoveFile(key, dataset, fileId, true, recordsCorrection ? true : null, digest);
        Object[] parameters = {"remove-file", dataset, fileId};
        if (!recordsCorrection
                && correctedInput
                        .filter(input -> !input.edits().editedFiles().containsKey(fileId))
                        .isPresent()) {
            String message =
                    "file " + fileId + " has corrected rows, which a later import would revert at feature level 1;"
                            + " run 'gngtree cluster finalize-upgrade' first";
            writes.refuseRequest(idempotencyKey, commandFactory, new Refusal(ErrorCode.CONFLICT, message), parameters);
        } else {
            writes.submitRequest(idempotencyKey, commandFactory, parameters);
        }
        return node.getCatalog().describeDataset(dataset);
    }

    @Override
    public VerifyReport verifyVersion(String dataset, @Nullable Long version) {
        return verifier.verifyVersion(dataset, version);
    }

    @Override
    public TreeNodeStatus getTreeNode(
            String dataset, @Nullable Long version, @Nullable String path, @Nullable Long knownGeneration) {
        return treeBrowser.describeNode(dataset, version, path, knownGeneration);
    }
}
