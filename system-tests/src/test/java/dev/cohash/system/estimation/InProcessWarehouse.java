package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cohash.bench.coverage.SkewedSales;
import dev.cohash.bench.depth.FileWorkload;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.PlanPrinter;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.demo.retail.RetailTable;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.VersionStatus;
import dev.cohash.execution.QueryEnvironment;
import dev.cohash.execution.QueryExecutor;
import dev.cohash.metadata.state.FamilyRefresh;
import dev.cohash.planner.Planner;
import dev.cohash.sql.Binder;
import dev.cohash.sql.SqlParser;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.statement.Statement;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.staging.StagingWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The production parser, planner, estimator, engine and storage without a network, so that a test
 * decides which partitions are missing and why. Queries may run concurrently.
 */
public final class InProcessWarehouse implements AutoCloseable {
  static final long MEMORY_LIMIT_BYTES = 2L << 30;
  static final int MAX_MISSING_GROUPS = 20;

  /** So few partitions are treated as large ones: stored in bucket order, and sampled by bucket. */
  private static final int MAX_LARGE_PARTITION_COUNT = 16;

  private final int partitionCount;
  private final ReplicaStore store;
  private final List<Table> tables = new ArrayList<>();
  private final List<View> views = new ArrayList<>();
  private final InProcessRouter router;
  private final Map<Integer, PartitionEntry> entries = new HashMap<>();
  private Manifest manifest;
  private long refreshedVersion;

  /** {@code statements} are those that {@link #executeStatement} accepts. */
  public InProcessWarehouse(Path directory, int partitionCount, List<String> statements) {
    this.partitionCount = partitionCount;
    store = hasLargePartitions() ? ReplicaStore.open(directory, 1) : ReplicaStore.open(directory);
    router = new InProcessRouter(partitionCount);
    manifest = createManifest(0);
    statements.forEach(this::executeStatement);
  }

  /** If {@code spec} has heavy keys, customers are split at the threshold of a real cluster. */
  public static InProcessWarehouse createRetail(
      Path directory, int partitionCount, RetailSpec spec, int batchCount) throws IOException {
    List<String> schema = RetailTable.getSchemaStatements();
    InProcessWarehouse warehouse =
        new InProcessWarehouse(
            directory,
            partitionCount,
            spec.heavyKeyCount() == 0
                ? schema
                : addSplitThresholds(schema, spec.getOrderCount(), partitionCount));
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

  /** Root keys are split as if their child table had the line count of {@code workload}. */
  public static InProcessWarehouse createWorkload(
      Path directory, int partitionCount, FileWorkload workload) throws IOException {
    InProcessWarehouse warehouse =
        new InProcessWarehouse(
            directory,
            partitionCount,
            addSplitThresholds(workload.schemaStatements(), workload.lineCount(), partitionCount));
    try {
      for (int batchIndex = 0; batchIndex < workload.batchCount(); batchIndex++) {
        warehouse.loadFields(
            Maps.transformValues(workload.generateRows(batchIndex), ResultTable::rows));
      }
    } catch (SQLException error) {
      throw new IOException("cannot generate the rows of " + workload.directory(), error);
    }
    return warehouse;
  }

  /** Declares the threshold that a real cluster derives from {@code childRowCount}. */
  private static List<String> addSplitThresholds(
      List<String> schemaStatements, long childRowCount, int partitionCount) {
    long threshold = Math.max(500, childRowCount / Math.max(500, partitionCount) / 2);
    return Lists.transform(
        schemaStatements,
        sql ->
            sql.replaceFirst(
                "DISTRIBUTED BY \\(\\w+\\)$",
                "$0 WITH (split_threshold = %d)".formatted(threshold)));
  }

  public static InProcessWarehouse createSkewed(
      Path directory, int partitionCount, SkewedSales sales, int batchCount) {
    InProcessWarehouse warehouse =
        new InProcessWarehouse(directory, partitionCount, SkewedSales.getSchemaStatements());
    sales.createBatches(batchCount).forEach(warehouse::loadBatch);
    return warehouse;
  }

  /** Executes CREATE TABLE, CREATE VIEW, INSERT or DELETE. */
  public void executeStatement(String sql) {
    switch (bindStatement(sql)) {
      case Statement.Insert insert ->
          loadRows(Map.of(insert.table().id(), selectRows(insert.source()).toRows()));
      case Statement.Delete delete -> deleteRows(delete.table(), selectRows(delete.keys()));
      case Statement.ChangeCatalog(_, CatalogChange.CreateView change, _) ->
          views.add(change.view());
      case Statement.ChangeCatalog(_, CatalogChange.CreateTable change, _) ->
          tables.add(change.table().withId(tables.size()));
      default ->
          throw new IllegalArgumentException(
              "expected CREATE TABLE, CREATE VIEW, INSERT or DELETE, but got: " + sql);
    }
  }

  private Batch selectRows(QueryPlan plan) {
    return new RepeatedQuery(plan, manifest).executeRounds(AnswerMode.EXACT, Map::of).rows();
  }

  /** Sends {@code keys} to every partition, which ignores those that it lacks. */
  private void deleteRows(Table table, Batch keys) {
    Delta delta = createEncoder().encodeDelta(Map.of(), Set.of(), Map.of(table.id(), keys));
    List<Integer> partitions =
        table.isReplicated()
            ? List.of(PartitionEntry.REPLICATED_PARTITION_INDEX)
            : IntStream.range(0, partitionCount).boxed().toList();
    applyDeltas(Maps.toMap(partitions, _ -> delta), true);
  }

  private DeltaEncoder createEncoder() {
    return new DeltaEncoder(getCatalog(), router.getSplitRows(getCatalog()));
  }

  /** Loads lines of CSV without quoting, by table name. An empty field is NULL. */
  public void loadBatch(Map<String, List<String>> linesByTable) {
    loadFields(
        Maps.transformValues(
            linesByTable, lines -> Lists.transform(lines, InProcessWarehouse::splitLine)));
  }

  private static List<@Nullable String> splitLine(String line) {
    List<@Nullable String> fields = new ArrayList<>();
    Splitter.on(',').split(line).forEach(field -> fields.add(Strings.emptyToNull(field)));
    return fields;
  }

  private void loadFields(Map<String, List<List<@Nullable String>>> fieldsByTable) {
    Map<Integer, List<List<@Nullable Object>>> rowsByTable = new HashMap<>();
    for (Table table : tables) {
      List<DataType> types = table.getColumnTypes();
      rowsByTable.put(
          table.id(),
          Lists.transform(
              fieldsByTable.getOrDefault(table.name().localName(), List.of()),
              fields -> parseRow(types, fields)));
    }
    loadRows(rowsByTable);
  }

  private static List<@Nullable Object> parseRow(
      List<DataType> types, List<@Nullable String> fields) {
    List<@Nullable Object> row = new ArrayList<>();
    for (String field : fields) {
      row.add(
          field == null
              ? null
              : TextFormat.parseValue(types.get(row.size()), field, ZoneOffset.UTC));
    }
    return row;
  }

  private void loadRows(Map<Integer, List<List<@Nullable Object>>> rowsByTable) {
    Map<Integer, Map<Integer, BatchBuilder>> rowsByPartition =
        router.routeBatch(getCatalog(), rowsByTable);
    DeltaEncoder encoder = createEncoder();
    applyDeltas(
        Maps.transformValues(
            rowsByPartition,
            rows ->
                encoder.encodeDelta(Map.copyOf(Maps.transformValues(rows, BatchBuilder::build)))),
        false);
  }

  private void applyDeltas(Map<Integer, Delta> deltasByPartition, boolean removesRows) {
    long version = manifest.loadVersion() + 1;
    Map<Integer, PartitionStatistics> changes = new HashMap<>();
    try (StagingWriter writer = store.beginStaging(version)) {
      deltasByPartition.forEach(
          (partition, delta) -> {
            writer.appendDelta(partition, delta.bytes());
            changes.put(partition, delta.statistics());
          });
      writer.finishStaging();
    }
    if (removesRows) {
      store
          .computeRemovedStatistics(
              version,
              Maps.toMap(changes.keySet(), partition -> manifest.getEntry(partition).contentId()))
          .forEach(
              (partition, removed) ->
                  changes.merge(partition, removed, PartitionStatistics::merge));
    }
    Map<Integer, Long> contentIds = new HashMap<>();
    changes.forEach(
        (partition, change) -> {
          PartitionEntry previous = manifest.getEntry(partition);
          long contentId = PartitionEntry.computeContentId(previous.contentId(), version);
          contentIds.put(partition, contentId);
          entries.put(
              partition, new PartitionEntry(contentId, previous.statistics().merge(change)));
        });
    store.applyBatch(version, version, contentIds);
    manifest = createManifest(version);
  }

  /** Replaces the sums of the batches' largest families by measured ones, as a cluster does. */
  private synchronized void refreshFamilies() {
    if (refreshedVersion == manifest.loadVersion()) {
      return;
    }
    refreshedVersion = manifest.loadVersion();
    store.setDistributionKeys(DistributionKeys.fromCatalog(getCatalog()));
    Set<Integer> tableIds = FamilyRefresh.findMeasurableTables(getCatalog());
    entries.replaceAll(
        (partition, entry) -> {
          Map<Integer, TableStatistics> statistics = new HashMap<>(entry.statistics().tables());
          Maps.filterKeys(
                  store.measureStatistics(partition, entry.contentId()).orElseThrow().tables(),
                  tableIds::contains)
              .forEach(
                  (tableId, measured) ->
                      statistics.merge(tableId, measured, InProcessWarehouse::replaceFamilyBounds));
          return new PartitionEntry(entry.contentId(), new PartitionStatistics(statistics));
        });
    manifest = createManifest(refreshedVersion);
  }

  private static TableStatistics replaceFamilyBounds(
      TableStatistics recorded, TableStatistics measured) {
    List<ColumnStatistics> columns = new ArrayList<>();
    for (ColumnStatistics column : recorded.columns()) {
      columns.add(
          new ColumnStatistics(
              column.nullCount(),
              column.min(),
              column.max(),
              column.sum(),
              measured.getColumn(columns.size()).maxFamilyAbsoluteSum()));
    }
    return new TableStatistics(recorded.rowCount(), measured.maxFamilyRowCount(), columns);
  }

  /** Returns a random set of all but {@code percent} of the partitions. */
  public BitSet drawMissingPartitions(double percent, SplittableRandom random) {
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

  public ResultTable computeTruth(String sql) {
    return prepareQuery(sql).computeTruth();
  }

  public LabeledAnswer runQuery(String sql, Map<MissingReason, BitSet> missing) {
    return prepareQuery(sql).runQuery(missing);
  }

  Answer executeQuery(String sql, AnswerMode mode, Map<MissingReason, BitSet> missing) {
    return executeRounds(sql, mode, () -> missing);
  }

  /** {@code missing} is called once for each fragment. */
  Answer executeRounds(String sql, AnswerMode mode, Supplier<Map<MissingReason, BitSet>> missing) {
    return prepareQuery(sql).executeRounds(mode, missing);
  }

  public RepeatedQuery prepareQuery(String sql) {
    refreshFamilies();
    return new RepeatedQuery(((Statement.Query) bindStatement(sql)).plan(), manifest);
  }

  /** Chooses the plan for tables that have {@code factor} times as many rows. */
  public RepeatedQuery prepareScaledQuery(String sql, long factor) {
    List<PartitionEntry> partitions = new ArrayList<>();
    for (PartitionEntry entry : manifest.partitions()) {
      Map<Integer, TableStatistics> scaled =
          Maps.transformValues(
              entry.statistics().tables(),
              table ->
                  new TableStatistics(
                      factor * table.rowCount(), table.maxFamilyRowCount(), table.columns()));
      partitions.add(
          new PartitionEntry(entry.contentId(), new PartitionStatistics(Map.copyOf(scaled))));
    }
    return new RepeatedQuery(
        ((Statement.Query) bindStatement(sql)).plan(),
        new Manifest(
            manifest.loadVersion(), partitions, manifest.replicated(), manifest.splitRows()));
  }

  /** A query that is planned once and runs on many samples, until the next load. Thread-safe. */
  public final class RepeatedQuery {
    private final QueryPlan plan;
    private final InProcessNodes nodes =
        new InProcessNodes(partitionCount, InProcessWarehouse.this::getSnapshot);

    private Duration timeout = Duration.ofMinutes(10);
    private Function<QueryExecutor, Answer> computation = QueryExecutor::computeAnswer;
    private BiFunction<Fragment, FragmentResult, FragmentResult> holder = (_, result) -> result;

    private long[] costlyKeyHashes = {};

    private RepeatedQuery(QueryPlan logicalPlan, Manifest statistics) {
      plan = Planner.planQuery(logicalPlan, getCatalog(), statistics, () -> {});
    }

    public String formatPlan() {
      return String.join("\n", PlanPrinter.formatPlan(plan.root(), getCatalog()));
    }

    /** Sets the time for which the query plans its rounds; nothing enforces it. */
    public void setTimeout(Duration timeout) {
      this.timeout = timeout;
    }

    /**
     * Makes {@link #runSample} cut off every started unit that has one of the root {@code keys}.
     */
    public void setCostlyKeys(List<Long> keys) {
      costlyKeyHashes =
          PartitionHash.hashKeys(
              Batch.fromRows(List.of(DataType.BIGINT), keys.stream().map(List::of).toList()));
    }

    /**
     * Makes the nodes hold every grouping, with no time to gather many estimated groups. Returns a
     * counter of the rows that the range owners send.
     */
    public LongAdder holdResults() {
      return holdResultsUntil(CompletableFuture.completedFuture(null));
    }

    /** As {@link #holdResults}, but no range is merged before {@code mergeStart} completes. */
    public LongAdder holdResultsUntil(CompletableFuture<?> mergeStart) {
      LongAdder rowCount = new LongAdder();
      timeout = Duration.ZERO;
      holder =
          (fragment, result) ->
              InProcessRanges.holdResult(
                  fragment,
                  result,
                  getSnapshot(PartitionEntry.REPLICATED_PARTITION_INDEX),
                  rowCount,
                  mergeStart);
      return rowCount;
    }

    /** Makes the query return its fallback answer if it has a grouping of more decoded bytes. */
    public void sampleGroups(long maxByteCount) {
      computation =
          executor -> executor.computeFallback(maxByteCount).orElseGet(executor::computeAnswer);
    }

    /** As {@link #sampleGroups}, as a query that is shed, whose nodes may select the groups. */
    public void filterGroups(long maxByteCount, boolean prefersHardBounds) {
      computation = executor -> executor.computeSmallestAnswer(maxByteCount, prefersHardBounds);
    }

    /** Returns a counter of the rows that the nodes send. */
    public LongAdder countSentRows() {
      LongAdder rowCount = new LongAdder();
      holder =
          (_, result) -> {
            result.partialResults().forEach(rows -> rowCount.add(rows.rowCount()));
            return result;
          };
      return rowCount;
    }

    /** Returns the plans that the nodes receive in {@link #runSample}. */
    List<PlanNode> listFragmentPlans(double percent, SplittableRandom random) {
      List<PlanNode> plans = new ArrayList<>();
      holder =
          (fragment, result) -> {
            plans.add(fragment.plan());
            return result;
          };
      runSample(percent, random);
      return plans;
    }

    public ResultTable computeTruth() {
      return formatRows(executeRounds(AnswerMode.EXACT, Map::of));
    }

    /** Runs on a random {@code percent} of the partitions, or of the buckets of large ones. */
    public LabeledAnswer runSample(double percent, SplittableRandom random) {
      if (!hasLargePartitions()) {
        BitSet down = drawMissingPartitions(percent, random);
        BitSet cutOff = new BitSet();
        Arrays.stream(costlyKeyHashes)
            .forEach(hash -> cutOff.set(PartitionHash.getPartition(hash, partitionCount)));
        // Other partitions replace the cut-off ones, which keeps the sample above its minimum.
        List<Integer> spare =
            down.stream().filter(index -> !cutOff.get(index)).boxed().collect(Collectors.toList());
        cutOff.andNot(down);
        for (int index = 0; index < cutOff.cardinality() && !spare.isEmpty(); index++) {
          down.clear(spare.remove(/* index */ random.nextInt(spare.size())));
        }
        Map<MissingReason, BitSet> missing =
            cutOff.isEmpty()
                ? Map.of(MissingReason.DOWN, down)
                : Map.of(MissingReason.DOWN, down, MissingReason.CUT_OFF, cutOff);
        // The load version selects a sample of rows, so each draw pretends to have another.
        Manifest versioned =
            timeout.isZero()
                ? new Manifest(
                    down.hashCode() & Integer.MAX_VALUE,
                    manifest.partitions(),
                    manifest.replicated(),
                    manifest.splitRows())
                : manifest;
        return labelAnswer(
            executeQuery(
                AnswerMode.BEST_EFFORT,
                createRunner(fragment -> nodes.runFragment(fragment, missing)),
                versioned));
      }
      List<List<Integer>> buckets = nodes.drawBuckets(percent, random);
      int[] abandonedCounts = new int[partitionCount];
      for (long hash : costlyKeyHashes) {
        int partition = PartitionHash.getPartition(hash, partitionCount);
        if (buckets.get(partition).removeIf(bucket -> bucket == PartitionHash.getBucket(hash))) {
          abandonedCounts[partition]++;
        }
      }
      return labelAnswer(
          executeFragments(
              AnswerMode.BEST_EFFORT,
              fragment -> nodes.runBuckets(fragment, buckets, abandonedCounts)));
    }

    /**
     * Runs on a random {@code percent} of the partitions. Of the others, as many as {@code
     * cutOffPercent} of all were running at the deadline.
     */
    public LabeledAnswer runLateSample(
        double percent, double cutOffPercent, SplittableRandom random) {
      BitSet late = drawMissingPartitions(percent, random);
      List<Integer> partitions = late.stream().boxed().collect(Collectors.toList());
      Collections.shuffle(partitions, random);
      BitSet cutOff = new BitSet();
      partitions.stream()
          .limit((long) Math.ceil(partitionCount * cutOffPercent / 100))
          .forEach(cutOff::set);
      late.andNot(cutOff);
      return runQuery(Map.of(MissingReason.LATE, late, MissingReason.CUT_OFF, cutOff));
    }

    /**
     * Runs on {@code percent} of the partitions, of which the query may choose its stratum. A
     * random {@code downPercent} of all partitions is missing too.
     */
    public LabeledAnswer runPlannedSample(
        double percent, double downPercent, SplittableRandom random) {
      BitSet down =
          downPercent == 0 ? new BitSet() : drawMissingPartitions(100 - downPercent, random);
      return labelAnswer(
          executeQuery(
              AnswerMode.BEST_EFFORT,
              new PlannedSampleRunner(
                  nodes,
                  partitionCount,
                  (int) Math.ceil(partitionCount * percent / 100),
                  down,
                  random),
              manifest));
    }

    public LabeledAnswer runQuery(Map<MissingReason, BitSet> missing) {
      return runRounds(() -> missing);
    }

    /** {@code missing} is called once for each fragment. */
    LabeledAnswer runRounds(Supplier<Map<MissingReason, BitSet>> missing) {
      return labelAnswer(executeRounds(AnswerMode.BEST_EFFORT, missing));
    }

    private static LabeledAnswer labelAnswer(Answer answer) {
      AnswerLabel label = requireNonNull(answer.label());
      return new LabeledAnswer(
          formatRows(answer),
          label.isExact(),
          label.includedPartitionCount(),
          label.totalPartitionCount(),
          label.loadVersion(),
          label.formatNotice());
    }

    private Answer executeRounds(AnswerMode mode, Supplier<Map<MissingReason, BitSet>> missing) {
      return executeFragments(mode, fragment -> nodes.runFragment(fragment, missing.get()));
    }

    private Answer executeFragments(AnswerMode mode, Function<Fragment, FragmentResult> results) {
      return executeQuery(mode, createRunner(results), manifest);
    }

    private FragmentRunner createRunner(Function<Fragment, FragmentResult> results) {
      return (fragment, _) ->
          CompletableFuture.completedFuture(holder.apply(fragment, results.apply(fragment)));
    }

    private Answer executeQuery(AnswerMode mode, FragmentRunner runner, Manifest statistics) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      QueryExecutor executor =
          new QueryExecutor(
              plan,
              new QueryEnvironment(
                  getCatalog(),
                  statistics,
                  runner,
                  deadlineNanos,
                  mode,
                  MAX_MISSING_GROUPS,
                  VersionStatus.COMPLETE,
                  ExecutionContext.createSerial(() -> false, MEMORY_LIMIT_BYTES),
                  null));
      return computation.apply(executor);
    }
  }

  public List<String> explainQuery(String sql) {
    return QueryExecutor.explainQuery(
        prepareQuery(sql).plan,
        getCatalog(),
        manifest,
        AnswerMode.BEST_EFFORT,
        ShuffleCosts.forCluster(1));
  }

  /** Explains {@code sql} for the statistics that {@code scaling} derives from the actual ones. */
  List<String> explainQuery(
      String sql, UnaryOperator<Manifest> scaling, AnswerMode mode, ShuffleCosts costs) {
    Manifest scaled = scaling.apply(manifest);
    QueryPlan plan = new RepeatedQuery(((Statement.Query) bindStatement(sql)).plan(), scaled).plan;
    return QueryExecutor.explainQuery(plan, getCatalog(), scaled, mode, costs);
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

  private boolean hasLargePartitions() {
    return partitionCount <= MAX_LARGE_PARTITION_COUNT;
  }

  private PartitionSnapshot getSnapshot(int partition) {
    return store.findSnapshot(partition, manifest.getEntry(partition).contentId()).orElseThrow();
  }

  private Manifest createManifest(long version) {
    IntFunction<PartitionEntry> getEntry =
        partition -> entries.getOrDefault(partition, PartitionEntry.EMPTY);
    return new Manifest(
        version,
        IntStream.range(0, partitionCount).mapToObj(getEntry).toList(),
        getEntry.apply(PartitionEntry.REPLICATED_PARTITION_INDEX),
        router.getSplitRows(getCatalog()));
  }

  Catalog getCatalog() {
    return new Catalog(partitionCount, List.copyOf(tables), List.copyOf(views));
  }

  private Statement bindStatement(String sql) {
    return Binder.bindStatement(
        SqlParser.parseStatements(sql).getFirst(),
        new BindContext(getCatalog(), ZoneOffset.UTC, Instant.EPOCH, "admin", Map.of(), List.of()));
  }
}
