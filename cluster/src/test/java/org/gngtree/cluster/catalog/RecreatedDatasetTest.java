package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecreatedDatasetTest {
    private final CatalogFixture fixture = new CatalogFixture();

    @Test
    void firstBuildIdSeparatesTheBuildsOfTwoDatasetsWithOneName() {
        fixture.importFiles(false, "old");
        long oldBuildId = fixture.commitBuild();
        fixture.applyCommand(new DatasetCommands.DeleteDataset("key", "d"));
        fixture.importFiles(false, "new");
        long newBuildId = fixture.submitBuild();
        fixture.importFiles(false, "later");

        assertThat(fixture.getCatalog().describeDataset("d").firstBuildId()).isBetween(oldBuildId + 1, newBuildId);
    }
}
