package org.gngtree.cluster.export;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.ExportSession;
import org.gngtree.api.ExportSummary;
import org.gngtree.api.PartDigests;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.ExportSnapshot;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.dispatch.TaskSpec;
import org.gngtree.cluster.ingest.SourceReader;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** Has the workers write an export to a directory that they share. Each part is preferably written by a replica of its rows. Thread-safe. */
public final class ExportWriter {
    private static final RpcMethod<Step, Progress> PREPARE =
            DirectoryCalls.defineMethod("export.prepare", Step.class, Progress.class);
    private static final RpcMethod<PartTask, String> WRITE_PART =
            DirectoryCalls.defineMethod("export.write-part", PartTask.class, String.class);
    private static final RpcMethod<Completion, Boolean> COMPLETE =
            DirectoryCalls.defineMethod("export.complete", Completion.class, Boolean.class);

    private final NodeContext node;
    private final ExportService exports;
    private final SourceReader sources;

    public ExportWriter(NodeContext node, ExportService exports, SourceReader sources) {
        this.node = node;
        this.exports = exports;
        this.sources = sources;
        node.rpc().registerHandler(PREPARE, this::prepareDirectory);
        node.rpc().registerHandler(WRITE_PART, this::writePart);
        node.rpc().registerHandler(COMPLETE, this::completeDirectory);
    }

    /** Writes and ends export {@code id}. A repetition writes the same parts again, unless it finds the manifest. */
    public ExportSummary writeExport(String dataset, long id, ExportLocation location) {
        Step step = new Step(node.getCatalog().revision(), dataset, id, location);
        try {
            ExportSummary summary = DirectoryCalls.callAnyWorker(node, PREPARE, step).summary;
            if (summary == null) {
                ExportSession session = exports.describeExport(dataset, id);
                DirectoryCalls.callAnyWorker(node, COMPLETE, new Completion(step, writeParts(step)));
                summary = new ExportSummary(
                        dataset,
                        session.revision(),
                        session.rowCount(),
                        session.partNames().size());
            }
            node.catalogClient().submitCommand(new ImportCommands.AbortImport(id));
            return summary;
        } catch (ApiException error) {
            Optional<ExportSummary> summary = error.getCode().isRetryable() ? Optional.empty() : findSummary(step);
            return summary.orElseThrow(() -> DirectoryCalls.abortUnlessRetryable(node, id, recordRefusal(step, error)));
        }
    }

    /** Returns the first refusal of any attempt of this export. A later attempt only finds that the export has ended. */
    private ApiException recordRefusal(Step step, ApiException error) {
        if (!Refusal.isDefinite(error)) {
            return error;
        }
        ClientRequest attempts = ClientRequest.create(Long.toString(step.id), "write-export", step.dataset);
        try {
            node.catalogClient().submitCommand(attempts.createRefusalCommand(Refusal.fromError(error)));
        } catch (ApiException rejection) {
            if (!Refusal.isDefinite(rejection)) {
                throw rejection;
            }
        }
        return attempts.findRefusal(node.catalogClient().readLatest())
                .map(first -> new ApiException(first.code(), first.message()))
                .orElse(error);
    }

    /** Returns the result of a concurrent attempt of the same request, which fails this one by ending the export. */
    private Optional<ExportSummary> findSummary(Step step) {
        try {
            return Optional.ofNullable(DirectoryCalls.callAnyWorker(node, PREPARE, step).summary);
        } catch (ApiException error) {
            if (error.getCode().isRetryable()) {
                throw error;
            }
            return Optional.empty();
        }
    }

    /** Returns the digests of the parts. */
    private List<String> writeParts(Step step) {
        List<TaskSpec> tasks = new ArrayList<>();
        for (Blob rows : exports.listRowFiles(step.dataset, step.id)) {
            tasks.add(new TaskSpec(
                    tasks.size(),
                    rows.size(),
                    node.peers().orderByHealth(rows.replicas()).stream()
                            .findFirst()
                            .orElse(null),
                    null));
        }
        String[] digests = new String[tasks.size()];
        new TaskDispatcher<String>(
                        node,
                        node.peers()::listAvailableWorkers,
                        /* allowsStealing= */ true,
                        (worker, index) -> node.peers().callNode(worker, WRITE_PART, new PartTask(step, index)),
                        (index, digest) -> digests[index] = digest)
                .runSpecs(tasks, () -> ExportSnapshot.requirePin(node.getCatalog(), step.dataset, step.id));
        return List.of(digests);
    }

    private Progress prepareDirectory(Step step) {
        ExportDirectory directory = openDirectory(step);
        Optional<ExportManifest> manifest = findOwnManifest(step, directory);
        if (manifest.isEmpty()) {
            Set<String> ownNames = listOwnNames(step);
            sources.runRead(() -> directory.checkEmptyExcept(ownNames));
        }
        return new Progress(manifest.map(ExportManifest::toSummary).orElse(null));
    }

    /** Throws if {@code directory} has the manifest of another export. */
    private Optional<ExportManifest> findOwnManifest(Step step, ExportDirectory directory) {
        Optional<ExportManifest> manifest = RequestMemory.callWithCurrent(
                node.memory(),
                memory -> sources.runRead(() -> directory.readFile(ExportDirectory.MANIFEST_NAME, memory::addBytes))
                        .map(bytes -> ExportManifest.parseBytes(bytes, memory, node.scheduler())));
        if (manifest.isPresent() && !manifest.get().exportTag().equals(exports.computeTag(step.id))) {
            sources.runRead(() -> directory.checkEmptyExcept(Set.of()));
        }
        return manifest;
    }

    /**
     * A worker can be paused for any time, during which the location can come to hold another export. The checks after the creation prove that
     * the temporary file is in this export's directory, and the rename fails in any other. See journal/K841-late-export-part.md.
     */
    private void writeFencedFile(Step step, ExportDirectory directory, String name, byte[] contents) {
        String temporaryName = ExportDirectory.createTemporaryName(name);
        requireOpenExport(step);
        try {
            runWrite(() -> directory.createFile(temporaryName, contents));
            requireOpenExport(step);
            findOwnManifest(step, directory);
            runWrite(() -> directory.renameFile(temporaryName, name));
        } catch (ApiException error) {
            Tasks.tryAction("Deleting " + temporaryName, () -> runWrite(() -> directory.deleteFile(temporaryName)));
            throw error;
        }
    }

    private void requireOpenExport(Step step) {
        ExportSnapshot.requirePin(node.catalogClient().readLatest(), step.dataset, step.id);
    }

    private void runWrite(Write write) {
        sources.runRead(() -> {
            write.run();
            return true;
        });
    }

    private String writePart(PartTask task) {
        Step step = task.step;
        ExportDirectory directory = openDirectory(step);
        String name = ExportManifest.formatPartName(exports.computeTag(step.id), task.index);
        return exports.encodePart(step.dataset, step.id, task.index, contents -> {
            writeFencedFile(step, directory, name, contents);
            return sources.runRead(() -> PartDigests.computeDigest(contents, 0));
        });
    }

    /** The listing exposes a second export to the same directory, and workers that each have a directory of their own. */
    private boolean completeDirectory(Completion completion) {
        Step step = completion.step;
        ExportDirectory directory = openDirectory(step);
        byte[] manifest = exports.createManifest(step.dataset, step.id, completion.digests);
        Set<String> ownNames = listOwnNames(step);
        List<String> temporaryNames = sources.runRead(() -> {
            List<String> names = directory.checkEmptyExcept(ownNames);
            long partCount = directory.listNames().stream()
                    .filter(name -> name.endsWith(".parquet"))
                    .count();
            if (partCount != completion.digests.size()) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        node.getName() + " sees " + partCount + " of " + completion.digests.size() + " parts in "
                                + directory.getLocation() + "; all workers must share that directory");
            }
            return names;
        });
        writeFencedFile(step, directory, ExportDirectory.MANIFEST_NAME, manifest);
        // The deletion fails a concurrent attempt, which must then find the manifest.
        temporaryNames.forEach(name -> runWrite(() -> directory.deleteFile(name)));
        return true;
    }

    private ExportDirectory openDirectory(Step step) {
        node.catalogClient().awaitRevision(step.catalogRevision);
        return sources.openDirectory(step.location);
    }

    private Set<String> listOwnNames(Step step) {
        Set<String> names =
                new HashSet<>(exports.describeExport(step.dataset, step.id).partNames());
        names.add(ExportDirectory.MANIFEST_NAME);
        return names;
    }

    private interface Write {
        void run() throws IOException;
    }

    private record Step(long catalogRevision, String dataset, long id, ExportLocation location) {}

    /** {@code summary} is null unless an earlier attempt has completed the export. */
    private record Progress(@Nullable ExportSummary summary) {}

    private record PartTask(Step step, int index) {}

    private record Completion(Step step, List<String> digests) {}
}
