package dev.cohash.common.catalog;

import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table definition.
 *
 * @param id never reused, even after the table is dropped
 * @param primaryKey column indexes; empty if the table has no primary key
 * @param foreignKeys every enforced reference, including the parent key of a colocated table
 * @param splitThreshold of a root table, the number of rows in one child table at which a key is
 *     split, or {@link #SPLITTING_DISABLED}; null to derive it from the mean partition size
 */
public record Table(
    int id,
    String name,
    List<Column> columns,
    List<Integer> primaryKey,
    List<ForeignKey> foreignKeys,
    Distribution distribution,
    @Nullable Long splitThreshold) {
  public static final long SPLITTING_DISABLED = Long.MAX_VALUE;

  public Table(
      int id,
      String name,
      List<Column> columns,
      List<Integer> primaryKey,
      List<ForeignKey> foreignKeys,
      Distribution distribution) {
    this(id, name, columns, primaryKey, foreignKeys, distribution, null);
  }

  public Table withId(int newId) {
    return new Table(newId, name, columns, primaryKey, foreignKeys, distribution, splitThreshold);
  }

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
