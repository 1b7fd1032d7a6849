package dev.cohash.storage.replica;

import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every replica in turn, a bounded amount at a time, so that damage to data that no query
 * reads is found while another copy exists. Confined to the maintenance thread.
 */
public final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  /** At one step a minute: about 1 MB/s, or 90 GB a day. */
  private static final long BYTES_PER_STEP = 64 << 20;

  private final ReplicaSet replicas;
  private int nextPartitionIndex = Integer.MIN_VALUE;

  /** Negative while the steps pay off a partition that was larger than one step. */
  private long creditByteCount;

  public Scrubber(ReplicaSet replicas) {
    this.replicas = replicas;
  }

  public void scrubNextReplicas() {
    creditByteCount = Math.min(creditByteCount, 0) + BYTES_PER_STEP;
    List<PartitionSnapshot> remaining =
        replicas.listCurrent().stream()
            .filter(snapshot -> snapshot.getPartitionIndex() >= nextPartitionIndex)
            .sorted(Comparator.comparingInt(PartitionSnapshot::getPartitionIndex))
            .toList();
    for (PartitionSnapshot snapshot : remaining) {
      if (creditByteCount <= 0) {
        return;
      }
      scrubReplica(snapshot);
      creditByteCount -= snapshot.getVersion().getByteCount();
      nextPartitionIndex = snapshot.getPartitionIndex() + 1;
    }
    nextPartitionIndex = Integer.MIN_VALUE;
  }

  public void scrubAllReplicas() {
    replicas.listCurrent().forEach(this::scrubReplica);
    replicas.saveManifest();
  }

  /** Verifies one replica; its snapshot reports any corruption, which drops it. */
  private void scrubReplica(PartitionSnapshot snapshot) {
    try {
      replicas.scrubReplica(snapshot);
    } catch (CorruptDataException exception) {
      LOGGER.warn("The scrub of partition {} failed", snapshot.getPartitionIndex(), exception);
    }
  }
}
