package dev.cohash.common.query;

import dev.cohash.common.memory.MemoryPool;
import java.time.Duration;

/**
 * Decides which rows move between the nodes, and not through the coordinator.
 *
 * @param minRowCount a relation with fewer rows is gathered or broadcast
 * @param trustsRowBytes whether a larger one is broadcast, or held in memory as a result, if its
 *     estimated bytes allow that
 */
public record ShuffleCosts(int nodeCount, long minRowCount, boolean trustsRowBytes) {
  /** The system property with which a test makes small tables use exchanges. */
  public static final String MIN_ROW_COUNT_PROPERTY = "cohash.minShuffleRows";

  private static final long DEFAULT_MIN_ROW_COUNT = 400_000;
  private static final long PESSIMISTIC_MIN_ROW_COUNT = 1_000;

  /** The CPU time of exchanging a row, in units of that of receiving a broadcast row. */
  private static final double EXCHANGE_COST = 2.5;

  /** Gathering a broadcast, and encoding it, each cost about as much as one further node. */
  private static final int COORDINATOR_COST = 2;

  /** The limit on rows times columns of a broadcast. Decoded, they take 400 MB on each node. */
  public static final long MAX_BROADCAST_VALUE_COUNT = 50_000_000;

  /** The coordinator holds a broadcast as received, merged, materialized and encoded. */
  private static final int BROADCAST_POOL_DIVISOR = 6;

  private static final double MAX_ROWS_PER_NODE = 1e9;
  private static final double MIN_LARGE_RESULT_BYTES = 64 << 20;
  private static final double MAX_ROWS_PER_NODE_MILLISECOND = 50_000;

  /** At 1 microsecond of CPU time for each row, this rate takes a tenth of one core. */
  private static final double LIGHT_ROWS_PER_NODE_MILLISECOND = 100;

  private static final double MAX_BROADCAST_ROW_COPIES = 2e9;

  private static final double TARGET_RANGE_BYTES = 16 << 20;
  private static final double MIN_RANGE_ROW_COUNT = 50_000;
  private static final int RANGES_PER_NODE = 4;
  private static final int MAX_RANGES_PER_NODE = 256;

  public static ShuffleCosts forCluster(int nodeCount) {
    long minRowCount = Long.getLong(MIN_ROW_COUNT_PROPERTY, DEFAULT_MIN_ROW_COUNT);
    return new ShuffleCosts(nodeCount, minRowCount, minRowCount > 0);
  }

  /** Returns the costs of a query that has failed for its size, perhaps for its wide rows. */
  public ShuffleCosts toPessimistic() {
    return new ShuffleCosts(nodeCount, Math.min(minRowCount, PESSIMISTIC_MIN_ROW_COUNT), false);
  }

  /** Returns the costs of a join in which a broadcast is indexed {@code receiverCount} times. */
  public ShuffleCosts withReceiverCount(int receiverCount) {
    return new ShuffleCosts(receiverCount, minRowCount, trustsRowBytes);
  }

  public boolean isLarge(double rowCount) {
    return rowCount >= minRowCount;
  }

  /** Returns whether an exchange of {@code rowCount} would only fill the disks or time out. */
  public boolean isExcessive(double rowCount, Duration timeout) {
    return rowCount / nodeCount
        > Math.min(MAX_ROWS_PER_NODE, MAX_ROWS_PER_NODE_MILLISECOND * timeout.toMillis());
  }

  /**
   * Returns whether an exchange of {@code rowCount} leaves the nodes idle for most of {@code
   * timeout}.
   */
  public boolean isLight(double rowCount, Duration timeout) {
    return rowCount / nodeCount < LIGHT_ROWS_PER_NODE_MILLISECOND * timeout.toMillis();
  }

  /** Returns whether a broadcast of {@code rowCount} is no practical alternative to an exchange. */
  public boolean isExcessiveBroadcast(double rowCount) {
    return rowCount * nodeCount > MAX_BROADCAST_ROW_COPIES;
  }

  /** Returns whether a result is sorted on the nodes and spooled, instead of held in memory. */
  public boolean isLargeResult(double rowCount, double rowBytes) {
    return isLarge(rowCount) && (!trustsRowBytes || rowCount * rowBytes >= MIN_LARGE_RESULT_BYTES);
  }

  /** Returns whether a join exchanges both inputs, instead of broadcasting its build input. */
  public boolean prefersExchange(double buildRowCount, double buildRowBytes, double probeRowCount) {
    long maxBroadcastBytes =
        Math.min(
            MAX_BROADCAST_VALUE_COUNT * Long.BYTES,
            MemoryPool.getProcessPool().getCapacityBytes() / BROADCAST_POOL_DIVISOR);
    return isLarge(buildRowCount)
        && (!trustsRowBytes
            || buildRowCount * buildRowBytes > maxBroadcastBytes
            || buildRowCount * (nodeCount + COORDINATOR_COST)
                > EXCHANGE_COST * (buildRowCount + probeRowCount));
  }

  /** Returns enough ranges to occupy the nodes, and for each range to fit into memory. */
  public int chooseRangeCount(double rowCount, double rowBytes) {
    double count =
        Math.max(
            rowCount * rowBytes / TARGET_RANGE_BYTES,
            Math.min(rowCount / MIN_RANGE_ROW_COUNT, RANGES_PER_NODE * nodeCount));
    int rangeCount = Math.clamp((long) Math.ceil(count), 3, MAX_RANGES_PER_NODE * nodeCount);
    return rangeCount < nodeCount ? rangeCount : Math.ceilDiv(rangeCount, nodeCount) * nodeCount;
  }
}
