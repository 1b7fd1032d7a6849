package dev.cohash.node.load;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.FetchRows;
import dev.cohash.rpc.load.WriteJob;
import dev.cohash.rpc.load.WriteReceipt;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes the tasks of writes, on the workers of the node's scheduler. Thread-safe. */
public final class WriteService {
  /** The writers of one task on this node. Any number of threads may run one each. */
  public interface PreparedWrite {
    /** Runs one writer on the partitions of {@code steps}, until that returns null. */
    WriteReceipt runWriter(Supplier<@Nullable PartitionSnapshot> steps);
  }

  private final int nodeId;
  private final Transport transport;
  private final ReplicaStore store;
  private final StagingService staging;
  private final DeltaInspector inspector;

  /** By writer id, the rows that wait for {@link FetchRows}. */
  private final Map<Long, List<FetchRows.Page>> offeredPages = new ConcurrentHashMap<>();

  public WriteService(int nodeId, Transport transport, ReplicaStore store, StagingService staging) {
    this.nodeId = nodeId;
    this.transport = transport;
    this.store = store;
    this.staging = staging;
    inspector = new DeltaInspector(store, transport);
    transport.registerBlockingHandler(FetchRows.class, this::takePages);
  }

  /**
   * Prepares the writers of one task.
   *
   * @param fragment is not called unless the task of {@code job} consumes rows
   * @param context its cancellation callback makes a writer wait for its turn on a core
   */
  public PreparedWrite prepareWrite(
      WriteJob job,
      PartitionSnapshot replicated,
      Supplier<PreparedFragment> fragment,
      ExecutionContext context) {
    Set<Integer> failedPeerIds = ConcurrentHashMap.newKeySet();
    return steps -> {
      Writer writer = new Writer(job, nodeId, transport, context, failedPeerIds, offeredPages);
      try {
        staging.checkRegistered();
        return switch (job.task()) {
          case WriteTask.WriteRows task -> writeRows(writer, task, fragment, steps);
          case WriteTask.CheckDeltas task ->
              writer.createReceipt(inspector.checkDeltas(task, replicated, steps));
          case WriteTask.ApplyPrivately task ->
              writer.createReceipt(inspector.applyPrivately(task, replicated, steps));
        };
      } catch (SqlException error) {
        throw writer.reportFailure(error);
      }
    };
  }

  private WriteReceipt writeRows(
      Writer writer,
      WriteTask.WriteRows task,
      Supplier<PreparedFragment> fragment,
      Supplier<@Nullable PartitionSnapshot> steps) {
    try (TableWriter table = new TableWriter(writer, task.target(), store)) {
      PreparedFragment rows = fragment.get();
      for (PartitionSnapshot partition; (partition = steps.get()) != null; ) {
        UnitSource source = UnitSource.readWholePartitions(List.of(partition));
        table.writePartition(
            partition,
            Layouts.getTypes(rows.getOutputs()),
            consumer -> rows.streamRows(source, consumer));
      }
      return table.finishWriter();
    }
  }

  private FetchRows.Response takePages(FetchRows request) {
    List<FetchRows.Page> pages = offeredPages.remove(request.writerId());
    if (pages == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "writer %d offers no rows".formatted(request.writerId()));
    }
    return new FetchRows.Response(pages);
  }
}
