package dev.cohash.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Alert;

/**
 * Saved queries, their links and the history, in the browser and across a restart and a restore.
 */
class ConsoleWorkspaceTest {
  private static final String PASSWORD = "secret";
  private static final String DELETE_SQL = "DELETE FROM numbers";
  private static final String SAMPLED_SQL = "SELECT sum(n % 7) FROM numbers";

  @TempDir Path directory;

  @Test
  void keepsSavedQueriesAndTheHistoryOfEachRole() throws IOException, SQLException {
    try (ConsolePage page = new ConsolePage(directory)) {
      String fragment;
      try (TestCluster cluster = startCluster("source")) {
        executeSql(
            cluster,
            "CREATE TABLE numbers AS SELECT * FROM generate_series(1, 1000) n",
            "CREATE ROLE maria PASSWORD 'secret'",
            "GRANT SELECT ON numbers TO maria");
        page.logIn(cluster.getHttpUrl(), "maria", PASSWORD);
        page.runSql("SET cohash.sample_percent = 50; " + SAMPLED_SQL);
        page.awaitText(".banner.warning", "Approximate");
        saveQuery(page, "cleanup", "SELECT 'password'");
        page.awaitText("#saved-message", "is never saved");
        saveQuery(page, "cleanup", DELETE_SQL);
        page.awaitText("#saved-message", "Saved.");
        fragment =
            URI.create(String.valueOf(page.findElement("#saved-link").getDomProperty("value")))
                .getFragment();
      }
      try (TestCluster cluster = startCluster("source")) {
        checkHistory(page, cluster);
        checkLink(page, cluster, fragment);
        executeSql(cluster, "BACKUP TO '%s'".formatted(directory.resolve("backup")));
      }
      try (TestCluster cluster = startCluster("target")) {
        executeSql(cluster, "RESTORE FROM '%s'".formatted(directory.resolve("backup")));
        checkDeletion(page, cluster, fragment);
      }
    }
  }

  private static void checkHistory(ConsolePage page, TestCluster cluster) {
    page.logIn(cluster.getHttpUrl(), "maria", PASSWORD);
    page.findElement("#history-tab").click();

    page.awaitText("#query-history", SAMPLED_SQL);
    assertThat(page.listTexts("#query-history tbody tr"))
        .singleElement()
        .asString()
        .contains("4 of 8 partitions: 4 not sampled", "the sample to 50", " ms on the nodes");
    page.findElement("#query-history .profile summary").click();
    page.awaitText("#query-history .profile", "Finished on half after");

    page.findElement("#query-history button").click();
    assertThat(page.getEditorText()).isEqualTo(SAMPLED_SQL);
  }

  /** The link is opened before the login, and then again over a draft. */
  private static void checkLink(ConsolePage page, TestCluster cluster, String fragment) {
    String link = cluster.getHttpUrl() + "#" + fragment;
    page.logIn(link, "admin", TestCluster.PASSWORD);
    page.awaitText("#saved-message", "Shared by maria, and not run");
    assertThat(page.getEditorText()).isEqualTo(DELETE_SQL);
    assertThat(page.listTexts("#saved-queries button")).isEmpty();

    page.setEditorText("SELECT 'draft'");
    page.getBrowser().get(link);
    page.awaitText("#history", "SELECT 'draft'");
    assertThat(page.getEditorText()).isEqualTo(DELETE_SQL);

    page.runSql("SELECT count(*) FROM numbers");
    page.awaitText("#results td", "1,000");
  }

  private static void checkDeletion(ConsolePage page, TestCluster cluster, String fragment) {
    page.logIn(cluster.getHttpUrl(), "maria", PASSWORD);
    page.awaitText("#saved-queries", "cleanup");
    page.findElement("#saved-queries button").click();
    page.awaitText("#saved-message", "Opened");
    assertThat(page.getEditorText()).isEqualTo(DELETE_SQL);
    assertThat(page.findElement("#saved-link").getDomProperty("value")).endsWith(fragment);

    page.findElement("#delete-query").click();
    page.getBrowser().switchTo().alert().accept();
    page.awaitText("#saved-message", "Deleted");
    page.getBrowser().get(cluster.getHttpUrl() + "#" + fragment);

    page.awaitText("#saved-message", "it may have been deleted");
  }

  private static void saveQuery(ConsolePage page, String name, String sql) {
    page.setEditorText(sql);
    page.findElement("#save").click();
    Alert prompt = page.getBrowser().switchTo().alert();
    prompt.sendKeys(name);
    prompt.accept();
  }

  private TestCluster startCluster(String name) throws IOException {
    return TestCluster.start(directory.resolve(name), 2, 8);
  }

  private static void executeSql(TestCluster cluster, String... statements) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      for (String sql : statements) {
        Sql.execute(connection, sql);
      }
    }
  }
}
