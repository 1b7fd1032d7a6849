package dev.cohash.estimation.bounds.replicate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.BlockDeletions;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Produces variants of estimated groups that differ from the estimates as the estimates differ from
 * the truth. Each variant has the same columns: those of {@link #getOutputs}.
 */
final class GroupReplicator {
  /** With a larger mean, a binomial count is drawn from the normal distribution. */
  private static final double MAX_INVERTED_MEAN = 10;

  private static final int SMOOTH_DIGITS = 13;

  private final GroupErrors errors;
  private final List<GroupErrors.Column> columns;
  private final Map<Expression, Variable> variables;
  private final Variable sign;
  private final DoubleVector signs;

  /** For each total to which some group has no contribution, the 0 or NaN that it then is. */
  private final Map<Expression, Double> emptyValues = new HashMap<>();

  private GroupReplicator(
      GroupErrors errors,
      Map<Expression, Variable> variables,
      Variable sign,
      RandomGenerator random) {
    this.errors = errors;
    this.variables = variables;
    this.sign = sign;
    errors
        .columns()
        .forEach(
            (value, column) ->
                Arrays.stream(column.estimates())
                    .filter(
                        estimate -> column.isTotal() && (estimate == 0 || Double.isNaN(estimate)))
                    .max()
                    .ifPresent(empty -> emptyValues.put(value, empty)));
    columns =
        errors.columns().entrySet().stream()
            .map(
                entry ->
                    entry.getKey().type().kind().isInteger()
                        ? entry.getValue().roundEstimates()
                        : entry.getValue())
            .toList();
    signs =
        new DoubleVector(
            random.doubles(errors.getGroupCount()).map(draw -> draw < 0.5 ? -1 : 1).toArray(),
            null);
  }

  static GroupReplicator createReplicator(
      GroupErrors errors, BoundingContext context, RandomGenerator random) {
    Map<Expression, Variable> variables = new LinkedHashMap<>();
    errors
        .columns()
        .forEach(
            (value, column) ->
                variables.put(
                    value,
                    value instanceof Variable total
                        ? total
                        : context.createVariable("smooth", chooseType(value, column))));
    return new GroupReplicator(
        errors, variables, context.createVariable("sign", DataType.DOUBLE), random);
  }

  /** Converting a double to a numeric is slow, so a numeric gets a scale that suits its values. */
  private static DataType chooseType(Expression smooth, GroupErrors.Column column) {
    double magnitude =
        Arrays.stream(column.estimates())
            .map(Math::abs)
            .filter(Double::isFinite)
            .reduce(1, Math::max);
    int scale = SMOOTH_DIGITS - (int) Math.ceil(Math.log10(magnitude));
    return smooth.type().kind() == TypeKind.NUMERIC && scale >= SMOOTH_DIGITS / 2
        ? DataType.createNumeric(SMOOTH_DIGITS + 5, scale)
        : DataType.DOUBLE;
  }

  /** Returns a replicator with the same columns for about {@code share} of the groups. */
  GroupReplicator selectGroups(double share, double givenShare, RandomGenerator random) {
    return share < 1
        ? new GroupReplicator(
            errors.selectGroups(share, givenShare, random), variables, sign, random)
        : this;
  }

  GroupErrors getErrors() {
    return errors;
  }

  /** Returns the column that holds a random 1 or -1, which a group has in every variant. */
  Variable getSign() {
    return sign;
  }

  /** Returns the column of each total, and of each smooth expression. */
  Map<Expression, Variable> getVariables() {
    return variables;
  }

  List<Variable> getOutputs() {
    return Stream.of(errors.certainColumns().outputs(), variables.values(), List.of(sign))
        .<Variable>flatMap(Collection::stream)
        .toList();
  }

  Batch getEstimates() {
    return createRows(GroupErrors.Column::estimates, _ -> true);
  }

  /** Returns a variant of all groups with {@code values} in the column of {@link #getSign}. */
  static Batch replaceSigns(Batch rows, double[] values) {
    List<Vector> vectors = new ArrayList<>(rows.columns());
    vectors.set(vectors.size() - 1, new DoubleVector(values, null));
    return new Batch(rows.types(), vectors, rows.rowCount());
  }

  /** Returns a variant of all groups with their indexes in the column of {@link #getSign}. */
  static Batch numberGroups(Batch rows) {
    return replaceSigns(rows, IntStream.range(0, rows.rowCount()).asDoubleStream().toArray());
  }

  /**
   * Lets each group lose further units by itself. The truth differs from the estimates in the other
   * direction, so with {@code isMirrored} the values gain what they would lose.
   */
  Batch drawReplicate(boolean isMirrored, RandomGenerator random) {
    double[] fractions = random.doubles(errors.getGroupCount()).toArray();
    Map<Expression, double[]> emptiedTotals = new HashMap<>();
    emptyValues.forEach(
        (total, empty) ->
            emptiedTotals.put(total, emptyTotals(getColumn(total), empty, fractions)));
    return createRows(
        column -> {
          double[] values = drawValues(column, isMirrored ? -1 : 1, random);
          if (!emptiedTotals.isEmpty()) {
            double[] before = column.formula().apply(total -> getColumn(total).estimates());
            double[] after =
                column
                    .formula()
                    .apply(
                        total -> emptiedTotals.getOrDefault(total, getColumn(total).estimates()));
            Arrays.setAll(
                values, group -> before[group] == after[group] ? values[group] : after[group]);
          }
          return values;
        },
        group -> fractions[group] >= getLossProbability(group));
  }

  /**
   * Lets each group lose the same units in all of the {@code changed} columns, so that their errors
   * are perfectly correlated. No group vanishes. Equal seeds lose equal units.
   */
  Batch drawJointErrors(Collection<Variable> changed, boolean isMirrored, long seed) {
    return createRows(
        column ->
            changed.contains(getVariable(column))
                ? drawValues(column, isMirrored ? -1 : 1, new SplittableRandom(seed))
                : column.estimates(),
        _ -> true);
  }

  /** Returns the groups as they would be estimated without the units of {@code block}. */
  Batch deleteBlock(int block) {
    BlockDeletions blocks = requireNonNull(errors.blocks());
    return createRows(
        column ->
            column.formula().apply(total -> requireNonNull(blocks.estimates().get(total))[block]),
        group -> blocks.soleBlocks()[group] != block);
  }

  private Variable getVariable(GroupErrors.Column column) {
    return List.copyOf(variables.values()).get(columns.indexOf(column));
  }

  /**
   * A total to which only some of a group's units contribute may lose them all, although the group
   * remains. Their effective number is (Σy)²/Σy².
   *
   * @param fractions for each group, a uniform random number
   */
  private double[] emptyTotals(GroupErrors.Column column, double emptyValue, double[] fractions) {
    double[] values = column.estimates().clone();
    for (int group = 0; group < values.length; group++) {
      double unitCount =
          column.missingShare() * Math.pow(values[group] / column.standardErrors()[group], 2);
      if (fractions[group] < errors.missingShare()
          && fractions[group] < Math.pow(errors.missingShare(), unitCount)) {
        values[group] = emptyValue;
      }
    }
    return values;
  }

  private GroupErrors.Column getColumn(Expression value) {
    return requireNonNull(errors.columns().get(value));
  }

  /** Undoes the scaling of the totals of the groups that most likely lack nothing. */
  Batch unscaleSparseGroups() {
    double share = errors.missingShare();
    double maxSupport = Math.log(0.5) / Math.log1p(-share);
    return createRows(
        column ->
            IntStream.range(0, errors.getGroupCount())
                .mapToDouble(
                    group ->
                        column.estimates()[group]
                            * (column.isTotal() && errors.supports()[group] <= maxSupport
                                ? 1 - share
                                : 1))
                .toArray(),
        _ -> true);
  }

  /** Subtracts the bias of each formula. */
  Batch removeBiases() {
    return createShiftedRows(
        column ->
            IntStream.range(0, errors.getGroupCount())
                .mapToDouble(group -> column.estimates()[group] - column.biases()[group])
                .toArray());
  }

  /**
   * Returns the seen totals of the groups that are expected to lack at most one unit, after each of
   * their units is lost with {@code lossProbability}. The other groups keep their estimates.
   */
  Batch thinSmallGroups(double lossProbability, RandomGenerator random) {
    double[] supports = errors.supports();
    IntPredicate isSmall = group -> supports[group] * errors.missingShare() <= 1;
    double[] keptShares = new double[supports.length];
    Arrays.setAll(
        keptShares,
        group ->
            isSmall.test(group) && lossProbability > 0
                ? 1
                    - drawBinomial(
                            supports[group], lossProbability, supports[group], random.nextDouble())
                        / supports[group]
                : 1);
    List<GroupErrors.Column> unrounded = List.copyOf(errors.columns().values());
    return createRows(
        column -> {
          double[] values = unrounded.get(columns.indexOf(column)).estimates().clone();
          if (column.isTotal()) {
            Arrays.setAll(
                values,
                group ->
                    values[group]
                        * (isSmall.test(group)
                            ? (1 - column.missingShare()) * keptShares[group]
                            : 1));
          }
          return values;
        },
        group -> keptShares[group] > 0);
  }

  /** Rounds integers without the bias of the estimates, of which only the larger ones round up. */
  Batch roundEvenly() {
    List<GroupErrors.Column> unrounded = List.copyOf(errors.columns().values());
    return createShiftedRows(column -> unrounded.get(columns.indexOf(column)).estimates().clone());
  }

  /** Raises every value by {@code quantile} standard errors, as if all errors were one. */
  Batch shiftValues(double quantile) {
    return createShiftedRows(
        column ->
            IntStream.range(0, errors.getGroupCount())
                .mapToDouble(
                    group -> column.estimates()[group] + quantile * column.standardErrors()[group])
                .toArray());
  }

  /** Drops as many groups as would be lost at {@code quantile} if all losses were one event. */
  Batch dropGroups(double quantile, RandomGenerator random) {
    return createRows(
        GroupErrors.Column::estimates,
        group ->
            random.nextDouble()
                >= quantile
                    * Math.sqrt(getLossProbability(group) * (1 - getLossProbability(group))));
  }

  /**
   * Appends the groups that only unseen root keys may have, at most as many as there are. Each is a
   * random group with the totals of one of its units.
   */
  Batch addUnseenGroups(RandomGenerator random) {
    int groupCount = errors.getGroupCount();
    int[] models =
        random
            .ints(
                (long) Math.ceil(Math.min(errors.unseenGroupCount(), groupCount)),
                0,
                Math.max(1, groupCount))
            .toArray();
    Batch added =
        createRows(
            column ->
                IntStream.range(0, groupCount)
                    .mapToDouble(
                        group ->
                            column.estimates()[group]
                                * (column.isTotal()
                                    ? (1 - errors.missingShare()) / errors.supports()[group]
                                    : 1))
                    .toArray(),
            _ -> true);
    return Batch.concatenateBatches(
        added.types(), List.of(getEstimates(), added.selectRows(models)));
  }

  boolean hasUnseenAmount() {
    return columns.stream().anyMatch(column -> column.unseen().overall().getMagnitude() > 0);
  }

  boolean hasSeveralRowsPerRootKey() {
    return hasUnseenAmount()
        && columns.stream()
            .map(GroupErrors.Column::unseen)
            .anyMatch(unseen -> unseen.perRootKey() > unseen.perRow());
  }

  /** Returns whether an unseen amount exceeds what one row can hold. */
  boolean hasSeveralUnseenRows() {
    return columns.stream()
        .map(GroupErrors.Column::unseen)
        .anyMatch(unseen -> unseen.overall().getMagnitude() > unseen.perRow());
  }

  /**
   * Adds one end of each unseen amount to random groups, as the fewest parts that can hold it.
   *
   * @param concentration see {@link GroupErrors.UnseenAmounts#getPartSize}
   * @param prefersNoisyGroups whether a group is drawn in proportion to its variance, because large
   *     contributions recur where they were seen
   */
  Batch addUnseenAmounts(
      boolean isHigh, double concentration, boolean prefersNoisyGroups, long seed) {
    double[] weights = accumulateWeights(prefersNoisyGroups);
    return changeTotals(
        column -> {
          double[] values = column.estimates().clone();
          double amount =
              isHigh ? column.unseen().overall().high() : column.unseen().overall().low();
          int partCount =
              Math.clamp(
                  (long) (Math.abs(amount) / column.unseen().getPartSize(concentration)),
                  1,
                  values.length);
          // The same seed puts the parts of all totals into the same groups.
          drawGroups(weights, new SplittableRandom(seed).doubles(partCount))
              .forEach(group -> values[group] += amount / partCount);
          return values;
        });
  }

  /** Adds one end of each unseen amount, or as much as one row can hold, to the selected groups. */
  Batch concentrateAmounts(boolean isHigh, boolean isOneRow, IntPredicate isSelected) {
    return changeTotals(
        column -> {
          Range overall = column.unseen().overall();
          double limit = isOneRow ? column.unseen().perRow() : Double.POSITIVE_INFINITY;
          double amount = Math.clamp(isHigh ? overall.high() : overall.low(), -limit, limit);
          return IntStream.range(0, errors.getGroupCount())
              .mapToDouble(
                  group -> column.estimates()[group] + (isSelected.test(group) ? amount : 0))
              .toArray();
        });
  }

  boolean hasNegativeUnseenAmount() {
    return columns.stream().anyMatch(column -> column.unseen().overall().low() < 0);
  }

  /**
   * Returns the running sum of equal weights, or of the groups' shares of each total's variance.
   */
  private double[] accumulateWeights(boolean prefersNoisyGroups) {
    double[] weights = new double[errors.getGroupCount()];
    Arrays.fill(weights, Double.MIN_NORMAL);
    for (GroupErrors.Column column : columns) {
      if (prefersNoisyGroups && column.isTotal()) {
        double[] variances =
            Arrays.stream(column.standardErrors())
                .map(error -> error > 0 ? error * error : 0)
                .toArray();
        double sum = Math.max(Double.MIN_NORMAL, Arrays.stream(variances).sum());
        Arrays.setAll(weights, group -> weights[group] + variances[group] / sum);
      }
    }
    for (int group = 1; group < weights.length; group++) {
      weights[group] += weights[group - 1];
    }
    return weights;
  }

  private static IntStream drawGroups(double[] weights, DoubleStream fractions) {
    return fractions
        .mapToInt(fraction -> Arrays.binarySearch(weights, fraction * weights[weights.length - 1]))
        .map(index -> Math.min(index < 0 ? ~index : index, weights.length - 1));
  }

  private Batch changeTotals(Function<GroupErrors.Column, double[]> change) {
    return createShiftedRows(
        column ->
            column.isTotal()
                ? change.apply(column)
                : column.formula().apply(total -> change.apply(getColumn(total))));
  }

  /** Returns the probability that all the units in which a group was seen are missing. */
  private double getLossProbability(int group) {
    return Math.pow(errors.missingShare(), errors.supports()[group]);
  }

  private double[] drawValues(GroupErrors.Column column, double direction, RandomGenerator random) {
    double[] values = new double[errors.getGroupCount()];
    for (int group = 0; group < values.length; group++) {
      double support = errors.supports()[group];
      double estimate = column.estimates()[group];
      double standardError = column.standardErrors()[group];
      double peak = column.peaks()[group] / (1 - column.missingShare());
      double peakShare = column.missingShare() * Math.pow(peak / standardError, 2);
      double value = estimate + direction * drawDeviate(support, peakShare, random) * standardError;
      // Some unit remains, so a clearly signed value does not reach zero.
      double restShare = 1 - peak / Math.abs(estimate);
      double minShare = restShare > 0 ? Math.min(restShare, 1 / (support + 1)) : 1 / (support + 1);
      values[group] =
          standardError < Math.abs(estimate) && value / estimate < minShare
              ? estimate * minShare
              : value;
    }
    return values;
  }

  /**
   * Returns the standardized error of a group whose largest unit has {@code peakShare} of its
   * variance, and whose other units are equal. A function such as 1 / x changes most when that unit
   * is lost.
   */
  private double drawDeviate(double support, double peakShare, RandomGenerator random) {
    double share = errors.missingShare();
    double lostCount = drawLostCount(support, random);
    double lostPeakCount = lostCount > 0 && random.nextDouble() * support < lostCount ? 1 : 0;
    double weight = peakShare * support > 1 ? Math.min(1, peakShare) : 1 / support;
    double otherError =
        support > 1
            ? ((support - 1) * share - (lostCount - lostPeakCount))
                * Math.sqrt((1 - weight) / (support - 1))
            : 0;
    return ((share - lostPeakCount) * Math.sqrt(weight) + otherError)
        / Math.sqrt(share * (1 - share));
  }

  /** Returns how many of a group's {@code support} units are lost, given that not all are. */
  private double drawLostCount(double support, RandomGenerator random) {
    double share = errors.missingShare();
    double mean = support * share;
    if (mean > MAX_INVERTED_MEAN) {
      return Math.clamp(random.nextGaussian(mean, Math.sqrt(mean * (1 - share))), 0, support - 1);
    }
    return drawBinomial(support, share, support - 1, random.nextDouble());
  }

  /** Inverts the binomial distribution at {@code fraction}, for a count up to {@code maxCount}. */
  private static double drawBinomial(
      double support, double share, double maxCount, double fraction) {
    double remainder = fraction;
    // The probability of no loss is at least 1 - mean.
    if (remainder < 1 - support * share) {
      return 0;
    }
    double probability = Math.pow(1 - share, support);
    int count = 0;
    for (; count < maxCount && remainder >= probability; count++) {
      remainder -= probability;
      probability *= (support - count) / (count + 1) * share / (1 - share);
    }
    return count;
  }

  /** Integers carry their remainders to the next group, or rounding would undo a small shift. */
  private Batch createShiftedRows(Function<GroupErrors.Column, double[]> shift) {
    return createRows(
        column -> {
          double[] values = shift.apply(column);
          if (getVariable(column).type().kind().isInteger()) {
            double remainder = 0;
            for (int group = 0; group < values.length; group++) {
              double exact = values[group] + remainder;
              values[group] = Math.rint(exact);
              remainder = Double.isFinite(exact) ? exact - values[group] : remainder;
            }
          }
          return values;
        },
        _ -> true);
  }

  private Batch createRows(Function<GroupErrors.Column, double[]> values, IntPredicate isKept) {
    List<Vector> vectors = new ArrayList<>(errors.certainColumns().rows().columns());
    Streams.forEachPair(
        variables.values().stream(),
        columns.stream(),
        (variable, column) ->
            vectors.add(ValueEncoding.decodeColumn(variable.type(), values.apply(column))));
    vectors.add(signs);
    Batch rows =
        new Batch(
            getOutputs().stream().map(Variable::type).toList(), vectors, errors.getGroupCount());
    int[] keptGroups = IntStream.range(0, rows.rowCount()).filter(isKept).toArray();
    return keptGroups.length == rows.rowCount() ? rows : rows.selectRows(keptGroups);
  }
}
