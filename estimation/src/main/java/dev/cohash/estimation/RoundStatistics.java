package dev.cohash.estimation;

import dev.cohash.common.query.MissingReason;
import java.time.Duration;
import java.util.Map;

/**
 * What happened to one fragment, for EXPLAIN ANALYZE and metrics.
 *
 * @param roundNumber starts at 1; fragments with the same number are independent of each other
 * @param includedPartitionCount 0 for a fragment that reads only replicated tables
 * @param countedBucketCount over all partitions
 * @param executionCount partition executions requested, including hedges and retries
 * @param rowCount the rows of the merged result
 * @param rangeCount the hash ranges in which the nodes merged the rows, which are then not counted;
 *     else 0
 */
public record RoundStatistics(
    int roundNumber,
    Duration elapsedTime,
    int requestedPartitionCount,
    int includedPartitionCount,
    int countedBucketCount,
    ResultSample resultSample,
    Map<MissingReason, Integer> missingPartitionCounts,
    int executionCount,
    int hedgeCount,
    int rowCount,
    int rangeCount) {}
