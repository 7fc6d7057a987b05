package org.gngtree.system.history;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One HTTP exchange. Times are Unix microseconds, advanced by the monotonic clock of the recording process.
 *
 * @param callId shared by all attempts of one request: retries, failovers and deliberate duplicates
 * @param status the HTTP status, or {@link #NO_REPLY}
 * @param reply the reply body; a JSON string if the body was not JSON, which for a file is in Base64
 * @param transportError why no reply arrived
 */
public record Operation(
        String client,
        long callId,
        String endpoint,
        long invokedMicros,
        long completedMicros,
        Request request,
        int status,
        @Nullable JsonNode reply,
        @Nullable String transportError) {
    public static final int NO_REPLY = 0;

    /** The client that reads the final state after the last write. */
    public static final String AUDITOR = "auditor";

    /** The client that reads the state of an existing dataset before all other clients start. */
    public static final String INSPECTOR = "inspector";

    /** The API's JSON representation, tolerating the fields that a later server adds. */
    public static final JsonMapper MAPPER = ApiJson.MAPPER
            .rebuild()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    public boolean hasSucceeded() {
        return status / 100 == 2;
    }

    /** Returns whether the cluster refused the request, so that it has no effect and a retry is pointless. */
    public boolean wasRefused() {
        return status / 100 == 4;
    }

    public boolean hasType(OperationType type) {
        return request.type() == type;
    }

    public <T> T parseBody(Class<T> type) {
        return MAPPER.treeToValue(request.body(), type);
    }

    public <T> T parseReply(Class<T> type) {
        return MAPPER.treeToValue(reply, type);
    }

    /** Parses the reply of a request without whose success the workload cannot continue. */
    public <T> T parseRequiredReply(Class<T> type) {
        if (!hasSucceeded()) {
            throw new IllegalStateException(reply + " " + describeExchange());
        }
        return parseReply(type);
    }

    /** Returns the builds in the reply, which is empty for errors and for requests that return no build. */
    public List<BuildStatus> parseBuilds() {
        if (!hasSucceeded()) {
            return List.of();
        }
        if (hasType(OperationType.LIST_BUILDS)) {
            return parseReply(BuildList.class).builds();
        }
        boolean returnsBuild = hasType(OperationType.SUBMIT_BUILD)
                || hasType(OperationType.GET_BUILD)
                || hasType(OperationType.CANCEL_BUILD);
        return returnsBuild ? List.of(parseReply(BuildStatus.class)) : List.of();
    }

    /** Returns the dataset in the reply, if there is one. */
    public Optional<DatasetStatus> parseDataset() {
        boolean returnsDataset = hasType(OperationType.COMMIT_IMPORT)
                || hasType(OperationType.GENERATE)
                || hasType(OperationType.REMOVE_FILE)
                || hasType(OperationType.GET_DATASET)
                || hasType(OperationType.ROLLBACK);
        return returnsDataset && hasSucceeded() ? Optional.of(parseReply(DatasetStatus.class)) : Optional.empty();
    }

    /** Returns the files in the reply of a successful {@link OperationType#LIST_FILES}. */
    public List<ImportedFile> parseFiles() {
        return parseReply(FileList.class).files();
    }

    /** Returns the answers in the reply of a successful query or batch. For a candidate list, it is one answer without hits. */
    public List<Answer> parseAnswers() {
        if (hasType(OperationType.CANDIDATES)) {
            CandidateList list = parseReply(CandidateList.class);
            return List.of(new Answer(
                    list.version(),
                    new long[0],
                    null,
                    null,
                    null,
                    0,
                    null,
                    list.generation(),
                    list.revision(),
                    list.clusterId()));
        }
        return hasType(OperationType.QUERY)
                ? List.of(parseReply(Answer.class))
                : parseReply(AnswerList.class).answers();
    }

    /** Returns the query, or the queries of a batch or candidates request with its version, min_version and min_revision. */
    public List<QueryRequest> parseQueries() {
        if (hasType(OperationType.QUERY)) {
            return List.of(parseBody(QueryRequest.class));
        }
        if (hasType(OperationType.CANDIDATES)) {
            CandidatesRequest candidates = parseBody(CandidatesRequest.class);
            return Stream.of(Objects.requireNonNull(candidates.vectors()))
                    .map(vector -> QueryRequest.createKnn(vector, Objects.requireNonNull(candidates.k()))
                            .withFilter(candidates.filter())
                            .withIncludeUnindexed(candidates.includeUnindexed())
                            .withVersion(candidates.version())
                            .withMinVersion(candidates.minVersion())
                            .withMinRevision(candidates.minRevision()))
                    .toList();
        }
        QueryBatchRequest batch = parseBody(QueryBatchRequest.class);
        return Objects.requireNonNull(batch.queries()).stream()
                .map(query -> query.withFilter(batch.filter())
                        .withIncludeUnindexed(batch.includeUnindexed())
                        .withVersion(batch.version())
                        .withMinVersion(batch.minVersion())
                        .withMinRevision(batch.minRevision()))
                .toList();
    }

    /** Returns whether this query, batch or candidates request includes the unindexed rows. */
    public boolean includesUnindexed() {
        return Boolean.TRUE.equals(parseQueries().getFirst().includeUnindexed());
    }

    /** Returns enough detail to find this operation in the history file. */
    public String describeExchange() {
        return "[%s %s%s by %s, invoked_micros %d, status %d]"
                .formatted(request.method(), endpoint, request.path(), client, invokedMicros, status);
    }

    private record BuildList(List<BuildStatus> builds) {}

    private record FileList(List<ImportedFile> files) {}

    private record AnswerList(List<Answer> answers) {}
}
