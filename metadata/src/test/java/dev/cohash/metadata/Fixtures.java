package dev.cohash.metadata;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.DataType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Values and assertions that the metadata tests share. */
public final class Fixtures {
  /** The id of the first table of a cluster. */
  public static final int TABLE_ID = 1;

  private Fixtures() {}

  public static CatalogChange createRootTable(String name) {
    return createTable(name, new Distribution.Hashed(List.of(0)), List.of());
  }

  public static CatalogChange createTable(
      String name, Distribution distribution, List<ForeignKey> foreignKeys) {
    List<Column> columns = List.of(new Column("id", DataType.BIGINT, false));
    return new CatalogChange.CreateTable(
        new Table(0, name, columns, List.of(0), foreignKeys, distribution), false);
  }

  /** Returns the statistics of one row whose columns all have {@code value}. */
  public static PartitionStatistics createRowStatistics(int columnCount, double value) {
    ColumnStatistics column = new ColumnStatistics(0, value, value, value, Math.abs(value));
    return new PartitionStatistics(
        Map.of(TABLE_ID, new TableStatistics(1, 1, Collections.nCopies(columnCount, column))));
  }

  public static void assertSqlState(SqlState expected, ThrowingCallable call) {
    Assertions.assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SqlException.class,
            exception -> Assertions.assertThat(exception.getSqlState()).isEqualTo(expected));
  }
}
