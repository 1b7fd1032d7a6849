package dev.cohash.estimation.bounds.source;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.Range;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The estimated groups of an Aggregate on the nodes, with what is needed to imitate their errors.
 *
 * @param certainColumns the keys, and the outputs that they determine
 * @param columns by total, and by smooth expression over the totals
 * @param supports for each group, the number of sampling units in which it was seen
 * @param missingShare the probability that a given root key is missing
 * @param unseenGroupCount the most groups that only root keys unlike the counted ones have
 * @param areCompared whether the result depends on comparisons of the estimates
 * @param blocks null unless the nodes computed the totals by block
 */
public record GroupErrors(
    PlanNode.Values certainColumns,
    Map<Expression, GroupErrors.Column> columns,
    double[] supports,
    double missingShare,
    double unseenGroupCount,
    Clustering clustering,
    boolean areCompared,
    @Nullable BlockDeletions blocks) {

  /**
   * One value of every group.
   *
   * @param estimates NaN for NULL
   * @param biases by how much the estimates are expected to exceed the true values
   * @param peaks of a total, the largest residual of one unit; 0 for a formula
   * @param formula computes the column from other values of its totals
   * @param missingShare of the covariate that scales the column
   */
  public record Column(
      boolean isTotal,
      double[] estimates,
      double[] standardErrors,
      double[] biases,
      double[] peaks,
      UnseenAmounts unseen,
      Function<Function<Variable, double[]>, double[]> formula,
      double missingShare) {
    /** Variants must start from the integers that the estimate reads, or rounding hides a bias. */
    public Column roundEstimates() {
      return new Column(
          isTotal,
          Arrays.stream(estimates).map(Math::rint).toArray(),
          standardErrors,
          biases,
          peaks,
          unseen,
          formula,
          missingShare);
    }
  }

  /**
   * What root keys unlike the counted ones may add to a total.
   *
   * @param overall to all groups together
   * @param perRow the largest magnitude of one of their rows
   * @param perRootKey the largest magnitude of all rows of one of them
   */
  public record UnseenAmounts(Range overall, double perRow, double perRootKey) {
    public static final UnseenAmounts NONE = new UnseenAmounts(Range.ZERO, 0, 0);

    /** Interpolates geometrically from one row at {@code concentration} 0 to one root key at 1. */
    public double getPartSize(double concentration) {
      return perRootKey > perRow ? perRow * Math.pow(perRootKey / perRow, concentration) : perRow;
    }
  }

  /** Returns the largest unseen amount of a column, per standard error of the column's sum. */
  public double standardizeUnseenAmount() {
    double largest = 0;
    for (Column column : columns.values()) {
      double variance =
          Arrays.stream(column.standardErrors)
              .filter(error -> error > 0)
              .map(error -> error * error)
              .sum();
      if (variance > 0) {
        largest = Math.max(largest, column.unseen.overall.getMagnitude() / Math.sqrt(variance));
      }
    }
    return largest;
  }

  public GroupErrors limitUnseenGroups(double maxCount) {
    return new GroupErrors(
        certainColumns,
        columns,
        supports,
        missingShare,
        Math.min(unseenGroupCount, maxCount),
        clustering,
        areCompared,
        blocks);
  }

  public int getGroupCount() {
    return supports.length;
  }

  /**
   * Returns a random sample of about {@code share} of the groups, with their part of the unseen
   * amounts.
   *
   * @param givenShare the share of all groups that these are
   */
  public GroupErrors selectGroups(double share, double givenShare, RandomGenerator random) {
    int[] groups =
        IntStream.range(0, getGroupCount())
            .filter(_ -> random.nextDouble() < share / givenShare)
            .toArray();
    UnaryOperator<double[]> select =
        values -> Arrays.stream(groups).mapToDouble(group -> values[group]).toArray();
    Map<Expression, Column> selected = new LinkedHashMap<>();
    columns.forEach(
        (value, column) ->
            selected.put(
                value,
                new Column(
                    column.isTotal,
                    select.apply(column.estimates),
                    select.apply(column.standardErrors),
                    select.apply(column.biases),
                    select.apply(column.peaks),
                    new UnseenAmounts(
                        column.unseen.overall.scaleRange(share),
                        column.unseen.perRow,
                        column.unseen.perRootKey),
                    column.formula,
                    column.missingShare)));
    return new GroupErrors(
        new PlanNode.Values(certainColumns.outputs(), certainColumns.rows().selectRows(groups)),
        selected,
        select.apply(supports),
        missingShare,
        unseenGroupCount * share,
        clustering.selectGroups(select),
        areCompared,
        null);
  }
}
