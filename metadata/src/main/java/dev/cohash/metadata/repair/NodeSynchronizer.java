package dev.cohash.metadata.repair;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.Witnesses;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.ListCoordinators;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.SyncRequest;
import dev.cohash.rpc.replication.VerificationStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of the node protocol: it registers nodes, serves their assignments and polls
 * their reports. Confined to the event loop, except {@link #isLogTrusted}, {@link #confirmLog},
 * {@link #getAbsentWitnessIds}, {@link #getAwaitedCoordinatorIds}, {@link #getUnconfirmedTime} and
 * {@link #resolveNodes}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks complete the futures that callers hold.
public final class NodeSynchronizer {
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration STARTUP_POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STARTUP_POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * A node that does not answer the poll may run at an address that a restored log lacks, or not be
   * in that log. Within this time of the coordinator's start it registers, and can contradict the
   * log.
   */
  private static final Duration REGISTRATION_WAIT =
      AssignmentRequest.MAX_RETRY_DELAY.plusMillis(500);

  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);
  private static final Duration HEALTH_POLL_TIMEOUT = Duration.ofSeconds(1);

  /** How long a poll that waits for a silent node delays the next one. */
  private static final Duration HEALTH_POLL_INTERVAL = Duration.ofMillis(250);

  /** A poll yields the event loop, which also dispatches queries, after this many requests. */
  private static final int POLL_SLICE_NODE_COUNT = 64;

  private static final Duration POLL_SLICE_INTERVAL = Duration.ofMillis(1);

  /**
   * The results of one poll. {@code checkedInventory} awaits the comparison of each node's version
   * with the log, which reads the quorum if the node has a later one. {@code uncheckedInventory}
   * awaits only the nodes, and is for display.
   */
  public record HealthPoll(
      CompletableFuture<ReplicaInventory> checkedInventory,
      CompletableFuture<ReplicaInventory> uncheckedInventory) {}

  private final Consensus consensus;
  private final Transport transport;
  private final RollbackDetector rollbackDetector;
  private final ProcessVerifier processVerifier;
  private final CoalescedTask<MetadataState> latestState;
  private final CoalescedTask<HealthPoll> healthPoll;
  private final Map<Integer, MetadataVersion> storedVersions = new HashMap<>();
  private final PendingRegistrations pendingRegistrations = new PendingRegistrations();
  private final long startNanos;
  private @Nullable AssignmentIndex assignmentIndex;

  public NodeSynchronizer(Consensus consensus, Transport transport) {
    this.consensus = consensus;
    this.transport = transport;
    startNanos = transport.getEventLoop().getTimeNanos();
    latestState = new CoalescedTask<>(this::readLatestState);
    healthPoll = new CoalescedTask<>(this::startHealthPoll);
    rollbackDetector = new RollbackDetector(consensus, latestState);
    processVerifier = new ProcessVerifier(consensus, transport);
    transport.registerRequestHandler(AssignmentRequest.class, this::handleAssignmentRequest);
    transport.registerRequestHandler(ListCoordinators.class, _ -> listCoordinators());
    transport.getEventLoop().execute(this::pollUntilTrusted);
    transport.getEventLoop().execute(this::compareLogsUntilConfirmed);
    transport
        .getEventLoop()
        .scheduleRepeatedly(WARNING_INTERVAL, rollbackDetector::logMissingWitnesses);
  }

  /** Returns whether the nodes have confirmed that the log lacks nothing on which they acted. */
  public boolean isLogTrusted() {
    return rollbackDetector.isLogTrusted();
  }

  /** Returns the time since this process started if no log has been confirmed since; else zero. */
  public Duration getUnconfirmedTime() {
    return rollbackDetector.wasLogConfirmed()
        ? Duration.ZERO
        : Duration.ofNanos(transport.getEventLoop().getTimeNanos() - startNanos);
  }

  /** Returns the witnesses that have not reported to this process, while the log is unconfirmed. */
  public Set<Integer> getAbsentWitnessIds() {
    return rollbackDetector.getAbsentWitnessIds();
  }

  /** Returns the coordinators whose logs the confirmation awaits, since they may be later. */
  public Set<Integer> getAwaitedCoordinatorIds() {
    return rollbackDetector.getAwaitedCoordinatorIds();
  }

  /** Records that the local state includes the logs of a majority of verified coordinators. */
  public void confirmLog() {
    rollbackDetector.confirmLog();
  }

  /** Returns the nodes of {@code state}, with the new addresses that no quorum has logged yet. */
  public Map<Integer, NodeInfo> resolveNodes(MetadataState state) {
    return pendingRegistrations.resolveNodes(state.membership());
  }

  /** Polls every node. Concurrent callers share one poll, which starts after their calls. */
  public CompletableFuture<HealthPoll> requestHealthPoll() {
    return healthPoll.requestRun();
  }

  /** Returns the checked inventory of {@link #requestHealthPoll}. */
  public CompletableFuture<ReplicaInventory> requestInventory() {
    return requestHealthPoll().thenCompose(HealthPoll::checkedInventory);
  }

  /** Completes with the started poll, once the next one may start. */
  private CompletableFuture<HealthPoll> startHealthPoll() {
    MetadataState state = consensus.getLocalState();
    Collection<NodeInfo> nodes = state.membership().nodes().values();
    Map<Integer, CompletableFuture<NodeReport>> reports =
        requestReports(nodes, state, HEALTH_POLL_TIMEOUT);
    HealthPoll poll =
        new HealthPoll(
            collectReports(checkReports(nodes, reports))
                .thenApply(checked -> new ReplicaInventory(state, checked)),
            collectReports(reports)
                .thenApply(
                    unchecked ->
                        new ReplicaInventory(state, omitForeignReports(unchecked, state))));
    CompletableFuture<HealthPoll> started = new CompletableFuture<>();
    poll.checkedInventory().whenComplete((_, _) -> started.complete(poll));
    transport.getEventLoop().scheduleTask(HEALTH_POLL_INTERVAL, () -> started.complete(poll));
    return started;
  }

  /** Returns the reports of the nodes that are empty or belong to the cluster of {@code state}. */
  private static Map<Integer, NodeReport> omitForeignReports(
      Map<Integer, NodeReport> reports, MetadataState state) {
    return Maps.filterValues(
        reports,
        report ->
            report.version().clusterId() == 0
                || report.version().clusterId() == state.getClusterId());
  }

  <R> CompletableFuture<R> sendRequest(NodeInfo node, Request<R> request, Duration timeout) {
    return transport.sendRequest(node.getAddress(), request, timeout);
  }

  /** Returns whether a write quorum of the witnesses is known to have stored both versions. */
  boolean isWitnessed(long loadVersion, long catalogVersion) {
    MetadataState state = consensus.getLocalState();
    return state.rollback() == null
        && state
            .resolveWitnesses()
            .hasWriteQuorum(
                nodeId -> {
                  MetadataVersion stored =
                      storedVersions.getOrDefault(nodeId, MetadataVersion.NONE);
                  return stored.loadVersion() >= loadVersion
                      && stored.catalogVersion() >= catalogVersion;
                });
  }

  /** Brings every node to {@code state}, and returns the reports that arrive. */
  CompletableFuture<ReplicaInventory> pollNodes(MetadataState state, Duration timeout) {
    return collectReports(syncNodes(state.membership().nodes().values(), state, timeout))
        .thenApply(reports -> new ReplicaInventory(state, reports));
  }

  /**
   * Tells every node of the latest commit. Completes once each changed partition has a replica that
   * applied it, or has none that did so within {@code timeout}. The result tells whether one of the
   * latter has a replica that serves the visible version and is still applying. It also waits,
   * within {@code timeout}, until a write quorum of the {@link Witnesses} has stored the commit.
   */
  CompletableFuture<Boolean> announceCommit(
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
    Set<Integer> servedIndexes = new HashSet<>();
    Set<Integer> currentIndexes = new HashSet<>();
    CompletableFuture<Boolean> announced = new CompletableFuture<>();
    Witnesses witnesses = state.resolveWitnesses();
    Set<Integer> awaitedIds = new HashSet<>(witnesses.nodeIds());
    Set<Integer> informedIds = new HashSet<>();
    for (var sync : syncNodes(state.membership().nodes().values(), state, timeout).entrySet()) {
      sync.getValue()
          .whenComplete(
              (report, failure) -> {
                for (int partitionIndex : partitionsByNode.get(sync.getKey())) {
                  boolean isCurrent =
                      failure == null && report.canServe(partitionIndex, state.getLoadVersion());
                  if (isCurrent) {
                    currentIndexes.add(partitionIndex);
                  } else if (failure == null
                      && !report.hasWriteFailure()
                      && report.canServe(partitionIndex, state.getVisibleVersion())) {
                    servedIndexes.add(partitionIndex);
                  }
                  awaitedReplicaCounts.computeIfPresent(
                      partitionIndex, (_, count) -> isCurrent || count == 1 ? null : count - 1);
                }
                if (awaitedIds.remove(sync.getKey())
                    && failure == null
                    && report.storedVersion().includesVersion(state.getVersion())) {
                  informedIds.add(sync.getKey());
                }
                if (awaitedReplicaCounts.isEmpty()
                    && (awaitedIds.isEmpty()
                        || informedIds.size() >= witnesses.computeWriteQuorumSize())) {
                  announced.complete(!currentIndexes.containsAll(servedIndexes));
                }
              });
    }
    return announced;
  }

  private Map<Integer, CompletableFuture<NodeReport>> syncNodes(
      Collection<NodeInfo> nodes, MetadataState state, Duration timeout) {
    return checkReports(nodes, requestReports(nodes, state, timeout));
  }

  /** Returns the reports by node id. {@code timeout} starts when a node's request is sent. */
  private Map<Integer, CompletableFuture<NodeReport>> requestReports(
      Collection<NodeInfo> nodes, MetadataState state, Duration timeout) {
    Map<Integer, CompletableFuture<NodeReport>> reports = new LinkedHashMap<>();
    CompletableFuture<Void> sliceStart = CompletableFuture.completedFuture(null);
    for (List<NodeInfo> slice : Iterables.partition(nodes, POLL_SLICE_NODE_COUNT)) {
      if (!reports.isEmpty()) {
        sliceStart =
            sliceStart.thenCompose(
                _ -> Futures.createDelay(transport.getEventLoop(), POLL_SLICE_INTERVAL));
      }
      for (NodeInfo node : slice) {
        reports.put(node.id(), sliceStart.thenCompose(_ -> requestReport(node, state, timeout)));
      }
    }
    return reports;
  }

  private CompletableFuture<NodeReport> requestReport(
      NodeInfo node, MetadataState state, Duration timeout) {
    SyncRequest request =
        new SyncRequest(
            node.id(),
            state.revision(),
            transport.getLocalAddress(),
            timeout.toMillis() * 3 / 4,
            state.getClusterId(),
            List.copyOf(consensus.getAddresses()),
            consensus.getPreviousAddresses(),
            consensus.listNonMemberAddresses(),
            consensus.getDirectoryIds());
    return transport.sendRequest(node.getAddress(), request, timeout);
  }

  /** Returns {@code reports}, each of which completes after {@link #checkVersion}. */
  private Map<Integer, CompletableFuture<NodeReport>> checkReports(
      Collection<NodeInfo> nodes, Map<Integer, CompletableFuture<NodeReport>> reports) {
    Map<Integer, CompletableFuture<NodeReport>> checkedReports = new LinkedHashMap<>();
    for (NodeInfo node : nodes) {
      checkedReports.put(
          node.id(),
          requireNonNull(reports.get(node.id())).thenCompose(report -> checkReport(node, report)));
    }
    return checkedReports;
  }

  private CompletableFuture<NodeReport> checkReport(NodeInfo node, NodeReport report) {
    return checkVersion(node, report.processId(), report.version(), report.verification())
        .thenApply(
            latest -> {
              if (latest.includesVersion(report.storedVersion())) {
                storedVersions.merge(
                    node.id(),
                    report.storedVersion(),
                    (known, reported) -> reported.includesVersion(known) ? reported : known);
              }
              return report;
            });
  }

  /** Compares a node's version with the log, and verifies its process if the log is trusted. */
  private CompletableFuture<MetadataState> checkVersion(
      NodeInfo node, long processId, MetadataVersion version, VerificationStatus verification) {
    return rollbackDetector
        .checkVersion(node.id(), processId, version, verification)
        .thenApply(
            state -> {
              if (isLogTrusted()) {
                processVerifier.verifyProcess(
                    node, processId, verification == VerificationStatus.VERIFIED);
              }
              return state;
            });
  }

  private static CompletableFuture<Map<Integer, NodeReport>> collectReports(
      Map<Integer, CompletableFuture<NodeReport>> reports) {
    return Futures.collectSuccesses(reports.keySet(), id -> requireNonNull(reports.get(id)));
  }

  private CompletableFuture<MetadataState> readLatestState() {
    return consensus
        .readLatestState(CONSENSUS_TIMEOUT)
        .thenApply(
            state -> {
              rollbackDetector.recordLatestState(state);
              return state;
            });
  }

  private void pollUntilTrusted() {
    MetadataState state = consensus.getLocalState();
    if (isLogTrusted()) {
      // The reports have the processes verified, so that they can confirm the next start.
      pollNodes(state, STARTUP_POLL_TIMEOUT);
      return;
    }
    if (rollbackDetector.needsLatestState()) {
      latestState.requestRun();
    }
    boolean canConfirm = state.placement().isAssigned() && state.rollback() == null;
    List<NodeInfo> nodes =
        state.membership().nodes().values().stream()
            .filter(node -> canConfirm && !rollbackDetector.hasConfirmed(node.id()))
            .toList();
    Duration interval =
        Comparators.max(STARTUP_POLL_INTERVAL, computeMinPollInterval(nodes.size()));
    collectReports(syncNodes(nodes, state, STARTUP_POLL_TIMEOUT))
        .thenRun(
            () -> {
              long elapsedNanos = transport.getEventLoop().getTimeNanos() - startNanos;
              boolean hasWaited = elapsedNanos > REGISTRATION_WAIT.toNanos();
              if (canConfirm
                  && (hasWaited
                      || nodes.stream()
                          .allMatch(node -> rollbackDetector.hasConfirmed(node.id())))) {
                rollbackDetector.finishPoll(state.membership().nodes().keySet(), hasWaited);
              }
              transport.getEventLoop().scheduleTask(interval, this::pollUntilTrusted);
            });
  }

  /** Is separate from the polls of the nodes, which a silent coordinator must not delay. */
  private void compareLogsUntilConfirmed() {
    if (!rollbackDetector.wasLogConfirmed()) {
      consensus
          .compareLogs(CONSENSUS_TIMEOUT)
          .thenAccept(rollbackDetector::recordComparison)
          .whenComplete(
              (_, _) ->
                  transport
                      .getEventLoop()
                      .scheduleTask(STARTUP_POLL_INTERVAL, this::compareLogsUntilConfirmed));
    }
  }

  /** Returns the pause between background polls that limits them to 1,000 requests a second. */
  static Duration computeMinPollInterval(int nodeCount) {
    return Duration.ofMillis(nodeCount);
  }

  private CompletableFuture<ListCoordinators.Members> listCoordinators() {
    return CompletableFuture.completedFuture(
        new ListCoordinators.Members(
            consensus.getLocalState().getClusterId(),
            List.copyOf(consensus.getAddresses()),
            consensus.getDirectoryIds()));
  }

  private CompletableFuture<NodeAssignment> handleAssignmentRequest(AssignmentRequest request) {
    // A node keeps revocations only in memory.
    long knownVersion =
        isRegistered(request, consensus.getLocalState()) ? request.version().catalogVersion() : 0;
    return checkVersion(
            request.node(), request.processId(), request.version(), request.verification())
        .thenCompose(state -> updateState(request, state))
        .thenCompose(state -> rollbackDetector.verifyAssignedState(request.version(), state))
        .thenApply(state -> createAssignment(request, state, knownVersion));
  }

  private CompletableFuture<MetadataState> updateState(
      AssignmentRequest request, MetadataState state) {
    // No replica is refilled before the open batches have stopped counting on the old process.
    if (!isRegistered(request, state)) {
      return consensus
          .submitCommand(
              new Command.RegisterNode(request.node(), request.processId()), CONSENSUS_TIMEOUT)
          .whenComplete(
              (_, failure) -> {
                if (failure != null && request.version().hasPlacement()) {
                  pendingRegistrations.addNode(request.node(), state.membership());
                }
              })
          .thenCompose(_ -> latestState.requestRun());
    }
    if (state.revision() < request.minRevision()
        || state.getLoadVersion() < request.minLoadVersion()) {
      return latestState.requestRun();
    }
    return CompletableFuture.completedFuture(state);
  }

  private static boolean isRegistered(AssignmentRequest request, MetadataState state) {
    int nodeId = request.node().id();
    return request.node().equals(state.membership().nodes().get(nodeId))
        && request.processId() == state.membership().getIncarnation(nodeId).processId();
  }

  private NodeAssignment createAssignment(
      AssignmentRequest request, MetadataState state, long knownVersion) {
    state.checkNoRollback();
    if (assignmentIndex == null || !assignmentIndex.isValidFor(state)) {
      assignmentIndex = new AssignmentIndex(state);
    }
    return assignmentIndex.createAssignment(
        state, request, consensus.listRevocationsAfter(knownVersion));
  }
}
