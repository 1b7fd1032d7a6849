package dev.cohash.estimation;

import dev.cohash.common.vector.Batch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of an answer that repeat its key. The matches of an outer join and its unmatched
 * rows come from different rounds, so a row is in both if only the first round saw its match.
 */
final class RepeatedRows {
  private RepeatedRows() {}

  /**
   * Returns the indexes of the rows to omit. Of the rows with one key, a certain one is kept, or
   * else the one with the fewest unseen values, preferably not a near miss.
   *
   * @param keyIndexes outputs on which no two true rows agree; empty if none are known
   */
  static BitSet findRepeatedRows(EstimatedRows rows, List<Integer> keyIndexes) {
    BitSet repeated = new BitSet();
    if (keyIndexes.isEmpty() || IntStream.range(0, rows.getRowCount()).allMatch(rows::isCertain)) {
      return repeated;
    }
    Batch keys = rows.getEstimates().selectColumns(keyIndexes);
    Map<List<@Nullable Object>, Integer> keptRows = new HashMap<>();
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      if (!hasCertainKey(rows, keyIndexes, rowIndex)) {
        continue;
      }
      keptRows.merge(
          keys.getRow(rowIndex),
          rowIndex,
          (earlier, later) -> {
            boolean keepsLater = rankRow(rows, later) < rankRow(rows, earlier);
            repeated.set(keepsLater ? earlier : later);
            return keepsLater ? later : earlier;
          });
    }
    return repeated;
  }

  private static boolean hasCertainKey(EstimatedRows rows, List<Integer> keyIndexes, int rowIndex) {
    return keyIndexes.stream()
        .map(rows::getUncertainColumn)
        .allMatch(column -> column == null || column.isCertain()[rowIndex] == 1);
  }

  private static long rankRow(EstimatedRows rows, int rowIndex) {
    long unseenCount =
        IntStream.range(0, rows.getEstimates().columns().size())
            .mapToObj(rows::getUncertainColumn)
            .filter(column -> column != null && column.isUnseen()[rowIndex] == 1)
            .count();
    return rows.isCertain(rowIndex) ? -1 : 2 * unseenCount + (rows.isEstimated(rowIndex) ? 0 : 1);
  }
}
