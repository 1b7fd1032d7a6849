package dev.cohash.estimation.statistics;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.source.BlockDeletions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Divides the sampling units outside outlier partitions into random blocks, by their partition
 * index. Totals by block show how the errors of different groups are correlated.
 *
 * @param first with {@code last}, the columns with the least and the greatest block index of each
 *     group; an outlier partition has the index -1
 * @param totals for each total, its columns by block index
 */
record UnitBlocks(Variable first, Variable last, Map<Variable, List<Variable>> totals) {
  /** Each block costs a column per total. Twice as many would narrow an interval by a tenth. */
  static final int COUNT = 8;

  /** Returns empty unless the counted units form enough blocks for a variance. */
  Optional<BlockDeletions> describeDeletions(
      Map<Variable, SampledTotal> sampledTotals, GroupColumns groups, PartitionSample sample) {
    double[] shares = sample.computeBlockShares(sample.getSource().getRowCovariate());
    double degrees = 1 / Arrays.stream(shares).map(share -> share * share).sum() - 1;
    if (!(degrees >= 1)) {
      return Optional.empty();
    }
    double[] firstBlocks = groups.readValues(first);
    double[] lastBlocks = groups.readValues(last);
    Map<Variable, double[][]> estimates = new HashMap<>();
    sampledTotals.forEach(
        (output, total) ->
            estimates.put(
                output,
                total.estimateWithoutBlocks(
                    requireNonNull(totals.get(output)).stream()
                        .map(groups::readValues)
                        .toArray(double[][]::new))));
    return Optional.of(
        new BlockDeletions(
            sample.getIdentity(),
            sample.getRowWeights().ratio(),
            shares,
            degrees,
            IntStream.range(0, firstBlocks.length)
                .map(
                    group ->
                        firstBlocks[group] == lastBlocks[group] ? (int) firstBlocks[group] : -1)
                .toArray(),
            estimates));
  }
}
