package org.gngtree.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.cluster.monitor.QueryCounters;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.http.ApiLimits;
import org.gngtree.server.http.ApiServer;
import org.gngtree.server.http.HttpOptions;
import org.gngtree.server.monitor.AuditLog;
import org.gngtree.server.monitor.NodeMonitors;
import org.gngtree.server.monitor.RequestCounters;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A browser and the real HTTP server over a {@link ScriptedApi}, shared by the tests of one class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class DashboardFixture {
    final ScriptedApi api = new ScriptedApi();

    @AutoClose
    Browser browser;

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @AutoClose
    private AuditLog auditLog;

    @AutoClose
    private ApiServer server;

    @BeforeAll
    void startServerAndBrowser(@TempDir Path directory) throws IOException {
        browser = new Browser(directory.resolve("profile"));
        auditLog = AuditLog.start(Files.createDirectory(directory.resolve("audit")), AuditLog.DEFAULT_MAX_FILE_BYTES);
        server = ApiServer.start(
                api.createProxy(),
                null,
                new NodeMonitors(
                        new QueryCounters("coordinator-0"),
                        new WorkCounters(),
                        new RequestCounters(),
                        auditLog,
                        new MemoryBudget(scheduler, 1L << 30),
                        List.of(directory)),
                new HttpOptions(NodeAddress.LOOPBACK_HOST, 0, null, ApiLimits.DEFAULT));
    }

    @BeforeEach
    void resetState() {
        api.resetReplies();
        browser.setViewportWidth(Browser.DESKTOP_WIDTH);
    }

    /** The console may list requests that the script failed, but no exception or Content-Security-Policy violation. */
    @AfterEach
    void checkConsole() {
        browser.openPage("about:blank");
        assertThat(browser.takeConsoleMessages()).allMatch(message -> message.contains("Failed to load resource"));
    }

    String getEndpoint() {
        return "http://" + NodeAddress.LOOPBACK_HOST + ":" + server.getPort();
    }

    void openDashboard() {
        browser.openPage(getEndpoint());
    }

    /** Skips the polling intervals: the page refreshes all panels when its tab becomes visible. */
    void refreshUntil(String selector, String expectedText) throws InterruptedException {
        Object timer = browser.runScript(
                "return setInterval(() => document.dispatchEvent(new Event('visibilitychange')), 50)");
        browser.awaitText(selector, expectedText);
        browser.runScript("clearInterval(arguments[0])", timer);
    }
}
