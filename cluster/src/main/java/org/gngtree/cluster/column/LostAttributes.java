package org.gngtree.cluster.column;

import java.util.Collection;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.core.attributes.ColumnSelector;

/** Adds the attributes to a restored schema that the lost imports have added, and that the lost corrections have set on its rows. */
public final class LostAttributes {
    private LostAttributes() {}

    /** Adds those of {@code columns} that {@code dataset} lacks. Returns those that it cannot have: with the name of another type, or too many. */
    public static List<ColumnSelector> restoreColumns(
            NodeContext node, String dataset, Collection<ColumnSelector> columns) {
        return columns.stream()
                .distinct()
                .filter(column -> !tryAddColumn(node, dataset, column))
                .toList();
    }

    /** Describes why the values of the attribute {@code key} cannot be recovered, and how to do without them. */
    public static String describeRefusal(String dataset, String key) {
        return "a lost correction sets the attribute '" + key + "', but dataset '" + dataset
                + "' has since got another type for it, or the maximum number of attributes; to drop those values and keep their rows, run"
                + " 'gngtree dataset recover-deletions " + dataset
                + "' with --accept-missing-rows (accept_missing_rows=true)";
    }

    /** Commits an import without rows, which every feature level accepts. */
    private static boolean tryAddColumn(NodeContext node, String dataset, ColumnSelector column) {
        Catalog catalog = node.getCatalog();
        Dataset current = catalog.requireDataset(dataset);
        DatasetSchema schema = current.getSchema();
        if (DatasetColumns.listColumns(schema.attributeColumns()).contains(column)) {
            return true;
        }
        DatasetSchema added = new DatasetSchema(
                schema.dimension(),
                List.of(),
                null,
                List.of(new AttributeDefinition(
                        column.key(),
                        AttributeDefinition.Type.valueOf(column.type().name()))),
                schema.normalized());
        CatalogClient client = node.catalogClient();
        long importId;
        try {
            importId = client.submitCommand(
                    EditCommands.createOwner(current, added, node.scheduler().getRandomLong()));
        } catch (ApiException error) {
            if (error.getCode() == ErrorCode.INVALID_REQUEST) {
                return false;
            }
            throw error;
        }
        client.submitCommand(new ImportCommands.CommitImport(
                importId,
                0,
                catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2 ? catalog.getGeneration(dataset) : null));
        return true;
    }
}
