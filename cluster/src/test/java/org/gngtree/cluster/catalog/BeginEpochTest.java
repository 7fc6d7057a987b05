package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gngtree.cluster.config.FeatureLevels;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The row ids after a recovery, in ranges of 10^11. An export can bring a dataset of any range into a cluster. */
class BeginEpochTest {
    private static final long RANGE_ID_COUNT = 100_000_000_000L;

    @ParameterizedTest(name = "level {0}, epoch {1} to {2}: range {3} becomes {4}")
    @CsvSource({
        "2, 0, 1, 0, 1",
        "2, 3, 4, 0, 4",
        "2, 0, 1, 1, 2",
        // Two restores of one backup.
        "2, 2, 3, 5, 6",
        "2, 2, 4, 5, 7",
        // The result of release 0.5.0.
        "1, 0, 1, 1, 1"
    })
    void eachEpochGivesADatasetANewRange(int level, long oldEpoch, long newEpoch, long oldRange, long expectedRange) {
        assertThat(computeNextRowId(level, oldEpoch, newEpoch, oldRange))
                .isEqualTo(expectedRange * RANGE_ID_COUNT + (level < FeatureLevels.LEVEL_2 ? 10 : 0));
    }

    @Test
    @ExpectedToFail("K724: at feature level 1, a dataset in the range of the new epoch reuses its lost row ids")
    void datasetFromAnExportGetsANewRangeAtFeatureLevel1() {
        assertThat(computeNextRowId(1, 0, 1, 1)).isGreaterThanOrEqualTo(2 * RANGE_ID_COUNT);
    }

    /** Returns the next row id, after the recovery, of a dataset that has used 10 ids of {@code oldRange}. */
    private static long computeNextRowId(int level, long oldEpoch, long newEpoch, long oldRange) {
        CatalogEditor editor = new CatalogEditor(Catalog.EMPTY, 1, true);
        editor.setFeatureLevel(level);
        editor.setEpochStart(new BeginEpoch(oldEpoch, List.of(), null));
        Dataset dataset = editor.createDataset("d", 4);
        editor.putDataset(dataset.withInput(dataset.input().skipIds(oldRange * RANGE_ID_COUNT + 10, 0)));
        CatalogEditor recovery = new CatalogEditor(editor.toCatalog(0, 1), 1, true);

        new BeginEpoch(newEpoch, List.of(), null).applyTo(recovery);

        return recovery.requireChangedDataset("d").input().nextRowId();
    }
}
