package org.gngtree.system.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Set;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.RowBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Falsifies a history of the extended workload. File 2, with the ids 400 to 499, is removed between its two builds. */
class ExtendedCheckTest extends FalsificationTest {
    ExtendedCheckTest() throws IOException {
        super(SampleHistory.createExtended());
    }

    @Test
    void passesCorrectHistory() throws IOException {
        Report report = checkHistory(sample.toHistory());
        assertThat(report.hasPassed()).as(report.formatText()).isTrue();
    }

    @Test
    void failsWithoutCasesOfExtendedProperties() throws IOException {
        History history = new History(
                sample.toHistory().header(), SampleHistory.createWithAppends().getOperations());
        assertThat(checkHistory(history).getUnsupportedProperties())
                .containsExactlyInAnyOrderElementsOf(Property.EXTENDED_PROPERTIES);
    }

    @Test
    void findsWrongLabel() throws IOException {
        getReply(OperationType.QUERY, 0).withArray("labels").set(0, "other");
        assertViolated(Property.EXACT_LABELS);
    }

    @Test
    void findsCandidateWithoutVotes() throws IOException {
        getReply(OperationType.CANDIDATES, 0)
                .withArray("candidates")
                .addObject()
                .put("value", "other")
                .put("score", 1);
        assertViolated(Property.EXACT_CANDIDATES);
    }

    @Test
    void findsAnswerForTheAdjacentKey() throws IOException {
        ((ObjectNode) findOperations(OperationType.QUERY)
                        .reversed()
                        .get(1)
                        .request()
                        .body())
                .withObject("/filter/key")
                .put("eq", RowBatch.MIN_KEY);
        assertViolated(Property.EXACT_FILTERS, Property.EXACT_KNN);
    }

    @ParameterizedTest
    @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
    void allowsMissingLeaderOnlyForUnindexedRowsDuringCoordinatorFault(
            boolean includesUnindexed, boolean allowLeaderLoss, boolean isViolated) throws IOException {
        Operation query = findOperations(OperationType.QUERY).stream()
                .filter(candidate -> candidate.includesUnindexed() == includesUnindexed)
                .findFirst()
                .orElseThrow();
        replaceWithError(query, 503, "include_unindexed needs the leader's catalog");
        windows.add(new AvailabilityWindow(0, Long.MAX_VALUE, Set.of(), allowLeaderLoss));

        assertThat(checkHistory(sample.toHistory()).getViolatedProperties().contains(Property.AVAILABLE_QUERIES))
                .isEqualTo(isViolated);
    }

    @Test
    void findsUnindexedAnswerWithoutTheLastImport() throws IOException {
        ObjectNode reply =
                (ObjectNode) findOperations(OperationType.QUERY).getLast().reply();
        reply.put("revision", reply.get("revision").asLong() - 1);
        assertViolated(Property.UNINDEXED_ROWS, Property.EXACT_KNN);
    }

    @Test
    void findsMissingLabels() throws IOException {
        getReply(OperationType.QUERY, 0).remove("labels");
        assertViolated(Property.EXACT_LABELS);
    }

    @Test
    void findsRemovedRowsInLaterVersion() throws IOException {
        getReply(OperationType.QUERY, 46)
                .setAll(getReply(OperationType.QUERY, 1).deepCopy().put("version", 2));
        assertViolated(Property.REVISION_ORDER, Property.EXACT_RADIUS);
    }

    @Test
    void findsBuildThatIgnoresRemoval() throws IOException {
        getReply(OperationType.SUBMIT_BUILD, 2).put("row_count", 750);
        assertThat(checkHistory(sample.toHistory()).getViolatedProperties()).contains(Property.DURABLE_APPENDS);
    }

    @Test
    void findsFileWhoseIdsShiftedAfterRemoval() throws IOException {
        getReply(OperationType.LIST_FILES, 0).withObject("/files/1").put("first_id", 400);
        assertViolated(Property.REMOVED_FILES);
    }

    @Test
    void findsBatchFromTwoVersions() throws IOException {
        getReply(OperationType.QUERY_BATCH, 0).withObject("/answers/1").put("version", 1);
        assertViolated(Property.EXACT_BATCHES);
    }

    @Test
    void findsBatchWithMissingAnswer() throws IOException {
        getReply(OperationType.QUERY_BATCH, 0).withArray("answers").remove(1);
        assertViolated(Property.EXACT_BATCHES);
    }

    @Test
    void findsPageThatRepeatsAfterId() throws IOException {
        getReply(OperationType.QUERY_BATCH, 0).withArray("/answers/0/ids").set(0, 0L);
        assertViolated(Property.EXACT_PAGES, Property.EXACT_RADIUS);
    }

    @Test
    void findsRowWithOtherValues() throws IOException {
        getReply(OperationType.GET_ROW, 3).withArray("vector").set(4, 0.5);
        assertViolated(Property.EXACT_ROWS);
    }

    @ParameterizedTest(name = "{1}")
    @CsvSource({"0, in the dataset", "17, only in a retained version"})
    void findsMissingRow(int readIndex, String description) throws IOException {
        replaceWithError(findOperations(OperationType.GET_ROW).get(readIndex), 404);
        assertViolated(Property.EXACT_ROWS);
    }

    @Test
    void findsSecondBuildForOneDueTime() throws IOException {
        ArrayNode builds = getReply(OperationType.LIST_BUILDS, 0).withArray("builds");
        builds.add(((ObjectNode) builds.get(2).deepCopy()).put("id", 200));
        assertViolated(Property.SCHEDULED_BUILDS);
    }

    @Test
    void findsDroppedScheduledBuild() throws IOException {
        getReply(OperationType.LIST_BUILDS, 0).withArray("builds").remove(2);
        assertViolated(Property.SCHEDULED_BUILDS);
    }

    @Test
    void findsDueTimeThatPassesWithoutBuild() throws IOException {
        getReply(OperationType.GET_SCHEDULE, 5).put("next_due_time", "1970-01-01T00:05:00Z");
        assertViolated(Property.SCHEDULED_BUILDS);
    }

    @Test
    void findsLostSchedule() throws IOException {
        replaceWithError(findOperations(OperationType.GET_SCHEDULE).get(1), 404);
        assertViolated(Property.SCHEDULED_BUILDS);
    }

    @Test
    void findsScheduleThatReturnsAfterDeletion() throws IOException {
        Operation read = findOperations(OperationType.GET_SCHEDULE).getLast();
        sample.getOperations()
                .add(new Operation(
                        read.client(), -1, read.endpoint(), 100_000, 100_001, read.request(), 200, read.reply(), null));
        assertViolated(Property.SCHEDULED_BUILDS);
    }
}
