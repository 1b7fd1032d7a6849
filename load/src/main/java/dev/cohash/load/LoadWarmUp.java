package dev.cohash.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.type.DataType;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.routing.BatchRouter;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.Placement;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Parses, routes and encodes a batch for private, empty tables, and discards it. A coordinator's
 * first batch would otherwise spend a second on linking and compiling that code. No node is asked
 * and nothing is committed. See journal/small-batches.md.
 */
final class LoadWarmUp {
  private static final int PARTITION_COUNT = 2_000;
  private static final int ROW_COUNT = 20_000;
  private static final int BATCH_COUNT = 3;
  private static final CopyOptions CSV =
      new CopyOptions(
          CopyOptions.Format.CSV,
          CopyOptions.Header.PRESENT,
          ',',
          "",
          '"',
          '"',
          Set.of(),
          Set.of());
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", DataType.BIGINT, false),
          new Column("parent_id", DataType.BIGINT, true),
          new Column("dimension_id", DataType.BIGINT, true),
          new Column("amount", DataType.createNumeric(12, 2), false),
          new Column("day", DataType.DATE, false),
          new Column("name", DataType.TEXT, false));
  private static final List<Table> TABLES =
      List.of(
          new Table(1, "dimension", COLUMNS, List.of(0), List.of(), new Distribution.Replicated()),
          new Table(2, "root", COLUMNS, List.of(0), List.of(), new Distribution.Hashed(List.of(0))),
          createChildTable(3, List.of(0)),
          createChildTable(4, List.of(1, 0)));

  private LoadWarmUp() {}

  static void encodeBatches(LoadContext context) {
    ClusterState state =
        new ClusterState(
            new Catalog(PARTITION_COUNT, TABLES, List.of()),
            new Manifest(
                0,
                Collections.nCopies(PARTITION_COUNT, PartitionEntry.EMPTY),
                PartitionEntry.EMPTY),
            Placement.UNASSIGNED,
            Map.of());
    byte[] csv = formatRows();
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      try (LoadBatch batch = new LoadBatch(context)) {
        TABLES.forEach(table -> copyRows(batch, table, csv));
        encodeBatch(context, state, batch.getContents());
      }
    }
  }

  private static Table createChildTable(int tableId, List<Integer> primaryKey) {
    ForeignKey parentKey = new ForeignKey(List.of(1), tableId - 1);
    return new Table(
        tableId,
        "child",
        COLUMNS,
        primaryKey,
        List.of(parentKey, new ForeignKey(List.of(2), 1)),
        new Distribution.Colocated(parentKey));
  }

  private static byte[] formatRows() {
    StringBuilder text = new StringBuilder("id,parent_id,dimension_id,amount,day,name\n");
    for (int id = 0; id < ROW_COUNT; id++) {
      text.append(id).append(',').append(id / 2).append(',');
      text.append(id % 3 == 0 ? "" : String.valueOf(id % 100)).append(',');
      text.append(id * 7).append(".25,2025-01-1").append(id % 10).append(",n").append(id % 5);
      text.append('\n');
    }
    return text.toString().getBytes(UTF_8);
  }

  private static void copyRows(LoadBatch batch, Table table, byte[] csv) {
    try {
      batch.copyRows(
          new ByteArrayInputStream(csv),
          SessionMemory.UNLIMITED,
          table,
          IntStream.range(0, COLUMNS.size()).boxed().toList(),
          ColumnDefaults.NONE,
          _ -> {},
          CSV,
          ConflictAction.ERROR,
          ZoneOffset.UTC,
          DateOrder.UNSPECIFIED);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void encodeBatch(LoadContext context, ClusterState state, BatchContents contents) {
    try (SpoolFile deltaSpool = new SpoolFile(context.spoolDirectory());
        DeltaBuilder builder =
            new DeltaBuilder(context, state.catalog(), contents.estimateByteCount());
        BatchRouter router = new BatchRouter(context, state, contents, builder)) {
      var _ = router.routeBatch(true);
      var _ = builder.encodeDeltas(deltaSpool);
    }
  }
}
