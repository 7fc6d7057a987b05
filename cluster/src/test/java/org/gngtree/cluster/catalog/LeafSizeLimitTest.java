package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.gngtree.api.BuildRequest;
import org.gngtree.api.ScheduleRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The dataset has 2,048 dimensions, so 4,096 rows fill the largest leaf. */
class LeafSizeLimitTest {
    private static final String EXPECTED_MESSAGE = "leaf_size must be at most 4096 for dimension 2048, got 4097";

    private final CatalogFixture fixture = new CatalogFixture();

    @BeforeEach
    void createDataset() {
        long importId = fixture.applyCommand(
                new ImportCommands.BeginImport("import", "", "d", 2048, 100, Import.SourceFiles.NONE));
        fixture.applyCommand(new ImportCommands.CommitImport(importId, 0));
    }

    @Test
    void queuesOnlyBuildsWithinTheLimit() {
        assertThatThrownBy(() -> submitBuild(4097)).hasMessage(EXPECTED_MESSAGE);

        long buildId = submitBuild(4096);

        assertThat(fixture.getCatalog().builds()).containsOnlyKeys(buildId);
    }

    @Test
    void refusesScheduleWhoseBuildsWouldBeRefused() {
        ScheduleRequest request = new ScheduleRequest("0 * * * *", null, new BuildRequest(null, null, 4097), null);

        assertThatThrownBy(() -> fixture.setSchedule(request, 0)).hasMessage(EXPECTED_MESSAGE);
    }

    private long submitBuild(int leafSize) {
        return fixture.applyCommand(BuildCommands.SubmitBuild.fromRequest(
                fixture.createKey(), "d", new BuildRequest(null, null, leafSize), 0));
    }
}
