package org.gngtree.system.check;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.History;
import org.gngtree.system.history.Operation;

/** Checks a history against every {@link Property}. */
public final class HistoryChecker {
    private static final Pattern VERSION_FILE = Pattern.compile("(\\d{1,18})-(index|rows|shard|manifest)-.*");

    private HistoryChecker() {}

    public static Report checkHistory(History history, CheckOptions options, DigestOracle oracle) throws IOException {
        Report report = new Report();
        report.addNote(summarizeOperations(history));
        report.addNote("successes by request: "
                + history.operations().stream()
                        .filter(Operation::hasSucceeded)
                        .collect(Collectors.groupingBy(
                                operation -> operation.request().type(), TreeMap::new, Collectors.counting())));

        EarlierBuilds earlierBuilds = EarlierBuilds.read(history);
        boolean isRebuild = history.header().existingRows() != null;
        if (isRebuild) {
            report.addNote("one rebuild of an existing dataset; the digest's reference is the earlier build");
            report.skipProperty(Property.DURABLE_APPENDS);
            report.expectSingleCase(Property.REPRODUCIBLE_DIGEST, Property.DURABLE_BUILDS, Property.IDEMPOTENT_RETRIES);
        }

        if (!history.header().extended()) {
            Property.EXTENDED_PROPERTIES.forEach(report::skipProperty);
        }

        DatasetTimeline timeline = new DatasetTimeline(history);
        new AppendCheck(history, timeline, report).checkRowCounts();

        SortedMap<Long, List<BuildObservation>> builds = BuildObservation.groupByBuild(history);
        builds.values().forEach(observations -> ProgressCheck.checkBuild(observations, report));
        SubmissionCheck submissions = new SubmissionCheck(history, builds, report);
        submissions.checkRetries(earlierBuilds);
        submissions.checkAcknowledgedBuilds(options.allowFailedBuilds());

        VersionCheck versions = new VersionCheck(history, builds, report);
        versions.checkDatasetReplies();
        versions.checkVerifyReplies(options.allowDamagedFiles());
        SortedMap<Long, BuildStatus> committedBuilds = new TreeMap<>();
        versions.getVersions().values().forEach(build -> committedBuilds.put(build.id(), build));

        ErrorCheck errors = new ErrorCheck(history, versions.getVersions(), report);
        errors.checkErrors();
        if (options.windows().isEmpty()) {
            report.skipProperty(Property.AVAILABLE_QUERIES);
        }
        options.windows().forEach(window -> AvailabilityCheck.checkWindow(history, window, errors, report));

        FileCheck files = new FileCheck(history, timeline, errors, report);
        files.checkFileLists();
        files.checkRowReads(builds);
        files.countBuildsAfterRemovals(committedBuilds.values());
        new ScheduleCheck(history, report).checkSchedule(oracle);
        DeletionCheck deletions = new DeletionCheck(history, report);
        deletions.checkDeletions(oracle);
        new ExportCheck(history, deletions, report).checkExports(oracle);

        checkFiles(options.listings(), committedBuilds.keySet(), report);
        RevisionCheck revisions = new RevisionCheck(history, report);
        revisions.checkRevisions(versions.getVersions());
        new AnswerCheck(versions.getVersions(), revisions.getRowCountsByRevision(), timeline, report)
                .checkAnswers(history);
        for (BuildStatus build : committedBuilds.values()) {
            if (!earlierBuilds.containsBuild(build.id())) {
                checkDigest(build, timeline, isRebuild ? earlierBuilds::findDigest : oracle, report);
            }
        }
        return report;
    }

    private static void checkDigest(BuildStatus build, DatasetTimeline timeline, DigestOracle oracle, Report report)
            throws IOException {
        report.countCase(Property.REPRODUCIBLE_DIGEST);
        Optional<DatasetRows> input = timeline.findState(build.rowCount());
        String expected = input.isPresent()
                ? oracle.computeDigest(input.get(), build.seed(), build.leafSize())
                : "none, because the dataset never had row_count " + build.rowCount();
        if (!expected.equals(build.treeDigest())) {
            report.addViolation(
                    Property.REPRODUCIBLE_DIGEST,
                    "build %d has tree_digest %s, expected %s".formatted(build.id(), build.treeDigest(), expected));
        }
    }

    private static void checkFiles(List<FileListing> listings, Set<Long> committedBuildIds, Report report) {
        if (listings.isEmpty()) {
            report.skipProperty(Property.IMMUTABLE_FILES);
        }
        Map<String, FileListing> firstListings = new HashMap<>();
        for (FileListing listing : listings) {
            listing.hashes().forEach((name, hash) -> {
                Matcher matcher = VERSION_FILE.matcher(name);
                if (!matcher.matches() || !committedBuildIds.contains(Long.valueOf(matcher.group(1)))) {
                    return;
                }
                FileListing first = firstListings.putIfAbsent(name, listing);
                if (first != null) {
                    report.countCase(Property.IMMUTABLE_FILES);
                    if (!hash.equals(first.hashes().get(name))) {
                        report.addViolation(
                                Property.IMMUTABLE_FILES,
                                "%s differs between %s and %s".formatted(name, first.source(), listing.source()));
                    }
                }
            });
        }
    }

    private static String summarizeOperations(History history) {
        List<Operation> operations = history.operations();
        return "%d operations by %d clients; count by HTTP status (0 is no reply): %s"
                .formatted(
                        operations.size(),
                        operations.stream().map(Operation::client).distinct().count(),
                        operations.stream()
                                .collect(
                                        Collectors.groupingBy(Operation::status, TreeMap::new, Collectors.counting())));
    }
}
