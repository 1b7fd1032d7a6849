package dev.cohash.common.format;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.VectorBuilder;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that PostgreSQL also defines are in the system tests' ScalarExpressionTest. */
class TextFormatTest {
  private static final ZoneId NEW_YORK = ZoneId.of("America/New_York");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-01-31",
        "2024/1/31",
        "31-Jan-2024",
        "Jan 31, 2024",
        "31st January 2024",
        "20240131",
        "31.01.2024",
        "1/31/2024",
        "31/1/2024 11:59 PM",
        "2024-01-31 +00",
        "31JAN2024",
        "2024-01-31T23:00:00Z",
        " Wednesday, January 31, 2024 "
      })
  void acceptsUnambiguousDate(String text) {
    assertThat(TextFormat.parseValue(DataType.DATE, text, UTC))
        .isEqualTo(LocalDate.of(2024, 1, 31));
  }

  @ParameterizedTest
  @ValueSource(strings = {"01/02/2024", "1.2.2024 10:00", "31-Jan-24", "1/31/24"})
  void refusesAmbiguousDate(String text) {
    SqlException error = catchParseError(DataType.DATE, text);
    assertThat(error).hasMessageContaining(text).hasMessageContaining("ambiguous");
    assertThat(error.getHint()).contains("YYYY-MM-DD");
  }

  @ParameterizedTest
  @CsvSource({
    "MDY,01/02/2024,2024-01-02",
    "DMY,01/02/2024,2024-02-01",
    "DMY,2024/01/02,2024-01-02"
  })
  void followsExplicitDateOrder(DateOrder order, String text, LocalDate expected) {
    assertThat(TextFormat.parseValue(DataType.DATE, text, UTC, order)).isEqualTo(expected);
  }

  @Test
  void enforcesTypeModifiers() {
    assertThat(catchParseError(DataType.createVarchar(2), "abc").getSqlState().getCode())
        .isEqualTo("22001");
    assertThat(TextFormat.parseValue(DataType.createVarchar(2), "😀b  ", UTC)).isEqualTo("😀b");
    assertThat(catchParseError(DataType.createNumeric(4, 2), "99.995").getSqlState().getCode())
        .isEqualTo("22003");
    assertThat(catchParseError(DataType.NUMERIC, "1e999999999").getSqlState().getCode())
        .isEqualTo("22003");
  }

  /** A leading space bypasses the fast path, so both parsers are checked. */
  @Test
  void readsBackItsOwnOutput() {
    Random random = new Random(1);
    List<DataType> types =
        List.of(
            DataType.SMALLINT,
            DataType.BIGINT,
            DataType.createNumeric(12, 2),
            DataType.createNumeric(30, 9),
            DataType.DATE,
            DataType.TIMESTAMP,
            DataType.TIMESTAMPTZ,
            DataType.REAL,
            DataType.DOUBLE,
            DataType.INTERVAL);
    for (DataType type : types) {
      for (int iteration = 0; iteration < 2000; iteration++) {
        Object value = createValue(type, random);
        String text = TextFormat.formatValue(type, value, NEW_YORK);
        VectorBuilder builder = new VectorBuilder(type);
        TextFormat.appendParsed(builder, type, text, NEW_YORK, DateOrder.UNSPECIFIED);
        assertThat(builder.build().getValue(type, 0)).as(text).isEqualTo(value);
        assertThat(TextFormat.parseValue(type, " " + text, NEW_YORK)).as(text).isEqualTo(value);
      }
    }
  }

  private static Object createValue(DataType type, Random random) {
    return switch (type.kind()) {
      case REAL -> (double) Float.intBitsToFloat(random.nextInt());
      case DOUBLE -> Double.longBitsToDouble(random.nextLong());
      case INTERVAL ->
          new Interval(
              random.nextInt(-30, 30),
              random.nextInt(-2, 3),
              random.nextLong() >> random.nextInt(64));
      default ->
          LongEncoding.decodeValue(
              type,
              random.nextLong(TypeLimits.getMinEncoded(type), TypeLimits.getMaxEncoded(type))
                  >> random.nextInt(16));
    };
  }

  private static SqlException catchParseError(DataType type, String text) {
    return catchThrowableOfType(SqlException.class, () -> TextFormat.parseValue(type, text, UTC));
  }
}
