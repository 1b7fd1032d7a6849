package dev.cohash.engine.decimal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumericMathTest {
  @Test
  void cancellationEndsTheWaitForAPowerOfThousandsOfDigits() {
    BigDecimal base = new BigDecimal("7".repeat(2_500));
    BigDecimal exponent = new BigDecimal("0." + "9".repeat(1_000));
    Runnable failingCheck =
        () -> {
          throw new SqlException(SqlState.QUERY_CANCELED, "canceled");
        };

    assertThatThrownBy(
            () ->
                Checkpoints.runWithCheck(
                    failingCheck, () -> NumericMath.computePower(base, exponent)))
        .hasMessage("canceled");
  }

  @Test
  void seriesOfManyDigitsAgreesWithTheSquareRoot() {
    BigDecimal two = BigDecimal.TWO.setScale(400, RoundingMode.UNNECESSARY);

    assertThat(NumericMath.computePower(two, new BigDecimal("0.5")))
        .isEqualTo(NumericMath.computeSquareRoot(two));
  }

  @ParameterizedTest
  @ValueSource(strings = {"@", "+@.", "-.@", "000@.@000", "@e-20", "-@.@E+7"})
  void parsesLongNumericsExactly(String template) {
    String text = template.replace("@", "1234567890".repeat(600));

    assertThat(TextFormat.parseValue(DataType.NUMERIC, text, ZoneOffset.UTC))
        .isEqualTo(TextFormat.fitValue(DataType.NUMERIC, new BigDecimal(text)));
  }
}
