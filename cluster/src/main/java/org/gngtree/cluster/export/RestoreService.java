package org.gngtree.cluster.export;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.PartDigests;
import org.gngtree.api.RestoreSession;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ExportCommands;
import org.gngtree.cluster.catalog.ExportedPart;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.Restoration;
import org.gngtree.cluster.ingest.IngestServices;
import org.gngtree.cluster.ingest.SourceReader;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.RequestMemory;

/** Creates a dataset from an export, as an import whose chunks keep their ids. Runs on any node. Thread-safe. See journal/export.md. */
public final class RestoreService {
    private static final RpcMethod<OpenRequest, RestoreSession> OPEN =
            DirectoryCalls.defineMethod("restore.open", OpenRequest.class, RestoreSession.class);

    /** Keeps a command near 1 MB: a part or a chunk of a file takes about 150 bytes. */
    private static final int MAX_BATCH_ENTRY_COUNT = 5000;

    /** The name and the digests of a file count as so many entries. */
    private static final int FILE_ENTRY_COUNT = 8;

    private final NodeContext node;
    private final IngestServices ingest;

    public RestoreService(NodeContext node, IngestServices ingest) {
        this.node = node;
        this.ingest = ingest;
        node.rpc()
                .registerHandler(
                        OPEN,
                        open -> RequestMemory.callWithCurrent(
                                node.memory(), memory -> openFromDirectory(open, memory)));
    }

    /** Opens the import of a restore, or describes the one that {@code key} has opened. */
    public RestoreSession beginRestore(String dataset, byte[] manifestBytes, String key, String requestId) {
        return RequestMemory.callWithCurrent(
                node.memory(),
                memory -> openImport(
                        dataset,
                        ExportManifest.parseBytes(manifestBytes, memory, node.scheduler()),
                        key,
                        ClientRequest.create(
                                requestId, "restore", dataset, PartDigests.computeDigest(manifestBytes, 0))));
    }

    public void uploadPart(ClientRequest request, String dataset, long importId, int index, byte[] contents) {
        // The node may have the import, but not yet the batch with this part.
        Catalog catalog = node.catalogClient().requireCatalog(candidate -> {
            Import source = candidate.requireImport(importId);
            Restoration restoration = source.options().restoration();
            if (!source.dataset().equals(dataset)
                    || (restoration != null && !restoration.parts().containsKey(index))) {
                throw new ApiException(
                        ErrorCode.NOT_FOUND,
                        "dataset '" + dataset + "' has no restore " + importId + " with a part " + index);
            }
        });
        ingest.parts().uploadPart(request, catalog, importId, index, contents);
    }

    /** Has the workers read the export. A repetition continues with the missing parts, and a refusal leaves nothing. */
    public DatasetStatus loadExport(String dataset, ExportLocation location, String key, ClientRequest request) {
        RestoreSession session =
                DirectoryCalls.callAnyWorker(node, OPEN, new OpenRequest(dataset, location, key, request));
        int partCount = session.partNames().size();
        try {
            if (!node.catalogClient()
                    .readLatest()
                    .requireImport(session.id())
                    .state()
                    .isCommitted()) {
                ingest.parts().loadParts(session.id(), partCount, location);
            }
            return ingest.imports().commitImport(request, session.id(), partCount, Set.of(), null);
        } catch (ApiException error) {
            // A concurrent attempt of the same request may have committed it.
            if (node.getCatalog().requireImport(session.id()).state().isCommitted()
                    && node.getCatalog().datasets().containsKey(dataset)) {
                return node.getCatalog().describeDataset(dataset);
            }
            throw DirectoryCalls.abortUnlessRetryable(node, session.id(), error);
        }
    }

    private RestoreSession openFromDirectory(OpenRequest open, RequestMemory memory) {
        SourceReader sources = ingest.sources();
        ExportDirectory directory = sources.openDirectory(open.location);
        ExportManifest manifest = ExportManifest.parseBytes(
                sources.runRead(() -> directory.requireFile(ExportDirectory.MANIFEST_NAME, memory::addBytes)),
                memory,
                node.scheduler());
        sources.runRead(() -> {
            directory.checkComplete(manifest.listPartNames());
            return true;
        });
        return openImport(open.dataset, manifest, open.key, open.request);
    }

    private RestoreSession openImport(String dataset, ExportManifest manifest, String key, ClientRequest request) {
        ImportCommands.BeginImport plain = ingest.imports()
                .createCommand(
                        dataset,
                        new ImportRequest(manifest.schema().dimension(), manifest.rowCount(), null, null, false)
                                .withSchema(manifest.schema()),
                        key,
                        "a restore of export " + manifest.exportTag());
        Restoration empty = new Restoration(
                manifest.nextRowId(),
                manifest.parts().size(),
                manifest.files().size(),
                new TreeMap<>(),
                new TreeMap<>(),
                manifest.lostContentHashes());
        Import opened = ingest.imports()
                .openImport(
                        request,
                        new ImportCommands.BeginImport(
                                key,
                                plain.parameters(),
                                dataset,
                                plain.dimension(),
                                manifest.parts().stream()
                                        .mapToInt(ExportedPart::rowCount)
                                        .max()
                                        .orElse(1),
                                Import.SourceFiles.NONE,
                                plain.options().withRestoration(empty)));
        Restoration recorded = opened.options().restoration();
        if (recorded != null) {
            submitBatches(
                    manifest.parts(),
                    recorded.parts().size(),
                    _ -> 1,
                    batch -> new ExportCommands.AddManifestEntries(opened.id(), batch, new TreeMap<>()));
            submitBatches(
                    manifest.files(),
                    recorded.files().size(),
                    file -> FILE_ENTRY_COUNT + file.identity().chunks().size(),
                    batch -> new ExportCommands.AddManifestEntries(opened.id(), new TreeMap<>(), batch));
        }
        return new RestoreSession(opened.id(), manifest.listPartNames());
    }

    private <T> void submitBatches(
            List<T> entries,
            int firstIndex,
            ToIntFunction<T> weightFunction,
            Function<SortedMap<Integer, T>, Command> commandFactory) {
        for (int index = firstIndex; index < entries.size(); ) {
            SortedMap<Integer, T> batch = new TreeMap<>();
            for (int weight = 0; index < entries.size() && weight < MAX_BATCH_ENTRY_COUNT; index++) {
                batch.put(index, entries.get(index));
                weight += weightFunction.applyAsInt(entries.get(index));
            }
            node.catalogClient().submitCommand(commandFactory.apply(batch));
        }
    }

    private record OpenRequest(String dataset, ExportLocation location, String key, ClientRequest request) {}
}
