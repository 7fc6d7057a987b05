package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AgeHistoryTest {
    private static final BuildRequest REQUEST = new BuildRequest(null, null, null);

    private final CatalogFixture fixture = new CatalogFixture();

    @BeforeEach
    void createDataset() {
        fixture.importFiles(false, "file");
    }

    @Test
    void keepsAKeyForSevenDaysAfterItsLastUse() {
        Command submission = BuildCommands.SubmitBuild.fromRequest("nightly", "d", REQUEST, 0);
        long buildId = fixture.applyCommand(submission);
        fixture.finishBuild(buildId, BuildState.CANCELLED);

        for (int week = 0; week < 2; week++) {
            ageHistory(AgeHistory.MAX_KEY_AGE);
            assertThat(fixture.applyCommand(submission)).isEqualTo(buildId);
        }
        ageHistory(AgeHistory.MAX_KEY_AGE + 1);

        assertThat(fixture.getCatalog().idempotentResults()).isEmpty();
        assertThat(fixture.applyCommand(submission)).isGreaterThan(buildId);
    }

    @Test
    void removesFinishedImportsButNeitherOpenOnesNorRows() {
        long openId = fixture.beginImport();
        fixture.applyCommand(new ImportCommands.AbortImport(fixture.beginImport()));

        ageHistory(AgeHistory.MAX_KEY_AGE + 1);

        assertThat(fixture.getCatalog().imports()).containsOnlyKeys(openId);
        assertThat(fixture.getCatalog().idempotentResults()).hasSize(1);
        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
        assertThat(fixture.getCatalog().blobs()).hasSize(1);
        fixture.checkSnapshot();
    }

    @Test
    void removesOnlyOldBuildsThatNothingRefersTo() {
        long retiredId = fixture.commitBuild();
        long servingId = fixture.commitBuild();
        fixture.applyCommand(new DatasetCommands.SetRetention(fixture.createKey(), "d", 1));
        long earlierRunId = runSchedule();
        fixture.finishBuild(earlierRunId, BuildState.FAILED);
        long lastRunId = runSchedule();
        fixture.finishBuild(lastRunId, BuildState.FAILED);
        long queuedId = fixture.submitBuild();
        cancelBuilds(AgeHistory.MIN_LISTED_BUILD_COUNT);

        ageHistory(AgeHistory.MAX_KEY_AGE);
        assertThat(fixture.getCatalog().builds()).containsKeys(retiredId, earlierRunId);
        ageHistory(1);

        assertThat(fixture.getCatalog().builds())
                .hasSize(AgeHistory.MIN_LISTED_BUILD_COUNT + 3)
                .containsKeys(servingId, lastRunId, queuedId);
    }

    @Test
    void keepsABuildThatWaitedForWeeksForSevenDaysAfterItFinishes() {
        long buildId = fixture.submitBuild();
        cancelBuilds(AgeHistory.MIN_LISTED_BUILD_COUNT);
        ageHistory(2 * AgeHistory.MAX_KEY_AGE);

        fixture.finishBuild(buildId, BuildState.FAILED);
        ageHistory(AgeHistory.MAX_KEY_AGE);
        assertThat(fixture.getCatalog().builds()).containsKey(buildId);
        ageHistory(1);

        assertThat(fixture.getCatalog().builds()).doesNotContainKey(buildId);
    }

    private long runSchedule() {
        var timeline = new Schedule.Timeline(0, List.of());
        fixture.applyCommand(new ScheduleCommands.SetSchedule(
                fixture.createKey(), "d", new Schedule.Definition("0 0 * * *", "UTC", REQUEST, 60), timeline));
        fixture.applyCommand(
                new ScheduleCommands.AdvanceSchedule("d", fixture.getCatalog().revision(), timeline, 0L, 0));
        return fixture.getCatalog().builds().lastKey();
    }

    private void cancelBuilds(int count) {
        for (int index = 0; index < count; index++) {
            fixture.finishBuild(fixture.submitBuild(), BuildState.CANCELLED);
        }
    }

    private void ageHistory(int hourCount) {
        for (int hour = 0; hour < hourCount; hour++) {
            fixture.applyCommand(new AgeHistory());
        }
    }
}
