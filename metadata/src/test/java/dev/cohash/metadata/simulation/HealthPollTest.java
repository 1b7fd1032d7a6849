package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.repair.NodeSynchronizer.HealthPoll;
import dev.cohash.metadata.repair.ReplicaInventory;
import dev.cohash.metadata.simulation.SimulatedCluster.Coordinator;
import dev.cohash.metadata.state.Command;
import dev.cohash.rpc.Address;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The health poll of a coordinator without a quorum, whose nodes have a later version. */
class HealthPollTest {
  private static final int NODE_COUNT = 3;
  private static final Duration POLL_DURATION = Duration.ofMillis(1_250);

  @Test
  void uncheckedInventoryDoesNotWaitForTheQuorum() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            1, new SimulatedCluster.Settings(NODE_COUNT, 4, 2, Duration.ofMinutes(10), 1));
    Coordinator minority = cluster.coordinators.get(2);
    Address minorityAddress = minority.transport().getLocalAddress();
    cluster.simulation.setNetworkPartition(
        (source, target) ->
            source.equals(minorityAddress) && target.equals(SimulatedConsensus.LOG_ADDRESS));
    cluster.log.appendCommand(new Command.ChangeCatalog(2, Fixtures.createRootTable("sales")));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    CompletableFuture<HealthPoll> poll =
        minority.submitter().publisher().getSynchronizer().requestHealthPoll();
    CompletableFuture<ReplicaInventory> unchecked =
        poll.thenCompose(HealthPoll::uncheckedInventory);
    CompletableFuture<ReplicaInventory> checked = poll.thenCompose(HealthPoll::checkedInventory);
    cluster.simulation.runFor(POLL_DURATION);

    assertThat(unchecked).isCompleted();
    ReplicaInventory inventory = unchecked.join();
    assertThat(inventory.reports().values())
        .hasSize(NODE_COUNT)
        .noneMatch(report -> inventory.state().includesVersion(report.version()));
    cluster.runUntil(checked::isDone, Duration.ofSeconds(10));
    assertThat(checked.join().reports()).isEmpty();
  }
}
