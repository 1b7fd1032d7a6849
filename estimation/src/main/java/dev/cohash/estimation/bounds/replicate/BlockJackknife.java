package dev.cohash.estimation.bounds.replicate;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.source.BlockDeletions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Measures the sampling error of each result by deleting one block of units at a time. Unlike
 * independent replicates, that keeps the correlations between groups, columns and joined inputs.
 */
final class BlockJackknife {
  /** {@code changes} are those of {@link VariantRunner#measureChanges}, by deleted block. */
  private record Deletions(BlockDeletions blocks, Map<Integer, double[][]> changes) {}

  private final List<Deletions> deletionsBySample = new ArrayList<>();
  private final ScoreInterval interval;

  /** Requires {@link #isApplicable}. */
  BlockJackknife(ReplicatePlan plan, VariantRunner runner, double errorRate) {
    interval = new ScoreInterval(errorRate);
    Map<Object, BlockDeletions> samples = new LinkedHashMap<>();
    plan.inputs()
        .forEach(input -> samples.putIfAbsent(getBlocks(input).sampleIdentity(), getBlocks(input)));
    samples.forEach(
        (identity, blocks) -> {
          Map<Integer, double[][]> changes = new LinkedHashMap<>();
          IntStream.range(0, blocks.shares().length)
              .filter(block -> blocks.shares()[block] > 0)
              .forEach(
                  block ->
                      changes.put(
                          block,
                          runner.measureChanges(
                              input ->
                                  getBlocks(input).sampleIdentity().equals(identity)
                                      ? input.deleteBlock(block)
                                      : input.getEstimates())));
          deletionsBySample.add(new Deletions(blocks, changes));
        });
  }

  static boolean isApplicable(ReplicatePlan plan) {
    return plan.inputs().stream().allMatch(input -> input.getErrors().blocks() != null);
  }

  private static BlockDeletions getBlocks(GroupReplicator input) {
    return requireNonNull(input.getErrors().blocks());
  }

  /**
   * Returns NaN if a deletion leaves {@code row} without that result. The errors of different
   * samples may be correlated in any way, so their margins are added.
   */
  double computeMargin(int result, int row) {
    return deletionsBySample.stream()
        .mapToDouble(deletions -> computeMargin(deletions, result, row))
        .sum();
  }

  /** Treats the blocks as the units of a total, and the largest residual as one contribution. */
  private double computeMargin(Deletions deletions, int result, int row) {
    BlockDeletions blocks = deletions.blocks();
    double[] shares = blocks.shares();
    double[] residuals = new double[shares.length];
    deletions
        .changes()
        .forEach(
            (block, changes) ->
                residuals[block] =
                    changes[result][row] * (1 - shares[block]) / (1 + blocks.ratio()));
    double sum = Arrays.stream(residuals).sum();
    Arrays.setAll(residuals, block -> Math.abs(residuals[block] - shares[block] * sum));
    double squares =
        Arrays.stream(residuals).map(residual -> residual * residual).sum()
            * (1 + 1 / blocks.degrees());
    double peak = Doubles.max(residuals);
    return interval.computeMargin(blocks.ratio(), squares, Math.rint(blocks.degrees()), peak, peak);
  }
}
