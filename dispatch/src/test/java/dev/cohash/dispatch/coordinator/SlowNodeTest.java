package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P3 with nodes that answer pings at once, but execute or merge too slowly for any query. */
class SlowNodeTest {
  private static final int NODE_COUNT = 4;
  private static final int QUERY_COUNT = 40;
  private static final long SLOW_NANOS = ofSeconds(10).toNanos();

  @ParameterizedTest(name = "{0} slow nodes, {2}% of {1} partitions, deadline {3} ms")
  @CsvSource({
    "1, 100, 1, 3000",
    "1, 100, 1, 200",
    "2, 100, 1, 1000",
    "1, 400, 1, 1000",
    "2, 400, 1, 1000",
    "3, 400, 1, 1000",
    "1, 16, 5, 1000"
  })
  void answersWithinTheRequestedSample(
      int slowNodeCount, int partitionCount, int samplePercent, int deadlineMillis) {
    SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT, partitionCount).warmUp();
    for (int nodeId = 0; nodeId < slowNodeCount; nodeId++) {
      cluster.backends[nodeId].stepNanos = _ -> SLOW_NANOS;
      cluster.backends[nodeId].mergeNanos = _ -> SLOW_NANOS;
    }
    assertThat(runQueries(cluster, samplePercent, ofMillis(deadlineMillis)))
        .map(SimulatedQuery::getIncludedCount)
        .containsOnly(Math.ceilDiv(partitionCount * samplePercent, 100));
  }

  @Test
  void answersAlthoughBothAggregatorsMergeTooSlowly() {
    SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT, 400).warmUp();
    cluster.backends[0].mergeNanos = _ -> SLOW_NANOS;
    cluster.backends[1].mergeNanos = _ -> SLOW_NANOS;
    assertThat(runQueries(cluster, 100, ofSeconds(1)))
        .allMatch(query -> query.getIncludedCount() >= 4);
  }

  /** The partition may be slow because it is large, so it is not missing at random. */
  @Test
  void reportsTheReplacedPartitionAsCutOff() {
    SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT, 100).warmUp();
    cluster.backends[2].stepNanos = _ -> SLOW_NANOS;
    assertThat(runQueries(cluster, 1, ofSeconds(3)))
        .filteredOn(query -> query.getLatency().compareTo(ofSeconds(1)) > 0)
        .isNotEmpty()
        .allMatch(query -> query.getMissing(MissingReason.CUT_OFF).cardinality() >= 1);
    cluster.simulation.runFor(ofMillis(50));
    assertThat(cluster.getRunningCount()).isZero();
  }

  /** Taking whichever sample finishes first would favor the small partitions. */
  @Test
  void keepsThePlannedSampleIfItFinishesAfterTheBackup() {
    SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT, 100).warmUp();
    cluster.backends[2].stepNanos = _ -> ofSeconds(2).toNanos();
    assertThat(runQueries(cluster, 1, ofSeconds(3)))
        .anyMatch(query -> query.getLatency().compareTo(ofSeconds(2)) > 0)
        .allSatisfy(
            query ->
                assertThat(query.getResult().missingPartitions())
                    .containsOnlyKeys(MissingReason.SAMPLED));
  }

  @Test
  void sendsFewCopiesOfALargeFragment() {
    Batch broadcast = Batch.fromRows(List.of(DataType.TEXT), List.of(List.of("x".repeat(6 << 20))));
    Fragment fragment =
        new Fragment(PARTITIONED_FRAGMENT.plan(), null, List.of(), List.of(broadcast));
    SimulatedCluster cluster = new SimulatedCluster(1, 16, 100).warmUp();
    cluster.configureBackends(backend -> backend.stepNanos = _ -> SLOW_NANOS);
    SimulatedQuery query =
        cluster.awaitQuery(cluster.submitBudgetedQuery("analyst", 1, fragment, ofSeconds(3)));
    assertThat(query.getResult().executionCount()).isEqualTo(3);
  }

  private static List<SimulatedQuery> runQueries(
      SimulatedCluster cluster, double samplePercent, Duration deadline) {
    List<SimulatedQuery> queries = new ArrayList<>();
    for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
      queries.add(
          cluster.awaitQuery(
              cluster.submitBudgetedQuery(
                  "analyst", samplePercent, PARTITIONED_FRAGMENT, deadline)));
    }
    return queries;
  }
}
