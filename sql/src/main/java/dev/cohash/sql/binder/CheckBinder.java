package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.CheckConstraint;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.sql.statement.BoundCheck;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.syntax.ParsedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Binds the CHECK constraints of {@code table}, and makes writes enforce them. */
record CheckBinder(StatementContext context, Table table) {
  private static final int MAX_CHECK_COUNT = 1_600;

  /**
   * Returns the table's constraints with {@code definitions} added, in the order of their names.
   */
  List<CheckConstraint> addChecks(Iterable<Command.Check> definitions) {
    Map<String, CheckConstraint> checks =
        new TreeMap<>(Maps.uniqueIndex(table.checks(), CheckConstraint::name));
    for (Command.Check definition : definitions) {
      CheckConstraint check = defineCheck(definition, checks.keySet());
      if (checks.put(check.name(), check) != null) {
        throw createError(
            SqlState.DUPLICATE_OBJECT,
            "constraint \"%s\" for relation \"%s\" already exists",
            check.name(),
            table.name());
      }
      if (checks.size() > MAX_CHECK_COUNT) {
        throw createError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a table can have at most %d CHECK constraints",
            MAX_CHECK_COUNT);
      }
    }
    return List.copyOf(checks.values());
  }

  private CheckConstraint defineCheck(Command.Check definition, Set<String> takenNames) {
    InputSettings settings = context.getFunctionContext().session().getInputSettings();
    Column.Default condition = new Column.Default(definition.conditionSql(), settings);
    Map<String, Integer> indexes = new TreeMap<>();
    table
        .listColumnIndexes()
        .forEach(index -> indexes.put(table.columns().get(index).name(), index));
    List<Variable> columns = createColumnVariables();
    String tableName = table.name().localName();
    Set<Variable> readColumns =
        Expressions.getVariables(
            context.bindDefinition(
                () ->
                    bindViolation(
                        new CheckConstraint("", condition, tableName, indexes), columns)));
    indexes.values().removeIf(index -> !readColumns.contains(columns.get(index)));
    String baseName =
        tableName
            + (indexes.size() == 1 ? "_" + Iterables.getOnlyElement(indexes.keySet()) : "")
            + "_check";
    String name = baseName;
    for (int suffix = 1; takenNames.contains(name); suffix++) {
      name = baseName + suffix;
    }
    return new CheckConstraint(
        Objects.requireNonNullElse(definition.name(), name),
        condition,
        tableName,
        ImmutableMap.copyOf(indexes));
  }

  /** Returns whether {@code check} is false for {@code row}, which has a value for each column. */
  Expression bindViolation(CheckConstraint check, List<? extends Expression> row) {
    List<Variable> columns = createColumnVariables();
    List<Field> fields = new ArrayList<>();
    check.columnIndexes().forEach((name, index) -> fields.add(new Field(name, columns.get(index))));
    ExpressionBinder binder =
        new ExpressionBinder(
            context,
            Scope.createRoot(null)
                .enterQuery(
                    Namespace.fromRelation(check.tableName(), fields, List.of()),
                    Clause.CHECK,
                    null));
    ParsedExpression parsed =
        DefaultBinder.parseExpression(check.condition(), "a CHECK constraint");
    Expression condition =
        context.bindAsDefined(check.condition(), () -> binder.bindCondition(parsed, "CHECK"));
    if (Expressions.containsMatch(condition, Subquery.class::isInstance)) {
      throw createUnsupportedError("a subquery in a CHECK constraint", "Use a foreign key.");
    }
    Map<Variable, Expression> values = new HashMap<>();
    check.columnIndexes().values().forEach(index -> values.put(columns.get(index), row.get(index)));
    return Expressions.createCoalesce(
        Expressions.createNot(Expressions.substituteVariables(condition, values)), Literal.FALSE);
  }

  List<BoundCheck> bindChecks() {
    List<Variable> columns = table.checks().isEmpty() ? List.of() : createColumnVariables();
    return table.checks().stream()
        .map(check -> new BoundCheck(check.name(), bindViolation(check, columns), columns))
        .toList();
  }

  /** Like {@link #guardRows(QueryPlan, List, ColumnDefaults)}, for a query of whole new rows. */
  QueryPlan guardRows(QueryPlan source, ColumnDefaults defaults) {
    return guardRows(
        source,
        List.of(RowChange.fromRange(RowChange.Kind.INSERT, 0, table.columns().size())),
        defaults);
  }

  /**
   * Returns {@code source}, which fails with 23514 if one of {@code changes} stores a row that
   * violates a constraint. The checks are part of an output, since the planner could move a filter
   * to rows that the statement excludes.
   */
  QueryPlan guardRows(QueryPlan source, List<RowChange> changes, ColumnDefaults defaults) {
    List<Variable> outputs = source.root().getOutputs();
    // Defaults replace their outputs later.
    int guardIndex =
        IntStream.range(0, outputs.size())
            .filter(index -> !defaults.values().containsKey(index))
            .max()
            .orElse(0);
    Variable guarded = outputs.get(guardIndex);
    List<Expression> branches = new ArrayList<>();
    for (RowChange change : changes) {
      if (change.kind() == RowChange.Kind.DELETE) {
        continue;
      }
      List<Expression> row = new ArrayList<>(Lists.transform(change.outputIndexes(), outputs::get));
      defaults
          .values()
          .forEach((index, value) -> row.set(index, new Literal(row.get(index).type(), value)));
      Expression applies =
          change.conditionIndex() == null ? Literal.TRUE : outputs.get(change.conditionIndex());
      for (CheckConstraint check : table.checks()) {
        branches.add(Expressions.createCase(applies, bindViolation(check, row), Literal.FALSE));
        branches.add(
            Errors.createRaisingCall(
                guarded.type(), SqlState.CHECK_VIOLATION, check.describeViolation(table.name())));
      }
    }
    if (branches.isEmpty()) {
      return source;
    }
    branches.add(guarded);
    List<Assignment> assignments = new ArrayList<>(Plans.createIdentityAssignments(outputs));
    assignments.set(
        guardIndex,
        new Assignment(
            context.createVariable(guarded.name(), guarded.type()),
            new Call(guarded.type(), ScalarFunction.CASE, List.copyOf(branches))));
    return new QueryPlan(
            new PlanNode.Project(source.root(), List.copyOf(assignments)),
            source.columns(),
            source.readsUserTable(),
            source.variables(),
            source.sharedDependences())
        .withDisclosure(source.disclosure());
  }

  /**
   * Returns {@code statement}, with the checks of its table if it is an INSERT, UPDATE or MERGE.
   */
  static Statement guardStatement(StatementContext context, Statement statement) {
    return switch (statement) {
      case Statement.Insert insert ->
          new Statement.Insert(
              insert.table(),
              new CheckBinder(context, insert.table())
                  .guardRows(insert.source(), insert.defaults()),
              insert.defaults(),
              insert.onConflict(),
              insert.earlierBinding(),
              insert.readsOnlyReplacedRows());
      case Statement.Update update ->
          new Statement.Update(
              update.table(),
              new CheckBinder(context, update.table())
                  .guardRows(update.source(), update.listChanges(), ColumnDefaults.NONE));
      case Statement.Merge merge ->
          new Statement.Merge(
              merge.table(),
              new CheckBinder(context, merge.table())
                  .guardRows(merge.source(), merge.changes(), ColumnDefaults.NONE),
              merge.changes());
      default -> statement;
    };
  }

  private List<Variable> createColumnVariables() {
    return table.columns().stream()
        .map(column -> context.createVariable(column.name(), column.type()))
        .toList();
  }
}
