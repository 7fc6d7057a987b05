package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.QueryRequest;

/** Writes query files for rows of the {@code uniform} distribution with {@link #DIMENSION} columns. */
final class QueryFiles {
    static final int DIMENSION = 4;
    static final String KNN_QUERY = "{\"type\": \"knn\", \"vector\": [0, 0.5, 0, 1e-1], \"k\": 3}";

    private QueryFiles() {}

    /** Writes 30 queries of all types, each with hits among a few thousand rows. */
    static Path writeMixedQueries(Path directory) throws IOException {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            float offset = index / 20f;
            float[] vector = {offset, -offset, 0, 0};
            Stream.of(
                            QueryRequest.createKnn(vector, 1000 - 100 * index),
                            QueryRequest.createRadius(vector, 0.5),
                            QueryRequest.createBox(vector, new float[] {1, 1, 0.5f, 0.5f}))
                    .map(ApiJson.MAPPER::writeValueAsString)
                    .forEach(lines::add);
        }
        return Files.write(directory.resolve("queries.jsonl"), lines);
    }
}
