package dev.cohash.bench.coverage;

import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.PricingQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Compares the widths of intervals with textbook ones, and with those without heavy keys. */
final class WidthComparison {
  static final String PERCENT = "5";

  private static final double MAX_EVEN_GROUP_RATIO = 1.2;
  private static final double MAX_PREDICTED_TOTAL_RATIO = 0.5;
  private static final double MAX_HEAVY_KEY_RATIO = 1.3;
  private static final double MAX_PARTITION_SKEW = 2;

  /** A quantity, the one that it is compared with, and the largest acceptable ratio. */
  private record Comparison(String name, double value, double reference, double maxRatio) {
    double getRatio() {
      return value / reference;
    }
  }

  private final List<Comparison> comparisons = new ArrayList<>();

  /**
   * @param heavyReport of the skewed tables, and of retail data with five heavy keys
   * @param plainReport of retail data without them
   * @param partitionSkew the row count of the largest partition with heavy keys, per mean row count
   */
  WidthComparison(
      SkewedSales sales,
      CoverageReport heavyReport,
      CoverageReport plainReport,
      double partitionSkew) {
    double share = Double.parseDouble(PERCENT) / 100;
    for (SkewedSales.Total total : SkewedSales.Total.values()) {
      String query = total.name().toLowerCase(Locale.ROOT);
      comparisons.add(
          new Comparison(
              query + " / textbook",
              getWidth(heavyReport, query),
              100 * sales.computeTextbookHalfWidth(total, share),
              total == SkewedSales.Total.TOTAL ? MAX_PREDICTED_TOTAL_RATIO : MAX_EVEN_GROUP_RATIO));
    }
    comparisons.add(
        new Comparison(
            "split_key_sums / region_sums",
            getWidth(heavyReport, "split_key_sums"),
            getWidth(heavyReport, "region_sums"),
            MAX_HEAVY_KEY_RATIO));
    // A query that lacks most of its groups at this level has no finite median width.
    List<Comparison> pricing =
        PricingQuery.listQueries().stream()
            .map(
                query ->
                    new Comparison(
                        query.name() + ", five heavy keys / none",
                        getWidth(heavyReport, query.name()),
                        getWidth(plainReport, query.name()),
                        MAX_HEAVY_KEY_RATIO))
            .filter(item -> item.reference() > 0 && Double.isFinite(item.reference()))
            .sorted(Comparator.comparingDouble(Comparison::getRatio))
            .toList();
    comparisons.addAll(pricing);
    comparisons.add(
        new Comparison("rows, largest partition / mean", partitionSkew, 1, MAX_PARTITION_SKEW));
    comparisons.removeIf(item -> item.value() == 0);
  }

  TextTable formatTable() {
    TextTable table =
        new TextTable(
            "median half-width at " + PERCENT + "%, in %",
            "measured",
            "reference",
            "ratio",
            "target");
    for (Comparison item : comparisons) {
      table.addRow(
          item.name(),
          String.format(Locale.ROOT, "%.3f", item.value()),
          String.format(Locale.ROOT, "%.3f", item.reference()),
          String.format(Locale.ROOT, "%.2f", item.getRatio()),
          item.maxRatio());
    }
    return table;
  }

  List<String> listFailures() {
    return comparisons.stream()
        .filter(item -> item.getRatio() > item.maxRatio())
        .map(
            item ->
                String.format(
                    Locale.ROOT,
                    "%s is %.2f; the target is %s",
                    item.name(),
                    item.getRatio(),
                    item.maxRatio()))
        .toList();
  }

  /** Returns 0 for a query that did not run. */
  private static double getWidth(CoverageReport report, String queryName) {
    return 100 * report.getTally(queryName, PERCENT + "%").getMedianHalfWidth();
  }
}
