package dev.cohash.system.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.coverage.ErrorTally;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.system.coverage.CoverageSweep.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded slices of {@code system-tests/sweep-coverage}. */
final class CoverageSweepTest {
  private static final long SEED = 11;
  private static final int THREAD_COUNT = 4;
  private static final int SCREENING_DRAW_COUNT = 20;

  @TempDir private Path directory;

  static List<String> listScripts() {
    return Scenario.SCRIPT_NAMES;
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void coversScript(String name) throws IOException {
    sweepScenario(Scenario.readScript(name, SEED), 1000, CoverageSweep.ALL_PERCENTS);
  }

  /** The best seller takes too long for a sweep; {@link ConcentratedErrorTest} has it. */
  static List<String> listAssumptionScripts() {
    return Scenario.ASSUMPTION_SCRIPT_NAMES.stream()
        .filter(name -> !name.equals("best_seller"))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listAssumptionScripts")
  void coversDataThatBreaksAnAssumption(String name) throws IOException {
    sweepScenario(Scenario.readAssumptionScript(name, SEED), 1000, List.of(5.0, 50.0, 99.5));
  }

  /** The true divisor is about one margin from 0, so its bounds close only after a large error. */
  @Test
  void coversAQuotientWhoseBoundsBarelyClose() throws IOException {
    long seed = 31;
    Scenario scenario = Scenario.readAssumptionScript("biased_values", seed).selectQueries(".*/7");

    List<Result> results =
        new CoverageSweep(seed, 200, List.of(99.5), 1000, THREAD_COUNT)
            .runScenario(scenario, directory);

    assertThat(SweepCommand.describeFailures(results)).isEmpty();
  }

  /** At these shares, one row or group rarely lacks anything, but one of many does. */
  @ParameterizedTest
  @CsvSource({
    "first_rows, 99",
    "rare_losses, 96.5",
    "rare_losses, 99",
    "small_groups, 80",
    "small_groups, 99"
  })
  void coversScriptWhenLittleIsMissing(String name, double percent) throws IOException {
    sweepScenario(Scenario.readScript(name, SEED), 200, List.of(percent));
  }

  @Test
  void randomNestedQueriesAreUnbiasedOrOnlyBounded() throws IOException {
    sweepScenario(Scenario.createRandomNested(SEED, 32), 100, List.of(10.0, 70.0));
  }

  @Test
  void nestedQueriesKeepTheirSoundEstimates() throws IOException {
    Scenario scenario = Scenario.readScript("nested_queries", SEED);
    assertThat(sweepScenario(scenario, 200, List.of(10.0, 70.0)))
        .filteredOn(
            result ->
                scenario.queries().getOrDefault(result.queryName(), "").contains("AS estimated"))
        .isNotEmpty()
        .allSatisfy(result -> assertThat(result.nullShare()).isLessThan(0.1));
  }

  @Test
  void coversACountOfGroupsOfWhichManyAreAtItsThreshold() throws IOException {
    String script =
        """
        CREATE TABLE visits (id integer PRIMARY KEY, page integer);
        INSERT INTO visits SELECT i, i * i % 1009 % 101 FROM generate_series(1, 3000) AS g (i);
        SELECT count(*) AS pages FROM (SELECT 1 FROM visits GROUP BY page HAVING count(*) > 30) AS p;
        """;
    sweepScenario(Scenario.parseScript("threshold", script, SEED), 32, List.of(90.0));
  }

  /** The pairs of a row with itself. */
  @ParameterizedTest
  @CsvSource({
    "self_joins, [13], 100, 10",
    "self_joins, [13], 8, 10",
    "self_joins, 4, 100, 30",
    "self_joins, 4, 8, 30"
  })
  void estimatesRowsThatAreNoPlainSample(
      String name, String queryNumbers, int partitionCount, double lowPercent) throws IOException {
    Scenario scenario = Scenario.readScript(name, SEED).selectQueries(".*/(" + queryNumbers + ")");

    assertThat(sweepScenario(scenario, partitionCount, List.of(lowPercent, 50.0)))
        .isNotEmpty()
        .allSatisfy(
            result ->
                assertThat(result.meanEstimate()).as(result.queryName()).isBetween(0.75, 1.25));
  }

  /** The fourth query of self_joins on ten times its rows, so that 10% has about 50 pairs. */
  @ParameterizedTest
  @ValueSource(ints = {100, 8})
  void estimatesPairsOfDifferentRowsFromATenth(int partitionCount) throws IOException {
    String script =
        """
        SET judges_bias = 1;
        CREATE TABLE sales (sale_id bigint PRIMARY KEY, receipt_id bigint) DISTRIBUTED BY (sale_id);
        INSERT INTO sales SELECT i, i * 9 / 10 FROM draws WHERE i <= 50000;
        SELECT count(*) AS pairs FROM sales a JOIN sales b ON a.receipt_id = b.receipt_id AND a.sale_id < b.sale_id;
        """;

    assertThat(
            sweepScenario(
                Scenario.parseScript("pairs", script, SEED), partitionCount, List.of(10.0)))
        .singleElement()
        .satisfies(result -> assertThat(result.meanEstimate()).isBetween(0.75, 1.25))
        .satisfies(result -> assertThat(result.nullShare()).isLessThan(0.1));
  }

  /** About five of its pairs are seen, so the sweep requires valid bounds and no biased value. */
  @ParameterizedTest
  @ValueSource(ints = {100, 8})
  void boundsFewPairsOfDifferentRows(int partitionCount) throws IOException {
    Scenario scenario = Scenario.readScript("self_joins", SEED).selectQueries(".*/4");

    assertThat(sweepScenario(scenario, partitionCount, List.of(10.0))).hasSize(1);
  }

  @Test
  void coversEveryConstructAndPricingQuery() throws IOException {
    sweepScenario(
        Scenario.createRetail(new RetailSpec(SEED, 20_000, 0), 3, Scenario.listRetailQueries()),
        100,
        List.of(5.0, 50.0, 99.0));
  }

  @Test
  void coversRandomQueriesOnPartlyReadPartitions() throws IOException {
    sweepScenario(Scenario.createRandom(SEED, 10), 8, List.of(30.0));
  }

  @Test
  void coversAMaximumThatAMissingCustomerDecides() throws IOException {
    sweepScenario(Scenario.createRandom(154_001, 2).selectQueries(".*/1"), 8, List.of(50.0));
  }

  @Test
  void coversContrastsOfEstimatedGroups() throws IOException {
    sweepScenario(Scenario.createRandomContrasts(1002, 9), 1000, List.of(99.0));
  }

  /** Each of these covered under 93% before the term that it names was added. */
  @ParameterizedTest(name = "{3}")
  @CsvSource({
    "1001, 5, 90, the worst case of an extreme",
    "1003, 16, 50, the noise of a spread",
    "1010, 6, 99.9, mirrored replicates",
    "1016, 12, 50, a root key that is concentrated in one group",
    "1019, 15, 5, the share of rows that vanish",
    "1020, 6, 99.9, a linearized value that is proven",
    "1021, 6, 90, the scaling of sparse groups",
    "2016, 15, 50, one outlier row in an extreme",
    "2017, 0, 50, a divisor that large missing root keys inflate",
    "2018, 20, 5, unseen values in a percentile of uncertain rows",
    "51002, 15, 90, the error of a mean of few units",
    "61006, 30, 99.9, the rounding of scaled counts",
    "73016, 17, 50, the proven bound of a square",
    "131006, 6, 85, the skew of rejected rows",
    "141006, 18, 50, the count of groups with a value"
  })
  void coversRandomQuery(long dataSeed, int queryIndex, double percent, String unusedTerm)
      throws IOException {
    sweepScenario(
        Scenario.createRandom(dataSeed, queryIndex + 1).selectQueries(".*/" + queryIndex),
        1000,
        List.of(percent));
  }

  @Test
  void coversAnOuterJoinToGroupsThatWereHardlySeen() throws IOException {
    sweepScenario(
        Scenario.createRetail(new RetailSpec(6, 100_000, 2), 4, Scenario.listRetailQueries())
            .selectQueries("outer_join_totals"),
        1000,
        List.of(1.0));
  }

  @Test
  void splitKeysDoNotWidenTheIntervalsOfPartlyReadPartitions() throws IOException {
    List<Result> results =
        sweepScenario(
            Scenario.createRetail(new RetailSpec(SEED, 500_000, 2), 4, PricingQuery.listQueries())
                .selectQueries("price_bands|promoted_orders"),
            8,
            List.of(50.0));
    assertThat(results).hasSize(2).allMatch(result -> result.widthRatio() < 3);
  }

  @Test
  void splitKeysOfUncertainCohortsLeaveNoBoundOpen() throws IOException {
    List<Result> results =
        sweepScenario(
            Scenario.createRetail(new RetailSpec(8, 100_000, 2), 4, PricingQuery.listQueries())
                .selectQueries("cohort_retention"),
            100,
            List.of(50.0));
    assertThat(results.getFirst().openShare()).isZero();
  }

  @Test
  void aggregatesOfEstimatesAreNarrow() throws IOException {
    List<Result> results =
        sweepScenario(Scenario.readScript("aggregates_of_estimates", SEED), 400, List.of(99.7));

    assertThat(results)
        .allSatisfy(
            result -> assertThat(result.halfWidth()).as(result.queryName()).isLessThan(0.05));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 10, 40})
  void coversWhenPartOfTheStratumIsDown(double downPercent) throws IOException {
    sweepPlannedSamples(Scenario.readScript("business_accounts", SEED), downPercent);
  }

  @Test
  void theStratumNarrowsASelectiveTotal() throws IOException {
    Scenario scenario = Scenario.readScript("business_accounts", SEED).selectQueries(".*/1");

    assertThat(sweepPlannedSamples(scenario, 0).getFirst().widthRatio()).isLessThan(2.5);
  }

  @Test
  void theStratumProvesTheExtremesOfLargeGroups() throws IOException {
    Scenario scenario = Scenario.readScript("business_accounts", SEED).selectQueries(".*/7");

    assertThat(sweepPlannedSamples(scenario, 0).getFirst().halfWidth()).isZero();
  }

  private List<Result> sweepPlannedSamples(Scenario scenario, double downPercent)
      throws IOException {
    List<Result> results =
        new CoverageSweep(
                SEED,
                1000,
                List.of(60.0),
                SCREENING_DRAW_COUNT,
                THREAD_COUNT,
                (query, percent, random) -> query.runPlannedSample(percent, downPercent, random))
            .runScenario(scenario, directory);
    assertThat(SweepCommand.describeFailures(results)).isEmpty();
    return results;
  }

  @Test
  void aSumOfSparseTotalsIsNearlyAsNarrowAsOneTotal() throws IOException {
    Scenario scenario = Scenario.readScript("nested_queries", SEED).selectQueries(".*/1");

    assertThat(sweepScenario(scenario, 200, List.of(10.0, 50.0)))
        .hasSize(2)
        .allSatisfy(result -> assertThat(result.widthRatio()).isLessThan(5));
  }

  @Test
  void liftsAndRegressionsAreWithinFiveTrueErrors() throws IOException {
    Scenario scenario =
        Scenario.createRetail(new RetailSpec(SEED, 400_000, 0), 1, Scenario.readPricingQuestions())
            .selectQueries(
                "lift_against_control_stores|weekly_elasticity|product_correlation|weekend_lift");

    assertThat(sweepScenario(scenario, 400, List.of(99.5)))
        .hasSize(4)
        .allSatisfy(result -> assertThat(result.widthRatio()).as(result.queryName()).isLessThan(5));
  }

  /**
   * No honest interval is narrower than the true error, which for two slopes is 5% and 8%. The one
   * over estimated groups also allows for customers whose rows all move it in one direction.
   */
  @Test
  void pricingQueriesAreNarrowWhenOnePartitionIsMissing() throws IOException {
    Scenario scenario =
        Scenario.createRetail(new RetailSpec(SEED, 400_000, 0), 1, PricingQuery.listQueries());

    List<Result> results = sweepScenario(scenario, 500, List.of(99.8));

    assertThat(results)
        .filteredOn(result -> result.halfWidth() >= 0.05)
        .allSatisfy(
            result -> {
              assertThat(result.trueError()).isGreaterThan(0.045);
              assertThat(result.halfWidth())
                  .isLessThan(
                      (result.queryName().equals("category_elasticity") ? 8 : 4)
                          * result.trueError());
            });
    assertThat(ErrorTally.findPercentile(results.stream().mapToDouble(Result::widthRatio), 50))
        .isLessThan(2);
  }

  private List<Result> sweepScenario(Scenario scenario, int partitionCount, List<Double> percents)
      throws IOException {
    List<Result> results =
        new CoverageSweep(SEED, partitionCount, percents, SCREENING_DRAW_COUNT, THREAD_COUNT)
            .runScenario(scenario, directory);
    assertThat(SweepCommand.describeFailures(results)).isEmpty();
    return results;
  }
}
