package dev.cohash.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import dev.cohash.storage.partition.SnapshotContext;
import dev.cohash.storage.segment.SharedDictionaries;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which older versions a replica keeps. */
class ReplicaTest {
  private static final SnapshotContext CONTEXT =
      new SnapshotContext(
          new SharedDictionaries(0), Set.of(), (_, _, _) -> {}, new BucketPolicy(Long.MAX_VALUE));

  /** Changed at time 0 by the load versions 10, 20, and so on up to 2,000. */
  private final Replica replica = createReplica();

  @Test
  void keepsABurstOfVersionsUntilAStatementCanLeaseOne() {
    assertThat(listVersions(Set.of(), Duration.ofSeconds(7))).hasSize(199);
    assertThat(listVersions(Set.of(), Duration.ofSeconds(9))).hasSize(64).startsWith(1990L);
    assertThat(listVersions(Set.of(), Duration.ofMinutes(16))).isEmpty();
  }

  @Test
  void keepsTheVersionThatIsVisibleAtEachLease() {
    assertThat(listVersions(Set.of(5L, 20L, 39L, 2000L), Duration.ofHours(1)))
        .containsExactly(30L, 20L);
    assertThat(listVersions(Set.of(25L), Duration.ofMinutes(1))).hasSize(65).endsWith(20L);
  }

  private List<Long> listVersions(Set<Long> leasedVersions, Duration elapsedTime) {
    return replica
        .removeExpiredVersions(leasedVersions, elapsedTime.toNanos())
        .listOlderVersions()
        .stream()
        .map(version -> version.state().loadVersion())
        .toList();
  }

  private static Replica createReplica() {
    Replica result = new Replica(createSnapshot(10), List.of());
    for (long loadVersion = 20; loadVersion <= 2000; loadVersion += 10) {
      result = result.replaceCurrent(createSnapshot(loadVersion), 0);
    }
    return result;
  }

  private static PartitionSnapshot createSnapshot(long loadVersion) {
    ReplicaState state = new ReplicaState(loadVersion, loadVersion);
    return new PartitionSnapshot(
        new PartitionVersion(0, state, List.of(), Map.of(), Map.of(), null, RootKeys.EMPTY),
        CONTEXT,
        null);
  }
}
