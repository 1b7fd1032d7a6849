package dev.cohash.engine.scan;

import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.rewrite.LongRange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The predicate of a scan, divided into the ranges that block bounds can decide and the rest.
 *
 * @param ranges at most one per column
 */
public record ScanFilter(PlanNode.Scan scan, List<ColumnRange> ranges, List<Expression> residuals) {
  /** Every numeric of this precision has a long encoding. */
  private static final int MAX_LONG_PRECISION = 18;

  /** Returns the filter of {@code node}, if that is a scan below any number of filters. */
  public static Optional<ScanFilter> matchScan(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> Optional.of(new ScanFilter(scan, List.of(), List.of()));
      case PlanNode.Filter filter ->
          matchScan(filter.input()).map(input -> input.addPredicate(filter.predicate()));
      default -> Optional.empty();
    };
  }

  /** Returns the residuals that a scan applies itself. */
  List<ColumnList> listColumnLists() {
    return residuals.stream().flatMap(item -> ColumnList.matchPredicate(item).stream()).toList();
  }

  /** Returns the residuals that are left to an operator above the scan. */
  public List<Expression> listUnappliedResiduals() {
    return residuals.stream().filter(item -> ColumnList.matchPredicate(item).isEmpty()).toList();
  }

  private ScanFilter addPredicate(Expression predicate) {
    Map<Integer, ColumnRange> rangesByOutput = new LinkedHashMap<>();
    ranges.forEach(range -> rangesByOutput.put(range.outputIndex(), range));
    List<Expression> allResiduals = new ArrayList<>(residuals);
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      ConstantComparison.matchPredicate(conjunct)
          .flatMap(this::findRange)
          .ifPresentOrElse(
              range ->
                  rangesByOutput.merge(range.outputIndex(), range, ColumnRange::intersectRange),
              () -> allResiduals.add(conjunct));
    }
    return new ScanFilter(scan, List.copyOf(rangesByOutput.values()), allResiduals);
  }

  private Optional<ColumnRange> findRange(ConstantComparison comparison) {
    return comparison
        .findVariable()
        .filter(column -> canEncode(comparison.constant(), column.type()))
        .map(column -> LongRange.convertComparison(column, comparison))
        .filter(range -> !range.isNegated())
        .map(
            range ->
                new ColumnRange(
                    scan.outputs().indexOf(range.operand()), range.low(), range.high()));
  }

  /**
   * Returns the stored columns whose values all have a long encoding, and so lie within block
   * bounds.
   */
  public Set<Variable> listBoundedColumns() {
    return IntStream.range(0, scan.outputs().size())
        .filter(index -> scan.columnIndexes().get(index) >= 0)
        .mapToObj(scan.outputs()::get)
        .filter(column -> hasBounds(column.type()))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean hasBounds(DataType type) {
    boolean isWide =
        type.precision() == DataType.UNSPECIFIED || type.precision() > MAX_LONG_PRECISION;
    return type.hasLongEncoding() && !(type.kind() == TypeKind.NUMERIC && isWide);
  }

  /** Returns whether {@code literal} and all values of a column convert to one long encoding. */
  private static boolean canEncode(Literal literal, DataType columnType) {
    if (!hasBounds(columnType)) {
      return false;
    }
    return columnType.kind().isNumber()
        ? literal.value() instanceof Long || literal.value() instanceof BigDecimal
        : literal.type().kind() == columnType.kind();
  }
}
