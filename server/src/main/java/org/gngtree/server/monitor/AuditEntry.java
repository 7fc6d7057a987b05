package org.gngtree.server.monitor;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.CandidateList;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.api.TokenStatus;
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

    /** What a request created or read. */
    public record Result(
            @Nullable Long buildId,
            @Nullable Long importId,
            @Nullable String dataset,
            @Nullable Long version,
            @Nullable Long hitCount,
            @Nullable String tokenName) {

        Result(
                @Nullable Long buildId,
                @Nullable Long importId,
                @Nullable String dataset,
                @Nullable Long version,
                @Nullable Long hitCount) {
            this(buildId, importId, dataset, version, hitCount, null);
        }
        /** Returns null for a reply that names nothing of interest. */
        public static @Nullable Result summarizeResult(@Nullable Object reply) {
            return switch (reply) {
                case Answer answer -> new Result(null, null, null, answer.version(), (long) answer.ids().length);
                case CandidateList list ->
                    new Result(null, null, null, list.version(), (long)
                            list.candidates().size());
                case BuildStatus build -> new Result(build.id(), null, build.dataset(), build.version(), null);
                case ImportSession session -> new Result(null, session.id(), null, null, null);
                case Deletion deletion ->
                    new Result(
                            null,
                            null,
                            deletion.dataset(),
                            null,
                            deletion.state() == Deletion.State.DRY_RUN ? null : deletion.deletedRowCount());
                case DatasetStatus dataset -> new Result(null, null, dataset.name(), null, null);
                case ScheduleStatus schedule -> new Result(null, null, schedule.dataset(), null, null);
                case TokenStatus token -> new Result(null, null, null, null, null, token.name());
                case VerifyReport report -> new Result(null, null, null, report.version(), null);
                case Map<?, ?> wrapper
                when wrapper.get("answers") instanceof List<?> answers -> summarizeBatch(answers);
                case null, default -> null;
            };
        }

        private static @Nullable Result summarizeBatch(List<?> elements) {
            List<Answer> answers = elements.stream().map(Answer.class::cast).toList();
            long hitCount =
                    answers.stream().mapToLong(answer -> answer.ids().length).sum();
            return answers.isEmpty()
                    ? null
                    : new Result(null, null, null, answers.getFirst().version(), hitCount);
        }
    }
}
