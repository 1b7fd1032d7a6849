package dev.cohash.engine.operator;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.PartitionAttribute;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reopens its input for each sampling unit, and appends the unit's attributes to the rows. With
 * attributes, the input must have read all its buckets before it returns a row.
 */
public final class PartitionLoopOperator implements Operator {
  private final Operator input;
  private final int inputColumnCount;
  private final List<PartitionAttribute> attributes;
  private final List<GatherBuffer> attributeBuffers;
  private final Supplier<UnitSequence> units;
  private final PartitionCursor cursor;
  private int nextPosition;
  private int rowCount;

  public PartitionLoopOperator(
      Operator input,
      PlanNode.ForEachPartition loop,
      Supplier<UnitSequence> units,
      PartitionCursor cursor) {
    this.input = input;
    this.units = units;
    this.cursor = cursor;
    inputColumnCount = loop.input().getOutputs().size();
    attributes = loop.attributes();
    attributeBuffers = attributes.stream().map(_ -> new GatherBuffer()).toList();
  }

  @Override
  public void openCursor() {
    nextPosition = 0;
    rowCount = 0;
  }

  @Override
  public int nextChunk() {
    if (rowCount > 0) {
      rowCount = input.nextChunk();
    }
    while (rowCount == 0) {
      Unit unit = units.get().getUnit(nextPosition++);
      if (unit == null) {
        return 0;
      }
      cursor.setUnit(unit);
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
    Unit unit = cursor.getUnit();
    PartitionSnapshot partition = unit.getPartition();
    double bucketCount = unit.completeBuckets();
    double share = bucketCount / Buckets.COUNT;
    return switch (attributes.get(columnIndex - inputColumnCount)) {
      case PartitionAttribute.PartitionIndex _ ->
          buffer.repeatLong(partition.getPartitionIndex(), rowCount);
      case PartitionAttribute.UnitId _ -> buffer.repeatLong(unit.computeId(), rowCount);
      case PartitionAttribute.BucketCount _ -> buffer.repeatDouble(bucketCount, rowCount);
      case PartitionAttribute.RowCount(_, int tableId) ->
          buffer.repeatDouble(
              share * (double) partition.getStatistics().getTable(tableId).rowCount(), rowCount);
      case PartitionAttribute.ColumnSum(_, int tableId, int tableColumnIndex) ->
          buffer.repeatDouble(
              share * partition.getStatistics().getTable(tableId).getColumn(tableColumnIndex).sum(),
              rowCount);
    };
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    input.retainRows(selection, rowCount);
    this.rowCount = rowCount;
  }
}
