package dev.cohash.dispatch.wave;

/**
 * The partitions that a query reads, which decide how a wave takes a share of them.
 *
 * @param partitionCount 0 if the query reads no partitioned table
 * @param partitionRowCount the rows of a typical partition
 */
public record ScanSize(int partitionCount, long partitionRowCount, int nodeCount) {
  /** In a smaller partition, the fixed cost of a fragment exceeds that of a few buckets. */
  private static final long MIN_SCAN_BOUND_ROW_COUNT = 1 << 24;

  /** The share of all partitions without which a query is refused. */
  public static final double MIN_INCLUDED_FRACTION = 0.01;

  /** Leaves the 1% that an answer needs if one of its three or more nodes is slow. */
  private static final double FIRST_WAVE_FRACTION = 0.015;

  /** So few partitions have little fixed cost to save. */
  private static final double MIN_PARTITION_COUNT = 8;

  private static final double MIN_BUCKET_SHARE = 1.0 / 16;

  /** With more nodes, even the minimum of an answer spans over four, any of which may be slow. */
  private static final int MAX_FEW_NODE_COUNT = 400;

  /** Returns whether each wave waits for the network and the slowest of many nodes. */
  public boolean hasManyNodes() {
    return nodeCount > MAX_FEW_NODE_COUNT;
  }

  /** Returns whether a last wave reads some buckets of every partition, instead of whole nodes. */
  public boolean isScanBound() {
    return partitionRowCount >= MIN_SCAN_BOUND_ROW_COUNT;
  }

  /** Returns the share of the partitions in a first wave. */
  public double getFirstWaveFraction() {
    return isScanBound()
        ? Math.clamp(MIN_PARTITION_COUNT / partitionCount, FIRST_WAVE_FRACTION, 1)
        : FIRST_WAVE_FRACTION;
  }

  /** Returns the least share of the data that is worth a last wave. */
  double getMinLastWaveShare() {
    return isScanBound()
        ? MIN_BUCKET_SHARE
        : Math.clamp(MIN_PARTITION_COUNT / partitionCount, 2 * FIRST_WAVE_FRACTION, 1);
  }
}
