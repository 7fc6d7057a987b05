package org.gngtree.cluster.candidates;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GroupBy;
import org.gngtree.cluster.column.AnswerColumns;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.core.attributes.ColumnSet;
import org.jspecify.annotations.Nullable;

/**
 * The columns of {@code group_by} in one dataset.
 *
 * @param attributes the columns other than the labels, in the request's order
 * @param labelIndex the position of the labels among all columns, or -1
 */
record GroupColumns(List<AttributeDefinition> attributes, int labelIndex) {
    /** The labels are named {@code label}, or by the column from which they were imported. */
    static GroupColumns resolveColumns(GroupBy groupBy, DatasetSchema schema, boolean hasLabels) {
        List<String> attributeNames = new ArrayList<>();
        int labelIndex = -1;
        for (String name : groupBy.columns()) {
            if (!isLabelName(name, schema)) {
                attributeNames.add(name);
            } else if (!hasLabels || labelIndex >= 0) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "group_by names '" + name + "'" + (hasLabels ? " twice" : ", but the version has no labels"));
            } else {
                labelIndex = attributeNames.size();
            }
        }
        try {
            return new GroupColumns(DatasetColumns.resolveNames(schema, attributeNames), labelIndex);
        } catch (ApiException error) {
            throw new ApiException(error.getCode(), "group_by: " + error.getMessage());
        }
    }

    /** Returns the values of each of {@code ids}, which are the hits of answer {@code answerIndex}. An empty label is null. */
    @Nullable
    Object[][] readValues(AnswerColumns fetched, int answerIndex, long[] ids) {
        List<List<? extends @Nullable Object>> columns = new ArrayList<>();
        if (!attributes.isEmpty()) {
            columns.addAll(Objects.requireNonNull(fetched.viewAttributes(answerIndex, ids))
                    .values());
        }
        if (labelIndex >= 0) {
            columns.add(labelIndex, Objects.requireNonNull(fetched.viewLabels(answerIndex, ids)));
        }
        @Nullable Object[][] values = new Object[ids.length][columns.size()];
        for (int column = 0; column < columns.size(); column++) {
            for (int rank = 0; rank < ids.length; rank++) {
                Object value = columns.get(column).get(rank);
                values[rank][column] = column == labelIndex && "".equals(value) ? null : value;
            }
        }
        return values;
    }

    private static boolean isLabelName(String name, DatasetSchema schema) {
        String key = DatasetSchema.normalizeName(name);
        String labelColumn = schema.labelColumn();
        return key.equals(ColumnSet.LABEL_NAME)
                || (labelColumn != null
                        && key.equals(DatasetSchema.normalizeName(labelColumn))
                        && schema.findAttribute(name).isEmpty());
    }
}
