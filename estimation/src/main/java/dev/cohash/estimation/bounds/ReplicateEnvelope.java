package dev.cohash.estimation.bounds;

import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.statistics.distribution.NormalDistribution;
import org.apache.commons.statistics.distribution.TDistribution;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ReplicatePlan} on its estimates and on variants, and derives an interval for each
 * result from how far it moves. docs/accuracy.md derives the terms.
 */
final class ReplicateEnvelope {
  private static final int MAX_REPLICATE_COUNT = 32;
  private static final int MIN_REPLICATE_COUNT = 4;

  /** The replicates read about this many groups in all, so many groups get fewer of them. */
  private static final int GROUP_BUDGET = 200_000;

  /** Where the plan allows it, the variants have only a sample of about this many groups. */
  private static final int MAX_SAMPLED_GROUP_COUNT = 25_000;

  /** A result of fewer rows is hardly narrower than its worst case, and is skewed like one row. */
  static final int MIN_INPUT_ROW_COUNT = 8;

  /** If more of its input changes in a replicate, a result's bias is no longer like theirs. */
  private static final double MAX_TURNOVER = 0.1;

  /** A spread that is all noise has 1 / (√2 - 1) times the bias of its replicates. */
  private static final double MAX_BIAS_FACTOR = 1 / (Math.sqrt(2) - 1);

  private final ReplicatePlan plan;
  private final BoundingContext context;
  private final Batch estimates;
  private final Map<List<@Nullable Object>, Integer> rowIndexes = new HashMap<>();

  /** By output after the keys, and by row. The variants hold differences, or NaN without a row. */
  private final double[][] values;

  /** The same for all groups, of which {@link #values} has only {@link #sampledShare}. */
  private final double[][] fullValues;

  private final double sampledShare;

  private final List<double[][]> replicates = new ArrayList<>();
  private final List<double[][]> commonShifts = new ArrayList<>();
  private final List<double[][]> unseenShifts = new ArrayList<>();
  private final double[][] scalingChanges;
  private final double[][] roundingChanges;
  private final double normalQuantile;
  private final double studentQuantile;
  private final double clusterSize;
  private final double missingShare;

  /** {@code fullPlan} reads a random {@code givenShare} of the groups; the margins are for all. */
  ReplicateEnvelope(ReplicatePlan fullPlan, double givenShare, BoundingContext context) {
    this.context = context;
    // The same sample gets the same answer. A constant seed would repeat the error of the
    // replicates' own deviation in every sample, which Student's quantile does not allow for.
    RandomGenerator random =
        new SplittableRandom(
            fullPlan.inputs().stream()
                .flatMap(input -> input.getErrors().columns().values().stream())
                .mapToLong(column -> Arrays.hashCode(column.estimates()))
                .sum());
    double groupCount =
        fullPlan.inputs().stream().mapToInt(input -> input.getErrors().getGroupCount()).sum();
    sampledShare =
        fullPlan.isSeparable() ? givenShare * Math.min(1, MAX_SAMPLED_GROUP_COUNT / groupCount) : 1;
    plan = fullPlan.selectGroups(sampledShare, givenShare, random);
    int replicateCount =
        Math.clamp(
            Math.round(GROUP_BUDGET / (sampledShare * groupCount)),
            MIN_REPLICATE_COUNT,
            MAX_REPLICATE_COUNT);
    normalQuantile =
        NormalDistribution.of(0, 1).inverseSurvivalProbability(context.getErrorRate() / 2);
    studentQuantile =
        TDistribution.of(replicateCount).inverseSurvivalProbability(context.getErrorRate() / 2);
    clusterSize =
        plan.inputs().stream()
            .mapToDouble(input -> input.getErrors().clusterSize())
            .max()
            .orElseThrow();
    missingShare =
        plan.inputs().stream()
            .mapToDouble(input -> input.getErrors().missingShare())
            .max()
            .orElseThrow();
    estimates = fullPlan.computeResults(GroupReplicator::getEstimates, context);
    fullValues = readValues(estimates);
    IntStream.range(0, estimates.rowCount())
        .forEach(row -> rowIndexes.put(readKeys(estimates, row), row));
    values = executeVariant(GroupReplicator::getEstimates);
    for (int index = 0; index < replicateCount; index++) {
      boolean isMirrored = index % 2 == 1;
      replicates.add(measureChanges(input -> input.drawReplicate(isMirrored, random)));
    }
    scalingChanges = measureChanges(GroupReplicator::unscaleSparseGroups);
    roundingChanges = measureChanges(GroupReplicator::roundEvenly);
    commonShifts.add(measureCommonEvent(GroupReplicator::shiftValues));
    commonShifts.add(measureCommonEvent((input, quantile) -> input.dropGroups(quantile, random)));
    if (plan.inputs().size() > 1) {
      commonShifts.add(measureSeparateShifts());
    }
    if (plan.inputs().stream().anyMatch(GroupReplicator::hasUnseenAmount)) {
      unseenShifts.add(measureChanges(input -> input.spreadUnseenAmounts(true)));
      unseenShifts.add(measureChanges(input -> input.spreadUnseenAmounts(false)));
      for (int index = 0; index < replicateCount * 3 / 4; index++) {
        boolean isHigh = index % 2 == 0;
        boolean prefersNoisyGroups = index >= replicateCount / 2;
        unseenShifts.add(
            measureChanges(
                input -> input.addUnseenAmounts(isHigh, prefersNoisyGroups, random.nextLong())));
      }
    }
  }

  /** Returns the keys and the results at the estimates. */
  Batch getEstimates() {
    return estimates;
  }

  boolean isSampled() {
    return sampledShare < 1;
  }

  /** Returns whether the replicates can bound every result of {@code row}. */
  boolean isReliable(int row) {
    int firstProbe = plan.results().size();
    for (int result = 0; result < firstProbe; result++) {
      if (!Double.isFinite(
          fullValues[result][row]
              + sumChanges(result, row, change -> change)
              + scalingChanges[result][row]
              + roundingChanges[result][row]
              + findUnseenChanges(result, row).getMagnitude())) {
        return false;
      }
    }
    for (int probe = firstProbe; probe < values.length; probe += ReplicatePlan.PROBE_SIZE) {
      double squares = values[probe][row];
      double sum = values[probe + 2][row];
      // Noise inflates a spread, so it must be small beside the spread; a count has Σa² = Σa.
      double center = plan.measuresSpread() && squares != sum ? sum / values[firstProbe][row] : 0;
      squares -= center * sum;
      double changedSquares = 0;
      for (double[][] changes : replicates) {
        double change = changes[probe + 1][row] - center * changes[firstProbe + 1][row];
        changedSquares += change * change / replicates.size();
      }
      if (!(changedSquares <= MAX_TURNOVER * squares)) {
        return false;
      }
    }
    // If nearly all rows vanish, every replicate has the same signed sum, which may be small by
    // chance.
    double rowCount = values[firstProbe][row];
    return rowCount * plan.getTailShare() >= MIN_INPUT_ROW_COUNT
        && Math.abs(sumChanges(firstProbe, row, change -> change)) / replicates.size()
            <= MAX_TURNOVER * rowCount;
  }

  /** Returns the interval of one of {@link ReplicatePlan#results} in a reliable row. */
  Range computeInterval(int result, int row) {
    double estimate = fullValues[result][row];
    double meanChange = sumChanges(result, row, change -> change) / replicates.size();
    double meanSquare = sumChanges(result, row, change -> change * change) / replicates.size();
    double variance = Math.max(0, meanSquare - meanChange * meanChange);
    double deviation = Math.sqrt(variance * sampledShare);
    // The noise that only the sampling of groups adds to the mean change is no bias.
    double bias =
        Math.copySign(
            Math.sqrt(
                Math.max(
                    0,
                    meanChange * meanChange - (1 - sampledShare) * variance / replicates.size())),
            meanChange);
    double independentMargin =
        Math.max(
            findLargestChange(replicates, result, row) * Math.sqrt(sampledShare),
            studentQuantile * deviation + Math.abs(bias));
    // Errors are at most perfectly correlated, and only among the groups of one root key.
    double correlatedMargin =
        Math.min(
            findLargestChange(commonShifts, result, row),
            (independentMargin - Math.abs(bias)) * Math.sqrt(clusterSize));
    double margin = Math.max(independentMargin, correlatedMargin);
    Range sampling = new Range(-margin, margin);
    Range changes =
        sampling
            .spanRange(sampling.addOffset((1 - MAX_BIAS_FACTOR) * bias))
            .spanRange(sampling.addOffset(scalingChanges[result][row]))
            .spanRange(
                new Range(-independentMargin, independentMargin)
                    .addOffset(roundingChanges[result][row]))
            .addRange(findUnseenChanges(result, row).scaleRange(getUnseenFactor()));
    double resolution =
        2 * ValueEncoding.getResolution(plan.results().get(result).type(), estimate);
    return changes
        .scaleRange(getSampleScale(result))
        .spanRange(new Range(-resolution, resolution))
        .addOffset(estimate);
  }

  /**
   * A spread sums squares, which a few contributions dominate. If one large contribution is
   * missing, z²·q further ones may be, as in the skew term of a total.
   */
  private double getUnseenFactor() {
    return plan.measuresSpread() ? 1 + normalQuantile * normalQuantile * missingShare : 1;
  }

  /** Returns by how much the changes of all groups exceed those of the sampled ones. */
  private double getSampleScale(int result) {
    return Math.pow(sampledShare, -plan.findDegree(plan.results().get(result)));
  }

  private Range findUnseenChanges(int result, int row) {
    return unseenShifts.stream()
        .map(changes -> new Range(changes[result][row], changes[result][row]))
        .reduce(Range.ZERO, Range::spanRange);
  }

  private double sumChanges(int output, int row, DoubleUnaryOperator term) {
    return replicates.stream()
        .mapToDouble(changes -> term.applyAsDouble(changes[output][row]))
        .sum();
  }

  /** A variant without the row counts as an infinite change. */
  private static double findLargestChange(List<double[][]> variants, int output, int row) {
    double largest =
        variants.stream()
            .mapToDouble(changes -> Math.abs(changes[output][row]))
            .max()
            .orElseThrow();
    return Double.isNaN(largest) ? Double.POSITIVE_INFINITY : largest;
  }

  /**
   * Returns the change if all errors, or all losses of groups, are one event. The few groups of a
   * sample that it changes would mostly add noise, so it is amplified until it reaches about half
   * of them, and the change is scaled back.
   */
  private double[][] measureCommonEvent(BiFunction<GroupReplicator, Double, Batch> event) {
    double quantile =
        isSampled() ? Math.max(normalQuantile, 0.5 / Math.sqrt(missingShare)) : normalQuantile;
    double[][] changes = measureChanges(input -> event.apply(input, quantile));
    for (double[] column : changes) {
      Arrays.setAll(column, row -> column[row] * normalQuantile / quantile);
    }
    return changes;
  }

  /** Returns the change if each input moves by itself, since in a difference one shift cancels. */
  private double[][] measureSeparateShifts() {
    double[][] combined = new double[values.length][estimates.rowCount()];
    for (GroupReplicator shifted : plan.inputs()) {
      double[][] changes =
          measureChanges(input -> input.shiftValues(input.equals(shifted) ? normalQuantile : 0));
      for (int output = 0; output < combined.length; output++) {
        for (int row = 0; row < estimates.rowCount(); row++) {
          combined[output][row] = Math.hypot(combined[output][row], changes[output][row]);
        }
      }
    }
    return combined;
  }

  private double[][] measureChanges(Function<GroupReplicator, Batch> variants) {
    double[][] changes = executeVariant(variants);
    for (int output = 0; output < changes.length; output++) {
      for (int row = 0; row < estimates.rowCount(); row++) {
        changes[output][row] -= values[output][row];
      }
    }
    return changes;
  }

  /** Returns the values of a variant in the order of the estimated rows. */
  private double[][] executeVariant(Function<GroupReplicator, Batch> variants) {
    Batch rows = context.executePlan(plan.readVariant(variants));
    double[][] variantValues = readValues(rows);
    double[][] ordered = new double[variantValues.length][estimates.rowCount()];
    Arrays.stream(ordered).forEach(column -> Arrays.fill(column, Double.NaN));
    for (int variantRow = 0; variantRow < rows.rowCount(); variantRow++) {
      Integer row = rowIndexes.get(readKeys(rows, variantRow));
      for (int output = 0; row != null && output < ordered.length; output++) {
        ordered[output][row] = variantValues[output][variantRow];
      }
    }
    return ordered;
  }

  private double[][] readValues(Batch rows) {
    double[][] columns =
        IntStream.range(plan.keyCount(), rows.columns().size())
            .mapToObj(column -> ValueEncoding.encodeColumn(rows, column))
            .toArray(double[][]::new);
    // A probe of no value is NULL.
    Arrays.stream(columns, plan.results().size(), columns.length)
        .forEach(sums -> Arrays.setAll(sums, row -> Double.isNaN(sums[row]) ? 0 : sums[row]));
    return columns;
  }

  private List<@Nullable Object> readKeys(Batch rows, int row) {
    return IntStream.range(0, plan.keyCount())
        .<@Nullable Object>mapToObj(column -> rows.getValue(row, column))
        .toList();
  }
}
