package dev.cohash.estimation.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.source.Clustering;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClusteringEstimatorTest {
  private static final int PARTITION_COUNT = 200;

  private final List<Sale> sales = new ArrayList<>();
  private int customerCount;

  @Test
  void countsALargeFamilyOnlyIfItIsMissing() {
    addFamilies(1, 190, 0);
    addFamilies(1000, 10, 0);
    SimulatedSales table = new SimulatedSales(PARTITION_COUNT, sales);
    int largePartition = SimulatedSales.getPosition(0, PARTITION_COUNT) / Buckets.COUNT;

    assertThat(omitPartition(table, largePartition).meanSize()).isGreaterThan(100);
    assertThat(omitPartition(table, largePartition ^ 1).meanSize()).isBetween(10.0, 20.0);
  }

  @Test
  void allowsForTheErrorOfAVarianceOfFewPartitions() {
    int lowCount = 0;
    for (int draw = 0; draw < 100; draw++) {
      sales.clear();
      addFamilies(400, 5, 0);
      lowCount += omitPartition(new SimulatedSales(8, sales), 0).meanSize() < 5 ? 1 : 0;
    }
    assertThat(lowCount).isLessThan(10);
  }

  @Test
  void measuresTheFamiliesOfEachGroup() {
    SimulatedSales table = storeSmallAndLargeFamilies();

    double[] sizes = boundGroupSizes(table, table.drawPartitions(90, new SplittableRandom(1)));

    assertThat(sizes[0]).isLessThan(7);
    assertThat(sizes[1]).isBetween(12.0, 15.0);
  }

  @Test
  void allowsAGroupAllLargeFamiliesIfPartitionsAreReadInPart() {
    SimulatedSales table = storeSmallAndLargeFamilies();
    List<Unit> halves =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition -> new Unit(partition, 0, Buckets.COUNT / 2))
            .toList();

    double[] sizes = boundGroupSizes(table, halves);

    assertThat(sizes[0]).isLessThan(8);
    assertThat(sizes[1]).isEqualTo(15);
  }

  private SimulatedSales storeSmallAndLargeFamilies() {
    addFamilies(12_000, 1, 0);
    addFamilies(200, 15, 1);
    return new SimulatedSales(PARTITION_COUNT, sales);
  }

  private void addFamilies(int familyCount, int rowCount, int product) {
    for (int index = 0; index < familyCount; index++) {
      sales.addAll(Collections.nCopies(rowCount, new Sale(customerCount++, product, 1, 1)));
    }
  }

  /** Returns the mean family size of each product, in ascending order. */
  private static double[] boundGroupSizes(SimulatedSales table, List<Unit> units) {
    Clustering clustering = estimateClustering(table, units);
    return Arrays.stream(clustering.groupValues())
        .map(value -> clustering.boundMeanSize(value, 1))
        .sorted()
        .toArray();
  }

  private static Clustering omitPartition(SimulatedSales table, int missingPartition) {
    return estimateClustering(
        table,
        IntStream.range(0, table.getCatalog().partitionCount())
            .filter(partition -> partition != missingPartition)
            .mapToObj(Unit::createWhole)
            .toList());
  }

  private static Clustering estimateClustering(SimulatedSales table, List<Unit> units) {
    Variable total = new Variable(3_000_000, "total", DataType.DOUBLE);
    AggregateCall sum =
        AggregateCall.createCall(total, AggregateFunction.SUM, SimulatedSales.QUANTITY);
    return new SimulatedQuery(table, Literal.TRUE, true, total, sum)
        .describeErrors(units)
        .clustering();
  }
}
