package dev.cohash.metadata.repair;

import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.VerifyProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends {@link VerifyProcess} to nodes. Its version is the latest of a majority of verified
 * coordinators, since a single one may lag. Confined to the event loop.
 */
final class ProcessVerifier {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RENEWAL_INTERVAL = VerifyProcess.VALIDITY.dividedBy(6);

  private final Transport transport;
  private final CoalescedTask<MetadataState> verifiedState;
  private final Set<Long> pendingProcessIds = new HashSet<>();

  /** By node id, the time of the last request that succeeded. */
  private final Map<Integer, Long> verificationNanos = new HashMap<>();

  ProcessVerifier(Consensus consensus, Transport transport) {
    this.transport = transport;
    verifiedState = new CoalescedTask<>(() -> consensus.readVerifiedState(REQUEST_TIMEOUT));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The node's next report repeats a failed attempt.
  void verifyProcess(NodeInfo node, long processId, boolean isVerified) {
    long nowNanos = transport.getEventLoop().getTimeNanos();
    Long lastNanos = verificationNanos.get(node.id());
    boolean isDue =
        !isVerified || lastNanos == null || nowNanos - lastNanos > RENEWAL_INTERVAL.toNanos();
    if (isDue && pendingProcessIds.add(processId)) {
      verifiedState
          .requestRun()
          .thenCompose(state -> sendVersion(node, processId, state))
          .thenRun(() -> verificationNanos.put(node.id(), nowNanos))
          .whenComplete((_, _) -> pendingProcessIds.remove(processId));
    }
  }

  private CompletableFuture<?> sendVersion(NodeInfo node, long processId, MetadataState state) {
    state.checkNoRollback();
    state.checkPlaced();
    return transport.sendRequest(
        node.getAddress(), new VerifyProcess(processId, state.getVersion()), REQUEST_TIMEOUT);
  }
}
