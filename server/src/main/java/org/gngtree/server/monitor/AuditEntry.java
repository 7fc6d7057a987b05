package org.gngtree.server.monitor;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.CandidateList;
import org.gngtree.api.DatasetAnswer;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.api.TokenStatus;
import org.gngtree.api.Update;
import org.gngtree.api.VerifyReport;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log. It holds neither a token nor a request body, nor an error message, which may quote one.
 *
 * @param tokenId the start of the token's SHA-256 hash; null without a valid token
 * @param tokenName null unless it is a named token
 * @param route the path template, which {@code parameters} fills in
 * @param status null for an attempt
 * @param code null for a success
 * @param attemptId shared by the two entries of a change
 * @param requestDigest the SHA-256 hash of the body of a candidates request or of a query with a {@code caseId}
 * @param answerDigest the same for the body of its successful response
 */
public record AuditEntry(
        int formatVersion,
        Instant time,
        @Nullable String tokenId,
        @Nullable String tokenName,
        String role,
        String remoteAddress,
        String method,
        String route,
        Map<String, String> parameters,
        @Nullable Integer status,
        @Nullable ErrorCode code,
        @Nullable Result result,
        @Nullable UUID attemptId,
        @Nullable String caseId,
        @Nullable String requestDigest,
        @Nullable String answerDigest) {
    public static final int FORMAT_VERSION = 1;

    /**
     * What a request created or read.
     *
     * @param hitCount the hits of a search, or the rows that a deletion or correction has changed
     * @param revision the revision of the dataset that the request created or read
     * @param dryRun null unless the request is a deletion or a correction
     * @param deletedRowCount the rows that the commit of an import has replaced
     */
    public record Result(
            @Nullable Long buildId,
            @Nullable Long importId,
            @Nullable String dataset,
            @Nullable Long version,
            @Nullable Long hitCount,
            @Nullable String tokenName,
            @Nullable Long revision,
            @Nullable Boolean dryRun,
            @Nullable Long deletedRowCount) {

        Result(
                @Nullable Long buildId,
                @Nullable Long importId,
                @Nullable String dataset,
                @Nullable Long version,
                @Nullable Long hitCount) {
            this(buildId, importId, dataset, version, hitCount, null, null, null, null);
        }

        /** Returns null for a reply that names nothing of interest. */
        public static @Nullable Result summarizeResult(@Nullable Object reply) {
            return switch (reply) {
                case Answer answer -> summarizeSearch(answer, answer.ids().length);
                case CandidateList list ->
                    summarizeSearch(list, list.candidates().size());
                case BuildStatus build -> new Result(build.id(), null, build.dataset(), build.version(), null);
                case ImportSession session -> new Result(null, session.id(), null, null, null);
                case Deletion deletion ->
                    summarizeEdit(
                            deletion.dataset(), deletion.revision(), deletion.deletedRowCount(), deletion.state());
                case Update update ->
                    summarizeEdit(update.dataset(), update.revision(), update.updatedRowCount(), update.state());
                case DatasetStatus dataset ->
                    new Result(
                            null,
                            null,
                            dataset.name(),
                            null,
                            null,
                            null,
                            dataset.revision(),
                            null,
                            dataset.deletedRowCount());
                case ScheduleStatus schedule -> new Result(null, null, schedule.dataset(), null, null);
                case TokenStatus token -> new Result(null, null, null, null, null, token.name(), null, null, null);
                case VerifyReport report -> new Result(null, null, null, report.version(), null);
                case Map<?, ?> wrapper
                when wrapper.get("answers") instanceof List<?> answers -> summarizeBatch(answers);
                case null, default -> null;
            };
        }

        private static Result summarizeSearch(DatasetAnswer answer, long hitCount) {
            return new Result(null, null, null, answer.version(), hitCount, null, answer.revision(), null, null);
        }

        private static Result summarizeEdit(String dataset, long revision, long rowCount, Deletion.State state) {
            boolean isDryRun = state == Deletion.State.DRY_RUN;
            return new Result(null, null, dataset, null, isDryRun ? null : rowCount, null, revision, isDryRun, null);
        }

        private static @Nullable Result summarizeBatch(List<?> elements) {
            List<Answer> answers = elements.stream().map(Answer.class::cast).toList();
            long hitCount =
                    answers.stream().mapToLong(answer -> answer.ids().length).sum();
            return answers.isEmpty() ? null : summarizeSearch(answers.getFirst(), hitCount);
        }
    }
}
