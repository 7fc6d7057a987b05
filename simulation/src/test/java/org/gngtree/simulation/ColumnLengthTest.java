package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All imports of a dataset divide its dimension among the same list columns in the same way. */
class ColumnLengthTest {
    private final UpgradableCluster upgradable = new UpgradableCluster();
    private final Client client = upgradable.scripted.client;
    private int importCount;

    @Test
    void lengthsAreRecordedFromTheFirstImportAtFeatureLevel2() {
        upgradable.installLevel1();
        upgradable.scripted.runUnchecked(() -> {
            assertThat(tryImport(2, 1)).isTrue();
            upgradable.upgradeCluster();
            assertThat(tryImport(2, 2)).isFalse();
            assertThat(tryImport(3)).isFalse();
            assertThat(tryImport(2, 1)).isTrue();

            assertThat(tryImport(1, 2)).isFalse();
        });
    }

    @Test
    @ExpectedToFail("K838: at feature level 1, the schema has no column lengths")
    void otherLengthsAreRefusedAtFeatureLevel1() {
        upgradable.installLevel1();
        upgradable.scripted.runUnchecked(() -> {
            assertThat(tryImport(2, 1)).isTrue();
            assertThat(tryImport(1, 2)).isFalse();
        });
    }

    private boolean tryImport(Integer... lengths) {
        String key = "import-" + importCount++;
        ImportRequest request = new ImportRequest(3, 1)
                .withSchema(new DatasetSchema(3, List.of("a", "b"), null, List.of(), false, List.of(lengths)));
        var session = client.tryWithRetries(
                "begin", ErrorCode.INVALID_REQUEST, api -> api.beginImport("lists", request, key));
        if (session.isPresent()) {
            long importId = session.get().id();
            client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, null, new byte[3 * Float.BYTES]));
            client.callWithRetries("commit", api -> api.commitImport(importId, 1));
        }
        return session.isPresent();
    }
}
