package org.gngtree.examples;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.DatasetImport;
import org.gngtree.client.GngTreeClient;

/**
 * Imports random rows into a new dataset, builds its index, searches it and deletes it. The cluster is named by
 * GNGTREE_ENDPOINT and, if it is secure, GNGTREE_TOKEN and GNGTREE_CA_CERTIFICATE.
 */
public final class SearchExample {
    private static final int ROW_COUNT = 10_000;
    private static final int DIMENSION = 64;

    private SearchExample() {}

    public static void main(String[] arguments) throws InterruptedException {
        float[] values = new float[ROW_COUNT * DIMENSION];
        Random random = new Random(1);
        for (int index = 0; index < values.length; index++) {
            values[index] = random.nextFloat();
        }
        String dataset = "java-example-" + System.currentTimeMillis();

        try (GngTreeClient client = new GngTreeClient(readOptions())) {
            try (DatasetImport rows = DatasetImport.begin(client, dataset, new ImportRequest(DIMENSION, ROW_COUNT))) {
                rows.addRows(values, ROW_COUNT);
                rows.commitRows();
            }

            BuildStatus build = client.submitBuild(dataset, new BuildRequest(null, null, null), null);
            while (build.state() == BuildState.QUEUED || build.state() == BuildState.RUNNING) {
                Thread.sleep(250);
                build = client.getBuild(build.id());
            }
            if (build.state() != BuildState.COMMITTED) {
                throw new IllegalStateException("the build did not commit: " + build);
            }

            float[] probe = Arrays.copyOfRange(values, 42 * DIMENSION, 43 * DIMENSION);
            Answer answer =
                    client.runQuery(dataset, QueryRequest.createKnn(probe, 3).withMinVersion(build.version()));
            System.out.println("nearest rows: " + Arrays.toString(answer.ids()));
            System.out.println("squared distances: " + Arrays.toString(answer.squaredDistances()));

            client.deleteDataset(dataset, null);
        }
    }

    private static ClientOptions readOptions() {
        String endpoints = Objects.requireNonNull(System.getenv("GNGTREE_ENDPOINT"), "GNGTREE_ENDPOINT is not set");
        String caCertificate = System.getenv("GNGTREE_CA_CERTIFICATE");
        return ClientOptions.create(List.of(endpoints.split(",")))
                .withToken(System.getenv("GNGTREE_TOKEN"))
                .withCaCertificate(caCertificate == null ? null : Path.of(caCertificate));
    }
}
