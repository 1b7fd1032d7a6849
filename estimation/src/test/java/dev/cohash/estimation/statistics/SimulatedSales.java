package dev.cohash.estimation.statistics;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PartitionAttribute;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.stage.Exchange;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.round.GatherTask;
import dev.cohash.estimation.round.NodePlan;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.RowSample;
import dev.cohash.estimation.round.StageEstimator;
import dev.cohash.planner.stage.StagePlanner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One table in memory, with its manifest, on any buckets of which a fragment can run. */
final class SimulatedSales {
  static final ExecutionContext EXECUTION = ExecutionContext.createSerial(() -> false, 1 << 28);

  /** The columns of the table, which are all doubles. */
  static final List<Variable> COLUMNS =
      List.of(
          new Variable(1_000_000, "customer", DataType.DOUBLE),
          new Variable(1_000_001, "product", DataType.DOUBLE),
          new Variable(1_000_002, "quantity", DataType.DOUBLE),
          new Variable(1_000_003, "price", DataType.DOUBLE),
          new Variable(1_000_004, "amount", DataType.DOUBLE));

  static final Variable PRODUCT = COLUMNS.get(1);
  static final Variable QUANTITY = COLUMNS.get(2);
  static final Variable PRICE = COLUMNS.get(3);
  static final Variable AMOUNT = COLUMNS.get(4);
  static final PlanNode SCAN = new PlanNode.Scan(0, List.of(0, 1, 2, 3, 4), COLUMNS);

  record Sale(int customer, int product, double quantity, double price) {
    double getValue(int columnIndex) {
      return new double[] {customer, product, quantity, price, quantity * price}[columnIndex];
    }
  }

  /** The buckets from {@code firstBucket} on, wrapping around, of one partition. */
  record Unit(int partition, int firstBucket, int bucketCount) {
    static Unit createWhole(int partition) {
      return new Unit(partition, 0, Buckets.COUNT);
    }
  }

  private record StoredSale(Sale sale, int bucket) {}

  private final List<List<StoredSale>> partitions;
  private final Manifest manifest;
  private boolean abandonsLastBuckets;
  private int abandonedBucketCount;

  SimulatedSales(int partitionCount, List<Sale> sales) {
    partitions = Stream.<List<StoredSale>>generate(ArrayList::new).limit(partitionCount).toList();
    for (Sale sale : sales) {
      int position = getPosition(sale.customer(), partitionCount);
      partitions.get(position / Buckets.COUNT).add(new StoredSale(sale, position % Buckets.COUNT));
    }
    manifest =
        new Manifest(
            1,
            IntStream.range(0, partitionCount).mapToObj(this::describePartition).toList(),
            PartitionEntry.EMPTY);
  }

  /** Returns the index of the bucket of {@code customer} among those of all partitions. */
  static int getPosition(int customer, int partitionCount) {
    SplittableRandom hash = new SplittableRandom(customer);
    return hash.nextInt(partitionCount) * Buckets.COUNT + hash.nextInt(Buckets.COUNT);
  }

  /** Makes every partly read partition end with an abandoned bucket, if any is cut off. */
  void abandonLastBuckets() {
    abandonsLastBuckets = true;
  }

  /** The same, with {@code count} abandoned buckets in each, which must be read as one unit. */
  void abandonLastBuckets(int count) {
    abandonLastBuckets();
    abandonedBucketCount = count;
  }

  Catalog getCatalog() {
    List<Column> columns =
        COLUMNS.stream().map(column -> new Column(column.name(), column.type(), false)).toList();
    Table table =
        new Table(0, "sales", columns, List.of(), List.of(), new Distribution.Hashed(List.of(0)));
    return new Catalog(partitions.size(), List.of(table), List.of());
  }

  Manifest getManifest() {
    return manifest;
  }

  List<Sale> getSales(int partition) {
    return partitions.get(partition).stream().map(StoredSale::sale).toList();
  }

  List<Unit> drawPartitions(double percent, SplittableRandom random) {
    List<Unit> units =
        IntStream.range(0, partitions.size())
            .mapToObj(Unit::createWhole)
            .collect(Collectors.toList());
    Collections.shuffle(units, random);
    return units.subList(0, (int) Math.round(units.size() * percent / 100));
  }

  /**
   * Returns the merged rows of {@code plan} on {@code units}. The rest is missing for {@code
   * reason}, but a partition that stopped several buckets before its end is not cut off, only late.
   */
  FragmentResult runFragment(PlanNode plan, List<Unit> units, MissingReason reason) {
    PlanNode local =
        Plans.transformBottomUp(
            plan,
            node ->
                node instanceof PlanNode.ForEachPartition loop
                    ? Plans.selectOutputs(groupByUnit(loop, units), loop.getOutputs())
                    : node);
    List<SamplingUnit> counted =
        units.stream()
            .map(
                unit ->
                    new SamplingUnit(
                        unit.partition(),
                        unit.bucketCount(),
                        unit.bucketCount() < Buckets.COUNT ? abandonedBucketCount : 0))
            .toList();
    int[] bucketCounts =
        new FragmentResult(List.of(), counted, Map.of(), 0, 0).getBucketCounts(partitions.size());
    Map<MissingReason, BitSet> missing = new EnumMap<>(MissingReason.class);
    for (int index = 0; index < bucketCounts.length; index++) {
      int missingCount = Buckets.COUNT - bucketCounts[index];
      boolean isLate =
          reason == MissingReason.CUT_OFF
              && !abandonsLastBuckets
              && bucketCounts[index] > 0
              && missingCount > 1;
      missing
          .computeIfAbsent(isLate ? MissingReason.LATE : reason, _ -> new BitSet())
          .set(index, missingCount > 0);
    }
    return new FragmentResult(
        List.of(Engine.executePlan(local, List.of(), EXECUTION)), counted, missing, 0, 0);
  }

  /** Replaces the loop by one Aggregate, whose keys include the unit and its attributes. */
  private PlanNode groupByUnit(PlanNode.ForEachPartition loop, List<Unit> units) {
    List<Sale> sales = new ArrayList<>();
    List<Integer> unitIndexes = new ArrayList<>();
    for (int index = 0; index < units.size(); index++) {
      Unit unit = units.get(index);
      for (StoredSale stored : partitions.get(unit.partition())) {
        if (Math.floorMod(stored.bucket() - unit.firstBucket(), Buckets.COUNT)
            < unit.bucketCount()) {
          sales.add(stored.sale());
          unitIndexes.add(index);
        }
      }
    }
    List<Vector> vectors = new ArrayList<>();
    for (int column : IntStream.range(0, COLUMNS.size()).toArray()) {
      vectors.add(
          new DoubleVector(
              sales.stream().mapToDouble(sale -> sale.getValue(column)).toArray(), null));
    }
    List<PartitionAttribute> attributes = new ArrayList<>(loop.attributes());
    attributes.add(new PartitionAttribute.UnitId(new Variable(2_000_000, "unit", DataType.BIGINT)));
    for (PartitionAttribute attribute : attributes) {
      double[] values =
          unitIndexes.stream()
              .mapToDouble(index -> getAttribute(attribute, units.get(index), index))
              .toArray();
      vectors.add(
          attribute.output().type().equals(DataType.DOUBLE)
              ? new DoubleVector(values, null)
              : new LongVector(Arrays.stream(values).mapToLong(Math::round).toArray(), null));
    }
    List<Variable> unitKeys = attributes.stream().map(PartitionAttribute::output).toList();
    List<Variable> outputs = concatenate(COLUMNS, unitKeys);
    PlanNode rows =
        new PlanNode.Values(
            outputs,
            new Batch(outputs.stream().map(Variable::type).toList(), vectors, sales.size()));
    return Plans.transformBottomUp(
        loop.input(),
        node ->
            switch (node) {
              case PlanNode.Scan _ -> rows;
              case PlanNode.ForEachBucket buckets -> buckets.input();
              case PlanNode.Expand expand ->
                  new PlanNode.Expand(
                      expand.input(),
                      concatenate(expand.outputs(), unitKeys),
                      expand.projections().stream()
                          .map(row -> concatenate(row, unitKeys))
                          .toList());
              case PlanNode.Project project ->
                  new PlanNode.Project(
                      project.input(),
                      concatenate(
                          project.assignments(), Plans.createIdentityAssignments(unitKeys)));
              case PlanNode.Aggregate aggregate ->
                  new PlanNode.Aggregate(
                      aggregate.input(),
                      concatenate(aggregate.keys(), unitKeys),
                      aggregate.calls());
              default -> node;
            });
  }

  private double getAttribute(PartitionAttribute attribute, Unit unit, int unitIndex) {
    TableStatistics table = manifest.getEntry(unit.partition()).statistics().getTable(0);
    double share = (double) unit.bucketCount() / Buckets.COUNT;
    return switch (attribute) {
      case PartitionAttribute.RowCount _ -> share * (double) table.rowCount();
      case PartitionAttribute.ColumnSum sum -> share * table.getColumn(sum.columnIndex()).sum();
      case PartitionAttribute.BucketCount _ -> unit.bucketCount();
      case PartitionAttribute.PartitionIndex _ -> unit.partition();
      case PartitionAttribute.UnitId _ -> unitIndex;
    };
  }

  private PartitionEntry describePartition(int partition) {
    List<Sale> sales = getSales(partition);
    List<ColumnStatistics> columns = new ArrayList<>();
    for (int column : IntStream.range(0, COLUMNS.size()).toArray()) {
      DoubleSummaryStatistics values =
          sales.stream().mapToDouble(sale -> sale.getValue(column)).summaryStatistics();
      columns.add(
          new ColumnStatistics(
              0,
              values.getMin(),
              values.getMax(),
              values.getSum(),
              findLargestCustomerSum(sales, sale -> Math.abs(sale.getValue(column)))));
    }
    long maxRowCount = Math.round(findLargestCustomerSum(sales, _ -> 1));
    return new PartitionEntry(
        1,
        new PartitionStatistics(
            Map.of(0, new TableStatistics(sales.size(), maxRowCount, columns))));
  }

  private static double findLargestCustomerSum(List<Sale> sales, ToDoubleFunction<Sale> value) {
    return sales.stream()
        .collect(Collectors.groupingBy(Sale::customer, Collectors.summingDouble(value)))
        .values()
        .stream()
        .reduce(0.0, Math::max);
  }

  private static <T> List<T> concatenate(List<T> first, List<? extends T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Runs the node stages of {@code query}, which has no broadcast, and returns its final stage. */
  StageEstimator runGathers(PlanNode query, VariableAllocator variables, List<Unit> units) {
    QueryScope scope = new QueryScope(query, variables, getCatalog(), getManifest(), true);
    Map<PlanNode, Source> sources = new HashMap<>();
    boolean isExact = true;
    for (Exchange exchange :
        StagePlanner.planStages(query, scope.createPropertyDeriver()).inputs()) {
      GatherExchange gather = (GatherExchange) exchange;
      GatherTask task =
          GatherTask.createTask(
              gather,
              NodePlan.createPlan(gather, Map.of(), Map.of(), scope),
              scope,
              RowSample.ALL,
              false,
              OptionalInt.empty());
      Fragment fragment = task.getFragment();
      FragmentResult result = runFragment(fragment.plan(), units, MissingReason.DOWN);
      PlanNode rows =
          new PlanNode.Values(
              fragment.plan().getOutputs(),
              Engine.mergeResults(fragment, result.partialResults(), EXECUTION));
      sources.put(
          gather.getReplacedNode(),
          task.interpretResult(
              result, rows, plan -> Optional.of(Engine.executePlan(plan, List.of(), EXECUTION))));
      isExact &= result.getCompletePartitions().cardinality() == getCatalog().partitionCount();
    }
    return new StageEstimator(
        query, sources, isExact, scope, plan -> Engine.executePlan(plan, List.of(), EXECUTION));
  }
}
