package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CopyMemoryTest {
  private static final int LIMIT_BYTES = 8 << 20;
  private static final Table TABLE =
      new Table(
          1,
          "notes",
          List.of(new Column("note", DataType.TEXT, true)),
          List.of(),
          List.of(),
          new Distribution.Replicated());

  private long heldBytes;

  private final SessionMemory account =
      new SessionMemory() {
        @Override
        public void reserveBytes(long byteCount) {
          if (heldBytes + byteCount > LIMIT_BYTES) {
            throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "the account is exhausted");
          }
          heldBytes += byteCount;
        }

        @Override
        public void releaseBytes(long byteCount) {
          heldBytes -= byteCount;
        }
      };

  @ParameterizedTest
  @EnumSource
  void chargesAnUnfinishedRecord(Format format) {
    String start =
        format == Format.BINARY ? "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0\0\1\2\0\0\0" : "\"";

    assertThatThrownBy(() -> copyText(start + "a".repeat(2 * LIMIT_BYTES), format))
        .hasMessage("the account is exhausted");
    assertThat(heldBytes).isZero();
  }

  @Test
  void releasesEachParsedBlock() throws IOException {
    copyText("fifteen letters\n".repeat(LIMIT_BYTES / 4), Format.CSV);

    assertThat(heldBytes).isZero();
  }

  private void copyText(String text, Format format) throws IOException {
    CopyParser.cutInput(
        new ByteArrayInputStream(text.getBytes(ISO_8859_1)),
        TABLE,
        List.of(0),
        new CopyOptions(format, CopyOptions.Header.ABSENT, ',', "", '"', '"', Set.of(), Set.of()),
        account,
        block -> {
          var _ = block.parseRows(ZoneOffset.UTC, DateOrder.UNSPECIFIED);
        });
  }
}
