package dev.cohash.engine.expression;

import com.google.common.math.LongMath;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.DateField;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.conditional.CaseNode;
import dev.cohash.engine.expression.conditional.SingleRowCheckNode;
import dev.cohash.engine.expression.conditional.TextCaseNode;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.number.AbsoluteNode;
import dev.cohash.engine.expression.number.AffineNode;
import dev.cohash.engine.expression.number.ArithmeticNode;
import dev.cohash.engine.expression.number.BitwiseNode;
import dev.cohash.engine.expression.number.ConstantDivisionNode;
import dev.cohash.engine.expression.number.DoubleExtremeNode;
import dev.cohash.engine.expression.number.ExtremeNode;
import dev.cohash.engine.expression.number.FloatingPointNode;
import dev.cohash.engine.expression.number.HistogramBinNode;
import dev.cohash.engine.expression.number.LongToDoubleNode;
import dev.cohash.engine.expression.number.PartitionIndexNode;
import dev.cohash.engine.expression.number.SplitDecimalNode;
import dev.cohash.engine.expression.predicate.ComparisonNode;
import dev.cohash.engine.expression.predicate.ConnectiveNode;
import dev.cohash.engine.expression.predicate.InListNode;
import dev.cohash.engine.expression.predicate.IsNullNode;
import dev.cohash.engine.expression.rewrite.CallRewriter;
import dev.cohash.engine.expression.scalar.HistogramBins;
import dev.cohash.engine.expression.scalar.LikePattern;
import dev.cohash.engine.expression.temporal.ClockFieldNode;
import dev.cohash.engine.expression.temporal.ClockTruncationNode;
import dev.cohash.engine.expression.temporal.DurationNode;
import dev.cohash.engine.expression.temporal.LocalTimeNode;
import dev.cohash.engine.expression.temporal.MonthShiftNode;
import dev.cohash.engine.expression.text.LetterCaseNode;
import dev.cohash.engine.expression.text.LikeNode;
import dev.cohash.engine.expression.text.SubstringNode;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the vector kernel for a call, by its function, types and constant arguments. */
final class KernelSelector {
  private final NodeFactory factory;
  private final Call call;
  private final List<Expression> arguments;
  private final DataType firstType;

  private KernelSelector(NodeFactory factory, Call call) {
    this.factory = factory;
    this.call = call;
    arguments = call.arguments();
    firstType = arguments.isEmpty() ? call.type() : arguments.getFirst().type();
  }

  /** Returns a node for {@code call}, or null if it can only be evaluated row by row. */
  static @Nullable Node createKernel(NodeFactory factory, Call call) {
    if (DurationNode.acceptsCall(call)) {
      return new DurationNode(factory, call);
    }
    return SplitDecimalNode.acceptsCall(call)
        ? new SplitDecimalNode(factory, call)
        : new KernelSelector(factory, call).createKernel();
  }

  private @Nullable Node createKernel() {
    return switch (call.function()) {
      case AND, OR ->
          new ConnectiveNode(
              factory.getCursor(),
              arguments.stream().map(factory::getNode).toList(),
              call.function() == ScalarFunction.OR ? 1 : 0);
      case CASE ->
          TextCaseNode.acceptsCall(call)
              ? new TextCaseNode(factory, call)
              : new CaseNode(factory, call);
      case REQUIRE_SINGLE_ROW -> new SingleRowCheckNode(factory, call);
      case PARTITION_INDEX, BUCKET_INDEX -> new PartitionIndexNode(factory, call);
      case IS_NULL -> new IsNullNode(factory.getNode(arguments.getFirst()));
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          new ComparisonNode(factory, call);
      case GREATEST, LEAST -> createExtreme();
      case IN -> hasOnlyVariableAt(0) ? new InListNode(factory, call) : null;
      case LIKE -> hasOnlyVariableAt(0) ? createLike() : null;
      case LOWER, UPPER -> new LetterCaseNode(factory, call);
      case CAST, SATURATED_DOUBLE ->
          hasOnlyVariableAt(0) && firstType.hasLongEncoding() ? createCast() : null;
      case BIT_AND, BIT_OR, SHIFT_LEFT, SHIFT_RIGHT, COUNT_COMMON_BITS ->
          new BitwiseNode(factory, call);
      case HISTOGRAM_BIN -> createHistogramBin();
      case EXTRACT -> DurationNode.extractsMicros(call) ? createEpoch() : createClockField();
      case DATE_TRUNC -> createClockTruncation();
      case SUBSTRING -> createSubstring(getConstant(1, null), getConstant(2, Long.MAX_VALUE));
      case LEFT -> createSubstring(1L, getConstant(1, null));
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, NEGATE, ABS, FLOOR, CEIL, ROUND, TRUNC ->
          call.type().kind().isFloatingPoint()
              ? new FloatingPointNode(factory, call)
              : createLongArithmetic();
      case SIGN, SQRT, CBRT, EXP, LN, LOG10, POWER ->
          call.type().kind().isFloatingPoint() ? new FloatingPointNode(factory, call) : null;
      default -> null;
    };
  }

  private boolean hasOnlyVariableAt(int index) {
    return CallRewriter.findOnlyVariableArgument(call) == index;
  }

  /** Returns the value of a literal argument, {@code absent} past the last one, otherwise null. */
  private @Nullable Object getConstant(int index, @Nullable Object absent) {
    if (index >= arguments.size()) {
      return absent;
    }
    return arguments.get(index) instanceof Literal literal ? literal.value() : null;
  }

  private @Nullable Long getEncodedConstant(int index) {
    DataType type = arguments.get(index).type();
    Object value = getConstant(index, null);
    return value != null && LongEncoding.canEncode(type, value)
        ? LongEncoding.encodeValue(type, value)
        : null;
  }

  private @Nullable Node createExtreme() {
    if (call.type().kind() == TypeKind.DOUBLE) {
      return new DoubleExtremeNode(factory, call);
    }
    return call.type().hasLongEncoding() ? new ExtremeNode(factory, call) : null;
  }

  private @Nullable Node createLike() {
    if (getConstant(1, null) instanceof String pattern
        && getConstant(2, LikePattern.DEFAULT_ESCAPE) instanceof String escape) {
      try {
        return new LikeNode(
            factory.getNode(arguments.getFirst()), new LikePattern(pattern, escape));
      } catch (SqlException _) {
        // Row-by-row evaluation reports the invalid pattern for the rows that reach it.
      }
    }
    return null;
  }

  private @Nullable Node createHistogramBin() {
    Object origin = getConstant(1, null);
    return origin != null && getConstant(2, null) instanceof Long bitCount
        ? new HistogramBinNode(factory, call, HistogramBins.createBins(firstType, origin, bitCount))
        : null;
  }

  private @Nullable Node createSubstring(@Nullable Object start, @Nullable Object length) {
    return start instanceof Long position
            && position >= 1
            && length instanceof Long count
            && count >= 0
        ? new SubstringNode(factory.getNode(arguments.getFirst()), position - 1, count)
        : null;
  }

  private @Nullable Node createEpoch() {
    return hasOnlyVariableAt(1) && arguments.get(1).type().kind() != TypeKind.DATE
        ? new AffineNode(factory, call, 1, 0)
        : null;
  }

  /** Returns whether the time zone at {@code index} is absent or UTC, so that no offset applies. */
  private boolean isUtc(int index) {
    return getConstant(index, ZoneOffset.UTC.getId()) instanceof String zoneId
        && ZoneId.of(zoneId).normalized().equals(ZoneOffset.UTC);
  }

  private @Nullable Node createClockTruncation() {
    DateField field =
        getConstant(0, null) instanceof String name ? DateField.findField(name) : null;
    long unitMicros =
        switch (field) {
          case HOUR -> 3_600_000_000L;
          case MINUTE -> 60_000_000;
          case SECOND -> 1_000_000;
          case null, default -> 0;
        };
    return unitMicros > 0
            && hasOnlyVariableAt(1)
            && arguments.get(1).type().kind() == call.type().kind()
            && isUtc(2)
        ? new ClockTruncationNode(factory, call, unitMicros)
        : null;
  }

  private @Nullable Node createClockField() {
    DateField field =
        getConstant(0, null) instanceof String name ? DateField.findField(name) : null;
    return (field == DateField.HOUR || field == DateField.MINUTE)
            && hasOnlyVariableAt(1)
            && arguments.get(1).type().kind() == TypeKind.TIMESTAMP
            && call.type().kind().isInteger()
        ? new ClockFieldNode(factory, call, field)
        : null;
  }

  private @Nullable Node createCast() {
    TypeKind source = firstType.kind();
    TypeKind target = call.type().kind();
    if (!(getConstant(1, ZoneOffset.UTC.getId()) instanceof String zoneId)) {
      return null;
    }
    if (source.isNumber() && target == TypeKind.DOUBLE) {
      return firstType.scale() > TypeLimits.MAX_LONG_DIGITS
          ? null
          : new LongToDoubleNode(factory, call, LongMath.pow(10, firstType.scale()));
    }
    if ((source.isNumber() && target.isNumber())
        || (source == TypeKind.BOOLEAN && target.isInteger())) {
      return call.type().hasLongEncoding() ? createRescaling(RoundingMode.HALF_UP) : null;
    }
    if (source == TypeKind.TIMESTAMPTZ && target == TypeKind.TIMESTAMP) {
      return new LocalTimeNode(factory, call, ZoneId.of(zoneId));
    }
    if (source == TypeKind.TIMESTAMP && target == TypeKind.DATE) {
      return new ConstantDivisionNode(factory, call, Interval.MICROS_PER_DAY, RoundingMode.FLOOR);
    }
    return source == TypeKind.DATE && target == TypeKind.TIMESTAMP
        ? new AffineNode(factory, call, Interval.MICROS_PER_DAY, 0)
        : null;
  }

  /** Converts the first argument to the scale of the call. */
  private @Nullable Node createRescaling(RoundingMode rounding) {
    int addedDigits = call.type().scale() - firstType.scale();
    if (Math.abs(addedDigits) > TypeLimits.MAX_LONG_DIGITS) {
      return null;
    }
    long factor = LongMath.pow(10, Math.abs(addedDigits));
    return addedDigits >= 0
        ? new AffineNode(factory, call, factor, 0)
        : new ConstantDivisionNode(factory, call, factor, rounding);
  }

  private @Nullable Node createLongArithmetic() {
    int scale = call.type().scale();
    if (!call.type().hasLongEncoding() || !firstType.hasLongEncoding()) {
      return null;
    }
    boolean isUnary = hasOnlyVariableAt(0);
    return switch (call.function()) {
      case NEGATE ->
          isUnary && scale == firstType.scale() ? new AffineNode(factory, call, -1, 0) : null;
      case ABS -> isUnary && scale == firstType.scale() ? new AbsoluteNode(factory, call) : null;
      case FLOOR, CEIL, ROUND, TRUNC ->
          isUnary && getConstant(1, 0L) instanceof Long digits && digits == scale
              ? createRescaling(getRoundingMode())
              : null;
      default ->
          arguments.get(1).type().hasLongEncoding()
              ? createBinaryArithmetic()
              : createTimestampShift();
    };
  }

  private RoundingMode getRoundingMode() {
    return switch (call.function()) {
      case FLOOR -> RoundingMode.FLOOR;
      case CEIL -> RoundingMode.CEILING;
      case ROUND -> RoundingMode.HALF_UP;
      default -> RoundingMode.DOWN;
    };
  }

  /** Adds whole months, or an interval that has one length at all times. */
  private @Nullable Node createTimestampShift() {
    if (hasOnlyVariableAt(0)
        && getConstant(1, null) instanceof Interval(int months, int days, long micros)
        && months > 0
        && months <= MonthShiftNode.MAX_MONTH_COUNT
        && days == 0
        && micros == 0
        && isUtc(2)) {
      return new MonthShiftNode(
          factory, call, call.function() == ScalarFunction.ADD ? months : -months);
    }
    if (!(hasOnlyVariableAt(0) && getConstant(1, null) instanceof Interval interval)
        || interval.months() != 0
        || (interval.days() != 0 && !isUtc(2))
        || interval.getComparisonMicros().bitLength() >= Long.SIZE - 1) {
      return null;
    }
    long micros = interval.getComparisonMicros().longValue();
    return new AffineNode(
        factory, call, 1, call.function() == ScalarFunction.ADD ? micros : -micros);
  }

  private @Nullable Node createBinaryArithmetic() {
    ScalarFunction function = call.function();
    int scale = call.type().scale();
    int rightScale = arguments.get(1).type().scale();
    boolean isExact =
        switch (function) {
          case MULTIPLY -> scale == firstType.scale() + rightScale;
          case DIVIDE -> call.type().kind().isInteger();
          default -> scale == firstType.scale() && scale == rightScale;
        };
    if (!isExact) {
      return null;
    }
    int variableIndex = CallRewriter.findOnlyVariableArgument(call);
    Long constant = variableIndex < 0 ? null : getEncodedConstant(1 - variableIndex);
    if (constant == null || constant == Long.MIN_VALUE) {
      return new ArithmeticNode(factory, call);
    }
    return switch (function) {
      case ADD -> new AffineNode(factory, call, 1, constant);
      case MULTIPLY -> new AffineNode(factory, call, constant, 0);
      case SUBTRACT ->
          variableIndex == 0
              ? new AffineNode(factory, call, 1, -constant)
              : new AffineNode(factory, call, -1, constant);
      default ->
          variableIndex == 0 && constant >= 2
              ? new ConstantDivisionNode(factory, call, constant, RoundingMode.DOWN)
              : new ArithmeticNode(factory, call);
    };
  }
}
