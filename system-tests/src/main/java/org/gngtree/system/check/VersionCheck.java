package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;

/** Works out which build each version number must stand for, and checks every report of a version against that. */
final class VersionCheck {
    private final History history;
    private final Report report;
    private final SortedMap<Long, BuildStatus> versions = new TreeMap<>();

    VersionCheck(History history, SortedMap<Long, List<BuildObservation>> builds, Report report) {
        this.history = history;
        this.report = report;
        builds.values().stream()
                .flatMap(List::stream)
                .filter(observation -> observation.status().state() == BuildState.COMMITTED)
                .forEach(this::registerCommit);
        history.findInspection(OperationType.GET_DATASET)
                .flatMap(Operation::parseDataset)
                .ifPresent(this::registerEarlierRollbacks);
        history.findCalls(OperationType.ROLLBACK)
                .forEach(call -> call.findAcknowledgement().ifPresent(this::registerRollback));
    }

    /** Returns the committed build behind each version number. */
    SortedMap<Long, BuildStatus> getVersions() {
        return versions;
    }

    void checkDatasetReplies() {
        List<RealTimeOrder.Reading> latestVersions = new ArrayList<>();
        for (Operation operation : history.operations()) {
            operation.parseDataset().ifPresent(dataset -> {
                dataset.versions().forEach(version -> checkVersion(version, operation));
                long latest = dataset.versions().isEmpty()
                        ? 0
                        : dataset.versions().getLast().version();
                latestVersions.add(new RealTimeOrder.Reading(operation, latest));
            });
        }
        RealTimeOrder.checkMonotonic(latestVersions, "the latest version", Property.ATOMIC_VERSIONS, report);
        history.findAudit(OperationType.GET_DATASET).ifPresent(audit -> {
            List<Long> retained = audit.parseReply(DatasetStatus.class).versions().stream()
                    .map(DatasetStatus.Version::version)
                    .toList();
            List<Long> newest = versions.keySet().stream()
                    .skip(Math.max(0, versions.size() - 2))
                    .toList();
            if (!retained.containsAll(newest)) {
                report.addViolation(
                        Property.ATOMIC_VERSIONS,
                        "the versions %s are retained at the end, expected %s".formatted(retained, newest));
            }
        });
    }

    void checkVerifyReplies(boolean allowDamagedFiles) {
        // Verify also lists a replica that is still being copied, so only the last audit of a version must list none.
        Map<Long, Operation> lastAudits = new HashMap<>();
        history.findOperations(OperationType.VERIFY).stream()
                .filter(operation -> operation.client().equals(Operation.AUDITOR))
                .forEach(operation -> lastAudits.put(operation.request().target(), operation));
        for (Operation operation : history.findOperations(OperationType.VERIFY)) {
            if (!operation.hasSucceeded()) {
                if (lastAudits.containsValue(operation)) {
                    report.addViolation(
                            Property.VALID_TREE, "the last audit has no report: " + operation.describeExchange());
                }
                continue;
            }
            VerifyReport result = operation.parseReply(VerifyReport.class);
            if (!result.valid() && allowDamagedFiles && !operation.client().equals(Operation.AUDITOR)) {
                continue;
            }
            report.countCase(Property.VALID_TREE);
            BuildStatus build = versions.get(operation.request().target());
            if (build == null
                    || !result.valid()
                    || !result.problems().isEmpty()
                    || (!result.hasAllReplicas() && lastAudits.containsValue(operation))
                    || result.rowCount() != build.rowCount()
                    || result.maxLeafSize() > build.leafSize()
                    || !result.treeDigest().equals(build.treeDigest())) {
                report.addViolation(
                        Property.VALID_TREE, "%s for %s %s".formatted(result, build, operation.describeExchange()));
            }
        }
    }

    private void registerCommit(BuildObservation observation) {
        BuildStatus build = observation.status();
        if (build.version() == null || build.treeDigest() == null) {
            report.addViolation(
                    Property.ATOMIC_VERSIONS, "no version or tree_digest although " + observation.describeStatus());
            return;
        }
        versions.putIfAbsent(build.version(), build);
        checkVersion(
                new DatasetStatus.Version(build.version(), build.id(), build.rowCount(), build.treeDigest()),
                observation.operation());
    }

    private void registerEarlierRollbacks(DatasetStatus dataset) {
        for (DatasetStatus.Version version : dataset.versions()) {
            versions.values().stream()
                    .filter(build -> build.id() == version.buildId())
                    .findFirst()
                    .ifPresent(build -> versions.putIfAbsent(version.version(), build));
        }
    }

    private void registerRollback(Operation acknowledgement) {
        long published = acknowledgement
                .parseReply(DatasetStatus.class)
                .versions()
                .getLast()
                .version();
        BuildStatus restored = versions.get(acknowledgement.request().target());
        if (restored == null || versions.putIfAbsent(published, restored) != null) {
            report.addViolation(
                    Property.ATOMIC_VERSIONS,
                    "the rollback published no new version " + acknowledgement.describeExchange());
        }
    }

    private void checkVersion(DatasetStatus.Version version, Operation operation) {
        report.countCase(Property.ATOMIC_VERSIONS);
        BuildStatus build = versions.get(version.version());
        if (build == null
                || build.id() != version.buildId()
                || build.rowCount() != version.rowCount()
                || !version.treeDigest().equals(build.treeDigest())) {
            report.addViolation(
                    Property.ATOMIC_VERSIONS,
                    "%s does not match the committed build %s %s"
                            .formatted(version, build, operation.describeExchange()));
        }
    }
}
