package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.load.CopyOptions.Format;
import dev.cohash.common.load.CopyOptions.Header;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyParserTest {
  private static final Table TABLE =
      new Table(
          1,
          "products",
          List.of(
              new Column("product_id", DataType.BIGINT, false),
              new Column("name", DataType.TEXT, true)),
          List.of(0),
          List.of(),
          new Distribution.Replicated());
  private static final CopyOptions CSV = createOptions(Format.CSV, Header.PRESENT);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "product_id,name\n1,tea\n2,jam\n",
        "\uFEFFproduct_id,name\r\n1,tea\r\n2,jam",
        "Product ID;NAME\n1;tea\n2;jam\n",
        "\"product_id\"\t\"name\"\n1\ttea\n2\t\"jam\"\n",
        "Price list, January\n\nproduct_id,name\n\n1,tea\n\n2,jam\n\n",
        "any,header\n1,tea\n2,jam\n\\.\n3,ignored\n"
      })
  void readsFilesAsUsersSaveThem(String text) throws IOException {
    assertThat(parseRows(text.getBytes(UTF_8), CSV))
        .containsExactly(List.of(1L, "tea"), List.of(2L, "jam"));
  }

  @ParameterizedTest
  @EnumSource(names = {"TEXT", "CSV"})
  void readsBackWhatItFormats(Format format) throws IOException {
    List<String> names =
        Arrays.asList(
            null,
            "",
            " ",
            "\\.",
            "\\N",
            "a,b",
            "a\tb",
            "say \"hi\"",
            "two\nlines",
            "\r",
            "back\\slash",
            "größe 😀");
    List<List<Object>> rows =
        LongStream.range(0, 200_000)
            .mapToObj(id -> Arrays.<Object>asList(id, names.get((int) (id % names.size()))))
            .toList();
    CopyOptions options = createOptions(format, Header.MATCH);

    String text =
        new CopyFormatter(options, ZoneOffset.UTC)
            .formatLines(
                List.of("product_id", "name"),
                ResultRows.fromBatch(Batch.fromRows(TABLE.getColumnTypes(), rows)))
            .collect(Collectors.joining());

    assertThat(parseRows(text.getBytes(UTF_8), options)).isEqualTo(rows);
  }

  /** Any text is split into the same records and lines whether or not it is cut at each record. */
  @ParameterizedTest
  @CsvSource({"TEXT, \"", "CSV, \"", "CSV, \\", "CSV, ','"})
  void cutsWhereTheSplittersEndRecords(Format format, char escape) throws IOException {
    List<String> tokens =
        List.of(
            "1", "7,", "7\t", "\"", "\"\"", ",\"", "\\", "\r", "\n", "\r\n", "ö", "\n7,", "\n7\t");
    CopyOptions options = createOptions(format, Header.ABSENT, escape);
    Random random = new Random(1);
    for (int iteration = 0; iteration < 5_000; iteration++) {
      String text =
          random
              .ints(random.nextInt(12), 0, tokens.size())
              .mapToObj(tokens::get)
              .collect(Collectors.joining());
      BlockCutter cutter =
          new BlockCutter(
              new ByteArrayInputStream(text.getBytes(UTF_8)),
              options,
              1,
              new CopyMemory(SessionMemory.UNLIMITED, _ -> {}));
      List<String> actual = new ArrayList<>();
      List<String> expected = splitRecords(text, 1, options);
      try {
        for (BlockCutter.Block block;
            !actual.contains("malformed") && (block = cutter.readBlock()) != null; ) {
          List<String> records =
              splitRecords(new String(block.bytes(), UTF_8), block.firstLineNumber(), options);
          assertThat(records).as(text).hasSizeLessThanOrEqualTo(1);
          actual.addAll(records);
        }
      } catch (SqlException e) {
        // The cutter stops at mixed line breaks.
        assertThat(text).contains("\r", "\n");
        expected = expected.subList(0, actual.size());
      }

      assertThat(actual).as(text).isEqualTo(expected);
    }
  }

  /** The expected values are those of PostgreSQL 15. */
  @Test
  void readsQuotesAnywhereInAField() throws IOException {
    String text = "1, \"a\"\n2,a\"b,c\"d\n3,\"a\" \n4,\"a\"\"\"b\n5,a\"\"b\n6, \"a\nb\"\n";

    assertThat(parseRows(text.getBytes(UTF_8), createOptions(Format.CSV, Header.ABSENT)))
        .extracting(List::getLast)
        .containsExactly(" a", "ab,cd", "a ", "a\"b", "ab", " a\nb");
    assertRejected(
        "product_id,name\n1,5\" pipe\n2,6\" pipe\n",
        SqlState.BAD_COPY_FILE_FORMAT,
        "line 2: a quote inside a value is not closed on its line");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1,a\n2,b\r3,c\n", "1,a\r2,b\n", "1,a\r\n2,b\r3,c\r\n", "1,a\r2,b\n3,c\r"})
  void refusesALineBreakThatWouldSplitARow(String text) {
    for (Format format : List.of(Format.TEXT, Format.CSV)) {
      CopyOptions options = createOptions(format, Header.ABSENT);
      assertThatThrownBy(
              () -> parseRows(text.replace(',', options.delimiter()).getBytes(UTF_8), options))
          .hasMessageContaining("line 2 has an unquoted");
    }
    assertThatThrownBy(() -> parseFile(text)).hasMessageContaining("line 2 has an unquoted");
  }

  @Test
  void readsTheQuotesOfAFileAsASpreadsheetDoes() throws IOException {
    assertThat(parseFile("1,5\" pipe\r\r\n2,6\" pipe\n3, \"a,b\"\r\n"))
        .containsExactly("5\" pipe", "6\" pipe", " a,b");
    assertThatThrownBy(() -> parseFile("1,\"a\"b\n"))
        .hasMessageContaining("text follows a closing quote");
  }

  @ParameterizedTest
  @EnumSource(names = {"TEXT", "CSV"})
  void readsBackBlankTextAndByteOrderMarks(Format format) throws IOException {
    Table table =
        new Table(
            1,
            "tags",
            List.of(new Column("tag", DataType.TEXT, false)),
            List.of(0),
            List.of(),
            new Distribution.Replicated());
    List<List<Object>> rows = List.of(List.of("\uFEFFa"), List.of(""), List.of(" "));
    CopyOptions options = createOptions(format, Header.ABSENT);

    String text =
        new CopyFormatter(options, ZoneOffset.UTC)
            .formatLines(
                List.of("tag"), ResultRows.fromBatch(Batch.fromRows(table.getColumnTypes(), rows)))
            .collect(Collectors.joining());

    assertThat(parseRows(table, text.getBytes(UTF_8), options)).isEqualTo(rows);
  }

  /** The expected values are those of PostgreSQL 15. */
  @Test
  void skipsNoLineThatMayBeARow() throws IOException {
    Table table = createLabelTable();

    assertThat(parseRows(table, "a,b\nTerm,Text\nc,d\n".getBytes(UTF_8), CSV)).hasSize(2);
    assertThat(parseRows(table, "a\nc,\nterm,text\n".getBytes(UTF_8), CSV)).hasSize(2);
    assertThat(parseRows(table, "a,b\ntext,term\n".getBytes(UTF_8), CSV)).hasSize(1);
    assertThat(parseRows(table, "a\nc,\"\nterm,text\n\"\n".getBytes(UTF_8), CSV)).hasSize(1);
    assertRejected(
        "1,tea\n2,jam\nproduct_id,name\n", SqlState.INVALID_TEXT_REPRESENTATION, "line 3");
    assertThatThrownBy(
            () ->
                parseRows(
                    "Title\nproduct_id,name\n".getBytes(UTF_8),
                    createOptions(Format.CSV, Header.MATCH)))
        .hasMessageContaining("does not name the columns");
  }

  @Test
  void skipsPaddedTitleLinesThatTheTableRejects() throws IOException {
    byte[] text = "Products,\n\"Monday, 9:00\",\n,\nproduct_id,name\n1,tea\n".getBytes(UTF_8);

    assertThat(parseRows(text, CSV)).hasSize(1);
    assertRejected(
        "Products,\n2,\nproduct_id,name\n", SqlState.INVALID_TEXT_REPRESENTATION, "line 3");
  }

  @Test
  void keepsADelimiterThatTheRowsFit() throws IOException {
    CopyOptions options =
        new CopyOptions(Format.CSV, Header.PRESENT, '|', "", '"', '"', Set.of(), Set.of());

    assertThat(parseRows(createLabelTable(), "term,text\na,b|c\n".getBytes(UTF_8), options))
        .containsExactly(List.of("a,b", "c"));
    assertThatThrownBy(
            () -> parseRows(createLabelTable(), "term;text\na;b,c\n".getBytes(UTF_8), CSV))
        .hasMessageContaining("the rows fit the delimiter");
  }

  @Test
  void keepsARowOfNullsForTheConstraintCheck() throws IOException {
    assertThat(parseRows("product_id,name\n,\n".getBytes(UTF_8), CSV))
        .containsExactly(Arrays.asList(null, null));
  }

  @ParameterizedTest
  @EnumSource(names = {"TEXT", "CSV"})
  void limitsTheCodePointsOfAField(Format format) throws IOException {
    CopyOptions options = createOptions(format, Header.ABSENT);
    String value = "😀\n".repeat(CopyParser.MAX_FIELD_CHARS / 2);
    List<List<Object>> rows = List.of(List.of(1L, value));
    String text =
        new CopyFormatter(options, ZoneOffset.UTC)
            .formatLines(
                List.of(), ResultRows.fromBatch(Batch.fromRows(TABLE.getColumnTypes(), rows)))
            .collect(Collectors.joining());

    assertThat(parseRows(text.getBytes(UTF_8), options).equals(rows)).isTrue();
    assertThatThrownBy(() -> parseRows(text.replaceFirst("😀", "ab").getBytes(UTF_8), options))
        .hasMessageContaining("a field of more than");
  }

  @Test
  void tellsApartNamesThatDifferOnlyInPunctuation() throws IOException {
    Table table =
        new Table(
            3,
            "margins",
            List.of(new Column("a $", DataType.TEXT, true), new Column("a %", DataType.TEXT, true)),
            List.of(),
            List.of(),
            new Distribution.Replicated());
    CopyOptions options = createOptions(Format.CSV, Header.MATCH);

    assertThat(parseRows(table, "a $,\"a %\"\n1,2\n".getBytes(UTF_8), options)).hasSize(1);
    assertThatThrownBy(() -> parseRows(table, "a %,a $\n1,2\n".getBytes(UTF_8), options))
        .hasMessageContaining("expects them in the order");
  }

  private static Table createLabelTable() {
    return new Table(
        2,
        "labels",
        List.of(new Column("term", DataType.TEXT, false), new Column("text", DataType.TEXT, true)),
        List.of(0),
        List.of(),
        new Distribution.Replicated());
  }

  /** PostgreSQL 15 stores the same values. */
  @Test
  void readsAnEscapeOtherThanTheQuote() throws IOException {
    String text =
        """
        1,"a\\"b\\\\"
        2,"a\\b""c"
        3,a\\
        4,"a\\
        b\\,"
        """;

    assertThat(parseRows(text.getBytes(UTF_8), createOptions(Format.CSV, Header.ABSENT, '\\')))
        .map(List::getLast)
        .containsExactly("a\"b\\", "a\\bc", "a\\", "a\\\nb\\,");
  }

  @Test
  void decodesByteEscapes() throws IOException {
    assertThat(
            parseRows(
                "1\t\\303\\xb6\\q\n".getBytes(UTF_8), createOptions(Format.TEXT, Header.ABSENT)))
        .containsExactly(List.of(1L, "öq"));
  }

  @Test
  void namesTheCauseOfEachRejection() {
    assertRejected(
        "product_id,name\n1,\"two\nlines\"\nx1,jam\n",
        SqlState.INVALID_TEXT_REPRESENTATION,
        "table \"products\", line 4, column \"product_id\", value (x1)");
    assertRejected(
        "product_id,name\n1\n",
        SqlState.BAD_COPY_FILE_FORMAT,
        "line 2: missing data for column \"name\"");
    assertRejected("product_id,name\n1,a,b\n", SqlState.BAD_COPY_FILE_FORMAT, "line 2: extra data");
    assertRejected(
        "name,product_id\n1,2\n",
        SqlState.BAD_COPY_FILE_FORMAT,
        "expects them in the order [product_id, name]");
    assertRejected(
        "product_id,name\n1,\"open\n2,jam\n",
        SqlState.BAD_COPY_FILE_FORMAT,
        "malformed CSV in the record at line 2");
    assertRejected(
        "product_id,name\n1,größe\n", SqlState.CHARACTER_NOT_IN_REPERTOIRE, "not valid UTF-8");
    assertRejected(
        "product_id,name\n" + "1,a\n".repeat(50_000) + "1,größe\n",
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "not valid UTF-8");
    assertRejected(
        "product_id,name\r\n" + "1,\"two\r\nlines\"\r\n".repeat(200_000) + "x1,jam\r\n",
        SqlState.INVALID_TEXT_REPRESENTATION,
        "line 400002, column");
    assertRejected(
        "product_id,name\n1,\"" + "a".repeat(65 << 20), SqlState.PROGRAM_LIMIT_EXCEEDED, "line 2");
    assertRejected(
        "product_id,name\n1," + "a".repeat(3 << 20), SqlState.PROGRAM_LIMIT_EXCEEDED, "line 2");
  }

  /** Describes each record, or its error, up to the first that is malformed. */
  private static List<String> splitRecords(String text, long firstLineNumber, CopyOptions options)
      throws IOException {
    List<String> descriptions = new ArrayList<>();
    RecordBuffer records =
        new RecordBuffer(
            TABLE,
            List.of(0, 1),
            true,
            page -> {
              for (int rowIndex = 0; rowIndex < page.lineNumbers().length; rowIndex++) {
                descriptions.add(
                    "%d %s %s"
                        .formatted(
                            page.lineNumbers()[rowIndex],
                            page.getField(rowIndex, 0),
                            page.getField(rowIndex, 1)));
              }
            },
            error -> descriptions.add(error.getMessage()));
    FileHeader header = new FileHeader(0, options.delimiter());
    boolean isMalformed = false;
    try {
      switch (options.format()) {
        case BINARY -> throw new IllegalArgumentException("the binary format has no splitter");
        case CSV ->
            new CsvSplitter(
                    options, CsvSplitter.Dialect.POSTGRESQL, header, records, firstLineNumber)
                .splitRecords(new StringReader(text));
        case TEXT ->
            new TextSplitter(options.nullString(), header, records, firstLineNumber)
                .splitRecords(new StringReader(text));
      }
    } catch (SqlException | CharacterCodingException _) {
      isMalformed = true;
    }
    records.flushPage();
    if (isMalformed) {
      descriptions.add("malformed");
    }
    return descriptions;
  }

  private static void assertRejected(String text, SqlState expectedState, String expectedMessage) {
    assertThatThrownBy(() -> parseRows(text.getBytes(ISO_8859_1), CSV))
        .isInstanceOfSatisfying(
            SqlException.class,
            error ->
                assertThat(error.getSqlState()).as(error.getMessage()).isEqualTo(expectedState))
        .hasMessageContaining(expectedMessage);
  }

  private static CopyOptions createOptions(Format format, Header header) {
    return createOptions(format, header, '"');
  }

  private static CopyOptions createOptions(Format format, Header header, char escape) {
    return format == Format.CSV
        ? new CopyOptions(format, header, ',', "", '"', escape, Set.of(), Set.of())
        : new CopyOptions(format, header, '\t', "\\N", '"', '"', Set.of(), Set.of());
  }

  /** Returns the last field of each record. */
  private static List<String> parseFile(String text) throws IOException {
    List<String> names = new ArrayList<>();
    CopyParser.parseCsvFile(
        new BufferedReader(new StringReader(text)),
        new FileHeader(0, ','),
        TABLE,
        "",
        '"',
        page ->
            IntStream.range(0, page.lineNumbers().length)
                .forEach(index -> names.add(page.getField(index, 1))),
        error -> names.add(error.getMessage()));
    return names;
  }

  private static List<List<Object>> parseRows(byte[] bytes, CopyOptions options)
      throws IOException {
    return parseRows(TABLE, bytes, options);
  }

  private static List<List<Object>> parseRows(Table table, byte[] bytes, CopyOptions options)
      throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    CopyParser.cutInput(
        new ByteArrayInputStream(bytes),
        table,
        IntStream.range(0, table.columns().size()).boxed().toList(),
        options,
        SessionMemory.UNLIMITED,
        block ->
            rows.addAll(block.parseRows(ZoneOffset.UTC, DateOrder.UNSPECIFIED).rows().toRows()));
    return rows;
  }
}
