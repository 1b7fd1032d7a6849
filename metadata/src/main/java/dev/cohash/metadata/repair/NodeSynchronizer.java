package dev.cohash.metadata.repair;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.SyncRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of the node protocol: it registers nodes, serves their assignments and polls
 * their reports. Confined to the event loop, except {@link #isLogTrusted}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks complete the futures that callers hold.
public final class NodeSynchronizer {
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration STARTUP_POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STARTUP_POLL_INTERVAL = Duration.ofMillis(100);

  private final Consensus consensus;
  private final Transport transport;
  private final RollbackDetector rollbackDetector;
  private @Nullable AssignmentIndex assignmentIndex;

  public NodeSynchronizer(Consensus consensus, Transport transport) {
    this.consensus = consensus;
    this.transport = transport;
    rollbackDetector = new RollbackDetector(consensus, transport.getEventLoop());
    transport.registerRequestHandler(AssignmentRequest.class, this::handleAssignmentRequest);
    transport.getEventLoop().execute(this::pollUntilTrusted);
  }

  /** Returns whether the nodes have confirmed that the log lacks nothing on which they acted. */
  public boolean isLogTrusted() {
    return rollbackDetector.isLogTrusted();
  }

  /** Brings every node to {@code state}, and returns the reports that arrive, by node id. */
  public CompletableFuture<Map<Integer, NodeReport>> pollNodes(
      MetadataState state, Duration timeout) {
    Map<Integer, NodeInfo> nodes = state.membership().nodes();
    return Futures.collectSuccesses(
        nodes.keySet(), nodeId -> syncNode(state.membership().getNode(nodeId), state, timeout));
  }

  /**
   * Tells every node of the latest commit. Completes once each changed partition has a replica that
   * applied it, or has none that can, so that the next query does not wait for it.
   */
  public CompletableFuture<Void> publishCommit(
      MetadataState state, Collection<Integer> changedPartitionIndexes, Duration timeout) {
    Collection<Integer> partitionIndexes =
        changedPartitionIndexes.contains(REPLICATED_PARTITION_INDEX)
            ? IntStream.range(0, state.catalog().partitionCount()).boxed().toList()
            : changedPartitionIndexes;
    ListMultimap<Integer, Integer> partitionsByNode = ArrayListMultimap.create();
    Map<Integer, Integer> awaitedReplicaCounts = new HashMap<>();
    for (int partitionIndex : partitionIndexes) {
      for (int nodeId : state.placement().getReplicaNodeIds(partitionIndex)) {
        partitionsByNode.put(nodeId, partitionIndex);
        awaitedReplicaCounts.merge(partitionIndex, 1, Integer::sum);
      }
    }
    CompletableFuture<Void> published = new CompletableFuture<>();
    for (NodeInfo node : state.membership().nodes().values()) {
      syncNode(node, state, timeout)
          .whenComplete(
              (report, failure) -> {
                for (int partitionIndex : partitionsByNode.get(node.id())) {
                  boolean isCurrent =
                      failure == null && report.canServe(partitionIndex, state.getLoadVersion());
                  awaitedReplicaCounts.computeIfPresent(
                      partitionIndex, (_, count) -> isCurrent || count == 1 ? null : count - 1);
                }
                if (awaitedReplicaCounts.isEmpty()) {
                  published.complete(null);
                }
              });
    }
    return published;
  }

  private CompletableFuture<NodeReport> syncNode(
      NodeInfo node, MetadataState state, Duration timeout) {
    SyncRequest request =
        new SyncRequest(
            node.id(), state.revision(), transport.getLocalAddress(), timeout.toMillis() * 3 / 4);
    return transport
        .sendRequest(node.getAddress(), request, timeout)
        .thenCompose(
            report ->
                rollbackDetector.checkVersion(node.id(), report.version()).thenApply(_ -> report));
  }

  private void pollUntilTrusted() {
    MetadataState state = consensus.getLocalState();
    if (!isLogTrusted() && state.rollback() == null) {
      pollNodes(state, STARTUP_POLL_TIMEOUT)
          .thenRun(
              () ->
                  transport
                      .getEventLoop()
                      .scheduleTask(STARTUP_POLL_INTERVAL, this::pollUntilTrusted));
    }
  }

  private CompletableFuture<NodeAssignment> handleAssignmentRequest(AssignmentRequest request) {
    return rollbackDetector
        .checkVersion(request.node().id(), request.version())
        .thenCompose(state -> updateState(request, state))
        .thenApply(state -> createAssignment(request, state));
  }

  private CompletableFuture<MetadataState> updateState(
      AssignmentRequest request, MetadataState state) {
    if (!request.node().equals(state.membership().nodes().get(request.node().id()))) {
      return consensus
          .submitCommand(new Command.RegisterNode(request.node()), CONSENSUS_TIMEOUT)
          .thenCompose(_ -> consensus.readLatestState(CONSENSUS_TIMEOUT));
    }
    if (state.revision() < request.minRevision()
        || state.getLoadVersion() < request.minLoadVersion()) {
      return consensus.readLatestState(CONSENSUS_TIMEOUT);
    }
    return CompletableFuture.completedFuture(state);
  }

  private NodeAssignment createAssignment(AssignmentRequest request, MetadataState state) {
    state.checkNoRollback();
    if (assignmentIndex == null || assignmentIndex.getRevision() != state.revision()) {
      assignmentIndex = new AssignmentIndex(state);
    }
    boolean hasSameReplicas = request.version().placementVersion() == state.placement().version();
    return assignmentIndex.createAssignment(
        request.node().id(), hasSameReplicas ? request.appliedVersion() : 0);
  }
}
