package org.gngtree.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The filter, the attributes and the candidates of the query form. */
class PrintFormIT extends DashboardFixture {
    /** 2^60 and 2^60 + 1, which are equal as JavaScript numbers. */
    private static final String EVEN_PERSON = "1152921504606846976";

    private static final String ODD_PERSON = "1152921504606846977";
    private static final String FILTER = "{\"person\": {\"in\": [" + EVEN_PERSON + ", " + ODD_PERSON + "]}}";
    private static final String DATASET = """
                {name: 'prints', dimension: 2, attribute_columns: [{name: 'person', type: 'integer'}],
                 versions: [{version: 1, row_count: 10, tree_digest: 'f78450b9'}]}""";

    private Path printFile;

    @BeforeEach
    void openForm(@TempDir Path directory) throws IOException, InterruptedException {
        printFile = Files.writeString(directory.resolve("latent #1&2.csv"), "x,y\n0.5,1\n2,3\n");
        api.setDatasets(DATASET);
        api.setReply("decodeVectors", "{vectors: [[0.5, 1], [2, 3]], messages: ['skipped 1 empty line']}");
        api.setReply(
                "findCandidates",
                "{version: 1, revision: 4, candidates: [{value: %s, score: 2}, {value: %s, score: 1}]}"
                        .formatted(ODD_PERSON, EVEN_PERSON));
        openDashboard();
        browser.awaitText("#tree-details", "10 rows");
    }

    @Test
    void ranksTheCandidatesOfAFile() throws IOException, InterruptedException {
        selectPrint();
        browser.runScript("document.getElementById('group-columns').value = 'person'");
        browser.pasteText("[name=filter]", FILTER);
        browser.typeText("[name=case]", "2027/14");
        submitForm("2 candidates for 2 vectors, from version 1 at revision 4");

        assertThat(browser.listTexts("#answer td:first-child")).containsExactly(ODD_PERSON, EVEN_PERSON);
        browser.awaitText("#answer", "skipped 1 empty line");
        assertThat(api.lastArguments.get("decodeVectors"))
                .containsExactly("prints", "latent #1&2.csv", Files.readAllBytes(printFile));
        var request =
                (CandidatesRequest) api.lastArguments.get("findCandidates").getLast();
        assertThat(request.vectors()).isDeepEqualTo(new float[][] {{0.5f, 1}, {2, 3}});
        assertThat(request.groupBy().columns()).containsExactly("person");
        assertThat(request.filter()).isEqualTo(Filter.fromJson(FILTER));
        assertThat(request.caseId()).isEqualTo("2027/14");
        browser.saveScreenshot("candidates");
    }

    @Test
    void keepsTheGroupColumnAfterAVisitToAnotherDataset() throws InterruptedException {
        api.setDatasets(DATASET, ScriptedApi.formatDataset("textures", 2, 1));
        refreshUntil("#datasets", "textures");
        browser.runScript("""
                const select = document.getElementById('group-columns');
                select.value = 'person';
                select.dispatchEvent(new Event('change', { bubbles: true }));""");

        browser.clickElement("#datasets tr:nth-child(2) button");
        browser.awaitText("#query-title", "textures");
        browser.clickElement("#datasets tr:nth-child(1) button");
        browser.awaitText("#query-title", "prints");

        assertThat(browser.runScript("return document.getElementById('group-columns').value"))
                .isEqualTo("person");
    }

    @Test
    void marksACandidateListThatReachesItsLimit() throws InterruptedException {
        api.setReply(
                "findCandidates",
                "{version: 1, candidates: %s}".formatted(Collections.nCopies(1000, "{value: 7, score: 1}")));
        selectPrint();
        submitForm("candidates for 2 vectors");

        assertThat(browser.listTexts("#answer p").getFirst()).contains("there may be more");
        assertThat(((CandidatesRequest) api.lastArguments.get("findCandidates").getLast()).limit())
                .isEqualTo(1000);
    }

    @Test
    void searchesTheUnindexedRowsOfADatasetWithoutAVersion() throws InterruptedException {
        api.setDatasets(DATASET, """
                {name: 'latents', dimension: 2, row_count: 5, unindexed_row_count: 5, versions: [],
                 attribute_columns: [{name: 'scene', type: 'string'}]}""");
        refreshUntil("#datasets", "latents");
        assertThat(browser.isVisible("#datasets tr:nth-child(2) button")).isTrue();
        browser.clickElement("#datasets tr:nth-child(2) button");
        browser.awaitText("#query-warning", "Dataset latents has no version");
        assertThat(browser.listTexts("#group-columns option")).containsExactly("label", "scene");

        browser.clickElement("[name=unindexed]");
        api.setReply("runQuery", ScriptedApi.formatAnswer(0, 3));
        browser.pasteText("[name=vector]", "1 2");
        submitForm("from the unindexed rows");
        assertThat(api.queries.getLast().dataset()).isEqualTo("latents");
    }

    @Test
    void keepsALargeIntegerOnOneLine() throws InterruptedException {
        api.setReply(
                "runQuery",
                "{version: 1, ids: [7], labels: ['%s'], squared_distances: [0], attributes: {person: [%s]}}"
                        .formatted("specimen ".repeat(20), ODD_PERSON));
        browser.setViewportWidth(1280);
        browser.pasteText("[name=vector]", "1 2");
        submitForm(ODD_PERSON);

        assertThat(browser.runScript("""
                const range = document.createRange();
                range.selectNodeContents(document.querySelector('#answer td[data-heading=person]'));
                return range.getClientRects().length;""")).isEqualTo(1L);
    }

    @Test
    void showsWhyAFileIsRefused() throws InterruptedException {
        api.setError("decodeVectors", ErrorCode.INVALID_REQUEST, "latent.csv has no column 'y'");
        selectPrint();
        submitForm("latent.csv has no column 'y'");
        assertThat(api.lastArguments).doesNotContainKey("findCandidates");
    }

    @Test
    void filtersHitsAndListsTheirAttributes() throws InterruptedException {
        api.setReply(
                "runQuery",
                "{version: 1, ids: [7, 8], squared_distances: [0, 1], attributes: {person: [%s, null]}}"
                        .formatted(ODD_PERSON));
        browser.pasteText("[name=vector]", "1 2");
        browser.pasteText("[name=filter]", FILTER);
        submitForm("2 hits");

        assertThat(browser.listTexts("#answer td[data-heading=person]")).containsExactly(ODD_PERSON, "");
        assertThat(api.queries.getLast().request().filter()).isEqualTo(Filter.fromJson(FILTER));
    }

    @Test
    void keepsTheFilterWhenARadiusQueryHasTooManyHits() throws InterruptedException {
        String values = "0,".repeat(1000).substring(0, 1999);
        api.setReply("runQuery", "{version: 1, ids: [%s], squared_distances: [%s]}".formatted(values, values));
        browser.selectOption("radius");
        browser.pasteText("[name=vector]", "1 2");
        browser.pasteText("[name=filter]", FILTER);
        submitForm("nearest hits");

        assertThat(api.queries)
                .extracting(ScriptedApi.Query::request)
                .extracting(QueryRequest::filter)
                .containsExactly(Filter.fromJson(FILTER), Filter.fromJson(FILTER));
    }

    @Test
    void refusesAFilterThatIsNotOneUnambiguousValue() throws InterruptedException {
        browser.pasteText("[name=vector]", "1 2");
        browser.pasteText("[name=filter]", "{}, \"k\": 3");
        submitForm("filter is not JSON");
        browser.pasteText("[name=filter]", "{\"person\": {\"gte\": 1}, \"person\": {\"lte\": 3}}");
        submitForm("repeats a name");
        assertThat(api.queries).isEmpty();
    }

    private void selectPrint() throws InterruptedException {
        browser.selectOption("candidates");
        browser.selectFile("[name=print]", printFile);
    }

    private void submitForm(String expectedAnswer) throws InterruptedException {
        browser.clickElement("#query-form .primary");
        browser.awaitText("#answer", expectedAnswer);
    }
}
