package dev.cohash.engine.column;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Charges the SQL arrays that a column keeps, each once however many rows share it. */
public final class ArraySizes {
  public static final long BOXED_NUMBER_BYTES = 16;

  /** A string without its characters. */
  public static final long STRING_BYTES = 44;

  /** A shorter array of numbers costs about what is charged for any boxed value. */
  private static final int MAX_UNCHARGED_BYTES = 128;

  private final ReusableCharge charge;
  private @Nullable Set<List<?>> arrays;

  ArraySizes(ExecutionLimits limits) {
    charge = new ReusableCharge(limits);
  }

  /** Returns about the heap of {@code elements}, assuming that they are distinct objects. */
  public static long estimateBytes(List<?> elements) {
    long byteCount = (long) elements.size() * Integer.BYTES;
    for (Object element : elements) {
      byteCount +=
          element instanceof String text ? STRING_BYTES + text.length() : BOXED_NUMBER_BYTES;
    }
    return byteCount;
  }

  void chargeArray(List<?> elements) {
    if (arrays != null && arrays.contains(elements)) {
      return;
    }
    long byteCount = estimateBytes(elements);
    if (byteCount > MAX_UNCHARGED_BYTES) {
      arrays = arrays == null ? Sets.newIdentityHashSet() : arrays;
      arrays.add(elements);
      charge.addBytes(byteCount);
    }
  }

  void clearArrays() {
    arrays = null;
    charge.clearBytes();
  }
}
