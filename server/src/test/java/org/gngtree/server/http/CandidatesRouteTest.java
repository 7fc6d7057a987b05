package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.Sha256;
import org.gngtree.server.monitor.AuditEntry;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The two forms of a candidates request, and its audit entry. */
class CandidatesRouteTest {
    private static final String ROUTE = "POST /v1/datasets/d/candidates";

    @AutoClose
    private final ApiFixture fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS);

    CandidatesRouteTest() throws IOException, GeneralSecurityException {
        List<Candidate> candidates = List.of(new Candidate((1L << 60) + 1, 2, null));
        fixture.results.put("findCandidates", new CandidateList(3, 9L, candidates, 0.5, 1L, "cluster"));
    }

    @Test
    void binaryAndJsonBodiesMakeTheSameCall() {
        sendBinary("{\"group_by\": \"person\", \"k\": 2}\r", 2, 2, 0.1f, 2, 3, 4);
        HttpResponse<String> response =
                fixture.sendRequest(ROUTE, "{\"k\": 2, \"vectors\": [[0.1, 2], [3, 4e0]], \"group_by\": \"person\"}");

        String call = "findCandidates[\"d\",{\"vectors\":[[0.1,2.0],[3.0,4.0]],\"group_by\":\"person\",\"k\":2}]";
        assertThat(fixture.calls).containsExactly(call, call);
        assertThat(response.body()).contains("\"candidates\":[{\"value\":1152921504606846977,\"score\":2}]");
    }

    /** Short numbers give the most coordinates per byte. */
    @Test
    void acceptsABodyOfTheLargestSize() {
        String vector = "[" + "1,".repeat(1670) + "1]";
        String body = "{\"vectors\":[" + (vector + ",").repeat(CandidatesRequest.MAX_VECTOR_COUNT - 1) + vector + "]}";
        String padded = body + " ".repeat(CandidatesRequest.MAX_BODY_BYTES - body.length());

        assertThat(fixture.sendRequest(ROUTE, padded).statusCode()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"vectors": [1, 2]}                     | field 'vectors' must be an array of arrays of numbers
            {"vectors": [[1, null]]}                | field 'vectors' must be an array of arrays of numbers
            {"vectors": [[1, 2]                     | malformed JSON
            {"vectors": [[1]]} {}                   | exactly one JSON object
            {"vectors": [[1]], "group_by": [1]}     | field 'group_by' must be a column name or an array
            {"vectors": [[1]], "groupby": "person"} | field 'groupby' is unknown
            {"vectors": [[1]], "case_id": ""}       | the length of 'case_id' must be 1 to 256
            """)
    void refusesInvalidJson(String body, String expectedDetail) {
        ApiFixture.assertProblem(fixture.sendRequest(ROUTE, body), ErrorCode.INVALID_REQUEST, expectedDetail);
    }

    @Test
    void refusesInvalidBinaryBodies() {
        ApiFixture.assertProblem(sendBinary("", 1, 1, 1), ErrorCode.INVALID_REQUEST, "one line with a JSON object");
        ApiFixture.assertProblem(sendBinary("{}", 2, 1, 1), ErrorCode.INVALID_REQUEST, "but 4 bytes follow");
        ApiFixture.assertProblem(sendBinary("{}", -1, 0), ErrorCode.INVALID_REQUEST, "more than 10000 vectors");
        assertThat(fixture.calls).isEmpty();
    }

    @Test
    void auditEntryIsWrittenBeforeTheReplyWithTheDigestsOfBothBodies() throws IOException {
        String body = "{\"vectors\": [[0.125]], \"group_by\": \"person\", \"case_id\": \"2027/\\n17\"}";
        HttpResponse<String> response = fixture.sendRequest(ROUTE, body);
        fixture.onCall = _ -> {
            throw new ApiException(ErrorCode.NOT_FOUND, "no version");
        };
        fixture.sendRequest(ROUTE, body);

        List<AuditEntry> entries = readEntries();
        assertThat(entries).extracting(AuditEntry::caseId).containsExactly("2027/\n17", "2027/\n17");
        assertThat(entries).extracting(AuditEntry::requestDigest).containsOnly(digestText(body));
        assertThat(entries).extracting(AuditEntry::answerDigest).containsExactly(digestText(response.body()), null);
    }

    @Test
    void queryHasDigestsOnlyWithACaseId() throws IOException {
        String body = "{\"k\": 1, \"case_id\": \"17\"}";
        fixture.sendRequest("POST /v1/datasets/d/query", "{}");
        HttpResponse<String> answer = fixture.sendRequest("POST /v1/datasets/d/query", body);
        HttpResponse<String> batch = fixture.sendRequest("POST /v1/datasets/d/query-batch", "{\"case_id\": \"18\"}");

        assertThat(readEntries())
                .extracting(AuditEntry::caseId, AuditEntry::answerDigest)
                .containsExactly(
                        tuple(null, null),
                        tuple("17", digestText(answer.body())),
                        tuple("18", digestText(batch.body())));
    }

    private List<AuditEntry> readEntries() throws IOException {
        return Files.readAllLines(fixture.auditDirectory.resolve("queries.jsonl")).stream()
                .map(line -> ApiJson.MAPPER.readValue(line, AuditEntry.class))
                .toList();
    }

    private static String digestText(String text) {
        return HexFormat.of().formatHex(Sha256.createDigest().digest(text.getBytes(StandardCharsets.UTF_8)));
    }

    private HttpResponse<String> sendBinary(String fields, int count, int dimension, float... values) {
        byte[] line = (fields + "\n").getBytes(StandardCharsets.UTF_8);
        byte[] body = Buffers.encode(
                line.length + (2 + values.length) * Float.BYTES,
                buffer -> Buffers.putFloats(buffer.put(line).putInt(count).putInt(dimension), values));
        return fixture.startRequest(ROUTE, HttpRequest.BodyPublishers.ofByteArray(body), "Content-Type", Route.BINARY)
                .join();
    }
}
