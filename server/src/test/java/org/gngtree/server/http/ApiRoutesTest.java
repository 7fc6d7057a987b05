package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.server.http.ApiFixture.assertProblem;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the translation between HTTP and {@link ClusterApi}. */
class ApiRoutesTest {
    private static ApiFixture fixture;

    @BeforeAll
    static void startServer() throws Exception {
        fixture = new ApiFixture(null, ApiFixture.DEFAULT_LIMITS);
    }

    @AfterAll
    static void stopServer() {
        fixture.close();
    }

    @BeforeEach
    void resetFixture() {
        fixture.calls.clear();
        fixture.onCall = _ -> {};
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', emptyValue = "", textBlock = """
                    POST /v1/datasets/d/imports | {"dimension":2,"expected_row_count":5} | 200 | beginImport["d",{"dimension":2,"expected_row_count":5},"key"]
                    PUT /v1/imports/4/chunks/2 | 12345678 | 204 | uploadChunk[4,2,null,"8 bytes"]
                    PUT /v1/imports/4/chunks/2?file=..%2Fa+%3Cb%3E%26.csv | 1234 | 204 | uploadChunk[4,2,"../a <b>&.csv","4 bytes"]
                    PUT /v1/imports/4/chunks/2/labels | {"labels":["a","<b>"]} | 204 | uploadColumns[4,2,{"labels":["a","<b>"]}]
                    PUT /v1/imports/4/chunks/2/labels | {"attributes":{"a":[1152921504606846977,null]}} | 204 | uploadColumns[4,2,{"attributes":{"a":["1152921504606846977",null]}}]
                    POST /v1/imports/4/commit?chunk_count=3 | '' | 200 | commitImport[4,3,{}]
                    POST /v1/imports/4/commit?chunk_count=3 | {"skipped_file_ids":[2]} | 200 | commitImport[4,3,{"skipped_file_ids":[2]}]
                    DELETE /v1/imports/4 | '' | 204 | abortImport[4,"key"]
                    POST /v1/datasets/d/generate | {"count":9,"distribution":"x","seed":1} | 200 | generateDataset["d",{"count":9,"distribution":"x","seed":1},"key"]
                    GET /v1/datasets | '' | 200 | listDatasets
                    GET /v1/datasets/a%20b | '' | 200 | getDataset["a b"]
                    DELETE /v1/datasets/d | '' | 204 | deleteDataset["d","key"]
                    PUT /v1/datasets/d/retention?version_count=3 | '' | 200 | setRetention["d",3,"key"]
                    POST /v1/datasets/d/rollback?version=2 | '' | 200 | rollBackDataset["d",2,false,"key"]
                    POST /v1/datasets/d/rollback?version=2&allow_removed_files=true | '' | 200 | rollBackDataset["d",2,true,"key"]
                    GET /v1/datasets/d/files | '' | 200 | listFiles["d"]
                    DELETE /v1/datasets/d/files/3 | '' | 200 | removeFile["d",3,null,"key"]
                    DELETE /v1/datasets/d/files/3?lost_chunk=c | '' | 200 | removeFile["d",3,"c","key"]
                    PUT /v1/datasets/d/schedule | {"cron":"0 2 * * *","build":{"seed":2}} | 200 | setSchedule["d",{"cron":"0 2 * * *","build":{"seed":2}},"key"]
                    GET /v1/datasets/d/schedule | '' | 200 | getSchedule["d"]
                    DELETE /v1/datasets/d/schedule | '' | 204 | deleteSchedule["d","key"]
                    POST /v1/datasets/d/deletions | {"filter":{"a":{"eq":1}},"dry_run":true} | 202 | submitDeletion["d",{"filter":{"a":{"eq":1}},"dry_run":true},"key"]
            GET /v1/datasets/d/deletions/4 | '' | 200 | getDeletion["d",4]
            POST /v1/datasets/d/export | {"location":"/a"} | 200 | writeExport["d",{"location":"/a"},"key"]
            POST /v1/datasets/d/restore | {"location":"/a"} | 200 | loadExport["d",{"location":"/a"},"key"]
            POST /v1/datasets/d/exports | '' | 200 | beginExport["d","key"]
            GET /v1/datasets/d/exports/4/parts/2 | '' | 200 | getExportPart["d",4,2]
            POST /v1/datasets/d/exports/4/manifest | {"sha256":["a"]} | 200 | createExportManifest["d",4,{"sha256":["a"]}]
            DELETE /v1/datasets/d/exports/4 | '' | 204 | endExport["d",4]
            POST /v1/datasets/d/restores | abc | 200 | beginRestore["d","3 bytes","key"]
            PUT /v1/datasets/d/restores/4/parts/2 | abc | 204 | uploadRestorePart["d",4,2,"3 bytes"]
            POST /v1/datasets/d/updates | {"filter":{"a":{"eq":1}},"set":{"a":null}} | 202 | submitUpdate["d",{"filter":{"a":{"eq":1}},"set":{"a":null}},"key"]
            GET /v1/datasets/d/updates/4 | '' | 200 | getUpdate["d",4]
            GET /v1/datasets/d/erasure | '' | 200 | getErasureStatus["d"]
            POST /v1/datasets/d/recover-deletions?apply=true | '' | 200 | recoverDeletions["d",true,false,"key"]
            POST /v1/datasets/d/recover-deletions?apply=false&accept_missing_rows=true | '' | 200 | recoverDeletions["d",false,true,"key"]
            PUT /v1/datasets/d/pins/2 | '' | 200 | pinVersion["d",2,"key"]
            DELETE /v1/datasets/d/pins/2 | '' | 200 | unpinVersion["d",2,"key"]
            GET /v1/cluster/upgrade | '' | 200 | getUpgradeStatus
                    POST /v1/cluster/finalize-upgrade | '' | 200 | finalizeUpgrade["key"]
                    POST /v1/tokens | {"name":"n","role":"import","datasets":["d"]} | 200 | createToken[{"name":"n","role":"import","datasets":["d"]},"key"]
                    GET /v1/tokens | '' | 200 | listTokens
                    DELETE /v1/tokens/n | '' | 202 | submitRevocation["n","key"]
                    GET /v1/schedules | '' | 200 | listSchedules
                    POST /v1/datasets/d/builds | {"seed":2,"leaf_size":8} | 202 | submitBuild["d",{"seed":2,"leaf_size":8},"key"]
                    POST /v1/datasets/d/builds | '' | 202 | submitBuild["d",{},"key"]
                    GET /v1/builds/5 | '' | 200 | getBuild[5]
                    GET /v1/builds | '' | 200 | listBuilds
                    POST /v1/builds/5/cancel | '' | 200 | cancelBuild[5,"key"]
                    POST /v1/datasets/d/query | {"type":"knn","vector":[1],"min_version":2} | 200 | runQuery["d",{"type":"knn","vector":[1.0],"min_version":2}]
                    POST /v1/datasets/d/query-batch | {"queries":[{"k":1}],"version":2} | 200 | runQueryBatch["d",{"queries":[{"k":1}],"version":2}]
                    POST /v1/datasets/d/scan-batch | {"queries":[{"k":1}],"version":2} | 200 | runScanBatch["d",{"queries":[{"k":1}],"version":2}]
                    POST /v1/datasets/d/candidates | {"group_by":["a"],"vectors":[[1,0.5]]} | 200 | findCandidates["d",{"vectors":[[1.0,0.5]],"group_by":["a"]}]
                    GET /v1/datasets/d/rows/7 | '' | 200 | getRow["d",7,null,null,null,null]
                    GET /v1/datasets/d/rows/7?known_generation=4 | '' | 200 | getRow["d",7,4,null,null,null]
                    GET /v1/datasets/d/rows/7?min_revision=5&known_cluster_id=a | '' | 200 | getRow["d",7,null,null,5,"a"]
                    POST /v1/datasets/d/scan | {"type":"box"} | 200 | runScan["d",{"type":"box"}]
                    POST /v1/datasets/d/verify | '' | 200 | verifyVersion["d",null]
                    POST /v1/datasets/d/verify?version=2 | '' | 200 | verifyVersion["d",2]
                    GET /v1/node | '' | 200 | getNodeStatus
                    GET /v1/cluster | '' | 200 | getClusterStatus
                    DELETE /v1/nodes/w/directories/d | '' | 204 | removeDirectory["w","d","key"]
                    POST /v1/nodes/w/admission | '' | 204 | addNode["w","key"]
                    PUT /v1/nodes/w/draining?enabled=true | '' | 204 | setDraining["w",true,"key"]
                    GET /v1/datasets/d/tree | '' | 200 | getTreeNode["d",null,null,null]
                    GET /v1/datasets/d/tree?path=1.2&version=3&known_generation=4 | '' | 200 | getTreeNode["d",3,"1.2",4]
                    GET /v1/cluster/query-statistics/ | '' | 200 | getQueryStatistics
                    GET /v1/datasets/a+b;c | '' | 200 | getDataset["a+b;c"]
                    DELETE /v1/nodes/w | '' | 204 | removeNode["w",false,"key"]
                    DELETE /v1/nodes/w?abandon_orphaned_files=true | '' | 204 | removeNode["w",true,"key"]
                    GET /v1/orphans | '' | 200 | listOrphanedFiles
                    GET /v1/nodes/w/orphans/f?first_row=5 | '' | 200 | readOrphanedRows["w","f",5]
                    DELETE /v1/orphans/7 | '' | 200 | purgeOrphanedFiles[7]
                    """)
    void callsTheOperationOfEachRoute(String requestLine, String body, int expectedStatus, String expectedCall) {
        HttpResponse<String> response = fixture.sendRequest(requestLine, body, "Idempotency-Key", "key");

        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        assertThat(fixture.calls).containsExactly(expectedCall);
    }

    @Test
    void hasOneRoutePerOperation() {
        assertThat(ApiRoutes.createRoutes(null))
                .hasSameSizeAs(Stream.of(ClusterApi.class.getMethods())
                        .filter(method -> !method.isDefault())
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"application/json", "application/x-www-form-urlencoded", "text/plain; charset=unknown"})
    void acceptsJsonWithAnyContentType(String contentType) {
        HttpResponse<String> response =
                fixture.sendRequest("POST /v1/datasets/d/query", "\uFEFF{\"k\": 2}\r\n", "Content-Type", contentType);

        assertThat(fixture.calls).containsExactly("runQuery[\"d\",{\"k\":2}]");
        assertThat(response.headers().firstValue("Content-Type")).contains("application/json");
        assertThat(response.body())
                .isEqualTo("{\"version\":3,\"ids\":[7,9],\"squared_distances\":[0.1,2.0],\"elapsed_seconds\":0.5}");
    }

    @Test
    void wrapsListsInAnObject() {
        assertThat(fixture.sendRequest("GET /v1/builds", "").body()).isEqualTo("{\"builds\":[]}");
        assertThat(fixture.sendRequest("GET /v1/datasets", "").body()).isEqualTo("{\"datasets\":[]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    POST /v1/datasets/d/query | {"kk": 1} | field 'kk' is unknown; the fields are after_id, attributes, case_id, explain,
                    POST /v1/datasets/d/query | {"k": 1.5} | field 'k' must be a 32-bit integer
                    POST /v1/datasets/d/query | {"k": 99999999999} | field 'k' must be a 32-bit integer
                    POST /v1/datasets/d/query | {"vector": [1, "x"]} | field 'vector[1]' must be a number
                    POST /v1/datasets/d/query | {"vector": [1, null]} | field 'vector[1]' must be
                    POST /v1/datasets/d/query | {"vector": [[1]]} | field 'vector[0]' must be a number
                    POST /v1/datasets/d/query | {"vector": 1} | field 'vector' must be an array of numbers
                    POST /v1/datasets/d/query | {"vector": [NaN]} | malformed JSON at line 1
                    POST /v1/datasets/d/query | {"vector": [1, | malformed JSON at line 1
                    POST /v1/datasets/d/query | {"vector": [1} | malformed JSON at line 1
                    POST /v1/datasets/d/query | /* note */ {} | malformed JSON at line 1
                    POST /v1/datasets/d/deletions | {"filter": {"a": {"eq": 1}}, "filter": {"b": {"eq": 1}}} | repeats a name
                    POST /v1/datasets/d/deletions | {"filter": {"a": {"eq": 1}, "a": {"eq": 2}}} | repeats a name
                    POST /v1/datasets/d/query | {"filter": {"a": {"eq": 1}}, "filter": null} | repeats a name
                    POST /v1/datasets/d/candidates | {"vectors": [[1]], "vectors": [[2]]} | repeats a name
                    POST /v1/datasets/d/deletions | {"dry_run": ""} | field 'dry_run' must be true or false
                    POST /v1/datasets/d/updates | {"dry_run": "null"} | field 'dry_run' must be true or false
                    POST /v1/datasets/d/query | {"version": ""} | field 'version' must be a 64-bit integer
                    POST /v1/datasets/d/query | {"version": " "} | field 'version' must be a 64-bit integer
                    POST /v1/datasets/d/query | [] | exactly one JSON object
                    POST /v1/datasets/d/query | {} {} | exactly one JSON object
                    POST /v1/datasets/d/query | null | must be a JSON object
                    POST /v1/datasets/d/query?version=2 | {} | query parameter 'version' is unknown
                    POST /v1/datasets/d/generate | {"count": null} | field 'count' must be a 64-bit integer
                    POST /v1/datasets/d/rollback | {} | query parameter 'version' is required
                    GET /v1/builds/first | `` | parameter 'id' must be a 64-bit integer, not 'first'
                    PUT /v1/nodes/w/draining?enabled=yes | `` | parameter 'enabled' must be true or false
                    GET /v1/datasets/d/tree?path=%ff | `` | not percent-encoded UTF-8
                    POST /v1/datasets/d/imports | {"column_names": ["a", "\\ud800"]} | 'column_names[1]' has an unpaired surrogate
                    POST /v1/datasets/d/imports | {"fingerprints": {"\\udc00": "a"}} | surrogate
                    POST /v1/datasets/d/imports | {"fingerprints": {"a": "\\udc00"}} | 'fingerprints.a' has an unpaired surrogate
                    POST /v1/file-digests | {"files": [{"location": "\\ud800"}]} | 'files[0].location' has an unpaired surrogate
                    GET /v1/datasets/a%00b | `` | ``
                    """)
    void namesTheCauseOfAnInvalidRequest(String requestLine, String body, String expectedDetail) {
        assertProblem(fixture.sendRequest(requestLine, body), ErrorCode.INVALID_REQUEST, expectedDetail);
        assertThat(fixture.calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /v1",
                "GET /dashboard/absent.js",
                "GET /v2/builds",
                "GET /v1/datasets/d/query",
                "PATCH /v1/builds"
            })
    void reportsUnknownRouteAsProblem(String requestLine) {
        assertProblem(fixture.sendRequest(requestLine, ""), ErrorCode.NOT_FOUND, "no route matches " + requestLine);
    }

    @ParameterizedTest
    @EnumSource
    void reportsErrorOfOperationAsProblem(ErrorCode code) {
        fixture.onCall = _ -> {
            throw new ApiException(code, "planted <error>");
        };

        HttpResponse<String> response = fixture.sendRequest("GET /v1/builds/1", "");

        assertProblem(response, code, "planted <error>");
        assertThat(response.headers().firstValue("Retry-After").isPresent()).isEqualTo(code.isRetryable());
    }

    @Test
    void reportsDefectsAsProblems() {
        fixture.onCall = _ -> {
            throw new IllegalStateException("planted exception");
        };
        assertProblem(fixture.sendRequest("GET /v1/builds/1", ""), ErrorCode.INTERNAL, "planted exception");

        fixture.onCall = _ -> {
            throw new AssertionError("planted error");
        };
        assertProblem(fixture.sendRequest("GET /v1/builds/1", ""), ErrorCode.INTERNAL, "planted error");
    }

    @Test
    void namesThePortThatIsInUse() {
        var options = new HttpOptions(NodeAddress.LOOPBACK_HOST, fixture.getPort(), null, ApiFixture.DEFAULT_LIMITS);

        assertThatThrownBy(() -> ApiServer.start(null, null, fixture.monitors, options))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("cannot listen on HTTP port 127.0.0.1:" + fixture.getPort());
    }

    /** The JDK's client cannot send such a path. */
    @Test
    void refusesAMalformedEscapeAfterASemicolon() throws IOException {
        try (var socket = new Socket(NodeAddress.LOOPBACK_HOST, fixture.getPort())) {
            socket.getOutputStream()
                    .write("GET /v1/datasets/a;%zz HTTP/1.0\r\nHost: localhost\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));

            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.US_ASCII)
                    .contains(" 400 ", "percent escape");
        }
    }
}
