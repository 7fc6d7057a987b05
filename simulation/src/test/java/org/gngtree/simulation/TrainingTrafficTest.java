package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.GenerateRequest;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Counts the bytes of the samples that the workers send while they train the upper tree. */
class TrainingTrafficTest {
    private static final int ROW_COUNT = 12_000;
    private static final int DIMENSION = 512;

    @Test
    @ExpectedToFail("K772: the training of few rows with many dimensions sends several times their size")
    void trainingSendsAtMostTwiceTheInput() {
        ScriptedCluster scripted = new ScriptedCluster();
        AtomicLong sampleBytes = new AtomicLong();
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (reply && method.equals("build.sample") && !source.equals(target)) {
                    sampleBytes.addAndGet(size);
                }
            }
        });
        scripted.runUnchecked(() -> {
            GenerateRequest rows = new GenerateRequest(ROW_COUNT, "skewed", 1, DIMENSION, null);
            scripted.client.callWithRetries("generate", api -> api.generateDataset("rows", rows, "generate"));
            scripted.builds.awaitBuild(scripted.client
                    .callWithRetries(
                            "build", api -> api.submitBuild("rows", new BuildRequest(null, null, null), "build"))
                    .id());
        });

        assertThat(sampleBytes.get()).isLessThanOrEqualTo(2L * ROW_COUNT * DIMENSION * Float.BYTES);
    }
}
