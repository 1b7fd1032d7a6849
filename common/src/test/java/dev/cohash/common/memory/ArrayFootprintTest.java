package dev.cohash.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrayFootprintTest {
  @ParameterizedTest
  @CsvSource({
    "256, 1024, 256",
    "512, 1024, 1024",
    "800, 1024, 1024",
    "1024, 1024, 2048",
    "1024, 0, 1024"
  })
  void largeArrayOccupiesWholeRegions(
      long elementKibibytes, long regionKibibytes, long expectedKibibytes) {
    assertThat(ArrayFootprint.computeBytes(elementKibibytes << 10, regionKibibytes << 10))
        .isEqualTo(expectedKibibytes << 10);
  }
}
