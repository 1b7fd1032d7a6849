package dev.cohash.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.type.DataType;
import org.jspecify.annotations.Nullable;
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
