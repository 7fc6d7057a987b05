package org.gngtree.system.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.gngtree.system.history.OperationType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Falsifies the history of one rebuild of an existing dataset. */
class RebuildCheckTest extends FalsificationTest {
    RebuildCheckTest() throws IOException {
        super(SampleHistory.createWithRebuild());
    }

    @Test
    void passesCorrectHistoryWithoutLocalBuild() throws IOException {
        Report report = HistoryChecker.checkHistory(sample.toHistory(), createOptions(), (_, _, _) -> "unused");
        assertThat(report.hasPassed()).as(report.formatText()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tree_digest", "seed", "leaf_size"})
    void findsRebuildWithoutEqualEarlierBuild(String field) throws IOException {
        getReply(OperationType.LIST_BUILDS, 0).withObject("/builds/0").put(field, "17");
        assertThat(checkHistory(sample.toHistory()).getViolatedProperties()).contains(Property.REPRODUCIBLE_DIGEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 45})
    void findsWrongNeighbourInEitherVersion(int queryIndex) throws IOException {
        getReply(OperationType.QUERY, queryIndex).withArray("ids").set(9, 400L);
        assertViolated(Property.EXACT_KNN);
    }

    @Test
    void findsSecondBuildFromOneSubmission() throws IOException {
        ArrayNode builds = getReply(OperationType.LIST_BUILDS, 1).withArray("builds");
        builds.add(((ObjectNode) builds.get(1).deepCopy())
                .put("id", 9)
                .put("state", "queued")
                .put("progress", 0));
        assertViolated(Property.IDEMPOTENT_RETRIES);
    }

    @Test
    void findsChangedRowCount() throws IOException {
        getReply(OperationType.GET_DATASET, 3).put("row_count", 0);
        assertViolated(Property.REVISION_ORDER, Property.DURABLE_APPENDS);
    }

    @Test
    void findsEarlierVersionThatStopsAnswering() throws IOException {
        replaceWithError(findOperations(OperationType.QUERY).get(2), 404);
        assertViolated(Property.EXPLICIT_ERRORS);
    }

    @Test
    void failsWithoutVerification() throws IOException {
        sample.getOperations().removeIf(operation -> operation.hasType(OperationType.VERIFY));
        assertThat(checkHistory(sample.toHistory()).getUnsupportedProperties()).contains(Property.VALID_TREE);
    }
}
