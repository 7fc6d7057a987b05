package org.gngtree.formats.parquet;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.ApiJson;
import org.gngtree.api.AttributeDefinition;

/** The footer entry from which pandas takes the types of an export. Without it, an integer column with a null becomes float64. */
record PandasMetadata(List<String> indexColumns, List<String> columnIndexes, List<Column> columns) {
    static final String KEY = "pandas";

    record Column(String name, String fieldName, String pandasType, String numpyType) {
        Column(String name, String pandasType, String numpyType) {
            this(name, name, pandasType, numpyType);
        }
    }

    static String describeLayout(ExportPart.Layout layout) {
        List<Column> columns = new ArrayList<>();
        columns.add(new Column(layout.idName(), "int64", "int64"));
        columns.add(new Column(layout.vectorName(), "list[float32]", "object"));
        for (AttributeDefinition definition : layout.valueColumns()) {
            String name = layout.getFieldName(definition);
            columns.add(
                    switch (definition.type()) {
                        case STRING -> new Column(name, "unicode", "object");
                        case INTEGER -> new Column(name, "int64", "Int64");
                        case DATE -> new Column(name, "date", "object");
                    });
        }
        return ApiJson.MAPPER.writeValueAsString(new PandasMetadata(List.of(), List.of(), columns));
    }
}
