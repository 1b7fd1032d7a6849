package dev.cohash.sql.binder;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.function.Operators;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.Operation;
import dev.cohash.sql.syntax.ParsedExpression.Predicate;
import dev.cohash.sql.syntax.ParsedExpression.PredicateKind;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.type.Types;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the keys of grouping sets match expressions as they are written. Keys are matched after
 * lowering, when {@code nullif(x, 0)} contains {@code x = 0}, and {@code current_date} is a
 * literal. So each use of a key's outermost operator carries a tag, which the planner folds.
 */
final class GroupingKeyTags {
  private static final Set<String> ARITHMETIC_SYMBOLS = Set.of("+", "-", "*", "/");
  private static final Set<TypeKind> DATE_TIME_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private final Map<Object, Integer> tagsByOperator = new HashMap<>();

  /** Includes the select items that a key may name. */
  private final Set<ParsedExpression> possibleKeys = new HashSet<>();

  GroupingKeyTags(ParsedQuery.Select select) {
    if (select.groupingSets().size() > 1) {
      Set<ParsedExpression> keys = new LinkedHashSet<>();
      select.groupingSets().forEach(keys::addAll);
      keys.forEach(this::addPossibleKey);
      boolean hasStar =
          select.items().stream()
              .anyMatch(item -> item.expression() instanceof ParsedExpression.Star);
      for (int index = 0; index < select.items().size(); index++) {
        ParsedQuery.SelectItem item = select.items().get(index);
        if (hasStar
            || keys.contains(new ParsedExpression.NumberLiteral(Integer.toString(index + 1)))
            || keys.contains(
                new ParsedExpression.ColumnReference(List.of(ColumnNames.getColumnName(item))))) {
          addPossibleKey(item.expression());
        }
      }
    }
  }

  /** Returns an expression with the value of {@code value}, which differs for each {@code tag}. */
  static Expression addTag(Expression value, int tag) {
    return Expressions.createCase(
        Expressions.createIsNotNull(Expressions.createBigint(tag)),
        value,
        Expressions.createNull(value.type()));
  }

  /** Keeps the conversion of an argument of any type to text from matching a cast that is a key. */
  static List<Expression> tagFormattedValues(String functionName, List<Expression> arguments) {
    return Set.of("concat", "concat_ws", "format").contains(functionName)
        ? arguments.stream()
            .map(value -> Expressions.getVariables(value).isEmpty() ? value : addTag(value, 0))
            .toList()
        : arguments;
  }

  /**
   * Keeps the conversion of {@code operand} from matching a cast that is a key, if PostgreSQL has
   * an operator {@code symbol} for its type and that of {@code other}, and so converts nothing.
   */
  static Expression tagCrossTypeOperand(String symbol, Expression operand, Expression other) {
    TypeKind kind = operand.type().kind();
    TypeKind otherKind = other.type().kind();
    boolean isComparison = Operators.findComparison(symbol).isPresent();
    boolean hasOperator =
        kind.isNumber()
            ? (isComparison || ARITHMETIC_SYMBOLS.contains(symbol))
                && (kind.isInteger()
                    ? otherKind.isInteger()
                    : kind == TypeKind.REAL && otherKind.isNumber())
            : isComparison
                ? DATE_TIME_KINDS.containsAll(List.of(kind, otherKind))
                : kind == TypeKind.DATE && !DATE_TIME_KINDS.contains(otherKind);
    return hasOperator && kind != otherKind && !Expressions.getVariables(operand).isEmpty()
        ? addTag(operand, 0)
        : operand;
  }

  /** {@code value} is the result of binding {@code parsed}. */
  Expression tagPossibleKey(ParsedExpression parsed, Expression value) {
    Integer tag = tagsByOperator.isEmpty() ? null : tagsByOperator.get(getOperator(parsed));
    // Other constants keep their form, since some arguments must be literals.
    return tag == null
            || (Expressions.getVariables(value).isEmpty() && !possibleKeys.contains(parsed))
        ? value
        : addTag(value, tag);
  }

  private void addPossibleKey(ParsedExpression key) {
    ParsedExpression expanded = PredicateExpansion.expandPredicate(key);
    Object operator = getOperator(expanded);
    if (operator != null) {
      possibleKeys.add(expanded);
      // Parameters have the positive tags.
      tagsByOperator.putIfAbsent(operator, -1 - tagsByOperator.size());
    }
  }

  /** Equal for the spellings that PostgreSQL gives one form. Null for casts and connectives. */
  private static @Nullable Object getOperator(ParsedExpression expression) {
    return switch (expression) {
      case Operation operation -> operation.symbol();
      case ParsedExpression.ArrayComparison comparison ->
          comparison.symbol() + (comparison.all() ? " all" : " any");
      case Predicate predicate ->
          switch (predicate.kind()) {
            case AND, OR -> null;
            case NOT ->
                switch (PredicateExpansion.findImpliedOperand(predicate)) {
                  case Operation match -> "!" + match.symbol();
                  case Predicate list when list.kind() == PredicateKind.IN -> "<> all";
                  case null, default -> null;
                };
            case IN -> "= any";
            default -> predicate.kind();
          };
      case ParsedExpression.FunctionCall call ->
          call.arguments().size() == 1 && Types.findType(call.name().name()).isPresent()
              ? null
              : List.of(call.name().name());
      case ParsedExpression.Case parsedCase ->
          parsedCase.conditions().getFirst() instanceof ParsedExpression.Implied
              ? "simple case"
              : "case";
      default -> null;
    };
  }
}
