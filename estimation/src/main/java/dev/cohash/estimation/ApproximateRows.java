package dev.cohash.estimation;

import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.common.plan.Expressions.createNull;

import com.google.common.base.Suppliers;
import com.google.common.primitives.ImmutableDoubleArray;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.round.StageEstimator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the bounded result of the final plan into the rows of an approximate answer. */
final class ApproximateRows {
  private final QueryPlan plan;
  private final List<Variable> outputs;
  private final BoundingContext context;
  private final BoundedPlan result;
  private final boolean mayDropRows;
  private final EstimatedRows rows;
  private final EstimateFilter filter;
  private final Supplier<BoundedPlan> hardResult;
  private final Supplier<EstimatedRows> hardRows;
  private final Supplier<Map<List<@Nullable Object>, Integer>> hardRowIndexes;

  /** The outputs that are NULL in a possibly missing row, so that a client's totals exclude it. */
  private final BitSet measures = new BitSet();

  private final BitSet outputsWithInterval;
  private final AnswerColumns columns;
  private boolean hasPossiblyMissingRow;
  private double relativeError;

  /** The relative half-width of each row that has estimates. */
  private final ImmutableDoubleArray.Builder rowErrors = ImmutableDoubleArray.builder();

  /**
   * {@code hasHardBounds} tells whether {@code result} is that of {@link
   * StageEstimator#computeHardBounds}.
   */
  ApproximateRows(
      QueryPlan plan,
      AnswerShape shape,
      StageEstimator stage,
      BoundedPlan result,
      boolean hasHardBounds) {
    this.plan = plan;
    this.outputs = plan.root().getOutputs();
    this.context = stage.createContext(BoundingContext.ERROR_RATE);
    this.result = result;
    mayDropRows = stage.mayDropRows();
    rows = new EstimatedRows(result, outputs, context);
    filter =
        new EstimateFilter(
            Suppliers.memoize(
                () -> stage.deriveType(hasHardBounds ? 0 : BoundingContext.ERROR_RATE)));
    hardResult = hasHardBounds ? () -> result : Suppliers.memoize(stage::computeHardBounds);
    hardRows =
        hasHardBounds
            ? () -> rows
            : Suppliers.memoize(() -> new EstimatedRows(hardResult.get(), outputs, context));
    hardRowIndexes = Suppliers.memoize(this::indexHardRows);
    Set<Variable> groupKeys = findGroupKeys(plan.root());
    for (int index = 0; index < outputs.size(); index++) {
      measures.set(
          index,
          plan.columns().get(index).dependsOnAggregate()
              && !groupKeys.contains(outputs.get(index)));
    }
    outputsWithInterval = shape.findBoundedOutputs();
    columns = new AnswerColumns(outputs, outputsWithInterval);
  }

  /**
   * Returns the ordinary rows, followed by at most {@code maxMissingGroups} possibly missing ones.
   */
  AnswerColumns collectRows(int maxMissingGroups) {
    List<Integer> unseenRows = new ArrayList<>();
    List<Integer> nearMisses = new ArrayList<>();
    BitSet repeatedRows = RepeatedRows.findRepeatedRows(rows, plan.keyIndexes());
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      if (repeatedRows.get(rowIndex)) {
        continue;
      }
      if (!rows.isEstimated(rowIndex)) {
        nearMisses.add(rowIndex);
      } else if (isUnseenGroup(rowIndex)) {
        unseenRows.add(rowIndex);
      } else {
        appendRow(rowIndex, isPresent(rowIndex) ? RowStatus.PRESENT : RowStatus.UNCERTAIN);
      }
    }
    hasPossiblyMissingRow = !nearMisses.isEmpty() || !unseenRows.isEmpty();
    // The only row of an answer, such as that of a lone count, keeps its bounds at any limit.
    int maxCount =
        rows.getRowCount() == 1 && unseenRows.size() == 1
            ? Math.max(1, maxMissingGroups)
            : maxMissingGroups;
    Stream.concat(nearMisses.stream(), unseenRows.stream())
        .limit(maxCount)
        .forEach(rowIndex -> appendRow(rowIndex, RowStatus.POSSIBLY_MISSING));
    if (!unseenRows.isEmpty()) {
      relativeError = Double.POSITIVE_INFINITY;
    }
    appendUnseenNames(maxMissingGroups - nearMisses.size() - unseenRows.size());
    return columns;
  }

  /** See {@link Answer#relativeError}; valid after {@link #collectRows}. */
  double getRelativeError() {

    return rows.getRowCount() == 0
        ? Double.POSITIVE_INFINITY
        : Math.max(relativeError, estimateUnseenCount() / rows.getRowCount());
  }

  /** See {@link Answer#medianError}; valid after {@link #collectRows}. */
  double getMedianError() {
    double[] errors = rowErrors.build().stream().sorted().toArray();
    double index = (errors.length + estimateUnseenCount()) / 2;
    return index < errors.length ? errors[(int) index] : Double.POSITIVE_INFINITY;
  }

  private double estimateUnseenCount() {
    return result.unseenRows().stream()
        .mapToDouble(unseen -> unseen.frequency().expectedCount())
        .sum();
  }

  /** Returns false only if hard bounds rule out that the true result has further rows. */
  boolean mayMissRows() {
    if (hasPossiblyMissingRow || hasUnseenRows(result)) {
      return true;
    }
    if (!mayDropRows) {
      return false;
    }
    BoundedPlan hard = hardResult.get();
    return hasUnseenRows(hard)
        || context.countRows(hard.node(), createNot(hard.state().estimated())) > 0;
  }

  private boolean hasUnseenRows(BoundedPlan relation) {
    return relation.unseenRows().stream()
        .anyMatch(
            unseen ->
                unseen.names() == null || context.countRows(unseen.names(), Literal.TRUE) > 0);
  }

  private boolean isUnseenGroup(int rowIndex) {
    boolean hasUnseenMeasure = false;
    for (int index = measures.nextSetBit(0); index >= 0; index = measures.nextSetBit(index + 1)) {
      if (!isUnseenValue(rowIndex, index)) {
        return false;
      }
      hasUnseenMeasure = true;
    }
    return hasUnseenMeasure;
  }

  private boolean isUnseenValue(int rowIndex, int outputIndex) {
    EstimatedRows.Column column = rows.getUncertainColumn(outputIndex);
    return column != null
        && measures.get(outputIndex)
        && column.isUnseen()[rowIndex] == 1
        && !isProven(rowIndex, outputIndex, column);
  }

  private boolean lacksSoundEstimate(int rowIndex, int outputIndex) {
    EstimatedRows.Column column = rows.getUncertainColumn(outputIndex);
    return isUnseenValue(rowIndex, outputIndex)
        || (column != null
            && measures.get(outputIndex)
            && AnswerShape.hasInterval(column.type())
            && filter.hidesValue(outputs.get(outputIndex), column, rowIndex)
            && !isProven(rowIndex, outputIndex, column));
  }

  private boolean isPresent(int rowIndex) {
    for (int index = 0; index < outputs.size(); index++) {
      EstimatedRows.Column column = rows.getUncertainColumn(index);
      boolean showsUncertainty =
          AnswerShape.hasInterval(outputs.get(index).type())
              && plan.columns().get(index).dependsOnAggregate();
      if (column != null && !showsUncertainty && column.isCertain()[rowIndex] != 1) {
        return false;
      }
    }
    return rows.isCertain(rowIndex);
  }

  private void appendRow(int rowIndex, RowStatus membership) {
    RowStatus status = membership;
    for (int index = 0; index < outputs.size(); index++) {
      Vector estimates = rows.getEstimates().columns().get(index);
      boolean hidesEstimate =
          (status == RowStatus.POSSIBLY_MISSING && measures.get(index))
              || lacksSoundEstimate(rowIndex, index);
      if (hidesEstimate && status == RowStatus.PRESENT) {
        status = RowStatus.UNCERTAIN;
      }
      columns.appendValue(index, hidesEstimate ? null : estimates, rowIndex);
      if (outputsWithInterval.get(index)) {
        EstimatedRows.Column column = rows.getUncertainColumn(index);
        if (column == null || isProven(rowIndex, index, column)) {
          columns.appendExactBounds(index, estimates, rowIndex);
        } else {
          columns.appendBounds(
              index,
              ValueEncoding.allowForRounding(
                  column.type(),
                  rows.isEstimated(rowIndex)
                      ? getBounds(rowIndex, index, column)
                      : getNearMissBounds(rowIndex, index, column)),
              estimates,
              rowIndex,
              column.encodedEstimates()[rowIndex]);
        }
      }
    }
    columns.finishRow(status);
    double error =
        status == RowStatus.PRESENT ? computeRelativeError(rowIndex) : Double.POSITIVE_INFINITY;
    relativeError = Math.max(relativeError, error);
    if (status != RowStatus.POSSIBLY_MISSING) {
      rowErrors.add(error);
    }
  }

  private double computeRelativeError(int rowIndex) {
    double widest = 0;
    for (int index = 0; index < outputs.size(); index++) {
      EstimatedRows.Column column = rows.getUncertainColumn(index);
      if (column != null && column.isCertain()[rowIndex] != 1) {
        double halfWidth =
            (column.highs()[rowIndex] - column.lows()[rowIndex])
                / 2
                / Math.abs(column.encodedEstimates()[rowIndex]);
        widest = Double.isNaN(halfWidth) ? Double.POSITIVE_INFINITY : Math.max(widest, halfWidth);
      }
    }
    return widest;
  }

  private boolean isProven(int rowIndex, int outputIndex, EstimatedRows.Column column) {
    if (column.isCertain()[rowIndex] != 1) {
      return false;
    }
    Range hard = getHardBounds(rowIndex, outputIndex);
    return Double.isNaN(column.lows()[rowIndex]) || hard.low() >= hard.high();
  }

  /** Returns bounds that include the estimate, and that have a width since it is not proven. */
  private Range getBounds(int rowIndex, int outputIndex, EstimatedRows.Column column) {
    double estimate = column.encodedEstimates()[rowIndex];
    double low = column.lows()[rowIndex];
    double high = column.highs()[rowIndex];
    Range bounds = new Range(Math.min(low, high), Math.max(low, high));
    boolean hasEstimate = !rows.getEstimates().columns().get(outputIndex).isNull(rowIndex);
    if (hasEstimate && rows.isEstimated(rowIndex) && column.isUnseen()[rowIndex] != 1) {
      // NaN is above every number.
      bounds = bounds.spanValue(Double.isNaN(estimate) ? Double.POSITIVE_INFINITY : estimate);
    }
    if (bounds.low() < bounds.high()) {
      return bounds;
    }
    double resolution = ValueEncoding.getResolution(column.type(), low);
    return getHardBounds(rowIndex, outputIndex).high() > high
        ? new Range(low, high + resolution)
        : new Range(low - resolution, high);
  }

  /**
   * A row that narrowly fails a filter or a limit exists only if its estimate is off, by up to its
   * margin. An error that has come so far exceeds a further margin no more often than any error
   * exceeds the first.
   */
  private Range getNearMissBounds(int rowIndex, int outputIndex, EstimatedRows.Column column) {
    Range bounds = getBounds(rowIndex, outputIndex, column);
    double estimate = column.encodedEstimates()[rowIndex];
    return Double.isFinite(estimate) && column.isUnseen()[rowIndex] != 1
        ? bounds
            .scaleRange(2)
            .addOffset(-estimate)
            .intersectRange(getHardBounds(rowIndex, outputIndex))
            .spanRange(bounds)
        : bounds;
  }

  private Range getHardBounds(int rowIndex, int outputIndex) {
    Integer hardIndex = hardRowIndexes.get().get(rows.getEstimates().getRow(rowIndex));
    if (hardIndex == null) {
      return Range.UNBOUNDED;
    }
    EstimatedRows.Column column = hardRows.get().getUncertainColumn(outputIndex);
    return column == null || column.isCertain()[hardIndex] == 1
        ? Range.EMPTY
        : new Range(column.lows()[hardIndex], column.highs()[hardIndex]);
  }

  /** Rows have the same estimates under hard bounds. Rows with equal estimates have no index. */
  private Map<List<@Nullable Object>, Integer> indexHardRows() {
    Map<List<@Nullable Object>, Integer> indexes = new HashMap<>();
    Set<List<@Nullable Object>> duplicates = new HashSet<>();
    Batch estimates = hardRows.get().getEstimates();
    for (int rowIndex = 0; rowIndex < estimates.rowCount(); rowIndex++) {
      List<@Nullable Object> row = estimates.getRow(rowIndex);
      Integer previous = indexes.put(row, rowIndex);
      if (previous != null && !hasSameCertainty(previous, rowIndex)) {
        duplicates.add(row);
      }
    }
    indexes.keySet().removeAll(duplicates);
    return indexes;
  }

  private boolean hasSameCertainty(int firstRow, int secondRow) {
    return IntStream.range(0, outputs.size())
        .mapToObj(hardRows.get()::getUncertainColumn)
        .allMatch(
            column ->
                column == null || column.isCertain()[firstRow] == column.isCertain()[secondRow]);
  }

  /**
   * Lists the unseen groups by name, if all candidates are known and fit in {@code maxCount} rows.
   */
  private void appendUnseenNames(int maxCount) {
    List<Batch> nameLists = new ArrayList<>();
    for (UnseenRows unseen : result.unseenRows()) {
      PlanNode names = unseen.names();
      if (names == null || maxCount <= 0 || Collections.disjoint(names.getOutputs(), outputs)) {
        return;
      }
      List<Assignment> assignments =
          outputs.stream()
              .map(
                  output ->
                      new Assignment(
                          context.createVariable("name", output.type()),
                          names.getOutputs().contains(output) ? output : createNull(output.type())))
              .toList();
      nameLists.add(
          context.executePlan(
              new PlanNode.Limit(new PlanNode.Project(names, assignments), 0, maxCount + 1L)));
    }
    if (nameLists.stream().mapToLong(Batch::rowCount).sum() > maxCount) {
      return;
    }
    for (int listIndex = 0; listIndex < nameLists.size(); listIndex++) {
      Batch names = nameLists.get(listIndex);
      UnseenRows unseen = result.unseenRows().get(listIndex);
      List<Range> ranges = outputs.stream().map(output -> getUnseenBounds(unseen, output)).toList();
      for (int rowIndex = 0; rowIndex < names.rowCount(); rowIndex++) {
        for (int index = 0; index < outputs.size(); index++) {
          columns.appendValue(index, names.columns().get(index), rowIndex);
          if (outputsWithInterval.get(index)) {
            columns.appendBounds(
                index, ranges.get(index), names.columns().get(index), rowIndex, Double.NaN);
          }
        }
        columns.finishRow(RowStatus.POSSIBLY_MISSING);
      }
    }
  }

  /** A value that may be NULL is not proven, so its bounds have a width. */
  private static Range getUnseenBounds(UnseenRows unseen, Variable output) {
    Range range = unseen.getRange(output);
    if (range.isEmpty()) {
      // A filter excludes every value that the manifest allows.
      return Range.UNBOUNDED;
    }
    return range.low() == range.high() && unseen.getRange(createIsNull(output)).high() > 0
        ? range.spanValue(range.high() + ValueEncoding.getResolution(output.type(), range.high()))
        : range;
  }

  /** Returns the outputs of {@code node} that are keys of its last Aggregate with calls. */
  private static Set<Variable> findGroupKeys(PlanNode node) {
    if (node instanceof PlanNode.Aggregate aggregate && !aggregate.calls().isEmpty()) {
      return new HashSet<>(aggregate.keys());
    }
    Set<Variable> keys = new HashSet<>();
    node.getInputs().forEach(input -> keys.addAll(findGroupKeys(input)));
    if (node instanceof PlanNode.Project project) {
      project.assignments().stream()
          .filter(item -> keys.contains(item.expression()))
          .forEach(item -> keys.add(item.output()));
    }
    return keys;
  }
}
