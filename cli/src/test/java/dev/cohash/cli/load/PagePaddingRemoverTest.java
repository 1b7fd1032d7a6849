package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.hardwood.HardwoodContext;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagePaddingRemoverTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/fastparquet");
  private static final List<String> COLUMN_NAMES =
      List.of("id", "quantity", "is_even", "name", "region", "sold_at");

  /** The last id is 0 and some names are empty, so values end with zero bytes too. */
  @ParameterizedTest
  @ValueSource(strings = {"snappy.parquet", "uncompressed.parquet"})
  void readsEveryValue(String fileName) throws IOException {
    try (HardwoodContext context = HardwoodContext.create(1);
        ParquetFileReader file =
            PagePaddingRemover.openReader(
                FIXTURE_DIRECTORY.resolve(fileName), context, COLUMN_NAMES::contains);
        RowReader rows =
            file.buildRowReader()
                .projection(ColumnProjection.columns(COLUMN_NAMES.toArray(String[]::new)))
                .build()) {
      for (int index = 0; index < 19; index++) {
        assertThat(rows.hasNext()).isTrue();
        rows.next();
        assertThat(rows.getLong(0)).isEqualTo(18 - index);
        assertThat(rows.getValue(1)).isEqualTo(index % 3 == 0 ? null : index);
        assertThat(rows.getBoolean(2)).isEqualTo(index % 2 == 0);
        assertThat(rows.getValue(3)).isEqualTo(index % 5 == 0 ? null : "é".repeat(index % 3));
        assertThat(rows.getValue(4)).isEqualTo("r" + index % 2);
        assertThat(fileName.startsWith("snappy") ? rows.getValue(5) : rows.getTimestamp(5))
            .asString()
            .startsWith("2024-01-%02dT00:00".formatted(index + 1));
      }
      assertThat(rows.hasNext()).isFalse();
    }
  }

  @Test
  void rejectsOtherBytesAfterTheValues(@TempDir Path directory) throws IOException {
    String bytes = Files.readString(FIXTURE_DIRECTORY.resolve("uncompressed.parquet"), ISO_8859_1);
    String lastValueOfPage = (char) 11 + "\0".repeat(7);
    Path damagedFile =
        Files.writeString(
            directory.resolve("damaged.parquet"),
            bytes.replace(lastValueOfPage + "\0".repeat(8), lastValueOfPage.repeat(2)),
            ISO_8859_1);

    try (HardwoodContext context = HardwoodContext.create(1)) {
      assertThatIOException()
          .isThrownBy(() -> PagePaddingRemover.openReader(damagedFile, context, _ -> true))
          .withMessage("a page of column \"id\" has 72 bytes, but its values end at 64");
    }
  }
}
