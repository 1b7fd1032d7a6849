package dev.cohash.engine;

import com.google.common.math.IntMath;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.HashRange;
import dev.cohash.common.vector.SplitBatches;
import java.util.List;
import java.util.stream.Stream;

/**
 * Draws and merges the {@link GroupSample}s of a fragment's results, which must count disjoint sets
 * of units. A sample includes that of every larger divisor, so a merged group lacks no unit.
 *
 * @param maxByteCount the largest decoded size of a sample
 */
public record GroupSampler(Fragment fragment, long maxByteCount, ExecutionContext context) {
  /** About a thousand groups, which a coordinator bounds in some tens of milliseconds. */
  public static final long DEFAULT_BYTE_COUNT = 64 << 10;

  private static final int MAX_DIVISOR = 1 << 30;

  /** Returns the sample of the union of encoded {@code results} and those of {@code samples}. */
  public GroupSample mergeSamples(List<byte[]> results, List<GroupSample> samples) {
    int divisor =
        Math.max(
            samples.stream().mapToInt(GroupSample::divisor).max().orElse(1),
            chooseDivisor(results.stream().mapToLong(Batch::getDecodedByteCount).max().orElse(0)));
    HashRange range = new HashRange(0, divisor);
    return mergeRows(
        Stream.concat(results.stream(), samples.stream().map(GroupSample::rows))
            .flatMap(
                rows -> SplitBatches.decodeRange(rows, fragment.rangeKeyIndexes(), range).stream())
            .toList(),
        divisor);
  }

  /** Returns the sample of the union of {@code results}. */
  public GroupSample sampleResults(List<Batch> results) {
    int divisor =
        chooseDivisor(results.stream().mapToLong(Batch::estimateHeapBytes).max().orElse(0));
    return mergeRows(results.stream().map(rows -> selectRows(rows, divisor)).toList(), divisor);
  }

  private GroupSample mergeRows(List<Batch> sampledRows, int minDivisor) {
    Batch groups = PartialResults.mergeResults(fragment, sampledRows, context);
    int divisor = minDivisor;
    byte[] rows = groups.toPackedBytes();
    while (Batch.getDecodedByteCount(rows) > maxByteCount && divisor < MAX_DIVISOR) {
      divisor *= 2;
      groups = selectRows(groups, divisor);
      rows = groups.toPackedBytes();
    }
    return new GroupSample(divisor, rows);
  }

  private Batch selectRows(Batch rows, int divisor) {
    return new HashRange(0, divisor).selectRows(rows, fragment.rangeKeyIndexes());
  }

  private int chooseDivisor(long byteCount) {
    return IntMath.floorPowerOfTwo(Math.clamp(byteCount / maxByteCount, 1, MAX_DIVISOR));
  }
}
