package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.Import;
import org.junit.jupiter.api.Test;

/** The import that owns the new files of a rewrite stays open for as long as the rewrite runs. */
class SlowRewriteTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());

    /** Five workers rewrite ten chunks in two rounds, which together exceed {@link ImportRequest#IDLE_TIMEOUT}. */
    @Test
    void compactionCommitsABatchThatExceedsTheIdleTimeout() {
        scenario.runWithVersion(() -> {
            Duration callDelay = ImportRequest.IDLE_TIMEOUT.multipliedBy(2).dividedBy(3);
            scenario.cluster.getNetwork().delayCalls(_ -> true, "erasure.rewrite", callDelay);
            scenario.setRetention(1);
            scenario.deletePersons("scattered");
            scenario.buildVersion();

            scenario.awaitErasure();

            assertThat(scenario.cluster.getCommittedCatalog().imports().values())
                    .map(Import::abortReason)
                    .containsOnlyNulls();
        });
    }
}
