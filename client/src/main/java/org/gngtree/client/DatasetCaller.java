package org.gngtree.client;

import java.util.List;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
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

    private record DatasetList(List<DatasetStatus> datasets) {}

    private record AnswerList(List<Answer> answers) {}

    DatasetCaller(FailoverCaller caller, KnownGenerations generations, KnownRevisions revisions) {
        this.caller = caller;
        this.generations = generations;
        this.revisions = revisions;
    }

    DatasetCaller withCaller(FailoverCaller newCaller) {
        return new DatasetCaller(newCaller, generations, revisions);
    }

    List<DatasetStatus> fetchStatuses(ApiCall call) {
        KnownGenerations.Snapshot snapshot = generations.takeSnapshot();
        List<DatasetStatus> statuses =
                Responses.parseBody(caller.executeCall(call), DatasetList.class).datasets();
        statuses.forEach(status -> snapshot.recordReply(status.name(), status.generation()));
        return statuses;
    }

    DatasetStatus fetchStatus(ApiCall call) {
        KnownGenerations.Snapshot snapshot = generations.takeSnapshot();
        DatasetStatus status = Responses.parseBody(caller.executeCall(call), DatasetStatus.class);
        snapshot.recordReply(status.name(), status.generation());
        return status;
    }

    void deleteDataset(String dataset, ApiCall call) {
        caller.executeCall(call);
        generations.recordDeletion(dataset);
    }

    Answer fetchAnswer(String dataset, ApiCall call, QueryRequest request) {
        Function<KnownRevisions.Bound, List<Answer>> sender = bound -> List.of(readDataset(
                dataset,
                request.knownGeneration(),
                known -> call.withJson(
                        request.withKnownGeneration(known).withMinRevision(bound.revision(), bound.clusterId())),
                Answer.class,
                Answer::generation));
        var requested = new KnownRevisions.Bound(request.minRevision(), request.knownClusterId());
        return revisions.fetchAnswers(dataset, requested, sender).get(0);
    }

    List<Answer> fetchAnswers(String dataset, ApiCall call, QueryBatchRequest request) {
        Function<KnownRevisions.Bound, AnswerList> sender = bound -> readDataset(
                dataset,
                request.knownGeneration(),
                known -> call.withJson(
                        request.withKnownGeneration(known).withMinRevision(bound.revision(), bound.clusterId())),
                AnswerList.class,
                reply -> reply.answers().get(0).generation());
        var requested = new KnownRevisions.Bound(request.minRevision(), request.knownClusterId());
        return revisions.fetchAnswers(dataset, requested, sender.andThen(AnswerList::answers));
    }

    CandidateList fetchCandidates(String dataset, ApiCall call, CandidatesRequest request) {
        Function<KnownRevisions.Bound, List<CandidateList>> sender = bound -> List.of(readDataset(
                dataset,
                request.knownGeneration(),
                known -> call.withVectors(
                        request.toBuilder()
                                .setVectors(null)
                                .setKnownGeneration(known)
                                .setMinRevision(bound.revision())
                                .setKnownClusterId(bound.clusterId())
                                .build(),
                        request.vectors()),
                CandidateList.class,
                CandidateList::generation));
        var requested = new KnownRevisions.Bound(request.minRevision(), request.knownClusterId());
        return revisions.fetchAnswers(dataset, requested, sender).get(0);
    }

    StoredRow fetchRow(String dataset, ApiCall call, @Nullable Long knownGeneration) {
        return readDataset(
                dataset,
                knownGeneration,
                known -> call.withParameter(GENERATION_PARAMETER, known),
                StoredRow.class,
                StoredRow::generation);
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
