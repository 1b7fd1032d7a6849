package dev.cohash.load.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeavyKeyDetectorTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 4000})
  void thresholdNeverFallsAndEndsAtTheSizeOfABucket(int partitionCount) {
    long fullRowCount = 37_000_000L * partitionCount;
    long[] thresholds =
        LongStream.iterate(10_000, count -> count < fullRowCount, count -> count + count / 10)
            .map(count -> HeavyKeyDetector.computeThreshold(count, partitionCount))
            .toArray();

    assertThat(thresholds).isSorted();
    assertThat(HeavyKeyDetector.computeThreshold(fullRowCount, partitionCount))
        .isEqualTo(fullRowCount / partitionCount / Buckets.COUNT);
  }
}
