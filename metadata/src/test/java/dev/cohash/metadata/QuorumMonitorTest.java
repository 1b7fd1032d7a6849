package dev.cohash.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

final class QuorumMonitorTest {
  private boolean hasQuorum = true;

  @Test
  void measuresTheTimeWithoutAQuorumOnAnIdleCoordinator() {
    Simulation simulation = new Simulation(1);
    QuorumMonitor monitor =
        new QuorumMonitor(
            simulation,
            _ ->
                hasQuorum
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(new TimeoutException()));
    simulation.runFor(Duration.ofHours(1));
    assertThat(monitor.getUnconfirmedTime().toSeconds()).isLessThanOrEqualTo(5);

    hasQuorum = false;
    simulation.runFor(Duration.ofSeconds(200));
    assertThat(monitor.getUnconfirmedTime().toSeconds()).isBetween(200L, 205L);

    hasQuorum = true;
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(monitor.getUnconfirmedTime().toSeconds()).isLessThanOrEqualTo(5);
  }
}
