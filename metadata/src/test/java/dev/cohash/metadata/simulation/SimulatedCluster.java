package dev.cohash.metadata.simulation;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.metadata.repair.CommitSubmitter;
import dev.cohash.metadata.repair.LossAssessor;
import dev.cohash.metadata.repair.NodeSynchronizer;
import dev.cohash.metadata.repair.OpenBatches;
import dev.cohash.metadata.repair.RepairController;
import dev.cohash.metadata.repair.VersionPublisher;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.node.replication.ReplicationContext;
import dev.cohash.node.replication.ReplicationService;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The production commit, catch-up and repair classes of many processes on one event queue. */
final class SimulatedCluster {
  static final int COORDINATOR_COUNT = 3;

  record Settings(
      int nodeCount,
      int partitionCount,
      int replicationFactor,
      Duration gracePeriod,
      int nodesPerHost,
      int zoneCount) {
    /** Gives the nodes no zones. */
    Settings(
        int nodeCount,
        int partitionCount,
        int replicationFactor,
        Duration gracePeriod,
        int nodesPerHost) {
      this(nodeCount, partitionCount, replicationFactor, gracePeriod, nodesPerHost, 0);
    }
  }

  record Stage(int nodeId, long stagingId, Map<Integer, List<String>> deltas)
      implements Request<Acknowledgement> {}

  record Coordinator(SimulatedTransport transport, CommitSubmitter submitter) {}

  final Simulation simulation;
  final RandomGenerator random;
  final Settings settings;
  final Map<Integer, Coordinator> coordinators = new TreeMap<>();
  final Map<Integer, SimulatedTransport> nodes = new TreeMap<>();
  final Map<Integer, MemoryReplicaStorage> disks = new TreeMap<>();
  final Map<Integer, ReplicationService> services = new TreeMap<>();
  final HistoryChecker checker;
  final SimulatedConsensus.Log log;
  private final List<Address> coordinatorAddresses =
      IntStream.range(0, COORDINATOR_COUNT)
          .mapToObj(index -> new Address("coordinator", index))
          .toList();

  /** Several coordinators, or none, may believe that they lead. */
  int leaderMask = 1;

  /** Added to each disk operation of the nodes. */
  Duration diskDelay = Duration.ZERO;

  SimulatedCluster(long seed, Settings settings) {
    this.settings = settings;
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    checker = new HistoryChecker(disks);
    log =
        new SimulatedConsensus.Log(
            simulation.startProcess(SimulatedConsensus.LOG_ADDRESS), checker::recordState);
    log.appendCommand(
        new Command.CreateCluster(
            1, settings.partitionCount(), settings.nodeCount(), settings.replicationFactor()));
    log.appendCommand(new Command.ChangeCatalog(1, Fixtures.createRootTable("customers")));
    IntStream.range(0, COORDINATOR_COUNT).forEach(this::startCoordinator);
    IntStream.range(0, settings.nodeCount()).forEach(this::startNode);
    assertThat(
            simulation.runUntil(() -> getState().placement().isAssigned(), Duration.ofMinutes(1)))
        .isTrue();
    simulation.runFor(Duration.ofSeconds(3));
  }

  MetadataState getState() {
    return log.store.getState();
  }

  Location getLocation(int nodeId) {
    return settings.zoneCount() == 0
        ? Location.NONE
        : new Location("zone" + nodeId % settings.zoneCount(), "");
  }

  void decommissionNode(int nodeId) {
    coordinators
        .get(0)
        .submitter()
        .consensus()
        .submitCommand(new Command.DecommissionNode(nodeId), Duration.ofSeconds(5))
        .isDone();
  }

  /** Starts a coordinator, which first crashes if it is running. */
  void startCoordinator(int index) {
    SimulatedTransport transport = simulation.startProcess(coordinatorAddresses.get(index));
    SimulatedConsensus consensus =
        new SimulatedConsensus(log, transport, () -> (leaderMask >> index & 1) != 0);
    NodeSynchronizer synchronizer = new NodeSynchronizer(consensus, transport);
    new RepairController(consensus, synchronizer, transport, settings.gracePeriod()).start();
    OpenBatches openBatches = new OpenBatches(consensus, transport, () -> coordinatorAddresses);
    coordinators.put(
        index,
        new Coordinator(
            transport,
            new CommitSubmitter(
                new VersionPublisher(consensus, synchronizer, transport.getEventLoop()),
                openBatches)));
  }

  /** Starts a node, which first crashes if it is running. Its port may have been another node's. */
  void startNode(int nodeId) {
    stopNode(nodeId);
    Address address;
    do {
      address =
          new Address(
              "host" + nodeId / settings.nodesPerHost(),
              random.nextInt(settings.nodesPerHost() + 1));
    } while (isInUse(address));
    SimulatedTransport transport = simulation.startProcess(address);
    nodes.put(nodeId, transport);
    MemoryReplicaStorage disk = disks.computeIfAbsent(nodeId, _ -> new MemoryReplicaStorage());
    Executor diskExecutor =
        task -> transport.scheduleTask(diskDelay.plusNanos(drawDiskNanos()), task);
    services.put(
        nodeId,
        ReplicationService.start(
            new ReplicationContext(
                nodeId,
                getLocation(nodeId),
                transport,
                disk,
                diskExecutor,
                new SplittableRandom(random.nextLong())),
            coordinatorAddresses));
    transport.registerBlockingHandler(
        Stage.class,
        stage -> {
          if (stage.nodeId() != nodeId) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "wrong node");
          }
          stage
              .deltas()
              .forEach((index, deltas) -> disk.stageDeltas(stage.stagingId(), index, deltas));
          return new Acknowledgement();
        });
  }

  void stopNode(int nodeId) {
    SimulatedTransport transport = nodes.remove(nodeId);
    if (transport != null) {
      transport.close();
    }
  }

  /** Returns whether every partition is where it should be, and nothing else is on any disk. */
  boolean isConverged() {
    MetadataState state = getState();
    if (state.visibleVersion() != null
        || !state.staging().openStagingIds().isEmpty()
        || !state.staging().pendingDeltas().isEmpty()
        || state.placement().partitions().stream().anyMatch(PartitionPlacement::isMoving)
        || !state.membership().getActiveNodeIds().equals(state.membership().nodes().keySet())) {
      return false;
    }
    Map<Integer, Map<Integer, Long>> expected = new TreeMap<>();
    state.membership().nodes().keySet().forEach(nodeId -> expected.put(nodeId, new TreeMap<>()));
    for (int index = REPLICATED_PARTITION_INDEX; index < settings.partitionCount(); index++) {
      for (int nodeId : state.placement().getReplicaNodeIds(index)) {
        expected.get(nodeId).put(index, state.manifest().getEntry(index).contentId());
        expected.get(nodeId).remove(index, 0L);
      }
    }
    return expected.keySet().stream()
        .allMatch(
            nodeId ->
                disks.get(nodeId).listStagingIds().isEmpty()
                    && disks.get(nodeId).listBacklogFileIds().isEmpty()
                    && disks.get(nodeId).getContentIds().equals(expected.get(nodeId)));
  }

  /** Runs until {@code condition} holds, testing it once a second; returns the seconds it took. */
  int runUntil(BooleanSupplier condition, Duration timeout) {
    int secondCount = 0;
    for (; !condition.getAsBoolean(); secondCount++) {
      assertThat(secondCount)
          .as("seconds until the condition holds")
          .isLessThan((int) timeout.toSeconds());
      simulation.runFor(Duration.ofSeconds(1));
    }
    return secondCount;
  }

  /** Runs until a coordinator has decided whether a partition is lost. */
  CompletableFuture<Optional<LossAssessor.Survivor>> assessLoss(int partitionIndex) {
    Coordinator coordinator = coordinators.get(0);
    var survivor =
        coordinator
            .submitter()
            .publisher()
            .getSynchronizer()
            .requestInventory()
            .thenCompose(
                inventory ->
                    new LossAssessor(coordinator.transport(), inventory)
                        .assessPartition(partitionIndex));
    runUntil(survivor::isDone, Duration.ofMinutes(3));
    return survivor;
  }

  /** Appends the command of ACCEPT METADATA for the running {@code nodeIds}. */
  void acceptLog(List<Integer> nodeIds) {
    MetadataState state = getState();
    List<Long> processIds =
        nodeIds.stream().map(id -> state.membership().getIncarnation(id).processId()).toList();
    log.appendCommand(
        new Command.ReplaceWitnesses(
            state.resolveWitnesses().catalogVersion(), null, nodeIds, processIds));
  }

  int pickNode() {
    List<Integer> nodeIds = new ArrayList<>(disks.keySet());
    return nodeIds.get(random.nextInt(nodeIds.size()));
  }

  private boolean isInUse(Address address) {
    return nodes.values().stream().anyMatch(node -> node.getLocalAddress().equals(address));
  }

  /** One disk operation in 50 stalls, so that operations overtake each other. */
  private long drawDiskNanos() {
    return random.nextLong(random.nextInt(50) == 0 ? 2_000_000_000L : 2_000_000L);
  }
}
