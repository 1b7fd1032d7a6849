package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.CheckConstraint;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Comment;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Binds the column definitions and LIKE clauses of CREATE TABLE. */
final class ColumnSources {
  private final StatementContext context;
  private final List<Column> columns = new ArrayList<>();
  private final List<Command.PrimaryKey> copiedKeys = new ArrayList<>();
  private final Map<String, CheckConstraint> copiedChecks = new TreeMap<>();
  private final Map<Integer, String> commentsByIndex = new TreeMap<>();

  ColumnSources(StatementContext context, List<Command.ColumnSource> sources) {
    this.context = context;
    for (Command.ColumnSource source : sources) {
      switch (source) {
        case Command.ColumnDefinition column ->
            columns.add(new TableBinder(context).bindColumn(column));
        case Command.LikeTable like -> copyColumns(like);
      }
      Limits.COLUMN_COUNT.checkCount(columns.size());
    }
    SchemaNames.checkDistinctColumns(Lists.transform(columns, Column::name));
  }

  List<Column> getColumns() {
    return columns;
  }

  List<Command.PrimaryKey> getCopiedKeys() {
    return copiedKeys;
  }

  List<CheckConstraint> getCopiedChecks() {
    return List.copyOf(copiedChecks.values());
  }

  List<CatalogChange> copyComments(RelationName tableName) {
    return commentsByIndex.entrySet().stream()
        .map(
            entry ->
                new Comment(new Securable.OfRelation(tableName), entry.getKey(), entry.getValue()))
        .<CatalogChange>map(CatalogChange.SetComment::new)
        .toList();
  }

  private void copyColumns(Command.LikeTable like) {
    RelationName relation = context.getResolver().resolveRelation(like.name());
    List<Column> originals = context.getSystemCatalog().getColumns(relation);
    Map<Integer, Integer> newIndexes = new HashMap<>();
    for (int index = 0; index < originals.size(); index++) {
      Column column = originals.get(index);
      if (!column.isDropped()) {
        context.getAccess().checkColumnRead(relation, index);
        // The scale that a view computes must not round the rows of the new table.
        DataType type = column.type().hasUndeclaredScale() ? DataType.NUMERIC : column.type();
        TableBinder.checkColumnType(column.name(), type);
        newIndexes.put(index, columns.size());
        columns.add(
            new Column(
                column.name(),
                type,
                column.nullable(),
                like.includesDefaults() ? column.defaultValue() : null));
      }
    }
    for (CheckConstraint check :
        context
            .getCatalog()
            .findTable(relation)
            .filter(_ -> like.includesChecks())
            .map(Table::checks)
            .orElse(List.of())) {
      Map<String, Integer> indexes =
          ImmutableMap.copyOf(
              Maps.transformValues(
                  check.columnIndexes(), index -> Objects.requireNonNull(newIndexes.get(index))));
      if (copiedChecks.put(
              check.name(),
              new CheckConstraint(check.name(), check.condition(), check.tableName(), indexes))
          != null) {
        throw createError(
            SqlState.DUPLICATE_OBJECT, "constraint \"%s\" is copied more than once", check.name());
      }
    }
    if (like.includesKey()) {
      if (relation.isTemporary()) {
        throw createUnsupportedError(
            "copying the key of a temporary table", "Add EXCLUDING INDEXES.");
      }
      context
          .getCatalog()
          .findTable(relation)
          .map(Table::primaryKey)
          .filter(key -> !key.isEmpty())
          .ifPresent(
              key ->
                  copiedKeys.add(
                      new Command.PrimaryKey(
                          key.stream().map(index -> originals.get(index).name()).toList())));
    }
    for (Comment comment : context.getCatalog().comments()) {
      Integer newIndex = newIndexes.get(comment.columnIndex());
      if (like.includesComments()
          && newIndex != null
          && comment.object().equals(new Securable.OfRelation(relation))) {
        commentsByIndex.put(newIndex, comment.text());
      }
    }
  }
}
