package dev.cohash.estimation.statistics;

import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.estimation.bounds.Range;
import dev.cohash.estimation.manifest.Covariate;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.ManifestProfile;
import dev.cohash.estimation.manifest.NamedPartitions;
import dev.cohash.estimation.manifest.OutlierPartitions;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Classifies the partitions of one round by how their rows enter an estimate. */
public final class PartitionSample {
  /** With a larger share of cut-off partitions, the included ones say nothing about them. */
  private static final double MAX_CUT_OFF_SHARE = 0.02;

  /** A family this many times the typical largest one is heavy by its rows, not by their values. */
  private static final double HEAVY_KEY_FACTOR = 5;

  /**
   * The sums of one covariate.
   *
   * @param sum with {@code squares}, over the included partitions that are not outliers
   * @param ratio the covariate of the partitions that are missing at random, relative to {@code
   *     sum}
   * @param cutOffRatio the same for the partitions that were cut off
   * @param heavyKeys describes the part of {@code ratio} that is due to heavy keys that spread over
   *     groups
   */
  record Weights(
      int partitionCount,
      double sum,
      double squares,
      double ratio,
      double cutOffRatio,
      HeavyKeyShares heavyKeys) {

    /** Returns the probability that a given family is missing at random. */
    double getMissingShare() {
      return ratio / (1 + ratio);
    }
  }

  private final RowSource source;
  private final BitSet outliers;
  private final BitSet oversizedOnly;
  private final BitSet largeFamilies;
  private final boolean groupsFamilies;
  private final BitSet regular;
  private final BitSet missing = new BitSet();
  private final BitSet cutOff;
  private final int cutOffCount;

  /** The missing outliers whose heavy keys spread over the groups. */
  private final BitSet heavyKeys = new BitSet();

  private final int @Nullable [] namedKeyCounts;
  private final PartitionSummary missingSummary;
  private final PartitionSummary includedSummary;
  private final PartitionSummary cutOffSummary;
  private final PartitionSummary ordinaryMissingSummary;
  private final Map<Covariate, Weights> weights = new HashMap<>();
  private final Weights rowWeights;

  public PartitionSample(
      RowSource source, FragmentResult result, OutlierPartitions outlierPartitions) {
    this.source = source;
    outliers = outlierPartitions.all();
    oversizedOnly = outlierPartitions.oversizedOnly();
    largeFamilies = outlierPartitions.largeFamilies();
    groupsFamilies = outlierPartitions.groupsFamilies();
    Manifest manifest = source.getManifest();
    namedKeyCounts = NamedPartitions.countNamedKeys(source).orElse(null);
    for (int partition = 0; partition < manifest.partitions().size(); partition++) {
      boolean isRelevant = namedKeyCounts == null || namedKeyCounts[partition] > 0;
      missing.set(partition, isRelevant && !result.includedPartitions().get(partition));
    }
    regular = subtractSets(result.includedPartitions(), outliers);
    cutOff =
        (BitSet)
            result.missingPartitions().getOrDefault(MissingReason.CUT_OFF, new BitSet()).clone();
    cutOff.and(missing);
    cutOffCount = cutOff.cardinality();
    if (!groupsFamilies) {
      outliers.stream().filter(missing::get).filter(this::hasHeavyKey).forEach(heavyKeys::set);
    }
    missingSummary = source.getProfile().summarizePartitions(missing);
    includedSummary = source.getProfile().summarizePartitions(result.includedPartitions());
    cutOffSummary = source.getProfile().summarizePartitions(cutOff);
    ordinaryMissingSummary =
        source.getProfile().summarizePartitions(subtractSets(missing, outliers));
    rowWeights = getWeights(source.getRowCovariate());
  }

  public RowSource getSource() {
    return source;
  }

  /** Returns whether the manifest proves that the missing partitions hold no row of the plan. */
  public boolean isComplete() {
    return missing.isEmpty() || source.getMaxRowCount(missingSummary, Extent.TOTAL) == 0;
  }

  /** Returns whether the included partitions say anything about the missing ones. */
  boolean isRepresentative() {
    return namedKeyCounts == null && rowWeights.sum() > 0;
  }

  boolean groupsFamilies() {
    return groupsFamilies;
  }

  boolean hasCutOffPartitions() {
    return cutOffCount > 0;
  }

  int getCutOffCount() {
    return cutOffCount;
  }

  /**
   * Returns whether so few partitions were cut off that they resemble the largest included ones.
   */
  boolean hasFewCutOffPartitions() {
    return cutOffCount <= MAX_CUT_OFF_SHARE * rowWeights.partitionCount();
  }

  PartitionSummary getMissingSummary() {
    return missingSummary;
  }

  PartitionSummary getIncludedSummary() {
    return includedSummary;
  }

  PartitionSummary getCutOffSummary() {
    return cutOffSummary;
  }

  /** Summarizes the missing partitions that are not outliers. */
  PartitionSummary getOrdinaryMissingSummary() {
    return ordinaryMissingSummary;
  }

  Weights getRowWeights() {
    return rowWeights;
  }

  /** Returns the rows of the largest family in {@code summary}, per row of a typical partition. */
  double getFamilyShare(PartitionSummary summary) {
    Covariate rows = source.getRowCovariate();
    return (double) summary.getRowCount(rows.tableId(), Extent.FAMILY)
        / Math.max(1, source.getProfile().getDistribution(rows).typicalValue());
  }

  /** Returns the rows that are missing per seen row. */
  double getRowRatio() {
    return rowWeights.ratio() + rowWeights.cutOffRatio();
  }

  /** Returns the statistics of each missing outlier partition that may add to any one group. */
  List<PartitionSummary> getMissingOutliers() {
    return subtractSets(outliers, heavyKeys).stream()
        .filter(missing::get)
        .mapToObj(this::getSummary)
        .toList();
  }

  /**
   * Returns the statistics of the missing ordinary partitions whose family may dominate a group.
   */
  List<PartitionSummary> getMissingLargeFamilies() {
    return groupsFamilies
        ? largeFamilies.stream().filter(missing::get).mapToObj(this::getSummary).toList()
        : List.of();
  }

  /** Returns the statistics of the other missing outliers, whose rows spread over the groups. */
  List<PartitionSummary> getMissingHeavyKeys() {
    return heavyKeys.stream().mapToObj(this::getSummary).toList();
  }

  /**
   * Returns the hard range of a quantity in the missing partitions, given its range in any rows.
   */
  Range getHardRange(BiFunction<PartitionSummary, Extent, Range> rangeOfRows) {
    Range total = rangeOfRows.apply(missingSummary, Extent.TOTAL);
    if (namedKeyCounts == null) {
      return total;
    }
    int keyCount = missing.stream().map(partition -> namedKeyCounts[partition]).sum();
    return total.intersectRange(
        rangeOfRows.apply(missingSummary, Extent.FAMILY).scaleRange(keyCount));
  }

  Weights getWeights(Covariate covariate) {
    return weights.computeIfAbsent(covariate, this::computeWeights);
  }

  private Weights computeWeights(Covariate covariate) {
    ManifestProfile.Distribution distribution = source.getProfile().getDistribution(covariate);
    double[] values = distribution.values();
    double sum = 0;
    double squares = 0;
    double randomSum = 0;
    double cutOffSum = 0;
    for (int partition = 0; partition < values.length; partition++) {
      // Only the ordinary rows of an outlier partition resemble the included ones.
      double value = outliers.get(partition) ? distribution.typicalValue() : values[partition];
      if (regular.get(partition)) {
        sum += value;
        squares += value * value;
      } else if (cutOff.get(partition)) {
        cutOffSum += value;
      } else if (missing.get(partition)) {
        randomSum += value;
      }
    }
    if (sum <= 0 || namedKeyCounts != null) {
      return new Weights(regular.cardinality(), sum, squares, 0, 0, HeavyKeyShares.NONE);
    }
    HeavyKeyShares shares = measureHeavyKeys(distribution, sum);
    return new Weights(
        regular.cardinality(),
        sum,
        squares,
        randomSum / sum + shares.getExpectedRatio(),
        cutOffSum / sum,
        shares);
  }

  private HeavyKeyShares measureHeavyKeys(ManifestProfile.Distribution distribution, double sum) {
    HeavyKeyShares.Excess heavy = HeavyKeyShares.Excess.NONE;
    HeavyKeyShares.Excess oversized = HeavyKeyShares.Excess.NONE;
    int includedCount = 0;
    double includedExcess = 0;
    for (int partition : outliers.stream().toArray()) {
      double excess =
          Math.max(0, distribution.values()[partition] - distribution.typicalValue()) / sum;
      if (!missing.get(partition)) {
        includedCount++;
        includedExcess += excess;
      } else if (heavyKeys.get(partition)) {
        double maxContribution = excess * getPairingFactor(getSummary(partition));
        if (oversizedOnly.get(partition)) {
          oversized = oversized.addPartition(excess, maxContribution);
        } else {
          heavy = heavy.addPartition(excess, maxContribution);
        }
      }
    }
    return new HeavyKeyShares(
        heavy, oversized, includedCount * distribution.typicalValue() / sum, includedExcess);
  }

  /**
   * Returns how many times more matches each row of the largest family of {@code outlier} may have
   * than in a typical partition. It is 1 unless a join pairs many rows of a family with many.
   */
  private double getPairingFactor(PartitionSummary outlier) {
    double factor = countMatches(outlier) / countMatches(source.getProfile().getTypicalSummary());
    return factor > 1 && Double.isFinite(factor) ? factor : 1;
  }

  private double countMatches(PartitionSummary summary) {
    return source.getMaxRowCount(summary, Extent.FAMILY)
        / (double) summary.getRowCount(source.getRowCovariate().tableId(), Extent.FAMILY);
  }

  /** Returns whether an outlier partition is one by its rows, and not only by their values. */
  private boolean hasHeavyKey(int partition) {
    return oversizedOnly.get(partition)
        || source.getMaxRowCount(getSummary(partition), Extent.FAMILY)
            > HEAVY_KEY_FACTOR
                * source.getMaxRowCount(source.getProfile().getTypicalSummary(), Extent.FAMILY);
  }

  private PartitionSummary getSummary(int partition) {
    return source.getProfile().getSummary(partition);
  }

  private static BitSet subtractSets(BitSet set, BitSet removed) {
    BitSet difference = (BitSet) set.clone();
    difference.andNot(removed);
    return difference;
  }
}
