package dev.cohash.system.command;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.primitives.Bytes;
import dev.cohash.system.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How {@code cohash load} reads files. */
class FileLoaderTest {
  private static final String HEADER = "id,name,price,weight,day,changed_at\n";
  private static final String ROW = "1,Crème,1234.50,1.5,2024-02-01,2024-02-01 09:30:00\n";
  private static final String EXPECTED_ROW =
      "[1, Crème, 1234.50, 1.5, 2024-02-01, 2024-02-01 09:30:00]";

  private static TestCluster cluster;
  private static Connection connection;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException, SQLException {
    cluster = TestCluster.start(clusterDirectory, 2, 4);
    connection = cluster.openConnection();
    execute(connection, "SET cohash.answer_mode = exact");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    execute(
        connection,
        """
        DROP TABLE IF EXISTS prices;
        CREATE TABLE prices (id numeric(20,0) PRIMARY KEY, name text, price numeric(10,2),
          weight double precision, day date, changed_at timestamp) DISTRIBUTED BY (id)""");
  }

  static Stream<Arguments> listEquivalentFiles() {
    return Stream.of(
        arguments(
            "\uFEFFPrice list\r\n\r\n" + (HEADER + ",,,,,\n" + ROW).replace("\n", "\r\n"), ""),
        arguments(
            "Changed At,DAY,weight,price,name,ID,\n2024-02-01T09:30:00Z,1 Feb 2024,1.5,1234.5,Crème,1.0,",
            ""),
        arguments((HEADER + ROW).replace(",", " , "), ""),
        arguments((HEADER + ROW).replace(',', '\t'), ""),
        arguments("sep=;\n" + (HEADER + ROW).replace(',', ';').replace('.', ','), ""),
        arguments(
            HEADER.replace(',', ';') + "1;Crème;1.234,50;1,5;01.02.2024;01.02.2024 09:30",
            "--decimal-separator=, --date-order=dmy"),
        arguments(
            HEADER + "1,Crème,\"1,234.50\",1.5,2/1/2024,2/1/2024 9:30 AM",
            "--decimal-separator=. --date-order=mdy"),
        arguments(
            HEADER + "1,Crème,1234.4999999,1.5,2024-02-01 18:00,2024-02-01 09:30+01",
            "--round --time-zone=Europe/Paris"),
        arguments("\"a,b\"," + HEADER + "x," + ROW, "--ignore-column=a,b"),
        arguments("Exported in,,2024,,,\n" + HEADER + ROW, ""),
        arguments(HEADER.replace("changed_at", "\"Changed\nAt\"") + ROW, ""),
        arguments("Prices\n\"I\nD\",name,price,\"wei\n\nght\",day,\"Changed\nAt\"\n" + ROW, ""),
        arguments(ROW, "--no-header"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsEquivalentFile(String text, String options) throws Exception {
    assertLoaded(loadText(text, options));

    assertThat(listRows()).containsExactly(EXPECTED_ROW);
  }

  static Stream<Arguments> listRefusedFiles() {
    return Stream.of(
        arguments(
            "id;weight\n1;1.234\n",
            "line 2, column \"weight\", value (1.234): the number is ambiguous"),
        arguments("id;weight\n1;1,234\n", "--decimal-separator"),
        arguments("id;price\n1;4,5\n2;4.5\n", "line 3, column \"price\", value (4.5)"),
        arguments("id,price\n1,\"4,5\"\n", "--decimal-separator"),
        arguments("id,price\n1,1.234\n", "would round the value to 1.23"),
        arguments("id,price\n1.23457E+11,1\n", "the exponent hides the last digits"),
        arguments("id,price\n1,N/A\n", "--null"),
        arguments("id,name\n1,\"a\\\"b\"\n", "--backslash-escapes"),
        arguments("id,day\n1,01/02/2024\n", "--date-order"),
        arguments("id,day\n1,45323\n", "spreadsheet's day number"),
        arguments("id,day\n1,2024-02-01 18:00\n", "would lose the time of day"),
        arguments("id,changed_at\n1,2024-02-01 18:00:00-05\n", "would lose the offset"),
        arguments("id,changed_at\n1,20240131T2359+01:00\n", "would lose the offset"),
        arguments("id,changed_at\n1,2024-1-3 9:05-05:00\n", "would lose the offset"),
        arguments("\uFEFF\"name\",id\na,1\n\uFEFF\"name\",id\nb,2\n", "line 3 repeats the header"),
        arguments("id,name,prize\n1,a,2\n", "\"prize\" is not one of the columns"),
        arguments("id,name,Name\n1,a,b\n", "names column \"name\" twice"),
        arguments("name,price\na,2\n", "lacks the required columns [id]"),
        arguments("id,name,\n1,a,b\n", "line 2 has a value in field 3"),
        arguments("id,name\n1,a\nid,name\n2,b\n", "line 3 repeats the header"),
        arguments("id,name\n1,a\nName,ID\n3,2\n", "line 3 repeats the header"),
        arguments("id,price,name\u093E\n1,2,a\n", "is not one of the columns"),
        arguments("id,name\n1,a\n\\.\n2,b\n", "line 3: missing data"),
        arguments("id,name\n1,\"a\n2,b\n", "malformed CSV in the record at line 2"),
        arguments(
            "id,name,price\n1,a,0.1\n2,b,0.2\n9,Grand Total,0.3\n", "line 4 looks like the total"),
        arguments("id;name;price\n1;a;1,5\n2;b;2\n9;Summe;3,5\n", "--load-totals"),
        arguments("-1,a\nid,name\n1,b\n", "line 1 may be a row"),
        arguments("Title\n-1;\nid;name\n1;b\n", "line 2 may be a row"),
        arguments("x;1,5;a\nname;price;id\nb;2;1\n", "line 1 may be a row"),
        arguments("id,name,price\n9,Total,3\n1,a,1\n2,b,2\n", "line 2 looks like the total"),
        arguments("id,name,price\n1,a,1\n9,Total,3\n2,z,2\n", "line 3 looks like the total"),
        arguments("id,weight\n1,9007199254740993\n", "would round the value"),
        arguments("id,changed_at\n1,2024-02-01 18:00:00.1234567\n", "below a microsecond"),
        arguments("id,day\n1,13/02/2024\n2,01/13/2024\n", "mixes date orders"),
        arguments("id,day,changed_at\n1,2-13-2024,13.02.2024 09:00\n", "mixes date orders"),
        arguments(ROW, "no line near the top names the columns"),
        arguments("PK\u0003\u0004", "workbook"),
        arguments("PAR1 and no footer", "Parquet data is unreadable"));
  }

  @ParameterizedTest
  @MethodSource("listRefusedFiles")
  void namesTheCauseAndLoadsNothing(String text, String expectedMessage) throws Exception {
    CommandResult result = loadText(text, "");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("prices.csv", expectedMessage);
    assertThat(listRows()).isEmpty();
  }

  @Test
  void refusesAFileWithoutAHeaderThatFitsAnotherDelimiter() throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (name text, price numeric(8,2))");

    assertThat(loadText("Apfel;1,50\nBirne;12,25\n", "--no-header").errorOutput())
        .contains("2 fields between \";\"");
    assertLoaded(loadText("a;b,1\nc,2\n", "--no-header"));
    assertLoaded(loadText("\"d;e\",3\n", "--no-header"));
    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY price"))
        .containsExactly("a;b", "c", "d;e");
  }

  @ParameterizedTest
  @CsvSource({
    "timestamptz, Europe/Paris, 2024-10-27 02:30, occurs twice",
    "timestamptz, Europe/London, 2024-10-27 01:30, occurs twice",
    "timestamptz, Europe/Paris, 2024-03-31 02:30, does not exist",
    "timestamptz, Europe/Paris, 2024-10-27 02:30+02, committed",
    "timestamptz, Europe/Paris, 2024-03-31 02:30Z, committed",
    "timestamptz, Europe/Paris, 2024-10-27 03:00, committed",
    "timestamp, Europe/Paris, 2024-10-27 02:30+02, committed",
    "timestamp, Europe/Paris, 2024-03-31 02:30, committed"
  })
  void needsTheOffsetOfATimeThatTheZoneRepeatsOrSkips(
      String type, String zone, String value, String expectedMessage) throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (sold_at %s)".formatted(type));

    CommandResult result = loadText("sold_at\n" + value, "--time-zone=" + zone);

    assertThat(result.output() + result.errorOutput()).contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 2", "1, 0, 0", "0, 1, 0", "0, 5, 0"})
  void refusesAGzipFileWithADamagedLaterMember(
      int flippedBits, int keptByteCount, int expectedCount) throws Exception {
    byte[] secondMember = compressText("2\n");
    secondMember[0] = (byte) (secondMember[0] ^ flippedBits);
    Path file = directory.resolve("prices.csv.gz");
    Files.write(
        file,
        Bytes.concat(
            compressText("id\n1\n"),
            keptByteCount == 0 ? secondMember : Arrays.copyOf(secondMember, keptByteCount)));

    assertThat(runLoad(file).exitCode()).isEqualTo(expectedCount == 0 ? 1 : 0);
    assertThat(listRows()).hasSize(expectedCount);
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }

  @Test
  void readsThousandsOnceTheFileHasShownItsDecimalSeparator() throws Exception {
    assertLoaded(loadText("id;price\n1;4,50\n2;1.234\n", ""));

    assertThat(queryColumn(connection, "SELECT price FROM prices ORDER BY id"))
        .containsExactly("4.50", "1234.00");
  }

  @Test
  void refusesATimeZoneWhoseSignIsAmbiguous() throws Exception {
    assertThat(loadText(HEADER + ROW, "--time-zone=+01:00").errorOutput()).contains("is ambiguous");
  }

  @Test
  void loadsABrandThatIsCalledTotal() throws Exception {
    assertLoaded(loadText("id,name\n1,a\n2,b\n3,Total\n", "--load-totals"));
    assertLoaded(loadText("id,name,price\n4,a,1\n5,Summer sale,1\n6,Total,5\n", ""));
    assertThat(listRows()).hasSize(6);
  }

  @Test
  void needsAnOptionForAnEmptyRowThatTheTableAccepts() throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id integer, name text)");
    String text = "id,name\n1,a\n,\n,\"\"\n";

    assertThat(loadText(text, "").errorOutput()).contains("line 3 has no value", "--empty-rows");
    assertLoaded(loadText(text, "--empty-rows=skip"));
    assertThat(listRows()).containsExactly("[1, a]", "[null, ]");
    assertLoaded(loadText("id,name\n,\n", "--empty-rows=load"));
    assertThat(listRows()).contains("[null, null]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "North,100\nSouth,200\nWest,300\nAll regions,600",
        "All regions,600\nNorth,100\nSouth,200\nWest,300",
        "North,1\nSouth,2\n,3",
        "a,0.333\nb,0.333\nc,0.333\nTotal,0.999",
        "Total A,30\na,10\nb,20\nTotal B,7\nc,7",
        "Total B,7\nc,7\nTotal A,30\na,10\nb,20"
      })
  void refusesARowOfTotals(String rows) throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id text, price numeric(8,2))");

    assertThat(loadText("id,price\n" + rows, "--round").errorOutput())
        .contains("looks like the total");
    assertThat(listRows()).isEmpty();
    assertLoaded(loadText("id,price\n" + rows, "--round --load-totals"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,100\nb,200\nc,300",
        "a,1\nb,1\nc,1\nd,3",
        "Total,5\na,1\nb,2",
        "Total 75ml,3.49\na,3.49\nTotal 125ml,4.99\nb,1",
        "Total 75ml,100001\na,100002\nTotal 125ml,100003\nb,100004",
        "Total 75ml,100001\na,100002"
      })
  void loadsASumThatIsLikelyByChance(String rows) throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id text, price numeric(8,2))");

    assertLoaded(loadText("id,price\n" + rows, ""));
  }

  @Test
  void readsBackslashEscapesOnlyInsideQuotes() throws Exception {
    // One of the escapes spans two buffers of the parser.
    String longValue = "\\\"x".repeat(20_000);
    String text =
        """
        id,name
        1,"5\\" pipe, \\"long\\""
        2,"C:\\\\"
        3,C:\\dir\\
        4,""
        5,"\\"\nb"
        6,"%s"
        """
            .formatted(longValue);
    assertLoaded(loadText(text, "--backslash-escapes"));

    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY id"))
        .containsExactly(
            "5\" pipe, \"long\"", "C:\\", "C:\\dir\\", "", "\"\nb", "\"x".repeat(20_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a\\nb\"", "\"a\\,b\"", "\"a\\\nb\"", "\"a\\\"", "\"a\"\\", "\"a\\"})
  void refusesOtherBackslashEscapes(String field) throws Exception {
    CommandResult result = loadText("id,name\n1," + field, "--backslash-escapes");

    assertThat(result.errorOutput()).contains("malformed CSV in the record at line 2");
    assertThat(listRows()).isEmpty();
  }

  @Test
  void removesPaddingOnlyOutsideQuotes() throws Exception {
    assertLoaded(loadText("id, name\n1, \"\"\n2, \" a \" \n3, N/A\n4,  b c \n", "--null=N/A"));

    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY id"))
        .containsExactly("", " a ", null, "b c");
  }

  @Test
  void keepsSpacesIfOnlyTheHeaderLineEndsWithOne() throws Exception {
    assertLoaded(loadText("id,name \n1,  a\n2,b \n", "--null=N/A"));

    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY id"))
        .containsExactly("  a", "b ");
  }

  @Test
  void removesPaddingIfLinesEndWithADelimiter() throws Exception {
    assertLoaded(loadText("| id | name |\n| 1 | a |\n| 2 |   |\n", "--round"));

    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY id"))
        .containsExactly("a", null);
  }

  @Test
  void removesPaddingBeforeUnnamedColumns() throws Exception {
    assertLoaded(loadText("id, name,,\n1, a,,\n", "--round"));

    assertThat(queryColumn(connection, "SELECT name FROM prices")).containsExactly("a");
  }

  @Test
  void ignoresAnEmojiWithAVariationSelectorInAName() throws Exception {
    assertLoaded(loadText("id,\u2709\uFE0F Name\n1,a\n", "--round"));

    assertThat(queryColumn(connection, "SELECT name FROM prices")).containsExactly("a");
  }

  @Test
  void keepsAByteOrderMarkThatStartsTheFirstValue() throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id text)");

    assertLoaded(loadText("id\n\uFEFFa\n", ""));
    assertThat(listRows()).containsExactly("[\uFEFFa]");
  }

  @Test
  void takesTheDateInTheNamedTimeZone() throws Exception {
    String options = "--round --time-zone=Europe/Paris";

    assertThat(loadText("id,day\n1,2024-01-04 23:30Z\n", options).errorOutput())
        .contains("2024-01-04 at the value's offset, and 2024-01-05 in Europe/Paris");
    assertLoaded(loadText("id,day\n1,2024-01-04 23:00Z\n", "--time-zone=Europe/Paris"));
    assertLoaded(loadText("id,day\n2,2024-01-05 00:00+01\n", ""));
    assertLoaded(
        loadParquet("3 AS id, timestamptz '2024-01-04 23:30Z' AS day", options.split(" ", -1)));
    assertThat(queryColumn(connection, "SELECT DISTINCT day FROM prices"))
        .containsExactly("2024-01-05");
  }

  @ParameterizedTest
  @CsvSource({
    "123456792::float, bigint, 123456792",
    "123456792::float, double precision, 123456792",
    "123456792::double, real, 1.2345679e+08",
    "1234567.25::float, 'numeric(10,2)', 1234567.25",
    "12.34::float, 'numeric(10,2)', 12.34",
    "1152921504606846976::double, bigint, 1152921504606846976",
    "4006381333931::double, text, 4006381333931",
    "0.1::double, real, 0.1"
  })
  void keepsTheValueOfAParquetFloat(String value, String type, String expected) throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id %s)".formatted(type));

    assertLoaded(loadParquet(value + " AS id"));
    assertThat(queryColumn(connection, "SELECT id::text FROM prices")).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "1234567.89::double, real",
        "123456790::bigint, real",
        "9007199254740993::bigint, double precision",
        "'2024-01-01 00:00:00.000000999'::timestamp_ns, date",
        "'2024-01-01 10:00:00.123456100'::timestamp_ns, timestamptz"
      })
  void narrowsAParquetValueOnlyWithRound(String value, String type) throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id %s)".formatted(type));

    assertThat(loadParquet(value + " AS id").errorOutput()).contains("--round");
    assertThat(listRows()).isEmpty();
    assertLoaded(loadParquet(value + " AS id", "--round"));
  }

  /** Of 48 rows, those whose index is a multiple of 3, or of 7 plus 1, have it as their value. */
  @Test
  void readsTheBitPackedNullLevelsOfOldParquetFiles() throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (v integer)");
    String content =
        """
        UEFSMRUAFbQBFbQBLBVgFQAVCBUGHAAAANLJJpZJNAAAAAABAAAAAwAAAAYAAAAIAAAACQAAAAwAAAAPAAAAEgAA
        ABUAAAAWAAAAGAAAABsAAAAdAAAAHgAAACEAAAAkAAAAJwAAACoAAAArAAAALQAAAAAAAAAAFQQZLDUAGAZzY2hl
        bWEVAgAVAiUCGAF2ABZgGRwZHCYAHBUCGSUGABkYAXYVABZgFugBFugBJghJHBUAFQAVAgA8KQYZJjYqAAAAFugB
        FmAmCBboAQAZHBgMQVJST1c6c2NoZW1hGKwBLy8vLy8zZ0FBQUFRQUFBQUFBQUtBQXdBQmdBRkFBZ0FDZ0FBQUFB
        QkJBQU1BQUFBQ0FBSUFBQUFCQUFJQUFBQUJBQUFBQUVBQUFBVUFBQUFFQUFVQUFnQUJnQUhBQXdBQUFBUUFCQUFB
        QUFBQUFFQ0VBQUFBQndBQUFBRUFBQUFBQUFBQUFFQUFBQjJBQUFBQ0FBTUFBZ0FCd0FJQUFBQUFBQUFBU0FBQUFB
        PQAYIHBhcnF1ZXQtY3BwLWFycm93IHZlcnNpb24gMjUuMC4wGRwcAAAAPgEAAFBBUjE=""";

    assertLoaded(
        runLoad(
            Files.write(
                directory.resolve("prices.parquet"), Base64.getMimeDecoder().decode(content))));
    assertThat(queryColumn(connection, "SELECT count(*) || ' ' || count(v) FROM prices"))
        .containsExactly("48 21");
  }

  @Test
  void doesNotMistakeANestedFieldForAColumn() throws Exception {
    assertLoaded(
        loadParquet(
            "{'id': 7, 'name': 'x'} AS customer, 1 AS id, 'a' AS name, 2 AS \"pri.ce\"",
            "--ignore-column=customer"));

    assertThat(listRows()).containsExactly("[1, a, 2.00, null, null, null]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "| id | name |\n|---|---|\n",
        "|id|name|\n|-|-|\n",
        "id|name\n:-|--:\n",
        "id,name\n--,----\n"
      })
  void refusesASeparatorBelowTheHeader(String text) throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id text, name text)");

    assertThat(loadText(text, "").errorOutput()).contains("line 2 has only dashes");
    assertLoaded(loadText("id,name\n-,--\n---,---\n", ""));
    assertThat(listRows()).containsExactly("[-, --]", "[---, ---]");
  }

  @Test
  void readsAbsentColumnsFromPartitionDirectories() throws Exception {
    writeText("set/run=7/day=2024-02-01/Name=a%2Fb+%C3%A9 5%/part-0.csv", "id\n1\n");
    writeText("set/day=__HIVE_DEFAULT_PARTITION__/name=path/part-0.csv", "id,name\n2,file\n");

    String argument = "prices=" + directory.resolve("set");
    CommandResult result = runLoad(argument);
    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput())
        .contains("--ignore-column 'run'", "file in column \"name\", and its directory path");
    assertLoaded(runLoad(argument, "--ignore-column=run"));
    assertLoaded(runLoad(writeText("id=3/prices.csv", "price\n1.5\n")));
    assertThat(listRows())
        .containsExactly(
            "[1, a/b+é 5%, null, null, 2024-02-01, null]",
            "[2, file, null, null, null, null]", "[3, null, 1.50, null, null, null]");
  }

  @Test
  void loadsAPartitionedParquetDataSetOnce() throws Exception {
    try (Connection writer = DriverManager.getConnection("jdbc:duckdb:")) {
      execute(
          writer,
          "COPY (FROM (VALUES (1, 'a b'), (2, 'c=d')) t(id, name)) TO '%s' (FORMAT parquet, PARTITION_BY name)"
              .formatted(directory));
    }

    assertLoaded(runLoad("prices=" + directory));
    assertLoaded(runLoad("prices=" + directory));
    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY id"))
        .containsExactly("a b", "c=d");
    Files.createDirectory(directory.resolve("_delta_log"));
    assertThat(runLoad("prices=" + directory).errorOutput())
        .contains("deleted or uncommitted rows");
  }

  @ParameterizedTest
  @CsvSource({
    "day=soon, YYYY-MM-DD",
    "price=1.234, --round",
    "name=NULL, ambiguous",
    "name=%E9, UTF-8",
    "name=a/name=b, another value"
  })
  void refusesABadPartitionValue(String directoryName, String expectedMessage) throws Exception {
    Path file = writeText(directoryName + "/prices.csv", "id\n1\n");

    assertThat(runLoad(file).errorOutput()).contains("directory \"", expectedMessage);
    assertThat(listRows()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "set/_delta_log/0.json, set/name=a/day=2024-02-01, set/name=a/day=2024-02-01",
    "set/.hoodie/hoodie.properties, set/name=a, set/name=a",
    "set/metadata/v1.metadata.json, set/data/name=a, set",
    "set/metadata/v1.metadata.json, set/data/name=a, set/data/name=a"
  })
  void refusesAnyDirectoryOfATableWithALog(String logPath, String dataPath, String loadedPath)
      throws Exception {
    writeText(logPath, "{}");
    writeText(dataPath + "/part-0.csv", "id\n1\n");

    assertThat(runLoad("prices=" + directory.resolve(loadedPath)).errorOutput())
        .contains("deleted or uncommitted rows");
    assertThat(listRows()).isEmpty();
  }

  @Test
  void readsPartitionsThroughLinksAndWithALeadingUnderscore() throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id integer, _source text)");
    writeText("set/_source=a/part-0.csv", "id\n1\n");
    writeText("set/_temporary/_source=a/part-0.csv", "id\n9\n");
    Files.createSymbolicLink(
        directory.resolve("set/latest"),
        writeText("other/_source=b/part-0.csv", "id\n2\n").getParent());
    Files.createSymbolicLink(
        directory.resolve("set/_source=c"), writeText("store/part-0.csv", "id\n3\n").getParent());

    assertLoaded(runLoad("prices=" + directory.resolve("set")));
    assertThat(listRows()).containsExactly("[1, a]", "[2, b]", "[3, c]");
  }

  @Test
  void needsAnOptionForADirectoryThatGainedFiles() throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (id integer, name text)");
    String argument = "prices=" + directory;
    Files.setLastModifiedTime(writeText("name=a/z.csv", "id\n1\n"), FileTime.fromMillis(1000));
    assertLoaded(runLoad(argument));
    Files.setLastModifiedTime(writeText("name=a/y.csv", "id\n2\n"), FileTime.fromMillis(2000));

    assertThat(runLoad(argument).errorOutput()).contains("had 1 of its 2 files");
    assertLoaded(runLoad(argument, "--duplicates=skip"));
    assertLoaded(runLoad(argument));
    assertThat(listRows()).containsExactly("[1, a]", "[2, a]");

    writeText("name=a/x.csv", "id\n3\n");
    execute(connection, "DELETE FROM prices");
    assertThat(runLoad(argument).errorOutput()).contains("had 2 of its 3 files");
    assertLoaded(runLoad(argument, "--duplicates=load"));
    assertThat(listRows()).containsExactly("[1, a]", "[2, a]", "[3, a]");
  }

  @Test
  void distinguishesIdenticalFilesByTheirPartitionValues() throws Exception {
    execute(connection, "DROP TABLE prices; CREATE TABLE prices (name text, id int, month int)");
    for (String partition : List.of("a/id=1", "a/id=2", "a/id=3", "b/id=0", "b/id=2")) {
      writeText(partition + "/month=1/prices.csv", "name\nx\n");
    }

    assertLoaded(runLoad(directory.resolve("a/id=1")));
    assertLoaded(runLoad(directory.resolve("a/id=2")));
    assertLoaded(runLoad(directory.resolve("a/id=3"), "--duplicates=skip"));
    assertLoaded(runLoad(directory.resolve("a")));
    assertThat(runLoad(directory.resolve("b/id=2")).errorOutput()).contains("another path");
    assertLoaded(runLoad(directory.resolve("b"), "--duplicates=skip"));
    assertThat(queryColumn(connection, "SELECT id FROM prices ORDER BY id"))
        .containsExactly("0", "1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|", ";", ","})
  void needsAnOptionForQuotesThatMayMergeRows(String delimiter) throws Exception {
    String text = "id,name,price\n1,\"Untitled,1\n2,Cable,2\n3,27\",3\n".replace(",", delimiter);

    assertThat(loadText(text, "").errorOutput()).contains("line 2", "--quoting none");
    assertLoaded(loadText(text, "--quoting=none"));
    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY id"))
        .containsExactly("\"Untitled", "Cable", "27\"");
    execute(connection, "TRUNCATE prices");
    assertLoaded(loadText(text, "--quoting=standard"));
    assertThat(listRows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|"})
  void refusesQuotesThatMergeRowsWithBadValues(String delimiter) throws Exception {
    String text = "id,name,price\n1,\"Untitled,N/A\n2,27\",3\n".replace(",", delimiter);

    assertThat(loadText(text, "").errorOutput()).contains("line 2", "--quoting none");
    assertThat(listRows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a, b\"", "\"a\nb\""})
  void loadsAmbiguousLinesIfAnotherValueNeedsItsQuotes(String value) throws Exception {
    assertLoaded(loadText("id,name\n1,\"Flat 2\n12, Main St\"\n2," + value + "\n", ""));

    assertThat(listRows()).hasSize(2);
  }

  @Test
  void loadsLinesOfAValueThatCannotBeRows() throws Exception {
    assertLoaded(loadText("id,name\n1,\"Flat 2\n12 Main St, Springfield\"\n", ""));

    assertThat(listRows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 50_000})
  void refusesAQuoteOfTheHeaderThatEnclosesRows(int rowCount) throws Exception {
    String text = "id\t\"name\n" + "1\ta\n".repeat(rowCount) + "2\t27\"\n3\tc\n";

    assertThat(loadText(text, "").errorOutput()).contains("quote");
    assertThat(listRows()).isEmpty();
  }

  @Test
  void keepsTextUnchanged() throws Exception {
    assertLoaded(
        loadText(
            "id,name\n1,\"\"\n2,\n3,\\N\n4,\"a,\"\"b\"\"\r\nc\"\n5, 007 \n6,\\.\n7,NULL\n", ""));

    assertThat(queryColumn(connection, "SELECT name FROM prices ORDER BY id"))
        .containsExactly("", null, "\\N", "a,\"b\"\r\nc", " 007 ", "\\.", "NULL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-16"})
  void readsAnotherEncodingOnlyWhenItIsNamed(String encoding) throws Exception {
    Path file =
        Files.writeString(directory.resolve("prices.csv"), HEADER + ROW, Charset.forName(encoding));

    assertThat(runLoad(file).errorOutput()).contains("not valid UTF-8", "--encoding");
    assertLoaded(runLoad(file, "--encoding", encoding));
    assertThat(listRows()).containsExactly(EXPECTED_ROW);
  }

  static Stream<Arguments> listFilesWithByteOrderMark() {
    return Stream.of(
        arguments("Price list\n" + HEADER + ROW, "--encoding=windows-1252"),
        arguments("Price list\n" + HEADER + ROW, "--encoding=GBK"),
        arguments(HEADER + ROW, "--encoding=ISO-8859-1"),
        arguments(ROW, "--encoding=windows-1252 --no-header"));
  }

  @ParameterizedTest
  @MethodSource("listFilesWithByteOrderMark")
  void refusesAUtf8ByteOrderMarkUnderAnotherEncoding(String text, String options) throws Exception {
    CommandResult result = loadText("\uFEFF" + text, options);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains("prices.csv", "the byte order mark of UTF-8, but --encoding is");
    assertThat(listRows()).isEmpty();
  }

  @Test
  void readsGzipUnlessItIsTruncated() throws Exception {
    Path file = directory.resolve("prices.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write((HEADER + ROW).getBytes(UTF_8));
    }
    byte[] bytes = Files.readAllBytes(file);
    Path truncatedFile =
        Files.write(directory.resolve("cut"), Arrays.copyOf(bytes, bytes.length - 12));

    assertThat(runLoad("prices=" + truncatedFile).errorOutput()).contains("truncated");
    assertLoaded(runLoad(file));
    assertThat(listRows()).containsExactly(EXPECTED_ROW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd", "gzip", "lz4_raw", "uncompressed"})
  void readsParquet(String compression) throws Exception {
    Path file = directory.resolve("prices.parquet");
    try (Connection writer = DriverManager.getConnection("jdbc:duckdb:")) {
      execute(
          writer,
          """
          COPY (SELECT changed_at::timestamp_ms AS changed_at, [1] AS tags, id::ubigint AS id, name,
              price::decimal(30,2) AS price, weight::float AS weight, day::date AS day
            FROM (VALUES (1, 'Crème', 1234.5, 1.5, '2024-02-01', '2024-02-01 09:30:00'),
              (18446744073709551615, '', NULL, NULL, NULL, NULL)) t(id, name, price, weight, day, changed_at))
          TO '%s' (COMPRESSION %s)"""
              .formatted(file, compression));
    }

    assertThat(runLoad(file).errorOutput()).contains("\"tags\"", "--ignore-column");
    assertLoaded(runLoad(file, "--ignore-column=tags"));
    assertThat(listRows())
        .containsExactly(EXPECTED_ROW, "[18446744073709551615, , null, null, null, null]");
  }

  @Test
  void checkListsEveryBadRowInOrder() throws Exception {
    CommandResult result = loadText("id,price\n1,x\n2,3\n4\n,5\n6,1e9\n", "--check");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output())
        .containsSubsequence(
            "line 2, column \"price\"",
            "line 4: missing",
            "line 5, column \"id\"",
            "line 6",
            "Errors: 4.");
  }

  @Test
  void checkFindsAKeyViolationAtItsLineAndLoadsNothing() throws Exception {
    String text = "Title\nid,name\n1,\"a\r\nb\n\"\n\n2,c\n";

    assertThat(loadText(text, "--check").output()).contains("Errors: 0.", "Keys are valid.");
    assertThat(loadText(text + "2,d\n", "--check").output())
        .contains("line 8, column \"id\"", "Errors: 1.");
    assertThat(listRows()).isEmpty();
  }

  @Test
  void upsertReplacesOnlyWholeRows() throws Exception {
    assertLoaded(loadText("id,name\n1,old\n", ""));

    assertThat(loadText(HEADER + ROW, "").errorOutput()).contains("line 2, column \"id\"");
    assertThat(loadText("id,price\n1,5\n", "--upsert").exitCode()).isEqualTo(1);
    assertLoaded(loadText(HEADER + ROW, "--upsert"));
    assertThat(listRows()).containsExactly(EXPECTED_ROW);
  }

  private Path writeText(String relativePath, String text) throws IOException {
    Files.createDirectories(directory.resolve(relativePath).getParent());
    return Files.writeString(directory.resolve(relativePath), text);
  }

  private CommandResult loadText(String text, String options) throws IOException {
    Path file = Files.writeString(directory.resolve("prices.csv"), text);
    return runLoad(
        Stream.concat(
                Stream.of(file), Stream.of(options.split(" ", -1)).filter(word -> !word.isEmpty()))
            .toArray());
  }

  private CommandResult loadParquet(String selectList, String... options) throws SQLException {
    Path file = directory.resolve("prices.parquet");
    try (Connection writer = DriverManager.getConnection("jdbc:duckdb:")) {
      execute(writer, "COPY (SELECT %s) TO '%s'".formatted(selectList, file));
    }
    return runLoad(Stream.concat(Stream.of(file), Stream.of(options)).toArray());
  }

  private static CommandResult runLoad(Object... arguments) {
    return CommandResult.runCommand("load", cluster.getSqlUrl(), arguments);
  }

  private static void assertLoaded(CommandResult result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  private static List<String> listRows() throws SQLException {
    return queryRows(connection, "SELECT * FROM prices ORDER BY id").stream()
        .map(row -> row.values().toString())
        .toList();
  }
}
