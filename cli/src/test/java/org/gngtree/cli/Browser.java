package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ChromeDriver driver;

    /** Skips the test unless {@code chromium} and {@code chromedriver} are on PATH. */
    Browser(Path profileDirectory) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage",
                        "--window-size=1400,1700",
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

    void openPage(String url) {
        driver.get(url);
    }

    void clickElement(String selector) throws InterruptedException {
        awaitElement(selector).click();
    }

    void selectOption(String value) {
        driver.findElement(By.cssSelector("option[value=" + value + "]")).click();
    }

    void typeText(String selector, String text) throws InterruptedException {
        WebElement element = awaitElement(selector);
        element.clear();
        element.sendKeys(text);
    }

    WebElement awaitElement(String selector) throws InterruptedException {
        waitUntil(() -> isVisible(selector));
        assertThat(isVisible(selector)).as("%s is visible", selector).isTrue();
        return driver.findElement(By.cssSelector(selector));
    }

    void awaitText(String selector, String expectedText) throws InterruptedException {
        waitUntil(() -> String.join("\n", listTexts(selector)).contains(expectedText));
        assertThat(String.join("\n", listTexts(selector))).as(selector).contains(expectedText);
    }

    boolean isVisible(String selector) {
        return Boolean.TRUE.equals(
                runScript("return document.querySelector(arguments[0])?.checkVisibility()", selector));
    }

    List<String> listTexts(String selector) {
        var texts = (List<?>) runScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)", selector);
        return texts.stream().map(String::valueOf).toList();
    }

    /** Runs the body of a function, and returns its result once a returned promise has settled. */
    Object runScript(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Returns the messages since the previous call. They include exceptions and Content-Security-Policy violations. */
    List<String> takeConsoleMessages() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    void saveScreenshot(String name) throws IOException {
        Path directory = Files.createDirectories(Launcher.DISTRIBUTION_DIRECTORY.resolve("screenshots"));
        Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    /** Returns after the timeout too, so that the caller's assertion reports the actual state. */
    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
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
