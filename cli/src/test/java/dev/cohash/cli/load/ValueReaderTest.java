package dev.cohash.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueReaderTest {
  @ParameterizedTest
  @CsvSource({
    "2024-01-31 10:00:00 GMT+01:00, UTC",
    "2024-01-31 10:00 utc-5, UTC",
    "2024-01-31 10:00 UTC+00:30, UTC",
    "2024-01-31 10:00 CST, Asia/Shanghai",
    "20240131-10:30:00, UTC",
    "2024-01-31-17:45, Europe/Paris"
  })
  void refusesAnAmbiguousZone(String text, String timeZoneName) {
    assertThatThrownBy(() -> readTimestamp(text, timeZoneName)).hasMessageContaining("ambiguous");
  }

  @ParameterizedTest
  @CsvSource({
    "2024-01-31 10:00:00 GMT, Asia/Shanghai",
    "2024-01-31 10:00:00 GMT+00:00, UTC",
    "2024-01-31 10:00:00 Etc/GMT-1, UTC",
    "2024-01-31 10:00 CST, America/Chicago",
    "2024-07-31 10:00 CST, America/Chicago",
    "2024-01-31 10:00 CST, Europe/Paris",
    "2024-01-31 10:00 PM, Asia/Shanghai",
    "2024-01-31T10:00:00Z, Asia/Shanghai",
    "2024-01-31 -05, UTC"
  })
  void acceptsAZoneWithOneReading(String text, String timeZoneName) {
    assertThat(readTimestamp(text, timeZoneName)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({"10:00:00+02", "10:00 UTC", "2024-01-31 10:00", "10:00:00.0000001"})
  void refusesATimeThatWouldLosePartOfItsValue(String text) {
    assertThatThrownBy(() -> readTime(text, false)).hasMessageContaining("would lose");
    assertThat(readTime(text, true)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({"7:05 pm", "24:00", "040506", "10:00:00.123456000"})
  void acceptsATimeOfDay(String text) {
    assertThat(readTime(text, false)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({"-1, -1", "18, 0", "38, 2"})
  void refusesAnAbbreviatedNumberInEveryExactType(int precision, int scale) {
    DataType type = DataType.createNumeric(precision, scale);
    for (String text : List.of("1.23457E+11", "1.23457E+0011")) {
      assertThatThrownBy(() -> readNumber(type, text, RowSource.NumberStyle.DECIMAL_POINT, null))
          .hasMessageContaining("hides the last digits");
    }
  }

  @ParameterizedTest
  @CsvSource({"1.125", "1.5e-7", "1.25E+2"})
  void keepsTheDigitsOfAPlainNumeric(String text) {
    assertThat(readNumber(DataType.NUMERIC, text, RowSource.NumberStyle.DECIMAL_POINT, null))
        .isEqualTo(text);
  }

  @Test
  void appliesNoDecimalSeparatorToAPath() {
    assertThat(readNumber(DataType.DOUBLE, "1.125", RowSource.NumberStyle.PATH, ','))
        .isEqualTo("1.125");
    assertThatThrownBy(() -> readNumber(DataType.NUMERIC, "1,125", RowSource.NumberStyle.PATH, '.'))
        .hasMessageContaining("decimal comma");
  }

  @ParameterizedTest
  @CsvSource({"930", "45000", "45000.5", "930 pm"})
  void refusesATimeThatMayBeANumberOfSeconds(String text) {
    assertThatThrownBy(() -> readTime(text, true)).hasMessageContaining("ambiguous");
  }

  @ParameterizedTest
  @CsvSource({
    "2024-01-31 930",
    "20240131 93000.5",
    "2024-01-31T930Z",
    "31 Jan 2024 930 pm",
    "2 January 2024 at 930"
  })
  void refusesATimestampWhoseTimeMayBeANumberOfSeconds(String text) {
    assertThatThrownBy(() -> readTimestamp(text, "UTC")).hasMessageContaining("leading zero");
  }

  @ParameterizedTest
  @CsvSource({"2024-01-31 0930", "20240131T093000", "2024-01-31 9:30 +530", "31 Jan 2024 0930"})
  void acceptsATimestampWithAnUnambiguousTime(String text) {
    assertThat(readTimestamp(text, "UTC")).isEqualTo(text);
  }

  @Test
  void refusesToDropTrailingSpacesOrTheEndOfADay() {
    ValueReader reader = new ValueReader(new FileOptions(), RowSource.NumberStyle.DECIMAL_POINT);
    Column code = new Column("code", DataType.createVarchar(2), true);
    Column day = new Column("day", DataType.DATE, true);

    assertThat(reader.readValue(code, "a ")).isEqualTo("a ");
    assertThatThrownBy(() -> reader.readValue(code, "ab ")).hasMessageContaining("would lose");
    assertThatThrownBy(() -> reader.readValue(day, "2024-01-31 24:00"))
        .hasMessageContaining("would lose");
  }

  private static @Nullable String readNumber(
      DataType type, String text, RowSource.NumberStyle style, @Nullable Character separator) {
    FileOptions options = new FileOptions();
    options.decimalSeparator = separator;
    return new ValueReader(options, style).readValue(new Column("amount", type, true), text);
  }

  private static @Nullable String readTime(String text, boolean rounds) {
    FileOptions options = new FileOptions();
    options.round = rounds;
    return new ValueReader(options, RowSource.NumberStyle.TYPED)
        .readValue(new Column("opening_time", DataType.TIME, true), text);
  }

  private static @Nullable String readTimestamp(String text, String timeZoneName) {
    FileOptions options = new FileOptions();
    options.timeZoneName = timeZoneName;
    return new ValueReader(options, RowSource.NumberStyle.TYPED)
        .readValue(new Column("event_time", DataType.TIMESTAMPTZ, true), text);
  }
}
