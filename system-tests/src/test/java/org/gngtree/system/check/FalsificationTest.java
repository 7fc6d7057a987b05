package org.gngtree.system.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gngtree.api.Problem;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The steps of a test that falsifies a correct history. */
abstract class FalsificationTest {
    final SampleHistory sample;
    final List<AvailabilityWindow> windows = new ArrayList<>();
    final List<FileListing> listings = new ArrayList<>();

    FalsificationTest(SampleHistory sample) {
        this.sample = sample;
    }

    void assertViolated(Property... properties) throws IOException {
        Report report = checkHistory(sample.toHistory());
        assertThat(report.getViolatedProperties()).as(report.formatText()).containsExactlyInAnyOrder(properties);
    }

    Report checkHistory(History history) throws IOException {
        return HistoryChecker.checkHistory(history, createOptions(), SampleHistory::computeDigest);
    }

    CheckOptions createOptions() {
        return new CheckOptions(windows, listings, false, false);
    }

    List<Operation> findOperations(OperationType type) {
        return sample.toHistory().findOperations(type);
    }

    ObjectNode getReply(OperationType type, int index) {
        return (ObjectNode) findOperations(type).get(index).reply();
    }

    void replaceWithError(Operation old, int status) {
        replaceWithError(old, status, "detail");
    }

    void replaceWithError(Operation old, int status, String detail) {
        JsonNode problem = Operation.MAPPER.valueToTree(new Problem("about:blank", "title", status, detail, "code"));
        Operation error = new Operation(
                old.client(),
                old.callId(),
                old.endpoint(),
                old.invokedMicros(),
                old.completedMicros(),
                old.request(),
                status,
                problem,
                null);
        Collections.replaceAll(sample.getOperations(), old, error);
    }
}
