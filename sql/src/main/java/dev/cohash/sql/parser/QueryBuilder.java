package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.parser.Tokens.readNames;
import static dev.cohash.sql.syntax.Errors.createError;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.ParsedQuery.Body;
import dev.cohash.sql.syntax.ParsedQuery.Select;
import dev.cohash.sql.syntax.ParsedQuery.SelectItem;
import dev.cohash.sql.syntax.ParsedQuery.SetOperator;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.syntax.TableReference;
import dev.cohash.sql.syntax.TableReference.JoinKind;
import dev.cohash.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Builds queries and FROM items from the parse tree of one statement. */
final class QueryBuilder {
  private static final SelectItem ALL_COLUMNS =
      new SelectItem(new ParsedExpression.Star(List.of()), null);

  private final ExpressionBuilder expressions = new ExpressionBuilder(this);
  private final PrimaryBuilder primaries = new PrimaryBuilder(this, expressions);

  private SqlGrammar.@Nullable SelectContext intoSelect;

  /** Accepts the INTO clause of {@code select}, which the caller interprets. */
  void allowIntoClause(SqlGrammar.SelectContext select) {
    intoSelect = select;
  }

  ExpressionBuilder getExpressionBuilder() {
    return expressions;
  }

  /** Returns {@code SELECT columnNames FROM table}; all columns if there are no names. */
  static Select selectColumns(QualifiedName table, List<String> columnNames) {
    return Select.createSelect(
        columnNames.isEmpty()
            ? List.of(ALL_COLUMNS)
            : columnNames.stream()
                .map(
                    name ->
                        new SelectItem(new ParsedExpression.ColumnReference(List.of(name)), null))
                .toList(),
        List.of(new TableReference.Named(table)),
        null);
  }

  List<ParsedQuery.CommonTable> buildCommonTables(SqlGrammar.QueryContext query) {
    return query.commonTable().stream()
        .map(
            table ->
                new ParsedQuery.CommonTable(
                    readName(table.name()),
                    readNames(table.nameList()),
                    buildQuery(table.query()),
                    query.RECURSIVE() != null))
        .toList();
  }

  ParsedQuery buildQuery(SqlGrammar.QueryContext query) {
    if (query.modification() != null) {
      throw Errors.createUnsupportedError(
          Ascii.toUpperCase(query.modification().start.getText()) + " inside another statement");
    }
    List<ParsedQuery.CommonTable> commonTables = buildCommonTables(query);
    Body body = buildBody(query.queryBody());
    SqlGrammar.LimitContext limit = query.limit();
    ParsedExpression rowCount =
        limit == null ? null : expressions.buildOptional(limit.expression());
    ParsedQuery built =
        new ParsedQuery(
            commonTables,
            body,
            expressions.buildSortItems(query.orderBy()),
            rowCount == null && limit != null && limit.FETCH() != null
                ? new ParsedExpression.NumberLiteral("1")
                : rowCount,
            query.offset() == null
                ? null
                : expressions.buildExpression(query.offset().expression()));
    return body instanceof ParsedQuery.Nested(ParsedQuery inner)
        ? mergeClauses(built, inner)
        : built;
  }

  /**
   * As in PostgreSQL, the clauses around a query in parentheses belong to that query. If both have
   * the same clause, which PostgreSQL refuses, they apply to its result.
   */
  private static ParsedQuery mergeClauses(ParsedQuery outer, ParsedQuery inner) {
    if ((!outer.commonTables().isEmpty() && !inner.commonTables().isEmpty())
        || (!outer.orderBy().isEmpty() && !inner.orderBy().isEmpty())
        || (outer.limit() != null && inner.limit() != null)
        || (outer.offset() != null && inner.offset() != null)) {
      return outer;
    }
    return new ParsedQuery(
        outer.commonTables().isEmpty() ? inner.commonTables() : outer.commonTables(),
        inner.body(),
        outer.orderBy().isEmpty() ? inner.orderBy() : outer.orderBy(),
        outer.limit() == null ? inner.limit() : outer.limit(),
        outer.offset() == null ? inner.offset() : outer.offset());
  }

  List<TableReference> buildFromList(List<SqlGrammar.TableReferenceContext> references) {
    return references.stream().map(item -> buildJoins(item.tablePrimary(), item.join())).toList();
  }

  private Body buildBody(SqlGrammar.QueryBodyContext context) {
    return expressions.buildNested(
        () ->
            switch (context) {
              case SqlGrammar.SelectContext select -> buildSelect(select);
              case SqlGrammar.ValuesContext values ->
                  new ParsedQuery.Values(
                      values.expressionList().stream().map(expressions::buildList).toList());
              case SqlGrammar.WholeTableContext table ->
                  selectColumns(Tokens.readQualifiedName(table.qualifiedName()), List.of());
              case SqlGrammar.NestedQueryContext nested ->
                  new ParsedQuery.Nested(buildQuery(nested.query()));
              case SqlGrammar.SetOperationContext operation -> buildSetOperation(operation);
              default -> throw new IllegalArgumentException("unhandled " + context.getClass());
            });
  }

  /** Flattens a chain of equal UNIONs, so that its length does not count as nesting. */
  private Body buildSetOperation(SqlGrammar.SetOperationContext operation) {
    boolean all = operation.ALL() != null;
    List<SqlGrammar.QueryBodyContext> operands = new ArrayList<>(List.of(operation.queryBody(1)));
    SqlGrammar.QueryBodyContext left = operation.queryBody(0);
    while (operation.UNION() != null
        && left instanceof SqlGrammar.SetOperationContext link
        && link.UNION() != null
        && (link.ALL() != null) == all) {
      operands.add(link.queryBody(1));
      left = link.queryBody(0);
    }
    operands.add(left);
    return new ParsedQuery.SetOperation(
        SetOperator.valueOf(Ascii.toUpperCase(operation.operator.getText())),
        all,
        operands.reversed().stream().map(item -> ParsedQuery.fromBody(buildBody(item))).toList());
  }

  private Select buildSelect(SqlGrammar.SelectContext select) {
    if (select.INTO() != null && !select.equals(intoSelect)) {
      throw createError(SqlState.SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
    }
    Map<String, WindowDefinition> windows = new HashMap<>();
    for (SqlGrammar.NamedWindowContext window : select.namedWindow()) {
      String name = readName(window.name());
      if (windows.put(name, primaries.buildWindow(window.window())) != null) {
        throw createError(SqlState.WINDOWING_ERROR, "window \"%s\" is already defined", name);
      }
    }
    return new Select(
        select.DISTINCT() != null && select.distinctOn == null,
        expressions.buildList(select.distinctOn),
        select.selectItem().stream().map(this::buildSelectItem).toList(),
        buildFromList(select.tableReference()),
        expressions.buildOptional(select.where),
        select.GROUP() == null
            ? List.of()
            : multiplySets(select.groupingItem().stream().map(this::expandGroupingItem).toList()),
        expressions.buildOptional(select.having),
        windows);
  }

  private SelectItem buildSelectItem(SqlGrammar.SelectItemContext item) {
    if (item.expression() == null) {
      return ALL_COLUMNS;
    }
    ParserRuleContext alias = item.label() != null ? item.label() : item.name();
    return new SelectItem(
        expressions.buildExpression(item.expression()), alias == null ? null : readName(alias));
  }

  /** Returns the grouping sets that {@code item} stands for. */
  private List<List<ParsedExpression>> expandGroupingItem(SqlGrammar.GroupingItemContext item) {
    if (item.expression() != null) {
      return List.of(getGroupingUnit(expressions.buildExpression(item.expression())));
    }
    List<List<ParsedExpression>> sets = new ArrayList<>();
    if (item.SETS() != null) {
      for (SqlGrammar.GroupingItemContext member : item.groupingItem()) {
        sets.addAll(expandGroupingItem(member));
        Limits.GROUPING_SET_COUNT.checkCount(sets.size());
      }
      return List.copyOf(sets);
    }
    List<List<ParsedExpression>> units =
        expressions.buildList(item.expressionList()).stream()
            .map(QueryBuilder::getGroupingUnit)
            .toList();
    if (item.CUBE() != null) {
      return multiplySets(
          units.stream().map(unit -> List.of(unit, List.<ParsedExpression>of())).toList());
    }
    Limits.GROUPING_SET_COUNT.checkCount(units.size());
    for (int unitCount = units.size(); unitCount >= 0; unitCount--) {
      sets.add(concatenateSets(units.subList(0, unitCount)));
    }
    return List.copyOf(sets);
  }

  /** Returns the union of each way to choose one set from every factor. */
  private static List<List<ParsedExpression>> multiplySets(
      List<List<List<ParsedExpression>>> factors) {
    long setCount = 1;
    for (List<List<ParsedExpression>> factor : factors) {
      setCount *= factor.size();
      Limits.GROUPING_SET_COUNT.checkCount(setCount);
    }
    return Lists.cartesianProduct(factors).stream().map(QueryBuilder::concatenateSets).toList();
  }

  private static List<ParsedExpression> concatenateSets(List<List<ParsedExpression>> sets) {
    List<ParsedExpression> keys = sets.stream().flatMap(List::stream).toList();
    Limits.COLUMN_COUNT.checkCount(keys.size());
    return keys;
  }

  private static List<ParsedExpression> getGroupingUnit(ParsedExpression expression) {
    return expression instanceof ParsedExpression.Row row ? row.fields() : List.of(expression);
  }

  private TableReference buildJoins(
      SqlGrammar.TablePrimaryContext first, List<SqlGrammar.JoinContext> joins) {
    TableReference result = buildTablePrimary(first);
    for (SqlGrammar.JoinContext join : joins) {
      result =
          new TableReference.Join(
              join.joinKind() == null
                  ? JoinKind.INNER
                  : JoinKind.valueOf(Ascii.toUpperCase(join.joinKind().start.getText())),
              result,
              buildJoins(join.tablePrimary(), join.join()),
              expressions.buildOptional(join.expression()),
              readNames(join.nameList()),
              join.NATURAL() != null);
    }
    return result;
  }

  private TableReference buildTablePrimary(SqlGrammar.TablePrimaryContext table) {
    TableReference source;
    if (table.query() != null) {
      source = new TableReference.Derived(buildQuery(table.query()), table.LATERAL() != null);
    } else if (table.tableReference() != null) {
      source = buildFromList(List.of(table.tableReference())).getFirst();
    } else if (table.functionCall() != null) {
      source =
          new TableReference.Function(
              primaries.buildCall(table.functionCall()), table.ORDINALITY() != null);
    } else {
      source = new TableReference.Named(Tokens.readQualifiedName(table.qualifiedName()));
    }
    SqlGrammar.TableSampleContext sample = table.tableSample();
    if (sample != null) {
      if (!(source instanceof TableReference.Named(QualifiedName name))) {
        throw createError(SqlState.SYNTAX_ERROR, "syntax error at or near \"TABLESAMPLE\"");
      }
      source =
          new TableReference.Sampled(
              name,
              readName(sample.name()),
              expressions.buildExpression(sample.percent),
              expressions.buildOptional(sample.seed));
    }
    return table.alias == null
        ? source
        : new TableReference.Aliased(source, readName(table.alias), readNames(table.nameList()));
  }
}
