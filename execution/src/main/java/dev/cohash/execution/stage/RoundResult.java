package dev.cohash.execution.stage;

import com.google.common.collect.Maps;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.estimation.ResultSample;
import dev.cohash.estimation.RoundStatistics;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/**
 * The outcome of one fragment.
 *
 * @param roundNumber starts at 1; fragments with the same number are independent of each other
 * @param isPartitioned false if the fragment read only replicated tables
 * @param rowCount the rows of the merged result
 * @param isGroupSample whether only some of the groups, or of their values, are bounded
 */
public record RoundResult(
    int roundNumber,
    boolean isPartitioned,
    FragmentResult result,
    Duration elapsedTime,
    int rowCount,
    ResultSample sample,
    boolean isGroupSample) {
  public RoundResult addEarlierRounds(int count) {
    return new RoundResult(
        roundNumber + count, isPartitioned, result, elapsedTime, rowCount, sample, isGroupSample);
  }

  public RoundStatistics toStatistics() {
    Map<MissingReason, Integer> missingCounts = new EnumMap<>(MissingReason.class);
    result
        .missingPartitions()
        .forEach((reason, partitions) -> missingCounts.put(reason, partitions.cardinality()));
    boolean lacksNoBucket = missingCounts.values().stream().allMatch(count -> count == 0);
    if (sample.share() < 1 || (!sample.isComplete() && lacksNoBucket)) {
      missingCounts.merge(
          MissingReason.SAMPLED, result.getCompletePartitions().cardinality(), Integer::sum);
    }
    missingCounts.values().removeIf(count -> count == 0);
    // A partly read partition is both included and missing.
    BitSet requested = isPartitioned ? result.includedPartitions() : new BitSet();
    Maps.filterKeys(result.missingPartitions(), reason -> reason != MissingReason.SAMPLED)
        .values()
        .forEach(requested::or);
    return new RoundStatistics(
        roundNumber,
        elapsedTime,
        requested.cardinality(),
        isPartitioned ? result.includedPartitions().cardinality() : 0,
        result.units().stream().mapToInt(SamplingUnit::bucketCount).sum(),
        sample,
        missingCounts,
        result.executionCount(),
        result.hedgeCount(),
        rowCount,
        result.heldRows() == null ? 0 : result.heldRows().getRangeCount());
  }
}
