package dev.cohash.storage.compaction;

import dev.cohash.storage.file.Extent;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import java.util.List;

/** Runs that were written from one snapshot without a lock, while batches went on. */
interface RunRewrite {
  boolean canRebase(PartitionSnapshot latest);

  /** Returns the content of {@code latest} in the new runs. */
  PartitionVersion rebaseVersion(PartitionSnapshot latest);

  /** Returns whether {@code latest} is {@code base} with any further batches applied. */
  static boolean isSuccessor(PartitionSnapshot base, PartitionSnapshot latest) {
    List<Extent> baseRuns = base.getVersion().runs();
    List<Extent> latestRuns = latest.getVersion().runs();
    // After a failed sync, the replica returns to an earlier version.
    return latest.getVersion().state().loadVersion() >= base.getVersion().state().loadVersion()
        && latestRuns.size() >= baseRuns.size()
        && latestRuns.subList(0, baseRuns.size()).equals(baseRuns);
  }
}
