package org.gngtree.cluster.build.train;

import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.build.workspace.Workspace;

/** The first worker to which this one has served a sample in a build, which normally trains the root. */
public record FirstTrainer(CompletableFuture<String> name) implements Workspace.StageState {
    public static CompletableFuture<String> getName(Workspace workspace) {
        return workspace.getStageState(FirstTrainer.class, () -> new FirstTrainer(new CompletableFuture<>())).name;
    }
}
