package dev.cohash.engine.expression;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BIGINT;
import static dev.cohash.common.type.DataType.BOOLEAN;
import static dev.cohash.common.type.DataType.DATE;
import static dev.cohash.common.type.DataType.DOUBLE;
import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.common.type.DataType.INTERVAL;
import static dev.cohash.common.type.DataType.NUMERIC;
import static dev.cohash.common.type.DataType.REAL;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.common.type.DataType.TIMESTAMP;
import static dev.cohash.common.type.DataType.TIMESTAMPTZ;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates well-typed expressions and values, with a bias toward boundaries. */
public final class RandomExpressions {
  private static final DataType WHOLE = DataType.createNumeric(DataType.UNSPECIFIED, 0);
  private static final DataType CENTS = DataType.createNumeric(DataType.UNSPECIFIED, 2);
  private static final DataType RATE = DataType.createNumeric(DataType.UNSPECIFIED, 4);
  private static final List<DataType> NUMBERS =
      List.of(INTEGER, BIGINT, WHOLE, CENTS, RATE, NUMERIC, REAL, DOUBLE);
  private static final List<DataType> TYPES =
      List.of(
          BOOLEAN,
          INTEGER,
          BIGINT,
          WHOLE,
          CENTS,
          RATE,
          NUMERIC,
          REAL,
          DOUBLE,
          TEXT,
          DATE,
          TIMESTAMP,
          TIMESTAMPTZ);
  private static final long FIRST_DAY = 19_780;

  /** Two columns of each type. */
  static final List<Variable> LAYOUT =
      IntStream.range(0, 2 * TYPES.size())
          .mapToObj(id -> new Variable(id, "column" + id, TYPES.get(id / 2)))
          .toList();

  private final Random random;

  public RandomExpressions(Random random) {
    this.random = random;
  }

  DataType chooseType() {
    return random.nextInt(4) == 0 ? BOOLEAN : choose(TYPES);
  }

  public Object createValue(DataType type, boolean allowsExtremes) {
    boolean isExtreme = allowsExtremes && random.nextInt(4) == 0;
    long small = random.nextInt(41) - 20L;
    long large =
        choose(List.of(Long.MAX_VALUE, Long.MIN_VALUE, random.nextLong() >> random.nextInt(40)));
    long day = isExtreme ? random.nextInt(200_000) - 100_000L : FIRST_DAY + small;
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INTEGER -> isExtreme ? large >> 32 : small;
      case BIGINT -> isExtreme ? large : small;
      case NUMERIC ->
          BigDecimal.valueOf(
                  isExtreme ? large : small * 25,
                  type.scale() < 0 ? random.nextInt(5) : type.scale())
              .multiply(BigDecimal.valueOf(isExtreme && random.nextInt(20) == 0 ? 1000 : 1));
      case REAL, DOUBLE ->
          isExtreme
              ? choose(
                  List.of(
                      Double.NaN,
                      Double.longBitsToDouble(-1L << 51),
                      -0.0,
                      Double.NEGATIVE_INFINITY,
                      (double) Float.MAX_VALUE))
              : small / 4.0;
      case TEXT ->
          choose(List.of("", "a", "ab", "Abc", "b%", "12", "-3", "é", "😀a", "\uFFFD", "%b_"));
      case DATE -> LongEncoding.decodeValue(type, day);
      case TIMESTAMP, TIMESTAMPTZ ->
          LongEncoding.decodeValue(
              type,
              day * Interval.MICROS_PER_DAY + random.nextLong(48) * 1_800_000_000 - small % 2);
      default ->
          random.nextInt(4) == 0
              ? new Interval(random.nextInt(14), 0, 0)
              : new Interval(random.nextInt(4) / 3, random.nextInt(3), small * 1_000_000_000);
    };
  }

  public Expression createExpression(DataType type, int depth) {
    if (depth <= 0 || random.nextInt(8) == 0) {
      return random.nextInt(3) == 0
          ? createLiteral(type)
          : LAYOUT.get(2 * TYPES.indexOf(type) + random.nextInt(2));
    }
    int next = depth - 1;
    return switch (random.nextInt(12)) {
      case 0 -> createFunction(type, "CASE", next, BOOLEAN, type, type);
      case 1 -> createFunction(type, "CASE", next, BOOLEAN, type, BOOLEAN, type, type);
      case 2 -> createFunction(type, "COALESCE GREATEST LEAST", next, type, type);
      default ->
          switch (type.kind()) {
            case BOOLEAN -> createCondition(next);
            case TEXT -> createText(next);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> createTemporal(type, next);
            default -> createNumber(type, next);
          };
    };
  }

  private Expression createCondition(int depth) {
    DataType type = choose(TYPES);
    DataType otherType = type.equals(CENTS) ? choose(List.of(CENTS, RATE, NUMERIC)) : type;
    Expression operand = createExpression(type, depth);
    return switch (random.nextInt(10)) {
      case 9 ->
          createCall(
              BOOLEAN,
              chooseFunction("EQUAL NOT_EQUAL LESS GREATER_OR_EQUAL"),
              createDuration(depth),
              random.nextBoolean() ? createDuration(depth) : createLiteral(INTERVAL));
      case 0, 1 -> createFunction(BOOLEAN, "AND OR", depth, BOOLEAN, BOOLEAN, BOOLEAN);
      case 2 -> createFunction(BOOLEAN, "NOT", depth, BOOLEAN);
      case 3 -> createCall(BOOLEAN, ScalarFunction.IS_NULL, operand);
      case 4 -> {
        List<Expression> arguments = new ArrayList<>(List.of(operand));
        for (int count = random.nextInt(9); count >= 0; count--) {
          arguments.add(createLiteral(otherType));
        }
        yield new Call(BOOLEAN, ScalarFunction.IN, arguments);
      }
      case 5 ->
          createCall(
              BOOLEAN,
              ScalarFunction.AND,
              createCall(
                  BOOLEAN,
                  chooseFunction("GREATER GREATER_OR_EQUAL"),
                  operand,
                  createLiteral(otherType)),
              createCall(
                  BOOLEAN, chooseFunction("GREATER EQUAL"), createLiteral(otherType), operand));
      case 6 -> createFunction(BOOLEAN, "LIKE ILIKE STARTS_WITH", depth, TEXT, TEXT);
      default ->
          createFunction(
              BOOLEAN,
              "EQUAL NOT_EQUAL LESS LESS_OR_EQUAL GREATER GREATER_OR_EQUAL IS_NOT_DISTINCT",
              depth,
              type,
              otherType);
    };
  }

  private Expression createDuration(int depth) {
    DataType type = choose(List.of(TIMESTAMP, TIMESTAMPTZ));
    return createFunction(INTERVAL, "SUBTRACT", depth, type, type);
  }

  private Expression createEpoch(int depth) {
    return createCall(
        DataType.createNumeric(DataType.UNSPECIFIED, 6),
        ScalarFunction.EXTRACT,
        chooseText("epoch"),
        random.nextBoolean() ? createDuration(depth) : createExpression(TIMESTAMP, depth));
  }

  private Expression createText(int depth) {
    return switch (random.nextInt(6)) {
      case 4 ->
          createCall(
              TEXT,
              chooseFunction("LEFT SUBSTRING"),
              createExpression(TEXT, depth),
              choosePosition());
      case 5 ->
          createCall(
              TEXT,
              ScalarFunction.SUBSTRING,
              createExpression(TEXT, depth),
              choosePosition(),
              choosePosition());
      case 0 -> createFunction(TEXT, "UPPER LOWER REVERSE", depth, TEXT);
      case 1 -> createFunction(TEXT, "CONCAT CONCAT_STRICT", depth, TEXT, TEXT);
      case 2 -> createFunction(TEXT, "CAST", depth, choose(List.of(INTEGER, CENTS, DATE, BOOLEAN)));
      default ->
          createCall(
              TEXT,
              ScalarFunction.TO_CHAR,
              createExpression(chooseTemporalType(), depth),
              chooseText("YYYY-MM DD:HH24"),
              chooseZone());
    };
  }

  private Expression createTemporal(DataType type, int depth) {
    Expression source = createExpression(chooseTemporalType(), depth);
    if (random.nextBoolean()) {
      return createCall(type, ScalarFunction.CAST, source, chooseZone());
    }
    if (type.equals(DATE)) {
      return createFunction(DATE, "ADD SUBTRACT", depth, DATE, INTEGER);
    }
    Expression operand = createExpression(type, depth);
    return random.nextBoolean()
        ? createCall(type, ScalarFunction.DATE_TRUNC, chooseUnit(), operand, chooseZone())
        : createCall(
            type, chooseFunction("ADD SUBTRACT"), operand, createLiteral(INTERVAL), chooseZone());
  }

  private Expression createNumber(DataType type, int depth) {
    boolean isNumeric = type.kind() == NUMERIC.kind();
    return switch (random.nextInt(9)) {
      case 8 -> createCall(type, ScalarFunction.CAST, createEpoch(depth));
      case 0, 1 ->
          createFunction(type, "CAST", depth, random.nextInt(9) == 0 ? TEXT : choose(NUMBERS));
      case 2 ->
          type.equals(NUMERIC) && random.nextInt(3) > 0
              ? createFunction(type, "DIVIDE", depth, choose(List.of(WHOLE, CENTS, RATE)), CENTS)
              : createFunction(type, "NEGATE ABS", depth, type);
      case 3 -> {
        if (type.kind().isFloatingPoint()) {
          yield createFunction(type, "SQRT LN ROUND SIGN EXP", depth, type);
        }
        if (!isNumeric) {
          yield createFunction(type, "REQUIRE_SINGLE_ROW", depth, BIGINT, type);
        }
        yield type.equals(WHOLE)
            ? createFunction(type, "FLOOR CEIL ROUND TRUNC", depth, choose(List.of(CENTS, NUMERIC)))
            : createCall(
                type,
                chooseFunction("ROUND TRUNC"),
                createExpression(RATE, depth),
                new Literal(INTEGER, (long) type.scale()));
      }
      case 4 ->
          createCall(
              type,
              ScalarFunction.EXTRACT,
              chooseUnit(),
              createExpression(chooseTemporalType(), depth),
              chooseZone());
      case 5 ->
          type.equals(RATE)
              ? createFunction(type, "MULTIPLY", depth, CENTS, CENTS)
              : createFunction(
                  type,
                  type.kind().isFloatingPoint() ? "DIVIDE" : "DIVIDE MODULO",
                  depth,
                  type,
                  type);
      default ->
          createFunction(
              type,
              "ADD SUBTRACT MULTIPLY",
              depth,
              type,
              isNumeric ? choose(List.of(type, WHOLE)) : type);
    };
  }

  private Expression createFunction(DataType type, String names, int depth, DataType... operands) {
    List<Expression> arguments = new ArrayList<>();
    for (DataType operandType : operands) {
      arguments.add(createExpression(operandType, random.nextInt(depth + 1)));
    }
    return new Call(type, chooseFunction(names), arguments);
  }

  private Literal createLiteral(DataType type) {
    return new Literal(
        type, random.nextInt(15) == 0 ? null : createValue(type, random.nextBoolean()));
  }

  private DataType chooseTemporalType() {
    return choose(List.of(DATE, TIMESTAMP, TIMESTAMPTZ));
  }

  private Literal choosePosition() {
    return new Literal(INTEGER, random.nextLong(-1, 5));
  }

  private Literal chooseUnit() {
    return chooseText("year quarter month week day hour minute second");
  }

  private Literal chooseZone() {
    return chooseText("UTC America/New_York +05:30");
  }

  private Literal chooseText(String words) {
    return new Literal(TEXT, choose(List.of(words.split(" "))));
  }

  private ScalarFunction chooseFunction(String names) {
    return ScalarFunction.valueOf(choose(List.of(names.split(" "))));
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
