package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.function.ArrayFunctions;
import dev.cohash.sql.function.Operators;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.ArrayComparison;
import dev.cohash.sql.syntax.ParsedExpression.Operation;
import dev.cohash.sql.syntax.ParsedExpression.Predicate;
import dev.cohash.sql.syntax.ParsedExpression.PredicateKind;
import dev.cohash.sql.syntax.ParsedExpression.Row;
import dev.cohash.sql.syntax.ParsedExpression.SubqueryComparison;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Binds operators, logical predicates, and comparisons with rows, lists, arrays and subqueries. */
final class PredicateBinder {
  private static final Map<String, String> NEGATED_SYMBOLS =
      Map.of("=", "<>", "<>", "=", "<", ">=", "<=", ">", ">", "<=", ">=", "<");

  private final StatementContext context;
  private final ExpressionBinder binder;
  private final Coercer coercer;
  private final Operators operators;

  PredicateBinder(StatementContext context, ExpressionBinder binder) {
    this.context = context;
    this.binder = binder;
    this.coercer = context.getCoercer();
    this.operators = binder.getOperators();
  }

  Expression bindOperation(Operation operation) {
    if (operation.operands().getFirst() instanceof Row left
        && NEGATED_SYMBOLS.containsKey(operation.symbol())) {
      return binder.bindExpression(
          compareRows(operation.symbol(), left, operation.operands().getLast()));
    }
    return applyOperator(operation.symbol(), binder.bindExpressions(operation.operands()));
  }

  private Expression applyOperator(String symbol, List<Expression> operands) {
    return operators.applyOperator(symbol, binder.tagOperands(symbol, operands));
  }

  Expression bindPredicate(Predicate predicate) {
    List<ParsedExpression> operands = predicate.operands();
    ParsedExpression first = operands.getFirst();
    String construct = predicate.kind().name().replace('_', ' ');
    return switch (predicate.kind()) {
      case AND -> Expressions.createAnd(bindConditions(operands, construct));
      case OR -> Expressions.createOr(bindConditions(operands, construct));
      case NOT -> Expressions.createNot(binder.bindCondition(first, construct));
      case IS_NULL -> Expressions.createAnd(bindNullTests(first));
      case IS_NOT_NULL ->
          Expressions.createAnd(bindNullTests(first).stream().map(Expressions::createNot).toList());
      case IS_TRUE ->
          Expressions.createCoalesce(binder.bindCondition(first, construct), Literal.FALSE);
      case IS_FALSE ->
          Expressions.createCoalesce(
              Expressions.createNot(binder.bindCondition(first, construct)), Literal.FALSE);
      case IS_UNKNOWN -> Expressions.createIsNull(binder.bindCondition(first, construct));
      case IS_NOT_DISTINCT -> bindNotDistinct(first, operands.getLast());
      case IN -> bindInList(first, operands.subList(1, operands.size()));
    };
  }

  Expression bindArrayComparison(ArrayComparison comparison) {
    Expression value = binder.bindExpression(comparison.value());
    Expression array = binder.bindExpression(comparison.array());
    if (Coercer.isUnknown(array)) {
      value = coercer.resolveUnknown(value);
      array =
          coercer.convertValue(
              array, ArrayFunctions.createArrayType(Types.removeModifiers(value.type())));
    } else if (array.type().kind() != TypeKind.ARRAY) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    String symbol = comparison.symbol();
    boolean membership = symbol.equals(comparison.all() ? "<>" : "=");
    Optional<List<Expression>> elements = findElements(array);
    if (elements.isPresent() && !(membership && !elements.get().isEmpty())) {
      return compareEach(value, symbol, comparison.all(), elements.get());
    }
    if (!membership) {
      throw createUnsupportedError(
          "%s %s over an array column".formatted(symbol, comparison.all() ? "ALL" : "ANY"),
          "Use = ANY or <> ALL, or compare with the rows of unnest(array).");
    }
    Expression found =
        elements.isPresent()
            ? createInList(value, elements.get(), true)
            : searchArray(value, array);
    return comparison.all() ? Expressions.createNot(found) : found;
  }

  Expression bindSubqueryComparison(SubqueryComparison comparison, BoundQuery query) {
    List<Expression> values = binder.bindExpressions(getRowFields(comparison.value()));
    if (values.size() != query.fields().size()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "subquery has too %s columns",
          values.size() < query.fields().size() ? "many" : "few");
    }
    String symbol =
        comparison.all()
            ? NEGATED_SYMBOLS.getOrDefault(comparison.symbol(), "")
            : comparison.symbol();
    ScalarFunction function =
        Operators.findComparison(symbol)
            .filter(found -> found == ScalarFunction.EQUAL || values.size() == 1)
            .orElseThrow(
                () ->
                    createUnsupportedError(
                        "this use of %s with ANY or ALL".formatted(comparison.symbol()),
                        "Use EXISTS."));
    List<Expression> operands = new ArrayList<>();
    List<Field> outputs = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      Field field = query.fields().get(index);
      List<Expression> pair =
          operators.convertForComparison(
              comparison.symbol(), values.get(index), coercer.resolveUnknown(field.value()));
      operands.add(pair.getFirst());
      outputs.add(field.replaceValue(pair.getLast()));
    }
    Expression any =
        new Subquery.Any(
            List.copyOf(operands), function, context.projectFields(query.plan(), outputs));
    return comparison.all() ? Expressions.createNot(any) : any;
  }

  private List<Expression> bindConditions(List<ParsedExpression> operands, String construct) {
    return operands.stream().map(operand -> binder.bindCondition(operand, construct)).toList();
  }

  /** Tests each field of a row. The test does not decide the type of a parameter. */
  private List<Expression> bindNullTests(ParsedExpression operand) {
    return binder.bindExpressions(getRowFields(operand)).stream()
        .<Expression>map(
            value ->
                Coercer.isUnknown(value)
                    ? new Literal(DataType.BOOLEAN, !(value instanceof Literal(_, String _)))
                    : Expressions.createIsNull(value))
        .toList();
  }

  private Expression bindNotDistinct(ParsedExpression left, ParsedExpression right) {
    List<Expression> leftValues = binder.bindExpressions(getRowFields(left));
    List<Expression> rightValues = binder.bindExpressions(getRowFields(right));
    checkRowSizes(leftValues.size(), rightValues.size());
    return Expressions.createAnd(
        IntStream.range(0, leftValues.size())
            .mapToObj(
                index ->
                    binder.tagOperands("=", List.of(leftValues.get(index), rightValues.get(index))))
            .map(
                pair ->
                    new Call(
                        DataType.BOOLEAN,
                        ScalarFunction.IS_NOT_DISTINCT,
                        operators.convertForComparison("=", pair.getFirst(), pair.getLast())))
            .toList());
  }

  private Expression bindInList(ParsedExpression value, List<ParsedExpression> candidates) {
    if (value instanceof Row row) {
      return Expressions.createOr(
          candidates.stream()
              .map(candidate -> binder.bindExpression(compareRows("=", row, candidate)))
              .toList());
    }
    Map<Boolean, List<Expression>> byConstancy =
        ImmutableMap.of(false, new ArrayList<>(), true, new ArrayList<>());
    for (ParsedExpression candidate : candidates) {
      Expression item = binder.bindExpression(candidate);
      requireNonNull(byConstancy.get(binder.isListConstant(candidate, item))).add(item);
    }
    List<Expression> tests = new ArrayList<>();
    byConstancy.forEach(
        (areConstants, items) -> {
          if (!items.isEmpty()) {
            // A second binding gives a subquery in the value a plan of its own.
            tests.add(createInList(binder.bindExpression(value), items, !areConstants));
          }
        });
    return Expressions.createOr(tests);
  }

  /**
   * PostgreSQL converts a list of constants to their common type with the value. It compares
   * columns and array elements by operator, which differs for real with another number and for char
   * with text.
   */
  private Expression createInList(
      Expression value, List<Expression> candidates, boolean byOperator) {
    if (candidates.size() == 1) {
      return applyOperator("=", List.of(value, candidates.getFirst()));
    }
    List<Expression> operands = new ArrayList<>(List.of(value));
    operands.addAll(candidates);
    if (byOperator && operands.stream().anyMatch(item -> item.type().kind() == TypeKind.CHAR)) {
      return binder.checkLowered(compareEach(value, "=", false, candidates));
    }
    for (Expression candidate : candidates) {
      if (!Coercer.isUnknown(value) && !Coercer.isUnknown(candidate)) {
        // Reports a type mismatch as a missing operator, as PostgreSQL does.
        operators.convertForComparison("=", value, candidate);
      }
    }
    if (byOperator) {
      operands.replaceAll(
          item ->
              item.type().equals(DataType.REAL)
                  ? Expressions.createCast(item, DataType.DOUBLE)
                  : item);
    }
    List<Expression> unified = new ArrayList<>(coercer.unifyTypes("IN", operands));
    DataType type = unified.getFirst().type();
    if (!Coercer.isUnknown(value)
        && (value.type().kind() == type.kind()
            || type.kind().isInteger()
            || type.kind().isText())) {
      unified.set(0, value);
    } else if (!Coercer.isUnknown(value) && type.equals(DataType.REAL)) {
      // Only the items are rounded to real. Another number is compared with them as a double.
      unified.set(0, value);
      unified.replaceAll(item -> Expressions.createCast(item, DataType.DOUBLE));
    }
    return new Call(DataType.BOOLEAN, ScalarFunction.IN, List.copyOf(unified));
  }

  private Expression compareEach(
      Expression value, String symbol, boolean all, List<Expression> elements) {

    List<Expression> comparisons =
        elements.stream()
            .map(
                element ->
                    coercer.convertArgument(
                        applyOperator(symbol, List.of(value, element)),
                        DataType.BOOLEAN,
                        "ANY/ALL"))
            .toList();
    return all ? Expressions.createAnd(comparisons) : Expressions.createOr(comparisons);
  }

  private Expression searchArray(Expression value, Expression array) {
    DataType elementType = Types.getElementType(array.type());
    List<Expression> pair =
        operators.convertForComparison("=", value, Expressions.createNull(elementType));
    return createCall(
        DataType.BOOLEAN,
        ScalarFunction.EQUAL_ANY,
        pair.getFirst(),
        pair.getLast().type().kind() == elementType.kind()
            ? array
            : coercer.convertValue(array, DataType.createArray(pair.getLast().type())));
  }

  /** Returns the elements of a constructor or constant array. A NULL array acts as one NULL. */
  private static Optional<List<Expression>> findElements(Expression array) {
    if (array instanceof Call call && call.function() == ScalarFunction.ARRAY_CONSTRUCT) {
      return Optional.of(call.arguments());
    }
    DataType elementType = Types.getElementType(array.type());
    return Constants.findConstant(array)
        .map(
            literal ->
                literal.value() instanceof List<?> values
                    ? values.stream()
                        .<Expression>map(item -> Constants.createLiteral(elementType, item))
                        .toList()
                    : List.of(Expressions.createNull(elementType)));
  }

  /** Expands a comparison of rows into comparisons of their fields. */
  private static ParsedExpression compareRows(String symbol, Row left, ParsedExpression right) {
    if (!(right instanceof Row(List<ParsedExpression> rightFields))) {
      throw createUnsupportedError(
          "comparing a row with anything but a row", "Compare the columns, or use IN.");
    }
    checkRowSizes(left.fields().size(), rightFields.size());
    BiFunction<String, Integer, ParsedExpression> compareField =
        (operator, index) ->
            new Operation(operator, List.of(left.fields().get(index), rightFields.get(index)));
    if (symbol.equals("=") || symbol.equals("<>")) {
      return new Predicate(
          symbol.equals("=") ? PredicateKind.AND : PredicateKind.OR,
          IntStream.range(0, rightFields.size())
              .mapToObj(index -> compareField.apply(symbol, index))
              .toList());
    }
    // PostgreSQL does not expand an ordering, so its comparisons match no grouping key.
    BiFunction<String, Integer, ParsedExpression> compareImplied =
        compareField.andThen(ParsedExpression.Implied::new);
    ParsedExpression result = compareImplied.apply(symbol, rightFields.size() - 1);
    for (int index = rightFields.size() - 2; index >= 0; index--) {
      ParsedExpression tie =
          new Predicate(PredicateKind.AND, List.of(compareImplied.apply("=", index), result));
      result =
          new Predicate(
              PredicateKind.OR, List.of(compareImplied.apply(symbol.substring(0, 1), index), tie));
    }
    return result;
  }

  private static List<ParsedExpression> getRowFields(ParsedExpression expression) {
    return expression instanceof Row row ? row.fields() : List.of(expression);
  }

  private static void checkRowSizes(int leftSize, int rightSize) {
    if (leftSize != rightSize) {
      throw createError(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
  }
}
