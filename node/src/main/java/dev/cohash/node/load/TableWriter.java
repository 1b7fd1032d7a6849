package dev.cohash.node.load;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.ChunkConsumer;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.rpc.load.FetchRows;
import dev.cohash.rpc.load.OpenPartition;
import dev.cohash.rpc.load.WriteReceipt;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The table sink of one writer. It turns one page of rows at a time into deltas, so memory does not
 * grow with the rows. Confined to the writer's thread.
 */
final class TableWriter implements AutoCloseable {
  /** A page ends once its arrays, which grow by doubling, have this many bytes. */
  private static final long PAGE_BYTES = 8 << 20;

  /** For the copies of a page, its keys and its delta. */
  private static final long WORKER_BYTES = 3 * PAGE_BYTES;

  private final Writer writer;
  private final WriteTask.Target target;
  private final ReplicaStore store;
  private final MemoryAccount memory;
  private final RowReturner returner;
  private final Map<OpenPartition.Grant, ReplicatedDeltaWriter> files = new LinkedHashMap<>();
  private final List<Supplier<WriteReceipt.Partition>> receipts = new ArrayList<>();
  private KeyRanges keys = KeyRanges.EMPTY;
  private KeyRanges parentKeys = KeyRanges.EMPTY;
  private long totalRowCount;

  TableWriter(Writer writer, WriteTask.Target target, ReplicaStore store) {
    this.writer = writer;
    this.target = target;
    this.store = store;
    memory = writer.context().memory().openChild();
    returner = new RowReturner(writer, memory);
  }

  /**
   * Writes the rows of {@code producer}, which must be all that the write has for the partition.
   */
  void writePartition(
      PartitionSnapshot partition, List<DataType> types, Consumer<ChunkConsumer> producer) {
    if (receipts.isEmpty()) {
      memory.reserveBytes(
          Math.min(WORKER_BYTES, memory.getPool().getCapacityBytes() / 4),
          writer::checkCancellation);
    }
    PartitionWriter rows = new PartitionWriter(partition, types);
    producer.accept(rows);
    rows.finishPage();
    receipts.add(rows.createReceipt());
  }

  /** Returns once the deltas are durable, and the coordinator has the other rows. */
  WriteReceipt finishWriter() {
    returner.finishPages();
    files.values().forEach(ReplicatedDeltaWriter::finishStaging);
    return new WriteReceipt(
        writer.nodeId(),
        writer.id(),
        totalRowCount,
        receipts.stream().map(Supplier::get).toList(),
        keys,
        parentKeys);
  }

  @Override
  public void close() {
    memory.close();
    returner.close();
    files.values().forEach(ReplicatedDeltaWriter::close);
  }

  private void addKeys(KeyRanges addedKeys, KeyRanges addedParentKeys) {
    keys = keys.computeUnion(addedKeys);
    parentKeys = parentKeys.computeUnion(addedParentKeys);
  }

  private final class PartitionWriter implements ChunkConsumer {
    private final Table table = target.getTable();
    private final int partitionIndex;
    private final List<DataType> types;
    private final RowPlacer placer;
    private final DeltaEncoder encoder;

    /** Null before the first delta. */
    private @Nullable ReplicatedDeltaWriter file;

    private long rowCount;
    private int deltaCount;
    private long byteCount;
    private long deletionCount;
    private PartitionStatistics statistics = PartitionStatistics.EMPTY;
    private MemoryAccount pageMemory;
    private RowAppender page;

    PartitionWriter(PartitionSnapshot partition, List<DataType> types) {
      this.types = types;
      partitionIndex = partition.getPartitionIndex();
      placer = new RowPlacer(target, partition);
      Batch splitRows = target.splitRows();
      encoder =
          new DeltaEncoder(
              new Catalog(target.partitionCount(), target.lineage().reversed(), List.of()),
              splitRows == null ? Map.of() : Map.of(target.lineage().getLast().id(), splitRows));
      beginPage();
    }

    @Override
    public void consumeChunk(ColumnSource columns, int chunkRowCount) {
      page.appendRows(columns, chunkRowCount);
      if (pageMemory.getReservedBytes() >= PAGE_BYTES) {
        finishPage();
        beginPage();
      }
    }

    /** The result waits for the peers, and keeps none of the buffers of this object. */
    Supplier<WriteReceipt.Partition> createReceipt() {
      ReplicatedDeltaWriter staged = file;
      WriteReceipt.Partition receipt =
          new WriteReceipt.Partition(
              partitionIndex,
              staged == null ? 0 : staged.getStagingId(),
              deltaCount,
              byteCount,
              deletionCount,
              statistics,
              List.of());
      return () -> staged == null ? receipt : receipt.replaceHolders(staged.awaitHolderIds());
    }

    /** Allocates new arrays, since those of the last page may be offered to the coordinator. */
    private void beginPage() {
      pageMemory = memory.openChild();
      page =
          new RowAppender(types, new ExecutionLimits(writer.context().cancellation(), pageMemory));
    }

    private void finishPage() {
      Batch result = page.getBatch();
      for (int changeIndex = 0; changeIndex < target.changes().size(); changeIndex++) {
        RowChange change = target.changes().get(changeIndex);
        Batch rows = change.selectRows(result);
        if (rows.rowCount() == 0) {
          continue;
        }
        BitSet selection = placer.selectLocalRows(change.kind(), rows);
        if (!selection.isEmpty()) {
          stageRows(change.kind(), selectRows(rows, selection));
        }
        selection.flip(0, rows.rowCount());
        if (!selection.isEmpty()) {
          returner.returnPage(new FetchRows.Page(changeIndex, selectRows(rows, selection)));
        }
      }
      if (result.rowCount() > 0) {
        rowCount += result.rowCount();
        totalRowCount += result.rowCount();
        writer.reportProgress(partitionIndex, rowCount);
      }
      pageMemory.close();
    }

    private ReplicatedDeltaWriter openFile() {
      if (file == null) {
        OpenPartition request =
            new OpenPartition(writer.job().id(), writer.nodeId(), writer.id(), partitionIndex);
        file =
            files.computeIfAbsent(
                writer.awaitResult(writer.askCoordinator(request)),
                grant -> new ReplicatedDeltaWriter(writer, grant, store));
      }
      return file;
    }

    private void stageRows(RowChange.Kind kind, Batch rows) {
      boolean isDeletion = kind == RowChange.Kind.DELETE;
      Map<Integer, Batch> rowsByTableId = Map.of(table.id(), rows);
      Delta delta =
          isDeletion
              ? encoder.encodeDelta(Map.of(), Set.of(), rowsByTableId)
              : encoder.encodeDelta(
                  rowsByTableId,
                  kind == RowChange.Kind.UPSERT ? Set.of(table.id()) : Set.of(),
                  Map.of());
      openFile().appendDelta(partitionIndex, delta.bytes());
      deltaCount++;
      byteCount += delta.bytes().length;
      deletionCount += isDeletion ? rows.rowCount() : 0;
      statistics = statistics.merge(delta.statistics());
      addKeys(
          table.primaryKey().isEmpty()
              ? KeyRanges.EMPTY
              : KeyRanges.coverKeys(isDeletion ? rows : rows.selectColumns(table.primaryKey())),
          table
              .findParentKey()
              .filter(table::cascadesDeletes)
              .map(
                  key ->
                      isDeletion && !table.primaryKey().isEmpty()
                          ? placer.coverStoredParents(rows)
                          : placer.coverParents(rows.selectColumns(key.columnIndexes())))
              .orElse(KeyRanges.EMPTY));
    }

    private static Batch selectRows(Batch rows, BitSet selection) {
      return selection.cardinality() == rows.rowCount()
          ? rows
          : rows.selectRows(selection.stream().toArray());
    }
  }
}
