package dev.cohash.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query with the clauses that apply to the whole of its body. */
public record ParsedQuery(
    List<CommonTable> commonTables,
    Body body,
    List<SortItem> orderBy,
    @Nullable ParsedExpression limit,
    @Nullable ParsedExpression offset) {

  public static ParsedQuery fromBody(Body body) {
    return body instanceof Nested(ParsedQuery query)
        ? query
        : new ParsedQuery(List.of(), body, List.of(), null, null);
  }

  /** Returns whether the query has no clause outside its body. */
  public boolean hasOnlyBody() {
    return commonTables.isEmpty() && orderBy.isEmpty() && limit == null && offset == null;
  }

  /** Returns a query with the same columns and no rows. */
  public ParsedQuery removeRows() {
    return new ParsedQuery(
        commonTables, body, orderBy, new ParsedExpression.NumberLiteral("0"), null);
  }

  /** One item of a WITH clause. */
  public record CommonTable(
      String name, List<String> columnNames, ParsedQuery query, boolean recursive) {}

  public sealed interface Body {}

  /**
   * A SELECT.
   *
   * @param groupingSets the sets that GROUP BY expands to; none without that clause
   */
  public record Select(
      boolean distinct,
      List<ParsedExpression> distinctOn,
      List<SelectItem> items,
      List<TableReference> from,
      @Nullable ParsedExpression where,
      List<List<ParsedExpression>> groupingSets,
      @Nullable ParsedExpression having,
      Map<String, WindowDefinition> windows)
      implements Body {

    /** Returns {@code SELECT items FROM from WHERE where}. */
    public static Select createSelect(
        List<SelectItem> items, List<TableReference> from, @Nullable ParsedExpression where) {
      return new Select(false, List.of(), items, from, where, List.of(), null, Map.of());
    }
  }

  public record SelectItem(ParsedExpression expression, @Nullable String alias) {}

  public record Values(List<List<ParsedExpression>> rows) implements Body {}

  /** Only a UNION has more than two operands. */
  public record SetOperation(SetOperator operator, boolean all, List<ParsedQuery> operands)
      implements Body {}

  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** A query in parentheses. */
  public record Nested(ParsedQuery query) implements Body {}
}
