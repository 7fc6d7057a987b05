package org.gngtree.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.dashboard.ScriptedApi.formatAnswer;
import static org.gngtree.cli.dashboard.ScriptedApi.formatBuild;
import static org.gngtree.cli.dashboard.ScriptedApi.formatDataset;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ErrorCode;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The query form must search what it shows, and show an answer only beside the query that produced it. */
class QueryFormIT extends DashboardFixture {
    private static final String HIT_IDS = "#answer td:first-child";
    private static final String EDITED_DATASET = """
            {name: 'prints', dimension: 2, revision: 2, row_count: 9,
             versions: [{version: 1, row_count: 10, tree_digest: 'f78450b9'}]}""";

    @Test
    void followsTheLatestVersionAfterAClickOnIt() throws InterruptedException {
        openDashboard();
        selectVersion(1);
        api.setDatasets(formatDataset("prints", 2, 1, 2));
        refreshUntil("#query-title", "prints, version 2");
        browser.awaitText("#tree-title", "prints, version 2");
    }

    @Test
    void searchesAVersionThatThePageHasNotListedYet() throws InterruptedException {
        openForm();
        api.setReply("runQuery", formatAnswer(2, 8));
        searchVector("1 2", "from version 2");
        assertThat(api.queries.getLast().request().version()).isNull();
    }

    @Test
    void marksAnAnswerOnceANewerVersionExists() throws InterruptedException {
        openForm();
        searchVector("1 2", "from version 1");
        api.setDatasets(formatDataset("prints", 2, 1, 2));
        refreshUntil("#query-warning", "This answer is from version 1. Search again to use version 2.");
        api.setReply("runQuery", formatAnswer(2, 8));
        searchVector("1 2", "from version 2");
        assertThat(browser.isVisible("#query-warning")).isFalse();
    }

    @Test
    void marksAnAnswerOnceItsRevisionIsOutdated() throws InterruptedException {
        openForm();
        api.setReply("runQuery", "{version: 1, revision: 1, ids: [7], squared_distances: [0.25]}");
        searchVector("1 2", "from version 1");
        api.setDatasets(EDITED_DATASET, formatDataset("textures", 2, 1));
        refreshUntil("#datasets", "textures");

        assertThat(browser.isVisible("#query-warning"))
                .as("the answer has a warning")
                .isTrue();
    }

    @Test
    void marksATreeThatCountsDeletedRows() throws InterruptedException {
        api.setDatasets(EDITED_DATASET);
        openForm();

        assertThat(browser.listTexts("#tree-title, #tree-details")).anyMatch(text -> text.contains("deleted"));
    }

    @Test
    void usesTheSingularForOneHit() throws InterruptedException {
        openForm();
        searchVector("1 2", "from version 1");

        assertThat(browser.listTexts("#answer").getFirst()).contains("1 hit from");
    }

    @Test
    void refusesADecimalCommaInK() throws InterruptedException {
        openForm();
        browser.typeText("[name=k]", "1,5");
        searchVector("1 2", "k is '1,5'");
        assertThat(api.queries).isEmpty();
    }

    @Test
    void namesTheTokenAsAPossibleCauseOfAnUnlistedDataset() throws InterruptedException {
        openForm();
        browser.runScript("sessionStorage.setItem('gngtree.token', 'scoped')");
        api.setDatasets(formatDataset("faces", 2, 1));
        refreshUntil("#query-warning", "Dataset prints does not exist");
        browser.runScript("sessionStorage.clear()");

        assertThat(browser.listTexts("#query-warning").getFirst()).contains("or this token does not open it");
    }

    @ParameterizedTest
    @ValueSource(ints = {1100, 1280})
    void showsTheDatasetsWithoutHorizontalScrolling(int width) throws IOException, InterruptedException {
        api.setDatasets("""
                {name: 'fingerprints', dimension: 2048, normalized: true, unindexed_row_count: 1200000,
                 versions: [{version: 365, row_count: 10, tree_digest: 'f78450b9'}]}""");
        browser.setViewportWidth(width);
        openForm();
        browser.saveScreenshot("datasets-" + width);

        assertThat(browser.runScript(
                        "const list = document.getElementById('datasets'); return list.scrollWidth - list.clientWidth"))
                .isEqualTo(0L);
    }

    @Test
    void keepsAnOlderVersionSelectedEvenAfterItsRemoval() throws InterruptedException {
        api.setDatasets(formatDataset("prints", 2, 1, 2));
        openDashboard();
        selectVersion(2);
        browser.awaitText("#query-warning", "Searches use version 1, but the latest is version 2.");
        api.setDatasets(formatDataset("prints", 2, 2, 3));
        api.setError("runQuery", ErrorCode.NOT_FOUND, "no version 1");
        refreshUntil("#query-warning", "Version 1 of prints is no longer retained");
        searchVector("1 2", "no version 1");
        assertThat(api.queries.getLast().request().version()).isEqualTo(1);
    }

    @Test
    void keepsTheSelectionOnAReload() throws InterruptedException {
        api.setDatasets(formatDataset("faces", 2, 1), formatDataset("prints", 2, 1, 2));
        openDashboard();
        selectVersion(3);
        browser.reloadPage();
        browser.awaitText("#query-warning", "Searches use version 1, but the latest is version 2.");
        searchVector("1 2", "from version 1");
        assertThat(api.queries.getLast().dataset()).isEqualTo("prints");
        assertThat(api.queries.getLast().request().version()).isEqualTo(1);
    }

    @Test
    void showsWhatTheLatestVersionLacks() throws InterruptedException {
        api.setDatasets("""
                {name: 'prints', dimension: 2, normalized: true, unindexed_row_count: 1200, rolled_back_to: 1, first_build_id: 4,
                 versions: [{version: 3, row_count: 10, tree_digest: 'f78450b9'}]}""");
        api.setBuilds(
                formatBuild(5, "prints", "state: 'failed'"),
                formatBuild(6, "faces", "state: 'cancelled'"),
                formatBuild(7, "prints", "state: 'queued'"));
        openDashboard();
        refreshUntil("#datasets", "last build failed");
        assertThat(browser.listTexts("#datasets .badges .badge"))
                .startsWith("1,200 rows not built", "rolled back to v1", "normalized");
        browser.awaitText("#query-warning", "Searches omit the 1,200 rows that version 3 lacks.");
        browser.awaitText("#query-title", "rows of length 1");
    }

    @Test
    void includesUnindexedRowsUnlessAVersionIsSelected() throws InterruptedException {
        api.setDatasets(formatDataset("prints", 2, 1, 2));
        openDashboard();
        browser.clickElement("[name=unindexed]");
        searchVector("1 2", "and the unindexed rows");
        assertThat(api.queries.getLast().request().includeUnindexed()).isTrue();

        selectVersion(2);
        searchVector("1 2", "from version 1 in");
        assertThat(api.queries.getLast().request().includeUnindexed()).isNull();
    }

    @Test
    void neverSwitchesTheDatasetByItself() throws InterruptedException {
        openForm();
        api.setDatasets(formatDataset("faces", 2, 1), formatDataset("prints", 2, 1));
        refreshUntil("#datasets", "faces");
        searchVector("1 2", "from version 1");

        api.setDatasets(formatDataset("faces", 2, 1));
        api.setError("runQuery", ErrorCode.NOT_FOUND, "no such dataset");
        refreshUntil("#query-warning", "Dataset prints does not exist");
        assertThat(browser.listTexts(HIT_IDS)).isEmpty();
        searchVector("1 2", "no such dataset");
        assertThat(api.queries).extracting(ScriptedApi.Query::dataset).containsExactly("prints", "prints");
    }

    @ParameterizedTest
    @ValueSource(strings = {"version", "dataset", "vector", "k", "type", "random"})
    void removesTheAnswerWhenTheQueryChanges(String change) throws InterruptedException {
        api.setDatasets(formatDataset("prints", 2, 1, 2), formatDataset("textures", 2, 1));
        openForm();
        searchVector("1 2", "from version");
        switch (change) {
            case "version" -> selectVersion(2);
            case "dataset" -> selectVersion(3);
            case "type" -> browser.selectOption("radius");
            case "random" -> browser.clickElement("#random-query");
            default -> browser.typeText("[name=" + change + "]", "3");
        }
        assertThat(browser.listTexts("#answer")).containsExactly("");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresALateAnswer(boolean changesDataset) throws InterruptedException {
        api.setDatasets(formatDataset("prints", 2, 1), formatDataset("textures", 2, 1));
        openForm();
        browser.runScript("""
                const fetchOriginal = fetch;
                window.replies = [];
                window.fetch = (...parameters) => {
                  const response = fetchOriginal(...parameters);
                  replies.push(response.then((reply) => reply.clone().text()).catch(() => null));
                  return response;
                };""");
        CompletableFuture<String> lateAnswer = api.deferReply("runQuery");
        searchVector("1 2", "Searching");
        Browser.waitUntil(() -> !api.queries.isEmpty());
        if (changesDataset) {
            selectVersion(2);
        } else {
            api.setReply("runQuery", formatAnswer(1, 8));
            searchVector("3 4", "from version 1");
        }
        lateAnswer.complete(formatAnswer(1, 7));
        browser.runScript("return Promise.all(replies).then(() => new Promise((resolve) => setTimeout(resolve, 100)))");
        assertThat(String.join(",", browser.listTexts(HIT_IDS))).isEqualTo(changesDataset ? "" : "8");
    }

    @Test
    void removesTheTreeOfThePreviousDatasetAtOnce() throws InterruptedException {
        api.setDatasets(formatDataset("prints", 2, 1), formatDataset("textures", 2, 1));
        openDashboard();
        browser.awaitText("#tree-details", "10 rows");
        CompletableFuture<String> root = api.deferReply("getTreeNode");
        selectVersion(2);
        assertThat(browser.listTexts("#tree-map .tile, #tree-details")).containsExactly("");
        root.complete("{row_count: 3, children: []}");
        browser.awaitText("#tree-details", "3 rows");
    }

    @Test
    void searchesWithoutALeader() throws InterruptedException {
        api.setError("listDatasets", ErrorCode.UNAVAILABLE, "no leader is available");
        openDashboard();
        browser.awaitText("#alert", "no leader is available");
        searchVector("1 2", "Enter the name of a dataset.");
        browser.typeText("#dataset-name", "textures");
        searchVector("1 2", "from version 1");
        assertThat(api.queries).extracting(ScriptedApi.Query::dataset).containsExactly("textures");

        api.setDatasets(formatDataset("prints", 2, 1), formatDataset("textures", 2, 1));
        refreshUntil("#query-title", "textures, version 1");
        assertThat(browser.listTexts(HIT_IDS)).containsExactly("7");
    }

    @TestFactory
    Stream<DynamicTest> readsAPastedVector() throws InterruptedException {
        openForm();
        return Stream.of(
                        "0,5;-1,25",
                        "0,5\t-1,25\n",
                        "5,0E-01\n-1,25",
                        "\"0,5\",\"-1,25\"",
                        "0.5,-1.25,",
                        "0.5,\n-1.25",
                        "(0.5, -1.25)",
                        "[\n\t\t0.5,\n\t\t-1.25\n]",
                        "0,500\t-1,250",
                        "[[ 0.5  \u22121.25]]",
                        "array([ 0.5 ,\n       -1.25], shape=(2,), dtype=float32)",
                        "[np.float32(0.5), np.float32(-1.25)]",
                        "tensor([ 0.5000, -1.2500], device='cuda:0', grad_fn=<SelectBackward0>)")
                .map(text -> dynamicTest(text, () -> {
                    api.queries.clear();
                    searchVector(text, "from version 1");
                    assertThat(api.queries.getLast().request().vector()).containsExactly(0.5, -1.25);
                }));
    }

    @TestFactory
    Stream<DynamicTest> refusesAVectorThatItCouldMisread() throws InterruptedException {
        api.setDatasets(formatDataset("prints", 4, 1));
        openForm();
        return Stream.of(
                createRefusalTest("0,5;1,25", "vector [0.5, 1.25] has dimension 2, but prints has dimension 4"),
                createRefusalTest("0,5, 1,25", "the others may be decimal commas"),
                createRefusalTest("1.234,5;2;3", "contains '1.234,5'"),
                createRefusalTest("1,234\t5,678\t1\t2", "may be a decimal comma or a thousands separator"),
                createRefusalTest(
                        "1200,3400\n560,780\n1,2\n3,4", "a number with a decimal comma or one of several rows"),
                createRefusalTest("1\t2\n3\t4", "vector has several rows"),
                createRefusalTest("1.5,2\n3,4.5", "vector has several rows"),
                createRefusalTest("(1, 2), (3, 4)", "vector has several rows"),
                createRefusalTest("1\t\t2\t3\t4", "vector has no value at index 1"),
                createRefusalTest("(0.50)\t1.25\t(2.00)\t0.10", "contains '(0.50)'"),
                createRefusalTest("(5.0E-01)\t1.2E+00\t2.0E+00\t1.0E-01", "contains '(5.0E-01)'"),
                createRefusalTest("1.\t(5.)\t2.\t3.", "contains '(5.)'"),
                createRefusalTest("1,2,,3,4", "vector has no value at index 2"),
                createRefusalTest("[[1, 2], [3, 4]]", "vector has several rows"),
                createRefusalTest("[1, 2, ..., 3, 4]", "vector is abbreviated"));
    }

    /** Each text has as many groups of digits as the dataset has axes, so the dimension check cannot refuse it. */
    @TestFactory
    Stream<DynamicTest> refusesAFormThatIsNotListed() throws InterruptedException {
        openForm();
        return Stream.of(
                createRefusalTest("0,05", "'05' may be part of a number"),
                createRefusalTest("1,000", "'000' may be part of a number"),
                createRefusalTest("-0,5", "'-0' may be part of a number"),
                createRefusalTest("1 024", "'024' may be part of a number"),
                createRefusalTest("1'234.5", "contains '1'234.5'"),
                createRefusalTest("1\u202f234", "contains '1\u202f234'"),
                createRefusalTest("sqrt(4), exp(1)", "contains 'sqrt(4)'"),
                createRefusalTest("exp([4, 1])", "contains 'exp([4'"),
                createRefusalTest("[1, 2", "contains '[1'"));
    }

    @Test
    @ExpectedToFail("K255: at dimension 2, one number with a decimal comma equals two integers")
    void refusesOneNumberWithADecimalComma() throws InterruptedException {
        openForm();
        browser.pasteText("[name=vector]", "1,5");
        browser.clickElement("#query-form .primary");
        Browser.waitUntil(() -> !browser.listTexts("#answer").contains("Searching…"));

        assertThat(api.queries).isEmpty();
    }

    @Test
    void readsARadiusWithADecimalComma() throws InterruptedException {
        openForm();
        browser.selectOption("radius");
        browser.typeText("[name=radius]", "0,25");
        searchVector("1 2", "from version 1");
        assertThat(api.queries.getLast().request().radius()).isEqualTo(0.25);
    }

    @Test
    void refusesARadiusThatMayHaveAThousandsSeparator() throws InterruptedException {
        openForm();
        browser.selectOption("radius");
        browser.typeText("[name=radius]", "1,000");
        searchVector("1 2", "may be a decimal comma or a thousands separator");
        assertThat(api.queries).isEmpty();
    }

    @Test
    void explainsADecimalCommaInOneDimension() throws InterruptedException {
        api.setDatasets(formatDataset("prints", 1, 1));
        openForm();
        searchVector("0,5", "write a decimal point");
    }

    @Test
    void listsTheNearestHitsOfALargeRadius() throws InterruptedException {
        List<Integer> ids = IntStream.range(0, 1000).boxed().toList();
        api.setReply("runQuery", "{version: 4, ids: %s, squared_distances: %s}".formatted(ids, ids));
        openForm();
        browser.selectOption("radius");
        searchVector("1 2", "These are the nearest hits");
        assertThat(api.queries.getLast().request())
                .extracting("type", "k", "version")
                .containsExactly("knn", 1000, 4L);
    }

    @Test
    void showsTheFieldsOfTheTypeThatTheBrowserRestores() throws InterruptedException {
        openForm();
        browser.selectOption("radius");
        browser.openPage(getEndpoint() + "/health");
        browser.runScript("history.back()");
        browser.awaitText("#tree-details", "10 rows");
        browser.awaitElement("[name=radius]");
        assertThat(browser.runScript("return document.querySelector('[name=type]').value"))
                .isEqualTo("radius");
        assertThat(browser.isVisible("[name=k]")).isFalse();
    }

    /** The script holds two of the browser's six connections, as another window would. */
    @Test
    void searchesWhileThePanelsWaitForALeader() throws InterruptedException {
        List<String> methodNames = List.of("getClusterStatus", "listBuilds", "listSchedules", "listDatasets");
        openForm();
        browser.awaitText("#nodes", "worker-0");
        browser.awaitText("#builds", "No build");
        methodNames.forEach(name -> api.setError(name, ErrorCode.UNAVAILABLE, "no leader"));
        refreshUntil(".stale #nodes", "worker-0");
        refreshUntil(".stale #builds", "No build");
        refreshUntil(".stale #datasets", "prints");
        methodNames.forEach(api::deferReply);
        api.deferReply("listImports");
        browser.runScript("""
                // A request that timed out would free its connection.
                const createTimeout = AbortSignal.timeout;
                AbortSignal.timeout = (millis) => (millis > 10_000 ? new AbortController().signal : createTimeout.call(AbortSignal, millis));
                document.dispatchEvent(new Event('visibilitychange'));
                ['', '?'].forEach((suffix) => fetch('v1/imports' + suffix, { cache: 'no-store' }).catch(() => null));""");
        searchVector("1 2", "from version 1");
    }

    private DynamicTest createRefusalTest(String text, String expectedMessage) {
        return dynamicTest(text, () -> {
            searchVector(text, expectedMessage);
            assertThat(api.queries).isEmpty();
        });
    }

    private void openForm() throws InterruptedException {
        openDashboard();
        browser.awaitText("#tree-details", "10 rows");
    }

    private void selectVersion(int rowNumber) throws InterruptedException {
        browser.clickElement("#datasets tr:nth-child(" + rowNumber + ") button");
    }

    private void searchVector(String text, String expectedAnswer) throws InterruptedException {
        browser.pasteText("[name=vector]", text);
        browser.clickElement("#query-form .primary");
        browser.awaitText("#answer", expectedAnswer);
    }
}
