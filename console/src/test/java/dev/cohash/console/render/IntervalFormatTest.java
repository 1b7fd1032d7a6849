package dev.cohash.console.render;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntervalFormatTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1234567.89 | 1234567.89 | 1234567.89 | 1,234,567.89
          1234567.89 | 1211111.11 | 1258024.67 | 1,235,000 ± 24,000
          -0.51234   | -0.52      | -0.50468   | -0.5123 ± 0.0077
          12         | 10         | 15         | 12 ± 3
          1e+20      | 9e+19      | 1.1e+20    | 100,000,000,000,000,000,000 ± 10,000,000,000,000,000,000
          1e-300     | 0          | 2e-300     | 1e-300 (0 to 2e-300)
          936.55     | 936.55     | 5635.20    | 937 (936 to 5,636)
          39455      | 25304      | 149171     | 39,500 (25,300 to 149,200)
          100        | 10         | 250        | 100 (10 to 250)
          7          | 7          |            | ≥ 7
          7          | 5          |            | 7 (≥ 5)
          7          |            | 9          | 7 (≤ 9)
          7          |            |            | 7 (unbounded)
                     | 0          | 1520       | 0 to 1,520
                     | 0          |            | ≥ 0
                     | 4          | 4          | 4
                     |            |            |
          NaN        | NaN        | NaN        | NaN
          2024-01-03 | 2024-01-01 | 2024-01-03 | 2024-01-03 (2024-01-01 to 2024-01-03)
          """)
  void formatsInterval(String value, String low, String high, String expected) {
    assertThat(IntervalFormat.formatInterval(value, low, high, false)).isEqualTo(expected);
  }

  @Test
  void textCoversTheInterval() {
    SplittableRandom random = new SplittableRandom(1);
    for (int caseIndex = 0; caseIndex < 20_000; caseIndex++) {
      int scale = random.nextInt(8);
      BigDecimal value =
          drawNumber(random, scale).multiply(BigDecimal.valueOf(random.nextInt(-1, 2)));
      BigDecimal distance = drawNumber(random, scale);
      BigDecimal low = value.subtract(distance);
      BigDecimal high = value.add(distance.multiply(BigDecimal.valueOf(random.nextInt(20))));

      String text =
          IntervalFormat.formatInterval(
              value.toPlainString(), low.toPlainString(), high.toPlainString(), false);

      List<BigDecimal> numbers =
          Pattern.compile("-?[\\d.]+")
              .matcher(text.replace(",", ""))
              .results()
              .map(MatchResult::group)
              .map(BigDecimal::new)
              .toList();
      boolean symmetric = text.contains("±");
      assertThat(symmetric ? numbers.get(0).subtract(numbers.get(1)) : numbers.get(1))
          .as(text)
          .isLessThanOrEqualTo(low);
      assertThat(symmetric ? numbers.get(0).add(numbers.get(1)) : numbers.get(2))
          .as(text)
          .isGreaterThanOrEqualTo(high);
    }
  }

  private static BigDecimal drawNumber(SplittableRandom random, int scale) {
    return BigDecimal.valueOf(1 + random.nextLong(1L << random.nextInt(1, 50)), scale);
  }
}
