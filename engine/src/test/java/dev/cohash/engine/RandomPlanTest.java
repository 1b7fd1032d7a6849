package dev.cohash.engine;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static dev.cohash.engine.TestDatabase.CUSTOMERS;
import static dev.cohash.engine.TestDatabase.LINES;
import static dev.cohash.engine.TestDatabase.ORDERS;
import static dev.cohash.engine.TestDatabase.PRODUCTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.fused.LoopTiering;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.engine.profile.OperatorProfiler;
import dev.cohash.storage.kernel.DecodingWorkload;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the engine with {@link ReferenceExecutor}. {@code -Dcohash.planCount} runs longer. */
class RandomPlanTest {
  private static final int PLAN_COUNT = Integer.getInteger("cohash.planCount", 200);
  private static final List<Integer> SMALL_PARTITIONS = List.of(0, 1, 2, 3, 4);

  /** Has several morsels of each kind, and lines that arrived after their orders. */
  private static final int LARGE_PARTITION = 5;

  private static final ScopedValue<OperatorProfiler> PROFILER = ScopedValue.newInstance();

  private static TestDatabase database;

  @BeforeAll
  static void loadDatabase(@TempDir Path directory) {
    // Selections inside the decoder exist only as SIMD kernels.
    DecodingWorkload.TIERING.skipWarmUp();
    database = new TestDatabase(directory);
    database.loadBatch(0, 1800);
    database.loadBatch(0, 500);
    for (int batchIndex = 0; batchIndex < 5; batchIndex++) {
      database.loadBatch(1, 4);
    }
    database.loadBatch(3, 600);
    database.loadBatch(3, 30);
    database.deleteOrders(3);
    database.loadBatch(4, 1);
    database.loadBatch(LARGE_PARTITION, 20_000);
    database.loadBatch(LARGE_PARTITION, 20_000);
    database.deleteOrders(LARGE_PARTITION);
  }

  @AfterAll
  static void closeDatabase() {
    database.close();
  }

  @Test
  void matchesReferenceOnArbitraryPlans() {
    checkPlans(PLAN_COUNT, SMALL_PARTITIONS, plans -> plans.createPlan(4));
  }

  @Test
  void matchesReferenceWhileOperatorsAreProfiled() {
    OperatorProfiler profiler = OperatorProfiler.createProfiler(true);
    ScopedValue.where(PROFILER, profiler)
        .run(
            () -> {
              checkPlans(PLAN_COUNT / 4, SMALL_PARTITIONS, plans -> plans.createPlan(4));
              checkPlans(PLAN_COUNT / 8, SMALL_PARTITIONS, RandomPlanTest::createParentJoins);
            });
    assertThat(profiler.listProfiles()).anyMatch(operator -> operator.rowCount() > 0);
  }

  @Test
  void matchesReferenceOnJoinsToParents() {
    checkPlans(PLAN_COUNT / 2, SMALL_PARTITIONS, RandomPlanTest::createParentJoins);
  }

  @Test
  void matchesReferenceOnJoinsToAggregatedChildren() {
    checkPlans(
        PLAN_COUNT / 2,
        SMALL_PARTITIONS,
        plans -> {
          PlanNode lines = plans.createAggregate(plans.createScan(LINES));
          PlanNode orders =
              plans.createAggregate(plans.createJoin(plans.createScan(ORDERS), lines));
          return plans.createJoin(plans.createScan(CUSTOMERS), orders);
        });
  }

  @Test
  void matchesReferenceOnGroupingsByCustomer() {
    checkPlans(
        PLAN_COUNT / 2,
        SMALL_PARTITIONS,
        plans ->
            plans.createAggregate(
                plans.createJoin(plans.createCustomerRelation(), plans.createCustomerRelation())));
  }

  /** The join's left keys determine the other columns only for some types and conditions. */
  @Test
  void matchesReferenceOnGroupingsByJoinKeyAndAttribute() {
    checkPlans(
        PLAN_COUNT / 2,
        SMALL_PARTITIONS,
        plans -> {
          PlanNode.Join join =
              (PlanNode.Join)
                  plans.createJoin(plans.createScan(ORDERS), plans.createScan(PRODUCTS));
          List<Variable> keys =
              join.getOutputs().stream()
                  .filter(
                      output ->
                          output.name().equals("label")
                              || join.keys().stream().anyMatch(key -> key.left().equals(output)))
                  .toList();
          return new PlanNode.Aggregate(join, keys, List.of());
        });
  }

  @Test
  void matchesReferenceOnGroupingSets() {
    checkPlans(
        PLAN_COUNT / 2,
        SMALL_PARTITIONS,
        plans -> plans.createAggregate(plans.createExpand(plans.createPlan(0))));
  }

  @Test
  void matchesReferenceOnDistinctCountsOfParentColumns() {
    checkPlans(PLAN_COUNT / 5, SMALL_PARTITIONS, RandomPlans::createParentValueCounts);
  }

  @Test
  void matchesReferenceOnListsOfNullableColumns() {
    checkPlans(PLAN_COUNT, List.of(3, 1), RandomPlans::createListFilter);
  }

  @Test
  void matchesReferenceOnLargePartition() {
    checkPlans(PLAN_COUNT / 15, List.of(LARGE_PARTITION, 1), RandomPlanTest::createParentJoins);
  }

  @Test
  void matchesReferenceOnMorselsOfOrders() {
    checkPlans(PLAN_COUNT / 10, List.of(LARGE_PARTITION, 1), RandomPlanTest::createOrderLocalPlan);
  }

  @Test
  void dividesUnconvertedPartitionsIntoBuckets() {
    List<PartitionSnapshot> partitions = List.of(database.getSnapshot(1), database.getSnapshot(3));
    assertThat(partitions).noneMatch(PartitionSnapshot::isBucketed);
    for (int seed = 0; seed < 30; seed++) {
      PreparedFragment scan =
          prepareFragment(
              new RandomPlans(seed).createScan(List.of(CUSTOMERS, ORDERS, LINES).get(seed % 3)));
      assertThat(HashMultiset.create(scan.execute(readByBucket(partitions)).toRows()))
          .as("seed %d", seed)
          .isEqualTo(HashMultiset.create(scan.execute(partitions).toRows()));
    }
  }

  private static UnitSource readByBucket(List<PartitionSnapshot> partitions) {
    UnitSource units = UnitSource.readWholePartitions(partitions);
    return new UnitSource() {
      @Override
      public @Nullable PartitionSnapshot nextUnit() {
        return units.nextUnit();
      }

      @Override
      public int nextBucket() {
        return units.nextBucket();
      }

      @Override
      public boolean hasBuckets(PartitionSnapshot partition) {
        return true;
      }
    };
  }

  private static PlanNode createOrderLocalPlan(RandomPlans plans) {
    return plans.createAggregate(
        plans.createJoin(plans.createOrderRelation(), plans.createOrderRelation()));
  }

  private static PlanNode createParentJoins(RandomPlans plans) {
    PlanNode orders = plans.createJoin(plans.createScan(ORDERS), plans.createScan(CUSTOMERS));
    PlanNode lines = plans.createJoin(plans.createScan(LINES), orders);
    return plans.createAggregate(plans.createJoin(lines, plans.createScan(PRODUCTS)));
  }

  private static void checkPlans(
      int planCount, List<Integer> partitions, Function<RandomPlans, PlanNode> generator) {
    long checkedCount =
        LongStream.range(0, planCount)
            .filter(seed -> checkPlan(seed, generator.apply(new RandomPlans(seed)), partitions))
            .count();
    assertThat(checkedCount).isGreaterThan(planCount / 2);
  }

  /** Returns false if the plan is too expensive for the reference executor. */
  private static boolean checkPlan(long seed, PlanNode plan, List<Integer> partitions) {
    Multiset<List<@Nullable Object>> expected = HashMultiset.create();
    try {
      for (int partitionIndex : partitions) {
        long maxWork = 8L * database.getRows(partitions.getFirst(), LINES.id()).size();
        new ReferenceExecutor(database, partitionIndex, maxWork)
            .executePlan(plan)
            .forEach(row -> expected.add(row.evaluateExpressions(plan.getOutputs())));
      }
    } catch (ReferenceExecutor.WorkLimitException _) {
      return false;
    }
    checkRows(seed, plan, partitions, expected, false);
    checkRows(seed, plan, partitions, expected, true);
    return true;
  }

  private static void checkRows(
      long seed,
      PlanNode plan,
      List<Integer> partitions,
      Multiset<List<@Nullable Object>> expected,
      boolean generatesLoops) {
    String description = "seed %d, generatesLoops %b: %s".formatted(seed, generatesLoops, plan);
    Multiset<List<@Nullable Object>> actual;
    LoopTiering.setEager(generatesLoops);
    try {
      actual = HashMultiset.create(executePlan(plan, partitions));
    } catch (RuntimeException e) {
      throw new AssertionError(description, e);
    } finally {
      LoopTiering.setEager(false);
    }
    assertThat(Iterables.limit(Multisets.difference(expected, actual), 3))
        .as("missing rows for %s", description)
        .isEmpty();
    assertThat(actual.size()).as("row count for %s", description).isEqualTo(expected.size());
  }

  private static List<List<@Nullable Object>> executePlan(PlanNode plan, List<Integer> partitions) {
    return prepareFragment(plan)
        .execute(partitions.stream().map(database::getSnapshot).toList())
        .toRows();
  }

  private static PreparedFragment prepareFragment(PlanNode plan) {
    boolean isPartitioned =
        Plans.containsMatch(
            plan, node -> node instanceof PlanNode.Scan scan && scan.tableId() != PRODUCTS.id());
    Fragment fragment =
        new Fragment(
            new PlanNode.ForEachPartition(
                isPartitioned ? new PlanNode.ForEachBucket(plan) : plan, List.of()),
            null,
            TestDatabase.TABLES.stream()
                .filter(
                    table ->
                        Plans.containsMatch(
                            plan,
                            node ->
                                node instanceof PlanNode.Scan scan && scan.tableId() == table.id()))
                .toList(),
            List.of());
    ExecutionContext context =
        ExecutionContext.createSerial(() -> false, 1L << 30)
            .withProfiler(PROFILER.orElse(OperatorProfiler.DISABLED));
    return Engine.prepareFragment(
        Engine.optimizeFragment(fragment),
        database.getSnapshot(REPLICATED_PARTITION_INDEX),
        context);
  }
}
