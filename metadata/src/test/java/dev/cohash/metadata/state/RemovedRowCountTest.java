package dev.cohash.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.codec.Cbor;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.rpc.replication.FamilyBounds;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The error of a manifest sum depends on the rows that were removed, too. */
final class RemovedRowCountTest {
  private static final double PRICE = 19_999.99;

  @Test
  void allowsForTheRoundingOfRemovedRows() {
    TableStatistics table =
        describeRows(200_000).merge(describeRows(200_000)).merge(describeRows(-399_990));

    assertThat(Math.abs(table.getColumn(0).sum() - 10 * PRICE))
        .isGreaterThan(describeRows(10).getSumError(0))
        .isLessThan(table.getSumError(0));
  }

  @Test
  void countsReplacedRowsInAnyOrderOfMerging() {
    TableStatistics update = describeRows(-7).merge(describeRows(5));

    assertThat(describeRows(10).merge(update).removedRowCount()).isEqualTo(7);
  }

  @Test
  void keepsTheCountInTheLogAndInSnapshots() {
    PartitionStatistics statistics =
        new PartitionStatistics(
            Map.of(3, describeRows(4), 5, describeRows(10).merge(describeRows(-7))));

    assertThat(StatisticsCodec.restoreStatistics(StatisticsCodec.flattenStatistics(statistics)))
        .isEqualTo(statistics);
  }

  @Test
  void readsStatisticsThatWereStoredWithoutTheCount() {
    byte[] stored =
        Cbor.encodeValue(Map.of("rowCount", 4, "maxFamilyRowCount", 1, "columns", List.of()));

    assertThat(Cbor.decodeValue(stored, TableStatistics.class))
        .isEqualTo(new TableStatistics(4, 1, List.of(), 0, false, false));
  }

  @Test
  void trustsNoSumOfAnOlderFormat() {
    StatisticsCodec.FlatStatistics flat =
        StatisticsCodec.flattenStatistics(new PartitionStatistics(Map.of(3, describeRows(4))));
    byte[] stored = Cbor.encodeValue(Map.of("counts", flat.counts(), "numbers", flat.numbers()));

    PartitionStatistics statistics =
        StatisticsCodec.restoreStatistics(
                Cbor.decodeValue(stored, StatisticsCodec.FlatStatistics.class))
            .merge(new PartitionStatistics(Map.of(3, describeRows(1), 5, describeRows(1))));

    assertThat(statistics.getTable(3).getSumError(0)).isInfinite();
    assertThat(statistics.getTable(5).getSumError(0)).isFinite();
    assertThat(StatisticsCodec.restoreStatistics(StatisticsCodec.flattenStatistics(statistics)))
        .isEqualTo(statistics);
    assertThat(
            new FamilyRefresh(1, Map.of(0, 100L))
                .isRefreshDue(0, new PartitionEntry(1, statistics)))
        .isTrue();
  }

  /** A batch commits between the scan and its result. */
  @Test
  void allowsForTheErrorThatAScanFinds() {
    TableStatistics merged =
        describeRows(200_000).merge(describeRows(200_000)).merge(describeRows(-399_990));
    TableStatistics stored = new TableStatistics(10, 1, merged.columns(), 0, false, true);
    FamilyBounds errors = FamilyRefresh.computeSumErrors(0, 3, stored, new double[] {10 * PRICE});
    PartitionEntry entry =
        new PartitionEntry(1, new PartitionStatistics(Map.of(3, stored.merge(describeRows(5)))));

    TableStatistics table = FamilyRefresh.subtractExcess(entry, errors).statistics().getTable(3);

    double error = Math.abs(table.getColumn(0).sum() - 15 * PRICE);
    assertThat(table.getSumError(0)).isBetween(error, 8 * error);
  }

  @Test
  void keepsTheAllowanceOfSumsWithoutAnError() {
    TableStatistics stored = new TableStatistics(10, 1, describeRows(10).columns(), 0, false, true);

    assertThat(stored.verifySums(new double[] {0})).isEqualTo(describeRows(10));
  }

  /** A batch commits between the scan and its result. */
  @Test
  void raisesTheFamilyBoundsOfAnOlderFormatToThoseOfAScan() {
    StatisticsCodec.FlatStatistics flat =
        StatisticsCodec.flattenStatistics(new PartitionStatistics(Map.of(3, describeRows(10))));
    TableStatistics stored =
        StatisticsCodec.restoreStatistics(
                new StatisticsCodec.FlatStatistics(
                    flat.counts(), flat.numbers(), null, new int[0], null))
            .getTable(3);
    FamilyBounds deficit =
        FamilyRefresh.computeDeficit(
            stored, new FamilyBounds(0, 3, 8, new double[] {8 * PRICE}, null));
    TableStatistics merged = stored.merge(describeRows(5));

    TableStatistics table =
        FamilyRefresh.subtractExcess(
                new PartitionEntry(1, new PartitionStatistics(Map.of(3, merged))), deficit)
            .statistics()
            .getTable(3);

    assertThat(merged.hasVerifiedFamilies()).isFalse();
    assertThat(table.hasVerifiedFamilies()).isTrue();
    assertThat(table.maxFamilyRowCount()).isEqualTo(9);
    assertThat(table.getColumn(0).maxFamilyAbsoluteSum()).isBetween(8.999 * PRICE, 9.001 * PRICE);
  }

  /** A negative {@code rowCount} describes removed rows. */
  private static TableStatistics describeRows(int rowCount) {
    double sum = 0;
    for (int index = 0; index < Math.abs(rowCount); index++) {
      sum += Math.signum(rowCount) * PRICE;
    }
    return new TableStatistics(
        rowCount, 1, List.of(new ColumnStatistics(0, PRICE, PRICE, sum, PRICE)));
  }
}
