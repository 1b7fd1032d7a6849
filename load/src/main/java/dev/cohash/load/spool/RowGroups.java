package dev.cohash.load.spool;

import java.util.Arrays;

/**
 * Row indexes grouped by a counting sort. Group g is {@code rowIndexes[starts[g], starts[g + 1])}.
 */
public record RowGroups(int[] rowIndexes, int[] starts) {
  /** Omits the rows whose entry in {@code groupIndexes} is negative. */
  public static RowGroups groupRows(int[] groupIndexes, int groupCount) {
    int[] starts = new int[groupCount + 1];
    for (int groupIndex : groupIndexes) {
      if (groupIndex >= 0) {
        starts[groupIndex + 1]++;
      }
    }
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      starts[groupIndex + 1] += starts[groupIndex];
    }
    int[] positions = starts.clone();
    int[] rowIndexes = new int[starts[groupCount]];
    for (int rowIndex = 0; rowIndex < groupIndexes.length; rowIndex++) {
      if (groupIndexes[rowIndex] >= 0) {
        rowIndexes[positions[groupIndexes[rowIndex]]++] = rowIndex;
      }
    }
    return new RowGroups(rowIndexes, starts);
  }

  public boolean isGroupEmpty(int groupIndex) {
    return starts[groupIndex] == starts[groupIndex + 1];
  }

  public int[] getGroup(int groupIndex) {
    return Arrays.copyOfRange(rowIndexes, starts[groupIndex], starts[groupIndex + 1]);
  }
}
