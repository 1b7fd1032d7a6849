package dev.cohash.node.load;

import static dev.cohash.node.ReplicaFixture.encodeInsertion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.node.ReplicaFixture;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.StageDeltas;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.ReplicaStore;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingServiceTest {
  private static final long STAGING_ID = 1;

  @TempDir Path directory;
  private final Simulation simulation = new Simulation(1);
  private final ReplicaFixture fixture = new ReplicaFixture(simulation);
  private final Transport node = simulation.startProcess(new Address("node", 1));
  private ReplicaStore store;
  private StagingService service;
  private boolean isRegistered = true;

  @AfterEach
  void closeStore() {
    store.close();
  }

  @BeforeEach
  void startService() {
    store = ReplicaStore.open(directory);
    service = StagingService.registerHandler(node, 0, store, () -> isRegistered, Runnable::run);
  }

  @Test
  void stagesATransferWithItsLastPieceAndIgnoresADuplicate() {
    sendPiece(0, 0, false);
    sendPiece(0, 0, false);
    assertThat(store.getDeltaCount(STAGING_ID, 0)).isZero();

    sendPiece(0, 1, true);
    store.close();
    store = ReplicaStore.open(directory);

    assertThat(store.getDeltaCount(STAGING_ID, 0)).isEqualTo(2);
    assertThat(store.readDelta(STAGING_ID, 0, 1).orElseThrow()).isEqualTo(encodeInsertion(1));
  }

  @Test
  void discardsATransferThatSkipsAPiece() {
    sendPiece(0, 0, false);

    assertThatThrownBy(() -> sendPiece(0, 2, false)).hasMessageContaining("before piece 2");
    assertThatThrownBy(() -> sendPiece(0, 1, true)).hasMessageContaining("before piece 1");
    assertThat(directory.resolve("staged")).isEmptyDirectory();
  }

  @Test
  void refusesDeltasUntilACoordinatorHasAcceptedTheDisk() {
    isRegistered = false;

    assertThatThrownBy(() -> sendPiece(0, 0, true)).hasMessageContaining("has accepted node 0");
    assertThat(directory.resolve("staged")).isEmptyDirectory();
  }

  @Test
  void refusesTheDeltasOfAnotherNode() {
    assertThatThrownBy(() -> sendPiece(1, 0, true)).hasMessageContaining("deltas for node 1");
    assertThat(store.listStagingIds()).isEmpty();
  }

  @Test
  void deletesAnAbandonedTransferWithoutAFurtherLoad() {
    File stagedDirectory = directory.resolve("staged").toFile();
    sendPiece(0, 0, false);

    simulation.runFor(Duration.ofMinutes(1));
    assertThat(stagedDirectory).isNotEmptyDirectory();

    simulation.runFor(Duration.ofMinutes(2));
    assertThat(stagedDirectory).isEmptyDirectory();
  }

  @Test
  void discardsOnlyTheTransfersOfReleasedBatches() {
    sendPiece(0, 0, false);

    service.discardTransfers(stagingId -> stagingId != STAGING_ID);
    assertThat(directory.resolve("staged")).isNotEmptyDirectory();

    service.discardTransfers(stagingId -> stagingId == STAGING_ID);
    assertThat(directory.resolve("staged")).isEmptyDirectory();
  }

  private void sendPiece(int nodeId, int pieceIndex, boolean isLast) {
    List<StageDeltas.PartitionBytes> deltas =
        List.of(new StageDeltas.PartitionBytes(0, encodeInsertion(pieceIndex)));
    fixture.sendRequest(
        node, new StageDeltas(nodeId, STAGING_ID, 1, pieceIndex, isLast, deltas, null, null));
  }
}
