package dev.cohash.system.coverage;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import dev.cohash.bench.coverage.CoverageReport;
import dev.cohash.bench.coverage.SkewedSales;
import dev.cohash.bench.depth.FileWorkload;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.demo.retail.SqlScripts;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A data set and queries on it.
 *
 * @param queries SQL by name; a name is unique among all scenarios
 * @param judgesBias false for data with outliers, which an estimate does not scale on purpose
 * @param settings the integers of a script's SET statements; see {@link #prepareQuery}
 */
record Scenario(
    String description,
    Loader loader,
    Map<String, String> queries,
    boolean judgesBias,
    Map<String, Integer> settings) {
  /** Uniform numbers u, v and w in (0, 1), from which a script derives its rows. */
  private static final String DRAWS_VIEW =
      """
      CREATE OR REPLACE VIEW draws AS
      SELECT i, (a + 0.5)::float8 / 2147483647 AS u, (b + 0.5)::float8 / 2147483647 AS v, (c + 0.5)::float8 / 2147483647 AS w
      FROM (SELECT i, a, b, (b * b + 13 * i) % 2147483647 AS c
        FROM (SELECT i, a, (a * a + 11 * i) % 2147483647 AS b
          FROM (SELECT i, (h * h + 7 * i) % 2147483647 AS a
            FROM (SELECT i::bigint AS i, (i::bigint * 1103515245 + $seed * 987654321::bigint) % 2147483647 AS h
              FROM generate_series(1, 100000) AS g (i)) AS s1) AS s2) AS s3) AS s4
      """;

  private static final int FIRST_FURTHER_QUERY_INDEX = 25;

  static final List<String> SCRIPT_NAMES =
      List.of(
          "b2b_dominates_product",
          "broadcast_joins",
          "cohashed_joins",
          "bulk_orders",
          "concentrated_customers",
          "contract_items",
          "deciding_groups",
          "distinct_products",
          "empty_groups",
          "first_rows",
          "guest_median",
          "false_neighbors",
          "having_average",
          "hidden_products",
          "huge_order_join",
          "large_accounts",
          "late_split",
          "many_outliers",
          "margin_percent",
          "nearly_equal_totals",
          "nested_queries",
          "rare_losses",
          "rare_penalties",
          "resellers",
          "self_joins",
          "small_groups",
          "sparse_child_table",
          "sparse_rebates",
          "trade_contrasts",
          "united_percentiles");

  /** Scripts whose data breaks an assumption that a narrower interval could rest on. */
  static final List<String> ASSUMPTION_SCRIPT_NAMES =
      List.of(
          "best_seller",
          "biased_values",
          "broadcast_keys",
          "costly_buckets",
          "costly_partitions",
          "equal_rows",
          "large_row",
          "many_estimates",
          "sampled_groups",
          "selected_group",
          "sparse_broadcast",
          "unequal_keys");

  private static final Pattern RANDOM_INTEGER = Pattern.compile("\\{(\\d+)\\.\\.(\\d+)}");
  private static final Pattern SETTING = Pattern.compile("SET (\\w+) = (\\d+)");

  private static final Set<String> SCRIPTS_WITHOUT_OUTLIERS =
      Set.of("broadcast_joins", "first_rows", "nested_queries", "self_joins");

  Scenario(String description, Loader loader, Map<String, String> queries) {
    this(description, loader, queries, false, Map.of());
  }

  /** Creates the warehouse in an empty directory. */
  interface Loader {
    InProcessWarehouse loadWarehouse(Path directory, int partitionCount) throws IOException;
  }

  /** Reads a resource such as one of {@link #SCRIPT_NAMES}. */
  static Scenario readScript(String name, long seed) throws IOException {
    return parseScript(name, readResource(name), seed);
  }

  /** Reads one of {@link #ASSUMPTION_SCRIPT_NAMES}. */
  static Scenario readAssumptionScript(String name, long seed) throws IOException {
    return parseScript(name, readResource("assumptions/" + name), seed);
  }

  private static String readResource(String name) throws IOException {
    return Resources.toString(
        Resources.getResource("coverage/" + name + ".sql"), StandardCharsets.UTF_8);
  }

  /**
   * {@code script} has CREATE, INSERT and DELETE statements, which may read {@code draws}, and
   * queries. Each {@code {LOW..HIGH}} in it is an integer that {@code seed} determines.
   */
  static Scenario parseScript(String name, String script, long seed) {
    List<String> statements = new ArrayList<>();
    if (!script.contains("VIEW draws")) {
      statements.add(DRAWS_VIEW.replace("$seed", String.valueOf(seed)));
    }
    Map<String, String> queries = new LinkedHashMap<>();
    Map<String, Integer> settings = new LinkedHashMap<>();
    for (String sql : splitStatements(drawIntegers(script, new SplittableRandom(seed)))) {
      Matcher setting = SETTING.matcher(sql);
      if (setting.matches()) {
        settings.put(setting.group(1), Integer.parseInt(setting.group(2)));
      } else if (sql.matches("(?is)(SELECT|WITH)\\b.*")) {
        queries.put(name + "/" + (queries.size() + 1), sql);
      } else if (!sql.matches("(?is)SET\\b.*")) {
        statements.add(sql);
      }
    }
    return new Scenario(
        name,
        (directory, partitionCount) ->
            new InProcessWarehouse(directory, partitionCount, statements),
        queries,
        SCRIPTS_WITHOUT_OUTLIERS.contains(name) || settings.containsKey("judges_bias"),
        settings);
  }

  private static String drawIntegers(String script, SplittableRandom random) {
    return RANDOM_INTEGER
        .matcher(script)
        .replaceAll(
            range ->
                String.valueOf(
                    random.nextInt(
                        Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2)) + 1)));
  }

  /** The setting {@code partitions} replaces {@code defaultPartitionCount}. */
  InProcessWarehouse loadWarehouse(Path directory, int defaultPartitionCount) throws IOException {
    return loader.loadWarehouse(
        directory, settings.getOrDefault("partitions", defaultPartitionCount));
  }

  /**
   * Applies the settings {@code costly_keys}, {@code timeout_ms} and {@code group_sample_bytes}.
   */
  InProcessWarehouse.RepeatedQuery prepareQuery(InProcessWarehouse warehouse, String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    settings.forEach(
        (name, value) -> {
          switch (name) {
            case "costly_keys" -> query.setCostlyKeys(LongStream.range(-value, 0).boxed().toList());
            case "timeout_ms" -> query.setTimeout(Duration.ofMillis(value));
            case "group_sample_bytes" -> query.sampleGroups(value);
            default -> {}
          }
        });
    return query;
  }

  static Scenario createRetail(RetailSpec spec, int batchCount, List<PricingQuery> queries) {
    return new Scenario(
        spec.toString(),
        (directory, partitionCount) ->
            InProcessWarehouse.createRetail(directory, partitionCount, spec, batchCount),
        drawLiterals(queries, spec));
  }

  static Scenario createWorkload(FileWorkload workload, long seed) {
    return new Scenario(
        "%s with %d lines".formatted(workload.directory().getFileName(), workload.lineCount()),
        (directory, partitionCount) ->
            InProcessWarehouse.createWorkload(directory, partitionCount, workload),
        Maps.transformEntries(
            workload.queryTemplates(),
            (name, template) -> workload.drawLiterals(template, seed + name.hashCode())));
  }

  static List<PricingQuery> listRetailQueries() {
    return Stream.concat(
            PricingQuery.listQueries().stream(), CoverageReport.listConstructQueries().stream())
        .toList();
  }

  static List<PricingQuery> readPricingQuestions() throws IOException {
    return SqlScripts.parseNamedStatements(readResource("pricing_questions")).entrySet().stream()
        .map(query -> new PricingQuery(query.getKey(), query.getValue()))
        .toList();
  }

  static Scenario createSkewed(long seed, int customerCount, int batchCount) {
    return new Scenario(
        "skewed sales in %d batches".formatted(batchCount),
        (directory, partitionCount) ->
            InProcessWarehouse.createSkewed(
                directory,
                partitionCount,
                new SkewedSales(seed, partitionCount, customerCount),
                batchCount),
        drawLiterals(SkewedSales.listQueries(), new RetailSpec(seed, customerCount, 0)));
  }

  static Scenario createRandom(long seed, int queryCount) {
    return createRandom(
        "random",
        seed,
        queryCount,
        (generator, index) ->
            index < FIRST_FURTHER_QUERY_INDEX
                ? generator.generateSql()
                : generator.generateFurtherSql());
  }

  static Scenario createRandomSpreads(long seed, int queryCount) {
    return createRandom(
        "spread", seed, queryCount, (generator, _) -> generator.generateSpreadSql());
  }

  static Scenario createRandomContrasts(long seed, int queryCount) {
    return createRandom(
        "contrast", seed, queryCount, (generator, _) -> generator.generateContrastSql());
  }

  static Scenario createRandomNested(long seed, int queryCount) throws IOException {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int index = 0; index < queryCount; index++) {
      queries.put(
          "nested-%d/%d".formatted(seed, index),
          new RandomNestedQuery(new SplittableRandom(seed * 1000 + index)).generateSql());
    }
    return new Scenario(
        "nested queries " + seed,
        readScript("nested_queries", seed).loader,
        queries,
        true,
        Map.of());
  }

  /** {@code generateSql} receives the generator and the index of each query. */
  private static Scenario createRandom(
      String prefix,
      long seed,
      int queryCount,
      BiFunction<RandomSalesQuery, Integer, String> generateSql) {
    RandomSales sales = new RandomSales(seed);
    Map<String, String> queries = new LinkedHashMap<>();
    for (int index = 0; index < queryCount; index++) {
      RandomSalesQuery generator = new RandomSalesQuery(new SplittableRandom(seed * 1000 + index));
      queries.put("%s-%d/%d".formatted(prefix, seed, index), generateSql.apply(generator, index));
    }
    return new Scenario(sales.toString(), sales::loadWarehouse, queries);
  }

  /** Returns this scenario with the queries whose names match {@code pattern}. */
  Scenario selectQueries(String pattern) {
    return new Scenario(
        description,
        loader,
        Maps.filterKeys(queries, name -> name.matches(pattern)),
        judgesBias,
        settings);
  }

  static List<String> splitStatements(String script) {
    return Splitter.on(';')
        .trimResults()
        .omitEmptyStrings()
        .splitToList(script.replaceAll("(?m)^--.*$", ""));
  }

  private static Map<String, String> drawLiterals(List<PricingQuery> queries, RetailSpec spec) {
    Map<String, String> sqlByName = new LinkedHashMap<>();
    queries.forEach(
        query ->
            sqlByName.put(
                query.name(),
                query.createSql(
                    spec, new SplittableRandom(spec.seed() + query.name().hashCode()))));
    return sqlByName;
  }
}
