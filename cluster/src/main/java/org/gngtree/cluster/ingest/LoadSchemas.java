package org.gngtree.cluster.ingest;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.formats.OmittedColumnCheck;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.ValueColumns;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;

/** Fixes the one schema with which all tasks of a load read. A worker proposes it, since a coordinator cannot read the files. */
final class LoadSchemas {
    private static final RpcMethod<Task, DatasetSchema> PROPOSE = RpcMethod.define(
            "source.schema", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Task.class, DatasetSchema.class);

    private final NodeContext node;
    private final SourceReader sources;

    /** A proposal takes one of {@code permits}. */
    LoadSchemas(NodeContext node, SourceReader sources, Semaphore permits) {
        this.node = node;
        this.sources = sources;
        node.rpc().registerHandler(PROPOSE, task -> Tasks.runWithPermit(permits, () -> proposeSchema(task)));
    }

    /** Returns the options for the files of {@code request}, after recording their schema in the import. */
    ReadOptions declareSchema(ClientRequest clientRequest, Catalog catalog, Import openImport, LoadRequest request) {
        if (request.parseValues() != null && catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "parse_values needs feature level 2 on the workers; run 'gngtree cluster finalize-upgrade', or import without --on-workers");
        }
        DatasetSchema stated = openImport.getSchema();
        DatasetSchema known = openImport.computeDatasetSchema(catalog);
        boolean isFirstImport = !catalog.datasets().containsKey(openImport.dataset());
        ReadOptions options =
                createReadOptions(request).setIsFirstFile(isFirstImport).build();
        checkAttributeTypes(options, known);
        List<LoadRequest.SourceFile> firstFiles = selectFirstFiles(request);
        if (firstFiles.isEmpty()) {
            return options.withSchema(known);
        }
        ReadOptions proposalOptions = isFirstImport && stated.vectorColumns().isEmpty()
                ? addValueColumns(options, stated)
                : options.withSchema(known);
        Task task = new Task(firstFiles, proposalOptions, SourceReader.convertSettings(request.s3()));
        DatasetSchema schema = WorkerLossLimit.runTasks(
                        node,
                        openImport.id(),
                        PROPOSE,
                        List.of(task),
                        _ -> firstFiles.getFirst().location())
                .getFirst();
        if (schema.dimension() != stated.dimension()) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    firstFiles.getFirst().location() + ": has dimension " + schema.dimension() + ", but import "
                            + openImport.id() + " has dimension " + stated.dimension());
        }
        checkAttributeTypes(options, schema);
        OmittedColumnCheck.createCheck(proposalOptions, schema)
                .ifPresent(check -> checkOmittedColumns(openImport.id(), request, check));
        if (!schema.equals(stated)) {
            node.catalogClient()
                    .submitCommand(
                            clientRequest.wrapCommand(new ImportCommands.DeclareImportSchema(openImport.id(), schema)));
        }
        return options.withSchema(schema);
    }

    private void checkOmittedColumns(long importId, LoadRequest request, OmittedColumnCheck check) {
        S3Access s3Access = SourceReader.convertSettings(request.s3());
        List<Task> tasks = request.files().stream()
                .filter(file -> file.rowCount() > 0 && OmittedColumnCheck.canSupplyColumns(file.location()))
                .map(file -> new Task(List.of(file), check.options(), s3Access))
                .toList();
        Function<Task, String> getLocation = task -> task.files().getFirst().location();
        List<DatasetSchema> schemas = WorkerLossLimit.runTasks(node, importId, PROPOSE, tasks, getLocation);
        try {
            for (int index = 0; index < tasks.size(); index++) {
                check.checkSchema(getLocation.apply(tasks.get(index)), schemas.get(index));
            }
        } catch (InvalidVectorFileException refusal) {
            throw SourceReader.translateFailure(node.getName(), refusal);
        }
    }

    /** Refuses an entry of {@code attribute_columns} whose type differs from that in {@code schema}. */
    private static void checkAttributeTypes(ReadOptions options, DatasetSchema schema) {
        Arguments.translateErrors(() -> ValueColumns.selectColumns(options.withSchema(schema), _ -> true));
    }

    /** Requests the label and the attributes of {@code stated} as options, so that the default vector omits them. */
    private static ReadOptions addValueColumns(ReadOptions options, DatasetSchema stated) {
        List<String> attributeColumns = new ArrayList<>(options.attributeColumns());
        stated.attributeColumns().forEach(column -> attributeColumns.add(column.name() + ":" + column.type()));
        return options.toBuilder()
                .setLabelColumn(options.labelColumn() == null ? stated.labelColumn() : options.labelColumn())
                .setAttributeColumns(attributeColumns)
                .build();
    }

    /** Returns the first file with rows of each format, among which is the first table. */
    private static List<LoadRequest.SourceFile> selectFirstFiles(LoadRequest request) {
        Map<Optional<VectorFormat>, LoadRequest.SourceFile> filesByFormat = new LinkedHashMap<>();
        request.files().stream()
                .filter(file -> file.rowCount() > 0)
                .forEach(file -> filesByFormat.putIfAbsent(VectorFormat.findFormat(file.location()), file));
        return List.copyOf(filesByFormat.values());
    }

    private static ReadOptions.Builder createReadOptions(LoadRequest request) {
        Map<String, String> columnMap = Objects.requireNonNullElse(request.columnMap(), Map.of());
        ImportLimits.validateList("column_map", new ArrayList<>(columnMap.values()));
        return ReadOptions.DEFAULT.toBuilder()
                .setVectorColumns(ImportLimits.validateList("vector_columns", request.vectorColumns()))
                .setIgnoredColumns(ImportLimits.validateList("ignored_columns", request.ignoredColumns()))
                .setLabelColumn(request.labelColumn())
                .setAttributeColumns(ImportLimits.validateList("attribute_columns", request.attributeColumns()))
                .setColumnMap(columnMap)
                .setSeparator(request.separator())
                .setHasHeader(request.header())
                .setHasDecimalComma(request.decimalComma())
                .setHasQuotes(request.quotes())
                .setHasUnitsRow(Boolean.TRUE.equals(request.unitsRow()))
                .setParsesValues(request.parseValues())
                .setNormalizes(request.normalize())
                .setAllowsRounding(Boolean.TRUE.equals(request.allowRounding()))
                .setAllowsIntegerColumns(Boolean.TRUE.equals(request.allowIntegerColumns()));
    }

    private DatasetSchema proposeSchema(Task task) {
        List<InputFile> inputs = task.files().stream()
                .map(file -> sources.describeFile(file.location(), file.revision(), task.s3Access()))
                .toList();
        DecoderLimit limit = sources.createDecoderLimit();
        long decoderBytes = inputs.stream()
                .mapToLong(input -> sources.estimateDecoderBytes(input, task.options(), limit))
                .max()
                .orElseThrow();
        LoadRequest.SourceFile first = task.files().getFirst();
        try (MemoryBudget.Reservation reservation = node.memory().reserveBytes(MemoryPool.DECODERS, decoderBytes)) {
            return sources.runRead(() -> VectorFiles.proposeSchema(
                            inputs, task.options(), limit.withReserver(reservation::tryGrowWithinTotal)))
                    .map(schema -> ImportService.adaptToFeatureLevel(node.catalogClient(), schema))
                    .orElseThrow(() -> new ApiException(
                            ErrorCode.INVALID_REQUEST,
                            first.location() + ": has 0 rows, but row_count is " + first.rowCount()));
        }
    }

    record Task(
            List<LoadRequest.SourceFile> files,
            ReadOptions options,
            @Nullable S3Access s3Access) {}
}
