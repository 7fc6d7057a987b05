package org.gngtree.client;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.DatasetAnswer;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.api.TreeNodeStatus;
import org.jspecify.annotations.Nullable;

/** Makes the calls that send a dataset's known generation and revision, or whose replies update them. Thread-safe. */
final class DatasetCaller {
    private static final String GENERATION_PARAMETER = "known_generation";

    private final FailoverCaller caller;
    private final KnownGenerations generations;
    private final KnownRevisions revisions;
    private final KnownVersions versions;

    /** The fields of a request that select a state of its dataset. */
    private record Scope(
            @Nullable Long version,
            @Nullable Long minVersion,
            @Nullable Long generation,
            KnownRevisions.Bound bound) {}

    private record DatasetList(List<DatasetStatus> datasets) {}

    private record AnswerList(List<Answer> answers) {}

    DatasetCaller(
            FailoverCaller caller, KnownGenerations generations, KnownRevisions revisions, KnownVersions versions) {
        this.versions = versions;
        this.caller = caller;
        this.generations = generations;
        this.revisions = revisions;
    }

    DatasetCaller withCaller(FailoverCaller newCaller) {
        return new DatasetCaller(newCaller, generations, revisions, versions);
    }

    List<DatasetStatus> fetchStatuses(ApiCall call) {
        KnownGenerations.Snapshot snapshot = generations.takeSnapshot();
        List<DatasetStatus> statuses =
                Responses.parseBody(caller.executeCall(call), DatasetList.class).datasets();
        statuses.forEach(status -> recordStatus(snapshot, status));
        return statuses;
    }

    DatasetStatus fetchStatus(ApiCall call) {
        KnownGenerations.Snapshot snapshot = generations.takeSnapshot();
        DatasetStatus status = Responses.parseBody(caller.executeCall(call), DatasetStatus.class);
        recordStatus(snapshot, status);
        return status;
    }

    private void recordStatus(KnownGenerations.Snapshot snapshot, DatasetStatus status) {
        snapshot.recordReply(status.name(), status.generation());
        status.versions().forEach(version -> versions.recordPublication(status.name(), version.version()));
    }

    BuildStatus fetchBuild(ApiCall call) {
        BuildStatus build = Responses.parseBody(caller.executeCall(call), BuildStatus.class);
        recordBuild(build);
        return build;
    }

    void recordBuild(BuildStatus build) {
        if (build.version() != null) {
            versions.recordPublication(build.dataset(), build.version());
        }
    }

    void deleteDataset(String dataset, ApiCall call) {
        caller.executeCall(call);
        generations.recordDeletion(dataset);
    }

    Answer fetchAnswer(String dataset, ApiCall call, QueryRequest request) {
        Scope scope = new Scope(
                request.version(),
                request.minVersion(),
                request.knownGeneration(),
                new KnownRevisions.Bound(request.minRevision(), request.knownClusterId()));
        return runQuery(
                        dataset,
                        scope,
                        sent -> call.withJson(request.withMinVersion(sent.minVersion)
                                .withKnownGeneration(sent.generation)
                                .withMinRevision(sent.bound.revision(), sent.bound.clusterId())),
                        response -> List.of(Responses.parseBody(response, Answer.class)))
                .get(0);
    }

    List<Answer> fetchAnswers(String dataset, ApiCall call, QueryBatchRequest request) {
        Scope scope = new Scope(
                request.version(),
                request.minVersion(),
                request.knownGeneration(),
                new KnownRevisions.Bound(request.minRevision(), request.knownClusterId()));
        return runQuery(
                dataset,
                scope,
                sent -> call.withJson(request.withMinVersion(sent.minVersion)
                        .withKnownGeneration(sent.generation)
                        .withMinRevision(sent.bound.revision(), sent.bound.clusterId())),
                response -> Responses.parseBody(response, AnswerList.class).answers());
    }

    CandidateList fetchCandidates(String dataset, ApiCall call, CandidatesRequest request) {
        Scope scope = new Scope(
                request.version(),
                request.minVersion(),
                request.knownGeneration(),
                new KnownRevisions.Bound(request.minRevision(), request.knownClusterId()));
        return runQuery(
                        dataset,
                        scope,
                        sent -> call.withVectors(
                                request.toBuilder()
                                        .setVectors(null)
                                        .setMinVersion(sent.minVersion)
                                        .setKnownGeneration(sent.generation)
                                        .setMinRevision(sent.bound.revision())
                                        .setKnownClusterId(sent.bound.clusterId())
                                        .build(),
                                request.vectors()),
                        response -> List.of(Responses.parseBody(response, CandidateList.class)))
                .get(0);
    }

    /** Raises the fields of {@code requested} so that the answers precede none that this client has seen. */
    private <T extends DatasetAnswer> List<T> runQuery(
            String dataset,
            Scope requested,
            Function<Scope, ApiCall> callFactory,
            Function<HttpResponse<byte[]>, List<T>> parser) {
        return versions.fetchAnswers(
                dataset,
                requested.version,
                requested.minVersion,
                (minVersion, isLinearizable) -> revisions.fetchAnswers(dataset, requested.bound, bound -> {
                    KnownGenerations.Snapshot snapshot = generations.takeSnapshot();
                    Scope sent = new Scope(
                            requested.version,
                            minVersion,
                            snapshot.resolveGeneration(
                                    dataset,
                                    isLinearizable
                                            ? Long.valueOf(KnownGenerations.LINEARIZABLE_GENERATION)
                                            : requested.generation),
                            bound);
                    List<T> answers = parser.apply(caller.executeQuery(callFactory.apply(sent)));
                    snapshot.recordReply(dataset, answers.get(0).generation());
                    return answers;
                }));
    }

    StoredRow fetchRow(String dataset, ApiCall call, @Nullable Long knownGeneration, KnownRevisions.Bound requested) {
        return revisions.fetchReply(
                dataset,
                requested,
                bound -> readDataset(
                        dataset,
                        knownGeneration,
                        known -> call.withParameter(GENERATION_PARAMETER, known)
                                .withParameter("min_revision", bound.revision())
                                .withParameter("known_cluster_id", bound.clusterId()),
                        StoredRow.class,
                        StoredRow::generation),
                row -> new KnownRevisions.Bound(row.revision(), row.clusterId()));
    }

    TreeNodeStatus fetchTreeNode(String dataset, ApiCall call, @Nullable Long knownGeneration) {
        return readDataset(
                dataset,
                knownGeneration,
                known -> call.withParameter(GENERATION_PARAMETER, known),
                TreeNodeStatus.class,
                reply -> null);
    }

    private <T> T readDataset(
            String dataset,
            @Nullable Long knownGeneration,
            Function<@Nullable Long, ApiCall> callFactory,
            Class<T> replyType,
            Function<T, @Nullable Long> generationFunction) {
        KnownGenerations.Snapshot snapshot = generations.takeSnapshot();
        ApiCall call = callFactory.apply(snapshot.resolveGeneration(dataset, knownGeneration));
        T reply = Responses.parseBody(caller.executeCall(call), replyType);
        snapshot.recordReply(dataset, generationFunction.apply(reply));
        return reply;
    }
}
