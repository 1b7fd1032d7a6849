package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys of seen groups are certain beside a grand total, so that joins can use them. */
final class GroupingSetKeyTest {
  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            100,
            List.of(
                "CREATE TABLE sales (id integer PRIMARY KEY, store integer, day text) DISTRIBUTED BY (id)",
                "INSERT INTO sales SELECT i, i % 20, 'day ' || i / 20 % 20 FROM generate_series(0, 2399) AS g (i)"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"store < 10", "id = 7", "id % 7 = 8"})
  void boundsJoinsByTheirKeys(String condition) {
    for (String from :
        List.of(
            "l FULL JOIN r USING (store, day)",
            "l LEFT JOIN r USING (store, day)",
            "l WHERE NOT EXISTS (SELECT 1 FROM r WHERE (l.store, l.day) = (r.store, r.day))",
            "(TABLE l EXCEPT TABLE r) difference",
            "(TABLE r INTERSECT TABLE l) intersection",
            "r WHERE store IS NULL AND day IS NULL")) {
      InProcessWarehouse.RepeatedQuery query =
          warehouse.prepareQuery(
              """
              WITH l AS (SELECT store, day FROM sales GROUP BY CUBE (store, day)),
                r AS (SELECT store, day FROM sales WHERE %s GROUP BY CUBE (store, day))
              SELECT count(*) FROM %s"""
                  .formatted(condition, from));
      double expected = parseValue(query.computeTruth().rows().getFirst().getFirst());
      for (int percent : List.of(2, 50, 90)) {
        List<@Nullable String> row =
            query.runSample(percent, new SplittableRandom(1)).table().rows().getFirst();
        double low = parseValue(row.get(1));
        double high = row.get(2) == null ? Double.POSITIVE_INFINITY : parseValue(row.get(2));
        assertThat(expected).as("%s at %d%%", from, percent).isBetween(low, high);
        if (from.contains("FULL") && percent >= 50) {
          assertThat(low).as("%s at %d%%", from, percent).isGreaterThan(expected / 2);
        }
      }
    }
  }

  private static double parseValue(@Nullable String text) {
    return Double.parseDouble(requireNonNull(text));
  }
}
