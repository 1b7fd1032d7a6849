package dev.cohash.dispatch.exchange;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The bigint columns that follow a producer's own in a block: the unit id, the writer tag and, on
 * the first hop, the index of the relay's stream. Packing stores only the bits that vary.
 */
record TagColumns(int unitIndex) {
  static Batch appendTags(Batch rows, int unitId, long writerTag, long[] streamIndexes) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    columns.add(createConstant(unitId, rows.rowCount()));
    columns.add(createConstant(writerTag, rows.rowCount()));
    columns.add(new LongVector(streamIndexes, null));
    List<DataType> types = new ArrayList<>(rows.types());
    types.addAll(Collections.nCopies(columns.size() - types.size(), DataType.BIGINT));
    return new Batch(types, columns, rows.rowCount());
  }

  long[] getWriterTags(Batch rows) {
    return ((LongVector) rows.columns().get(unitIndex + 1)).values();
  }

  long[] getStreamIndexes(Batch rows) {
    return ((LongVector) rows.columns().get(unitIndex + 2)).values();
  }

  static Batch removeLastColumn(Batch rows) {
    int count = rows.types().size() - 1;
    return new Batch(
        List.copyOf(rows.types().subList(0, count)),
        List.copyOf(rows.columns().subList(0, count)),
        rows.rowCount());
  }

  private static Vector createConstant(long value, int rowCount) {
    long[] values = new long[rowCount];
    Arrays.fill(values, value);
    return new LongVector(values, null, value, value);
  }
}
