package dev.cohash.dispatch.wave;

/**
 * The partitions that a query reads, which decide how a wave takes a share of them.
 *
 * @param partitionCount 0 if the query reads no partitioned table
 * @param partitionRowCount the rows of a typical partition
 * @param scannedRowCount about the rows that an exact query reads; {@code Long.MAX_VALUE} if
 *     unknown
 */
public record ScanSize(
    int partitionCount, long partitionRowCount, int nodeCount, long scannedRowCount) {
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

  /** Each size class has 16 times the rows of the one before. */
  private static final int BITS_PER_SIZE_CLASS = 4;

  /** The first size class has fewer than 1,024 rows. */
  private static final int FIRST_SIZE_CLASS_BITS = 10;

  /** Up to about 4 million rows. */
  private static final int MAX_SMALL_SIZE_CLASS = 3;

  public ScanSize(int partitionCount, long partitionRowCount, int nodeCount) {
    this(partitionCount, partitionRowCount, nodeCount, Long.MAX_VALUE);
  }

  /** Returns a number that grows with the logarithm of {@link #scannedRowCount}. */
  int getSizeClass() {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(scannedRowCount >> FIRST_SIZE_CLASS_BITS);
    return Math.ceilDiv(bitCount, BITS_PER_SIZE_CLASS);
  }

  /** Returns whether many such scans at once would hardly fill the memory of the nodes. */
  boolean isSmall() {
    return getSizeClass() <= MAX_SMALL_SIZE_CLASS;
  }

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
