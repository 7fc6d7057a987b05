package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.cluster.query.ManualScheduler;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.tree.UpperTree;
import org.junit.jupiter.api.Test;

class ResidentManifestsTest {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final MemoryBudget memory = new MemoryBudget(scheduler, 1L << 30);
    private final long limitBytes = memory.getLimitBytes(MemoryPool.MANIFEST_CACHE);
    private final ResidentManifests manifests = new ResidentManifests(scheduler, memory);

    @Test
    void onlyTheRoutersOfLargeManifestsStayResident() {
        addManifest("first", 2 * limitBytes);
        addManifest("second", 2 * limitBytes);
        manifests.removeManifests(_ -> false);
        assertThat(manifests.findManifest("first")).isEmpty();
        assertThat(manifests.findManifest("second")).isPresent();

        scheduler.advanceTime(Duration.ofMinutes(2));
        manifests.removeManifests(_ -> false);

        assertThat(manifests.findManifest("second")).isEmpty();
        assertThat(manifests.findRouter("first")).isPresent();
        assertThat(manifests.findRouter("second")).isPresent();
    }

    @Test
    void idleManifestsWithinTheLimitStayResident() {
        addManifest("first", limitBytes / 3);
        addManifest("second", limitBytes / 3);
        scheduler.advanceTime(Duration.ofMinutes(2));

        manifests.removeManifests(_ -> false);

        assertThat(manifests.findManifest("first")).isPresent();
    }

    private void addManifest(String name, long byteCount) {
        Manifest manifest =
                Manifest.create(UpperTree.createRoot(new TreeParameters(1, 1), 1, 0, 0, 0, 1), 1, List.of());
        manifests.addManifest(name, new ManifestCache.LoadedManifest(manifest, new ShardRouter(manifest)), byteCount);
    }
}
