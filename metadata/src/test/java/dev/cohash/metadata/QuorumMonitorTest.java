package dev.cohash.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class QuorumMonitorTest {
  @TempDir Path directory;
  private boolean hasQuorum = true;

  @Test
  void measuresTheTimeWithoutAQuorumOnAnIdleCoordinator() {
    Simulation simulation = new Simulation(1);
    QuorumMonitor monitor = startMonitor(simulation, Duration.ZERO);
    simulation.runFor(Duration.ofHours(1));
    assertThat(monitor.getUnconfirmedTime().toSeconds()).isLessThanOrEqualTo(5);

    hasQuorum = false;
    simulation.runFor(Duration.ofSeconds(200));
    assertThat(monitor.getUnconfirmedTime().toSeconds()).isBetween(200L, 205L);

    hasQuorum = true;
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(monitor.getUnconfirmedTime().toSeconds()).isLessThanOrEqualTo(5);
  }

  @Test
  void continuesTheTimeAcrossARestart() {
    hasQuorum = false;
    assertThat(startMonitor(new Simulation(1), Duration.ZERO).getUnconfirmedTime().toHours())
        .isPositive();

    hasQuorum = true;
    Simulation simulation = new Simulation(1);
    QuorumMonitor _ = startMonitor(simulation, Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(61));

    hasQuorum = false;
    assertThat(
            startMonitor(new Simulation(1), Duration.ofSeconds(160))
                .getUnconfirmedTime()
                .toSeconds())
        .isBetween(99L, 105L);
    // The clock was set back.
    assertThat(startMonitor(new Simulation(1), Duration.ZERO).getUnconfirmedTime().toHours())
        .isPositive();
  }

  /** The wall clock starts at {@code startTime} after the epoch. */
  private QuorumMonitor startMonitor(Simulation simulation, Duration startTime) {
    long startNanos = simulation.getTimeNanos();
    InstantSource clock =
        () -> Instant.EPOCH.plus(startTime).plusNanos(simulation.getTimeNanos() - startNanos);
    return new QuorumMonitor(
        simulation,
        new QuorumMonitor.TimeFile(directory.resolve("last-quorum"), clock, Runnable::run),
        _ ->
            hasQuorum
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(new TimeoutException()));
  }
}
