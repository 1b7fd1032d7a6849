package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.CheckConstraint;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.context.QueryEvaluator;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.type.Parameters;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Binds the actions of ALTER TABLE that read or change the stored rows of {@code table}. */
record MigrationBinder(StatementContext context, Table table) {
  private static final String TAG = "ALTER TABLE";

  static boolean isMigration(Command.Alteration action) {
    return switch (action) {
      case Command.AddColumn add ->
          add.column().notNull() || add.column().defaultSql() != null || !add.checks().isEmpty();
      case Command.AddConstraint _,
          Command.DropConstraint _,
          Command.SetNotNull _,
          Command.SetType _ ->
          true;
      default -> false;
    };
  }

  /** {@code actions} are in the order of their execution. */
  Statement bindActions(List<Command.Alteration> actions) {
    List<Command.SetType> conversions =
        Lists.newArrayList(Iterables.filter(actions, Command.SetType.class));
    if (conversions.size() == actions.size()) {
      return bindConversions(conversions);
    }
    if (actions.size() == 1) {
      return switch (actions.getFirst()) {
        case Command.AddColumn add -> bindAddColumn(add);
        case Command.SetNotNull set -> bindNotNull(set);
        case Command.DropConstraint drop -> bindDropConstraint(drop);
        case Command.AddConstraint(Command.Check check) -> bindAddCheck(check);
        case Command.AddConstraint(Command.PrimaryKey key) -> bindAddKey(key);
        default ->
            throw createUnsupportedError(
                "adding a foreign key", "Foreign keys are declared by CREATE TABLE.");
      };
    }
    // All conversions are one step, in which each USING expression reads the old row.
    List<Command> steps = new ArrayList<>();
    for (Command.Alteration action : actions) {
      if (!(action instanceof Command.SetType)) {
        steps.add(createStep(action));
      } else if (action.equals(conversions.getFirst())) {
        steps.add(createStep(new Command.Alterations(List.copyOf(conversions))));
      }
    }
    return createSteps(new Statement.NoOperation(TAG, List.of()), steps);
  }

  private static Statement createSteps(Statement first, List<Command> next) {
    return new Statement.Steps(
        first,
        Lists.transform(
            next,
            command ->
                session ->
                    CommandBinder.bindCommand(
                        command,
                        session,
                        Parameters.fromValues(List.of()),
                        QueryEvaluator.NO_ROWS)));
  }

  private Command createStep(Command.Alteration action) {
    return new Command.AlterTable(getQualifiedName(), false, action, false);
  }

  private QualifiedName getQualifiedName() {
    return new QualifiedName(table.name().schemaName(), table.name().localName());
  }

  private Statement bindAddColumn(Command.AddColumn add) {
    Command.ColumnDefinition column = add.column();
    List<Command> steps = new ArrayList<>();
    if (column.defaultSql() != null) {
      steps.add(
          new Command.Update(
              List.of(),
              getQualifiedName(),
              table.name().localName(),
              Map.of(column.name(), new ParsedExpression.DefaultValue()),
              List.of(),
              null));
    }
    if (column.notNull()) {
      steps.add(createStep(new Command.SetNotNull(column.name(), true)));
    }
    add.checks().forEach(check -> steps.add(createStep(new Command.AddConstraint(check))));
    return createSteps(
        createChange(new AlterationBinder(context).bindAddColumn(table, add)),
        table.findColumnIndex(column.name()).isPresent() ? List.of() : steps);
  }

  private Statement bindNotNull(Command.SetNotNull set) {
    int index = AlterationBinder.resolveColumn(table, set.columnName());
    if (table.columns().get(index).nullable() != set.notNull()) {
      return createUnchangedCheck();
    }
    if (table.primaryKey().contains(index)) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION, "column \"%s\" is in a primary key", set.columnName());
    }
    if (table.findParentKey().filter(key -> key.columnIndexes().contains(index)).isPresent()) {
      // The stored layout of a parent key depends on whether it may be NULL.
      throw createUnsupportedError(
          "changing NOT NULL of the parent key column \"" + set.columnName() + "\"",
          "Use a CHECK constraint.");
    }
    Statement.ChangeCatalog change =
        createChange(new CatalogChange.SetNullable(table.id(), index, !set.notNull()));
    return set.notNull()
        ? validateRows(
            change,
            row -> Expressions.createIsNull(row.get(index)),
            SqlState.NOT_NULL_VIOLATION,
            "column \"%s\" of relation \"%s\" contains null values"
                .formatted(set.columnName(), table.name()))
        : change;
  }

  private Statement bindAddCheck(Command.Check definition) {
    CheckBinder binder = new CheckBinder(context, table);
    List<CheckConstraint> checks = binder.addChecks(List.of(definition));
    CheckConstraint added =
        checks.stream().filter(check -> !table.checks().contains(check)).findFirst().orElseThrow();
    return validateRows(
        createChange(new CatalogChange.SetChecks(table.id(), checks)),
        row -> binder.bindViolation(added, row),
        SqlState.CHECK_VIOLATION,
        "check constraint \"%s\" of relation \"%s\" is violated by some row"
            .formatted(added.name(), table.name()));
  }

  private Statement bindDropConstraint(Command.DropConstraint drop) {
    List<CheckConstraint> remaining =
        table.checks().stream().filter(check -> !check.name().equals(drop.name())).toList();
    if (remaining.size() < table.checks().size()) {
      return createChange(new CatalogChange.SetChecks(table.id(), remaining));
    }
    if (context.getSystemCatalog().getConstraints().stream()
        .anyMatch(key -> key.table().id() == table.id() && key.name().equals(drop.name()))) {
      throw createUnsupportedError(
          "dropping the key \"" + drop.name() + "\"",
          "Create another table, and copy the rows with INSERT ... SELECT.");
    }
    String message =
        "constraint \"%s\" of relation \"%s\" does not exist".formatted(drop.name(), table.name());
    if (!drop.ifExists()) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, message);
    }
    return new Statement.NoOperation(TAG, List.of(message + ", skipping"));
  }

  private Statement validateRows(
      Statement.ChangeCatalog change,
      Function<List<Expression>, Expression> isViolated,
      SqlState sqlState,
      String message) {
    PlanNode scan = bindScan().plan();
    Expression condition =
        context
            .getAccess()
            .checkValue(
                isViolated.apply(
                    Field.getValues(ModificationBinder.listStoredColumns(table, scan))));
    PlanNode violations = new PlanNode.Limit(Plans.createFilter(scan, condition), 0, 1L);
    return new Statement.AddConstraint(
        change,
        table,
        context.createQueryPlan(violations, List.of(new Field("violated", Literal.TRUE))),
        sqlState,
        message);
  }

  private Statement bindAddKey(Command.PrimaryKey key) {
    FromBinder.Source scan = bindScan();
    Table keyed = new TableBinder(context).addPrimaryKey(table, key.columnNames());
    List<Field> fields = ModificationBinder.listStoredColumns(table, scan.plan());
    // The error for a duplicate quotes the key.
    keyed.primaryKey().forEach(index -> context.getAccess().checkValue(fields.get(index).value()));
    return rewriteRows(keyed, scan.plan(), fields);
  }

  private Statement bindConversions(List<Command.SetType> conversions) {
    FromBinder.Source scan = bindScan();
    ExpressionBinder binder =
        new ExpressionBinder(
            context, Scope.createRoot(null).enterQuery(scan.namespace(), Clause.USING, null));
    List<Field> storedFields = ModificationBinder.listStoredColumns(table, scan.plan());
    List<Field> fields = new ArrayList<>(storedFields);
    List<Column> columns = new ArrayList<>(table.columns());
    SchemaNames.checkDistinctColumns(Lists.transform(conversions, Command.SetType::columnName));
    for (Command.SetType conversion : conversions) {
      int index = AlterationBinder.resolveColumn(table, conversion.columnName());
      Column stored = columns.get(index);
      DataType type = Types.resolveType(conversion.type());
      Column column =
          new Column(
              stored.name(), type, stored.nullable(), DefaultBinder.castDefault(stored, type));
      TableBinder.checkColumnType(column.name(), column.type());
      Expression _ = new DefaultBinder(context).bindDefault(column);
      Expression value =
          binder.bindExpression(
              Objects.requireNonNullElse(
                  conversion.value(),
                  new ParsedExpression.ColumnReference(List.of(column.name()))));
      if (Expressions.containsMatch(value, Subquery.class::isInstance)) {
        throw createUnsupportedError("a subquery in USING", "Use UPDATE afterward.");
      }
      columns.set(index, column);
      fields.set(index, new Field(column.name(), context.getCoercer().assignValue(value, column)));
    }
    if (columns.equals(table.columns()) && fields.equals(storedFields)) {
      return createUnchangedCheck();
    }
    Table converted = table.withColumns(List.copyOf(columns), table.foreignKeys());
    new TableBinder(context).checkKeyColumns(converted);
    return rewriteRows(converted, scan.plan(), fields);
  }

  private Statement rewriteRows(Table replacement, PlanNode scan, List<Field> fields) {
    RelationName copyName =
        new RelationName(table.name().schemaName(), "cohash_rewrite_" + table.id());
    return new Statement.RewriteTable(
        table,
        new CatalogChange.CreateTable(
            replacement.withName(copyName).inheritLineage(table),
            false,
            context.getAccess().describeCreator()),
        new CheckBinder(context, replacement)
            .guardRows(context.createQueryPlan(scan, fields), ColumnDefaults.NONE));
  }

  private FromBinder.Source bindScan() {
    return new FromBinder(context, Scope.createRoot(null))
        .bindTarget(table, table.name().localName());
  }

  /**
   * An action without an effect still conflicts with a concurrent change that would give it one.
   */
  private Statement createUnchangedCheck() {
    return createChange(new CatalogChange.CheckRelations(List.of(table), List.of()));
  }

  private static Statement.ChangeCatalog createChange(CatalogChange change) {
    return new Statement.ChangeCatalog(TAG, change, List.of());
  }
}
