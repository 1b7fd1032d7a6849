package dev.cohash.demo.retail;

import java.math.BigDecimal;
import java.util.List;
import java.util.random.RandomGenerator;

/** A query of the pricing mix. Its SQL runs unchanged on PostgreSQL and DuckDB. */
public record PricingQuery(String name, String template) {
  /** Returns the mix, in which every query has the same weight. */
  public static List<PricingQuery> listQueries() {
    return listQueries("queries.sql");
  }

  /** Returns the queries of a resource in the same format. */
  public static List<PricingQuery> listQueries(String resourceName) {
    return SqlScripts.parseNamedStatements(RetailTable.readScript(resourceName)).entrySet().stream()
        .map(entry -> new PricingQuery(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the SQL with freshly drawn literals. */
  public String createSql(RetailSpec spec, RandomGenerator random) {
    return SqlScripts.replaceParameters(
        template, parameter -> drawLiteral(parameter, spec, random));
  }

  /** Returns the first date of about the last {@code dayCount} days of the history. */
  private static String drawRecentDate(int dayCount, RandomGenerator random) {
    int variedCount = dayCount + random.nextInt(-dayCount / 8, dayCount / 8 + 1);
    return "DATE '%s'"
        .formatted(RetailModel.FIRST_DATE.plusDays(RetailModel.DAY_COUNT - variedCount));
  }

  private static String drawLiteral(String parameter, RetailSpec spec, RandomGenerator random) {
    return switch (parameter) {
      case "date" ->
          "DATE '%s'"
              .formatted(
                  RetailModel.FIRST_DATE.plusDays(random.nextInt(RetailModel.DAY_COUNT / 2)));
      case "last_year" -> drawRecentDate(365, random);
      case "last_quarter" -> drawRecentDate(92, random);
      case "last_month" -> drawRecentDate(31, random);
      case "last_week" -> drawRecentDate(8, random);
      case "band_size" ->
          String.valueOf(Math.min(random.nextInt(800, 1200), spec.lineCount() / 2000));
      case "fraction" -> BigDecimal.valueOf(random.nextInt(750, 925), 3).toString();
      case "pattern" -> "'%%%s-c%%'".formatted(Categorical.CHANNELS.drawName(random).substring(2));
      case "category" -> "'%s'".formatted(Categorical.CATEGORIES.drawName(random));
      case "channel" -> "'%s'".formatted(Categorical.CHANNELS.drawName(random));
      case "region" -> "'%s'".formatted(Categorical.REGIONS.drawName(random));
      case "segment" -> "'%s'".formatted(Categorical.SEGMENTS.drawName(random));
      case "tier" -> "'%s'".formatted(Categorical.LOYALTY_TIERS.drawName(random));
      case "discount" -> BigDecimal.valueOf(random.nextInt(1, 21), 2).toString();
      case "mean_discount" -> BigDecimal.valueOf(random.nextInt(500, 1100), 4).toString();
      case "low_price" -> BigDecimal.valueOf(random.nextInt(300, 1000), 2).toString();
      case "high_price" -> BigDecimal.valueOf(random.nextInt(3000, 15_000), 2).toString();
      case "quantity" -> String.valueOf(random.nextInt(2, 12));
      case "spend" -> String.valueOf(random.nextInt(500, 4000));
      case "popular_product" ->
          String.valueOf(RetailModel.getProductByRank(spec, random.nextInt(1, 21)));
      default -> throw new IllegalArgumentException("unknown query parameter " + parameter);
    };
  }
}
