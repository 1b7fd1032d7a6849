package dev.cohash.load.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinaryCopyTest {
  private static final Table TABLE =
      new Table(
          1,
          "notes",
          List.of(
              new Column("id", DataType.INTEGER, true),
              new Column("note", DataType.createVarchar(2), true)),
          List.of(),
          List.of(),
          new Distribution.Replicated());
  private static final String HEADER = "5047434f50590aff0d0a00 00000000 00000000";
  private static final String ROW = "0002 00000004 00000007 ffffffff";

  @Test
  void readsItsOwnOutputAcrossBlocks() throws IOException {
    List<List<Object>> rows =
        LongStream.range(0, 5)
            .mapToObj(id -> Arrays.<Object>asList(id, id == 3 ? null : "é"))
            .toList();
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    BinaryCopy.formatMessages(ResultRows.fromBatch(Batch.fromRows(TABLE.getColumnTypes(), rows)))
        .forEach(data::writeBytes);

    List<CopyBlock.ParsedRows> blocks = parseBlocks(HexFormat.of().formatHex(data.toByteArray()));

    assertThat(blocks.stream().flatMap(block -> block.rows().toRows().stream()).toList())
        .isEqualTo(rows);
    assertThat(blocks.getLast().lineNumbers()).containsExactly(5);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 22P04",
    "312c320a, 22P04",
    "5047434f50590aff0d0a00 00010000 00000000, 22P04",
    HEADER + "00, 22P04",
    HEADER + "0001 ffffffff, 22P04",
    HEADER + "0002 fffffffe, 22P04",
    HEADER + "0002 ffffffff 00000002 61, 22P04",
    HEADER + "ffff" + ROW + ", 22P04",
    HEADER + "0002 7fffffff, 54000",
    HEADER + "0002 00000008 0000000000000007 ffffffff, 22P03",
    HEADER + "0002 ffffffff 00000003 616263, 22001",
    HEADER + "0002 ffffffff 00000001 ff, 22021"
  })
  void rejectsMalformedData(String hex, String expectedState) {
    assertThatThrownBy(() -> parseBlocks(hex))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState().getCode()).isEqualTo(expectedState));
  }

  private static List<CopyBlock.ParsedRows> parseBlocks(String hex) throws IOException {
    List<CopyBlock.ParsedRows> blocks = new ArrayList<>();
    new BinaryCopy(
            new ByteArrayInputStream(HexFormat.of().parseHex(hex.replace(" ", ""))),
            TABLE,
            List.of(0, 1),
            new CopyMemory(
                SessionMemory.UNLIMITED,
                block -> blocks.add(block.parseRows(ZoneOffset.UTC, DateOrder.UNSPECIFIED))))
        .cutInput(2);
    return blocks;
  }
}
