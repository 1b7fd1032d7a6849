package dev.cohash.common.manifest;

import com.google.common.hash.Hashing;

/** The manifest's record of one partition at one load version. */
public record PartitionEntry(long contentId, PartitionStatistics statistics) {
  /** The replicated tables are stored, versioned and repaired as one partition with this index. */
  public static final int REPLICATED_PARTITION_INDEX = -1;

  /** A partition that no batch has touched. */
  public static final PartitionEntry EMPTY = new PartitionEntry(0, PartitionStatistics.EMPTY);

  /** Returns the entry after the batch with {@code stagingId} and the statistics {@code change}. */
  public PartitionEntry applyChange(long stagingId, PartitionStatistics change) {
    return new PartitionEntry(computeContentId(contentId, stagingId), statistics.merge(change));
  }

  /** Returns the content id of a partition after the batch with {@code stagingId} changes it. */
  public static long computeContentId(long previousContentId, long stagingId) {
    return Hashing.farmHashFingerprint64()
        .newHasher(16)
        .putLong(previousContentId)
        .putLong(stagingId)
        .hash()
        .asLong();
  }

  /** Like {@link #computeContentId}, for a step that only its own transaction reads. */
  public static long computePrivateContentId(long previousContentId, long stagingId) {
    return computeContentId(previousContentId, ~stagingId);
  }
}
