package org.gngtree.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.cli.dashboard.ScriptedApi.formatBuild;
import static org.gngtree.cli.dashboard.ScriptedApi.formatDataset;
import static org.gngtree.cli.dashboard.ScriptedApi.formatWorker;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ErrorCode;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Checks what the summary, the tables and the timeline say about scripted states of a cluster. */
class StatusPanelsIT extends DashboardFixture {
    private static final String COMMITTED =
            "state: 'committed', version: 1, elapsed_seconds: 34.5, phase_seconds: {scan: 1, shards: 3.5}";
    private static final String FAILED = "state: 'failed', error: 'every replica of input file chunk-12 is lost'";
    private static final String RUNNING = "state: 'running', phase: 'shards', progress: ";

    @Test
    void separatesTheWaitFromTheDurationOfABuild() throws InterruptedException {
        api.setBuilds(formatBuild(1, "prints", COMMITTED));
        openDashboard();
        browser.awaitText("#builds", "version 1 in 4.5 s, plus 30 s of waiting");
    }

    @Test
    void reportsAFailedBuildUntilItsDatasetHasCommittedAgain() throws InterruptedException {
        String failed = formatBuild(1, "prints", FAILED);
        api.setBuilds(failed, formatBuild(2, "textures", COMMITTED), formatBuild(3, "prints", "state: 'cancelled'"));
        openDashboard();
        browser.awaitText("#summary .bad", "Last build of printsfailed");
        assertThat(browser.listTexts("#summary strong")).doesNotContain("idle");

        api.setBuilds(failed, formatBuild(4, "prints", "state: 'queued', waiting_reason: 'no disk space'"));
        refreshUntil("#summary .warning", "1 queued");
        assertThat(browser.listTexts("#summary strong")).contains("failed");

        api.setBuilds(failed, formatBuild(4, "prints", COMMITTED), formatBuild(5, "deleted", FAILED));
        refreshUntil("#summary", "idle");
    }

    @Test
    void omitsTheFailedBuildOfAnEarlierDatasetWithTheSameName() throws InterruptedException {
        api.setBuilds(formatBuild(1, "prints", FAILED));
        openDashboard();
        browser.awaitText("#summary .bad", "Last build of printsfailed");
        api.setDatasets("{name: 'prints', dimension: 2, versions: [], first_build_id: 3}");
        refreshUntil("#summary", "idle");
    }

    @Test
    void distinguishesAPendingHeartbeatFromANodeThatIsDown() throws InterruptedException {
        api.setNodes(9, formatWorker("worker-0", "alive: true"), formatWorker("worker-1", "heartbeat_pending: true"));
        openDashboard();
        browser.awaitText("#nodes", "worker-1unknown");
        assertThat(browser.listTexts("#summary .bad, #summary .warning, #nodes .bad"))
                .isEmpty();

        api.setNodes(9, formatWorker("worker-0", "alive: true"), formatWorker("worker-1", "alive: false"));
        refreshUntil("#nodes", "worker-1down");
        assertThat(browser.listTexts("#summary .bad, #summary .warning"))
                .containsExactly("Workers up1 of 2", "Under-replicated files9");
    }

    @Test
    void showsTheReleaseOfEachNode() throws InterruptedException {
        api.setNodes(
                0,
                formatWorker("worker-0", "alive: true, release: '0.3.1'"),
                formatWorker("worker-1", "release: '0.2.0 or older'"));
        openDashboard();
        browser.awaitText("#nodes", "worker-0upzone-00.3.1");
        browser.awaitText("#nodes", "worker-1downzone-00.2.0 or older");
    }

    @Test
    void warnsOfFilesInTooFewZones() throws InterruptedException {
        api.setReply("getClusterStatus", "{zone_violation_count: 85, nodes: []}");
        openDashboard();
        browser.awaitText("#summary .warning", "Files in too few zones85");
    }

    @Test
    void marksPanelsAsOutOfDateWhileTheServingNodeIsHung() throws Exception {
        openDashboard();
        browser.awaitText("#summary .good", "Workers up");
        CompletableFuture<String> status = api.deferReply("getClusterStatus");
        refreshUntil("#alert", "No reply within 4 s");
        assertThat(browser.listTexts("#summary .good")).isEmpty();
        assertThat(browser.isVisible(".stale #nodes")).isTrue();
        browser.saveScreenshot("hung-node");

        status.complete("{nodes: [" + formatWorker("worker-0", "alive: true") + "]}");
        browser.awaitText("#summary .good", "Workers up");
        assertThat(browser.isVisible("#alert")).isFalse();
    }

    @Test
    void marksThePanelsThatShowTheDataOfAFailedRequest() throws InterruptedException {
        api.setBuilds(formatBuild(1, "prints", COMMITTED));
        openDashboard();
        browser.awaitText("#tree-details", "10 rows");
        api.setError("listDatasets", ErrorCode.UNAVAILABLE, "no leader");
        api.setError("listBuilds", ErrorCode.UNAVAILABLE, "no leader");
        for (String title : List.of("#query-title", "#tree-title", "#timeline-title")) {
            refreshUntil(".stale " + title, "prints");
        }
    }

    @Test
    void saysNothingAboutBuildsThatItCouldNotList() throws InterruptedException {
        api.setError("listBuilds", ErrorCode.UNAVAILABLE, "no leader");
        openDashboard();
        browser.awaitText("#alert", "no leader");
        assertThat(browser.listTexts("#stragglers")).containsExactly("");
    }

    @Test
    void keepsTheHeightOfAnEmptyTimelineWhileItLoads() throws InterruptedException {
        String heightScript = "return document.getElementById('timeline').offsetHeight";
        CompletableFuture<String> builds = api.deferReply("listBuilds");
        openDashboard();
        browser.awaitElement("#content");
        Object initialHeight = browser.runScript(heightScript);
        builds.complete("[]");
        browser.awaitText("#stragglers", "No build is running or committed.");
        assertThat(browser.runScript(heightScript)).isEqualTo(initialHeight);
    }

    @Test
    void countsEveryRunningBuild() throws InterruptedException {
        api.setBuilds(formatBuild(1, "prints", RUNNING + 0.25), formatBuild(2, "textures", RUNNING + 0.5));
        openDashboard();
        browser.awaitText("#queue-summary", "2 running, 0 queued");
    }

    @Test
    void followsTheWorkersOfTheShownShard() throws InterruptedException {
        String treeNode = "{row_count: 10, shard: 0, workers: ['%s'], children: []}";
        api.setReply("getTreeNode", treeNode.formatted("worker-0"));
        openDashboard();
        browser.awaitText("#tree-details", "on worker-0");
        api.setReply("getTreeNode", treeNode.formatted("worker-1"));
        refreshUntil("#tree-details", "on worker-1");
    }

    @Test
    void blamesOnlyTheTreeForItsUnansweredRequests() throws InterruptedException {
        CompletableFuture<String> root = api.deferReply("getTreeNode");
        openDashboard();
        refreshUntil(".stale #tree-map", "Loading");
        api.deferReply("getTreeNode");
        root.complete("{row_count: 8, children: %s}"
                .formatted(IntStream.range(0, 8)
                        .mapToObj("{index: %d, row_count: 1}"::formatted)
                        .toList()));

        browser.awaitText("#tree-details", "8 children");
        api.setBuilds(formatBuild(1, "prints", RUNNING + 0.25));
        refreshUntil("#builds", "25%");
    }

    @Test
    void requestsAnIncompleteProfileAgain() throws InterruptedException {
        api.setBuilds(formatBuild(1, "prints", COMMITTED));
        setProfile(3, index -> formatTasks(index, 5, 1), "'worker-3'");
        openDashboard();
        browser.awaitText("#timeline-warning", "worker-3");
        setProfile(4, index -> formatTasks(index, 5, 1), "");
        browser.awaitText("#stragglers", "No stragglers.");
    }

    @Test
    void tellsHowToFillAnEmptyCluster() throws Exception {
        api.setDatasets();
        api.setNodes(0);
        openDashboard();
        assertThat(browser.awaitElement("#setup").getText())
                .contains("GNGTREE_ENDPOINT=" + getEndpoint(), "gngtree dataset import", "gngtree build submit");
        browser.awaitText("#node-advice", "No worker has registered");
        browser.saveScreenshot("empty-cluster");

        api.setDatasets(formatDataset("prints", 2));
        refreshUntil("#setup", "gngtree build submit prints");
        api.setDatasets(formatDataset("prints", 2, 1));
        refreshUntil("#query-title", "prints, version 1");
        assertThat(browser.isVisible("#setup")).isFalse();
    }

    @Test
    void keepsTheFocusAndSelectedTextAcrossRefreshes() throws InterruptedException {
        api.setBuilds(formatBuild(1, "prints", RUNNING + 0.25));
        openDashboard();
        browser.awaitElement("#builds button").sendKeys(Keys.ENTER);
        browser.runScript("getSelection().selectAllChildren(document.querySelector('#builds td.text'))");
        api.setBuilds(formatBuild(1, "prints", RUNNING + 0.5), formatBuild(2, "textures", "state: 'queued'"));
        refreshUntil("#builds", "50%");
        assertThat(browser.listTexts("#builds :focus")).containsExactly("1");
        assertThat(browser.runScript("return getSelection().toString().trim()")).isEqualTo("prints");

        browser.awaitElement("#builds :focus").sendKeys(Keys.TAB);
        api.setBuilds(formatBuild(1, "prints", COMMITTED), formatBuild(2, "textures", RUNNING + 0.75));
        refreshUntil("#builds tbody tr:first-child", "75%");
        assertThat(browser.listTexts("#builds :focus")).containsExactly("2");
    }

    @Test
    void keepsTheFocusInTheTreeWhenDescending() throws InterruptedException {
        openDashboard();
        browser.awaitText("#tree-details", "10 rows");
        api.setReply("getTreeNode", "{row_count: 10, children: []}");
        browser.awaitElement("#tree-map .tile").sendKeys(Keys.ENTER);
        browser.awaitText("#tree-map:focus-within", "This node is a leaf.");
    }

    @Test
    void showsEveryCellOnANarrowScreen() throws Exception {
        api.setDatasets(formatDataset("fingerprints", 64, 1, 2));
        api.setBuilds(
                formatBuild(1, "fingerprints", COMMITTED),
                formatBuild(2, "fingerprints", FAILED),
                formatBuild(3, "fingerprints", RUNNING + 0.25));
        api.setReply("listSchedules", """
                [{dataset: 'fingerprints', cron: '0 2 * * *', time_zone: 'America/Los_Angeles',
                  next_due_time: '2027-01-02T10:00:00Z'}]""");
        setProfile(4, index -> formatTasks(index, 6, 1), "");
        browser.setViewportWidth(390);
        openDashboard();
        for (String table : List.of("#builds", "#schedules", "#datasets", "#nodes")) {
            browser.awaitElement(table + " td");
        }
        browser.awaitText("#stragglers", "4 workers");
        browser.saveScreenshot("narrow-screen");
        assertThat(browser.runScript("""
                const isBroken = (cell) => {
                  const range = document.createRange();
                  range.selectNodeContents(cell);
                  return cell.children.length === 0 && !cell.textContent.includes(' ') && range.getClientRects().length > 1;
                };
                const isClipped = (cell) =>
                  cell.getBoundingClientRect().right > cell.closest('.scroll').getBoundingClientRect().right;
                return [...document.querySelectorAll('td')]
                  .filter((cell) => isBroken(cell) || isClipped(cell)).map((cell) => cell.textContent);""")).isEqualTo(List.of());
        assertThat((Long) browser.runScript("return document.documentElement.scrollWidth"))
                .isLessThanOrEqualTo(390);
    }

    /** Worker 137 is slow and late, 250 is so slow that it got one shard, and 9 is late because it waited for a peer. */
    @Test
    void findsTheStragglersAmong400Workers() throws Exception {
        api.setBuilds(formatBuild(1, "prints", COMMITTED));
        setProfile(
                400,
                index -> switch (index) {
                    case 9 -> formatTasks(index, 5, 4);
                    case 137 -> formatTasks(index, 8, 1);
                    case 250 -> formatProfileNode(index, List.of("{name: 'Build shard 0', duration_seconds: 40}"));
                    default -> formatTasks(index, 5, 1 + index % 5 / 20.0);
                },
                "");
        openDashboard();
        browser.awaitText(
                "#stragglers", "Stragglers: worker-250 (8.0 times as slow), worker-137 (+23.2 s, 1.6 times as slow).");
        assertThat(browser.awaitElement("#timeline").getSize().height).isBetween(800, 900);
        assertThat(readTooltip(2)).startsWith("worker-250:");
        browser.saveScreenshot("400-workers");
        browser.selectOption("name");
        assertThat(readTooltip(399 * 2)).startsWith("worker-399:");
    }

    /** Worker 3 was slow and has restarted, worker 4 is unreachable, and worker 1 had to wait for them. */
    @Test
    void marksMissingDataInsteadOfBlamingAHealthyWorker() throws Exception {
        api.setBuilds(formatBuild(1, "<img src=x>", COMMITTED));
        setProfile(
                4,
                index -> index == 3 ? formatProfileNode(index, List.of()) : formatTasks(index, 5, index == 1 ? 4 : 1),
                "'worker-3', 'worker-4'");
        openDashboard();
        browser.awaitText("#timeline-title", "build 1 of <img src=x>");
        browser.awaitText("#stragglers", "No stragglers in the recorded tasks.");
        browser.awaitText("#timeline-warning", "Data is missing for worker-3, worker-4.");
        assertThat(readTooltip(0)).isEqualTo("worker-3: data is missing");
        browser.saveScreenshot("missing-data");
    }

    /** Points at the timeline, {@code offset} pixels below the top of its first row. */
    private String readTooltip(int offset) {
        browser.runScript("""
                const canvas = document.getElementById('timeline');
                const { left, top } = canvas.getBoundingClientRect();
                canvas.dispatchEvent(
                  new MouseEvent('mousemove', { clientX: left + 200, clientY: Math.ceil(top) + 24 + arguments[0] }));""", offset);
        return browser.listTexts("#timeline-tooltip").getFirst();
    }

    private void setProfile(int workerCount, IntFunction<String> formatNode, String incompleteWorkers) {
        api.setReply(
                "getBuildProfile",
                "{phases: [{name: 'shards', duration_seconds: 72}], nodes: %s, incomplete_workers: [%s]}"
                        .formatted(
                                IntStream.range(0, workerCount)
                                        .mapToObj(formatNode)
                                        .toList(),
                                incompleteWorkers));
    }

    /** Returns a worker that builds and replicates eight shards in sequence. */
    private static String formatTasks(int workerIndex, double buildSeconds, double replicateSeconds) {
        return formatProfileNode(
                workerIndex,
                IntStream.range(0, 8)
                        .mapToObj(shard -> {
                            double startSeconds = shard * (buildSeconds + replicateSeconds);
                            return """
                    {name: 'Build shard %s', start_seconds: %s, duration_seconds: %s},
                    {name: 'Replicate shard %s', start_seconds: %s, duration_seconds: %s}""".formatted(
                                            shard,
                                            startSeconds,
                                            buildSeconds,
                                            shard,
                                            startSeconds + buildSeconds,
                                            replicateSeconds);
                        })
                        .toList());
    }

    private static String formatProfileNode(int workerIndex, List<String> spans) {
        return "{name: 'worker-%d', role: 'worker', phases: {}, spans: %s}".formatted(workerIndex, spans);
    }
}
