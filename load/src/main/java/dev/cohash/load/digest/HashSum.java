package dev.cohash.load.digest;

import com.google.common.hash.Hashing;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.load.spool.RowGroups;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A 128-bit digest of a multiset: the sum of its elements' hashes. */
public record HashSum(long low, long high) {
  static final HashSum ZERO = new HashSum(0, 0);

  public static HashSum hashRows(Batch rows, long seed) {
    return new HashSum(
        Arrays.stream(RowHash.hashRows(rows, seed)).sum(),
        Arrays.stream(RowHash.hashRows(rows, ~seed)).sum());
  }

  /** Omits each row's trailing NULLs, so that ADD COLUMN does not change the result. */
  static HashSum hashTrimmedRows(Batch rows, long seed) {
    int columnCount = rows.columns().size();
    int[] widths = new int[rows.rowCount()];
    Arrays.setAll(widths, rowIndex -> countLeadingColumns(rows, rowIndex));
    if (Arrays.stream(widths).allMatch(width -> width == columnCount)) {
      return hashRows(rows, seed);
    }
    RowGroups groups = RowGroups.groupRows(widths, columnCount + 1);
    HashSum sum = ZERO;
    for (int width = 0; width <= columnCount; width++) {
      if (!groups.isGroupEmpty(width)) {
        // A row without columns would hash to 0.
        Batch leading = rows.selectColumns(IntStream.range(0, Math.max(1, width)).boxed().toList());
        sum = sum.addSum(hashRows(leading.selectRows(groups.getGroup(width)), seed));
      }
    }
    return sum;
  }

  public static long hashText(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
  }

  HashSum addSum(HashSum other) {
    return new HashSum(low + other.low, high + other.high);
  }

  /** Distributes over {@link #addSum}, so the division of rows into statements has no effect. */
  HashSum multiplyByHash(String text) {
    long factor = hashText(text) | 1;
    return new HashSum(low * factor, high * factor);
  }

  public String formatSum() {
    return "%016x%016x".formatted(high, low);
  }

  /** Returns the number of columns up to the row's last one that is not NULL. */
  private static int countLeadingColumns(Batch rows, int rowIndex) {
    int width = rows.columns().size();
    while (width > 0 && rows.columns().get(width - 1).isNull(rowIndex)) {
      width--;
    }
    return width;
  }
}
