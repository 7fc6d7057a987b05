package org.gngtree.api;

import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** One row of a dataset, exactly as it was stored, with the dataset's {@link DatasetStatus#generation}. */
public record StoredRow(
        long id,
        @JsonSerialize(converter = Float64Converter.class) float[] vector,
        long generation) {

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
