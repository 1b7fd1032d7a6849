package dev.cohash.common.catalog;

import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A table definition.
 *
 * @param id never reused, even after the table is dropped
 * @param primaryKey column indexes; empty if the table has no primary key
 * @param foreignKeys every enforced reference, including the parent key of a colocated table
 */
public record Table(
    int id,
    String name,
    List<Column> columns,
    List<Integer> primaryKey,
    List<ForeignKey> foreignKeys,
    Distribution distribution) {

  public boolean isReplicated() {
    return distribution instanceof Distribution.Replicated;
  }

  public List<DataType> getColumnTypes() {
    return columns.stream().map(Column::type).toList();
  }

  public OptionalInt findColumnIndex(String columnName) {
    return IntStream.range(0, columns.size())
        .filter(index -> columns.get(index).name().equals(columnName))
        .findFirst();
  }
}
