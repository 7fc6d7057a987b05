package org.gngtree.cluster.build.train;

import java.util.List;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.TrainingTask;
import org.gngtree.core.tree.TrainingWave;

/** The tasks from {@code firstTask} below {@code endTask} of the wave that is the shared value {@code waveName}. */
record TaskRange(BuildJob job, String waveName, int firstTask, int endTask) implements BuildJob.Request {
    private static final Codec<EncodedWave> WAVE_CODEC = Codec.createCbor(EncodedWave.class);

    static byte[] encodeWave(TrainingWave wave) {
        return WAVE_CODEC
                .encoder()
                .apply(new EncodedWave(
                        wave.getLevels().stream().map(Level::toBytes).toList(), wave.getTasks()));
    }

    /** Returns the wave, which is the same instance for all requests. The first call can block. */
    TrainingWave loadWave(Workspace workspace) {
        BuildInput input = workspace.getInput();
        return workspace.getValues().getValue(job, waveName, TrainingWave.class, bytes -> {
            EncodedWave wave = WAVE_CODEC.decoder().apply(bytes);
            return new TrainingWave(
                    input.parameters(),
                    input.dimension(),
                    input.subtreeRowLimit(),
                    wave.levels.stream().map(Level::fromBytes).toList(),
                    wave.tasks);
        });
    }

    TaskRange forwardFrom(String sender) {
        return new TaskRange(job.forwardFrom(sender), waveName, firstTask, endTask);
    }

    private record EncodedWave(List<byte[]> levels, List<TrainingTask> tasks) {}
}
