package dev.cohash.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Footer metadata that changes the meaning of values. {@code generate.py} wrote the files. */
class ParquetSourceTest {
  @ParameterizedTest
  @CsvSource({
    "pandas, category, 20 | 10",
    "pandas, local_time, 2024-01-01 09:00:00 | 2024-07-01 09:00:00",
    "pandas, category position, 20 7 | 10 10",
    "pandas-only, local_time, 2024-01-01 09:00:00 | 2024-07-01 09:00:00",
    "pandas-only, zoned_time, 2024-01-01 18:00:00+09 | 2024-07-01 18:00:00+09",
    "extensions, document, {}",
    "integers, plain, 14",
    "times, millis micros nanos, 01:02:03.004 01:00 01:02:03.000000004",
    "spark-legacy, day, 0001-01-01 | 9999-12-31",
    "spark-legacy, instant, 0001-01-01 00:00:00.000001+00 | 9999-12-31 00:00:00.000001+00",
    "spark-legacy-int96, instant, 0001-01-01 00:00:00.000001+00 | 9999-12-31 00:00:00.000001+00",
    "spark-legacy-int96, day, 0001-12-30 BC | 9999-12-31",
    "spark-3.0, day, 0001-12-30 BC | 9999-12-31",
    "spark-2.4, day, 0001-01-01 | 9999-12-31",
    "hive, day, 0001-01-01 | 9999-12-31"
  })
  void readsTheValuesThatTheWriterHad(String fileName, String columnNames, String expectedRows)
      throws IOException {
    assertThat(readColumns(fileName, List.of(columnNames.split(" ", -1)))).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource({
    "pandas, period, extension type pandas.period",
    "pandas, duration, timedelta64",
    "extensions, flag, extension type arrow.bool8",
    "integers, seconds, Arrow type Timestamp",
    "integers, date64, Arrow type Date",
    "integers, months, Spark type interval year to month",
    "integers, udt, Spark type udt",
    "integers, avro_time, Avro type local-timestamp-millis",
    "integers, debezium, MicroTimestamp",
    "integers, period, pandas type period[M]",
    "spark-legacy, leap_day, February 29",
    "spark-3.0, instant, time zone",
    "spark-2.4, instant, time zone",
    "spark-unversioned, day, does not record its calendar"
  })
  void refusesValuesThatItCannotConvert(
      String fileName, String columnName, String expectedMessage) {
    assertThatThrownBy(() -> readColumns(fileName, List.of(columnName)))
        .hasMessageContainingAll("column \"" + columnName + '"', expectedMessage);
  }

  private static String readColumns(String fileName, List<String> columnNames) throws IOException {
    Path path = Path.of("src/test/resources/writer-metadata", fileName + ".parquet");
    Table table =
        TargetCatalog.createTable(
            1,
            RelationName.createPublic("target"),
            columnNames.stream().map(name -> new Column(name, DataType.TIMESTAMP, true)).toList());
    FileOptions options = new FileOptions();
    try (RowSource source = RowSource.openFile(path, table, options, _ -> {})) {
      CommandLine.populateCommand(
          options,
          source.getFieldNames().stream()
              .filter(name -> !columnNames.contains(name))
              .map(name -> "--ignore-column=" + name)
              .toArray(String[]::new));
    }
    StringJoiner rows = new StringJoiner(" | ");
    try (RowSource source = RowSource.openFile(path, table, options, _ -> {})) {
      source.readRows(
          table,
          (_, fields) -> rows.add(String.join(" ", fields)),
          error -> {
            throw error;
          });
    }
    return rows.toString();
  }
}
