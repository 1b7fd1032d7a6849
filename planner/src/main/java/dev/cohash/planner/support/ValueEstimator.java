package dev.cohash.planner.support;

import com.google.common.collect.Range;
import dev.cohash.common.analysis.ColumnReference;
import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;

/** Estimates the values of one relation, as if each column were uniform in its manifest range. */
record ValueEstimator(PlanProperties properties, PlannerContext context) {
  private static final double EQUALITY_SELECTIVITY = 0.05;
  private static final double DEFAULT_SELECTIVITY = 1.0 / 3;

  /** The part of a variable's range that comparisons select, as fractions of that range. */
  private record Selection(Variable variable, double start, double end) {
    Selection intersectWith(Selection other) {
      return new Selection(variable, Math.max(start, other.start), Math.min(end, other.end));
    }
  }

  /** Returns the fraction of rows that satisfy {@code predicate}. */
  double estimateSelectivity(Expression predicate) {
    Map<Variable, Selection> selections = new HashMap<>();
    double selectivity = 1;
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      Optional<Selection> selection =
          ConstantComparison.matchPredicate(conjunct).flatMap(this::findSelection);
      if (selection.isPresent()) {
        selections.merge(selection.get().variable(), selection.get(), Selection::intersectWith);
      } else {
        selectivity *= conjunct instanceof Call call ? estimateCall(call) : DEFAULT_SELECTIVITY;
      }
    }
    for (Selection selection : selections.values()) {
      selectivity *=
          Math.max(
              selection.end() - selection.start(), 1 / estimateDistinctCount(selection.variable()));
    }
    return selectivity;
  }

  /** Returns a bound of the distinct values of {@code variable}, which may be infinity. */
  double estimateDistinctCount(Variable variable) {
    ColumnReference column = properties.findSourceColumn(variable).orElse(null);
    double count = estimateRangeSize(variable);
    if (column == null) {
      return count;
    }
    Table table = context.getCatalog().getTable(column.tableId());
    List<Integer> columnIndexes = List.of(column.columnIndex());
    long keyCount = table.primaryKey().equals(columnIndexes) ? context.getRowCount(table.id()) : 0;
    for (ForeignKey key : table.foreignKeys()) {
      if (keyCount == 0 && key.columnIndexes().equals(columnIndexes)) {
        keyCount = context.getRowCount(key.referencedTableId());
      }
    }
    return keyCount == 0 ? count : Math.min(count, (double) keyCount);
  }

  /** Returns the number of integers or dates in the range of {@code variable}, or infinity. */
  double estimateRangeSize(Variable variable) {
    return properties
        .findSourceColumn(variable)
        .filter(_ -> variable.type().kind().isInteger() || variable.type().kind() == TypeKind.DATE)
        .flatMap(context::findValueRange)
        .map(range -> getWidth(range) + 1)
        .orElse(Double.POSITIVE_INFINITY);
  }

  /**
   * Returns to how many constants, including NULL, {@code predicate} restricts {@code variable};
   * infinity if it does not.
   */
  static double countListedValues(Expression predicate, Variable variable) {
    if (!(predicate instanceof Call call)) {
      return Double.POSITIVE_INFINITY;
    }
    List<Expression> arguments = call.arguments();
    DoubleStream counts =
        arguments.stream().mapToDouble(argument -> countListedValues(argument, variable));
    return switch (call.function()) {
      case AND -> counts.min().orElseThrow();
      case OR -> counts.sum();
      case IS_NULL, EQUAL, IN ->
          Expressions.stripLosslessCasts(arguments.getFirst()).equals(variable)
                  && arguments.stream().skip(1).allMatch(Literal.class::isInstance)
              ? Math.max(1, arguments.size() - 1)
              : Double.POSITIVE_INFINITY;
      default -> Double.POSITIVE_INFINITY;
    };
  }

  private double estimateCall(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case OR -> Math.min(1, arguments.stream().mapToDouble(this::estimateSelectivity).sum());
      case NOT -> 1 - estimateSelectivity(arguments.getFirst());
      case IS_NULL -> properties.isNullable(arguments.getFirst()) ? EQUALITY_SELECTIVITY : 0;
      case LIKE, ILIKE -> EQUALITY_SELECTIVITY;
      case NOT_EQUAL -> 1 - estimateEquality(arguments.getFirst());
      case EQUAL, IN ->
          Math.min(1, estimateEquality(arguments.getFirst()) * (arguments.size() - 1));
      default -> DEFAULT_SELECTIVITY;
    };
  }

  private double estimateEquality(Expression operand) {
    double distinctCount =
        Expressions.stripLosslessCasts(operand) instanceof Variable variable
            ? estimateDistinctCount(variable)
            : Double.POSITIVE_INFINITY;
    return Double.isFinite(distinctCount) ? 1 / distinctCount : EQUALITY_SELECTIVITY;
  }

  /** Returns empty unless {@code comparison} bounds a column on one side. */
  private Optional<Selection> findSelection(ConstantComparison comparison) {
    Variable variable = comparison.findVariable().orElse(null);
    if (variable == null || comparison.isLowerBound() == comparison.isUpperBound()) {
      return Optional.empty();
    }
    return findFraction(variable, comparison.constant())
        .map(
            fraction ->
                comparison.isLowerBound()
                    ? new Selection(variable, fraction, 1)
                    : new Selection(variable, 0, fraction));
  }

  /** Returns the fraction of the range of {@code variable} that is below {@code literal}. */
  private Optional<Double> findFraction(Variable variable, Literal literal) {
    double value =
        switch (literal.value()) {
          case Number number -> number.doubleValue();
          case Object temporal
              when literal.type().kind().isTemporal() && literal.type().equals(variable.type()) ->
              (double) LongEncoding.encodeValue(literal.type(), temporal);
          case null, default -> Double.NaN;
        };
    return properties
        .findSourceColumn(variable)
        .flatMap(context::findValueRange)
        .map(range -> Math.clamp((value - range.lowerEndpoint()) / getWidth(range), 0, 1))
        .filter(fraction -> !fraction.isNaN());
  }

  private static double getWidth(Range<Double> range) {
    return range.upperEndpoint() - range.lowerEndpoint();
  }
}
