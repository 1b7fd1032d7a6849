package dev.cohash.estimation.bounds.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class ValueEncodingTest {
  private static final DataType MONEY = DataType.createNumeric(12, 2);

  @Test
  void roundsOutwardInTheTypeOfTheValue() {
    assertThat(decodeOutward(DataType.BIGINT, 2.001)).containsExactly(2L, 3L);
    assertThat(decodeOutward(DataType.INTEGER, -2.5)).containsExactly(-3L, -2L);
    assertThat(decodeOutward(MONEY, 0.1251))
        .containsExactly(new BigDecimal("0.12"), new BigDecimal("0.13"));
    assertThat(decodeOutward(DataType.NUMERIC, 2.0 / 3))
        .containsExactly(new BigDecimal("0.666666666666"), new BigDecimal("0.666666666667"));
    assertThat(decodeOutward(DataType.DATE, 86_400.5))
        .containsExactly(LocalDate.of(1970, 1, 2), LocalDate.of(1970, 1, 3));
    assertThat(decodeOutward(DataType.REAL, 0.1))
        .containsExactly((double) Math.nextDown(0.1f), (double) 0.1f);
  }

  @Test
  void keepsEveryValueThatTheTypeHolds() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 10_000; iteration++) {
      BigDecimal value =
          BigDecimal.valueOf(random.nextLong(-100_000_000_000L, 100_000_000_000L), 2);
      double encoded = ValueEncoding.encodeValue(MONEY, value);
      assertThat(decodeOutward(MONEY, encoded)).containsOnly(value);
      assertThat(decodeOutward(MONEY, encoded + ValueEncoding.getMinimumMargin(encoded)))
          .containsExactly(value, value.add(new BigDecimal("0.01")));
    }
  }

  @Test
  void leavesAnEndOpenIfTheTypeCannotHoldIt() {
    assertThat(decodeOutward(DataType.INTEGER, 1e10)).containsOnlyNulls();
    assertThat(decodeOutward(MONEY, Double.POSITIVE_INFINITY)).containsOnlyNulls();
  }

  private static List<@Nullable Object> decodeOutward(DataType type, double encoded) {
    return Arrays.asList(
        ValueEncoding.decodeValue(type, encoded, RoundingMode.FLOOR),
        ValueEncoding.decodeValue(type, encoded, RoundingMode.CEILING));
  }
}
