package dev.cohash.load.step;

import static java.util.Objects.requireNonNull;

import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.WriteJobs;
import dev.cohash.load.staging.StagedDeltas;
import dev.cohash.rpc.load.DeltaRange;
import dev.cohash.rpc.load.RunWriteJob;
import dev.cohash.rpc.load.WriteTask;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A job that reads staged deltas. */
record DeltaJob(WriteTask task, Consumer<RunWriteJob.Receipt> receiptConsumer)
    implements WriteJobs.Job {
  /**
   * Returns all {@code deltas}, which are by partition index, of the partitions of {@code
   * assignment}.
   */
  static List<DeltaRange> listRanges(
      WriteJobs.Assignment assignment, Map<Integer, StagedDeltas> deltas, LoadContext context) {
    return assignment.partitionIndexes().stream()
        .map(index -> requireNonNull(deltas.get(index)))
        .map(staged -> staged.selectRange(0, staged.deltaCount(), context))
        .toList();
  }

  @Override
  public WriteTask getTask() {
    return task;
  }

  @Override
  public void acceptResult(RunWriteJob.Result result, long rowCount) {
    result.receipts().forEach(receiptConsumer);
  }
}
