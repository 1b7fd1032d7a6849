package dev.cohash.engine;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.DeltaEncoder;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Compares joins to a cached replicated table with hash joins to its rows as constants. {@code
 * -Dcohash.planCount} runs longer.
 */
class DimensionJoinTest {
  private static final int PLAN_COUNT = Integer.getInteger("cohash.planCount", 200) / 40;
  private static final int SMALL_ROW_COUNT = 1 << 15;
  private static final int LARGE_ROW_COUNT = 1 << 18;
  private static final int SALE_COUNT = 20_000;

  /** The widest spans of one, two and four bytes, and the next ones. */
  private static final List<Long> SPANS =
      List.of(254L, 255L, 65_534L, 65_535L, Integer.MAX_VALUE - 1L, (long) Integer.MAX_VALUE);

  /** {@code index} seeds the plans, and chooses the spans of the attributes. */
  record KeyKind(int index, DataType type, IntFunction<Object> values) {}

  private static final KeyKind SPARSE_KEYS =
      new KeyKind(0, DataType.BIGINT, id -> id == 1 ? Long.MIN_VALUE : id * 0x9E3779B97F4A7C15L);
  private static final KeyKind TEXT_KEYS =
      new KeyKind(1, DataType.TEXT, id -> id == 0 ? "" : "é".repeat(id % 9) + id);
  static final List<KeyKind> KEY_KINDS =
      List.of(
          SPARSE_KEYS,
          TEXT_KEYS,
          new KeyKind(2, DataType.INTEGER, id -> id - 5L),
          new KeyKind(3, DataType.BIGINT, id -> Long.MAX_VALUE - 3L * id),
          new KeyKind(
              4, DataType.createNumeric(18, 2), id -> BigDecimal.valueOf(id * 1_000_003L, 2)));

  private final MemoryPool pool = new MemoryPool(1L << 30);
  private final Map<Integer, List<@Nullable Object>> productsById = new HashMap<>();
  private final Random random = new Random(1);
  private TestStore store;
  private long maxCachedBytes;
  private KeyKind keyKind = SPARSE_KEYS;
  private Table products = TestDatabase.PRODUCTS;
  private Table sales = TestDatabase.LINES;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    store = new TestStore(directory);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @FieldSource("KEY_KINDS")
  void matchesHashJoinInEachVersion(KeyKind kind) {
    createTables(kind, SMALL_ROW_COUNT, SALE_COUNT);
    checkRandomPlans(0);
    writeProducts(listRandomIds(SMALL_ROW_COUNT + 100), List.of());
    checkRandomPlans(1);
    writeProducts(List.of(), listRandomIds(SMALL_ROW_COUNT));
    Batch deletedSales =
        Batch.fromRows(
            List.of(DataType.BIGINT),
            listRandomIds(SALE_COUNT).stream().map(id -> List.<Object>of((long) id)).toList());
    store.applyDelta(
        0, createEncoder().encodeDelta(Map.of(), Set.of(), Map.of(sales.id(), deletedSales)));
    checkRandomPlans(2);
    assertThat(maxCachedBytes).isPositive();
    assertThat(pool.getAvailableBytes()).isEqualTo(pool.getCapacityBytes());
  }

  /** Few probes search the stored table, and evaluate the right input only for their rows. */
  @Test
  void matchesHashJoinOnLargeTable() {
    createTables(SPARSE_KEYS, LARGE_ROW_COUNT, 200);
    checkRandomPlans(0);
    loadSales(200, 10_000, LARGE_ROW_COUNT);
    checkRandomPlans(1);
  }

  @Test
  void keepsIndexWhenAttributeIsPatched() {
    createTables(SPARSE_KEYS, SMALL_ROW_COUNT, SALE_COUNT);
    RandomPlans plans = new RandomPlans(0);
    PlanNode join =
        joinByColumn(plans.createPlainScan(sales), plans.createPlainScan(products), "key");
    PlanNode plan =
        Plans.selectOutputs(
            join,
            join.getOutputs().stream().filter(output -> output.name().equals("narrow")).toList());
    assertThat(executePlan(plan, () -> false)).isEqualTo(executePlan(plan, () -> false));
    long cachedBytes = pool.getCache().getCachedBytes();

    productsById.values().forEach(row -> row.set(4, createNumber(9)));
    Map<Integer, Batch> rows =
        Map.of(
            products.id(),
            Batch.fromRows(products.getColumnTypes(), List.copyOf(productsById.values())));
    store.applyDelta(
        REPLICATED_PARTITION_INDEX, createEncoder().encodeDelta(rows, rows.keySet(), Map.of()));

    assertThat(executePlan(plan, () -> false))
        .isEqualTo(executePlan(replaceProducts(plan), () -> false));
    assertThat(pool.getCache().getCachedBytes()).isEqualTo(cachedBytes + SMALL_ROW_COUNT + 1);
  }

  @Test
  void continuesBuildOfCanceledQuery() {
    createTables(TEXT_KEYS, SMALL_ROW_COUNT, 10);
    RandomPlans plans = new RandomPlans(0);
    PlanNode.Scan left = plans.createPlainScan(sales);
    PlanNode.Scan right = plans.createPlainScan(products);
    JoinKey key = new JoinKey(left.outputs().getFirst(), right.outputs().getFirst(), false);
    PlanNode join = new PlanNode.Join(JoinType.SEMI, left, right, List.of(key), Literal.TRUE);

    assertThatThrownBy(() -> executePlan(join, () -> pool.getCache().getCachedBytes() > 0))
        .hasMessageContaining("canceling");
    long partialBuildBytes = pool.getCache().getCachedBytes();
    assertThat(partialBuildBytes).isPositive();
    assertThat(executePlan(join, () -> false))
        .isEqualTo(executePlan(replaceProducts(join), () -> false));
    assertThat(pool.getCache().getCachedBytes()).isPositive().isNotEqualTo(partialBuildBytes);
  }

  /** Runs each plan with the cache of the earlier ones, with its own, and during an eviction. */
  private void checkRandomPlans(int version) {
    for (int index = 0; index < PLAN_COUNT; index++) {
      long seed = (keyKind.index * 10L + version) * 100_000 + index;
      PlanNode plan = createPlan(new RandomPlans(seed));
      Multiset<List<@Nullable Object>> expected = executePlan(replaceProducts(plan), () -> false);
      AtomicInteger pollsUntilEviction = new AtomicInteger(random.nextInt(1, 12));
      BooleanSupplier evicting = () -> pollsUntilEviction.decrementAndGet() == 0 && evictCache();
      for (BooleanSupplier cancellation :
          List.<BooleanSupplier>of(
              () -> false, index % 2 == 1 ? evicting : () -> false, () -> false)) {
        Multiset<List<@Nullable Object>> actual = executePlan(plan, cancellation);
        maxCachedBytes = Math.max(maxCachedBytes, pool.getCache().getCachedBytes());
        assertThat(Iterables.limit(Multisets.difference(expected, actual), 3))
            .as("missing rows for seed %d: %s", seed, plan)
            .isEmpty();
        assertThat(actual.size()).as("seed %d: %s", seed, plan).isEqualTo(expected.size());
      }
    }
  }

  private PlanNode createPlan(RandomPlans plans) {
    PlanNode left = plans.createScan(sales);
    PlanNode right = plans.createScan(products);
    if (random.nextInt(3) == 0) {
      right = plans.createProject(right, List.of("key", "alias"));
    }
    if (random.nextInt(5) == 0) {
      right = joinByColumn(right, plans.createScan(products), "alias");
    }
    PlanNode join =
        random.nextInt(3) == 0 ? joinByColumn(left, right, "alias") : plans.createJoin(left, right);
    return switch (random.nextInt(4)) {
      case 0 -> plans.createAggregate(join);
      case 1 ->
          new PlanNode.Aggregate(
              join,
              join.getOutputs().stream()
                  .filter(output -> !output.name().equals("sale_id") && random.nextInt(3) == 0)
                  .toList(),
              List.of());
      default -> join;
    };
  }

  private PlanNode joinByColumn(PlanNode left, PlanNode right, String name) {
    var variables =
        List.of(left, right).stream()
            .map(node -> Iterables.find(node.getOutputs(), output -> output.name().equals(name)))
            .toList();
    return new PlanNode.Join(
        random.nextBoolean() ? JoinType.INNER : JoinType.LEFT,
        left,
        right,
        List.of(new JoinKey(variables.getFirst(), variables.getLast(), false)),
        Literal.TRUE);
  }

  private PlanNode replaceProducts(PlanNode plan) {
    Batch rows = Batch.fromRows(products.getColumnTypes(), List.copyOf(productsById.values()));
    return Plans.transformBottomUp(
        plan,
        node ->
            node instanceof PlanNode.Scan scan && scan.tableId() == products.id()
                ? new PlanNode.Values(scan.outputs(), rows)
                : node);
  }

  private Multiset<List<@Nullable Object>> executePlan(
      PlanNode plan, BooleanSupplier cancellation) {
    Fragment fragment =
        new Fragment(
            new PlanNode.ForEachPartition(new PlanNode.ForEachBucket(plan), List.of()),
            null,
            List.of(products, sales),
            List.of());
    try (MemoryAccount memory = pool.openAccount()) {
      return HashMultiset.create(
          Engine.prepareFragment(
                  Engine.optimizeFragment(fragment),
                  store.getSnapshot(REPLICATED_PARTITION_INDEX),
                  ExecutionContext.createSerial(cancellation, memory))
              .execute(List.of(store.getSnapshot(0)))
              .toRows());
    }
  }

  /** Returns false, as a query's cancellation. */
  private boolean evictCache() {
    try (MemoryAccount other = pool.openAccount()) {
      assertThat(other.tryReserveBytes(pool.getAvailableBytes())).isTrue();
      assertThat(pool.getCache().getCachedBytes()).isZero();
    }
    return false;
  }

  /** {@code alias} is no primary key. It is unique until the products are updated. */
  private void createTables(KeyKind kind, int productCount, int saleCount) {
    keyKind = kind;
    products =
        new Table(
            1,
            "products",
            List.of(
                new Column("key", kind.type, false),
                new Column("alias", kind.type, true),
                new Column("label", DataType.TEXT, true),
                new Column("name", DataType.TEXT, true),
                new Column("narrow", DataType.BIGINT, false),
                new Column("nullable", DataType.BIGINT, true),
                new Column("score", DataType.DOUBLE, true),
                new Column("wide", DataType.createNumeric(30, 2), true)),
            List.of(0),
            List.of(),
            new Distribution.Replicated());
    sales =
        new Table(
            2,
            "sales",
            List.of(
                new Column("key", kind.type, true),
                new Column("alias", kind.type, true),
                new Column("label", DataType.TEXT, true),
                new Column("sale_id", DataType.BIGINT, false)),
            List.of(3),
            List.of(),
            new Distribution.Hashed(List.of(3)));
    writeProducts(IntStream.range(0, productCount).boxed().toList(), List.of());
    loadSales(0, saleCount, productCount);
    loadSales(-100, 0, productCount);
  }

  private void writeProducts(List<Integer> upsertedIds, List<Integer> deletedIds) {
    boolean repeatsAliases = !productsById.isEmpty() && keyKind.index % 2 == 0;
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int id : upsertedIds) {
      BigDecimal wide = BigDecimal.valueOf(random.nextLong(), 2);
      rows.add(
          Arrays.asList(
              keyKind.values.apply(id),
              maskValue(keyKind.values.apply(repeatsAliases ? id / 2 : id ^ 1)),
              createLabel(),
              maskValue("name " + random.nextInt(1 << 20)),
              createNumber(SPANS.get(keyKind.index)),
              maskValue(createNumber(SPANS.get(SPANS.size() - 1 - keyKind.index))),
              maskValue(random.nextInt(16) / 8.0),
              maskValue(repeatsAliases ? wide.multiply(BigDecimal.TEN) : wide)));
      productsById.put(id, rows.getLast());
    }
    deletedIds.forEach(productsById::remove);
    Batch deletedKeys =
        Batch.fromRows(
            List.of(keyKind.type),
            deletedIds.stream().map(id -> List.of(keyKind.values.apply(id))).toList());
    Map<Integer, Batch> batches =
        Map.of(products.id(), Batch.fromRows(products.getColumnTypes(), rows));
    store.applyDelta(
        REPLICATED_PARTITION_INDEX,
        rows.isEmpty()
            ? createEncoder().encodeDelta(Map.of(), Set.of(), Map.of(products.id(), deletedKeys))
            : createEncoder().encodeDelta(batches, batches.keySet(), Map.of()));
  }

  /** Some keys are NULL, and some have no product. */
  private void loadSales(long startId, long endId, int productCount) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (long id = startId; id < endId; id++) {
      boolean isIrregular = id < SALE_COUNT / 3;
      int productId = random.nextInt(isIrregular ? productCount + 1000 : productCount);
      Object key = keyKind.values.apply(id % 50 == 0 ? random.nextInt(3) : productId);
      rows.add(Arrays.asList(isIrregular ? maskValue(key) : key, key, createLabel(), id));
    }
    store.applyDelta(
        0,
        createEncoder()
            .encodeDelta(Map.of(sales.id(), Batch.fromRows(sales.getColumnTypes(), rows))));
  }

  private DeltaEncoder createEncoder() {
    return new DeltaEncoder(new Catalog(16, List.of(products, sales), List.of()));
  }

  private List<Integer> listRandomIds(int bound) {
    return random.ints(0, bound).distinct().limit(3000).boxed().toList();
  }

  private long createNumber(long span) {
    return -7 + (random.nextBoolean() ? random.nextLong(span) : span * random.nextInt(2));
  }

  private @Nullable Object createLabel() {
    return maskValue("label é " + random.nextInt(4));
  }

  private @Nullable Object maskValue(Object value) {
    return random.nextInt(9) == 0 ? null : value;
  }
}
