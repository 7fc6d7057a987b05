package org.gngtree.formats.parquet;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.formats.reader.ColumnBinding;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Binds the leaf columns of a Parquet file, which are named by their full paths. */
final class ParquetSchema {
    private static final JsonPointer INDEX_COLUMNS = JsonPointer.compile("/index_columns");

    private final String location;
    private final List<ColumnSchema> columns;
    private final List<String> names = new ArrayList<>();
    private final int[] elementLevels;

    /** The leaves of maps and of lists of records, whose values in one row are no sequence of axes. */
    private final BitSet recordFields = new BitSet();

    private final BitSet mapFields = new BitSet();

    private final Map<Integer, ZoneId> zonesByColumn = new HashMap<>();

    ParquetSchema(String location, FileSchema schema) {
        this.location = location;
        columns = schema.getColumns();
        schema.getRootNode().children().forEach(child -> addNames(child, child.name(), child.name()));
        elementLevels = new int[columns.size()];
        schema.getRootNode().children().forEach(this::classifyLeaves);
    }

    ColumnSchema getColumn(int index) {
        return columns.get(index);
    }

    /** Returns the definition level from which a list has an element, or 0 for a column of scalars. */
    int getElementLevel(int index) {
        return elementLevels[index];
    }

    /** Returns null unless the column is a bound attribute of timestamps with a zone. */
    @Nullable
    ZoneId getZone(int index) {
        return zonesByColumn.get(index);
    }

    String getName(int index) {
        return names.get(index);
    }

    /** Names the leaves below {@code node}. {@code name} is its {@code path} without the trailing levels that only encode lists. */
    private void addNames(SchemaNode node, String path, String name) {
        if (!(node instanceof SchemaNode.GroupNode group)) {
            names.add(name);
            return;
        }
        for (SchemaNode child : group.children()) {
            String childPath = path + "." + child.name();
            boolean isListLevel = group.children().size() == 1
                    && (isRepeated(child, "list", "bag", "array")
                            || (!name.equals(path) && isRepeated(group, "list", "bag")));
            addNames(child, childPath, isListLevel ? name : childPath);
        }
    }

    private static boolean isRepeated(SchemaNode node, String... allowedNames) {
        return node.repetitionType() == RepetitionType.REPEATED
                && List.of(allowedNames).contains(node.name());
    }

    ColumnBinding bindColumns(InputFile input, FileMetaData metadata, ReadOptions options)
            throws InvalidVectorFileException {
        ColumnBinding binding = new ColumnBinding(
                input, new ColumnBinding.Table(names, /* hasNames= */ true, this::holdsNumberLists), options);
        checkPandasIndex(metadata, binding);
        for (int index : binding.selectFileColumns(binding.getVectorIndexes())) {
            if (recordFields.get(index)
                    && options.vectorColumns().isEmpty()
                    && options.listStoredNames().isEmpty()) {
                throw createError(index, "is part of a map or of a list of records");
            } else if (columns.get(index).maxRepetitionLevel() > 1 || !ParquetColumn.isNumeric(columns.get(index))) {
                throw createError(index, "must hold floats, integers or lists of them");
            }
        }
        for (int index : binding.selectFileColumns(binding.getValueIndexes())) {
            if (binding.isLabel(index) && !ParquetColumn.isLabel(columns.get(index))) {
                throw new InvalidVectorFileException(
                        location, "the label column '" + names.get(index) + "' must hold strings, integers or UUIDs");
            } else if (!ParquetColumn.isAttribute(columns.get(index))) {
                throw new InvalidVectorFileException(
                        location,
                        "the attribute column '" + names.get(index) + "' must hold strings, integers, UUIDs or dates");
            } else if (ParquetColumn.hasZone(columns.get(index))) {
                zonesByColumn.put(index, ArrowSchema.findZone(location, metadata, names.get(index)));
            } else if (ParquetColumn.isNumeric(columns.get(index))
                    && ArrowSchema.countsTimeUnits(location, metadata, names.get(index))) {
                throw new InvalidVectorFileException(
                        location,
                        "column '" + names.get(index)
                                + "' holds periods or durations, which are stored as counts of a unit;"
                                + " convert it to dates, strings or integers");
            }
        }
        return binding;
    }

    /** Includes nested lists and lists of decimals, which cannot be read, so that no other list is stored in their place. */
    private boolean holdsNumberLists(int index) {
        ColumnSchema column = columns.get(index);
        return column.maxRepetitionLevel() > (mapFields.get(index) ? 1 : 0)
                && (ParquetColumn.isNumeric(column) || column.logicalType() instanceof LogicalType.DecimalType);
    }

    /** Returns the leaves below {@code node}. */
    private BitSet classifyLeaves(SchemaNode node) {
        BitSet leaves = new BitSet();
        switch (node) {
            case SchemaNode.PrimitiveNode leaf -> leaves.set(leaf.columnIndex());
            case SchemaNode.GroupNode group -> {
                group.children().forEach(child -> leaves.or(classifyLeaves(child)));
                if (group.isMap()) {
                    mapFields.or(leaves);
                }
                if (group.isMap() || (group.repetitionType() == RepetitionType.REPEATED && leaves.cardinality() > 1)) {
                    recordFields.or(leaves);
                }
            }
        }
        if (node.repetitionType() == RepetitionType.REPEATED) {
            leaves.stream().forEach(index -> elementLevels[index] = node.maxDefinitionLevel());
        }
        return leaves;
    }

    /** pandas stores a named index as an ordinary column, and lists it in the file's metadata. */
    private void checkPandasIndex(FileMetaData metadata, ColumnBinding binding) throws InvalidVectorFileException {
        String description = metadata.keyValueMetadata().get(PandasMetadata.KEY);
        if (description == null || !binding.isDefaultScalars()) {
            return;
        }
        try (JsonParser parser = new JsonFactory().createParser(ObjectReadContext.empty(), description)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.VALUE_STRING
                        && INDEX_COLUMNS.equals(
                                parser.streamReadContext().pathAsPointer().head())
                        && Arrays.stream(binding.getVectorIndexes())
                                .anyMatch(index -> index == names.indexOf(parser.getString()))) {
                    throw createError(names.indexOf(parser.getString()), "is the index of a pandas DataFrame");
                }
            }
        }
    }

    private InvalidVectorFileException createError(int index, String problem) {
        return new InvalidVectorFileException(
                location, "column '" + names.get(index) + "' " + problem + "; " + ColumnNames.ADVICE);
    }
}
