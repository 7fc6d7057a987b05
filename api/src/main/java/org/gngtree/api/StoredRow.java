package org.gngtree.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/**
 * One row of a dataset, exactly as it was stored, with the dataset's {@link DatasetStatus#generation} and revision.
 *
 * @param attributes the value of every attribute column, as in {@link Answer#attributes}; absent if the dataset has none
 * @param clusterId as in {@link Answer#clusterId}
 */
public record StoredRow(
        long id,
        @JsonSerialize(converter = Float64Converter.class) float[] vector,
        long generation,
        long revision,
        @Nullable Map<String, @Nullable Object> attributes,
        @Nullable String clusterId) {
    /** Creates a row without attributes. */
    public StoredRow(long id, float[] vector, long generation, long revision) {
        this(id, vector, generation, revision, null, null);
    }

    public StoredRow withAttributes(Map<String, @Nullable Object> newAttributes) {
        return new StoredRow(id, vector, generation, revision, newAttributes, clusterId);
    }

    public StoredRow withClusterId(String newClusterId) {
        return new StoredRow(id, vector, generation, revision, attributes, newClusterId);
    }

    /**
     * Writes coordinates as float64 numbers. Most JSON readers parse float64, and rounding that to float32 can turn the shortest
     * float32 text, such as 7.038531E-26, into the adjacent value.
     */
    static final class Float64Converter extends StdConverter<float[], double[]> {
        @Override
        public double[] convert(float[] vector) {
            return QueryRequest.toDoubles(vector);
        }
    }
}
