package dev.cohash.system.coverage;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/**
 * Retail data whose shape is itself drawn from the seed: how skewed customers, products and amounts
 * are, how rare the rare amounts, and how much a customer's rows resemble each other.
 */
final class RandomSales {
  static final int STORE_COUNT = 60;
  static final int CATEGORY_COUNT = 12;
  static final int DAY_COUNT = 365;
  static final LocalDate FIRST_DATE = LocalDate.of(2026, 1, 1);

  private static final int ORDER_COUNT = 30_000;
  private static final int SPLIT_THRESHOLD = 200;

  private final long seed;
  private final int customerCount;
  private final int productCount;
  private final int batchCount;
  private final double customerSkew;
  private final double productSkew;

  /** The standard deviation of the logarithm of a customer's order size and quantities. */
  private final double customerSpread;

  /** The probability that a row has the store, product or month that its customer prefers. */
  private final double loyalty;

  private final double guestShare;
  private final double rareShare;

  /** Rare amounts have a Pareto distribution of this shape, or a lognormal one if it is 0. */
  private final double paretoShape;

  private final boolean splitsKeys;

  RandomSales(long seed) {
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    customerCount = (int) choose(random, 3000, 10_000, 25_000);
    productCount = (int) choose(random, 100, 500, 3000);
    batchCount = (int) choose(random, 1, 3, 12);
    customerSkew = choose(random, 0, 0.4, 0.7, 0.9);
    productSkew = choose(random, 0.3, 0.8, 1.1);
    customerSpread = choose(random, 0, 0.4, 0.9);
    loyalty = choose(random, 0, 0.3, 0.8);
    guestShare = choose(random, 0, 0.05, 0.3);
    rareShare = choose(random, 0.0005, 0.005, 0.05);
    paretoShape = choose(random, 0, 0, 1.2, 2);
    splitsKeys = random.nextInt(3) > 0;
  }

  InProcessWarehouse loadWarehouse(Path directory, int partitionCount) {
    InProcessWarehouse warehouse =
        new InProcessWarehouse(
            directory,
            partitionCount,
            List.of(
                "CREATE TABLE products (product_id integer PRIMARY KEY, category text NOT NULL, list_price numeric(10,2) NOT NULL, unit_cost numeric(10,2) NOT NULL) DISTRIBUTED REPLICATED",
                "CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment text NOT NULL) DISTRIBUTED BY (customer_id)"
                    + (splitsKeys ? " WITH (split_threshold = " + SPLIT_THRESHOLD + ")" : ""),
                "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, store integer NOT NULL, channel text NOT NULL, order_date date NOT NULL, fee numeric(14,2)) COLOCATE WITH customers (customer_id)",
                "CREATE TABLE lines (order_id bigint NOT NULL, line_number integer, product_id integer NOT NULL REFERENCES products, quantity integer NOT NULL,"
                    + " price numeric(10,2) NOT NULL, amount numeric(14,2) NOT NULL, rebate numeric(14,2) NOT NULL, adjustment numeric(14,2),"
                    + " PRIMARY KEY (order_id, line_number)) COLOCATE WITH orders (order_id)",
                "CREATE TABLE refunds (order_id bigint NOT NULL, refund numeric(14,2) NOT NULL) COLOCATE WITH orders (order_id)"));
    SplittableRandom refunds = new SplittableRandom(-seed);
    SplittableRandom random = new SplittableRandom(~seed);
    double[] prices =
        DoubleStream.generate(() -> 1 + Math.exp(random.nextGaussian(2.5, 1)))
            .limit(productCount)
            .toArray();
    ListMultimap<String, String> rows = ArrayListMultimap.create();
    for (int product = 0; product < productCount; product++) {
      rows.put(
          "products",
          formatRow(
              product,
              "c" + drawRank(random, CATEGORY_COUNT, 0.8),
              prices[product],
              prices[product] * random.nextDouble(0.5, 0.9)));
    }
    for (int customer = 0; customer < customerCount; customer++) {
      rows.put("customers", formatRow(customer, "s" + drawRank(random, 4, 1.5)));
    }
    for (int order = 0; order < ORDER_COUNT; order++) {
      appendOrder(rows, order, prices, random);
      while (refunds.nextDouble() < 2 * rareShare) {
        rows.put("refunds", formatRow(order, drawRareAmount(refunds)));
      }
      if ((order + 1) % (ORDER_COUNT / batchCount) == 0) {
        warehouse.loadBatch(Multimaps.asMap(rows));
        rows.clear();
      }
    }
    return warehouse;
  }

  private void appendOrder(
      ListMultimap<String, String> rows, int order, double[] prices, SplittableRandom random) {
    boolean isGuest = random.nextDouble() < guestShare;
    int customer = drawRank(random, customerCount, customerSkew);
    SplittableRandom traits =
        isGuest ? random.split() : new SplittableRandom(seed << 32 | customer);
    double size = Math.exp(customerSpread * traits.nextGaussian());
    double priceLevel = traits.nextDouble() < 0.05 ? 0.7 : 1;
    int store = drawPreferred(traits, random, STORE_COUNT, 0.5);
    int day =
        Math.floorMod(drawPreferred(traits, random, DAY_COUNT, 0) + random.nextInt(30), DAY_COUNT);
    rows.put(
        "orders",
        formatRow(
            order,
            isGuest ? "" : customer,
            store,
            "h" + drawPreferred(traits, random, 3, 1.5),
            FIRST_DATE.plusDays(day),
            random.nextDouble() < 4 * rareShare ? drawRareAmount(random) : ""));
    int lineCount = 1 + (int) (2 * size * random.nextExponential());
    for (int line = 0; line < lineCount; line++) {
      int product = drawPreferred(traits, random, productCount, productSkew);
      double discount = random.nextDouble() < 0.2 ? random.nextInt(1, 7) * 0.05 : 0;
      int quantity = 1 + (int) (size * (1 + 5 * discount) * random.nextExponential());
      double price = prices[product] * priceLevel * (1 - discount);
      rows.put(
          "lines",
          formatRow(
              order,
              line,
              product,
              quantity,
              price,
              quantity * price,
              random.nextDouble() < rareShare ? drawRareAmount(random) : 0,
              random.nextDouble() < 0.3 ? random.nextGaussian(0.05, 0.3) * quantity * price : ""));
    }
  }

  private int drawPreferred(
      SplittableRandom traits, SplittableRandom random, int count, double skew) {
    int preferred = drawRank(traits, count, skew);
    return random.nextDouble() < loyalty ? preferred : drawRank(random, count, skew);
  }

  private double drawRareAmount(SplittableRandom random) {
    return Math.min(
        1e9,
        10
            * Math.exp(
                paretoShape == 0
                    ? random.nextGaussian(1, 1.8)
                    : random.nextExponential() / paretoShape));
  }

  /** Returns a number below {@code count} from a power law whose exponent {@code skew} is not 1. */
  private static int drawRank(SplittableRandom random, int count, double skew) {
    double rank =
        Math.pow(1 + random.nextDouble() * (Math.pow(count + 1.0, 1 - skew) - 1), 1 / (1 - skew));
    return Math.min(count, (int) rank) - 1;
  }

  private static double choose(SplittableRandom random, double... values) {
    return values[random.nextInt(values.length)];
  }

  private static String formatRow(Object... values) {
    return Arrays.stream(values)
        .map(
            value ->
                value instanceof Double number
                    ? BigDecimal.valueOf(Math.round(100 * number), 2).toString()
                    : value.toString())
        .collect(Collectors.joining(","));
  }

  @Override
  public String toString() {
    return "random sales %d: %d customers of skew %s, spread %s and loyalty %s, %s guests, %d products of skew %s, %s rare amounts of Pareto shape %s, %d batches, split keys %s"
        .formatted(
            seed,
            customerCount,
            customerSkew,
            customerSpread,
            loyalty,
            guestShare,
            productCount,
            productSkew,
            rareShare,
            paretoShape,
            batchCount,
            splitsKeys);
  }
}
