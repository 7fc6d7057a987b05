package org.gngtree.system.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gngtree.system.history.History;
import org.gngtree.system.history.HistoryWriter;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Falsifies one reply of a correct history at a time, and expects a violation of the right property. */
class HistoryCheckerTest extends FalsificationTest {
    HistoryCheckerTest() throws IOException {
        super(SampleHistory.createWithAppends());
    }

    @Test
    void passesCorrectHistoryReadFromFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history.jsonl");
        try (HistoryWriter writer = new HistoryWriter(file, sample.toHistory().header())) {
            sample.getOperations().reversed().forEach(writer);
        }
        Path listing = Files.writeString(directory.resolve("listing"), "aa  ./blobs/1-shard-0\nbb *tmp-1\n");
        listings.addAll(List.of(FileListing.read(listing), FileListing.read(listing)));
        windows.add(new AvailabilityWindow(0, Long.MAX_VALUE, Set.of(SampleHistory.ENDPOINT), false));
        Report report = checkHistory(History.read(file));
        assertThat(report.hasPassed()).as(report.formatText()).isTrue();
    }

    @Test
    void failsIfNoQuerySucceeded() throws IOException {
        findOperations(OperationType.QUERY).forEach(query -> replaceWithError(query, 503));
        Report report = checkHistory(sample.toHistory());
        assertThat(report.getViolatedProperties()).isEmpty();
        assertThat(report.getUnsupportedProperties()).contains(Property.EXACT_KNN, Property.EXACT_BOX);
        assertThat(report.hasPassed()).isFalse();
    }

    @Test
    void failsWithoutAudit() throws IOException {
        sample.getOperations().removeIf(operation -> operation.client().equals(Operation.AUDITOR));
        assertThat(checkHistory(sample.toHistory()).getUnsupportedProperties())
                .contains(Property.DURABLE_APPENDS, Property.DURABLE_BUILDS);
    }

    @ParameterizedTest
    @CsvSource({"0, EXACT_KNN", "1, EXACT_RADIUS", "2, EXACT_BOX"})
    void findsPartialAnswer(int queryIndex, Property property) throws IOException {
        ObjectNode answer = getReply(OperationType.QUERY, queryIndex);
        answer.withArray("ids").remove(0);
        if (answer.has("squared_distances")) {
            answer.withArray("squared_distances").remove(0);
        }
        assertViolated(property);
    }

    @Test
    void findsDistanceThatDiffersInLastBit() throws IOException {
        ArrayNode distances = getReply(OperationType.QUERY, 0).withArray("squared_distances");
        distances.set(9, Math.nextUp(distances.get(9).asDouble()));
        assertViolated(Property.EXACT_KNN);
    }

    @Test
    void findsTieInWrongOrder() throws IOException {
        ArrayNode ids = getReply(OperationType.QUERY, 45).withArray("ids");
        assertThat(List.of(ids.get(0).asLong(), ids.get(1).asLong())).containsExactly(0L, 550L);
        ids.set(0, 550L).set(1, 0L);
        assertViolated(Property.EXACT_KNN);
    }

    @Test
    void findsAnswerFromUncommittedVersion() throws IOException {
        getReply(OperationType.QUERY, 0).put("version", 0);
        assertViolated(Property.ATOMIC_VERSIONS);
    }

    @ParameterizedTest(name = "{1}")
    @CsvSource({"93, latest", "91, min_version", "92, version"})
    void findsAnswerFromOlderVersionWithSameRows(int queryIndex, String description) throws IOException {
        getReply(OperationType.QUERY, queryIndex).put("version", 1);
        assertViolated(Property.VERSION_ORDER);
    }

    @ParameterizedTest(name = "{2}")
    @CsvSource({"0, 0, below the build's", "44, 3, not yet committed", "93, 2, below an earlier answer of the node"})
    void findsAnswerWithWrongRevision(int queryIndex, long revision, String description) throws IOException {
        getReply(OperationType.QUERY, queryIndex).put("revision", revision);
        assertViolated(Property.REVISION_ORDER);
    }

    @Test
    void findsRevisionWithTwoRowCounts() throws IOException {
        getReply(OperationType.COMMIT_IMPORT, 0).put("revision", 1);
        assertViolated(Property.REVISION_ORDER);
    }

    @Test
    void findsProgressResetAcrossClients() throws IOException {
        getReply(OperationType.GET_BUILD, 10).put("progress", 0.49);
        assertViolated(Property.MONOTONIC_PROGRESS);
    }

    @Test
    void findsCompleteProgressBeforeCommit() throws IOException {
        getReply(OperationType.GET_BUILD, 18).put("progress", 1.0);
        assertViolated(Property.MONOTONIC_PROGRESS);
    }

    @Test
    void findsRunningBuildThatIsQueuedAgain() throws IOException {
        getReply(OperationType.GET_BUILD, 5).put("state", "queued");
        assertViolated(Property.MONOTONIC_PROGRESS);
    }

    @Test
    void acceptsLowerProgressFromOverlappingRead() throws IOException {
        Operation first = findOperations(OperationType.GET_BUILD).get(2);
        Operation slow = new Operation(
                "poller-2",
                -1,
                first.endpoint(),
                first.invokedMicros(),
                1000,
                first.request(),
                200,
                first.reply(),
                null);
        sample.getOperations().add(slow);
        assertViolated();
    }

    @Test
    void findsDigestThatDiffersFromOracle() throws IOException {
        Report report = HistoryChecker.checkHistory(sample.toHistory(), createOptions(), (_, _, _) -> "other");
        assertThat(report.getViolatedProperties()).containsExactly(Property.REPRODUCIBLE_DIGEST);
    }

    @Test
    void findsVersionWhoseDigestChanged() throws IOException {
        getReply(OperationType.GET_DATASET, 3).withObject("/versions/0").put("tree_digest", "other");
        assertViolated(Property.ATOMIC_VERSIONS);
    }

    @Test
    void findsRollbackAppliedTwice() throws IOException {
        getReply(OperationType.ROLLBACK, 1).withObject("/versions/1").put("version", 4);
        assertViolated(Property.ATOMIC_VERSIONS);
    }

    @ParameterizedTest
    @ValueSource(ints = {550, 575, 650})
    void findsLostPartialOrDuplicatedAppend(int rowCount) throws IOException {
        getReply(OperationType.GET_DATASET, 40).put("row_count", rowCount);
        assertViolated(Property.REVISION_ORDER, Property.DURABLE_APPENDS);
    }

    @Test
    void findsDroppedBuild() throws IOException {
        getReply(OperationType.LIST_BUILDS, 0).withArray("builds").remove(0);
        assertViolated(Property.DURABLE_BUILDS);
    }

    @Test
    void findsAcknowledgedBuildThatIsNotFound() throws IOException {
        replaceWithError(findOperations(OperationType.GET_BUILD).get(3), 404);
        assertViolated(Property.DURABLE_BUILDS, Property.EXPLICIT_ERRORS);
    }

    @Test
    void findsDuplicateBuildWhoseReplyWasLost() throws IOException {
        ArrayNode builds = getReply(OperationType.LIST_BUILDS, 0).withArray("builds");
        builds.add(((ObjectNode) builds.get(0).deepCopy())
                .put("id", 9)
                .put("state", "queued")
                .put("progress", 0));
        assertViolated(Property.IDEMPOTENT_RETRIES);
    }

    @Test
    void findsInvalidTree() throws IOException {
        getReply(OperationType.VERIFY, 0).put("max_leaf_size", SampleHistory.LEAF_SIZE + 1);
        assertViolated(Property.VALID_TREE);
    }

    @Test
    void findsAuditThatEndsWithoutReport() throws IOException {
        replaceWithError(findOperations(OperationType.VERIFY).getLast(), 503);
        assertViolated(Property.VALID_TREE);
    }

    @Test
    void findsReplicaThatIsNeverRepaired() throws IOException {
        getReply(OperationType.VERIFY, 0).withArray("damaged_replicas").add("1-shard-0 on worker-0");
        assertViolated(Property.VALID_TREE);
    }

    @ParameterizedTest
    @ValueSource(ints = {404, 500})
    void findsUndeservedError(int status) throws IOException {
        replaceWithError(findOperations(OperationType.QUERY).get(2), status);
        assertViolated(Property.EXPLICIT_ERRORS);
    }

    @Test
    void findsFailedQueryInsideWindowOnly() throws IOException {
        Operation query = findOperations(OperationType.QUERY).get(30);
        replaceWithError(query, 503);
        windows.add(new AvailabilityWindow(0, query.invokedMicros() - 1, Set.of(), false));
        assertViolated();
        windows.add(new AvailabilityWindow(0, query.completedMicros(), Set.of(), false));
        assertViolated(Property.AVAILABLE_QUERIES);
    }

    @Test
    void findsWindowWithoutQueries() throws IOException {
        windows.add(new AvailabilityWindow(0, 100, Set.of(), false));
        assertViolated(Property.AVAILABLE_QUERIES);
    }

    @Test
    void findsModifiedShardFile() throws IOException {
        listings.add(new FileListing("before", Map.of("1-shard-0", "aa")));
        listings.add(new FileListing("after", Map.of("1-shard-0", "bb")));
        assertViolated(Property.IMMUTABLE_FILES);
    }
}
