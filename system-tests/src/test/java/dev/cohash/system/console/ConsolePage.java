package dev.cohash.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The web console in a headless Chromium. */
final class ConsolePage implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Path downloadDirectory;
  private final ChromeDriver browser;

  ConsolePage(Path downloadDirectory, String... extraArguments) {
    this.downloadDirectory = downloadDirectory;
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1440,900",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync")
            .addArguments(extraArguments)
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloadDirectory.toString()));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  ChromeDriver getBrowser() {
    return browser;
  }

  @Override
  public void close() {
    browser.quit();
  }

  /** Opens {@code url} with an empty session storage, and logs in. */
  void logIn(String url, String user, String password) {
    browser.get(URI.create(url).resolve("/icon.svg").toString());
    browser.executeScript("sessionStorage.clear()");
    browser.get(url);
    findElement("#user").sendKeys(user);
    findElement("#password").sendKeys(password, Keys.ENTER);
    awaitText("#current-user", user);
    findElement("#deadline option[value='1min']").click();
  }

  void runSql(String sql) {
    setEditorText(sql);
    pressEditorKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));
  }

  void setEditorText(String text) {
    browser.executeScript(
        "arguments[0].CodeMirror.setValue(arguments[1])", findElement(".CodeMirror"), text);
  }

  String getEditorText() {
    return String.valueOf(
        browser.executeScript(
            "return arguments[0].CodeMirror.getValue()", findElement(".CodeMirror")));
  }

  void pressEditorKeys(CharSequence... keys) {
    browser.executeScript("arguments[0].CodeMirror.focus()", findElement(".CodeMirror"));
    browser.switchTo().activeElement().sendKeys(keys);
  }

  List<String> exportCsv(String fileName) throws IOException {
    Path file = downloadFile(".export", fileName);
    List<String> lines = Files.readAllLines(file);
    Files.delete(file);
    return lines;
  }

  Path downloadFile(String buttonSelector, String fileName) {
    findElement(buttonSelector).click();
    Path file = downloadDirectory.resolve(fileName);
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> Files.size(file) > 0);
    return file;
  }

  void awaitText(String selector, String expected) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(findElement(selector).getText()).contains(expected));
  }

  WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  List<String> listTexts(String selector) {
    return browser.findElements(By.cssSelector(selector)).stream()
        .map(WebElement::getText)
        .toList();
  }

  private static File findProgram(String name) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv("PATH"))
        .map(pathEntry -> new File(pathEntry, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> abort(name + " is not on the PATH; install chromium and chromium-driver"));
  }
}
