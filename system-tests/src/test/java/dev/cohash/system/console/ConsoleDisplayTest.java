package dev.cohash.system.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

/** That the console's tables, charts and editor state nothing false. */
class ConsoleDisplayTest {
  @TempDir static Path directory;
  private static ConsolePage page;
  private static TestCluster cluster;

  @BeforeAll
  static void startProcesses() throws IOException, SQLException {
    page = new ConsolePage(directory);
    cluster = SalesFixture.startCluster(directory.resolve("cluster"));
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    if (page != null) {
      page.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void logIn() {
    page.logIn(cluster.getHttpUrl(), "admin", TestCluster.PASSWORD);
  }

  @ParameterizedTest
  @CsvSource({
    "1 month, '0, 1, 2, 5, 7, 8', MLLMML",
    "1 month, '0, 3', MM",
    "3 months, '0, 1, 3, 4', MLML",
    "1 year, '0, 1, 2, 4', MLLM",
    "7 days, '0, 1, 2, 4', MLLM",
    "1 day, '0, 2, 4, 5', MMML",
    "1 hour, '0, 1, 3, 4', MLML"
  })
  void leavesAGapAtEachPeriodWithoutARow(String period, String periodIndexes, String commands) {
    page.runSql(
        "SELECT timestamp '2024-01-01' + interval '%s' * (id %% 10), count(*) FROM sales WHERE id %% 10 IN (%s) GROUP BY 1"
            .formatted(period, periodIndexes));

    page.awaitText(".banner", "Exact");
    assertThat(
            String.valueOf(page.findElement(".line").getDomAttribute("d")).replaceAll("[^ML]", ""))
        .isEqualTo(commands);
  }

  @Test
  void joinsTheLastDaysOfAdjacentMonths() {
    page.runSql(
        "SELECT (date '2024-02-01' + interval '1 month' * (id % 10))::date - 1, count(*) FROM sales WHERE id % 10 IN (0, 1, 2, 4) GROUP BY 1");

    page.awaitText(".banner", "Exact");
    assertThat(
            String.valueOf(page.findElement(".line").getDomAttribute("d")).replaceAll("[^ML]", ""))
        .isEqualTo("MLLM");
  }

  @Test
  void chartsAnInnerAggregateAsTheKeyOfAnOuterOne() {
    page.runSql(
        """
        SELECT first_day, count(*) FROM (SELECT min(date '2024-01-01' + (id % 5)::int) AS first_day FROM sales GROUP BY id % 20) t GROUP BY 1;
        WITH buyers AS (SELECT count(*) AS sale_count FROM sales GROUP BY least(id % 20, 10))
        SELECT sale_count + 1 AS size, count(*) AS buyer_count FROM buyers GROUP BY sale_count ORDER BY 1""");

    page.awaitText("#results", "Finished");
    assertThat(page.listTexts(".chart option")).containsExactly("count", "buyer_count");
    assertThat(page.listTexts(".chart .time")).contains("2024-01-01");
  }

  @Test
  void givesAnExactNullNoInterval() {
    page.runSql("SELECT sum(id) FROM sales WHERE id % 2 = 2");

    page.awaitText(".banner", "Exact");
    assertThat(page.findElement("#results td").getDomProperty("title")).isEmpty();
  }

  @Test
  void countsPossiblyMissingRowsSeparately() {
    page.runSql(
        "SET cohash.sample_percent = 25; SELECT id % 80, count(*) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 10");

    page.awaitText(".banner.warning", "10 rows, and ");
  }

  @Test
  void exportsAResponseOfThreeByteCharactersAsAWorkbook() {
    page.runSql(
        "SELECT CASE WHEN n > 1000 THEN repeat('語', 10000) END FROM generate_series(1, 1700) n");
    page.awaitText(".banner", "1,700 rows");

    assertThat(page.downloadFile(".export-xlsx", "query-result.xlsx")).isNotEmptyFile();
  }

  @Test
  void keepsColumnsThatAreOnlyNamedLikeBounds() {
    page.runSql(
        "SET cohash.sample_percent = 50; SELECT id AS x, id - 1 AS x_low, id + 1 AS x_high FROM sales LIMIT 3");

    page.awaitText(".banner.warning", "may differ from the exact one");
    assertThat(page.listTexts("#results th")).startsWith("x", "x_low", "x_high");
    assertThat(page.findElement("#results").getText()).doesNotContain("±", "intervals");
  }

  @Test
  void marksRowsAndClaimsNoIntervalsInExplicitMode() {
    page.runSql(
        "SET cohash.answer_mode = explicit; SET cohash.sample_percent = 25; SELECT id % 80, count(*), cohash_answer() FROM sales GROUP BY 1 HAVING count(*) >= 50");

    page.awaitText(".banner.warning", "For their intervals, select cohash_low()");
    assertThat(page.listTexts("#results .badge")).contains("uncertain", "possibly missing");
    assertThat(page.listTexts(".possibly_missing td:nth-child(2)")).containsOnly("?");
  }

  @Test
  void chartsNoNumericKeyInExactMode() {
    page.runSql(
        "SET cohash.answer_mode = exact; SELECT region, 2024 + id / 3000 AS year, count(*) FROM sales GROUP BY 1, 2");

    page.awaitText(".banner.good", "Exact");
    assertThat(page.listTexts(".chart option")).containsExactly("count");
  }

  @Test
  void keepsTheColorOfASeriesWhenTheExactResultHasFurtherOnes() {
    String sql =
        "SELECT date '2024-01-01' + (id % 3)::int, region, count(*) FROM sales WHERE region = 'south' OR current_setting('cohash.answer_mode') = 'exact' GROUP BY 1, 2";
    page.runSql("SET cohash.sample_percent = 50; " + sql);
    page.awaitText(".legend .color-0", "south");

    page.findElement(".run-exactly").click();

    page.awaitText(".legend .color-1", "north");
    assertThat(page.findElement(".legend .color-0").getText()).isEqualTo("south");
  }

  @Test
  void keepsADraftThatItCannotStore() {
    page.runSql("SELECT 'earlier'");
    page.awaitText("#results td", "earlier");
    for (String draft : List.of("ALTER ROLE maria PASSWORD 'secret'", "x".repeat(50_001))) {
      page.setEditorText(draft);

      page.findElement("#history option:last-child").click();
      assertThat(page.getEditorText()).isEqualTo("SELECT 'earlier'");
      assertThat((String) page.getBrowser().executeScript("return JSON.stringify(sessionStorage)"))
          .doesNotContain("secret");
      page.findElement("#history option:nth-child(2)").click();

      assertThat(page.getEditorText()).isEqualTo(draft);
    }
  }

  @Test
  void reportsTheEditorsLineForAnErrorInASelection() {
    page.pressEditorKeys("\n\nSELECT 1;\n\nSELECT 2; SELECT )");
    page.pressEditorKeys(Keys.chord(Keys.SHIFT, Keys.LEFT.toString().repeat(8)));
    page.findElement("#run").click();

    page.awaitText(".error", "line 5, at character 18");
  }

  @Test
  void exportsTextThatLooksLikeANumberAsText() throws IOException {
    page.runSql("SELECT '007' AS code, '1e5' AS name, 7 AS n");

    page.awaitText("#results td", "007");
    assertThat(page.exportCsv("query-result.csv").get(1)).isEqualTo("\"007\",\"1e5\",7");
  }

  @Test
  void exportsTheStatusOfRowsThatThePageDoesNotShow() throws IOException {
    page.runSql(
        "SET cohash.answer_mode = explicit; SET cohash.sample_percent = 75; SELECT id, cohash_answer() FROM sales");

    page.awaitText(".banner.warning", "Approximate");
    List<String> lines = page.exportCsv("approximate-result.csv");
    assertThat(lines.getFirst()).contains("\"_answer\",\"_status\",");
    assertThat(lines.subList(1, lines.size()))
        .hasSizeGreaterThan(2000)
        .allMatch(line -> line.contains("\"approximate\",\"present\","));
  }

  @ParameterizedTest
  @CsvSource({
    "'_answer, id AS _status', '_answer_1,_status_2,_answer,_status,'",
    "'_status, id', '_status,id,_answer,_status_4,'"
  })
  void exportsDistinctColumnNames(String selectList, String expectedPrefix) throws IOException {
    page.runSql(
        "SET cohash.answer_mode = exact; SELECT region AS %s FROM sales WHERE id = 1"
            .formatted(selectList));

    page.awaitText(".banner.good", "Exact");
    assertThat(page.exportCsv("exact-result.csv").getFirst().replace("\"", ""))
        .startsWith("\uFEFF" + expectedPrefix);
  }

  @Test
  void listsATableThatAQueryCreated() {
    page.awaitText("#schema", "sales");
    page.runSql("CREATE TABLE derived AS SELECT 1 AS n");

    page.awaitText("#schema", "derived");
  }

  @Test
  void saysHowManyPartitionsWereNotSampled() {
    page.runSql("SET cohash.sample_percent = 5; SELECT sum(id % 7) FROM sales");
    page.awaitText(".banner.warning", "Approximate");
    page.findElement("#cluster-tab").click();

    page.awaitText("#slow-queries", " not sampled");
  }

  @Test
  void chartsTheLargestSeriesAndTheLatestPeriods() {
    // 12 series of 500 days, in 6,000 rows of which the table shows the first 1,000.
    page.runSql(
        "SELECT date '2020-01-01' + d AS day, chr(96 + s) AS name, sum(s) FROM generate_series(0, 499) d, generate_series(1, 12) s, sales WHERE id = 1 GROUP BY 1, 2 ORDER BY 1, 2");

    page.awaitText(".chart", "the largest 10 of 12 series");
    assertThat(page.findElement(".chart").getText()).contains("the latest 400 of 500 periods");
    assertThat(String.join("", page.listTexts(".legend span"))).isEqualTo("cdefghijkl");
    assertThat(
            page.findElement(".series:last-child g:last-child title").getDomProperty("textContent"))
        .isEqualTo("2021-05-14, l: 12");
  }

  @Test
  void chartsTheLargestBarsWithTheIntervalsOfRowsThatTheTableOmits() {
    page.runSql(
        "SET cohash.sample_percent = 50; SELECT k, sum(k * (id % 7)) FROM sales, generate_series(1, 1100) k WHERE id <= 400 GROUP BY 1 ORDER BY 1");

    page.awaitText(".chart", "the largest 60 of 1,100 rows");
    assertThat(page.listTexts(".chart .error-bar")).hasSize(60);
    assertThat(page.findElement(".chart g.present:last-child title").getDomProperty("textContent"))
        .matches("1100: \\d+ \\(\\w+ to \\w+\\)");
  }

  @Test
  void keepsTheEstimateIfTheExactRunFails() throws IOException {
    page.runSql(
        "SET cohash.sample_percent = 50; SELECT sum(id % 7) FROM sales; SELECT 1 / (current_setting('cohash.answer_mode') <> 'exact')::int");
    page.awaitText(".banner.warning", "Approximate");
    List<String> estimates = page.listTexts("#results td");

    page.findElement(".run-exactly").click();

    page.awaitText(".error", "division by zero");
    assertThat(page.listTexts("#results td")).isEqualTo(estimates);
    assertThat(page.exportCsv("approximate-result.csv").get(1)).contains("\"approximate\"");
  }

  @Test
  void numbersLinesAndCompletesTablesAndColumns() {
    page.awaitText("#schema", "sales");
    String completionKeys = Keys.chord(Keys.CONTROL, Keys.SPACE);

    page.pressEditorKeys("SELECT 1", Keys.ENTER, "FROM sal", completionKeys);
    page.awaitText(".CodeMirror-hints", "sales");
    page.pressEditorKeys(Keys.ENTER, " s WHERE amo", completionKeys);
    page.awaitText(".CodeMirror-hints", "amount");
    page.pressEditorKeys(Keys.ENTER, " > 0 AND s.reg", completionKeys);
    page.awaitText(".CodeMirror-hints", "s.region");
    page.pressEditorKeys(Keys.ENTER);

    assertThat(page.getEditorText())
        .isEqualToIgnoringWhitespace("SELECT 1 FROM sales s WHERE amount > 0 AND s.region");
    assertThat(page.listTexts(".CodeMirror-code .CodeMirror-linenumber")).containsExactly("1", "2");
  }

  @Test
  void exportsAWorkbookWithTextAndTheLabel() throws IOException {
    // The 4,000 rows exceed the body limit of the other routes.
    page.runSql(
        "SELECT '007' AS code, '=1+1' AS formula, id, repeat('x', 300) FROM sales ORDER BY id");
    page.awaitText(".banner", "Exact");

    try (ZipFile workbook =
        new ZipFile(page.downloadFile(".export-xlsx", "exact-result.xlsx").toFile())) {
      String sheet =
          new String(
              workbook.getInputStream(workbook.getEntry("xl/worksheets/sheet1.xml")).readAllBytes(),
              UTF_8);
      assertThat(sheet)
          .contains(">007</t>", ">=1+1</t>", "<v>4000</v>", ">_answer</t>", ">exact</t>")
          .doesNotContain("<f>");
    }
  }

  @Test
  void refusesAWorkbookThatWouldTruncateAValue() {
    page.runSql("SELECT repeat('x', 40000)");
    page.awaitText(".banner", "1 row");

    page.findElement(".export-xlsx").click();

    page.awaitText(".result .error", "row 1, column 1 has 40000 characters");
  }
}
