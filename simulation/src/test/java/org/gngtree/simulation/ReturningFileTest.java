package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.UpdateRequest;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A removed file does not undo an edit when it is imported again. */
class ReturningFileTest {
    private static final Map<String, String> PERSON = Map.of("person", "a");
    private static final Map<String, String> PERSON_AND_FINGER = Map.of("person", "a", "finger", "thumb");

    private final UpgradableCluster upgradable = new UpgradableCluster();
    private final DeletionScenario scenario = new DeletionScenario(upgradable.scripted);
    private final Client client = scenario.client;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatIsReadWithAnotherAttributeIsNoCorrectedVersion(boolean addsAttributeItself) {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON)).isTrue();
            correctPerson();
            if (!addsAttributeItself) {
                assertThat(tryImport("other", 2, PERSON_AND_FINGER)).isTrue();
            }
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 1, "removal"));

            assertThat(tryImport("copy", 1, PERSON_AND_FINGER)).isFalse();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctedVersionIsAppendedUnlessADeletionHasMissedTheFile(boolean deletesPerson) {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON)).isTrue();
            correctPerson();
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 1, "removal"));
            if (deletesPerson) {
                scenario.deletePersons("b");
            }

            assertThat(tryImport("corrected", 1, Map.of("person", "b"))).isNotEqualTo(deletesPerson);
        });
    }

    @ParameterizedTest(name = "export: {0}")
    @ValueSource(booleans = {false, true})
    void copyIsNoCorrectedVersionIfAnUpgradeOrAnExportHidesTheColumnsOfTheFile(boolean isExported) {
        if (!isExported) {
            upgradable.installLevel1();
        }
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON)).isTrue();
            correctPerson();
            assertThat(tryImport("other", 2, PERSON_AND_FINGER)).isTrue();
            if (isExported) {
                var export = scenario.exportDataset(() -> {});
                client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
                scenario.restoreDataset(DATASET, export);
            } else {
                upgradable.upgradeCluster();
            }
            long fileId = client.callWithRetries("files", api -> api.listFileIdentities(DATASET))
                    .getFirst()
                    .id();
            client.callWithRetries("remove", api -> api.removeFile(DATASET, fileId, "removal"));

            assertThat(tryImport("copy", 1, PERSON_AND_FINGER)).isFalse();
        });
    }

    @ParameterizedTest(name = "the copy has fewer columns: {0}")
    @ValueSource(booleans = {false, true})
    void onlyACopyWithTheColumnsOfTheFileIsItsCorrectedVersion(boolean hasFewerColumns) {
        scenario.scripted.runUnchecked(() -> {
            Map<String, String> original = hasFewerColumns ? PERSON_AND_FINGER : PERSON;
            assertThat(tryImport("other", 2, Map.of("person", "c", "finger", "thumb")))
                    .isTrue();
            assertThat(tryImport("original", 1, original)).isTrue();
            correctPerson();
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 2, "removal"));

            assertThat(tryImport("copy", 1, hasFewerColumns ? PERSON : PERSON_AND_FINGER))
                    .isFalse();
            Map<String, String> corrected = new TreeMap<>(original);
            corrected.put("person", "b");
            assertThat(tryImport("corrected", 1, corrected)).isTrue();
        });
    }

    /** CSV stores null for an empty string, and the spelling of its writer for a timestamp. */
    @ParameterizedTest
    @CsvSource({"a.parquet, a.csv, b.PARQUET", "a.jsonl.gz, a.csv.gz, a.2.jsonl.gz"})
    void copyInAnotherFormatIsNoCorrectedVersion(String originalName, String copyName, String correctedName) {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport(originalName, 1, Map.of("person", "a", "time", "2026-01-01T13:05:00Z")))
                    .isTrue();
            correctPerson();
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 1, "removal"));

            assertThat(tryImport(copyName, 1, Map.of("person", "a", "time", "2026-01-01 13:05:00+00:00")))
                    .isFalse();
            assertThat(tryImport(correctedName, 1, Map.of("person", "b", "time", "2026-01-01T13:05:00Z")))
                    .isTrue();
        });
    }

    @Test
    void copyWithARespelledValueIsNoCorrectedVersion() {
        copyInAnotherFormatIsNoCorrectedVersion("a.csv", "b.csv", "c.csv");
    }

    @Test
    void copyWithSomeOfTheCorrectionsIsNoCorrectedVersion() {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON_AND_FINGER)).isTrue();
            correctPerson();
            correctValues("b", Map.of("finger", "index"));
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 1, "removal"));

            assertThat(tryImport("partial", 1, Map.of("person", "b", "finger", "thumb")))
                    .isFalse();
            assertThat(tryImport("corrected", 1, Map.of("person", "b", "finger", "index")))
                    .isTrue();
        });
    }

    /** The version keeps the rows of the removed file, so that the second correction examines them. */
    @ParameterizedTest(name = "the second correction matches the file: {0}")
    @ValueSource(booleans = {false, true})
    void correctionAfterTheRemovalOutdatesTheCorrectedVersion(boolean matchesFile) {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON)).isTrue();
            assertThat(tryImport("other", 2, Map.of("person", "c"))).isTrue();
            scenario.awaitBuild(scenario.submitBuild());
            correctPerson();
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 1, "removal"));
            correctValues(matchesFile ? "b" : "c", Map.of("person", "d"));

            assertThat(tryImport("corrected", 1, Map.of("person", "b"))).isNotEqualTo(matchesFile);
        });
    }

    @ParameterizedTest(name = "a version keeps the first file: {0}, the second correction sets {1}")
    @CsvSource({"false, c", "true, c", "false, a", "true, a"})
    void secondCorrectedVersionIsAppended(boolean hasVersion, String person) {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON)).isTrue();
            if (hasVersion) {
                scenario.awaitBuild(scenario.submitBuild());
            }
            correctPerson();
            scenario.removeFile(1);
            assertThat(tryImport("first", 1, Map.of("person", "b"))).isTrue();
            correctValues("b", Map.of("person", person));
            scenario.removeFile(2);

            assertThat(tryImport("first", 1, Map.of("person", "b"))).isFalse();
            assertThat(tryImport("uncorrected", 1, Map.of("person", "d"))).isFalse();
            assertThat(tryImport(person.equals("a") ? "original" : "second", 1, Map.of("person", person)))
                    .isTrue();
        });
    }

    @Test
    void correctedFileWithoutItsColumnFileCanBeRemoved() {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON)).isTrue();
            correctPerson();
            scenario.awaitErasure();
            scenario.destroyFile(scenario.listChunks().getFirst().labelBlobName());

            assertThat(client.callWithRetries("remove", api -> api.removeFile(DATASET, 1, "removal"))
                            .rowCount())
                    .isZero();
            assertThat(tryImport("copy", 1, Map.of("person", "A"))).isFalse();
        });
    }

    @Test
    void deletionWithoutMatchesOutlastsARecovery() {
        scenario.scripted.runUnchecked(() -> {
            assertThat(tryImport("original", 1, PERSON)).isTrue();
            assertThat(tryImport("other", 2, Map.of("person", "b"))).isTrue();
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 1, "removal"));
            Runnable restoreLog = scenario.cluster.backUpLog();
            assertThat(scenario.deletePersons("a").deletedRowCount()).isZero();
            scenario.forceRecovery(restoreLog, List.of());
            scenario.recoverDeletions(true);

            assertThat(tryImport("original", 1, PERSON)).isFalse();
        });
    }

    private void correctPerson() {
        correctValues("a", Map.of("person", "b"));
    }

    private void correctValues(String person, Map<String, Object> values) {
        UpdateRequest request =
                new UpdateRequest(DeletionScenario.selectPersons(person), ColumnValues.fromMap(values), null);
        String key = scenario.createKey();
        scenario.awaitUpdate(client.callWithRetries("update", api -> api.submitUpdate(DATASET, request, key)));
    }

    /** Imports a file of one row, whose vector has only bytes of {@code vectorByte}. Returns whether the commit appends it. */
    private boolean tryImport(String name, int vectorByte, Map<String, String> values) {
        String key = scenario.createKey();
        long previousRowCount = client.tryWithRetries("status", ErrorCode.NOT_FOUND, api -> api.getDataset(DATASET))
                .map(DatasetStatus::rowCount)
                .orElse(0L);
        Map<String, List<Object>> columns = new TreeMap<>();
        values.forEach((column, value) -> columns.put(column, List.of(value)));
        List<AttributeDefinition> attributes = columns.keySet().stream()
                .map(column -> new AttributeDefinition(column, AttributeDefinition.Type.STRING))
                .toList();
        ImportRequest request = new ImportRequest(DIMENSION, 0, null, Map.of(name, "bytes of " + name), false)
                .withSchema(new DatasetSchema(DIMENSION, List.of(), null, attributes, false))
                .withFilePolicy(false, false);
        long importId = client.callWithRetries("begin", api -> api.beginImport(DATASET, request, key))
                .id();
        byte[] vector = new byte[DIMENSION * Float.BYTES];
        Arrays.fill(vector, (byte) vectorByte);
        client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, name, vector));
        client.runWithRetries("columns", api -> api.uploadColumns(importId, 0, new ChunkColumns(null, columns)));
        return client.tryWithRetries("commit", ErrorCode.CONFLICT, api -> api.commitImport(importId, 1))
                .filter(status -> status.rowCount() > previousRowCount)
                .isPresent();
    }
}
