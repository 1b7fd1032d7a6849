package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cohash.bench.check.LabeledAnswer;
import dev.cohash.bench.check.ResultTable;
import dev.cohash.bench.coverage.SkewedSales;
import dev.cohash.bench.retail.RetailGenerator;
import dev.cohash.bench.retail.RetailSpec;
import dev.cohash.bench.retail.RetailTable;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.QueryEnvironment;
import dev.cohash.estimation.QueryExecutor;
import dev.cohash.estimation.VersionStatus;
import dev.cohash.planner.Planner;
import dev.cohash.sql.BindContext;
import dev.cohash.sql.Binder;
import dev.cohash.sql.SqlParser;
import dev.cohash.sql.Statement;
import dev.cohash.storage.Delta;
import dev.cohash.storage.DeltaEncoder;
import dev.cohash.storage.PartitionSnapshot;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.StagingWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The production parser, planner, estimator, engine and storage without a network, so that a test
 * decides which partitions are missing and why. Queries may run concurrently.
 */
final class InProcessWarehouse implements AutoCloseable {
  private static final ExecutionContext EXECUTION =
      ExecutionContext.createSerial(() -> false, 2L << 30);

  private final int partitionCount;
  private final ReplicaStore store;
  private final List<Table> tables = new ArrayList<>();
  private final Map<Integer, Map<List<@Nullable Object>, Integer>> partitionsByKey =
      new HashMap<>();
  private final Map<Integer, PartitionEntry> entries = new HashMap<>();
  private Manifest manifest;

  InProcessWarehouse(Path directory, int partitionCount, List<String> schemaStatements) {
    this.partitionCount = partitionCount;
    store = ReplicaStore.open(directory);
    for (String sql : schemaStatements) {
      Table table =
          ((CatalogChange.CreateTable) ((Statement.ChangeCatalog) bindStatement(sql)).change())
              .table();
      tables.add(table.withId(tables.size()));
    }
    manifest = createManifest(0);
  }

  static InProcessWarehouse createRetail(
      Path directory, int partitionCount, RetailSpec spec, int batchCount) throws IOException {
    InProcessWarehouse warehouse =
        new InProcessWarehouse(directory, partitionCount, RetailTable.getSchemaStatements());
    RetailGenerator generator = new RetailGenerator(spec);
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      RetailSpec.OrderRange batch = spec.getHistoryBatch(batchIndex, batchCount);
      Map<String, List<String>> lines = new HashMap<>();
      for (RetailTable table : generator.getTables(batch)) {
        ByteArrayOutputStream csv = new ByteArrayOutputStream();
        generator.writeTable(table, batch, csv);
        lines.put(
            table.getTableName(), csv.toString(StandardCharsets.UTF_8).lines().skip(1).toList());
      }
      warehouse.loadBatch(lines);
    }
    return warehouse;
  }

  static InProcessWarehouse createSkewed(
      Path directory, int partitionCount, SkewedSales sales, int batchCount) {
    InProcessWarehouse warehouse =
        new InProcessWarehouse(directory, partitionCount, SkewedSales.getSchemaStatements());
    sales.createBatches(batchCount).forEach(warehouse::loadBatch);
    return warehouse;
  }

  /** Loads lines of CSV without quoting, by table name. An empty field is NULL. */
  void loadBatch(Map<String, List<String>> linesByTable) {
    Map<Integer, Map<Integer, BatchBuilder>> rowsByPartition = new HashMap<>();
    for (Table table : tables) {
      List<DataType> types = table.getColumnTypes();
      for (String line : linesByTable.getOrDefault(table.name(), List.of())) {
        List<@Nullable Object> row = new ArrayList<>();
        for (String field : Splitter.on(',').split(line)) {
          row.add(
              field.isEmpty()
                  ? null
                  : TextFormat.parseValue(types.get(row.size()), field, ZoneOffset.UTC));
        }
        rowsByPartition
            .computeIfAbsent(routeRow(table, row), _ -> new HashMap<>())
            .computeIfAbsent(table.id(), _ -> new BatchBuilder(types))
            .appendValues(row);
      }
    }
    long version = manifest.loadVersion() + 1;
    Map<Integer, Long> contentIds = new HashMap<>();
    DeltaEncoder encoder = new DeltaEncoder(getCatalog());
    try (StagingWriter writer = store.beginStaging(version)) {
      rowsByPartition.forEach(
          (partition, rows) -> {
            Delta delta =
                encoder.encodeDelta(Map.copyOf(Maps.transformValues(rows, BatchBuilder::build)));
            writer.appendDelta(partition, delta.bytes());
            PartitionEntry previous = entries.getOrDefault(partition, PartitionEntry.EMPTY);
            long contentId = PartitionEntry.computeContentId(previous.contentId(), version);
            contentIds.put(partition, contentId);
            entries.put(
                partition,
                new PartitionEntry(contentId, previous.statistics().merge(delta.statistics())));
          });
      writer.finishStaging();
    }
    store.applyBatch(version, version, contentIds);
    manifest = createManifest(version);
  }

  /** Returns a random set of all but {@code percent} of the partitions. */
  BitSet drawMissingPartitions(double percent, SplittableRandom random) {
    List<Integer> partitions =
        IntStream.range(0, partitionCount).boxed().collect(Collectors.toList());
    Collections.shuffle(partitions, random);
    BitSet missing = new BitSet();
    partitions
        .subList(
            Math.min((int) Math.ceil(partitionCount * percent / 100), partitionCount - 1),
            partitionCount)
        .forEach(missing::set);
    return missing;
  }

  ResultTable computeTruth(String sql) {
    return formatRows(executeQuery(sql, AnswerMode.EXACT, Map.of()));
  }

  LabeledAnswer runQuery(String sql, Map<MissingReason, BitSet> missing) {
    Answer answer = executeQuery(sql, AnswerMode.BEST_EFFORT, missing);
    AnswerLabel label = requireNonNull(answer.label());
    return new LabeledAnswer(
        formatRows(answer),
        label.isExact(),
        label.includedPartitionCount(),
        label.totalPartitionCount(),
        label.loadVersion(),
        label.formatNotice());
  }

  Answer executeQuery(String sql, AnswerMode mode, Map<MissingReason, BitSet> missing) {
    return executeRounds(sql, mode, () -> missing);
  }

  /** {@code missing} is called once for each fragment. */
  Answer executeRounds(String sql, AnswerMode mode, Supplier<Map<MissingReason, BitSet>> missing) {
    FragmentRunner runner =
        (fragment, _) -> CompletableFuture.completedFuture(runFragment(fragment, missing.get()));
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(10);
    return QueryExecutor.executeQuery(
        planQuery(sql),
        new QueryEnvironment(
            getCatalog(),
            manifest,
            runner,
            deadlineNanos,
            mode,
            20,
            VersionStatus.COMPLETE,
            EXECUTION));
  }

  List<String> explainQuery(String sql) {
    return QueryExecutor.explainQuery(
        planQuery(sql), getCatalog(), manifest, AnswerMode.BEST_EFFORT);
  }

  static ResultTable formatRows(Answer answer) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (List<@Nullable Object> values : answer.rows().toRows()) {
      List<@Nullable String> row = new ArrayList<>();
      for (Object value : values) {
        row.add(
            value == null
                ? null
                : TextFormat.formatValue(
                    answer.columns().get(row.size()).type(), value, ZoneOffset.UTC));
      }
      rows.add(row);
    }
    return new ResultTable(answer.columns().stream().map(ResultColumn::name).toList(), rows);
  }

  @Override
  public void close() {
    store.close();
  }

  private FragmentResult runFragment(Fragment fragment, Map<MissingReason, BitSet> missing) {
    OptimizedFragment optimized =
        OptimizedFragment.fromBytes(Engine.optimizeFragment(fragment).toBytes());
    PreparedFragment prepared = prepareFragment(optimized);
    if (!Plans.containsMatch(fragment.plan(), PlanNode.ForEachPartition.class::isInstance)) {
      return new FragmentResult(List.of(prepared.execute(List.of())), new BitSet(), Map.of(), 1, 0);
    }
    BitSet included = new BitSet();
    included.set(0, partitionCount);
    missing.values().forEach(included::andNot);
    // Up to two partial results, one of each form, so that the merge plan runs too.
    List<Batch> results = new ArrayList<>();
    for (List<PartitionSnapshot> snapshots :
        Lists.partition(
            included.stream().mapToObj(this::getSnapshot).toList(),
            Math.ceilDiv(partitionCount, 2))) {
      results.add(prepared.execute(snapshots));
      prepared = prepareFragment(optimized.deferAggregation().orElse(optimized));
    }
    return new FragmentResult(results, included, missing, included.cardinality(), 0);
  }

  private PreparedFragment prepareFragment(OptimizedFragment fragment) {
    return Engine.prepareFragment(
        fragment, getSnapshot(PartitionEntry.REPLICATED_PARTITION_INDEX), EXECUTION);
  }

  private PartitionSnapshot getSnapshot(int partition) {
    return store.findSnapshot(partition, manifest.getEntry(partition).contentId()).orElseThrow();
  }

  private int routeRow(Table table, List<@Nullable Object> row) {
    int partition =
        switch (table.distribution()) {
          case Distribution.Replicated _ -> PartitionEntry.REPLICATED_PARTITION_INDEX;
          case Distribution.Hashed hashed -> hashColumns(table, row, hashed.columnIndexes());
          case Distribution.Colocated(ForeignKey parent) ->
              requireNonNull(partitionsByKey.get(parent.referencedTableId()))
                  .getOrDefault(
                      selectValues(row, parent.columnIndexes()),
                      hashColumns(table, row, table.primaryKey()));
        };
    if (tables.stream()
        .anyMatch(
            child ->
                child.distribution() instanceof Distribution.Colocated(ForeignKey key)
                    && key.referencedTableId() == table.id())) {
      partitionsByKey
          .computeIfAbsent(table.id(), _ -> new HashMap<>())
          .put(selectValues(row, table.primaryKey()), partition);
    }
    return partition;
  }

  private int hashColumns(Table table, List<@Nullable Object> row, List<Integer> columnIndexes) {
    return PartitionHash.computePartition(
        columnIndexes.stream().map(index -> table.columns().get(index).type()).toList(),
        selectValues(row, columnIndexes),
        partitionCount);
  }

  private static List<@Nullable Object> selectValues(
      List<@Nullable Object> row, List<Integer> columnIndexes) {
    return columnIndexes.stream().<@Nullable Object>map(row::get).toList();
  }

  private Manifest createManifest(long version) {
    IntFunction<PartitionEntry> getEntry =
        partition -> entries.getOrDefault(partition, PartitionEntry.EMPTY);
    return new Manifest(
        version,
        IntStream.range(0, partitionCount).mapToObj(getEntry).toList(),
        getEntry.apply(PartitionEntry.REPLICATED_PARTITION_INDEX));
  }

  private Catalog getCatalog() {
    return new Catalog(partitionCount, List.copyOf(tables), List.of());
  }

  private QueryPlan planQuery(String sql) {
    return Planner.planQuery(
        ((Statement.Query) bindStatement(sql)).plan(), getCatalog(), manifest, () -> {});
  }

  private Statement bindStatement(String sql) {
    return Binder.bindStatement(
        SqlParser.parseStatements(sql).getFirst(),
        new BindContext(getCatalog(), ZoneOffset.UTC, Instant.EPOCH, "admin", Map.of(), List.of()));
  }
}
