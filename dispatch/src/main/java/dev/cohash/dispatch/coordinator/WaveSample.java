package dev.cohash.dispatch.coordinator;

import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.ScanSize;
import dev.cohash.dispatch.wave.Wave;
import org.jspecify.annotations.Nullable;

/**
 * The partitions and buckets that a wave requests.
 *
 * @param goal null if it follows from the plan of each fragment
 * @param readsWholePartitions whether the wave is expected to finish each of its partitions
 */
record WaveSample(double partitionFraction, @Nullable Goal goal, boolean readsWholePartitions) {
  static WaveSample chooseSample(Demand demand, ScanSize scanSize, Wave wave) {
    return switch (wave) {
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
