package dev.cohash.bench.coverage;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.demo.retail.PricingQuery;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.statistics.distribution.TDistribution;
import org.postgresql.PGConnection;

/**
 * Tables on which textbook intervals fail. Customers have a log-normal number of sales. {@code
 * even_sales} has columns with heavy tails, five outlier rows, five outlier returns, and five rows
 * of which only the product of two columns is an outlier. In {@code heavy_sales}, five customers
 * have 3% of the rows each and pay half price. {@code split_sales} has the same rows under a root
 * table, so that the loader splits those five keys. In {@code large_key_sales}, two 0.2% segments
 * each have a customer whose total is just too small to count as an outlier: one with many sales,
 * and one with fewer but expensive ones.
 */
public final class SkewedSales {
  private static final List<String> SALES_TABLE_NAMES =
      List.of("even_sales", "heavy_sales", "split_sales", "large_key_sales");

  private static final int REGION_COUNT = 10;
  private static final int OUTLIER_COUNT = 5;
  private static final double HEAVY_KEY_SHARE = 0.03;
  private static final double OUTLIER_ROW_SHARE = 0.01;
  private static final int LARGE_KEY_FACTOR = 18;
  private static final int EXPENSIVE_KEY_FACTOR = 5;
  private static final int MAX_QUANTITY = 5;
  private static final int MAX_PRICE = 20;
  private static final double MEAN_AMOUNT = Math.exp(4);

  /** The queries on {@code even_sales}, by name, for which a textbook width is computed. */
  enum Total {
    TOTAL,
    REGION_SUMS,
    REGION_COUNTS
  }

  private record Sale(long customerId, int region, double amount) {}

  private final long seed;
  private final int partitionCount;
  private final int customerCount;
  private final List<Sale> evenSales = new ArrayList<>();

  public SkewedSales(long seed, int partitionCount, int customerCount) {
    this.seed = seed;
    this.partitionCount = partitionCount;
    this.customerCount = customerCount;
    SplittableRandom random = new SplittableRandom(seed);
    for (long customerId = 0; customerId < customerCount; customerId++) {
      int region = random.nextInt(REGION_COUNT);
      // One sale, and then a Poisson process over a log-normal time.
      for (double time = Math.exp(random.nextGaussian(0.9, 1));
          time > 0;
          time -= random.nextExponential()) {
        evenSales.add(new Sale(customerId, region, drawAmount(random)));
      }
    }
  }

  public static List<PricingQuery> listQueries() {
    return PricingQuery.listQueries("/dev/cohash/bench/coverage/skewed.sql");
  }

  public static List<String> getSchemaStatements() {
    String columns = "customer_id bigint NOT NULL, region integer NOT NULL, amount numeric(14,2)";
    String evenColumns =
        ", store integer, product integer, flag integer, signed_amount numeric(14,2), pareto_amount numeric(14,2),"
            + " spiked_amount numeric(14,2), returned_amount numeric(14,2), quantity integer, price integer";
    String flatTable = "CREATE TABLE %s (%s) DISTRIBUTED BY (customer_id)";
    return List.of(
        flatTable.formatted("even_sales", columns + evenColumns),
        flatTable.formatted("heavy_sales", columns),
        flatTable.formatted("large_key_sales", columns),
        flatTable.formatted("buyers", "customer_id bigint PRIMARY KEY"),
        "CREATE TABLE split_sales (%s, sale_id bigint PRIMARY KEY, FOREIGN KEY (customer_id) REFERENCES buyers) COLOCATE WITH buyers (customer_id)"
            .formatted(columns));
  }

  /** Creates the tables, and loads them in {@code batchCount} batches. */
  public void loadTables(Connection connection, int batchCount) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(String.join(";", getSchemaStatements()));
      for (Map<String, List<String>> batch : createBatches(batchCount)) {
        statement.execute("BEGIN");
        for (Map.Entry<String, List<String>> table : batch.entrySet()) {
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(
                  "COPY %s FROM STDIN (FORMAT csv)".formatted(table.getKey()),
                  new StringReader(String.join("\n", table.getValue())));
        }
        statement.execute("COMMIT");
      }
    }
  }

  /** Returns the lines of CSV of each batch, by table name. Sales are in random order. */
  public List<Map<String, List<String>>> createBatches(int batchCount) {
    List<Map<String, List<String>>> batches =
        Stream.<Map<String, List<String>>>generate(LinkedHashMap::new).limit(batchCount).toList();
    batches
        .getFirst()
        .put(
            "buyers",
            IntStream.range(0, customerCount + OUTLIER_COUNT).mapToObj(String::valueOf).toList());
    for (String tableName : SALES_TABLE_NAMES) {
      List<String> lines = createLines(tableName);
      List<List<String>> parts = Lists.partition(lines, Math.ceilDiv(lines.size(), batchCount));
      for (int index = 0; index < parts.size(); index++) {
        batches.get(index).put(tableName, parts.get(index));
      }
    }
    return batches;
  }

  private List<String> createLines(String tableName) {
    SplittableRandom random = new SplittableRandom(seed + tableName.hashCode());
    List<Sale> sales = new ArrayList<>(evenSales);
    if (tableName.equals("heavy_sales") || tableName.equals("split_sales")) {
      for (int key = 0; key < OUTLIER_COUNT; key++) {
        for (int index = 0; index < HEAVY_KEY_SHARE * evenSales.size(); index++) {
          sales.add(new Sale((long) customerCount + key, key, drawAmount(random) / 2));
        }
      }
    } else if (tableName.equals("large_key_sales")) {
      double targetTotal = LARGE_KEY_FACTOR * computeTypicalLargestFamily();
      for (int segment = 0; segment < 2; segment++) {
        double priceFactor = segment == 0 ? 1 : EXPENSIVE_KEY_FACTOR;
        for (double total = 0; total < targetTotal; total += sales.getLast().amount()) {
          sales.add(new Sale(500L * customerCount + segment, 0, priceFactor * drawAmount(random)));
        }
      }
    }
    Collections.shuffle(sales, random);
    List<String> lines = new ArrayList<>();
    int outlierCount = 0;
    for (Sale sale : sales) {
      String line = sale.customerId() + "," + sale.region() + "," + formatAmount(sale.amount());
      if (tableName.equals("even_sales")) {
        boolean isOutlier = sale.region() == outlierCount && outlierCount < OUTLIER_COUNT;
        outlierCount += isOutlier ? 1 : 0;
        line += "," + formatEvenColumns(sale.amount(), isOutlier, random);
      } else if (tableName.equals("split_sales")) {
        line += "," + lines.size();
      }
      lines.add(line);
    }
    return lines;
  }

  /**
   * Returns the median relative half-width of the textbook interval (expansion estimator, Student's
   * t, finite population correction) on a {@code share} of the partitions.
   */
  double computeTextbookHalfWidth(Total total, double share) {
    boolean groupsByRegion = total != Total.TOTAL;
    int includedCount = Math.max(2, (int) Math.ceil(share * partitionCount));
    double[][] totals = new double[groupsByRegion ? REGION_COUNT : 1][partitionCount];
    int[] partitions = computePartitions();
    evenSales.forEach(
        sale ->
            totals[groupsByRegion ? sale.region() : 0][partitions[(int) sale.customerId()]] +=
                total == Total.REGION_COUNTS ? 1 : sale.amount());
    double quantile = TDistribution.of(includedCount - 1).inverseSurvivalProbability(0.025);
    double factor = quantile * Math.sqrt(1.0 / includedCount - 1.0 / partitionCount);
    return Quantiles.median()
        .compute(
            Arrays.stream(totals)
                .map(Stats::of)
                .mapToDouble(stats -> factor * stats.sampleStandardDeviation() / stats.mean())
                .toArray());
  }

  private String formatEvenColumns(double amount, boolean isOutlier, SplittableRandom random) {
    double outlierAmount = OUTLIER_ROW_SHARE * MEAN_AMOUNT * evenSales.size();
    long product = (long) Math.min(1000, Math.pow(1 - random.nextDouble(), -1 / 0.6));
    return String.join(
        ",",
        String.valueOf(random.nextInt(1000)),
        String.valueOf(product),
        random.nextDouble() < 0.02 ? "1" : "0",
        formatAmount(random.nextBoolean() ? amount : -amount),
        formatAmount(10 * Math.pow(1 - random.nextDouble(), -1 / 1.3)),
        formatAmount(isOutlier ? outlierAmount : amount),
        formatAmount(isOutlier ? -outlierAmount : amount),
        String.valueOf(
            isOutlier ? LARGE_KEY_FACTOR * MAX_QUANTITY : random.nextInt(1, MAX_QUANTITY + 1)),
        String.valueOf(
            isOutlier ? LARGE_KEY_FACTOR * MAX_PRICE : random.nextInt(1, MAX_PRICE + 1)));
  }

  private double computeTypicalLargestFamily() {
    double[] families = new double[customerCount];
    evenSales.forEach(sale -> families[(int) sale.customerId()] += sale.amount());
    double[] largest = new double[partitionCount];
    int[] partitions = computePartitions();
    for (int customer = 0; customer < customerCount; customer++) {
      largest[partitions[customer]] = Math.max(largest[partitions[customer]], families[customer]);
    }
    return Quantiles.median().compute(largest);
  }

  private int[] computePartitions() {
    Batch keys =
        new Batch(
            List.of(DataType.BIGINT),
            List.of(new LongVector(LongStream.range(0, customerCount).toArray(), null)),
            customerCount);
    return PartitionHash.computePartitions(keys, partitionCount);
  }

  private static double drawAmount(SplittableRandom random) {
    return Math.exp(random.nextGaussian(3.5, 1));
  }

  private static String formatAmount(double amount) {
    return BigDecimal.valueOf(Math.round(amount * 100), 2).toPlainString();
  }
}
