package org.gngtree.cluster.node;

import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DecodedVectors;
import org.gngtree.api.VectorFileApi;
import org.gngtree.cluster.query.CatalogReader;
import org.gngtree.cluster.query.VectorFileDecoder;

/** A node's implementation of {@link VectorFileApi}. */
final class NodeVectorFileApi implements VectorFileApi {
    private final CatalogReader catalogReader;

    NodeVectorFileApi(CatalogReader catalogReader) {
        this.catalogReader = catalogReader;
    }

    @Override
    public DecodedVectors decodeVectors(String dataset, String fileName, byte[] contents) {
        DatasetSchema schema = catalogReader.lookUp(
                dataset, null, catalog -> catalog.requireDataset(dataset).getSchema());
        return VectorFileDecoder.decodeFile(schema, fileName, contents);
    }
}
