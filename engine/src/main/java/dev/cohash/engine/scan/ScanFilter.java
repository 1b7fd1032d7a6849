package dev.cohash.engine.scan;

import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Literal;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The predicate of a scan, divided into the ranges that block bounds can decide and the rest.
 *
 * @param ranges at most one per column
 */
public record ScanFilter(PlanNode.Scan scan, List<ColumnRange> ranges, List<Expression> residuals) {
  /** Every numeric of this precision has a long encoding. */
  private static final int MAX_LONG_PRECISION = 18;

  private static final Map<ScalarFunction, ScalarFunction> MIRRORED_COMPARISONS =
      Map.of(
          ScalarFunction.EQUAL, ScalarFunction.EQUAL,
          ScalarFunction.LESS, ScalarFunction.GREATER,
          ScalarFunction.LESS_OR_EQUAL, ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.GREATER, ScalarFunction.LESS,
          ScalarFunction.GREATER_OR_EQUAL, ScalarFunction.LESS_OR_EQUAL);

  /** Returns the filter of {@code node}, if that is a scan below any number of filters. */
  public static Optional<ScanFilter> matchScan(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> Optional.of(new ScanFilter(scan, List.of(), List.of()));
      case PlanNode.Filter filter ->
          matchScan(filter.input()).map(input -> input.addPredicate(filter.predicate()));
      default -> Optional.empty();
    };
  }

  private ScanFilter addPredicate(Expression predicate) {
    Map<Integer, ColumnRange> rangesByOutput = new LinkedHashMap<>();
    ranges.forEach(range -> rangesByOutput.put(range.outputIndex(), range));
    List<Expression> allResiduals = new ArrayList<>(residuals);
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      matchRange(conjunct)
          .ifPresentOrElse(
              range ->
                  rangesByOutput.merge(range.outputIndex(), range, ColumnRange::intersectRange),
              () -> allResiduals.add(conjunct));
    }
    return new ScanFilter(scan, List.copyOf(rangesByOutput.values()), allResiduals);
  }

  private Optional<ColumnRange> matchRange(Expression conjunct) {
    if (!(conjunct instanceof Call call)) {
      return Optional.empty();
    }
    ScalarFunction mirrored = MIRRORED_COMPARISONS.get(call.function());
    if (mirrored == null) {
      return Optional.empty();
    }
    Expression left = call.arguments().getFirst();
    Expression right = call.arguments().getLast();
    return matchComparison(left, call.function(), right)
        .or(() -> matchComparison(right, mirrored, left));
  }

  private Optional<ColumnRange> matchComparison(
      Expression operand, ScalarFunction comparison, Expression constant) {
    if (!(Expressions.stripLosslessCasts(operand) instanceof Variable column
        && constant instanceof Literal literal)) {
      return Optional.empty();
    }
    int outputIndex = scan.outputs().indexOf(column);
    return encodeLiteral(literal, column.type())
        .map(value -> createRange(outputIndex, comparison, value));
  }

  /** Returns {@code literal} in the units of a column's long encoding; it may have a fraction. */
  private static Optional<BigDecimal> encodeLiteral(Literal literal, DataType columnType) {
    Object value = literal.value();
    boolean isNumeric = columnType.kind() == TypeKind.NUMERIC;
    boolean isWide =
        columnType.precision() == DataType.UNSPECIFIED
            || columnType.precision() > MAX_LONG_PRECISION;
    if (value == null || !columnType.hasLongEncoding() || (isNumeric && isWide)) {
      return Optional.empty();
    }
    if (!columnType.kind().isNumber()) {
      return literal.type().kind() == columnType.kind()
          ? Optional.of(BigDecimal.valueOf(LongEncoding.encodeValue(columnType, value)))
          : Optional.empty();
    }
    return switch (value) {
      case Long integer -> Optional.of(BigDecimal.valueOf(integer, -columnType.scale()));
      case BigDecimal numeric -> Optional.of(numeric.scaleByPowerOfTen(columnType.scale()));
      default -> Optional.empty();
    };
  }

  private static ColumnRange createRange(
      int outputIndex, ScalarFunction comparison, BigDecimal value) {
    BigInteger floor = value.setScale(0, RoundingMode.FLOOR).toBigInteger();
    BigInteger ceiling = value.setScale(0, RoundingMode.CEILING).toBigInteger();
    BigInteger min = BigInteger.valueOf(Long.MIN_VALUE);
    BigInteger max = BigInteger.valueOf(Long.MAX_VALUE);
    switch (comparison) {
      case LESS -> max = max.min(ceiling.subtract(BigInteger.ONE));
      case LESS_OR_EQUAL -> max = max.min(floor);
      case GREATER -> min = min.max(floor.add(BigInteger.ONE));
      case GREATER_OR_EQUAL -> min = min.max(ceiling);
      default -> {
        min = min.max(ceiling);
        max = max.min(floor);
      }
    }
    return min.compareTo(max) > 0
        ? new ColumnRange(outputIndex, Long.MAX_VALUE, Long.MIN_VALUE)
        : new ColumnRange(outputIndex, min.longValueExact(), max.longValueExact());
  }
}
