package dev.cohash.estimation.bounds.replicate;

import static dev.cohash.estimation.bounds.value.SupportThresholds.MAX_RELATIVE_BIAS;

import com.google.common.base.Suppliers;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.BlockDeletions;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.statistics.distribution.NormalDistribution;
import org.apache.commons.statistics.distribution.TDistribution;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ReplicatePlan} on its estimates and on variants, and derives an interval for each
 * result from how far it moves. docs/internals/estimation.md derives the terms.
 */
public final class ReplicateEnvelope {
  private static final int MAX_REPLICATE_COUNT = 32;
  private static final int MIN_REPLICATE_COUNT = 4;

  /** The replicates read about this many groups in all, so many groups get fewer of them. */
  private static final int GROUP_BUDGET = 200_000;

  /** Beside a {@link BlockJackknife}, replicates mainly measure the bias, in mirrored pairs. */
  private static final int MAX_PAIRED_REPLICATE_COUNT = 16;

  /** A result of fewer rows is hardly narrower than its worst case, and is skewed like one row. */
  static final int MIN_INPUT_ROW_COUNT = 8;

  /** If more of its input changes in a replicate, a result's bias is no longer like theirs. */
  private static final double MAX_TURNOVER = 0.1;

  /** A spread that is all noise has 1 / (√2 - 1) times the bias of its replicates. */
  private static final double MAX_BIAS_FACTOR = 1 / (Math.sqrt(2) - 1);

  /**
   * If the share s of a regressor's spread is noise, a slope has (1 + s) / (1 - s) times the bias
   * of its replicates. At this share that is {@link #MAX_BIAS_FACTOR}.
   */
  private static final double MAX_NOISE_SHARE = Math.sqrt(2) - 1;

  private final ReplicatePlan plan;
  private final BoundingContext context;
  private final Batch estimates;
  private final VariantRunner runner;

  /** By output after the keys, and by row. The variants hold differences, or NaN without a row. */
  private final double[][] values;

  /** The same for all groups, of which {@link #values} has only {@link #sampledShare}. */
  private final double[][] fullValues;

  private final double sampledShare;

  /** The variance of a result for all groups per that for the sampled ones, at equal scales. */
  private final double varianceRatio;

  private final List<double[][]> replicates = new ArrayList<>();
  private final List<double[][]> commonShifts = new ArrayList<>();
  private final List<double[][]> unseenShifts = new ArrayList<>();
  private final double[][] scalingChanges;
  private final double[][] roundingChanges;
  private final double[][] biasChanges;
  private final double[][] thinningChanges;
  private final double[][] covarianceBiases;
  private final Supplier<Optional<double[]>> noiseShares;
  private final double normalQuantile;
  private final double studentQuantile;
  private final double maxFamilySize;
  private final double unseenDeviations;
  private final double[] designEffects;
  private final double missingShare;
  private final @Nullable BlockJackknife jackknife;
  private final Supplier<Boolean> readsEachGroupOnce;

  /** {@code fullPlan} reads a random {@code givenShare} of the groups; the margins are for all. */
  public ReplicateEnvelope(ReplicatePlan fullPlan, double givenShare, BoundingContext context) {
    this(
        fullPlan,
        givenShare,
        givenShare == 1 && hasConcentratedErrors(fullPlan, 1, context),
        context);
  }

  /**
   * @param isConcentrated whether {@code fullPlan} also has all the largest groups, on which the
   *     errors depend, so that no subsample may replace it
   */
  public ReplicateEnvelope(
      ReplicatePlan fullPlan, double givenShare, boolean isConcentrated, BoundingContext context) {
    this.context = context;
    // The same sample gets the same answer. A constant seed would repeat the error of the
    // replicates' own deviation in every sample, which Student's quantile does not allow for.
    RandomGenerator random =
        new SplittableRandom(
            fullPlan.inputs().stream()
                .flatMap(input -> input.getErrors().columns().values().stream())
                .mapToLong(column -> Arrays.hashCode(column.estimates()))
                .sum());
    double groupCount = fullPlan.countGroups();
    sampledShare = isConcentrated ? givenShare : chooseShare(fullPlan, givenShare);
    // The errors of the largest groups do not average out over further groups.
    varianceRatio = isConcentrated ? 1 : sampledShare;
    plan = fullPlan.selectGroups(sampledShare, givenShare, random);
    boolean hasBlocks = givenShare == 1 && BlockJackknife.isApplicable(plan);
    int replicateCount =
        Math.clamp(
            Math.round(GROUP_BUDGET / (sampledShare * groupCount)),
            MIN_REPLICATE_COUNT,
            MAX_REPLICATE_COUNT);
    int drawCount =
        hasBlocks ? Math.min(replicateCount, MAX_PAIRED_REPLICATE_COUNT) / 2 : replicateCount;
    normalQuantile =
        NormalDistribution.of(0, 1).inverseSurvivalProbability(context.getErrorRate() / 2);
    studentQuantile =
        TDistribution.of(drawCount).inverseSurvivalProbability(context.getErrorRate() / 2);
    missingShare =
        plan.inputs().stream()
            .mapToDouble(input -> input.getErrors().missingShare())
            .max()
            .orElseThrow();
    estimates = fullPlan.computeResults(GroupReplicator::getEstimates, context);
    runner = new VariantRunner(plan, estimates, context);
    fullValues = runner.readValues(estimates);
    values = runner.getValues();
    jackknife = hasBlocks ? new BlockJackknife(plan, runner, context.getErrorRate()) : null;
    for (int index = 0; index < drawCount; index++) {
      if (hasBlocks) {
        long pairSeed = random.nextLong();
        addReplicate(false, new SplittableRandom(pairSeed));
        addReplicate(true, new SplittableRandom(pairSeed));
      } else {
        addReplicate(index % 2 == 1, random);
      }
    }
    scalingChanges = runner.measureChanges(GroupReplicator::unscaleSparseGroups);
    roundingChanges = runner.measureChanges(GroupReplicator::roundEvenly);
    commonShifts.add(measureCommonEvent(GroupReplicator::shiftValues));
    commonShifts.add(measureCommonEvent((input, quantile) -> input.dropGroups(quantile, random)));
    ErrorCorrelations correlations = new ErrorCorrelations(plan, runner);
    maxFamilySize = correlations.getMaxFamilySize();
    designEffects = correlations.boundDesignEffects(sampledShare);
    unseenDeviations =
        plan.inputs().stream()
                .mapToDouble(input -> input.getErrors().standardizeUnseenAmount())
                .max()
                .orElseThrow()
            / Math.sqrt(sampledShare);
    if (plan.inputs().stream().anyMatch(GroupReplicator::hasUnseenAmount)) {
      for (int index = 0; index < replicateCount * 3 / 4; index++) {
        boolean isHigh = index % 2 == 0;
        boolean prefersNoisyGroups = index >= replicateCount / 2;
        unseenShifts.add(
            runner.measureChanges(
                input -> input.addUnseenAmounts(isHigh, 0, prefersNoisyGroups, random.nextLong())));
      }
    }
    plan.inputs().forEach(this::measureInfluentialRows);
    long seed = random.nextLong();
    boolean hasUnseenGroups =
        plan.inputs().stream().anyMatch(input -> input.getErrors().unseenGroupCount() > 0);
    if (hasUnseenGroups) {
      unseenShifts.add(runner.measureChanges(input -> input.addUnseenGroups(random)));
    }
    covarianceBiases = correlations.measureCovarianceBiases(seed);
    biasChanges = runner.measureChanges(GroupReplicator::removeBiases);
    thinningChanges =
        comparesGroups()
            ? extrapolateThinning(replicateCount / 2, random)
            : new double[values.length][estimates.rowCount()];
    if (plan.inputs().stream().anyMatch(GroupReplicator::hasSeveralRowsPerRootKey)) {
      measureUnseenRootKeys(replicateCount / 2, random);
    }
    readsEachGroupOnce =
        Suppliers.memoize(
            () -> plan.isSeparable() && !comparesGroups() && !plan.repeatsGroups(context));
    noiseShares =
        Suppliers.memoize(() -> ReplicateBounder.runVariants(() -> measureNoiseShares(seed)));
  }

  private static double chooseShare(ReplicatePlan plan, double givenShare) {
    return plan.isSeparable()
        ? givenShare * Math.min(1, (double) BlockDeletions.MAX_GROUP_COUNT / plan.countGroups())
        : 1;
  }

  /**
   * Returns how many of the largest groups {@link #hasConcentratedErrors} needs beside a random
   * {@code givenShare}.
   */
  public static int countLargestGroups(double givenShare) {
    return InfluentialGroups.countOmittedGroups(givenShare);
  }

  /**
   * Returns whether a uniform subsample would understate the errors, because a few groups hold
   * them.
   */
  public static boolean hasConcentratedErrors(
      ReplicatePlan plan, double givenShare, BoundingContext context) {
    double share = chooseShare(plan, givenShare);
    return share < 1
        && new InfluentialGroups(plan, context).hasConcentratedErrors(share, givenShare);
  }

  private void addReplicate(boolean isMirrored, RandomGenerator random) {
    replicates.add(runner.measureChanges(input -> input.drawReplicate(isMirrored, random)));
  }

  /**
   * All rows of a root key may be in one group. A square grows most by few large parts, and a count
   * above a threshold by the smallest parts that cross it, so {@code sizeCount} sizes are tried.
   */
  private void measureUnseenRootKeys(int sizeCount, RandomGenerator random) {
    for (int index = 1; index <= sizeCount; index++) {
      double concentration = (double) index / sizeCount;
      for (boolean isHigh : listUnseenEnds(plan.inputs())) {
        unseenShifts.add(
            runner.measureChanges(
                input -> input.addUnseenAmounts(isHigh, concentration, false, random.nextLong())));
      }
    }
  }

  /** One row and the whole amount move a ratio of two totals to different values. */
  private void measureInfluentialRows(GroupReplicator input) {
    for (int group : new InfluentialGroups(plan, context).findGroups(input)) {
      for (boolean isHigh : listUnseenEnds(List.of(input))) {
        for (boolean isOneRow :
            input.hasSeveralUnseenRows() ? List.of(true, false) : List.of(true)) {
          unseenShifts.add(
              runner.measureChanges(
                  other ->
                      other.equals(input)
                          ? input.concentrateAmounts(isHigh, isOneRow, index -> index == group)
                          : other.getEstimates()));
        }
      }
    }
  }

  /** Returns true for the high end of the unseen amounts, and false if they have a low end too. */
  private static List<Boolean> listUnseenEnds(List<GroupReplicator> inputs) {
    return inputs.stream().anyMatch(GroupReplicator::hasNegativeUnseenAmount)
        ? List.of(true, false)
        : List.of(true);
  }

  /** Returns the keys and the results at the estimates. */
  public Batch getEstimates() {
    return estimates;
  }

  boolean isSampled() {
    return sampledShare < 1;
  }

  /** Returns whether {@code row} has enough input rows, and all its results in every variant. */
  private boolean hasFiniteResults(int row) {
    int firstProbe = plan.results().size();
    for (int result = 0; result < firstProbe; result++) {
      if (!Double.isFinite(
          fullValues[result][row]
              + sumChanges(result, row, change -> change)
              + scalingChanges[result][row]
              + roundingChanges[result][row]
              + biasChanges[result][row]
              + thinningChanges[result][row]
              + covarianceBiases[result][row]
              + findUnseenChanges(result, row).getMagnitude())) {
        return false;
      }
    }
    return values[firstProbe][row] * plan.getTailShare() >= MIN_INPUT_ROW_COUNT;
  }

  /** Returns whether the replicates can bound every result of {@code row}. */
  public boolean isReliable(int row) {
    if (plan.inputs().stream()
        .map(GroupReplicator::getErrors)
        .anyMatch(errors -> errors.unseenGroupCount() > errors.getGroupCount())) {
      return false;
    }
    int firstProbe = plan.results().size();
    for (int probe = firstProbe; probe < values.length; probe += ReplicatePlan.PROBE_SIZE) {
      double squares = values[probe][row];
      double sum = values[probe + 2][row];
      // A count changes by its Σa, and any other value by at most the root of n·Σa².
      double magnitude = squares == sum ? sum : Math.sqrt(values[firstProbe][row] * squares);
      if (!(Math.abs(thinningChanges[probe + 2][row]) <= MAX_TURNOVER * magnitude)) {
        return false;
      }
    }
    if (!(measureTurnover(row) <= MAX_TURNOVER)) {
      return false;
    }
    // If nearly all rows vanish, every replicate has the same signed sum, which may be small by
    // chance.
    double rowCount = values[firstProbe][row];
    return hasFiniteResults(row)
        && Math.abs(sumChanges(firstProbe, row, change -> change)) / replicates.size()
            <= MAX_TURNOVER * rowCount;
  }

  /** Returns the largest share of an input of {@code row}, in squares, that a replicate changes. */
  private double measureTurnover(int row) {
    int firstProbe = plan.results().size();
    double turnover = 0;
    for (int probe = firstProbe; probe < values.length; probe += ReplicatePlan.PROBE_SIZE) {
      double squares = values[probe][row];
      double sum = values[probe + 2][row];
      // Noise inflates a spread, so it must be small beside the spread; a count has Σa² = Σa.
      double center = plan.measuresSpread() && squares != sum ? sum / values[firstProbe][row] : 0;
      double changedSquares = 0;
      for (double[][] changes : replicates) {
        double change = changes[probe + 1][row] - center * changes[firstProbe + 1][row];
        changedSquares += change * change / replicates.size();
      }
      if (changedSquares != 0) {
        turnover = Math.max(turnover, changedSquares / Math.max(0, squares - center * sum));
      }
    }
    return turnover;
  }

  /**
   * Of the groups that are exactly at a threshold, half are estimated on its wrong side. A quarter
   * change sides in a replicate, but equally many in each direction, so its mean shows no bias.
   */
  private double boundTieBias(int result, int row) {
    // The other terms cover a single such group.
    double turnover =
        Math.clamp(measureTurnover(row) - 1 / values[plan.results().size()][row], 0, MAX_TURNOVER);
    return comparesGroups() ? 2 * turnover * Math.abs(values[result][row]) : 0;
  }

  private boolean comparesGroups() {
    return plan.inputs().stream().anyMatch(input -> input.getErrors().areCompared());
  }

  public boolean hasBoundedResult(int row) {
    return isReliable(row)
        || IntStream.range(0, plan.results().size())
            .anyMatch(result -> !computeInterval(result, row).equals(Range.UNBOUNDED));
  }

  /** Returns whether further noise, and further unseen groups, hardly move a result on average. */
  public boolean hasSmallBias(int result, int row) {
    double bias =
        Math.max(MAX_BIAS_FACTOR, 1 / (1 - missingShare))
                * Math.abs(sumChanges(result, row, change -> change))
                / replicates.size()
            + Math.abs(biasChanges[result][row])
            + Math.abs(roundingChanges[result][row])
            + boundTieBias(result, row);
    // A group that vanishes takes its totals along, whereas those of an unseen one are in the seen
    // ones.
    int firstProbe = plan.results().size();
    double unseenShare =
        Math.abs(sumChanges(firstProbe, row, change -> change))
            / replicates.size()
            / values[firstProbe][row]
            / (1 - missingShare);
    Range interval = computeInterval(result, row);
    // Beside its value alone, the bias of a slope near 0 would never be small.
    double margin = jackknife == null ? 0 : jackknife.computeMargin(result, row);
    double scale =
        Math.max(Math.abs(fullValues[result][row]), Double.isFinite(margin) ? margin : 0);
    return unseenShare <= MAX_RELATIVE_BIAS
        && !interval.equals(Range.UNBOUNDED)
        && bias * getSampleScale(result) <= MAX_RELATIVE_BIAS * scale;
  }

  /** Returns the interval of one of {@link ReplicatePlan#results}, which may be unbounded. */
  public Range computeInterval(int result, int row) {
    double estimate = fullValues[result][row];
    if (isReliable(row)) {
      return computeMargins(result, row).addOffset(estimate);
    }
    // A regression has no finite worst case, so its replicates are extrapolated.
    boolean canExtrapolate =
        !ReplicatePlan.findSpreadDivisors(plan.results().get(result)).isEmpty()
            && hasFiniteResults(row)
            && noiseShares.get().filter(shares -> shares[row] <= MAX_NOISE_SHARE).isPresent();
    if (!canExtrapolate) {
      return boundSumOfTotals(result, row);
    }
    // Each group that vanishes in a replicate stands for up to 1 + r unseen ones.
    double margin = computeMargins(result, row).getMagnitude() / (1 - missingShare);
    return new Range(estimate - margin, estimate + margin);
  }

  /** A plain sum of totals is itself a total, however many of its groups are unseen. */
  private Range boundSumOfTotals(int result, int row) {
    GroupErrors.Column total = plan.findSummedTotal(plan.results().get(result)).orElse(null);
    if (jackknife == null
        || total == null
        || values[plan.results().size()][row] < MIN_INPUT_ROW_COUNT
        || !readsEachGroupOnce.get()) {
      return Range.UNBOUNDED;
    }
    double margin = jackknife.computeMargin(result, row) + total.unseen().overall().getMagnitude();
    // The estimate of each group is rounded to its type, and all may be rounded the same way.
    double rounding =
        values[plan.results().size()][row]
            / 2
            * ValueEncoding.getResolution(
                plan.results().get(result).type(), fullValues[result][row]);
    return Double.isFinite(margin + rounding)
        ? new Range(-margin - rounding, margin + rounding).addOffset(fullValues[result][row])
        : Range.UNBOUNDED;
  }

  private Range computeMargins(int result, int row) {
    double estimate = fullValues[result][row];
    double meanChange = sumChanges(result, row, change -> change) / replicates.size();
    double meanSquare = sumChanges(result, row, change -> change * change) / replicates.size();
    double variance = Math.max(0, meanSquare - meanChange * meanChange);
    double deviation = Math.sqrt(variance * varianceRatio);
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
            findLargestChange(replicates, result, row) * Math.sqrt(varianceRatio),
            studentQuantile * deviation + Math.abs(bias));
    double randomMargin = independentMargin - Math.abs(bias);
    double margin = boundCorrelatedErrors(result, row, randomMargin, Math.abs(bias));
    Range sampling = new Range(-margin, margin);
    // Rows in random groups cancel too, so the unseen amount also counts like that much error.
    double oneSidedChange =
        randomMargin == 0 ? 0 : randomMargin / normalQuantile * unseenDeviations;
    Range unseen =
        findUnseenChanges(result, row)
            .scaleRange(getUnseenFactor())
            .spanRange(new Range(-oneSidedChange, oneSidedChange));
    double tieMargin = independentMargin + boundTieBias(result, row);
    Range changes =
        sampling
            .spanRange(new Range(-tieMargin, tieMargin))
            .spanRange(sampling.addOffset((1 - MAX_BIAS_FACTOR) * bias))
            .spanRange(sampling.addOffset(scalingChanges[result][row]))
            .spanRange(sampling.addOffset(biasChanges[result][row]))
            .spanRange(sampling.addOffset(MAX_BIAS_FACTOR * thinningChanges[result][row]))
            .spanRange(
                new Range(-independentMargin, independentMargin)
                    .addOffset(roundingChanges[result][row]))
            .addRange(unseen);
    double resolution =
        2 * ValueEncoding.getResolution(plan.results().get(result).type(), estimate);
    return changes.scaleRange(getSampleScale(result)).spanRange(new Range(-resolution, resolution));
  }

  /** Widens {@code randomMargin}, that of independent groups, for families that span groups. */
  private double boundCorrelatedErrors(int result, int row, double randomMargin, double bias) {
    double measuredMargin = jackknife == null ? Double.NaN : jackknife.computeMargin(result, row);
    boolean isMeasured = Double.isFinite(measuredMargin);
    double clusteredMargin =
        (isMeasured
                ? Math.max(measuredMargin, randomMargin)
                : randomMargin * Math.sqrt(designEffects[row]))
            + bias
            + covarianceBiases[result][row];
    // A deletion is scaled linearly, which understates how many groups cross a threshold together.
    if (isMeasured && !comparesGroups()) {
      return clusteredMargin;
    }
    // The groups that decide a result may have larger families than the others of its row.
    double commonMargin =
        Math.min(
            findLargestChange(commonShifts, result, row), randomMargin * Math.sqrt(maxFamilySize));
    return Math.max(clusteredMargin, commonMargin);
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
    double[][] changes = runner.measureChanges(input -> event.apply(input, quantile));
    for (double[] column : changes) {
      Arrays.setAll(column, row -> column[row] * normalQuantile / quantile);
    }
    return changes;
  }

  /**
   * Returns the change to a second estimate, which scales no small group. Such a group is either
   * complete or lacks a whole unit, so a scaled total and all its replicates may lie on one side of
   * a threshold that a loss crosses. Each seen unit stands for r missing ones, so the missing units
   * add 1 + r times what the seen totals lose if each of their units is lost at the missing share.
   */
  private double[][] extrapolateThinning(int drawCount, RandomGenerator random) {
    double[][] unscaled = runner.measureChanges(input -> input.thinSmallGroups(0, random));
    double[][] changes = Arrays.stream(unscaled).map(double[]::clone).toArray(double[][]::new);
    for (int draw = 0; draw < drawCount; draw++) {
      double[][] thinned =
          runner.measureChanges(
              input -> input.thinSmallGroups(input.getErrors().missingShare(), random));
      for (int output = 0; output < changes.length; output++) {
        for (int row = 0; row < changes[output].length; row++) {
          changes[output][row] +=
              (unscaled[output][row] - thinned[output][row]) / (1 - missingShare) / drawCount;
        }
      }
    }
    return changes;
  }

  /**
   * Returns, by row, the largest share of a divisor's spread that is noise. As much noise again
   * raises the spread by that share, and the linear terms of a mirrored pair of variants cancel.
   */
  private double[] measureNoiseShares(long seed) {
    VariantRunner divisors =
        new VariantRunner(plan.selectSpreadDivisors(context), estimates, context);
    double[][] losses =
        divisors.measureChanges(input -> input.drawJointErrors(input.getOutputs(), false, seed));
    double[][] gains =
        divisors.measureChanges(input -> input.drawJointErrors(input.getOutputs(), true, seed));
    double[] shares = new double[estimates.rowCount()];
    for (int divisor = 0; divisor < losses.length; divisor++) {
      for (int row = 0; row < shares.length; row++) {
        double noise = (losses[divisor][row] + gains[divisor][row]) / 2;
        shares[row] = Math.max(shares[row], Math.abs(noise / divisors.getValues()[divisor][row]));
      }
    }
    return shares;
  }
}
