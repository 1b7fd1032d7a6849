package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.estimation.AnswerMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which queries of the pricing mix are planned with exchanges on large clusters. */
final class PricingPlanTest {
  private static final long LOADED_LINE_COUNT = 100_000;

  @TempDir private Path directory;

  /** The two expected queries have a {@code lag} over all rows of the split customers. */
  @ParameterizedTest
  @CsvSource({
    "4, 1000000000, 2, days_between_orders repurchase_price_ratio",
    "4, 1000000000, 0, ''",
    "2000, 10000000, 2, days_between_orders repurchase_price_ratio",
    "2000, 10000000, 0, ''"
  })
  void exchangesOnlyRowsThatTheQueryTreeCannotMerge(
      int nodeCount, long lineCount, int heavyKeyCount, String expectedNames) throws IOException {
    RetailSpec loaded = new RetailSpec(1, LOADED_LINE_COUNT, heavyKeyCount);
    RetailSpec planned = new RetailSpec(1, lineCount, heavyKeyCount);
    try (InProcessWarehouse warehouse = InProcessWarehouse.createRetail(directory, 8, loaded, 2)) {
      Scaling scaling =
          new Scaling(
              warehouse.getCatalog(),
              lineCount / LOADED_LINE_COUNT,
              planned.getProductCount() / loaded.getProductCount());
      for (AnswerMode mode : List.of(AnswerMode.BEST_EFFORT, AnswerMode.EXACT)) {
        List<String> exchangedNames = new ArrayList<>();
        for (PricingQuery query : PricingQuery.listQueries()) {
          List<String> lines =
              warehouse.explainQuery(
                  query.createSql(planned, new SplittableRandom(1)),
                  scaling::scaleManifest,
                  mode,
                  ShuffleCosts.forCluster(nodeCount));
          if (lines.stream().anyMatch(line -> line.startsWith("With exchanges"))) {
            exchangedNames.add(query.name());
          }
        }
        assertThat(String.join(" ", exchangedNames)).as(mode.name()).isEqualTo(expectedNames);
      }
    }
  }

  /** Multiplies the row counts of the retail tables, and the ranges of their keys. */
  private record Scaling(Catalog catalog, long factFactor, long productFactor) {
    Manifest scaleManifest(Manifest manifest) {
      return new Manifest(
          manifest.loadVersion(),
          manifest.partitions().stream().map(this::scaleEntry).toList(),
          scaleEntry(manifest.replicated()),
          manifest.splitRows());
    }

    private PartitionEntry scaleEntry(PartitionEntry entry) {
      return new PartitionEntry(
          entry.contentId(),
          new PartitionStatistics(
              Map.copyOf(Maps.transformEntries(entry.statistics().tables(), this::scaleTable))));
    }

    private TableStatistics scaleTable(int tableId, TableStatistics statistics) {
      Table table = catalog.getTable(tableId);
      return new TableStatistics(
          statistics.rowCount() * getFactor(table.columns().getFirst().name()),
          statistics.maxFamilyRowCount(),
          Streams.zip(
                  table.columns().stream(),
                  statistics.columns().stream(),
                  (column, values) ->
                      new ColumnStatistics(
                          values.nullCount(),
                          values.min(),
                          values.max() * (double) getFactor(column.name()),
                          values.sum(),
                          values.maxFamilyAbsoluteSum()))
              .toList());
    }

    private long getFactor(String columnName) {
      return switch (columnName) {
        case "customer_id", "order_id" -> factFactor;
        case "product_id" -> productFactor;
        default -> 1;
      };
    }
  }
}
