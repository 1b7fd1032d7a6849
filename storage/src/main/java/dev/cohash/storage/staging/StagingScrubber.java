package dev.cohash.storage.staging;

import java.util.List;

/**
 * Verifies staged batches in turn, a bounded amount at a time, since a substitute may hold the
 * second copy of one for a whole outage without reading it. Confined to the maintenance thread.
 */
public final class StagingScrubber {
  private static final long BYTES_PER_STEP = 64 << 20;

  private final StagingArea stagingArea;
  private long nextStagingId;

  /** The last batch at the previous step. Most later ones are released within seconds. */
  private long maxStagingId = -1;

  /** Negative while the steps pay off a batch that was larger than one step. */
  private long creditByteCount;

  public StagingScrubber(StagingArea stagingArea) {
    this.stagingArea = stagingArea;
  }

  public void scrubNextBatches() {
    creditByteCount = Math.min(creditByteCount, 0) + BYTES_PER_STEP;
    List<Long> stagingIds = stagingArea.listStagingIds();
    List<Long> remainingIds =
        stagingIds.stream().filter(id -> id >= nextStagingId && id <= maxStagingId).toList();
    maxStagingId = stagingIds.isEmpty() ? -1 : stagingIds.getLast();
    for (long stagingId : remainingIds) {
      if (creditByteCount <= 0) {
        return;
      }
      creditByteCount -= stagingArea.getByteCount(stagingId);
      nextStagingId = stagingId + 1;
      stagingArea.verifyBatch(stagingId);
    }
    nextStagingId = 0;
  }
}
