package org.gngtree.api;

/** Reads query vectors for callers that have no file reader, such as the dashboard. The contract of {@link ClusterApi} applies. */
public interface VectorFileApi {
    /**
     * {@code POST /v1/datasets/{name}/decode-vectors?file=NAME}: returns the rows of a file, read by the dataset's schema. The
     * extension of {@code fileName} selects the format. Needs no coordinator.
     */
    DecodedVectors decodeVectors(String dataset, String fileName, byte[] contents);
}
