package dev.cohash.dispatch.coordinator;

import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.ScanSize;
import dev.cohash.dispatch.wave.Wave;
import org.jspecify.annotations.Nullable;

/**
 * The partitions and buckets that a wave requests.
 *
 * @param minBlockCount the cells, or nodes of one cell, that a sample is drawn from, at least
 * @param goal null if it follows from the plan of each fragment
 * @param readsWholePartitions whether the wave is expected to finish each of its partitions
 */
record WaveSample(
    double partitionFraction,
    int minBlockCount,
    @Nullable Goal goal,
    boolean readsWholePartitions) {
  /** One slow node or aggregator then does not hold most of a sample. */
  static final int DEFAULT_BLOCK_COUNT = 4;

  WaveSample(double partitionFraction, @Nullable Goal goal, boolean readsWholePartitions) {
    this(partitionFraction, DEFAULT_BLOCK_COUNT, goal, readsWholePartitions);
  }

  static WaveSample chooseSample(Demand demand, ScanSize scanSize, Wave wave) {
    return switch (wave) {
      // A requested sample of that size is read whole, since it then needs no last wave.
      case Wave.First first
          when !first.hasMargin()
              && !scanSize.isScanBound()
              && !scanSize.hasManyNodes()
              && demand.maxFraction() > scanSize.getFirstWaveFraction() ->
          new WaveSample(ScanSize.MIN_INCLUDED_FRACTION, 1, Goal.FIRST_WAVE, false);
      case Wave.First _ ->
          new WaveSample(
              Math.min(demand.maxFraction(), scanSize.getFirstWaveFraction()),
              Goal.FIRST_WAVE,
              false);
      case Wave.Last last when scanSize.isScanBound() && last.usefulShare().isPresent() ->
          new WaveSample(
              demand.maxFraction(),
              new Goal(
                  false,
                  Math.min(1, last.usefulShare().getAsDouble() / last.share()),
                  last.share() / demand.maxFraction()),
              false);
      case Wave.Last last -> new WaveSample(last.share(), null, !scanSize.isScanBound());
    };
  }
}
