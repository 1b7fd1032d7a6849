package dev.cohash.load.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnPackerTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 255, 256, 65_535, 65_536, (1L << 32) - 1, 1L << 32, Long.MAX_VALUE, -1})
  void restoresSelectedRowsAtEachWidth(long span, @TempDir Path directory) {
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT, DataType.NUMERIC);
    Batch rows =
        Batch.fromRows(
            types,
            List.of(
                List.of(Long.MIN_VALUE, "ö", BigDecimal.TEN),
                Arrays.asList(null, null, null),
                List.of(Long.MIN_VALUE + span, "", new BigDecimal("1e30"))));
    int[] rowIndexes = {1, 2, 1, 0};
    ColumnPacker packer = new ColumnPacker(1);
    for (int index = 0; index < types.size(); index++) {
      packer.packColumn(types.get(index), rows.columns().get(index), rowIndexes, 1, 4);
    }

    try (SpoolFile spool = new SpoolFile(directory)) {
      byte[] bytes = spool.readBytes(packer.writeColumns(spool));
      assertThat(ColumnPacker.unpackColumns(types, 3, bytes).toRows())
          .isEqualTo(rows.selectRows(rowIndexes, 1, 4).toRows());
    }
  }
}
