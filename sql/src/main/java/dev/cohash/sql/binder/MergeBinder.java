package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Command.MergeClause;
import dev.cohash.sql.syntax.Command.MergeClause.Action;
import dev.cohash.sql.syntax.ParsedExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Binds MERGE to one query, a join of the source with the target. Each of its rows has the new
 * values, the identity of the matched row, and a flag for each {@link RowChange}.
 */
final class MergeBinder {
  /** {@code values} has all columns of the new row; it is empty if the action writes none. */
  private record BoundClause(Expression condition, Action action, List<Expression> values) {}

  private final StatementContext context;
  private final Command.Merge merge;
  private final Table table;
  private final ModificationBinder modifications;
  private final Scope rootScope;
  private final FromBinder.Source target;
  private final FromBinder.Source source;

  /** NULL in a row of the join that has no row of the target. */
  private final Variable matchMarker;

  /** The index of the first clause that applies to a row of the join. */
  private final Variable clauseIndex;

  private final List<BoundClause> clauses = new ArrayList<>();

  MergeBinder(StatementContext context, Command.Merge merge) {
    rootScope =
        new QueryBinder(context).bindCommonTables(merge.commonTables(), Scope.createRoot(null));
    this.context = context;
    this.merge = merge;
    table = context.getResolver().resolvePermanentTarget(merge.table(), "MERGE");
    modifications = new ModificationBinder(context);
    FromBinder fromBinder = new FromBinder(context, rootScope);
    target = fromBinder.bindTarget(table, merge.alias());
    source = fromBinder.bindFromClause(List.of(merge.source()));
    matchMarker = context.deriveVariable("is_matched", DataType.BOOLEAN, List.of());
    clauseIndex = context.deriveVariable("clause_index", DataType.BIGINT, List.of());
  }

  Statement bindMerge() {
    Expression joinCondition =
        createBinder(true, Clause.WHERE).bindCondition(merge.condition(), "ON");
    Set<Boolean> exhaustedMatchKinds = new HashSet<>();
    for (MergeClause clause : merge.clauses()) {
      if (exhaustedMatchKinds.contains(clause.isMatched())) {
        throw createError(
            SqlState.SYNTAX_ERROR, "a WHEN clause is unreachable after one without a condition");
      }
      if (clause.condition() == null) {
        exhaustedMatchKinds.add(clause.isMatched());
      }
      clauses.add(bindClause(clause));
    }
    List<Field> outputs = new ArrayList<>();
    for (Column column : table.columns()) {
      outputs.add(new Field(column.name(), selectValue(outputs.size())));
    }
    List<RowChange> changes = appendChanges(outputs);
    return new Statement.Merge(
        table, context.createQueryPlan(joinRows(joinCondition), outputs), changes);
  }

  private ExpressionBinder createBinder(boolean isMatched, Clause clause) {
    Namespace namespace =
        isMatched ? target.namespace().appendNamespace(source.namespace()) : source.namespace();
    return new ExpressionBinder(context, rootScope.enterQuery(namespace, clause, null));
  }

  private BoundClause bindClause(MergeClause clause) {
    Expression condition =
        Expressions.createCase(
            clause.isMatched()
                ? Expressions.createIsNotNull(matchMarker)
                : Expressions.createIsNull(matchMarker),
            createBinder(clause.isMatched(), Clause.WHERE)
                .bindCondition(clause.condition(), "WHEN"),
            Literal.FALSE);
    if (clause.action() == Action.DELETE) {
      context
          .getAccess()
          .checkWrite(Requirement.createGranted(table.name(), Privilege.DELETE, null));
    }
    if (clause.action() == Action.DELETE || clause.action() == Action.UPDATE) {
      modifications.checkKeyReadable(table);
    }
    return new BoundClause(
        condition,
        clause.action(),
        clause.action() == Action.INSERT || clause.action() == Action.UPDATE
            ? bindValues(clause)
            : List.of());
  }

  private List<Expression> bindValues(MergeClause clause) {
    List<Integer> columnIndexes = SchemaNames.resolveColumns(table, clause.columnNames());
    if (clause.values().size() > columnIndexes.size()
        || clause.values().size() < clause.columnNames().size()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "INSERT has %d expressions for %d target columns",
          clause.values().size(),
          columnIndexes.size());
    }
    Map<String, ParsedExpression> values = new LinkedHashMap<>();
    clause
        .values()
        .forEach(
            value ->
                values.put(table.columns().get(columnIndexes.get(values.size())).name(), value));
    if (clause.isMatched()) {
      ModificationBinder.checkKeyUnchanged(table, values, merge.alias());
      modifications.checkAssignedColumns(table, values.keySet());
    } else {
      context
          .getAccess()
          .checkColumns(
              table,
              Privilege.INSERT,
              values.isEmpty() ? columnIndexes : columnIndexes.subList(0, values.size()));
    }
    Map<Integer, Expression> assigned =
        modifications.bindAssignments(
            createBinder(clause.isMatched(), Clause.UPDATE), table, values);
    List<Field> stored = ModificationBinder.listStoredColumns(table, target.plan());
    return IntStream.range(0, table.columns().size())
        .mapToObj(
            index ->
                Objects.requireNonNullElseGet(
                    assigned.get(index),
                    () ->
                        clause.isMatched()
                            ? stored.get(index).value()
                            : new DefaultBinder(context).bindDefault(table.columns().get(index))))
        .toList();
  }

  /** Returns the rows of the join to which a clause other than DO NOTHING applies. */
  private PlanNode joinRows(Expression joinCondition) {
    PlanNode join =
        new PlanNode.Join(
            hasAction(Action.INSERT) ? JoinType.LEFT : JoinType.INNER,
            source.plan(),
            Plans.appendAssignments(
                target.plan(), List.of(new Assignment(matchMarker, Literal.TRUE))),
            List.of(),
            joinCondition);
    Expression firstClause = Expressions.createNull(DataType.BIGINT);
    for (int index = clauses.size() - 1; index >= 0; index--) {
      firstClause =
          Expressions.createCase(
              clauses.get(index).condition(), Expressions.createBigint(index), firstClause);
    }
    PlanNode rows =
        Plans.createFilter(
            Plans.appendAssignments(join, List.of(new Assignment(clauseIndex, firstClause))),
            matchActions(Action.INSERT, Action.UPDATE, Action.DELETE));
    // The batch detects any other row that is changed twice.
    return hasAction(Action.DELETE) && !table.primaryKey().isEmpty()
        ? requireSingleMatch(rows)
        : rows;
  }

  private PlanNode requireSingleMatch(PlanNode rows) {
    List<Field> stored = ModificationBinder.listStoredColumns(table, target.plan());
    Variable matchCount = context.deriveVariable("match_count", DataType.BIGINT, List.of());
    PlanNode counted =
        new PlanNode.Window(
            rows,
            table.primaryKey().stream().map(index -> (Variable) stored.get(index).value()).toList(),
            List.of(),
            List.of(
                new WindowCall(
                    matchCount,
                    WindowCall.Function.COUNT,
                    List.of(matchMarker),
                    WindowCall.DEFAULT_FRAME)));
    return new PlanNode.Filter(
        counted,
        new Call(
            DataType.BOOLEAN,
            ScalarFunction.REQUIRE_SINGLE_ROW,
            List.of(matchCount, Literal.TRUE)));
  }

  private Expression selectValue(int columnIndex) {
    DataType type = table.columns().get(columnIndex).type();
    Expression value = Expressions.createNull(type);
    for (int index = 0; index < clauses.size(); index++) {
      List<Expression> values = clauses.get(index).values();
      if (!values.isEmpty()) {
        value =
            new Call(
                type,
                ScalarFunction.CASE,
                List.of(matchClause(index), values.get(columnIndex), value));
      }
    }
    return value;
  }

  /**
   * Returns the changes of the statement, and appends to {@code outputs} what they read besides the
   * new values.
   */
  private List<RowChange> appendChanges(List<Field> outputs) {
    List<Integer> valueIndexes = IntStream.range(0, outputs.size()).boxed().toList();
    // Without a primary key, an update deletes the row and inserts its replacement.
    boolean updatesByValue = table.primaryKey().isEmpty() && hasAction(Action.UPDATE);
    Expression isUpdatedByValue = updatesByValue ? matchActions(Action.UPDATE) : Literal.FALSE;
    List<RowChange> changes = new ArrayList<>();
    if (hasAction(Action.DELETE) || updatesByValue) {
      List<Field> stored = ModificationBinder.listStoredColumns(table, target.plan());
      table.listIdentityColumns().forEach(index -> outputs.add(stored.get(index)));
      changes.add(
          new RowChange(
              RowChange.Kind.DELETE,
              IntStream.range(valueIndexes.size(), outputs.size()).boxed().toList(),
              outputs.size()));
      outputs.add(
          new Field(
              "is_deleted", Expressions.createOr(matchActions(Action.DELETE), isUpdatedByValue)));
    }
    if (hasAction(Action.UPDATE) && !updatesByValue) {
      changes.add(new RowChange(RowChange.Kind.UPSERT, valueIndexes, outputs.size()));
      outputs.add(new Field("is_updated", matchActions(Action.UPDATE)));
    }
    if (hasAction(Action.INSERT) || updatesByValue) {
      changes.add(new RowChange(RowChange.Kind.INSERT, valueIndexes, outputs.size()));
      outputs.add(
          new Field(
              "is_inserted", Expressions.createOr(matchActions(Action.INSERT), isUpdatedByValue)));
    }
    return changes;
  }

  private boolean hasAction(Action action) {
    return clauses.stream().anyMatch(clause -> clause.action() == action);
  }

  private Expression matchActions(Action... actions) {
    return Expressions.createOr(
        IntStream.range(0, clauses.size())
            .filter(index -> List.of(actions).contains(clauses.get(index).action()))
            .mapToObj(this::matchClause)
            .toList());
  }

  private Expression matchClause(int index) {
    return Expressions.createComparison(
        ScalarFunction.EQUAL, clauseIndex, Expressions.createBigint(index));
  }
}
