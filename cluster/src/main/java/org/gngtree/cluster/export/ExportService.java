package org.gngtree.cluster.export;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportSession;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.ExportCommands;
import org.gngtree.cluster.catalog.ExportSnapshot;
import org.gngtree.cluster.catalog.ExportedFile;
import org.gngtree.cluster.catalog.ExportedPart;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.ImportKeepalive;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.LostEdits;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.formats.parquet.ExportPart;

/** Opens and ends exports, and provides their files. Runs on any node. Thread-safe. See journal/export.md. */
public final class ExportService {
    private static final Duration KEEPALIVE_INTERVAL = Duration.ofMinutes(1);

    /** A part, and its copy in the response. */
    private static final int RESPONSE_COPY_COUNT = 2;

    private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(5);

    private final NodeContext node;
    private final PartEncoder encoder;
    private final EditCache edits;

    /** By export id. Deriving a plan for each part would take quadratic time. */
    private final Map<Long, Plan> plans = new ConcurrentHashMap<>();

    public ExportService(NodeContext node, PartEncoder encoder, EditCache edits) {
        this.edits = edits;
        this.node = node;
        this.encoder = encoder;
    }

    /** Returns the id of the export that {@code key} has opened, which may have ended since. */
    public long openExport(String dataset, String key, ClientRequest request) {
        Catalog catalog = node.catalogClient().readLatest();
        new LostEdits(catalog).checkReadable(catalog, dataset);
        Optional.ofNullable(catalog.datasets().get(dataset))
                .flatMap(current -> new ColumnSizes(node, edits)
                        .findPendingSplit(
                                catalog, SnapshotChunks.selectCurrent(current).listChunks(), current.dimension()))
                .ifPresent(reason -> {
                    throw new ApiException(ErrorCode.UNAVAILABLE, reason + "; repeat the request");
                });
        return node.catalogClient().submitCommand(request.wrapCommand(new ExportCommands.BeginExport(key, dataset)));
    }

    public ExportSession describeExport(String dataset, long id) {
        ExportSnapshot snapshot = requirePlan(dataset, id).snapshot;
        String tag = computeTag(id);
        return new ExportSession(
                id,
                snapshot.pin().revision(),
                snapshot.countRows(),
                IntStream.range(0, snapshot.chunks().size())
                        .mapToObj(index -> ExportManifest.formatPartName(tag, index))
                        .toList());
    }

    public byte[] downloadPart(String dataset, long id, int index) {
        Chunk chunk = requirePlan(dataset, id).requireChunk(index);
        long partBytes = encoder.estimatePartBytes(node.getCatalog(), chunk);
        RequestMemory.findCurrent()
                .ifPresent(memory -> memory.reserveAhead(RESPONSE_COPY_COUNT * partBytes, MAX_MEMORY_WAIT));
        return encodePart(dataset, id, index, contents -> contents);
    }

    public byte[] createManifest(String dataset, long id, List<String> digests) {
        ExportSnapshot snapshot = requirePlan(dataset, id).snapshot;
        if (digests.size() != snapshot.chunks().size()
                || !digests.stream()
                        .allMatch(digest -> ExportManifest.DIGEST_PATTERN
                                .matcher(String.valueOf(digest))
                                .matches())) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "sha256 must list " + snapshot.chunks().size()
                            + " digests of 64 lower-case hexadecimal digits, one per part");
        }
        Catalog catalog = node.getCatalog();
        ExportSnapshot.requirePin(catalog, dataset, id);
        Dataset current = catalog.requireDataset(dataset);
        String tag = computeTag(id);
        List<ExportedPart> parts = new ArrayList<>();
        for (Chunk chunk : snapshot.chunks()) {
            parts.add(new ExportedPart(
                    ExportManifest.formatPartName(tag, parts.size()),
                    digests.get(parts.size()),
                    chunk.countLiveRows(),
                    chunk.findFirstLiveId(),
                    chunk.findLastLiveId(),
                    new ColumnSizes(node, edits).estimateColumnBytes(catalog, chunk)));
        }
        Optional<Build.Specification> build = current.findLatestVersion()
                .map(version -> catalog.requireBuild(version.buildId()).specification());
        List<ExportedFile> files = snapshot.listFiles(current, edits::listDeletedIds);
        if (catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
            files = ExportSnapshot.addStates(files, edits.createFileStates(current.input()));
        }
        SortedSet<Long> lostHashes = current.input().edits().lostContentHashes();
        return RequestMemory.holdResult(
                new ExportManifest(
                                ExportManifest.selectFormat(snapshot.schema(), files, lostHashes),
                                tag,
                                dataset,
                                snapshot.pin().revision(),
                                snapshot.countRows(),
                                snapshot.pin().nextRowId(),
                                snapshot.schema(),
                                build.map(Build.Specification::seed).orElse(null),
                                build.map(Build.Specification::leafSize).orElse(null),
                                parts,
                                files,
                                lostHashes)
                        .toBytes(),
                bytes -> bytes.length);
    }

    public void endExport(String dataset, long id) {
        Catalog catalog = node.catalogClient().readLatest();
        if (!catalog.requireImport(id).dataset().equals(dataset) || catalog.isOwnerActive(id)) {
            ExportSnapshot.requirePin(catalog, dataset, id);
            node.catalogClient().submitCommand(new ImportCommands.AbortImport(id));
        }
    }

    /** Frees the plans of the exports that have ended. */
    public void discardOldPlans() {
        plans.keySet().removeIf(id -> !node.getCatalog().isOwnerActive(id));
    }

    /** Returns what tells the files of export {@code id} from those of any other export of any cluster. */
    String computeTag(long id) {
        return HexFormat.of().toHexDigits((int)
                Hashes.combine(node.getClusterId(node.getCatalog()).getLeastSignificantBits(), id));
    }

    /** Returns the row files of the parts, by index. */
    List<Blob> listRowFiles(String dataset, long id) {
        List<Chunk> chunks = requirePlan(dataset, id).snapshot.chunks();
        Catalog catalog = node.getCatalog();
        return chunks.stream()
                .map(chunk -> catalog.requireBlob(chunk.blobName()))
                .toList();
    }

    <T> T encodePart(String dataset, long id, int index, Function<byte[], T> consumer) {
        Plan plan = requirePlan(dataset, id);
        return encoder.encodePart(node.getCatalog(), plan.requireChunk(index), plan.layout, consumer);
    }

    /** Also restarts the timeout of the export. */
    private Plan requirePlan(String dataset, long id) {
        Catalog catalog =
                node.catalogClient().requireCatalog(candidate -> ExportSnapshot.requirePin(candidate, dataset, id));
        Plan plan = plans.get(id);
        if (plan == null
                || !plan.historyId.equals(catalog.findHistoryId())
                || node.tasks().hasElapsed(plan.keepaliveNanoTime, KEEPALIVE_INTERVAL)) {
            ExportSnapshot snapshot = ExportSnapshot.fromCatalog(catalog, dataset, id);
            boolean hasLabels = snapshot.chunks().stream().anyMatch(Chunk::hasLabels);
            plan = new Plan(
                    catalog.findHistoryId(),
                    snapshot,
                    ExportPart.Layout.fromSchema(snapshot.schema(), hasLabels)
                            .withPandasMetadata(snapshot.pin().featureLevel() != null),
                    node.scheduler().getNanoTime());
            plans.put(id, plan);
            node.scheduler()
                    .startThread(() -> Tasks.tryAction(
                            "Renewing an export",
                            () -> node.catalogClient().callLeader(ImportKeepalive.KEEP_ALIVE, id)));
        }
        return plan;
    }

    private record Plan(String historyId, ExportSnapshot snapshot, ExportPart.Layout layout, long keepaliveNanoTime) {
        Chunk requireChunk(int index) {
            if (index < 0 || index >= snapshot.chunks().size()) {
                throw new ApiException(
                        ErrorCode.NOT_FOUND,
                        "export " + snapshot.id() + " has " + snapshot.chunks().size() + " parts, and no part "
                                + index);
            }
            return snapshot.chunks().get(index);
        }
    }
}
