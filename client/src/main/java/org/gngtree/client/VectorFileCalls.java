package org.gngtree.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.gngtree.api.DecodedVectors;
import org.gngtree.api.VectorFileApi;

/** The {@link VectorFileApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface VectorFileCalls extends VectorFileApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default DecodedVectors decodeVectors(String dataset, String fileName, byte[] contents) {
        String suffix = "/decode-vectors?file=" + URLEncoder.encode(fileName, StandardCharsets.UTF_8);
        ApiCall call = ApiCall.createForDataset("POST", dataset, suffix)
                .withBody(new ApiCall.Body("application/octet-stream", contents, contents.length));
        return getConnection().fetchRecord(call, DecodedVectors.class);
    }
}
