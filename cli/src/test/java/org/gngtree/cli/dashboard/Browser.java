package org.gngtree.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Elements are named by CSS selectors. */
public final class Browser implements AutoCloseable {
    static final int DESKTOP_WIDTH = 1400;
    private static final int WINDOW_HEIGHT = 2400;
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final ChromeDriver driver;

    /** Skips the test unless {@code chromium} and {@code chromedriver} are on PATH. */
    public Browser(Path profileDirectory) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-back-forward-cache",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage",
                        "--window-size=" + DESKTOP_WIDTH + "," + WINDOW_HEIGHT,
                        "--user-data-dir=" + profileDirectory);
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        // The test's cluster has its own certificate authority.
        options.setAcceptInsecureCerts(true);
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    public void openPage(String url) {
        driver.get(url);
    }

    void reloadPage() {
        driver.navigate().refresh();
    }

    /**
     * Clicks the center of an element, and fails if another one covers it. One script locates and clicks it, because a
     * refresh can move it between these two steps of {@link WebElement#click}.
     */
    public void clickElement(String selector) throws InterruptedException {
        awaitElement(selector);
        runScript("""
                const element = document.querySelector(arguments[0]);
                element.scrollIntoView({ block: 'nearest' });
                const { x, y, width, height } = element.getBoundingClientRect();
                const target = document.elementFromPoint(x + width / 2, y + height / 2);
                if (!element.contains(target)) {
                  throw new Error(`${arguments[0]} is covered by ${target?.cloneNode().outerHTML}`);
                }
                element.focus();
                target.click();""", selector);
    }

    public void selectOption(String value) {
        driver.findElement(By.cssSelector("option[value=" + value + "]")).click();
    }

    void selectFile(String selector, Path file) throws InterruptedException {
        awaitElement(selector).sendKeys(file.toString());
    }

    public void typeText(String selector, String text) throws InterruptedException {
        WebElement element = awaitElement(selector);
        element.clear();
        element.sendKeys(text);
    }

    /** Replaces the text of a field in one input event. Unlike typed text, it may contain tabs. */
    void pasteText(String selector, String text) {
        runScript(
                "document.querySelector(arguments[0]).select(); document.execCommand('insertText', false, arguments[1])",
                selector,
                text);
    }

    /** Emulates the width, because a window cannot be as narrow as a phone. */
    void setViewportWidth(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", WINDOW_HEIGHT, "deviceScaleFactor", 1, "mobile", false));
    }

    public WebElement awaitElement(String selector) throws InterruptedException {
        waitUntil(() -> isVisible(selector));
        assertThat(isVisible(selector)).as("%s is visible", selector).isTrue();
        return driver.findElement(By.cssSelector(selector));
    }

    public void awaitText(String selector, String expectedText) throws InterruptedException {
        waitUntil(() -> String.join("\n", listTexts(selector)).contains(expectedText));
        assertThat(String.join("\n", listTexts(selector))).as(selector).contains(expectedText);
    }

    public boolean isVisible(String selector) {
        return Boolean.TRUE.equals(
                runScript("return document.querySelector(arguments[0])?.checkVisibility()", selector));
    }

    public List<String> listTexts(String selector) {
        var texts = (List<?>) runScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)", selector);
        return texts.stream().map(String::valueOf).toList();
    }

    /** Runs the body of a function, and returns its result once a returned promise has settled. */
    public Object runScript(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Returns the messages since the previous call. They include exceptions and Content-Security-Policy violations. */
    public List<String> takeConsoleMessages() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    public void saveScreenshot(String name) throws IOException {
        Path directory = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    /** Returns after the timeout too, so that the caller's assertion reports the actual state. */
    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean() && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static File findProgram(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseGet(() -> abort(
                        name + " is not on PATH; the dashboard tests need the packages chromium and chromium-driver"));
    }
}
