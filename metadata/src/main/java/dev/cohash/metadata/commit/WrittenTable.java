package dev.cohash.metadata.commit;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The names by which a transaction wrote a table. Under others, its rows would be misplaced. */
public record WrittenTable(
    int tableId, RelationName name, List<String> columnNames, Integer ruleVersion) {
  /** {@code ruleVersion} is null in formats 1 to 3. */
  public WrittenTable(
      int tableId, RelationName name, List<String> columnNames, @Nullable Integer ruleVersion) {
    this.tableId = tableId;
    this.name = name;
    this.columnNames = columnNames;
    this.ruleVersion = ruleVersion == null ? 0 : ruleVersion;
  }

  public static WrittenTable fromTable(Table table) {
    return new WrittenTable(
        table.id(),
        table.name(),
        table.columns().stream().map(Column::name).toList(),
        table.ruleVersion());
  }

  /** Returns whether {@code table} is this one, with at most further columns. */
  public boolean matchesTable(Table table) {
    return table.id() == tableId
        && table.name().equals(name)
        && table.ruleVersion().equals(ruleVersion)
        && table.columns().stream()
            .limit(columnNames.size())
            .map(Column::name)
            .toList()
            .equals(columnNames);
  }
}
