package dev.cohash.engine.operator;

import dev.cohash.common.plan.PartitionAttribute;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.storage.PartitionSnapshot;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** Reopens its input for each partition, and appends the partition's attributes to the rows. */
public final class PartitionLoopOperator implements Operator {
  private final Operator input;
  private final int inputColumnCount;
  private final List<PartitionAttribute> attributes;
  private final List<GatherBuffer> attributeBuffers;
  private final Supplier<PartitionSequence> partitions;
  private final PartitionCursor cursor;
  private Iterator<PartitionSnapshot> remainingPartitions = Collections.emptyIterator();
  private int rowCount;

  public PartitionLoopOperator(
      Operator input,
      PlanNode.ForEachPartition loop,
      Supplier<PartitionSequence> partitions,
      PartitionCursor cursor) {
    this.input = input;
    this.partitions = partitions;
    this.cursor = cursor;
    inputColumnCount = loop.input().getOutputs().size();
    attributes = loop.attributes();
    attributeBuffers = attributes.stream().map(_ -> new GatherBuffer()).toList();
  }

  @Override
  public void openCursor() {
    remainingPartitions = partitions.get().iterator();
    rowCount = 0;
  }

  @Override
  public int nextChunk() {
    if (rowCount > 0) {
      rowCount = input.nextChunk();
    }
    while (rowCount == 0 && remainingPartitions.hasNext()) {
      cursor.setPartition(remainingPartitions.next());
      input.openCursor();
      rowCount = input.nextChunk();
    }
    return rowCount;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    if (columnIndex < inputColumnCount) {
      return input.getColumn(columnIndex);
    }
    GatherBuffer buffer = attributeBuffers.get(columnIndex - inputColumnCount);
    PartitionSnapshot partition = cursor.getPartition();
    return switch (attributes.get(columnIndex - inputColumnCount)) {
      case PartitionAttribute.PartitionIndex _ ->
          buffer.repeatLong(partition.getPartitionIndex(), rowCount);
      case PartitionAttribute.RowCount(_, int tableId) ->
          buffer.repeatDouble(
              (double) partition.getStatistics().getTable(tableId).rowCount(), rowCount);
      case PartitionAttribute.ColumnSum(_, int tableId, int tableColumnIndex) ->
          buffer.repeatDouble(
              partition.getStatistics().getTable(tableId).getColumn(tableColumnIndex).sum(),
              rowCount);
    };
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    input.retainRows(selection, rowCount);
    this.rowCount = rowCount;
  }
}
