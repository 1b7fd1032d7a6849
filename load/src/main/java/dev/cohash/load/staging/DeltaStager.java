package dev.cohash.load.staging;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.StragglerDetector;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts every delta of a batch on the stable storage of at least two nodes, in separate {@link
 * FailureDomains}. Each replica that is up receives its deltas; where fewer than two respond in
 * time, substitutes take the missing copies.
 */
public final class DeltaStager {
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MIN_TRANSFER_BYTES = 8 << 20;
  private static final int MAX_TRANSFERS_PER_NODE = 4;

  /**
   * Fewer bytes of replicated tables, over all nodes, are sent faster than a relay adds its hop.
   */
  private static final long MIN_RELAYED_BYTES = 128 << 20;

  private final LoadContext context;
  private final long stagingId;
  private final SortedMap<Integer, List<TransferItem>> deltas = new TreeMap<>();
  private final Map<Integer, PartitionStatistics> statisticsByPartition = new HashMap<>();
  private final Map<Integer, List<Integer>> holdersByPartition = new HashMap<>();
  private final Set<DeltaTransfer> transfers = new HashSet<>();
  private final Map<Integer, Long> retryNanosByNode = new HashMap<>();
  private final Set<Integer> fullNodeIds = new HashSet<>();
  private final BlockingQueue<DeltaTransfer> completions = new LinkedBlockingQueue<>();
  private final StragglerDetector stragglers = new StragglerDetector();
  private long stateRevision;
  private ClusterState state;
  private FailureDomains domains;
  private long stagedRevision;
  private String lastFailure = "too few nodes are up";

  public DeltaStager(
      LoadContext context,
      long stagingId,
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas,
      SpoolFile spool) {
    this(context, stagingId);
    deltas.forEach(
        (index, partition) ->
            addDeltas(
                index,
                Lists.transform(
                    partition.extents(), extent -> new TransferItem.Spooled(index, spool, extent)),
                partition.statistics()));
  }

  private DeltaStager(LoadContext context, long stagingId) {
    this.context = context;
    this.stagingId = stagingId;
    readState();
  }

  /**
   * Returns a stager that adds the missing copies of {@code deltas}, which have {@code stagingId}.
   *
   * @param stagedRevision as in {@link #getStagedRevision}, for their current holders
   */
  public static DeltaStager completeCopies(
      LoadContext context, long stagingId, Collection<StagedDeltas> deltas, long stagedRevision) {
    DeltaStager stager = concatenateSteps(context, stagingId, deltas);
    deltas.forEach(
        staged -> stager.getHolders(staged.partitionIndex()).addAll(staged.holderNodeIds()));
    stager.stagedRevision = stagedRevision;
    return stager;
  }

  /**
   * Returns a stager that has nodes copy the {@code steps} of each partition, in order, to {@code
   * stagingId}.
   */
  public static DeltaStager concatenateSteps(
      LoadContext context, long stagingId, Collection<StagedDeltas> steps) {
    DeltaStager stager = new DeltaStager(context, stagingId);
    for (StagedDeltas step : steps) {
      int index = step.partitionIndex();
      stager.addDeltas(
          index,
          TransferItem.Staged.divideDeltas(step, stager.deltas.containsKey(index)),
          step.statistics());
    }
    return stager;
  }

  private void addDeltas(
      int partitionIndex, List<TransferItem> items, PartitionStatistics statistics) {
    deltas.computeIfAbsent(partitionIndex, _ -> new ArrayList<>()).addAll(items);
    statisticsByPartition.merge(partitionIndex, statistics, PartitionStatistics::merge);
    holdersByPartition.putIfAbsent(partitionIndex, new ArrayList<>());
  }

  /** Returns the revision that proves the latest result of {@link #stageDeltas} at the commit. */
  public long getStagedRevision() {
    return stagedRevision;
  }

  /**
   * Returns the statistics and the holders of each partition's deltas. A further call replaces the
   * copies on nodes that have restarted or gone down since.
   */
  public List<PartitionDelta> stageDeltas() {
    // The revision is read first, so that the commit notices whatever the loop below misses.
    readState();
    long revision = stateRevision;
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    holdersByPartition.forEach(
        (partitionIndex, holders) -> {
          boolean hasLostHolder =
              holders.removeIf(
                  nodeId ->
                      !context.metadata().isNodeIntactSince(nodeId, stagedRevision)
                          || !context.nodes().isUp(nodeId));
          if (hasLostHolder || holders.isEmpty()) {
            replicas.put(
                partitionIndex,
                getReplicas(partitionIndex)
                    .filter(nodeId -> context.nodes().isUp(nodeId) && !holders.contains(nodeId))
                    .toList());
          }
        });
    stagedRevision = revision;
    try {
      startTransfers(replicas);
      awaitCopies();
    } finally {
      transfers.forEach(DeltaTransfer::abandonTransfer);
      transfers.clear();
    }
    return deltas.keySet().stream()
        .map(
            index ->
                new PartitionDelta(
                    index,
                    requireNonNull(statisticsByPartition.get(index)),
                    List.copyOf(getHolders(index))))
        .toList();
  }

  private void readState() {
    stateRevision = context.metadata().getRevision();
    state = context.metadata().getLastKnownState();
    domains = context.metadata().computeFailureDomains();
  }

  private void awaitCopies() {
    long timeoutNanos = context.availabilityTimeout().toNanos();
    long progressNanos = System.nanoTime();
    while (true) {
      // The only possible substitute may be a node that has joined during this wait.
      if (context.metadata().getRevision() != stateRevision) {
        readState();
      }
      int requiredCount = state.placement().getRequiredCopyCount();
      Set<DeltaTransfer> timely =
          transfers.stream().filter(transfer -> !transfer.isSlow(stragglers)).collect(toSet());
      List<Integer> incomplete =
          deltas.keySet().stream()
              .filter(
                  partitionIndex ->
                      !domains.hasEnoughCopies(getHolders(partitionIndex), requiredCount)
                          || !listBlockedReplicas(partitionIndex, getHolders(partitionIndex))
                              .isEmpty())
              .toList();
      if (incomplete.isEmpty() && timely.isEmpty()) {
        return;
      }
      if (timely.stream()
          .anyMatch(transfer -> !retryNanosByNode.containsKey(transfer.getNodeId()))) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > timeoutNanos) {
        throw LoadContext.createRetryableError(
            "%d partitions could not be stored on %s within %d s: %s"
                .formatted(
                    incomplete.size(),
                    domains.describeCopies(requiredCount),
                    context.availabilityTimeout().toSeconds(),
                    lastFailure));
      }
      startTransfers(chooseSubstitutes(incomplete, timely, requiredCount));
      context.awaitCompletions(completions).forEach(this::consumeCompletion);
    }
  }

  private Map<Integer, List<Integer>> chooseSubstitutes(
      List<Integer> incomplete, Set<DeltaTransfer> timely, int requiredCount) {
    Map<Integer, List<Integer>> expectedHolders = new HashMap<>();
    incomplete.forEach(
        partitionIndex ->
            expectedHolders.put(partitionIndex, new ArrayList<>(getHolders(partitionIndex))));
    Set<Integer> slowNodeIds = new HashSet<>();
    for (DeltaTransfer transfer : transfers) {
      if (!timely.contains(transfer)) {
        slowNodeIds.add(transfer.getNodeId());
        continue;
      }
      for (int partitionIndex : transfer.getPartitionIndexes()) {
        Optional.ofNullable(expectedHolders.get(partitionIndex))
            .ifPresent(nodeIds -> nodeIds.add(transfer.getNodeId()));
      }
    }
    Map<Integer, List<Integer>> substitutes = new HashMap<>();
    expectedHolders.forEach(
        (partitionIndex, nodeIds) -> {
          List<Integer> blockedReplicas = listBlockedReplicas(partitionIndex, nodeIds);
          if (!blockedReplicas.isEmpty()) {
            substitutes.put(
                partitionIndex,
                blockedReplicas.stream()
                    .filter(nodeId -> canReceive(nodeId, slowNodeIds))
                    .toList());
          } else if (!domains.hasEnoughCopies(nodeIds, requiredCount)) {
            findSubstitute(partitionIndex, nodeIds, slowNodeIds)
                .ifPresent(nodeId -> substitutes.put(partitionIndex, List.of(nodeId)));
          }
        });
    return substitutes;
  }

  /**
   * Returns the replicas of each partition that could not be read after the commit, because all are
   * full and none is among {@code holders}. Every partition needs the replicated tables.
   */
  private List<Integer> listBlockedReplicas(int partitionIndex, List<Integer> holders) {
    if (fullNodeIds.isEmpty()) {
      return List.of();
    }
    Set<Integer> holderIds = Set.copyOf(holders);
    return (partitionIndex < 0
            ? IntStream.range(0, state.placement().partitions().size())
            : IntStream.of(partitionIndex))
        .mapToObj(index -> getReplicas(index).toList())
        .filter(
            replicas ->
                fullNodeIds.containsAll(replicas) && Collections.disjoint(holderIds, replicas))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private boolean canReceive(int nodeId, Set<Integer> slowNodeIds) {
    long nowNanos = System.nanoTime();
    return !slowNodeIds.contains(nodeId)
        && context.nodes().isUp(nodeId)
        && nowNanos - retryNanosByNode.getOrDefault(nodeId, nowNanos) >= 0;
  }

  /** Prefers another failure domain, then a replica, a holder of its backlog, and its cell. */
  private Optional<Integer> findSubstitute(
      int partitionIndex, List<Integer> holders, Set<Integer> slowNodeIds) {
    Placement placement = state.placement();
    List<Integer> replicas = getReplicas(partitionIndex).toList();
    List<Integer> cell =
        new ArrayList<>(placement.cells().get(placement.findCellIndex(replicas.getFirst())));
    Collections.rotate(cell, Long.hashCode(stagingId) % cell.size());
    int requiredCount = placement.getRequiredCopyCount();
    Predicate<Integer> isCandidate =
        nodeId ->
            canReceive(nodeId, slowNodeIds) && domains.isUsefulCopy(nodeId, holders, requiredCount);
    Iterable<Integer> nodeIds =
        Iterables.concat(
            replicas,
            context.metadata().getBacklogHolderIds(partitionIndex),
            cell,
            Iterables.concat(placement.cells()));
    // The first search normally ends within the cell, whereas the second reads every node.
    return Streams.stream(nodeIds)
        .filter(isCandidate)
        .filter(
            nodeId -> !retryNanosByNode.containsKey(nodeId) && context.nodes().isResponsive(nodeId))
        .filter(nodeId -> domains.isIdealAddition(nodeId, holders))
        .findFirst()
        .or(
            () ->
                Streams.stream(nodeIds)
                    .filter(isCandidate)
                    .min(
                        Comparator.comparing(
                                (Integer nodeId) -> retryNanosByNode.containsKey(nodeId))
                            .thenComparing(nodeId -> !context.nodes().isResponsive(nodeId))
                            .thenComparing(domains.compareAdditions(holders))));
  }

  private void startTransfers(Map<Integer, List<Integer>> nodesByPartition) {
    Map<Integer, Map<Integer, List<TransferItem>>> deltasByNode = new HashMap<>();
    nodesByPartition.forEach(
        (partitionIndex, nodeIds) ->
            nodeIds.forEach(
                nodeId ->
                    deltasByNode
                        .computeIfAbsent(nodeId, _ -> new TreeMap<>())
                        .put(partitionIndex, deltas.get(partitionIndex))));
    Map<Integer, Integer> relayGroups =
        findRelayGroups(
            nodesByPartition.getOrDefault(PartitionEntry.REPLICATED_PARTITION_INDEX, List.of()));
    Map<Integer, DeltaTransfer> relaysByGroup = new HashMap<>();
    deltasByNode.forEach(
        (nodeId, nodeDeltas) -> {
          for (List<Integer> partitionIndexes : dividePartitions(nodeDeltas)) {
            Integer group =
                partitionIndexes.contains(PartitionEntry.REPLICATED_PARTITION_INDEX)
                    ? relayGroups.get(nodeId)
                    : null;
            DeltaTransfer transfer =
                new DeltaTransfer(
                    context,
                    stagingId,
                    nodeId,
                    Maps.toMap(partitionIndexes, index -> requireNonNull(nodeDeltas.get(index))),
                    relaysByGroup.get(group));
            if (group != null) {
              relaysByGroup.putIfAbsent(group, transfer);
            }
            var _ = transfer.getCompletion().whenComplete((_, _) -> completions.add(transfer));
            transfers.add(transfer);
            stragglers.recordRequest();
          }
        });
  }

  /**
   * Returns, by node id, the id of a group of nodes in one cell, of which only one is sent the
   * replicated tables. Empty if sending them to all of {@code nodeIds} is cheap.
   */
  private Map<Integer, Integer> findRelayGroups(List<Integer> nodeIds) {
    List<TransferItem> replicated = deltas.get(PartitionEntry.REPLICATED_PARTITION_INDEX);
    Map<Integer, Integer> groups = new HashMap<>();
    if (replicated != null
        && replicated.getFirst() instanceof TransferItem.Spooled
        && nodeIds.size() > 2
        && nodeIds.size() * replicated.stream().mapToLong(TransferItem::getByteCount).sum()
            >= MIN_RELAYED_BYTES) {
      for (List<Integer> cell : state.placement().cells()) {
        for (List<Integer> group : Lists.partition(cell, DeltaTransfer.RELAY_GROUP_SIZE)) {
          group.forEach(nodeId -> groups.put(nodeId, group.getFirst()));
        }
      }
    }
    return groups;
  }

  /** A transfer waits for each piece, so several are needed to keep a node and its link busy. */
  private static List<List<Integer>> dividePartitions(Map<Integer, List<TransferItem>> nodeDeltas) {
    long byteCount =
        nodeDeltas.values().stream()
            .flatMap(List::stream)
            .mapToLong(TransferItem::getByteCount)
            .sum();
    int transferCount = Math.clamp(byteCount / MIN_TRANSFER_BYTES, 1, MAX_TRANSFERS_PER_NODE);
    return Lists.partition(
        List.copyOf(nodeDeltas.keySet()), Math.ceilDiv(nodeDeltas.size(), transferCount));
  }

  private void consumeCompletion(DeltaTransfer transfer) {
    if (!transfers.remove(transfer)) {
      return; // An earlier call abandoned it, before stagedRevision.
    }
    LoadContext.checkWithinLimits(transfer.getCompletion());
    if (transfer.getCompletion().isCompletedExceptionally()) {
      lastFailure =
          "node %d: %s"
              .formatted(
                  transfer.getNodeId(), transfer.getCompletion().exceptionNow().getMessage());
      if (transfer.getCompletion().exceptionNow() instanceof SqlException failure
          && failure.getSqlState() == SqlState.DISK_FULL) {
        fullNodeIds.add(transfer.getNodeId());
      }
      retryNanosByNode.put(transfer.getNodeId(), System.nanoTime() + RETRY_DELAY_NANOS);
      return;
    }
    fullNodeIds.remove(transfer.getNodeId());
    stragglers.recordResponse(transfer.getElapsedNanos());
    for (int partitionIndex : transfer.getPartitionIndexes()) {
      if (!getHolders(partitionIndex).contains(transfer.getNodeId())) {
        getHolders(partitionIndex).add(transfer.getNodeId());
      }
    }
  }

  /** Returns the nodes that serve a partition or are about to. */
  private Stream<Integer> getReplicas(int partitionIndex) {
    Stream<Integer> targets =
        partitionIndex < 0
            ? Stream.empty()
            : state.placement().partitions().get(partitionIndex).targetNodeIds().stream();
    return Stream.concat(state.placement().getReplicaNodeIds(partitionIndex).stream(), targets)
        .distinct();
  }

  private List<Integer> getHolders(int partitionIndex) {
    return requireNonNull(holdersByPartition.get(partitionIndex));
  }
}
