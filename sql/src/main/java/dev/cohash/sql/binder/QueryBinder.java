package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.SortItem;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.Types;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a query: its WITH clause, its body, and the ORDER BY, LIMIT and OFFSET of the whole. */
final class QueryBinder {
  private final StatementContext context;

  QueryBinder(StatementContext context) {
    this.context = context;
  }

  BoundQuery bindQuery(ParsedQuery query, Scope outer) {
    return bindQuery(query, outer, false);
  }

  /**
   * @param isSemiJoin whether {@code query} is that of EXISTS, whose FROM clause PostgreSQL also
   *     evaluates once, with the same random numbers for all outer rows
   */
  BoundQuery bindQuery(ParsedQuery query, Scope outer, boolean isSemiJoin) {
    if (outer.clause() == Clause.FUNCTION) {
      throw FunctionInliner.createBodyError();
    }
    context.countRelation();
    return context.bindNested(
        () -> {
          int randomCallCount = context.getRandomCallCount();
          Scope scope = bindCommonTables(query.commonTables(), outer);
          BoundQuery bound = applyLimit(bindBody(query, scope), query, scope);
          if (!isSemiJoin && context.getRandomCallCount() > randomCallCount) {
            RandomCalls.checkUncorrelated(bound.plan());
          }
          return bound;
        });
  }

  /**
   * Binds the rows of VALUES. {@code convertRow} receives each row and its index before the next is
   * bound, and so can decide the type of a parameter that they share. {@code convertColumn} then
   * gives the values of one column one type.
   */
  BoundQuery bindValues(
      ParsedQuery.Values values,
      Scope outer,
      BiFunction<Integer, List<Expression>, List<Expression>> convertRow,
      UnaryOperator<List<Expression>> convertColumn) {
    int columnCount = values.rows().getFirst().size();
    Limits.COLUMN_COUNT.checkCount(columnCount);
    if (values.rows().stream().anyMatch(row -> row.size() != columnCount)) {
      throw createError(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
    }
    ExpressionBinder binder =
        new ExpressionBinder(context, outer.enterQuery(Namespace.EMPTY, Clause.VALUES, null));
    List<List<Expression>> rows = new ArrayList<>();
    for (List<ParsedExpression> row : values.rows()) {
      rows.add(convertRow.apply(rows.size(), binder.bindExpressions(row)));
    }
    List<List<Expression>> columns = new ArrayList<>();
    List<Variable> outputs = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      List<Expression> column =
          new PaddingRestorer(context)
              .padListedValues(convertColumn.apply(selectElements(rows, index)));
      columns.add(column);
      outputs.add(context.deriveVariable("column" + (index + 1), column.getFirst().type(), column));
    }
    List<List<Expression>> typedRows =
        IntStream.range(0, rows.size()).mapToObj(index -> selectElements(columns, index)).toList();
    return new BoundQuery(concatenateRows(typedRows, outputs), Field.fromColumns(outputs));
  }

  /** Returns {@code rows} in order, with one Values node for each run of constant rows. */
  private PlanNode concatenateRows(List<List<Expression>> rows, List<Variable> outputs) {
    List<PlanNode> inputs = new ArrayList<>();
    List<List<@Nullable Object>> constantRows = new ArrayList<>();
    for (List<Expression> row : rows) {
      List<Literal> constants =
          row.stream().flatMap(value -> Constants.findConstant(value).stream()).toList();
      if (constants.size() == outputs.size()
          && outputs.stream().map(Variable::type).noneMatch(Types::isTrimmedChar)) {
        constantRows.add(constants.stream().<@Nullable Object>map(Literal::value).toList());
      } else {
        flushConstantRows(constantRows, outputs, inputs);
        context.countRelation();
        inputs.add(
            context.projectFields(
                FromBinder.SINGLE_ROW,
                row.stream().map(value -> new Field("value", value)).toList()));
      }
    }
    if (inputs.isEmpty()) {
      return Plans.createValues(outputs, constantRows);
    }
    flushConstantRows(constantRows, outputs, inputs);
    return new PlanNode.UnionAll(List.copyOf(inputs), outputs);
  }

  private void flushConstantRows(
      List<List<@Nullable Object>> rows, List<Variable> outputs, List<PlanNode> inputs) {
    if (!rows.isEmpty()) {
      inputs.add(
          Plans.createValues(
              outputs.stream().map(item -> context.createVariable("value", item.type())).toList(),
              rows));
      rows.clear();
    }
  }

  private static List<Expression> selectElements(List<List<Expression>> lists, int index) {
    return lists.stream().map(list -> list.get(index)).toList();
  }

  private BoundQuery bindBody(ParsedQuery query, Scope scope) {
    return switch (query.body()) {
      case ParsedQuery.Select select ->
          new SelectBinder(context, select, scope).bindSelect(query.orderBy());
      case ParsedQuery.Values values ->
          sortOutputs(
              bindValues(
                  values,
                  scope,
                  (_, row) -> row,
                  column -> context.getCoercer().unifyTypes("VALUES", column)),
              query.orderBy());
      case ParsedQuery.Nested nested ->
          sortOutputs(bindQuery(nested.query(), scope), query.orderBy());
      case ParsedQuery.SetOperation operation -> {
        SetOperationBuilder builder = new SetOperationBuilder(context, operation);
        List<BoundQuery> operands =
            builder.bindOperands(operation.operands(), operand -> bindQuery(operand, scope));
        yield sortOutputs(builder.buildQuery(operands), query.orderBy());
      }
    };
  }

  Scope bindCommonTables(List<ParsedQuery.CommonTable> tables, Scope outer) {
    Scope scope = outer;
    Limits.RELATION_COUNT.checkCount(tables.size());
    Set<String> names = new HashSet<>();
    for (ParsedQuery.CommonTable table : tables) {
      if (!names.add(table.name())) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"%s\" specified more than once",
            table.name());
      }
    }
    for (ParsedQuery.CommonTable table : tables) {
      if (table.recursive()) {
        scope =
            scope.addCommonTable(
                table.name(),
                () -> {
                  throw createUnsupportedError(
                      "this recursive or forward reference to \"" + table.name() + "\"",
                      "A WITH query can read earlier ones, and itself in the last operand of its UNION.");
                });
      }
    }
    for (ParsedQuery.CommonTable table : tables) {
      scope = scope.addCommonTable(table.name(), defineCommonTable(table, scope));
    }
    return scope;
  }

  private CommonTable defineCommonTable(ParsedQuery.CommonTable table, Scope scope) {
    Optional<CommonTable> recursive =
        context.bindEvaluatedOnce(() -> RecursiveTable.bindDefinition(context, table, scope));
    if (recursive.isPresent()) {
      return () -> context.bindEvaluatedOnce(recursive.get()::bindReference);
    }
    // Binding now reports the errors of a query that is never referenced.
    Queue<BoundQuery> unused = new ArrayDeque<>(List.of(bindCommonTable(table, scope)));
    return () -> unused.isEmpty() ? bindCommonTable(table, scope) : unused.remove();
  }

  private BoundQuery bindCommonTable(ParsedQuery.CommonTable table, Scope scope) {
    BoundQuery query = context.bindEvaluatedOnce(() -> bindQuery(table.query(), scope));
    return new BoundQuery(
        query.plan(),
        Field.renameFields(
            query.fields(), table.columnNames(), "WITH query \"" + table.name() + "\""));
  }

  private BoundQuery sortOutputs(BoundQuery query, List<SortItem> orderBy) {
    if (orderBy.isEmpty()) {
      return query;
    }
    List<SortExpression> order = new ArrayList<>();
    for (SortItem item : orderBy) {
      Optional<Expression> output =
          SelectBinder.findOutput(item.expression(), query.fields(), "ORDER BY");
      if (output.isEmpty()
          && item.expression() instanceof ParsedExpression.ColumnReference column) {
        Scope.createRoot(null)
            .enterQuery(new Namespace(List.of(), query.fields()), Clause.SELECT, null)
            .resolveColumn(column.names());
      }
      order.add(
          SortExpression.fromItem(
              item,
              output.orElseThrow(
                  () ->
                      createUnsupportedError(
                          "an expression in the ORDER BY of UNION, INTERSECT, EXCEPT or VALUES",
                          "Use a result column's name or position, or move the query to FROM."))));
    }
    Projection projection = new Projection(context, query.plan());
    List<SortKey> keys = projection.addSortKeys(order);
    return new BoundQuery(new PlanNode.Sort(projection.buildPlan(), keys), query.fields(), keys);
  }

  private BoundQuery applyLimit(BoundQuery input, ParsedQuery query, Scope scope) {
    Long count =
        bindRowCount(query.limit(), "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, scope);
    Long offset =
        bindRowCount(
            query.offset(), "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, scope);
    if (count == null && offset == null) {
      return input;
    }
    return new BoundQuery(
        new PlanNode.Limit(input.plan(), offset == null ? 0 : offset, count),
        input.fields(),
        input.order());
  }

  private @Nullable Long bindRowCount(
      @Nullable ParsedExpression parsed, String clause, SqlState negativeState, Scope scope) {
    if (parsed == null) {
      return null;
    }
    Expression expression =
        new ExpressionBinder(context, scope.enterQuery(Namespace.EMPTY, Clause.LIMIT, null))
            .bindExpression(parsed);
    Long count =
        (Long)
            Constants.requireConstant(
                context.getCoercer().convertArgument(expression, DataType.BIGINT, clause),
                "a " + clause);
    if (count != null && count < 0) {
      throw createError(negativeState, "%s must not be negative", clause);
    }
    return count;
  }
}
