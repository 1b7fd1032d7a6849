package dev.cohash.node.load;

import com.google.common.base.Suppliers;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.rpc.load.RunWriteJob;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs a {@link WriteTask.WriteRows}. Each worker turns one page of a fragment's rows at a time
 * into deltas, so memory does not grow with the rows. Thread-safe.
 */
final class TableWriter implements AutoCloseable {
  /** A page ends once its arrays, which grow by doubling, have this many bytes. */
  private static final long PAGE_BYTES = 8 << 20;

  /** For the copies of a page, its keys and its delta. */
  private static final long WORKER_BYTES = 3 * PAGE_BYTES;

  private final WriteJob job;
  private final WriteTask.Target target;
  private final ReplicatedDeltaWriter deltas;
  private final MemoryAccount memory;
  private final Supplier<PreparedFragment> fragment;
  private KeyRanges keys = KeyRanges.EMPTY;
  private KeyRanges parentKeys = KeyRanges.EMPTY;

  /** Takes ownership of {@code deltas}. */
  TableWriter(
      WriteJob job,
      WriteTask.WriteRows task,
      PartitionSnapshot replicated,
      ReplicatedDeltaWriter deltas) {
    this.job = job;
    this.deltas = deltas;
    memory = job.openAccount();
    target = task.target();
    fragment =
        Suppliers.memoize(
            () ->
                Engine.prepareFragment(
                    OptimizedFragment.fromBytes(task.fragment()),
                    replicated,
                    ExecutionContext.createSerial(this::passCheckpoint, memory)));
  }

  RunWriteJob.Receipt writePartition(PartitionSnapshot partition) {
    try (MemoryAccount workerMemory = memory.openChild()) {
      workerMemory.reserveBytes(
          Math.min(WORKER_BYTES, memory.getPool().getCapacityBytes() / 4), job::checkNotFailed);
      return QueryComputation.runComputation(
          memory, () -> new PartitionWriter(partition, workerMemory).writeRows());
    }
  }

  /**
   * Makes the deltas of {@code receipts} durable on this node, {@code nodeId}, and on its peers.
   */
  synchronized RunWriteJob.Result finishJob(int nodeId, List<RunWriteJob.Receipt> receipts) {
    List<Integer> holderNodeIds =
        Stream.concat(Stream.of(nodeId), deltas.finishStaging().stream()).toList();
    return new RunWriteJob.Result(receipts, holderNodeIds, keys, parentKeys);
  }

  @Override
  public void close() {
    memory.close();
    deltas.close();
  }

  /** Waits for the worker's turn, and returns whether the job has failed. */
  private boolean passCheckpoint() {
    WriterScheduler.awaitTurn(job);
    return job.hasFailed();
  }

  private synchronized void addKeys(KeyRanges addedKeys, KeyRanges addedParentKeys) {
    keys = keys.computeUnion(addedKeys);
    parentKeys = parentKeys.computeUnion(addedParentKeys);
  }

  private final class PartitionWriter {
    private final Table table = target.getTable();
    private final PartitionSnapshot partition;
    private final MemoryAccount workerMemory;
    private final RowPlacer placer;
    private final DeltaEncoder encoder;
    private final List<DataType> types =
        fragment.get().getOutputs().stream().map(Variable::type).toList();
    private RunWriteJob.Receipt receipt;
    private MemoryAccount pageMemory;
    private RowAppender page;

    PartitionWriter(PartitionSnapshot partition, MemoryAccount workerMemory) {
      this.partition = partition;
      this.workerMemory = workerMemory;
      placer = new RowPlacer(target, partition);
      Batch splitRows = target.splitRows();
      encoder =
          new DeltaEncoder(
              new Catalog(target.partitionCount(), target.lineage().reversed(), List.of()),
              splitRows == null ? Map.of() : Map.of(target.lineage().getLast().id(), splitRows));
      receipt =
          RunWriteJob.Receipt.createEmpty(partition.getPartitionIndex(), PartitionStatistics.EMPTY);
      beginPage();
    }

    RunWriteJob.Receipt writeRows() {
      fragment
          .get()
          .streamRows(
              UnitSource.readWholePartitions(List.of(partition)),
              (columns, rowCount) -> {
                page.appendRows(columns, rowCount);
                if (pageMemory.getReservedBytes() >= PAGE_BYTES) {
                  finishPage();
                  beginPage();
                }
              });
      finishPage();
      return receipt;
    }

    /** Allocates new arrays, since those of the last page may be queued for the coordinator. */
    private void beginPage() {
      pageMemory = workerMemory.openChild();
      page =
          new RowAppender(types, new ExecutionLimits(TableWriter.this::passCheckpoint, pageMemory));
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
          job.returnPage(new RunWriteJob.ReturnedPage(changeIndex, selectRows(rows, selection)));
        }
      }
      job.addRows(result.rowCount());
      pageMemory.close();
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
      deltas.appendDelta(receipt.partitionIndex(), delta.bytes());
      receipt =
          new RunWriteJob.Receipt(
              receipt.partitionIndex(),
              receipt.deltaCount() + 1,
              receipt.byteCount() + delta.bytes().length,
              receipt.deletionCount() + (isDeletion ? rows.rowCount() : 0),
              receipt.statistics().merge(delta.statistics()));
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
