package dev.cohash.common.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TableTest {
  @Test
  void declaresScaleOfStoredComputedColumn() {
    List<Column> columns =
        List.of(
            new Column("total", DataType.createNumeric(DataType.UNSPECIFIED, 2), true),
            new Column("mean", DataType.NUMERIC, true));
    Table table =
        new Table(1, "totals", columns, List.of(), List.of(), new Distribution.Replicated());
    assertThat(table.columns())
        .extracting(column -> column.type().toString())
        .containsExactly("numeric(1000,2)", "numeric");
  }
}
