package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BOOLEAN;
import static dev.cohash.common.type.DataType.DATE;
import static dev.cohash.common.type.DataType.DOUBLE;
import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.common.type.DataType.INTERVAL;
import static dev.cohash.common.type.DataType.NUMERIC;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.common.type.DataType.TIMESTAMP;
import static dev.cohash.common.type.DataType.TIMESTAMPTZ;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static dev.cohash.sql.type.Coercer.isUnknown;
import static dev.cohash.sql.type.Types.describeType;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Resolves operators. */
public final class Operators {
  private static final Map<String, ScalarFunction> COMPARISONS =
      Map.of(
          "=", ScalarFunction.EQUAL,
          "<>", ScalarFunction.NOT_EQUAL,
          "<", ScalarFunction.LESS,
          "<=", ScalarFunction.LESS_OR_EQUAL,
          ">", ScalarFunction.GREATER,
          ">=", ScalarFunction.GREATER_OR_EQUAL);
  private static final Map<String, ScalarFunction> ARITHMETIC =
      Map.of(
          "+", ScalarFunction.ADD,
          "-", ScalarFunction.SUBTRACT,
          "*", ScalarFunction.MULTIPLY,
          "/", ScalarFunction.DIVIDE,
          "%", ScalarFunction.MODULO);
  private static final Map<String, ScalarFunction> PATTERN_MATCHES =
      Map.of(
          "~~", ScalarFunction.LIKE,
          "~~*", ScalarFunction.ILIKE,
          "~", ScalarFunction.REGEXP_LIKE,
          "~*", ScalarFunction.REGEXP_LIKE,
          "similar to", ScalarFunction.SIMILAR_TO);
  private static final Set<String> UNSUPPORTED_SYMBOLS =
      Set.of("#", "@", "<<", ">>", "@>", "<@", "&&", "->", "->>");
  private static final Overloads OVERLOADS = createOverloads();

  private final FunctionContext context;
  private final Coercer coercer;

  public Operators(FunctionContext context) {
    this.context = context;
    this.coercer = context.coercer();
  }

  public static Optional<ScalarFunction> findComparison(String symbol) {
    return Optional.ofNullable(COMPARISONS.get(symbol));
  }

  /** Applies the operator {@code symbol}; SQLSTATE 42883 if it has no such operand types. */
  public Expression applyOperator(String symbol, List<Expression> operands) {
    if (UNSUPPORTED_SYMBOLS.contains(symbol)) {
      throw createUnsupportedError("operator " + symbol, "docs/functions.md lists the operators.");
    }
    if (ARITHMETIC.containsKey(symbol)
        && operands.stream().allMatch(Coercer::isUnknown)
        && (operands.size() == 2 || symbol.equals("-"))) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "operator is not unique: %s%s unknown"
              .formatted(operands.size() == 2 ? "unknown " : "", symbol),
          "Cast an operand to a type.");
    }
    return (operands.size() == 1 ? findPrefixCall(symbol, operands) : findCall(symbol, operands))
        .orElseThrow(() -> createUndefinedError(symbol, operands));
  }

  /** Returns {@code left} and {@code right} in types that the engine can compare. */
  public List<Expression> convertForComparison(String symbol, Expression left, Expression right) {
    List<Expression> operands = resolveUnknownOperands(left, right);
    DataType leftType = operands.getFirst().type();
    DataType rightType = operands.getLast().type();
    if (leftType.kind().isString() && rightType.kind().isString()) {
      return operands.stream()
          .map(operand -> removeComparedPadding(operand, leftType, rightType))
          .toList();
    }
    DataType type =
        CommonTypes.findOperandType(leftType, rightType)
            .or(() -> Coercer.findCommonType(leftType, rightType))
            .orElseThrow(() -> createUndefinedError(symbol, operands));
    return operands.stream()
        .map(
            operand ->
                type.kind().isInteger()
                        || (operand.type().kind() == type.kind() && type.kind() != TypeKind.ARRAY)
                    ? operand
                    : coercer.convertValue(
                        operand, type.kind() == TypeKind.NUMERIC ? NUMERIC : type))
        .toList();
  }

  /** Comparing char with varchar ignores trailing spaces; comparing it with text does not. */
  private Expression removeComparedPadding(Expression operand, DataType left, DataType right) {
    return operand.type().kind() == TypeKind.VARCHAR
            && (left.kind() == TypeKind.CHAR || right.kind() == TypeKind.CHAR)
        ? coercer.convertValue(operand, DataType.createChar(DataType.UNSPECIFIED))
        : operand;
  }

  private Optional<Expression> findPrefixCall(String symbol, List<Expression> operands) {
    Expression operand = operands.getFirst();
    TypeKind kind = operand.type().kind();
    if (symbol.equals("-") && (kind.isNumber() || kind == TypeKind.INTERVAL)) {
      return Optional.of(
          createCall(Types.removePrecision(operand.type()), ScalarFunction.NEGATE, operand));
    }
    return symbol.equals("+") && kind.isNumber()
        ? Optional.of(Expressions.createCast(operand, Types.removePrecision(operand.type())))
        : OVERLOADS.findCall(symbol, operands, context);
  }

  private Optional<Expression> findCall(String symbol, List<Expression> operands) {
    Expression left = operands.getFirst();
    Expression right = operands.get(1);
    ScalarFunction comparison = COMPARISONS.get(symbol);
    if (comparison != null) {
      return Optional.of(new Call(BOOLEAN, comparison, convertForComparison(symbol, left, right)));
    }
    ScalarFunction arithmetic = ARITHMETIC.get(symbol);
    if (arithmetic != null && isNumberPair(left, right)) {
      List<Expression> numbers = resolveUnknownOperands(left, right);
      return Optional.of(
          Expressions.createArithmetic(arithmetic, numbers.getFirst(), numbers.getLast()));
    }
    if (arithmetic != null && operands.stream().anyMatch(TimeArithmetic::isTime)) {
      return Optional.of(TimeArithmetic.applyOperator(symbol, operands, context));
    }
    if (symbol.startsWith("!~")) {
      return findPatternMatch(symbol.substring(1), operands).map(Expressions::createNot);
    }
    if (symbol.equals("||")) {
      return findConcatenation(left, right);
    }
    // An operand of unknown type is first assumed to have the type of the other.
    boolean sameTypeExists =
        (symbol.equals("-") && !(isUnknown(left) && isUnknown(right)))
            || (symbol.equals("+")
                && operands.stream().anyMatch(operand -> operand.type().equals(INTERVAL)));
    return findPatternMatch(symbol, operands)
        .or(
            () ->
                OVERLOADS.findCall(
                    symbol,
                    sameTypeExists ? resolveUnknownOperands(left, right) : operands,
                    context));
  }

  private Optional<Expression> findPatternMatch(String symbol, List<Expression> operands) {
    ScalarFunction function = PATTERN_MATCHES.get(symbol);
    if (function == null || !operands.stream().allMatch(item -> item.type().kind().isString())) {
      return Optional.empty();
    }
    List<Expression> arguments = new ArrayList<>(operands);
    arguments.replaceAll(coercer::resolveUnknown);
    if (arguments.getFirst().type().kind() == TypeKind.CHAR) {
      arguments.set(0, coercer.formatValue(arguments.getFirst()));
    }
    if (symbol.equals("~*")) {
      arguments.add(Constants.createText("i"));
    }
    return Optional.of(new Call(BOOLEAN, function, List.copyOf(arguments)));
  }

  private Optional<Expression> findConcatenation(Expression left, Expression right) {
    List<Expression> operands = List.of(left, right);
    if (operands.stream().anyMatch(operand -> operand.type().kind() == TypeKind.ARRAY)) {
      List<Expression> arrays =
          coercer.unifyTypes("||", operands.stream().map(Operators::wrapElement).toList());
      return Optional.of(
          new Call(
              Types.removePrecision(arrays.getFirst().type()),
              ScalarFunction.ARRAY_CONCAT,
              arrays));
    }
    if (operands.stream().noneMatch(operand -> operand.type().kind().isString())) {
      return Optional.empty();
    }
    return Optional.of(
        new Call(
            TEXT,
            ScalarFunction.CONCAT_STRICT,
            operands.stream().map(operand -> coercer.convertValue(operand, TEXT)).toList()));
  }

  private static Expression wrapElement(Expression operand) {
    return isUnknown(operand) || operand.type().kind() == TypeKind.ARRAY
        ? operand
        : createCall(DataType.createArray(operand.type()), ScalarFunction.ARRAY_CONSTRUCT, operand);
  }

  private static boolean isNumberPair(Expression left, Expression right) {
    return left.type().kind().isNumber()
        ? right.type().kind().isNumber() || isUnknown(right)
        : right.type().kind().isNumber() && isUnknown(left);
  }

  private List<Expression> resolveUnknownOperands(Expression left, Expression right) {
    return List.of(resolveUnknownOperand(left, right), resolveUnknownOperand(right, left));
  }

  private Expression resolveUnknownOperand(Expression operand, Expression other) {
    if (!isUnknown(operand)) {
      return operand;
    }
    return coercer.convertValue(
        operand,
        other.type().kind() == TypeKind.VARCHAR ? TEXT : Types.removeModifiers(other.type()));
  }

  private static SqlException createUndefinedError(String symbol, List<Expression> operands) {
    String first = describeType(operands.getFirst().type());
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION,
        "operator does not exist: "
            + (operands.size() == 1
                ? symbol + " " + first
                : first + " " + symbol + " " + describeType(operands.get(1).type())),
        "No operator matches the given name and argument types. You might need to add explicit"
            + " type casts.");
  }

  private static Overloads createOverloads() {
    Overloads table = new Overloads();
    for (String symbol : List.of("+", "-")) {
      ScalarFunction function = symbol.equals("+") ? ScalarFunction.ADD : ScalarFunction.SUBTRACT;
      table.addCall(symbol, DATE, function, DATE, INTEGER);
      table.addCall(symbol, TIMESTAMP, function, TIMESTAMP, INTERVAL);
      table.addZonedCall(symbol, TIMESTAMPTZ, function, TIMESTAMPTZ, INTERVAL);
      table.addCall(symbol, INTERVAL, function, INTERVAL, INTERVAL);
      table.addOverload(
          symbol,
          (operands, _) ->
              createCall(
                  TIMESTAMP,
                  function,
                  Expressions.createCast(operands.getFirst(), TIMESTAMP),
                  operands.getLast()),
          DATE,
          INTERVAL);
    }
    table.addCall("-", INTEGER, ScalarFunction.SUBTRACT, DATE, DATE);
    table.addCall("-", INTERVAL, ScalarFunction.SUBTRACT, TIMESTAMP, TIMESTAMP);
    table.addCall("-", INTERVAL, ScalarFunction.SUBTRACT, TIMESTAMPTZ, TIMESTAMPTZ);
    table.addCall("*", INTERVAL, ScalarFunction.MULTIPLY, INTERVAL, DOUBLE);
    table.addCall("/", INTERVAL, ScalarFunction.DIVIDE, INTERVAL, DOUBLE);
    addCommutedOverload(table, "+", INTEGER, DATE);
    addCommutedOverload(table, "*", DOUBLE, INTERVAL);
    for (DataType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
      addCommutedOverload(table, "+", INTERVAL, type);
    }
    for (DataType type : List.of(DataType.SMALLINT, INTEGER, DataType.BIGINT)) {
      table.addCall("&", type, ScalarFunction.BIT_AND, type, type);
      table.addCall("|", type, ScalarFunction.BIT_OR, type, type);
    }
    table.addCall("^", DOUBLE, ScalarFunction.POWER, DOUBLE, DOUBLE);
    table.addCall("^", NUMERIC, ScalarFunction.POWER, NUMERIC, NUMERIC);
    table.addCall("|/", DOUBLE, ScalarFunction.SQRT, DOUBLE);
    table.addCall("^@", BOOLEAN, ScalarFunction.STARTS_WITH, TEXT, TEXT);
    return table;
  }

  private static void addCommutedOverload(
      Overloads table, String symbol, DataType left, DataType right) {
    table.addOverload(
        symbol,
        (operands, context) -> new Operators(context).applyOperator(symbol, operands.reversed()),
        left,
        right);
  }
}
