package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.core.rows.RowFileFormat;
import org.junit.jupiter.api.Test;

class CatalogBackupTest {
    private final CatalogFixture fixture = new CatalogFixture();

    @Test
    void restoreQueuesARunningBuildAgainWithoutItsLayout() throws IOException {
        fixture.importFiles(false, "a.csv");
        long buildId = fixture.submitBuild();
        fixture.applyCommand(new BuildCommands.StartBuild(
                buildId, 100, 5L, RowFileFormat.WITH_IDS, FeatureLevels.INITIAL_LEVEL, null));

        Catalog restored = restoreCatalog();
        assertThat(restored.requireBuild(buildId).state()).isEqualTo(BuildState.QUEUED);
        assertThat(restored.requireBuild(buildId).contentHash()).isNull();
        assertThat(restored.findEpoch()).isEqualTo(fixture.getCatalog().findEpoch());

        fixture.applyCommand(new ShardLayout.SaveShardLayout(buildId, new ShardLayout("", List.of(), null), List.of()));
        assertThat(restoreCatalog().requireBuild(buildId).contentHash()).isNull();
        assertThat(restoreCatalog().shardLayouts()).isEmpty();
    }

    private Catalog restoreCatalog() throws IOException {
        byte[] file = CatalogBackup.encodeCatalog(fixture.getCatalog());
        return CatalogFormat.decodeValue(
                CatalogBackup.decodeBackup(new ByteArrayInputStream(file), "backup")
                        .snapshot(),
                Catalog.class);
    }
}
