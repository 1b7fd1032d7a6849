package dev.cohash.engine.spill;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.partition.HashPartitioner;
import dev.cohash.engine.partition.Partitioner;
import dev.cohash.engine.partition.RangePartitioner;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.slice.SliceBuffer;
import dev.cohash.engine.slice.SliceCursor;
import dev.cohash.storage.spill.SpillFile;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes the rows of plans to the spill files of a scope, and returns inputs that read them. */
final class RowSpiller {
  private static final int HASH_PARTITION_COUNT = 32;
  private static final int ORDER_RANGE_COUNT = 16;
  private static final int SAMPLE_ROW_COUNT = 256;
  private static final int BLOCK_BYTES = 16 << 10;

  /** One file, with the slices that do not fill a block yet. */
  private static final class Partition {
    final SpillFile file;
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    long rowCount;
    long byteCount;

    Partition(SpillFile file) {
      this.file = file;
    }

    void appendSlice(SliceCursor cursor) {
      ByteBuffer slice = cursor.getSlice();
      rowCount += cursor.getRowCount();
      byteCount += slice.remaining();
      block.write(slice.array(), slice.arrayOffset() + slice.position(), slice.remaining());
      if (block.size() >= BLOCK_BYTES) {
        flushBlock();
      }
    }

    void flushBlock() {
      if (block.size() > 0) {
        file.appendBlock(block.toByteArray());
        block = new ByteArrayOutputStream();
      }
    }
  }

  private final SpillingExecution execution;
  private final SpillScope scope;

  /** Differs from the seeds of the exchange and of all enclosing divisions. */
  private final long hashSeed;

  RowSpiller(SpillingExecution execution, SpillScope scope) {
    this.execution = execution;
    this.scope = scope;
    hashSeed = execution.createHashSeed();
  }

  /** Returns an upper bound on the rows of a stored {@code input}, exact for a partition. */
  long getRowCount(PlanNode input) {
    return requireNonNull(execution.findRows(input)).rowCount();
  }

  /** Returns whether at most one of {@code partitions} has rows. */
  boolean isUndivided(List<PlanNode> partitions) {
    return partitions.stream().filter(partition -> getRowCount(partition) > 0).count() <= 1;
  }

  PlanNode storeRows(PlanNode plan) {
    return execution.findRows(plan) == null ? divideEvenly(plan, 1).getFirst() : plan;
  }

  List<PlanNode> divideEvenly(PlanNode plan, int partitionCount) {
    AtomicLong rowCount = new AtomicLong();
    return divideRows(
        plan,
        partitionCount,
        chunk -> {
          long firstRow = rowCount.getAndAdd(chunk.rowCount());
          int[] partitions = new int[chunk.rowCount()];
          Arrays.setAll(partitions, row -> (int) ((firstRow + row) % partitionCount));
          return partitions;
        });
  }

  /** Equal keys have the same partition index in all calls on this object. */
  List<PlanNode> divideByHash(PlanNode plan, List<Variable> keys) {
    Partitioner partitioner = new HashPartitioner(HASH_PARTITION_COUNT, hashSeed);
    List<Integer> keyIndexes = keys.stream().map(plan.getOutputs()::indexOf).toList();
    return divideRows(
        plan,
        HASH_PARTITION_COUNT,
        chunk -> partitioner.findRanges(chunk.selectColumns(keyIndexes)));
  }

  /** Returns consecutive ranges of the order. In one at an odd index, all keys are equal. */
  List<PlanNode> divideByOrder(PlanNode plan, List<SortKey> keys) {
    PlanNode stored = storeRows(plan);
    List<Variable> keyVariables = Plans.getSortVariables(keys);
    List<Integer> keyIndexes = keyVariables.stream().map(plan.getOutputs()::indexOf).toList();
    BatchBuilder sample = new BatchBuilder(Layouts.getTypes(keyVariables));
    long stride = getRowCount(stored) / SAMPLE_ROW_COUNT + 1;
    try (SpillScope readScope = scope.openChild()) {
      ChunkReader reader = execution.openPlan(stored, readScope);
      long row = 0;
      for (Batch chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        for (; row < chunk.rowCount(); row += stride) {
          sample.appendRows(chunk.selectColumns(keyIndexes), (int) row, (int) row + 1);
        }
        row -= chunk.rowCount();
      }
    }
    RangePartitioner partitioner =
        new RangePartitioner(
            keys, RangePartitioner.selectBoundaries(keys, sample.build(), ORDER_RANGE_COUNT));
    return divideRows(
        stored,
        2 * partitioner.getRangeCount() - 1,
        chunk -> partitioner.findRangesAndTies(chunk.selectColumns(keyIndexes)));
  }

  /** Stores each chunk of {@code plan} by itself, for random access. */
  List<EncodedRows> storeChunks(PlanNode plan) {
    List<DataType> types = Layouts.getTypes(plan.getOutputs());
    List<EncodedRows> chunks = new ArrayList<>();
    SpillFile file = scope.createFile();
    try (SpillScope readScope = scope.openChild()) {
      SliceBuffer buffer = new SliceBuffer(types, 1, 0, BLOCK_BYTES, readScope.getLimits());
      ChunkReader reader = execution.openPlan(plan, readScope);
      for (Batch chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        buffer.appendRows(chunk, new int[chunk.rowCount()]);
        byte[] block = buffer.drainBlock();
        Iterable<byte[]> blocks =
            Lists.transform(
                List.of(file.appendBlock(block)), offset -> requireNonNull(file.readBlock(offset)));
        chunks.add(new EncodedRows(types, blocks, Set.of(), chunk.rowCount(), block.length));
      }
    }
    return chunks;
  }

  private List<PlanNode> divideRows(
      PlanNode plan, int partitionCount, Function<Batch, int[]> partitioner) {
    List<DataType> types = Layouts.getTypes(plan.getOutputs());
    List<Partition> partitions =
        Stream.generate(() -> new Partition(scope.createFile())).limit(partitionCount).toList();
    try (SpillScope readScope = scope.openChild()) {
      readScope.getLimits().reserveBytes(2L * BLOCK_BYTES * partitionCount);
      SliceBuffer buffer =
          new SliceBuffer(types, partitionCount, 0, BLOCK_BYTES, readScope.getLimits());
      ChunkReader reader = execution.openPlan(plan, readScope);
      for (Batch chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        buffer.appendRows(chunk, partitioner.apply(chunk));
        if (buffer.isFull()) {
          appendSlices(buffer.drainBlock(), partitions);
        }
      }
      appendSlices(buffer.drainBlock(), partitions);
    }
    List<PlanNode> inputs = new ArrayList<>();
    for (Partition partition : partitions) {
      partition.flushBlock();
      inputs.add(
          execution.addRows(
              plan.getOutputs(),
              new EncodedRows(
                  types,
                  partition.file::readBlocks,
                  Set.of(),
                  partition.rowCount,
                  partition.byteCount)));
    }
    return inputs;
  }

  private static void appendSlices(byte[] block, List<Partition> partitions) {
    for (SliceCursor cursor = new SliceCursor(block); cursor.nextSlice(); ) {
      partitions.get(cursor.getRangeIndex()).appendSlice(cursor);
    }
  }
}
