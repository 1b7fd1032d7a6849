package dev.cohash.estimation;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.query.ResultSpooler;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.round.StageEstimator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Turns the final stage of a query into the rows of its answer.
 *
 * @param maxMissingGroups the maximum number of possibly missing rows
 */
public record AnswerBuilder(
    QueryPlan plan,
    AnswerMode mode,
    AnswerShape shape,
    int maxMissingGroups,
    ExecutionContext context) {
  /**
   * Executes {@code stage}, with intervals unless {@code roundsLabel} is exact.
   *
   * @param hasHardBounds whether to compute only the bounds that hold for certain
   */
  public Answer createAnswer(
      StageEstimator stage,
      AnswerLabel roundsLabel,
      List<RoundStatistics> rounds,
      boolean hasHardBounds) {
    BoundedPlan result = hasHardBounds ? stage.computeHardBounds() : stage.computeEstimates();
    AnswerLabel label = roundsLabel;
    Batch rows;
    List<String> rowStatuses = List.of();
    double relativeError = 0;
    double medianError = 0;
    if (label.isExact() || !plan.readsUserTable()) {
      Batch values =
          stage
              .createContext(0)
              .executePlan(Plans.selectOutputs(result.node(), plan.root().getOutputs()));
      reserveLabelColumns(values.rowCount());
      rows = assembleExactRows(label, values);
    } else {
      ApproximateRows approximation =
          new ApproximateRows(plan, shape, stage, result, hasHardBounds);
      AnswerColumns columns = approximation.collectRows(maxMissingGroups);
      if (approximation.mayMissRows()) {
        label = label.flagMissingGroups();
      }
      relativeError = approximation.getRelativeError();
      medianError = approximation.getMedianError();
      if (columns.getRowCount() == 0) {
        columns.appendNullRow();
      }
      reserveLabelColumns(columns.getRowCount());
      rows = assembleRows(label, columns.getRowCount(), columns::buildColumn);
      if (mode == AnswerMode.EXPLICIT) {
        rowStatuses = columns.getStatuses();
      }
    }
    return new Answer(
        shape.getDescriptions(),
        ResultRows.fromBatch(rows),
        plan.readsUserTable() ? label : null,
        new AnswerLayout(AnswerShape.classifyColumns(plan), rowStatuses),
        rounds,
        relativeError,
        medianError);
  }

  /** Returns an approximate answer that has only its label, in a possibly missing row of NULLs. */
  public Answer createEmptyAnswer(AnswerLabel roundsLabel, List<RoundStatistics> rounds) {
    AnswerColumns columns = new AnswerColumns(plan.root().getOutputs(), shape.findBoundedOutputs());
    columns.appendNullRow();
    AnswerLabel label = roundsLabel.flagMissingGroups();
    return new Answer(
        shape.getDescriptions(),
        ResultRows.fromBatch(assembleRows(label, columns.getRowCount(), columns::buildColumn)),
        label,
        new AnswerLayout(
            AnswerShape.classifyColumns(plan),
            mode == AnswerMode.EXPLICIT ? columns.getStatuses() : List.of()),
        rounds,
        Double.POSITIVE_INFINITY,
        Double.POSITIVE_INFINITY);
  }

  /** Returns the exact answer whose values, the outputs of the plan, are {@code pages}. */
  public Answer spoolAnswer(
      Iterator<Batch> pages,
      AnswerLabel label,
      List<RoundStatistics> rounds,
      ResultSpooler spooler) {
    checkArgument(label.isExact(), "label is not exact: %s", label);
    List<ResultColumn> columns = shape.getDescriptions();
    return new Answer(
        columns,
        spooler.spoolRows(
            pages,
            columns.stream().map(ResultColumn::type).toList(),
            values -> assembleExactRows(label, values)),
        label,
        new AnswerLayout(AnswerShape.classifyColumns(plan), List.of()),
        rounds,
        0,
        0);
  }

  private Batch assembleExactRows(AnswerLabel label, Batch values) {
    return assembleRows(
        label,
        values.rowCount(),
        column ->
            column.role() == ColumnRole.STATUS
                ? repeatValue(DataType.TEXT, RowStatus.PRESENT.getSqlName(), values.rowCount())
                : values.columns().get(column.outputIndex()));
  }

  private void reserveLabelColumns(int rowCount) {
    long labelCount =
        shape.columns().stream().filter(column -> column.role().getLabelType() != null).count();
    new ExecutionLimits(context.cancellation(), context.memory())
        .reserveBytes(Long.BYTES * labelCount * rowCount);
  }

  /** {@code rowColumns} supplies the columns that vary by row. */
  private Batch assembleRows(
      AnswerLabel label, int rowCount, Function<AnswerShape.Column, Vector> rowColumns) {
    List<Vector> vectors = new ArrayList<>();
    for (AnswerShape.Column column : shape.columns()) {
      Object constant =
          switch (column.role()) {
            case VALUE, LOW, HIGH, STATUS -> null;
            case ANSWER -> label.getAnswerKind();
            case GROUPS_POSSIBLY_MISSING -> label.groupsPossiblyMissing();
            case PARTITIONS_INCLUDED -> (long) label.includedPartitionCount();
            case PARTITIONS_TOTAL -> (long) label.totalPartitionCount();
            case LOAD_VERSION -> label.loadVersion();
            case PERCENT_INCLUDED -> (long) label.getIncludedPercent();
          };
      vectors.add(
          constant == null
              ? rowColumns.apply(column)
              : repeatValue(column.description().type(), constant, rowCount));
    }
    return new Batch(
        shape.getDescriptions().stream().map(ResultColumn::type).toList(), vectors, rowCount);
  }

  private static Vector repeatValue(DataType type, Object value, int rowCount) {
    Batch single = Batch.fromRows(List.of(type), List.of(List.of(value)));
    return single.columns().getFirst() instanceof TextVector text
        ? new TextVector(new int[rowCount], null, text.dictionary())
        : single.selectRows(new int[rowCount]).columns().getFirst();
  }
}
