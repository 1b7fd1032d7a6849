package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.DeleteAction;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.system.Definitions;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates table definitions. */
final class TableBinder {
  private final StatementContext context;
  private final Catalog catalog;

  TableBinder(StatementContext context) {
    this.context = context;
    catalog = context.getCatalog();
  }

  Statement bindCreateTable(Command.CreateTable create) {
    RelationName name = context.getResolver().resolveNewName(create.name());
    ColumnSources sources = new ColumnSources(context, create.columns());
    Table unchecked =
        bindLayout(bindColumnsAndKey(name, create, sources), create)
            .withChecks(sources.getCopiedChecks());
    Table table =
        unchecked.withChecks(
            new CheckBinder(context, unchecked)
                .addChecks(Iterables.filter(create.constraints(), Command.Check.class)));
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(
        new CatalogChange.CreateTable(
            table, create.ifNotExists(), context.getAccess().describeCreator()));
    if (!catalog.containsRelation(table.name())) {
      changes.addAll(sources.copyComments(table.name()));
    }
    return new Statement.ChangeCatalog(
        "CREATE TABLE",
        changes.size() == 1 ? changes.getFirst() : new CatalogChange.Sequence(changes),
        listNotices(table, create));
  }

  /** Binds CREATE TABLE AS, whose query is {@code source}. */
  Statement bindCreateTableAs(Command.CreateTable create, boolean temporary, QueryPlan source) {
    List<Column> columns =
        source.root().getOutputs().stream()
            .map(output -> new Column(output.name(), output.type(), true))
            .toList();
    if (temporary) {
      checkTemporaryLayout(create);
      return new Statement.CreateTemporaryTable(
          createTemporaryTable(
              context.getResolver().resolveTemporaryName(create.name()), columns, List.of()),
          create.ifNotExists(),
          source,
          context.getAccess().describeCreator());
    }
    columns.forEach(column -> checkColumnType(column.name(), column.type()));
    Table table =
        bindLayout(
            createTemporaryTable(
                context.getResolver().resolveNewName(create.name()), columns, List.of()),
            create);
    return new Statement.CreateTableAs(
        new CatalogChange.CreateTable(
            table, create.ifNotExists(), context.getAccess().describeCreator()),
        listNotices(table, create),
        source);
  }

  /** Adds the foreign keys and the distribution to the columns and primary key of {@code draft}. */
  private Table bindLayout(Table draft, Command.CreateTable create) {
    List<Integer> primaryKey = draft.primaryKey();
    Set<ForeignKey> foreignKeys = new LinkedHashSet<>();
    for (Command.Constraint constraint : create.constraints()) {
      if (constraint instanceof Command.References references) {
        foreignKeys.add(bindForeignKey(draft, references));
      }
    }
    Distribution distribution =
        switch (create.distribution()) {
          case null -> chooseDistribution(draft, primaryKey, foreignKeys);
          case Command.Replicated _ -> new Distribution.Replicated();
          case Command.DistributedBy clause -> bindHashKey(draft, primaryKey, clause.columnNames());
          case Command.ColocateWith clause -> bindParentKey(draft, clause);
        };
    if (distribution instanceof Distribution.Colocated(ForeignKey parentKey)) {
      foreignKeys.add(parentKey);
    }
    Table table =
        new Table(
            0,
            draft.name(),
            draft.columns(),
            primaryKey,
            List.copyOf(foreignKeys),
            distribution,
            bindSplitThreshold(create),
            bindDeleteAction(draft, create, distribution));
    checkReplicatedReferences(table);
    return table;
  }

  private List<String> listNotices(Table table, Command.CreateTable create) {
    return create.distribution() != null || catalog.findTable(table.name()).isPresent()
        ? List.of()
        : List.of(
            "table \"%s\" has no distribution clause and gets %s; declare a small dimension table DISTRIBUTED REPLICATED"
                .formatted(table.name(), Definitions.describeDistribution(catalog, table)));
  }

  static Table createTemporaryTable(
      RelationName name, List<Column> columns, List<Integer> primaryKey) {
    return new Table(
        Statement.TEMPORARY_TABLE_ID,
        name,
        columns,
        primaryKey,
        List.of(),
        new Distribution.Replicated());
  }

  Statement bindTemporaryTable(Command.CreateTable create) {
    checkTemporaryLayout(create);
    ColumnSources sources = new ColumnSources(context, create.columns());
    if (!sources.getCopiedChecks().isEmpty()
        || create.constraints().stream().anyMatch(Command.Check.class::isInstance)) {
      throw createUnsupportedError(
          "a CHECK constraint in a temporary table", "Omit it, or use a permanent table.");
    }
    return new Statement.CreateTemporaryTable(
        bindColumnsAndKey(
            context.getResolver().resolveTemporaryName(create.name()), create, sources),
        create.ifNotExists(),
        null,
        context.getAccess().describeCreator());
  }

  private static void checkTemporaryLayout(Command.CreateTable create) {
    if (create.constraints().stream().anyMatch(Command.References.class::isInstance)
        || !(create.distribution() == null
            || create.distribution() instanceof Command.Replicated)) {
      throw createUnsupportedError(
          "a foreign key or partitioning in a temporary table",
          "A temporary table is always replicated.");
    }
  }

  /** Returns as much of the table as a temporary one has. */
  private Table bindColumnsAndKey(
      RelationName name, Command.CreateTable create, ColumnSources sources) {
    List<String> keyNames = getPrimaryKeyNames(create, sources.getCopiedKeys());
    List<Column> columns =
        sources.getColumns().stream()
            .map(
                column ->
                    keyNames.contains(column.name())
                        ? new Column(column.name(), column.type(), false, column.defaultValue())
                        : column)
            .toList();
    columns.stream()
        .filter(column -> keyNames.contains(column.name()))
        .forEach(TableBinder::checkKeyScale);
    Table keyless = createTemporaryTable(name, columns, List.of());
    return keyNames.isEmpty()
        ? keyless
        : createTemporaryTable(name, columns, resolveKey(keyless, keyNames));
  }

  /** Returns {@code table} with a primary key, to which a wider hash key is reduced. */
  Table addPrimaryKey(Table table, List<String> columnNames) {
    if (!table.primaryKey().isEmpty()) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"%s\" are not allowed",
          table.name());
    }
    List<Integer> key = resolveKey(table, columnNames);
    List<Column> columns = new ArrayList<>(table.columns());
    key.forEach(index -> columns.set(index, columns.get(index).withNullable(false)));
    Distribution distribution = table.distribution();
    if (distribution instanceof Distribution.Hashed(List<Integer> hashKey)) {
      distribution =
          hashKey.containsAll(key)
              ? new Distribution.Hashed(key)
              : checkHashKey(table, key, hashKey);
    }
    Table keyed =
        new Table(
            table.id(),
            table.name(),
            columns,
            key,
            table.foreignKeys(),
            distribution,
            table.splitThreshold(),
            table.onParentDelete(),
            table.checks(),
            table.ruleVersion(),
            table.lineage());
    checkKeyColumns(keyed);
    return keyed;
  }

  /** Checks the types of the columns of the primary and foreign keys. */
  void checkKeyColumns(Table table) {
    for (int index : table.primaryKey()) {
      checkKeyKind(table.columns().get(index));
      checkKeyScale(table.columns().get(index));
    }
    for (ForeignKey key : table.foreignKeys()) {
      Table referenced = catalog.getTable(key.referencedTableId());
      for (int position = 0; position < key.columnIndexes().size(); position++) {
        checkKeyTypes(
            table.columns().get(key.columnIndexes().get(position)),
            referenced.columns().get(referenced.primaryKey().get(position)));
      }
    }
  }

  Column bindColumn(Command.ColumnDefinition column) {
    DataType type = Types.resolveType(column.type());
    checkColumnType(column.name(), type);
    return new DefaultBinder(context)
        .defineDefault(new Column(column.name(), type, !column.notNull()), column.defaultSql());
  }

  private static void checkKeyScale(Column column) {
    if (column.type().equals(DataType.NUMERIC)) {
      throw createUnsupportedError(
          "type numeric for key column \"%s\"".formatted(column.name()),
          "Declare it as numeric(precision, scale).");
    }
  }

  static void checkColumnType(String columnName, DataType type) {
    if (type.kind() == TypeKind.ARRAY
        || type.kind() == TypeKind.INTERVAL
        || PseudoTypes.isPseudoType(type)
        || type.equals(DataType.createChar(DataType.UNSPECIFIED))) {
      throw createUnsupportedError(
          "type %s for column \"%s\"".formatted(Types.describeType(type), columnName),
          "The column types are boolean, smallint, integer, bigint, numeric,"
              + " real, double precision, text, varchar(n), char(n), uuid, date, time, timestamp and"
              + " timestamptz.");
    }
  }

  private static List<String> getPrimaryKeyNames(
      Command.CreateTable create, List<Command.PrimaryKey> copiedKeys) {
    List<Command.PrimaryKey> keys =
        Lists.newArrayList(Iterables.filter(create.constraints(), Command.PrimaryKey.class));
    keys.addAll(copiedKeys);
    if (keys.size() > 1) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"%s\" are not allowed",
          create.name());
    }
    return keys.isEmpty() ? List.of() : keys.getFirst().columnNames();
  }

  private static List<Integer> resolveKey(Table table, List<String> names) {
    Limits.KEY_COLUMN_COUNT.checkCount(names.size());
    List<Integer> indexes = SchemaNames.resolveColumns(table, names);
    indexes.forEach(index -> checkKeyKind(table.columns().get(index)));
    return indexes;
  }

  private static void checkKeyKind(Column column) {
    if (column.type().kind().isFloatingPoint()) {
      throw createUnsupportedError(
          "the floating-point key column \"" + column.name() + "\"",
          "Use an integer, numeric, text or date type.");
    }
  }

  private ForeignKey bindForeignKey(Table table, Command.References references) {
    if (isSelfReference(table.name(), references.table())) {
      throw createUnsupportedError(
          "a foreign key from table \"" + table.name() + "\" to itself", "Omit the constraint.");
    }
    Table referenced =
        context.getResolver().resolvePermanentTarget(references.table(), "REFERENCES");
    List<Integer> columnIndexes = resolveKey(table, references.columnNames());
    List<Integer> referencedIndexes =
        references.referencedNames().isEmpty()
            ? referenced.primaryKey()
            : SchemaNames.resolveColumns(referenced, references.referencedNames());
    if (referenced.primaryKey().isEmpty()
        || columnIndexes.size() != referencedIndexes.size()
        || !Set.copyOf(referencedIndexes).equals(Set.copyOf(referenced.primaryKey()))) {
      throw createError(
          SqlState.INVALID_FOREIGN_KEY,
          "columns (%s) must reference the whole primary key of table \"%s\", %s",
          String.join(", ", references.columnNames()),
          referenced.name(),
          referenced.primaryKey().isEmpty()
              ? "which has none"
              : "which is " + Definitions.listColumns(referenced, referenced.primaryKey()));
    }
    context.getAccess().checkColumns(referenced, Privilege.REFERENCES, referenced.primaryKey());
    List<Integer> orderedIndexes = new ArrayList<>();
    for (int keyIndex : referenced.primaryKey()) {
      int index = columnIndexes.get(referencedIndexes.indexOf(keyIndex));
      checkKeyTypes(table.columns().get(index), referenced.columns().get(keyIndex));
      orderedIndexes.add(index);
    }
    return new ForeignKey(List.copyOf(orderedIndexes), referenced.id());
  }

  /** Returns whether {@code reference} would find the new table {@code name} if that existed. */
  private boolean isSelfReference(RelationName name, QualifiedName reference) {
    List<String> schemaNames =
        reference.schemaName() == null
            ? context.getSystemCatalog().listSchemas(false)
            : List.of(reference.schemaName());
    return schemaNames.stream()
        .map(schemaName -> new RelationName(schemaName, reference.name()))
        .filter(candidate -> candidate.equals(name) || catalog.containsRelation(candidate))
        .findFirst()
        .equals(Optional.of(name));
  }

  /** Keys are hashed and compared in their stored encoding, so both sides must have the same. */
  private static void checkKeyTypes(Column column, Column referenced) {
    if (!(column.type().kind().isInteger() && referenced.type().kind().isInteger())
        && !CommonTypes.isSameRepresentation(column.type(), referenced.type())) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "key columns \"%s\" and \"%s\" are of incompatible types: %s and %s",
          column.name(),
          referenced.name(),
          column.type(),
          referenced.type());
    }
  }

  private static @Nullable Long bindSplitThreshold(Command.CreateTable create) {
    if (!(create.distribution() instanceof Command.DistributedBy clause)
        || clause.options().isEmpty()) {
      return null;
    }
    String value = clause.options().getOrDefault("split_threshold", "");
    Long threshold =
        value.equals("off") ? Long.valueOf(Table.SPLITTING_DISABLED) : Longs.tryParse(value);
    if (threshold == null || threshold < 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid table option %s".formatted(clause.options()),
          "The only option is split_threshold, which is off or a positive row count.");
    }
    return threshold;
  }

  private static Distribution bindHashKey(
      Table table, List<Integer> primaryKey, List<String> columnNames) {
    return checkHashKey(table, primaryKey, resolveKey(table, columnNames));
  }

  private static Distribution checkHashKey(
      Table table, List<Integer> primaryKey, List<Integer> hashKey) {
    if (!primaryKey.isEmpty() && !primaryKey.containsAll(hashKey)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "DISTRIBUTED BY %s must be a subset of the primary key %s"
              .formatted(
                  Definitions.listColumns(table, hashKey),
                  Definitions.listColumns(table, primaryKey)),
          "Add the columns to the primary key, or use COLOCATE WITH parent (columns).");
    }
    return new Distribution.Hashed(hashKey);
  }

  private Distribution bindParentKey(Table table, Command.ColocateWith clause) {
    ForeignKey parentKey = bindForeignKey(table, clause.parentKey());
    if (!isPartitioned(parentKey)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot colocate with table \"%s\", which is replicated"
              .formatted(clause.parentKey().table()),
          "Every table joins locally with a replicated one. Use DISTRIBUTED BY (columns).");
    }
    return new Distribution.Colocated(parentKey);
  }

  /** The parent key may be declared both as a constraint and by COLOCATE WITH. */
  private DeleteAction bindDeleteAction(
      Table table, Command.CreateTable create, Distribution distribution) {
    List<Command.References> declarations =
        Lists.newArrayList(Iterables.filter(create.constraints(), Command.References.class));
    if (create.distribution() instanceof Command.ColocateWith clause) {
      declarations.add(clause.parentKey());
    }
    Set<DeleteAction> actions = EnumSet.noneOf(DeleteAction.class);
    for (Command.References references : declarations) {
      DeleteAction action = references.onDelete();
      if (action != null
          && distribution.equals(new Distribution.Colocated(bindForeignKey(table, references)))) {
        actions.add(action);
      } else if (action == DeleteAction.CASCADE) {
        throw createUnsupportedError(
            "ON DELETE CASCADE on the foreign key to table \"%s\"".formatted(references.table()),
            "Only the key by which a table is colocated with its parent can cascade.");
      }
    }
    if (actions.size() > 1) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "the parent key of table \"%s\" has conflicting ON DELETE actions",
          table.name());
    }
    return actions.contains(DeleteAction.CASCADE) ? DeleteAction.CASCADE : DeleteAction.RESTRICT;
  }

  /** The default is never replication, which would copy a large table to every node. */
  private Distribution chooseDistribution(
      Table table, List<Integer> primaryKey, Set<ForeignKey> foreignKeys) {
    List<ForeignKey> parentKeys = foreignKeys.stream().filter(this::isPartitioned).toList();
    if (parentKeys.size() > 1) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "table \"%s\" references several partitioned tables, so it needs a distribution clause"
              .formatted(table.name()),
          "Add COLOCATE WITH parent (columns), and declare dimension tables DISTRIBUTED"
              + " REPLICATED.");
    }
    if (parentKeys.size() == 1) {
      return new Distribution.Colocated(parentKeys.getFirst());
    }
    return new Distribution.Hashed(
        primaryKey.isEmpty() ? SchemaNames.resolveColumns(table, List.of()) : primaryKey);
  }

  private void checkReplicatedReferences(Table table) {
    for (ForeignKey key : table.foreignKeys()) {
      if (table.isReplicated() && isPartitioned(key)) {
        throw createUnsupportedError(
            "a foreign key from replicated table \"%s\" to partitioned table \"%s\""
                .formatted(table.name(), catalog.getTable(key.referencedTableId()).name()),
            "Use COLOCATE WITH instead of DISTRIBUTED REPLICATED, or omit the constraint.");
      }
    }
  }

  private boolean isPartitioned(ForeignKey key) {
    return !catalog.getTable(key.referencedTableId()).isReplicated();
  }
}
