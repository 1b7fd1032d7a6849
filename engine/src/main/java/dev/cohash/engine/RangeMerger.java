package dev.cohash.engine;

import com.google.common.base.Suppliers;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.HashRange;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.common.vector.SubrangeReader;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.BatchSequenceReader;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.rewrite.ColumnPruner;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Merges a hash range one subrange at a time. A subrange is about one piece of each input, so its
 * hash table fits the cache, and all subranges reuse it. See journal/large-groupings.md.
 */
final class RangeMerger implements AutoCloseable {
  /** Each subrange builds new dictionaries, which costs more than cache misses if it is small. */
  private static final long MIN_TEXT_SUBRANGE_BYTES = 512 << 10;

  private final RangePlan plan;
  private final HashRange range;
  private final SharedState shared;
  private final ExecutionLimits limits;
  private final List<DataType> resultTypes;
  private final List<DataType> mergedTypes;
  private final int subrangeCount;
  private final List<SubrangeReader> resultReaders;
  private final List<SubrangeReader> partReaders;
  private final BatchSequenceReader partitionRowReader;
  private final BatchSequenceReader mergedRowReader;
  private final Supplier<Operator> copyOperator;
  private final Supplier<Operator> partitionRowOperator;
  private final Supplier<Operator> mergeOperator;

  /** The inputs of the current subrange, by their form. */
  private final List<Batch> partitionRows = new ArrayList<>();

  private final List<Batch> mergedRows = new ArrayList<>();

  /** See {@link RangePlan#mergeRange} for the parameters. */
  RangeMerger(
      RangePlan plan,
      HashRange range,
      List<byte[]> results,
      List<byte[]> mergedParts,
      ExecutionContext context) {
    this.plan = plan;
    this.range = range;
    PartitionSnapshot noTables =
        PartitionSnapshot.createEmpty(PartitionEntry.REPLICATED_PARTITION_INDEX);
    shared = new SharedState(Map.of(), List.of(), this::openStream, noTables, context);
    limits = shared.getLimits();
    resultTypes = Layouts.getTypes(plan.resultFragment().plan().getOutputs());
    mergedTypes = Layouts.getTypes(plan.createMergedInput().getOutputs());
    boolean hasText = mergedTypes.stream().anyMatch(type -> type.kind().isText());
    subrangeCount =
        SubrangeReader.chooseSubrangeCount(
            Stream.concat(results.stream(), mergedParts.stream()).toList(),
            range,
            hasText ? MIN_TEXT_SUBRANGE_BYTES : 1);
    resultReaders = results.stream().map(this::createReader).toList();
    partReaders = mergedParts.stream().map(this::createReader).toList();
    partitionRowReader = new BatchSequenceReader(limits);
    mergedRowReader = new BatchSequenceReader(limits);
    copyOperator = Suppliers.memoize(() -> compilePlan(plan.createMergedInput()));
    partitionRowOperator = Suppliers.memoize(() -> compilePlan(plan.createPartitionRowPlan()));
    mergeOperator = Suppliers.memoize(() -> compilePlan(plan.createMergePlan()));
  }

  /** Returns the merged groups. */
  Batch collectGroups() {
    RowAppender groups = new RowAppender(mergedTypes, limits);
    mergeSubranges(operator -> operator.streamChunks(groups::appendRows));
    return groups.getBatch();
  }

  /** Returns the merged groups in the split form, with a piece for each subrange. */
  byte[] encodeGroups() {
    RowAppender groups = new RowAppender(mergedTypes, limits);
    List<byte[]> pieces = new ArrayList<>();
    mergeSubranges(
        operator -> {
          pieces.add(BatchOperator.collectRows(operator, groups).toPackedBytes());
          // The result is a second copy.
          limits.reserveBytes(2L * pieces.getLast().length);
        });
    return SplitBatches.joinPieces(range, pieces);
  }

  @Override
  public void close() {
    limits.close();
  }

  /** Passes {@code consumer} an operator that returns the groups of each subrange, in order. */
  private void mergeSubranges(Consumer<Operator> consumer) {
    Supplier<Integer> execution =
        () -> {
          for (int index = 0; index < subrangeCount; index++) {
            readSubrange(index);
            consumer.accept(chooseOperator().get());
          }
          return subrangeCount;
        };
    var _ = limits.runWithCheckpoints(() -> new BufferMemory(limits).runExecution(execution));
  }

  private void readSubrange(int index) {
    partitionRows.clear();
    mergedRows.clear();
    for (SubrangeReader reader : resultReaders) {
      limits.checkCancellation();
      for (Batch rows : reader.readSubrange(index)) {
        if (rows.types().equals(resultTypes)) {
          mergedRows.add(rows.selectColumns(plan.columnIndexes()));
        } else {
          partitionRows.add(rows);
        }
      }
    }
    for (SubrangeReader reader : partReaders) {
      limits.checkCancellation();
      mergedRows.addAll(reader.readSubrange(index));
    }
  }

  private Supplier<Operator> chooseOperator() {
    if (partitionRows.isEmpty()) {
      return mergedRows.size() <= 1 ? copyOperator : mergeOperator;
    }
    return mergedRows.isEmpty() ? partitionRowOperator : mergeOperator;
  }

  private SubrangeReader createReader(byte[] input) {
    return new SubrangeReader(
        input, plan.resultFragment().rangeKeyIndexes(), range, subrangeCount, limits::reserveBytes);
  }

  private ChunkReader openStream(int inputIndex) {
    return inputIndex == RangePlan.MERGED_INPUT_INDEX
        ? mergedRowReader.openBatches(mergedRows)
        : partitionRowReader.openBatches(partitionRows);
  }

  private Operator compilePlan(PlanNode node) {
    PlanNode pruned = ColumnPruner.prunePlan(node);
    long poolBytes = shared.getContext().memory().getPool().getCapacityBytes();
    limits.reserveBytes(ChunkBufferEstimator.estimateFirstBytes(pruned, poolBytes));
    return shared.compileInvariantPlan(pruned);
  }
}
