package dev.cohash.metadata.state;

import com.google.common.base.Joiner;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.SavedQuery;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates one catalog change and applies it to a copy of the catalog. */
public final class CatalogEditor {
  static final int MAX_RELATION_COUNT = 10_000;
  static final int MAX_COLUMN_COUNT = 1_600;
  private static final int MAX_SCHEMA_COUNT = 10_000;

  private final Catalog catalog;
  private final IntPredicate tableHasRows;
  private final int formatVersion;
  private final List<Table> tables;
  private final List<View> views;
  private final List<Schema> schemas;
  private final List<String> notices = new ArrayList<>();
  private final AclEditor acls;
  private final CommentEditor comments;
  private int lastTableId;

  /** Applies the rules of the release of {@code formatVersion}. */
  CatalogEditor(Catalog catalog, int lastTableId, IntPredicate tableHasRows, int formatVersion) {
    this.catalog = catalog;
    this.lastTableId = lastTableId;
    this.tableHasRows = tableHasRows;
    this.formatVersion = formatVersion;
    tables = new ArrayList<>(catalog.tables());
    views = new ArrayList<>(catalog.views());
    schemas = new ArrayList<>(catalog.schemas());
    acls = new AclEditor(catalog, notices::add, formatVersion);
    comments = new CommentEditor(catalog);
  }

  /** The effect that a change would have. */
  public record Preview(Catalog catalog, List<String> notices) {}

  /** Fails as applying {@code change} would. The id of a table that it creates is arbitrary. */
  public static Preview previewChange(Catalog catalog, CatalogChange change) {
    return previewChange(catalog, change, StorageFormat.VERSION);
  }

  static Preview previewChange(Catalog catalog, CatalogChange change, int formatVersion) {
    CatalogEditor editor =
        new CatalogEditor(
            catalog,
            catalog.tables().stream().mapToInt(Table::id).max().orElse(0),
            _ -> true,
            formatVersion);
    return new Preview(editor.applyChange(change), editor.getNotices());
  }

  Catalog applyChange(CatalogChange change) {
    List<Role> roles = catalog.roles();
    List<SavedQuery> savedQueries = catalog.savedQueries();
    switch (change) {
      case CatalogChange.ChangeRoles(RoleChange roleChange) -> {
        if (roleChange instanceof RoleChange.DropRoles drop) {
          checkUnchanged(
              "a role in DROP ROLE",
              formatVersion < 5
                  || roles.stream().map(Role::id).toList().containsAll(drop.roleIds()));
          drop.roleIds().forEach(acls::checkRoleUnused);
          savedQueries = SavedQueryEditor.dropOwners(savedQueries, drop.roleIds());
        }
        roles = RoleEditor.applyChange(roles, roleChange, notices::add);
      }
      case CatalogChange.SaveQuery(SavedQuery query, var expectedSql) ->
          savedQueries = SavedQueryEditor.saveQuery(catalog, query, expectedSql);
      case CatalogChange.DeleteQuery(long ownerId, String name) ->
          savedQueries = SavedQueryEditor.deleteQuery(savedQueries, ownerId, name);
      case CatalogChange.SetComment set -> comments.setComment(set.comment());
      case CatalogChange.ChangeAcls(AclChange aclChange) -> acls.applyChange(aclChange);
      case CatalogChange.CreateTable(Table table, boolean ifNotExists, var creator) ->
          lastTableId += createTable(table.withId(lastTableId + 1), ifNotExists, creator) ? 1 : 0;
      case CatalogChange.CreateReservedTable(Table table, boolean ifNotExists, var creator) ->
          createTable(table, ifNotExists, creator);
      case CatalogChange.CheckRelations expected -> checkRelations(expected);
      case CatalogChange.CheckSchema(String name, var id) ->
          checkUnchanged(
              "schema \"%s\"".formatted(name),
              catalog.findSchema(name).stream()
                  .allMatch(schema -> Objects.equals(schema.id(), id)));
      case CatalogChange.CheckFunction(SqlFunction function) ->
          checkUnchanged(
              "function \"%s\"".formatted(function.getName()),
              catalog.findFunction(function.getName()).orElse(function).equals(function));
      case CatalogChange.CheckOwners(List<Long> roleIds, List<Securable> objects) ->
          checkUnchanged(
              "an object of a role in DROP OWNED or REASSIGN OWNED",
              Set.copyOf(catalog.listOwnedObjects(roleIds)).equals(Set.copyOf(objects)));
      case CatalogChange.AddColumn(int tableId, Column column, boolean ifNotExists) ->
          addColumn(getTable(tableId), column, ifNotExists);
      case CatalogChange.CreateSchema create -> {
        if (addSchema(
            new Schema(create.name(), null, List.of(), create.id()), create.ifNotExists())) {
          acls.createSchema(create.name(), create.ownerId());
        }
      }
      case CatalogChange.CopySchema(String name, String newName, var id) -> {
        addSchema(new Schema(newName, catalog.getSchema(name).maxRowCount(), List.of(), id), false);
        acls.copySchema(name, newName);
        comments.copyObject(new Securable.OfSchema(name), new Securable.OfSchema(newName));
      }
      case CatalogChange.SetQuota(String name, var maxRowCount) ->
          replaceSchema(catalog.getSchema(name).withQuota(maxRowCount));
      case CatalogChange.CreateFunction create ->
          replaceSchema(new FunctionEditor(catalog).createFunction(create));
      case CatalogChange.DropFunction(RelationName name) ->
          replaceSchema(new FunctionEditor(catalog).dropFunction(name));
      case CatalogChange.DropSchema drop -> dropSchema(drop);
      case CatalogChange.RenameView rename -> renameView(rename);
      case CatalogChange.RenameTable(int tableId, RelationName name) ->
          renameTable(getTable(tableId), name);
      case CatalogChange.RenameColumn(int tableId, int columnIndex, String name) ->
          renameColumn(getTable(tableId), columnIndex, name);
      case CatalogChange.DropColumn(int tableId, int columnIndex) ->
          dropColumn(getTable(tableId), columnIndex);
      case CatalogChange.SetDefault set ->
          changeColumn(
              getTable(set.tableId()),
              set.columnIndex(),
              column -> column.withDefault(set.defaultValue()));
      case CatalogChange.SetNullable(int tableId, int columnIndex, boolean isNullable) -> {
        changeColumn(getTable(tableId), columnIndex, column -> column.withNullable(isNullable));
        tables.replaceAll(
            table -> table.id() == tableId && !isNullable ? table.increaseRuleVersion() : table);
      }
      case CatalogChange.SetChecks(int tableId, var checks) -> {
        Table table = getTable(tableId);
        tables.set(
            tables.indexOf(table),
            (table.checks().containsAll(checks) ? table : table.increaseRuleVersion())
                .withChecks(checks));
      }
      case CatalogChange.ReplaceTable(RelationName name, int tableId) ->
          replaceTable(name, getTable(tableId));
      case CatalogChange.Sequence(List<CatalogChange> changes) -> {
        return applyChanges(changes);
      }
      case CatalogChange.CreateView create -> createView(create);
      case CatalogChange.DropTables(List<RelationName> names, boolean ifExists, boolean cascade) ->
          dropRelations(resolveNames("table", names, ifExists), cascade);
      case CatalogChange.DropViews(List<RelationName> names, boolean ifExists, boolean cascade) ->
          dropRelations(resolveNames("view", names, ifExists), cascade);
    }
    if (tables.size() + views.size() > MAX_RELATION_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most %d tables and views".formatted(MAX_RELATION_COUNT));
    }
    return new Catalog(
        catalog.partitionCount(),
        List.copyOf(tables),
        List.copyOf(views),
        roles,
        List.copyOf(schemas),
        acls.listAcls(),
        comments.listComments(),
        savedQueries);
  }

  int getLastTableId() {
    return lastTableId;
  }

  List<String> getNotices() {
    return List.copyOf(notices);
  }

  private Catalog applyChanges(List<CatalogChange> changes) {
    Catalog result = catalog;
    for (CatalogChange change : changes) {
      CatalogEditor editor = new CatalogEditor(result, lastTableId, tableHasRows, formatVersion);
      result = editor.applyChange(change);
      lastTableId = editor.lastTableId;
      notices.addAll(editor.notices);
    }
    return result;
  }

  /** Returns false if the table is skipped. */
  @CanIgnoreReturnValue
  private boolean createTable(
      Table table, boolean ifNotExists, CatalogChange.@Nullable Creator creator) {
    if (findKind(table.name()).isPresent()) {
      skipOrFail(ifNotExists, SqlState.DUPLICATE_TABLE, describeDuplicate(table.name()));
      return false;
    }
    catalog.checkSchema(table.name().schemaName());
    checkColumnCount(table.columns().size());
    table.foreignKeys().forEach(foreignKey -> getTable(foreignKey.referencedTableId()));
    tables.add(table);
    acls.createRelation(table.name(), creator, false);
    return true;
  }

  private void checkRelations(CatalogChange.CheckRelations expected) {
    for (Table table : expected.tables()) {
      checkUnchanged(
          table.name(),
          tables.contains(table)
              || (findKind(table.name()).isEmpty()
                  && tables.stream().noneMatch(other -> other.id() == table.id())));
    }
    for (View view : expected.views()) {
      checkUnchanged(view.name(), views.contains(view) || findKind(view.name()).isEmpty());
    }
  }

  private static void checkUnchanged(RelationName relationName, boolean isUnchanged) {
    checkUnchanged("relation \"%s\"".formatted(relationName), isUnchanged);
  }

  private static void checkUnchanged(String description, boolean isUnchanged) {
    if (!isUnchanged) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent transaction altered or replaced " + description,
          "Nothing was stored. Repeat the transaction.");
    }
  }

  private void addColumn(Table table, Column column, boolean ifNotExists) {
    String subject = "column \"%s\" of relation \"%s\"".formatted(column.name(), table.name());
    if (table.findColumnIndex(column.name()).isPresent()) {
      skipOrFail(ifNotExists, SqlState.DUPLICATE_COLUMN, subject + " already exists");
      return;
    }
    if (!column.nullable() && tableHasRows.test(table.id())) {
      throw new SqlException(SqlState.NOT_NULL_VIOLATION, subject + " contains null values");
    }
    checkColumnCount(table.columns().size() + 1);
    List<Column> columns = new ArrayList<>(table.columns());
    columns.add(column);
    Table extended = table.withColumns(columns, table.foreignKeys());
    tables.set(
        tables.indexOf(table),
        column.defaultValue() == null ? extended : extended.increaseRuleVersion());
  }

  private void replaceTable(RelationName name, Table replacement) {
    Table table =
        catalog
            .findTable(name)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(name)));
    for (Table other : tables) {
      if (other.referencesAny(Set.of(table.id()))) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot change a column type of table \"%s\", which table \"%s\" references"
                .formatted(name, other.name()),
            "Add a column of the new type, fill it with UPDATE, and drop the old one.");
      }
    }
    if (!table.getColumnTypes().equals(replacement.getColumnTypes())) {
      checkNoViews(name, "change a column type of");
    }
    tables.remove(table);
    tables.set(tables.indexOf(replacement), replacement.withName(name));
    acls.dropRelation(replacement.name());
  }

  /** Returns false if the schema is skipped. */
  @CanIgnoreReturnValue
  private boolean addSchema(Schema schema, boolean ifNotExists) {
    if (catalog.findSchema(schema.name()).isPresent()) {
      skipOrFail(
          ifNotExists,
          SqlState.DUPLICATE_SCHEMA,
          "schema \"%s\" already exists".formatted(schema.name()));
      return false;
    }
    if (schemas.size() >= MAX_SCHEMA_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most %d schemas".formatted(MAX_SCHEMA_COUNT));
    }
    schemas.add(schema);
    return true;
  }

  private void replaceSchema(Schema schema) {
    schemas.set(schemas.indexOf(catalog.getSchema(schema.name())), schema);
  }

  private void dropSchema(CatalogChange.DropSchema drop) {
    if (!schemas.removeIf(schema -> schema.name().equals(drop.name()))) {
      skipOrFail(
          drop.ifExists(),
          SqlState.INVALID_SCHEMA_NAME,
          "schema \"%s\" does not exist".formatted(drop.name()));
    }
    acls.dropSchema(drop.name());
    comments.dropObject(new Securable.OfSchema(drop.name()));
    Optional<RelationName> member =
        Stream.concat(
                catalog.listRelationNames(drop.name()).stream(),
                catalog.findSchema(drop.name()).stream()
                    .flatMap(schema -> schema.functions().stream())
                    .map(SqlFunction::getName))
            .findFirst();
    if (member.isPresent()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop or rename schema \"%s\" because it still contains \"%s\""
              .formatted(drop.name(), member.get().localName()),
          "Use DROP ... CASCADE to drop its tables, views and functions too. If another session has just created one, repeat the transaction.");
    }
  }

  private void renameTable(Table table, RelationName name) {
    if (formatVersion < 4 && findKind(name).isEmpty()) {
      checkNoViews(table.name(), "rename");
    }
    renameRelation(table.name(), name);
    tables.set(tables.indexOf(table), table.withName(name));
  }

  private void renameView(CatalogChange.RenameView rename) {
    resolveNames("view", List.of(rename.name()), false)
        .forEach(name -> renameRelation(name, rename.newName()));
  }

  /** Checks {@code newName}, and gives it to the views and their dependencies. */
  private void renameRelation(RelationName name, RelationName newName) {
    catalog.checkSchema(newName.schemaName());
    if (findKind(newName).isPresent()) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, describeDuplicate(newName));
    }
    views.replaceAll(view -> view.followRename(name, newName));
    acls.renameRelation(name, newName);
    comments.copyObject(new Securable.OfRelation(name), new Securable.OfRelation(newName));
    comments.dropObject(new Securable.OfRelation(name));
  }

  private void renameColumn(Table table, int columnIndex, String name) {
    if (table.findColumnIndex(name).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of relation \"%s\" already exists".formatted(name, table.name()));
    }
    checkNoViews(table.name(), "rename a column of");
    changeColumn(table, columnIndex, column -> column.withName(name));
  }

  /** A table without a primary key may lose all but one of the columns on which it is hashed. */
  private void dropColumn(Table table, int columnIndex) {
    List<Integer> placementColumns = new ArrayList<>(table.listColumnIndexes());
    if (table.distribution() instanceof Distribution.Hashed(List<Integer> hashColumns)) {
      placementColumns.retainAll(hashColumns);
    }
    if (placementColumns.equals(List.of(columnIndex))
        || table.primaryKey().contains(columnIndex)
        || table
            .findParentKey()
            .filter(key -> key.columnIndexes().contains(columnIndex))
            .isPresent()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot drop column \"%s\", by which the rows of table \"%s\" are identified or placed"
              .formatted(table.columns().get(columnIndex).name(), table.name()),
          "Create another table, and copy the rows with INSERT ... SELECT.");
    }
    checkNoViews(table.name(), "drop a column of");
    Table unconstrained =
        table
            .withColumns(
                table.columns(),
                table.foreignKeys().stream()
                    .filter(key -> !key.columnIndexes().contains(columnIndex))
                    .toList())
            .withChecks(
                table.checks().stream()
                    .filter(check -> !check.columnIndexes().containsValue(columnIndex))
                    .toList());
    tables.set(tables.indexOf(table), unconstrained);
    changeColumn(unconstrained, columnIndex, Column::asDropped);
    acls.dropColumn(table.name(), columnIndex);
    comments.removeComment(new Securable.OfRelation(table.name()), columnIndex);
  }

  private void changeColumn(Table table, int columnIndex, UnaryOperator<Column> change) {
    List<Column> columns = new ArrayList<>(table.columns());
    if (columns.get(columnIndex).isDropped()) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column %d of relation \"%s\" was dropped concurrently"
              .formatted(columnIndex + 1, table.name()));
    }
    columns.set(columnIndex, change.apply(columns.get(columnIndex)));
    tables.set(tables.indexOf(table), table.withColumns(columns, table.foreignKeys()));
  }

  /** A view is stored as text, which would then mean something else. */
  private void checkNoViews(RelationName name, String action) {
    List<RelationName> viewNames =
        views.stream()
            .filter(view -> view.listDependencyNames().contains(name))
            .map(View::name)
            .toList();
    if (!viewNames.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot %s %s \"%s\" because the views %s depend on it"
              .formatted(action, findKind(name).orElseThrow(), name, viewNames),
          "Drop the views and create them again, in the same transaction.");
    }
  }

  private void createView(CatalogChange.CreateView create) {
    View view = create.view();
    if (!create.orReplace() && findKind(view.name()).isPresent()) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, describeDuplicate(view.name()));
    }
    checkKind("view", view.name());
    catalog.checkSchema(view.name().schemaName());
    new FunctionEditor(catalog).checkCalls(view.functions());
    Set<RelationName> dependents = findDependents(Set.of(view.name()));
    for (RelationName dependency : view.listDependencyNames()) {
      if (findKind(dependency).isEmpty() && !Schema.isReservedName(dependency.schemaName())) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(dependency));
      }
      if (dependency.equals(view.name()) || dependents.contains(dependency)) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "view \"%s\" would depend on itself".formatted(view.name()));
      }
    }
    Optional<View> replacedView = catalog.findView(view.name());
    if (replacedView.isEmpty()) {
      views.add(view);
      acls.createRelation(view.name(), create.creator(), true);
      return;
    }
    List<String> oldNames = replacedView.get().columnNames();
    List<String> newNames = view.columnNames();
    if (!newNames.subList(0, Math.min(oldNames.size(), newNames.size())).equals(oldNames)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot drop or rename the columns %s of view \"%s\"".formatted(oldNames, view.name()));
    }
    views.set(views.indexOf(replacedView.get()), view.withId(replacedView.get().id()));
    acls.replaceView(view, create.creator());
  }

  private Set<RelationName> resolveNames(String kind, List<RelationName> names, boolean ifExists) {
    Set<RelationName> existingNames = new LinkedHashSet<>();
    for (RelationName name : names) {
      checkKind(kind, name);
      if (findKind(name).isPresent()) {
        existingNames.add(name);
      } else {
        skipOrFail(
            ifExists, SqlState.UNDEFINED_TABLE, "%s \"%s\" does not exist".formatted(kind, name));
      }
    }
    return existingNames;
  }

  /** Cascades to views and colocated tables. Any other table only loses its foreign key. */
  private void dropRelations(Set<RelationName> names, boolean cascade) {
    Set<RelationName> droppedNames = new LinkedHashSet<>(names);
    List<String> dependents = new ArrayList<>();
    for (RelationName name : findDependents(names)) {
      droppedNames.add(name);
      dependents.add(findKind(name).orElseThrow() + " " + name);
    }
    droppedNames.forEach(acls::dropRelation);
    droppedNames.forEach(name -> comments.dropObject(new Securable.OfRelation(name)));
    views.removeIf(view -> droppedNames.contains(view.name()));
    tables.removeIf(table -> droppedNames.contains(table.name()));
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      List<ForeignKey> remainingKeys =
          table.foreignKeys().stream()
              .filter(key -> !droppedNames.contains(getTable(key.referencedTableId()).name()))
              .toList();
      if (remainingKeys.size() < table.foreignKeys().size()) {
        dependents.add("a foreign key on table " + table.name());
        tables.set(index, table.withColumns(table.columns(), remainingKeys));
      }
    }
    if (!cascade && !dependents.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop %s because other objects depend on it: %s"
              .formatted(Joiner.on(", ").join(names), String.join(", ", dependents)),
          "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    dependents.forEach(dependent -> notices.add("drop cascades to " + dependent));
  }

  /** Returns the other relations that cannot exist without {@code names}, transitively. */
  private Set<RelationName> findDependents(Set<RelationName> names) {
    Set<RelationName> closure = new LinkedHashSet<>(names);
    for (Table table : catalog.tables()) {
      if (table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
          && closure.contains(getTable(parentKey.referencedTableId()).name())) {
        closure.add(table.name());
      }
    }
    int previousSize;
    do {
      previousSize = closure.size();
      for (View view : catalog.views()) {
        if (view.listDependencyNames().stream().anyMatch(closure::contains)) {
          closure.add(view.name());
        }
      }
    } while (closure.size() > previousSize);
    closure.removeAll(names);
    return closure;
  }

  private Optional<String> findKind(RelationName name) {
    return catalog
        .findTable(name)
        .map(_ -> "table")
        .or(() -> catalog.findView(name).map(_ -> "view"));
  }

  private void checkKind(String expectedKind, RelationName name) {
    if (!findKind(name).orElse(expectedKind).equals(expectedKind)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a %s".formatted(name, expectedKind));
    }
  }

  /** Returns a table that a statement resolved earlier, or fails with 42P01. */
  private Table getTable(int tableId) {
    return catalog.tables().stream()
        .filter(table -> table.id() == tableId)
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "the table with id %d was dropped concurrently".formatted(tableId)));
  }

  private void skipOrFail(boolean skip, SqlState sqlState, String message) {
    if (!skip) {
      throw new SqlException(sqlState, message);
    }
    notices.add(message + ", skipping");
  }

  private static String describeDuplicate(RelationName name) {
    return "relation \"%s\" already exists".formatted(name);
  }

  private static void checkColumnCount(int columnCount) {
    if (columnCount > MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "tables can have at most %d columns, not %d".formatted(MAX_COLUMN_COUNT, columnCount));
    }
  }
}
