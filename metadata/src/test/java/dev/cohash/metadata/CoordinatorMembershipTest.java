package dev.cohash.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorMembershipTest {
  @TempDir Path directory;

  @Test
  void addedCoordinatorsReplaceTheOnlyOneThatTheNodesList() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 4)) {
      cluster.loadBatch(0, "first");
      cluster.extendCoordinatorList(2);
      cluster.getCoordinator(0).setCoordinatorMembership(1, true);
      cluster.getCoordinator(0).takeSnapshot();
      cluster.getCoordinator(1).setCoordinatorMembership(2, true);
      cluster.getCoordinator(2).setCoordinatorMembership(0, false);
      cluster.loadBatch(1, "second");

      cluster.getCoordinator(1).takeSnapshot();
      List.of(0, 1, 2).forEach(cluster::stopCoordinator);
      cluster.wipeCoordinator(2);
      List.of(1, 2).forEach(cluster::startCoordinator);
      cluster.awaitReady();
      cluster.loadBatch(2, "third");

      assertThat(cluster.getCoordinator(2).listCoordinators()).containsOnlyKeys(1, 2);
      cluster.assertReplicas(1, "first", "second", "third");
    }
  }

  @Test
  void batchesCommitWhileTheCoordinatorsChangeTheirAddressesInTurn() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 2, 4)) {
      List<Address> addresses = cluster.createAlternativeAddresses();
      for (int index = 0; index < 3; index++) {
        cluster.stopCoordinator(index);
        cluster.loadBatch((index + 1) % 3, "batch-" + index);
        cluster.startCoordinator(index, addresses);
        cluster.awaitReady();
      }
      cluster.assertReplicas(0, "batch-0", "batch-1", "batch-2");
    }
  }

  @Test
  void emptyCoordinatorJoinsAtANewAddress() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 2, 4)) {
      List<Address> addresses =
          new ArrayList<>(cluster.getCoordinator(0).listCoordinators().values());
      addresses.set(2, cluster.createAlternativeAddresses().get(2));
      cluster.stopCoordinator(2);
      cluster.wipeCoordinator(2);
      cluster.loadBatch(0, "first");

      cluster.startCoordinator(2, addresses);
      for (int index = 0; index < 2; index++) {
        cluster.stopCoordinator(index);
        cluster.startCoordinator(index, addresses);
      }
      cluster.awaitReady();

      cluster.stopCoordinator(0);
      cluster.loadBatch(2, "second");
      cluster.assertReplicas(2, "first", "second");
    }
  }

  @Test
  void nodesFollowTheOnlyCoordinatorToItsNewAddress() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 4)) {
      cluster.stopCoordinator(0);
      cluster.startCoordinator(0, cluster.createAlternativeAddresses());
      cluster.awaitReady();
      cluster.loadBatch(0, "first");
      cluster.assertReplicas(0, "first");
    }
  }

  @Test
  void copyWithOtherAddressesDoesNotReplaceARunningCoordinator() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 2, 4)) {
      cluster.stopCoordinator(0);
      cluster.backUpCoordinator(0);
      cluster.startCoordinator(0);
      cluster.awaitReady();
      var expectedAddresses = Map.copyOf(cluster.getCoordinator(1).listCoordinators());
      List<Address> addresses = cluster.createAlternativeAddresses();
      var config =
          new MetadataConfig(
              0, addresses, directory.resolve("backup-0"), 4, 2, 2, Duration.ofHours(1));

      try (Transport transport =
              new NettyTransport(addresses.getFirst(), ChannelSecurity.PLAINTEXT);
          MetadataService copy = MetadataService.start(config, transport)) {
        InProcessCluster.waitUntil(() -> copy.getLastKnownState().placement().isAssigned());
        assertThat(copy.readState(Duration.ofSeconds(4)).linearizable()).isFalse();
        assertThat(cluster.getCoordinator(1).listCoordinators()).isEqualTo(expectedAddresses);
      }
    }
  }

  @Test
  void interruptedDropOfTheLeaderCompletes() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 4)) {
      cluster.extendCoordinatorList(1);
      cluster.getCoordinator(0).setCoordinatorMembership(1, true);
      cluster.awaitReady();
      cluster.awaitFullReplication(0);

      cluster.blockLinks((from, _) -> from == 0);
      CompletableFuture<Void> drop =
          CompletableFuture.runAsync(
              () -> cluster.getCoordinator(1).setCoordinatorMembership(0, false),
              Thread::startVirtualThread);
      // The leader steps down within this time. A slow machine can only hide a failure.
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
      cluster.isolateCoordinators();

      assertThat(drop).succeedsWithin(InProcessCluster.TIMEOUT);
      cluster.stopCoordinator(0);
      cluster.loadBatch(1, "first");
    }
  }

  @Test
  void droppedCoordinatorIsAddedAgainAfterARestartOnItsDirectory() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 2, 2, 4)) {
      cluster.getCoordinator(0).setCoordinatorMembership(1, false);
      cluster.stopCoordinator(1);
      cluster.loadBatch(0, "first");
      cluster.startCoordinator(1);
      InProcessCluster.waitUntil(
          () -> cluster.getCoordinator(1).getLastKnownState().placement().isAssigned());

      cluster.getCoordinator(0).setCoordinatorMembership(1, true);

      cluster.awaitReady();
      cluster.assertReplicas(1, "first");
    }
  }

  @Test
  void onlyMembersCountTowardAQuorum() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 2, 4)) {
      assertThatThrownBy(() -> cluster.getCoordinator(0).setCoordinatorMembership(3, true))
          .hasMessageContaining("lack one of these addresses");
      cluster.extendCoordinatorList(1);
      cluster.stopCoordinator(2);
      assertThatThrownBy(() -> cluster.getCoordinator(0).setCoordinatorMembership(1, false))
          .hasMessageContaining("would be [0, 2], but [2] are down");
      cluster.getCoordinator(0).setCoordinatorMembership(2, false);
      cluster.getCoordinator(0).setCoordinatorMembership(3, true);
      cluster.awaitReady();

      cluster.isolateCoordinators(1, 2);
      cluster.startCoordinator(2);
      cluster.loadBatch(3, "first");

      for (int index : List.of(1, 2)) {
        assertThat(cluster.getCoordinator(index).readState(Duration.ofSeconds(2)).linearizable())
            .isFalse();
      }
      cluster.assertReplicas(0, "first");
    }
  }

  @Test
  void emptyCoordinatorWithOutdatedListFollowsNoUnlistedLeader() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 4)) {
      cluster.extendCoordinatorList(2);
      cluster.getCoordinator(0).setCoordinatorMembership(1, true);
      cluster.getCoordinator(0).setCoordinatorMembership(2, true);
      cluster.awaitReady();
      cluster.stopCoordinator(0);
      cluster.loadBatch(1, "first");

      // The leader's call races with the creation of a separate cluster by coordinator 0.
      for (int attemptIndex = 0; attemptIndex < 8; attemptIndex++) {
        cluster.wipeCoordinator(0);
        cluster.startCoordinator(0, 1);
        InProcessCluster.waitUntil(() -> cluster.getCoordinator(0).getRevision() > 0);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
        assertThat(cluster.getCoordinator(0).getLastKnownState().getLoadVersion()).isZero();
        cluster.stopCoordinator(0);
      }

      cluster.wipeCoordinator(0);
      cluster.startCoordinator(0);
      cluster.awaitReady();
      cluster.assertReplicas(2, "first");
    }
  }

  @Test
  void copyFromBeforeAnAdditionIsNotConfirmed() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 4)) {
      cluster.stopCoordinator(0);
      cluster.backUpCoordinator(0);
      cluster.startCoordinator(0);
      cluster.extendCoordinatorList(1);
      cluster.getCoordinator(0).setCoordinatorMembership(1, true);

      List.of(0, 1).forEach(cluster::stopCoordinator);
      cluster.restoreCoordinator(0);
      cluster.startCoordinator(0);

      assertThatThrownBy(() -> cluster.loadBatch(0, "first")).hasMessageContaining("lost metadata");
    }
  }
}
