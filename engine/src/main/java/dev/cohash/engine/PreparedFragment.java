package dev.cohash.engine;

import dev.cohash.common.vector.Batch;
import dev.cohash.storage.PartitionSnapshot;
import java.util.List;

/** A fragment that is ready to run on the partitions of one node. Thread-safe. */
public final class PreparedFragment {
  private PreparedFragment() {}

  /**
   * Returns the partial result of {@code partitions}. They run one after another; only a large
   * partition is split across workers, so call this from several threads for many small ones.
   */
  public Batch execute(List<PartitionSnapshot> partitions) {
    throw new UnsupportedOperationException();
  }
}
