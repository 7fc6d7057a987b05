package org.gngtree.formats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.formats.reader.AttributeValues;
import org.gngtree.formats.reader.ColumnBinding;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.FileColumns;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/** Derives the schema of an import from its first file, the options and the dataset's stored schema. Nothing else infers one. */
final class SchemaProposal {
    /** Bounds the time until a large file with an integer column is refused. */
    private static final int MAX_SAMPLE_ROW_COUNT = 10_000;

    private static final int BATCH_ROW_COUNT = 16;

    private SchemaProposal() {}

    /** Returns nothing for a table without rows. */
    static Optional<DatasetSchema> proposeSchema(InputFile input, ReadOptions options, DecoderLimit limit)
            throws IOException {
        VectorFormat format = VectorFormat.requireFormat(input.getLocation());
        try (RowReader reader = format.openReader(input, options, limit)) {
            if (reader.getDimension() == 0) {
                return Optional.empty();
            }
            options.checkDimension(input.getLocation(), reader.getDimension());
            options.checkColumnLengths(input.getLocation(), reader.listColumnLengths());
            FileColumns columns = reader.getColumns(options);
            Map<Integer, List<@Nullable Object>> samples = new TreeMap<>();
            List<AttributeDefinition> attributes =
                    new ArrayList<>(columns.values().attributes());
            for (int index = 0; index < attributes.size(); index++) {
                String name = attributes.get(index).name();
                if (ColumnNames.containsName(options.attributeColumns(), name)
                        && (options.schema() == null
                                || options.schema().findAttribute(name).isEmpty())) {
                    samples.put(index, new ArrayList<>());
                }
            }
            sampleRows(input.getLocation(), reader, options, samples);
            for (Map.Entry<Integer, List<@Nullable Object>> sample : samples.entrySet()) {
                String name = attributes.get(sample.getKey()).name();
                attributes.set(
                        sample.getKey(),
                        new AttributeDefinition(
                                name,
                                AttributeValues.proposeType(
                                                sample.getValue(),
                                                format == VectorFormat.CSV
                                                        || ColumnBinding.omitPartitionNames(
                                                                        input, List.of(name), options)
                                                                .isEmpty())
                                        .orElseThrow(() -> new InvalidVectorFileException(
                                                input.getLocation(),
                                                "the attribute column '" + name
                                                        + "' has fractions, or no value in its first rows; state its type as in --attribute-column '"
                                                        + name + ":string', with string, integer or date"))));
            }
            DatasetSchema schema = new DatasetSchema(
                    reader.getDimension(),
                    columns.vectorNames(),
                    columns.values().label(),
                    attributes,
                    Boolean.TRUE.equals(options.normalizes()),
                    selectColumnLengths(reader.listColumnLengths(), columns, options.schema()));
            checkSchema(input.getLocation(), schema, options.schema());
            return Optional.of(schema);
        }
    }

    /** Returns {@code lengths} if the dimension does not imply them, and otherwise those of {@code stored}, which bind the later files. */
    private static @Nullable List<Integer> selectColumnLengths(
            List<Integer> lengths, FileColumns columns, @Nullable DatasetSchema stored) {
        if (lengths.size() > 1
                && lengths.size() == columns.vectorNames().size()
                && lengths.stream().anyMatch(length -> length != 1)) {
            return lengths;
        }
        return stored == null
                        || stored.vectorColumns().size()
                                != columns.vectorNames().size()
                ? null
                : stored.columnLengths();
    }

    /** Fills {@code samples}, whose keys are attribute indexes, and refuses a default vector with a column of integers. */
    private static void sampleRows(
            String location, RowReader reader, ReadOptions options, Map<Integer, List<@Nullable Object>> samples)
            throws IOException {
        FileColumns columns = reader.getColumns(options);
        int dimension = reader.getDimension();
        BitSet integerAxes = new BitSet();
        integerAxes.set(
                0,
                options.allowsIntegerColumns()
                        ? 0
                        : columns.defaultScalarNames().size());
        List<Consumer<@Nullable Object>> consumers = new ArrayList<>(
                Collections.nCopies(columns.values().attributes().size(), _ -> {}));
        samples.forEach(
                (index, sample) -> consumers.set(index, value -> sample.add(AttributeValues.convertSample(value))));
        RowBatch batch = new RowBatch(
                dimension,
                new float[BATCH_ROW_COUNT * dimension],
                0,
                reader.fitsFloat32() ? null : new double[BATCH_ROW_COUNT * dimension],
                new ArrayList<>(),
                consumers);
        int sampledRowCount = 0;
        int rowCount = BATCH_ROW_COUNT;
        while (rowCount == BATCH_ROW_COUNT
                && sampledRowCount < MAX_SAMPLE_ROW_COUNT
                && !(integerAxes.isEmpty() && samples.isEmpty())) {
            rowCount = reader.readAvailableRows(sampledRowCount, BATCH_ROW_COUNT, batch);
            sampledRowCount += rowCount;
            batch.labels().clear();
            for (int index = 0; index < rowCount * dimension; index++) {
                double value = batch.getExactValue(index / dimension, index % dimension);
                if (value != Math.rint(value)) {
                    integerAxes.clear(index % dimension);
                }
            }
        }
        if (!integerAxes.isEmpty()) {
            throw new InvalidVectorFileException(
                    location,
                    "the columns "
                            + ColumnNames.formatNames(integerAxes.stream()
                                    .mapToObj(columns.defaultScalarNames()::get)
                                    .toList())
                            + " hold only integers"
                            + (sampledRowCount == MAX_SAMPLE_ROW_COUNT
                                    ? " in the first " + sampledRowCount + " rows"
                                    : "")
                            + ", as keys and counts do; " + ColumnNames.ADVICE
                            + ", or pass --allow-integer-columns if they are coordinates");
        }
    }

    private static void checkSchema(String location, DatasetSchema schema, @Nullable DatasetSchema stored)
            throws InvalidVectorFileException {
        String storedLabel = stored == null ? null : stored.labelColumn();
        if (storedLabel != null
                && schema.labelColumn() != null
                && !ColumnNames.areEqual(storedLabel, schema.labelColumn())) {
            throw new InvalidVectorFileException(
                    location,
                    "--label-column is '" + schema.labelColumn() + "', but the dataset's label column is '"
                            + storedLabel + "'; pass --column-map '" + storedLabel + "=" + schema.labelColumn()
                            + "' instead");
        }
        try {
            schema.checkNames();
        } catch (ApiException refusal) {
            throw new InvalidVectorFileException(location, String.valueOf(refusal.getMessage()));
        }
    }
}
