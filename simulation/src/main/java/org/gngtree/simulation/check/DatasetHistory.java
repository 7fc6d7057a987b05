package org.gngtree.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.DatasetAnswer;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.simulation.runtime.Trace;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of one dataset sent and were told, and the checks of that record. Changes of its files are sequential, and so
 * are rollbacks, so the rows and the meaning of each version number follow from the acknowledgements alone.
 */
public final class DatasetHistory {
    private final Trace trace;
    private final TrainingVariant trainingVariant;
    private final String name;
    private final int dimension;
    private final InputHistory input;
    private final List<Long> rollbackTargets = new ArrayList<>();
    private final SortedMap<Long, DatasetStatus.Version> reportedVersions = new TreeMap<>();
    private final List<RecordedAnswer> answers = new ArrayList<>();
    private final List<RecordedCandidates> candidateLists = new ArrayList<>();
    private final Map<Long, String> digestsByBuild = new HashMap<>();
    private final Set<Long> provisionalVersions = new TreeSet<>();

    private long acknowledgedRowCount;
    private long acknowledgedVersion;
    private long answeredRevision;
    private long acknowledgedRevision;

    public DatasetHistory(Trace trace, String name, int dimension) {
        this(trace, name, dimension, TrainingVariant.STABLE);
    }

    public DatasetHistory(Trace trace, String name, int dimension, TrainingVariant trainingVariant) {
        this.trainingVariant = trainingVariant;
        this.trace = trace;
        this.name = name;
        this.dimension = dimension;
        this.input = new InputHistory(trace, name, dimension);
    }

    public String getName() {
        return name;
    }

    public int getDimension() {
        return dimension;
    }

    public InputHistory getInput() {
        return input;
    }

    public long getAcknowledgedRowCount() {
        return acknowledgedRowCount;
    }

    /** Returns the highest version that a client has been told of, or 0. */
    public long getAcknowledgedVersion() {
        return acknowledgedVersion;
    }

    /** Returns the highest revision that an answer has named, or 0. */
    public long getAnsweredRevision() {
        return answeredRevision;
    }

    /** Returns the revision of the last acknowledged append or removal. */
    public long getAcknowledgedRevision() {
        return acknowledgedRevision;
    }

    public float[] getRow(long id) {
        return Arrays.copyOfRange(input.getValues(), (int) id * dimension, ((int) id + 1) * dimension);
    }

    /** Records the reply to the append or removal that began last. */
    public void acknowledgeChange(DatasetStatus status) {
        acknowledgedRowCount = input.getRowCount();
        acknowledgedRevision = status.revision();
        checkStatus(status, acknowledgedRowCount, 0);
    }

    public void acknowledgeRollback(long targetVersion) {
        rollbackTargets.add(targetVersion);
    }

    /** Records the versions that queries have caused. They have their own retention, and a status does not mark them. */
    public void recordProvisionalVersions(Catalog catalog) {
        Dataset dataset = catalog.datasets().get(name);
        if (dataset != null) {
            dataset.versions().stream()
                    .filter(version -> version.provisional() != null)
                    .forEach(version -> provisionalVersions.add(version.number()));
        }
    }

    void acknowledgeVersion(long version) {
        acknowledgedVersion = Math.max(acknowledgedVersion, version);
    }

    /** Checks a status against the row count and the version that were acknowledged before it was requested. */
    public void checkStatus(DatasetStatus status, long minRowCount, long minVersion) {
        input.checkRowCount(status.rowCount(), minRowCount);
        input.checkRevision(status.rowCount(), status.revision());
        long latestVersion =
                status.versions().isEmpty() ? 0 : status.versions().getLast().version();
        trace.require(
                latestVersion >= minVersion,
                "version-lost",
                () -> status + " lacks acknowledged version " + minVersion);
        checkRetention(status);
        for (DatasetStatus.Version version : status.versions()) {
            DatasetStatus.Version earlier = reportedVersions.putIfAbsent(version.version(), version);
            trace.require(
                    earlier == null || earlier.equals(version),
                    "version-changed",
                    () -> name + ": " + earlier + " became " + version);
        }
        acknowledgeVersion(latestVersion);
    }

    /** A regular version is retired by later regular versions, and a provisional one by later versions of either kind. */
    private void checkRetention(DatasetStatus status) {
        List<Long> numbers =
                status.versions().stream().map(DatasetStatus.Version::version).toList();
        long regularCount = numbers.stream()
                .filter(number -> !provisionalVersions.contains(number))
                .count();
        trace.require(
                regularCount <= status.retainedVersionCount()
                        && numbers.reversed().stream()
                                .skip(status.retainedVersionCount())
                                .noneMatch(provisionalVersions::contains),
                "retention",
                () -> status + " has more versions than it retains; provisional versions: " + provisionalVersions);
    }

    /** Records an answer, whose version must be at least {@code minVersion} unless the request names one. */
    public void recordAnswer(String source, QueryRequest request, Answer answer, long minVersion) {
        Long requestedVersion = request.version();
        trace.require(
                requestedVersion == null ? answer.version() >= minVersion : answer.version() == requestedVersion,
                "answer-version",
                () -> source + " answered with version " + answer.version() + "; requested " + requestedVersion
                        + ", minimum " + minVersion);
        answers.add(new RecordedAnswer(source, request, answer));
    }

    /** Records the reply to a request for the latest version. */
    public void recordCandidates(String source, CandidatesRequest request, CandidateList reply, long minVersion) {
        trace.require(
                reply.version() >= minVersion,
                "answer-version",
                () -> source + " answered with version " + reply.version() + ", minimum " + minVersion);
        candidateLists.add(new RecordedCandidates(source, request, reply));
    }

    /** Checks that the revision of {@code answer} is at least {@code minRevision}, and that a client has begun its change. */
    public void checkAnswerRevision(String source, DatasetAnswer answer, long minRevision) {
        long revision = Objects.requireNonNullElse(answer.revision(), -1L);
        long maxRevision =
                revision - revision % ReplicatedLog.TERMS_PER_EPOCH + input.findRevision(input.getRowCount());
        trace.require(
                minRevision <= revision && revision <= maxRevision,
                "revision",
                () -> source + " answered with revision " + revision + ", expected " + minRevision + " to "
                        + maxRevision);
        answeredRevision = Math.max(answeredRevision, revision);
    }

    /** Checks the whole record against the final status of the dataset and of its builds, once no call is pending. */
    public void checkOutcome(DatasetStatus status, List<BuildStatus> builds) {
        checkStatus(status, acknowledgedRowCount, acknowledgedVersion);
        Map<Long, BuildStatus> buildsByVersion = resolveVersions(builds);
        for (DatasetStatus.Version version : reportedVersions.values()) {
            BuildStatus build = buildsByVersion.get(version.version());
            trace.require(
                    build != null
                            && build.id() == version.buildId()
                            && build.rowCount() == version.rowCount()
                            && version.treeDigest().equals(build.treeDigest()),
                    "version-accounting",
                    () -> name + ": " + version + " should be the result of " + build);
        }
        for (RecordedAnswer recorded : answers) {
            checkAnswer(recorded, buildsByVersion.get(recorded.answer.version()));
        }
        answers.clear();
        for (RecordedCandidates recorded : candidateLists) {
            checkCandidates(recorded, buildsByVersion.get(recorded.reply.version()));
        }
        candidateLists.clear();
    }

    /** Returns the build behind each version. The versions that no build published are the rollbacks, in order. */
    private Map<Long, BuildStatus> resolveVersions(List<BuildStatus> builds) {
        Map<Long, BuildStatus> buildsByVersion = new HashMap<>();
        int committedCount = 0;
        for (BuildStatus build : builds) {
            if (build.dataset().equals(name) && build.state() == BuildState.COMMITTED) {
                checkDigest(build);
                input.checkRevision(build.rowCount(), build.revision());
                buildsByVersion.put(Objects.requireNonNull(build.version()), build);
                committedCount++;
            }
        }
        int expectedVersion = committedCount + rollbackTargets.size();
        trace.require(
                acknowledgedVersion == expectedVersion && buildsByVersion.size() == committedCount,
                "version-accounting",
                () -> name + " is at version " + acknowledgedVersion + " after " + expectedVersion
                        + " committed builds and rollbacks");
        Iterator<Long> targets = rollbackTargets.iterator();
        for (long version = 1; version <= acknowledgedVersion && targets.hasNext(); version++) {
            if (!buildsByVersion.containsKey(version)) {
                buildsByVersion.put(version, buildsByVersion.get(targets.next()));
            }
        }
        return buildsByVersion;
    }

    private void checkDigest(BuildStatus build) {
        String expectedDigest = digestsByBuild.computeIfAbsent(build.id(), _ -> computeDigest(build));
        trace.require(
                expectedDigest.equals(build.treeDigest()),
                "digest",
                () -> build + " differs from the single-process digest " + expectedDigest);
        trace.incrementCounter("digests checked");
        if (Objects.requireNonNullElse(build.rowFileRowCount(), 0L) > 0) {
            trace.incrementCounter("digests of builds from row files checked");
        }
    }

    /** Builds the tree on one thread from all rows, without upper levels, chunks or shards. */
    private String computeDigest(BuildStatus build) {
        TreeParameters parameters = new TreeParameters(build.seed(), build.leafSize(), trainingVariant);
        long[] ids = input.listIds(input.listFiles(build.rowCount()), null);
        NodeSpec root = NodeSpec.createRoot(parameters, ids.length, ids[0], ids[ids.length - 1]);
        RowBlock rows = new RowBlock(dimension, ids.length);
        Arrays.stream(ids).forEach(id -> rows.addRow(id, input.getValues(), (int) id * dimension));
        return HexFormat.of()
                .formatHex(SubtreeBuilder.build(parameters, root, rows).root().hash());
    }

    /** Returns the files whose rows {@code answer} must cover. {@code build} is that of its version, if there is one. */
    private List<ImportedFile> listSearchedFiles(
            String source, DatasetAnswer answer, @Nullable Boolean includeUnindexed, @Nullable BuildStatus build) {
        boolean includesUnindexed = Boolean.TRUE.equals(includeUnindexed);
        trace.require(
                build != null || (includesUnindexed && answer.version() == 0),
                "answer-version",
                () -> source + " named the unknown version " + answer.version());
        long rowCount = build == null ? 0 : build.rowCount();
        checkAnswerRevision(source, answer, input.findRevision(rowCount));
        List<ImportedFile> files = includesUnindexed
                ? input.listFilesWithUnindexed(rowCount, Objects.requireNonNull(answer.revision()))
                : input.listFiles(rowCount);
        if (files.size() > input.listFiles(rowCount).size()) {
            trace.incrementCounter("answers with unindexed rows checked");
        }
        return files;
    }

    private void checkAnswer(RecordedAnswer recorded, @Nullable BuildStatus build) {
        List<ImportedFile> files =
                listSearchedFiles(recorded.source, recorded.answer, recorded.request.includeUnindexed(), build);
        List<ReferenceScan.Hit> expected = ReferenceScan.scanRows(
                input.getValues(), dimension, input.listIds(files, recorded.request.filter()), recorded.request);
        List<ReferenceScan.Hit> actual = ReferenceScan.toHits(recorded.answer);
        trace.require(
                expected.equals(actual),
                "answer",
                () -> recorded.source + " returned " + actual.size() + " hits from version " + recorded.answer.version()
                        + " that differ from the " + expected.size() + " of a scan");
        trace.incrementCounter("answers checked");
        if (recorded.request.filter() != null && !expected.isEmpty()) {
            trace.incrementCounter("filtered answers checked");
        }
        List<String> expectedLabels = input.listLabels(files, recorded.answer.ids());
        trace.require(
                Objects.equals(expectedLabels, recorded.answer.labels()),
                "labels",
                () -> recorded.source + " returned the labels " + recorded.answer.labels() + ", expected "
                        + expectedLabels);
        if (expectedLabels != null) {
            trace.incrementCounter("labelled answers checked");
        }
    }

    private void checkCandidates(RecordedCandidates recorded, @Nullable BuildStatus build) {
        List<ImportedFile> files =
                listSearchedFiles(recorded.source, recorded.reply, recorded.request.includeUnindexed(), build);
        String expected = ApiJson.MAPPER.writeValueAsString(ReferenceVotes.rankGroups(input, files, recorded.request));
        String actual = ApiJson.MAPPER.writeValueAsString(recorded.reply.candidates());
        trace.require(
                expected.equals(actual),
                "candidates",
                () -> "%s returned %.300s, expected %.300s".formatted(recorded.source, actual, expected));
        if (!recorded.reply.candidates().isEmpty()) {
            trace.incrementCounter("candidate lists checked");
        }
    }

    private record RecordedCandidates(String source, CandidatesRequest request, CandidateList reply) {}

    private record RecordedAnswer(String source, QueryRequest request, Answer answer) {}
}
