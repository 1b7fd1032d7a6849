package dev.cohash.dispatch.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisjointResultsTest {
  private final DisjointResults results = new DisjointResults();

  private PartialResult addResult(int bucketCount, int... partitionIndexes) {
    PartialResult result =
        new PartialResult(
            PartitionSet.fromIndexes(partitionIndexes),
            Arrays.stream(partitionIndexes)
                .mapToObj(index -> new SamplingUnit(index, bucketCount))
                .toList(),
            PartitionSet.EMPTY,
            Batch.fromRows(List.of(), List.of()).toBytes());
    results.addResult(result);
    return result;
  }

  @Test
  void moreBucketsOfAPartitionReplaceFewerAndAreNeverAdded() {
    addResult(10, 1);
    PartialResult larger = addResult(50, 1, 2);
    addResult(20, 1, 2, 3);
    assertThat(results.getResults()).containsExactly(larger);
  }

  @Test
  void resultThatSplitsAnAcceptedOneIsRejected() {
    PartialResult first = addResult(10, 1, 2);
    addResult(128, 2, 3);
    assertThat(results.getResults()).containsExactly(first);
  }
}
