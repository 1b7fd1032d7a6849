package dev.cohash.common.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyRangesTest {
  @Test
  void consecutiveValuesShareARange() {
    assertThat(
            KeyRanges.coverValues(new long[] {7, 3, 4, 4, Long.MIN_VALUE, Long.MAX_VALUE}).bounds())
        .containsExactly(
            Long.MIN_VALUE, Long.MIN_VALUE, 3, 4, 7, 7, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  @Test
  void interleavedValuesDoNotOverlap() {
    KeyRanges even = KeyRanges.coverValues(new long[] {0, 2, 4});
    KeyRanges odd = KeyRanges.coverValues(new long[] {1, 3, 5});
    assertThat(even.overlapsWith(odd)).isFalse();
    assertThat(even.overlapsWith(KeyRanges.EMPTY)).isFalse();
    assertThat(even.computeUnion(odd).bounds()).containsExactly(0, 5);
  }

  @Test
  void boundedUnionCoversEveryValue() {
    SplittableRandom random = new SplittableRandom(1);
    long[] first = random.longs(20_000).toArray();
    long[] second = random.longs(20_000, 0, 100_000).toArray();
    KeyRanges union = KeyRanges.coverValues(first).computeUnion(KeyRanges.coverValues(second));
    assertThat(union.bounds().length).isLessThanOrEqualTo(2 * KeyRanges.MAX_RANGE_COUNT);
    assertThat(union.bounds()).isSorted();
    assertThat(LongStream.concat(LongStream.of(first), LongStream.of(second)))
        .allMatch(value -> union.overlapsWith(new KeyRanges(new long[] {value, value})));
  }
}
