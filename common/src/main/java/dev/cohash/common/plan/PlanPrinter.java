package dev.cohash.common.plan;

import static dev.cohash.common.plan.ExpressionPrinter.formatExpression;
import static dev.cohash.common.plan.ExpressionPrinter.formatExpressions;
import static java.util.stream.Collectors.joining;

import dev.cohash.common.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Formats a plan as an indented tree with one line per node. */
public final class PlanPrinter {
  private PlanPrinter() {}

  public static List<String> formatPlan(PlanNode root, Catalog catalog) {
    List<String> lines = new ArrayList<>();
    appendLines(root, catalog, "", lines);
    return lines;
  }

  private static void appendLines(
      PlanNode node, Catalog catalog, String indent, List<String> lines) {
    lines.add(indent + formatNode(node, catalog).strip());
    node.getInputs().forEach(input -> appendLines(input, catalog, indent + "  ", lines));
  }

  /** Returns the line of {@code node}, without its inputs. */
  public static String formatNode(PlanNode node, Catalog catalog) {
    return formatNode(node, tableId -> catalog.getTable(tableId).name().toString());
  }

  /** As above; {@code tableNames} returns the name of a table, given its id. */
  public static String formatNode(PlanNode node, IntFunction<String> tableNames) {
    return switch (node) {
      case PlanNode.Scan scan ->
          "Scan %s (%s)"
              .formatted(tableNames.apply(scan.tableId()), formatExpressions(scan.outputs()));
      case PlanNode.Values values ->
          "Values (%s) rows=%d"
              .formatted(formatExpressions(values.outputs()), values.rows().rowCount());
      case PlanNode.Filter filter -> "Filter " + formatExpression(filter.predicate());
      case PlanNode.Project project ->
          "Project " + formatList(project.assignments(), PlanPrinter::formatAssignment);
      case PlanNode.Join join -> formatJoin(join);
      case PlanNode.Aggregate aggregate ->
          "Aggregate"
              + formatClause("", formatList(aggregate.calls(), PlanPrinter::formatAggregateCall))
              + formatClause("GROUP BY ", formatExpressions(aggregate.keys()));
      case PlanNode.Expand expand ->
          "Expand " + formatList(expand.projections(), row -> "(" + formatExpressions(row) + ")");
      case PlanNode.Window window ->
          "Window "
              + formatList(
                  window.calls(),
                  call -> formatFunction(call.output(), call.function(), "", call.arguments()))
              + formatClause("PARTITION BY ", formatExpressions(window.partitionBy()))
              + formatClause("ORDER BY ", formatList(window.orderBy(), PlanPrinter::formatSortKey))
              + formatClause(
                  "TIES BY ", formatList(window.tieBreakers(), PlanPrinter::formatSortKey));
      case PlanNode.Sort sort -> "Sort " + formatList(sort.keys(), PlanPrinter::formatSortKey);
      case PlanNode.Limit limit ->
          "Limit "
              + (limit.count() == null ? "ALL" : limit.count())
              + (limit.offset() == 0 ? "" : " OFFSET " + limit.offset());
      case PlanNode.Input input ->
          "Input %d (%s)".formatted(input.inputIndex(), formatExpressions(input.outputs()));
      case PlanNode.UnionAll _,
          PlanNode.Gather _,
          PlanNode.Broadcast _,
          PlanNode.ForEachPartition _,
          PlanNode.ForEachBucket _ ->
          node.getClass().getSimpleName();
    };
  }

  private static String formatJoin(PlanNode.Join join) {
    String keys =
        formatList(
            join.keys(),
            key ->
                key.left().name()
                    + (key.nullsEqual() ? " IS NOT DISTINCT FROM " : " = ")
                    + key.right().name());
    return "Join "
        + join.type()
        + formatClause("ON ", keys)
        + (join.condition().equals(Literal.TRUE)
            ? ""
            : " WHERE " + formatExpression(join.condition()));
  }

  private static String formatAssignment(Assignment assignment) {
    return assignment.output().equals(assignment.expression())
        ? assignment.output().name()
        : assignment.output().name() + " := " + formatExpression(assignment.expression());
  }

  private static String formatAggregateCall(AggregateCall call) {
    return formatFunction(
            call.output(), call.function(), call.distinct() ? "DISTINCT " : "", call.arguments())
        + (call.filter() == null ? "" : " FILTER (" + formatExpression(call.filter()) + ")");
  }

  private static String formatFunction(
      Variable output, Enum<?> function, String modifier, List<Expression> arguments) {
    return "%s := %s(%s%s)"
        .formatted(
            output.name(),
            ExpressionPrinter.getFunctionName(function),
            modifier,
            formatExpressions(arguments));
  }

  private static String formatSortKey(SortKey key) {
    return key.variable().name()
        + (key.descending() ? " DESC" : "")
        + (key.nullsFirst() == key.descending()
            ? ""
            : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  private static String formatClause(String keyword, String content) {
    return content.isEmpty() ? "" : " " + keyword + content;
  }

  private static <T> String formatList(List<T> items, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(joining(", "));
  }
}
