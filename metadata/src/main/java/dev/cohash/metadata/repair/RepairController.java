package dev.cohash.metadata.repair;

import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.replication.NodeReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's control loop. Each round polls the nodes, and then releases staged copies, finishes
 * moves and starts new ones. Its memory only delays actions, so any coordinator can take over, and
 * two may run at once. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next round repeats whatever failed.
public final class RepairController {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairController.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);
  private static final int IDLE_TICK_COUNT = 10;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(5);

  private final Consensus consensus;
  private final NodeSynchronizer synchronizer;
  private final EventLoop eventLoop;
  private final Duration gracePeriod;
  private final Map<Integer, NodeReport> lastReports = new HashMap<>();
  private final Map<Integer, Long> downSinceNanos = new HashMap<>();
  private long polledRevision = -1;
  private int idleTickCount;

  public RepairController(
      Consensus consensus,
      NodeSynchronizer synchronizer,
      EventLoop eventLoop,
      Duration gracePeriod) {
    this.consensus = consensus;
    this.synchronizer = synchronizer;
    this.eventLoop = eventLoop;
    this.gracePeriod = gracePeriod;
  }

  public void start() {
    eventLoop.scheduleTask(TICK_INTERVAL, this::runTick);
  }

  private void runTick() {
    MetadataState state = consensus.getLocalState();
    CompletableFuture<?> round = CompletableFuture.completedFuture(null);
    if (!consensus.isLeader() || !synchronizer.isLogTrusted()) {
      downSinceNanos.clear();
    } else if (state.revision() != polledRevision
        || ++idleTickCount >= IDLE_TICK_COUNT
        || state.placement().partitions().stream().anyMatch(PartitionPlacement::isMoving)) {
      polledRevision = state.revision();
      idleTickCount = 0;
      round =
          synchronizer
              .pollNodes(state, POLL_TIMEOUT)
              .thenApply(reports -> planCommands(new ReplicaCensus(state, reports)))
              .thenCompose(
                  commands ->
                      Futures.collectSuccesses(
                          commands,
                          command -> consensus.submitCommand(command, CONSENSUS_TIMEOUT)));
    }
    round.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            LOGGER.error("The repair round failed", failure);
          }
          eventLoop.scheduleTask(TICK_INTERVAL, this::runTick);
        });
  }

  private List<Command> planCommands(ReplicaCensus census) {
    MetadataState state = census.state();
    lastReports.putAll(census.reports());
    lastReports.keySet().retainAll(state.membership().nodes().keySet());
    List<Command> commands = new ArrayList<>();
    Map<Integer, Long> releasableVersions = census.findReleasableVersions(lastReports);
    if (!releasableVersions.isEmpty()) {
      commands.add(new Command.ReleaseDeltas(releasableVersions));
    }
    return commands;
  }
}
