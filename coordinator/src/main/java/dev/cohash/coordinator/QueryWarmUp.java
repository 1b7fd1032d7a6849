package dev.cohash.coordinator;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.protocol.WarmUpRequest.Workload;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.VersionStatus;
import dev.cohash.execution.QueryEnvironment;
import dev.cohash.execution.QueryExecutor;
import dev.cohash.planner.Planner;
import dev.cohash.planner.shuffle.ShuffleChooser;
import dev.cohash.planner.stage.StatisticsCost;
import dev.cohash.sql.Binder;
import dev.cohash.sql.SqlParser;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.ParsedStatement;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.staging.StagingWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;

/**
 * Runs sample queries, exact and approximate, on a few private rows before a coordinator accepts
 * clients. Otherwise the first query would spend most of its deadline loading and linking classes.
 * Every partition holds the same rows.
 */
final class QueryWarmUp {
  private static final int PARTITION_COUNT = 8;
  private static final int REPETITION_COUNT = 3;
  private static final long SAMPLE_BYTE_COUNT = 1024;
  private static final long STAGING_ID = 1;
  private static final long CONTENT_ID = PartitionEntry.computeContentId(0, STAGING_ID);
  private static final ExecutionContext CONTEXT =
      ExecutionContext.createSerial(() -> false, Long.MAX_VALUE);

  private final List<Table> tables = new ArrayList<>();
  private final Catalog catalog = new Catalog(PARTITION_COUNT, tables, List.of());
  private final Map<Integer, Batch> partitionedRows = new HashMap<>();
  private final Map<Integer, Batch> replicatedRows = new HashMap<>();

  private final List<byte[]> fragments = new ArrayList<>();

  private QueryWarmUp() {}

  /** Creates and deletes {@code scratchDirectory}. Returns the same work for the data nodes. */
  static Workload runQueries(Path scratchDirectory) throws IOException {
    QueryWarmUp warmUp = new QueryWarmUp();
    List<ParsedStatement> queries = new ArrayList<>();
    for (ParsedStatement parsed :
        SqlParser.parseStatements(
            Resources.toString(Resources.getResource(QueryWarmUp.class, "warm-up.sql"), UTF_8))) {
      switch (warmUp.bindStatement(parsed)) {
        case Statement.ChangeCatalog(_, CatalogChange.CreateTable(Table table, _, _), _) ->
            warmUp.tables.add(table.withId(warmUp.tables.size() + 1));
        case Statement.Insert insert ->
            (insert.table().isReplicated() ? warmUp.replicatedRows : warmUp.partitionedRows)
                .put(
                    insert.table().id(),
                    Engine.executePlan(insert.source().root(), List.of(), CONTEXT));
        default -> queries.add(parsed);
      }
    }
    deleteDirectory(scratchDirectory);
    try (ReplicaStore store = ReplicaStore.open(scratchDirectory)) {
      Manifest manifest =
          new Manifest(
              1,
              Collections.nCopies(
                  PARTITION_COUNT, warmUp.storeRows(store, 0, warmUp.partitionedRows)),
              warmUp.storeRows(store, REPLICATED_PARTITION_INDEX, warmUp.replicatedRows));
      for (int missingCount = 0; missingCount < REPETITION_COUNT; missingCount++) {
        FragmentRunner runner = warmUp.createRunner(store, PARTITION_COUNT - missingCount);
        queries.forEach(query -> warmUp.runQuery(query, manifest, runner));
      }
    }
    deleteDirectory(scratchDirectory);
    DeltaEncoder encoder = new DeltaEncoder(warmUp.catalog);
    return new Workload(
        encoder.encodeDelta(warmUp.partitionedRows).bytes(),
        encoder.encodeDelta(warmUp.replicatedRows).bytes(),
        warmUp.fragments);
  }

  private Statement bindStatement(ParsedStatement parsed) {
    return Binder.bindStatement(
        parsed,
        new BindContext(
            catalog, ZoneOffset.UTC, Instant.EPOCH, Role.BOOTSTRAP.name(), Map.of(), List.of()));
  }

  private PartitionEntry storeRows(
      ReplicaStore store, int partitionIndex, Map<Integer, Batch> rows) {
    Delta delta = new DeltaEncoder(catalog).encodeDelta(rows);
    try (StagingWriter writer = store.beginStaging(STAGING_ID)) {
      writer.appendDelta(partitionIndex, delta.bytes());
      writer.finishStaging();
    }
    store.applyBatch(STAGING_ID, 1, Map.of(partitionIndex, CONTENT_ID));
    return new PartitionEntry(CONTENT_ID, delta.statistics());
  }

  private void runQuery(ParsedStatement parsed, Manifest manifest, FragmentRunner runner) {
    QueryPlan plan =
        Planner.planQuery(
            ((Statement.Query) bindStatement(parsed)).plan(), catalog, manifest, () -> {});
    long deadlineNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
    QueryExecutor executor =
        new QueryExecutor(
            plan,
            new QueryEnvironment(
                catalog,
                manifest,
                runner,
                deadlineNanos,
                AnswerMode.BEST_EFFORT,
                1,
                VersionStatus.COMPLETE,
                CONTEXT,
                null));
    // A real query also estimates its size, to choose between gathers and exchanges.
    var _ = StatisticsCost.dominatesQuery(plan, catalog, manifest);
    var _ =
        new ShuffleChooser(
                plan, catalog, manifest, ShuffleCosts.forCluster(PARTITION_COUNT), true, false)
            .needsShuffle(_ -> OptionalDouble.empty());
    executor.computeAnswer();
    executor.computeFallback(SAMPLE_BYTE_COUNT);
    executor.computeSmallestAnswer(SAMPLE_BYTE_COUNT, true);
  }

  private FragmentRunner createRunner(ReplicaStore store, int includedCount) {
    PartitionSnapshot partition = store.findSnapshot(0, CONTENT_ID).orElseThrow();
    PartitionSnapshot replicated =
        store.findSnapshot(REPLICATED_PARTITION_INDEX, CONTENT_ID).orElseThrow();
    BitSet included = new BitSet();
    included.set(0, includedCount);
    BitSet missing = new BitSet();
    missing.set(includedCount, PARTITION_COUNT);
    return (fragment, _) -> {
      byte[] encoded = Engine.optimizeFragment(fragment).toBytes();
      if (includedCount == PARTITION_COUNT) {
        fragments.add(encoded);
      }
      OptimizedFragment received = OptimizedFragment.fromBytes(encoded);
      Batch result =
          Engine.prepareFragment(received, replicated, CONTEXT)
              .execute(Collections.nCopies(includedCount, partition));
      return CompletableFuture.completedFuture(
          new FragmentResult(
              List.of(Batch.fromBytes(result.toBytes())),
              included,
              Map.of(MissingReason.DOWN, missing),
              includedCount,
              0));
    };
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
