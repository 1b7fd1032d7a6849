package dev.cohash.engine;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Generates texts with common prefixes, and with letters whose other case has another byte count.
 */
public final class RandomTexts {
  private static final int[] CODE_POINTS = "aAzZ@[`{\u0001\u007féÉßж😀İⱥ".codePoints().toArray();

  private RandomTexts() {}

  /** Returns a column of {@code rowCount} texts, which may have NULLs. */
  public static Batch createRows(Random random, int rowCount) {
    int alphabetSize = 1 + random.nextInt(CODE_POINTS.length);
    int minLength = random.nextInt(3) * 4;
    boolean hasNulls = random.nextBoolean();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int[] codePoints =
          random
              .ints(minLength + (long) random.nextInt(6), 0, alphabetSize)
              .map(index -> CODE_POINTS[index])
              .toArray();
      rows.add(
          Collections.singletonList(
              hasNulls && random.nextInt(5) == 0
                  ? null
                  : new String(codePoints, 0, codePoints.length)));
    }
    return Batch.fromRows(List.of(DataType.TEXT), rows);
  }
}
