package dev.cohash.sql.binder;

import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.Operation;
import dev.cohash.sql.syntax.ParsedExpression.Predicate;
import dev.cohash.sql.syntax.ParsedExpression.PredicateKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites NOT BETWEEN and IN lists to the comparisons that PostgreSQL parses them to, since those
 * can match the keys of grouping sets.
 */
final class PredicateExpansion {
  private PredicateExpansion() {}

  static ParsedExpression expandPredicate(ParsedExpression expression) {
    ParsedExpression positive = findImpliedOperand(expression);
    if (!((positive == null ? expression : positive) instanceof Predicate predicate)) {
      return expression;
    }
    return switch (predicate.kind()) {
      case AND, OR -> positive == null ? expression : negateBetween(predicate);
      case IN ->
          predicate.operands().size() > 2
                  && predicate.operands().stream()
                      .skip(1)
                      .noneMatch(PredicateExpansion::readsColumn)
              ? expression
              : expandList(predicate.operands(), positive != null);
      default -> expression;
    };
  }

  /** Returns the positive form of a predicate such as NOT LIKE, or null for any other. */
  static @Nullable ParsedExpression findImpliedOperand(ParsedExpression expression) {
    return expression instanceof Predicate predicate
            && predicate.kind() == PredicateKind.NOT
            && predicate.operands().getFirst() instanceof ParsedExpression.Implied implied
        ? implied.expression()
        : null;
  }

  private static ParsedExpression negateBetween(ParsedExpression expression) {
    if (expression instanceof Operation comparison) {
      return new Operation(comparison.symbol().equals(">=") ? "<" : ">", comparison.operands());
    }
    Predicate predicate = (Predicate) expression;
    return new Predicate(
        predicate.kind() == PredicateKind.AND ? PredicateKind.OR : PredicateKind.AND,
        predicate.operands().stream().map(PredicateExpansion::negateBetween).toList());
  }

  /** Two or more constants remain a list, with one type. Each other item is compared by itself. */
  private static ParsedExpression expandList(List<ParsedExpression> operands, boolean isNegated) {
    ParsedExpression value = operands.getFirst();
    List<ParsedExpression> items = new ArrayList<>(operands.subList(1, operands.size()));
    List<ParsedExpression> constants = items.stream().filter(item -> !readsColumn(item)).toList();
    List<ParsedExpression> terms = new ArrayList<>();
    if (constants.size() > 1) {
      items.removeIf(item -> !readsColumn(item));
      ParsedExpression list =
          new Predicate(
              PredicateKind.IN, Stream.concat(Stream.of(value), constants.stream()).toList());
      terms.add(
          isNegated
              ? new Predicate(PredicateKind.NOT, List.of(new ParsedExpression.Implied(list)))
              : list);
    }
    items.forEach(item -> terms.add(new Operation(isNegated ? "<>" : "=", List.of(value, item))));
    return terms.size() == 1
        ? terms.getFirst()
        : new Predicate(isNegated ? PredicateKind.AND : PredicateKind.OR, terms);
  }

  /** False also for CASE and subqueries, which the binder separates from the constants. */
  private static boolean readsColumn(ParsedExpression item) {
    return switch (item) {
      case ParsedExpression.ColumnReference _ -> true;
      case ParsedExpression.Cast cast -> readsColumn(cast.operand());
      case Operation operation ->
          operation.operands().stream().anyMatch(PredicateExpansion::readsColumn);
      case ParsedExpression.FunctionCall call ->
          call.arguments().stream().anyMatch(PredicateExpansion::readsColumn);
      default -> false;
    };
  }
}
