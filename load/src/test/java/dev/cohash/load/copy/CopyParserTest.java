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
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        "Price list, January\n\nproduct_id,name\n\n1,tea\n,\n2,jam\n\n",
        "any,header\n1,tea\n2,jam\n\\.\n3,ignored\n"
      })
  void readsFilesAsUsersSaveThem(String text) throws IOException {
    assertThat(parseRows(text.getBytes(UTF_8), CSV))
        .containsExactly(List.of(1L, "tea"), List.of(2L, "jam"));
  }

  @ParameterizedTest
  @EnumSource(Format.class)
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
                List.of("product_id", "name"), Batch.fromRows(TABLE.getColumnTypes(), rows))
            .collect(Collectors.joining());

    assertThat(parseRows(text.getBytes(UTF_8), options)).isEqualTo(rows);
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
        "product_id,name\n1," + "a".repeat(3 << 20), SqlState.PROGRAM_LIMIT_EXCEEDED, "line 2");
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
    return format == Format.CSV
        ? new CopyOptions(format, header, ',', "", '"', '"', Set.of(), Set.of())
        : new CopyOptions(format, header, '\t', "\\N", '"', '"', Set.of(), Set.of());
  }

  private static List<List<Object>> parseRows(byte[] bytes, CopyOptions options)
      throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    long rowCount =
        CopyParser.parseInput(
            new ByteArrayInputStream(bytes),
            TABLE,
            List.of(0, 1),
            options,
            chunk ->
                rows.addAll(chunk.convertFields(ZoneOffset.UTC, DateOrder.UNSPECIFIED).toRows()));
    assertThat(rowCount).isEqualTo(rows.size());
    return rows;
  }
}
