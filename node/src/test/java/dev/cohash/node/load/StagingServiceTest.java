package dev.cohash.node.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.StageDeltas;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.ReplicaStore;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingServiceTest {
  @TempDir Path directory;

  @Test
  void deletesAnAbandonedTransferWithoutAFurtherLoad() throws InterruptedException {
    Simulation simulation = new Simulation(1);
    Transport node = simulation.startProcess(new Address("node", 1));
    Transport loader = simulation.startProcess(new Address("loader", 1));
    File stagedDirectory = directory.resolve("staged").toFile();
    try (ReplicaStore store = ReplicaStore.open(directory)) {
      StagingService.registerHandler(node, 0, store);
      var response =
          loader.sendRequest(
              node.getLocalAddress(),
              new StageDeltas(0, 1, 1, 0, false, List.of(), null),
              Duration.ofSeconds(10));
      simulation.runFor(Duration.ofMinutes(1));
      assertThat(response).isCompleted();
      assertThat(stagedDirectory).isNotEmptyDirectory();

      simulation.runFor(Duration.ofMinutes(2));

      for (int attempt = 0; attempt < 6_000 && stagedDirectory.list().length > 0; attempt++) {
        Thread.sleep(10);
      }
      assertThat(stagedDirectory).isEmptyDirectory();
    }
  }
}
