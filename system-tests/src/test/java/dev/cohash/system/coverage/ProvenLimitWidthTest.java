package dev.cohash.system.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.coverage.CoverageSweep.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Intervals cover, and are narrow where the plan limits what unseen rows can do. */
final class ProvenLimitWidthTest {
  private static final long SEED = 1;

  /** The 40 accounts of the first 24,000 sales are split. */
  private static final String TABLES =
      """
      CREATE TABLE rates (product integer, first_day integer, rate integer) DISTRIBUTED REPLICATED;
      INSERT INTO rates SELECT i % 500, i / 500 * 10, 1 + i % 7 FROM generate_series(0, 1499) AS g (i);
      CREATE TABLE accounts (id integer PRIMARY KEY) DISTRIBUTED BY (id) WITH (split_threshold = 20);
      CREATE TABLE sales (id integer PRIMARY KEY, account integer NOT NULL REFERENCES accounts (id), channel text NOT NULL,
        day integer NOT NULL, product integer NOT NULL, amount integer NOT NULL) COLOCATE WITH accounts (account);
      INSERT INTO accounts SELECT i FROM generate_series(0, 4039) AS g (i);
      INSERT INTO sales SELECT i, CASE WHEN i <= 24000 THEN i % 40 ELSE 40 + i % 4000 END, 'c' || floor(3 * u),
        floor(30 * v), floor(500 * w), 1 + i % 97 FROM draws WHERE i <= 40000;
      """;

  @TempDir private Path directory;

  @Test
  void aRowMatchesOnlyTheReplicatedRowsOfItsKey() throws IOException {
    Result result =
        sweepQuery(
            """
            SELECT sum(amount * rate) AS total FROM sales s JOIN rates r
              ON r.product = s.product AND day >= first_day AND day < first_day + 10
            """,
            90);

    assertThat(result.widthRatio()).isLessThan(5);
  }

  @Test
  void anUnseenChannelChangesNoSeenChannel() throws IOException {
    Result result =
        sweepQuery(
            """
            SELECT channel, min(total) AS lowest FROM
              (SELECT channel, day, sum(amount) AS total FROM sales GROUP BY 1, 2) AS d GROUP BY 1
            """,
            90);

    assertThat(result.halfWidth()).isLessThan(0.15);
  }

  @Test
  void anUnseenChannelMayChangeTheLowestTotalOfAll() throws IOException {
    Result result =
        sweepQuery(
            """
            SELECT day, min(total) AS lowest FROM
              (SELECT channel, day, sum(amount) AS total FROM sales GROUP BY 1, 2) AS d GROUP BY 1
            """,
            90);

    assertThat(result.halfWidth()).isGreaterThan(0.4);
  }

  /** Only the split keys have large first rows, which are spread over the partitions. */
  @Test
  void fewSplitKeysLackTheirFirstRow() throws IOException {
    Result result =
        sweepQuery(
            """
            SELECT sum(amount) AS total FROM (SELECT amount, row_number() OVER (PARTITION BY account ORDER BY id DESC) AS position
              FROM sales WHERE id <= 24400) AS s WHERE position = 1
            """,
            99);

    assertThat(result.halfWidth()).isLessThan(0.05);
  }

  @Test
  void aShareOfRowsIsAtMostOne() throws IOException {
    Result result =
        sweepQuery(
            "SELECT 100.0 * count(*) FILTER (WHERE amount > 48) / count(*) AS share FROM sales WHERE product = 7",
            50);

    assertThat(result.halfWidth()).isLessThan(1.25);
  }

  @Test
  void aRowMovesOnlyToAnAdjacentTile() throws IOException {
    String script =
        """
        CREATE TABLE accounts (id integer PRIMARY KEY, spend integer NOT NULL);
        INSERT INTO accounts SELECT i, least(20000, 10 / power(u, 0.7)) + 10 * v FROM draws WHERE i <= 10000;
        SELECT decile, sum(spend) AS total FROM
          (SELECT spend, ntile(10) OVER (ORDER BY spend DESC, id) AS decile FROM accounts) AS t GROUP BY 1;
        """;

    List<Result> results =
        new CoverageSweep(SEED, 500, List.of(99.8), 20, 1)
            .runScenario(Scenario.parseScript("tiles", script, SEED), directory);

    assertThat(SweepCommand.describeFailures(results)).isEmpty();
    assertThat(results.getFirst().halfWidth()).isLessThan(0.05);
  }

  /** Queries 4 and 8 list groups that are likely complete. */
  @Test
  void aSelectionOfLargeTotalsWidensNoUpperEnd() throws IOException {
    List<Result> results =
        new CoverageSweep(SEED, 500, List.of(99.8), 30, 2)
            .runScenario(Scenario.readScript("large_totals", SEED), directory);

    assertThat(SweepCommand.describeFailures(results)).isEmpty();
    assertThat(results)
        .filteredOn(result -> result.queryName().matches(".*/[48]"))
        .hasSize(2)
        .allSatisfy(result -> assertThat(result.halfWidth()).isLessThan(0.05));
  }

  private Result sweepQuery(String sql, double percent) throws IOException {
    List<Result> results =
        new CoverageSweep(SEED, 100, List.of(percent), 30, 1)
            .runScenario(Scenario.parseScript("sales", TABLES + sql, SEED), directory);
    assertThat(SweepCommand.describeFailures(results)).isEmpty();
    return results.getFirst();
  }
}
