package dev.cohash.sql.system;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row of pg_class.
 *
 * @param kind {@code r} for a table, {@code v} for a view and {@code i} for a primary key's index
 * @param table the user table that this relation is or indexes
 */
public record Relation(
    long oid, RelationName name, String kind, List<Column> columns, @Nullable Table table) {

  /** Returns the object whose owner this relation has: for an index, its table. */
  public Securable getSecurable() {
    return new Securable.OfRelation(table == null ? name : table.name());
  }

  /** Omits the dropped columns. */
  public IntStream streamColumnIndexes() {
    return IntStream.range(0, columns.size()).filter(index -> !columns.get(index).isDropped());
  }

  @Nullable String findDefaultSql(int columnIndex) {
    Column.Default defaultValue = columns.get(columnIndex).defaultValue();
    return defaultValue == null || kind.equals("i") ? null : defaultValue.expressionSql();
  }
}
