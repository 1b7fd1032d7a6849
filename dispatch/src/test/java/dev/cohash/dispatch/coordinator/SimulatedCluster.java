package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.fault.DelayInjection;
import dev.cohash.dispatch.node.QueryService;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.ScanSize;
import dev.cohash.dispatch.wave.Wave;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The production dispatcher and query services, on a simulated network and simulated engines. */
final class SimulatedCluster {
  static final long FIRST_CONTENT_ID = 1_000_000;
  static final Duration TIMEOUT = Duration.ofMillis(2_800);
  private static final PlanNode LEAF =
      new PlanNode.Values(List.of(), Batch.fromRows(List.of(), List.of()));
  static final Fragment PARTITIONED_FRAGMENT =
      new Fragment(new PlanNode.ForEachPartition(LEAF, List.of()), null, List.of(), List.of());
  static final Fragment REPLICATED_FRAGMENT = new Fragment(LEAF, null, List.of(), List.of());

  /** Costs 20 times as much as {@link #PARTITIONED_FRAGMENT} after {@link #setCapacity}. */
  static final Fragment HEAVY_FRAGMENT =
      new Fragment(
          PARTITIONED_FRAGMENT.plan(),
          null,
          List.of(),
          List.of(Batch.fromRows(List.of(DataType.TEXT), List.of(List.of("x".repeat(1_000))))));

  private static final int CELL_SIZE = 40;
  private static final int COORDINATOR_CORE_COUNT = 8;

  final Simulation simulation;
  final ClusterState state;
  final HealthMonitor health;
  final QueryDispatcher dispatcher;
  final SimulatedTransport coordinator;
  final SimulatedTransport[] nodes;
  final SimulatedBackend[] backends;
  final int partitionCount;
  Duration timeout = TIMEOUT;

  /** The share of the data that every first wave predicts for a useful answer. */
  double usefulShare;

  int startedWaveCount;

  /** The waves that ended while a node was executing one of their partitions. */
  int cutOffWaveCount;

  /** The coordinator's core time for the answer of one wave. */
  Duration finalStageTime = Duration.ZERO;

  private final PriorityQueue<Long> coreFreeNanos =
      new PriorityQueue<>(Collections.nCopies(COORDINATOR_CORE_COUNT, 0L));

  private final int coreCount;
  private final SimulatedTransport injector;
  private final PriorityQueue<SimulatedQuery> activeQueries =
      new PriorityQueue<>(Comparator.comparingLong(query -> query.deadlineNanos));
  private final List<Runnable> pendingChecks = new ArrayList<>();
  private Consumer<SimulatedBackend> backendSettings = _ -> {};

  SimulatedCluster(long seed, int nodeCount, int partitionCount) {
    this(seed, nodeCount, partitionCount, SimulatedBackend.DEFAULT_CORE_COUNT);
  }

  SimulatedCluster(long seed, int nodeCount, int partitionCount, int coreCount) {
    this.coreCount = coreCount;
    this.partitionCount = partitionCount;
    simulation = new Simulation(seed);
    state = createState(nodeCount, partitionCount);
    nodes = new SimulatedTransport[nodeCount];
    backends = new SimulatedBackend[nodeCount];
    IntStream.range(0, nodeCount).forEach(this::startNode);
    injector = simulation.startProcess(new Address("injector", 1));
    coordinator = simulation.startProcess(new Address("coordinator", 1));
    health = new HealthMonitor(coordinator);
    health.startHeartbeats(() -> state);
    dispatcher =
        new QueryDispatcher(
            coordinator, health, COORDINATOR_CORE_COUNT, simulation.getRandom(), Runnable::run);
    simulation.addInvariant(this::checkPromises);
  }

  private static ClusterState createState(int nodeCount, int partitionCount) {
    Map<Integer, NodeInfo> nodes = new HashMap<>();
    int cellCount = Math.ceilDiv(nodeCount, CELL_SIZE);
    List<List<Integer>> cells = new ArrayList<>();
    IntStream.range(0, cellCount).forEach(_ -> cells.add(new ArrayList<>()));
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      nodes.put(nodeId, new NodeInfo(nodeId, "node", nodeId + 1));
      cells.get(nodeId % cellCount).add(nodeId);
    }
    List<PartitionPlacement> placements = new ArrayList<>();
    List<PartitionEntry> entries = new ArrayList<>();
    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      int primaryId = partitionIndex % nodeCount;
      List<Integer> cell = cells.get(primaryId % cellCount);
      int offset = 1 + partitionIndex / nodeCount % (cell.size() - 1);
      int secondaryId = cell.get((primaryId / cellCount + offset) % cell.size());
      placements.add(new PartitionPlacement(List.of(primaryId, secondaryId), List.of()));
      entries.add(new PartitionEntry(FIRST_CONTENT_ID + partitionIndex, PartitionStatistics.EMPTY));
    }
    return new ClusterState(
        new Catalog(partitionCount, List.of(), List.of()),
        new Manifest(1, entries, new PartitionEntry(1, PartitionStatistics.EMPTY)),
        new Placement(1, 2, cells, placements),
        nodes);
  }

  /** Starts or restarts a node. */
  void startNode(int nodeId) {
    nodes[nodeId] = simulation.startProcess(state.getNode(nodeId).getAddress());
    backends[nodeId] = new SimulatedBackend(nodes[nodeId], coreCount);
    backendSettings.accept(backends[nodeId]);
    new QueryService(nodes[nodeId], backends[nodeId], simulation.getRandom(), true);
  }

  void configureBackends(Consumer<SimulatedBackend> settings) {
    backendSettings = backendSettings.andThen(settings);
    List.of(backends).forEach(settings);
  }

  /** Sets the cost of a partition so that all workers together finish {@code queriesPerSecond}. */
  void setCapacity(double queriesPerSecond, long partitionRowCount) {
    long nanos = (long) (1e9 * nodes.length * coreCount / partitionCount / queriesPerSecond);
    configureBackends(
        backend -> {
          backend.partitionRowCount = partitionRowCount;
          backend.stepNanos = task -> task.fragment().length > 1_000 ? 20 * nanos : nanos;
        });
  }

  /** Runs queries and heartbeats until every node is preferred equally. */
  SimulatedCluster warmUp() {
    IntStream.range(0, 12).forEach(_ -> runQuery());
    simulation.runFor(Duration.ofSeconds(4));
    List.of(backends).forEach(backend -> backend.executedStepCount = 0);
    return this;
  }

  List<Integer> getReplicas(int partitionIndex) {
    return state.placement().getReplicaNodeIds(partitionIndex);
  }

  int getExecutionCount() {
    return List.of(backends).stream().mapToInt(backend -> backend.executedStepCount).sum();
  }

  int getRunningCount() {
    return List.of(backends).stream().mapToInt(backend -> backend.runningCount).sum();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void injectDelays(int nodeId, Map<Integer, Integer> delayMillisByPartition) {
    injector.sendRequest(
        nodes[nodeId].getLocalAddress(), new DelayInjection(delayMillisByPartition), TIMEOUT);
  }

  DispatchedQuery openQuery(String user, double samplePercent) {
    long deadlineNanos = simulation.getTimeNanos() + Duration.ofHours(1).toNanos();
    return openQuery(user, samplePercent, deadlineNanos);
  }

  /** Opens a last wave that has not passed the queue. */
  DispatchedQuery openQuery(String user, double samplePercent, long deadlineNanos) {
    return openWave(
        createDemand(user, samplePercent, false, deadlineNanos),
        new Wave.Last(samplePercent / 100, OptionalDouble.empty()));
  }

  DispatchedQuery openExactQuery(String user, long deadlineNanos) {
    return openWave(
        createDemand(user, 100, true, deadlineNanos), new Wave.Last(1, OptionalDouble.empty()));
  }

  DispatchedQuery openWave(Demand demand, Wave wave) {
    return dispatcher.openWave(state, demand, getScanSize(), wave, new SamplePrefix(), _ -> {});
  }

  Demand createDemand(
      String user, double samplePercent, boolean requiresExact, long deadlineNanos) {
    return new Demand(
        user,
        samplePercent / 100,
        requiresExact,
        new QueryBudget(simulation.getTimeNanos(), deadlineNanos));
  }

  ScanSize getScanSize() {
    return new ScanSize(partitionCount, backends[0].partitionRowCount, nodes.length);
  }

  /** Occupies the coordinator's next free core for {@link #finalStageTime}. */
  CompletableFuture<Void> runFinalStage() {
    long nowNanos = simulation.getTimeNanos();
    long endNanos = Math.max(nowNanos, coreFreeNanos.remove()) + finalStageTime.toNanos();
    coreFreeNanos.add(endNanos);
    CompletableFuture<Void> completion = new CompletableFuture<>();
    simulation.scheduleTask(Duration.ofNanos(endNanos - nowNanos), () -> completion.complete(null));
    return completion;
  }

  /** Starts a round, whose promises are checked after every event from now on. */
  SimulatedQuery submitRound(DispatchedQuery runner, Fragment fragment, Duration timeout) {
    long deadlineNanos = simulation.getTimeNanos() + timeout.toNanos();
    return submitRound(runner, fragment, deadlineNanos, deadlineNanos);
  }

  @SuppressWarnings("ReferenceEquality")
  private SimulatedQuery submitRound(
      DispatchedQuery runner, Fragment fragment, long endNanos, long deadlineNanos) {
    return trackQuery(
        fragment == SimulatedGroups.FRAGMENT
            ? SimulatedGroups.runFragment(runner, endNanos)
            : runner.runFragment(fragment, endNanos),
        fragment,
        deadlineNanos);
  }

  @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"})
  private SimulatedQuery trackQuery(
      CompletableFuture<FragmentResult> future, Fragment fragment, long deadlineNanos) {
    SimulatedQuery query = new SimulatedQuery(future, simulation.getTimeNanos(), deadlineNanos);
    activeQueries.add(query);
    query.future.whenComplete(
        (result, failure) -> {
          query.endNanos = simulation.getTimeNanos();
          activeQueries.remove(query);
          if (result != null && fragment != REPLICATED_FRAGMENT) {
            pendingChecks.add(() -> query.checkExactlyOnce(partitionCount));
          } else if (failure != null && failure.getCause() instanceof AssertionError error) {
            pendingChecks.add(
                () -> {
                  throw error;
                });
          }
        });
    return query;
  }

  SimulatedQuery submitQuery(String user, double samplePercent, Fragment fragment) {
    long deadlineNanos = simulation.getTimeNanos() + timeout.toNanos();
    return submitOnlyRound(openQuery(user, samplePercent, deadlineNanos), fragment);
  }

  /** Submits a query whose round has the share of {@code deadline} that production gives it. */
  SimulatedQuery submitBudgetedQuery(
      String user, double samplePercent, Fragment fragment, Duration deadline) {
    long nowNanos = simulation.getTimeNanos();
    QueryBudget budget = new QueryBudget(nowNanos, nowNanos + deadline.toNanos());
    return submitOnlyRound(
        openQuery(user, samplePercent, budget.deadlineNanos()),
        fragment,
        budget.getRoundEndNanos(nowNanos, 0),
        budget.getExtendedEndNanos());
  }

  /** Queues a query, whose waves have the shares of {@code deadline} that production gives them. */
  SimulatedQuery queueQuery(
      String user, double samplePercent, Fragment fragment, Duration deadline) {
    return queueQuery(
        createDemand(user, samplePercent, false, simulation.getTimeNanos() + deadline.toNanos()),
        fragment);
  }

  SimulatedQuery queueQuery(Demand demand, Fragment fragment) {
    return trackQuery(
        new SimulatedWaves(this, demand, fragment).submitQuery(),
        fragment,
        demand.budget().deadlineNanos());
  }

  /** Submits a large grouping, which is canceled after {@code groupingTimeout}. */
  SimulatedQuery submitGrouping(boolean isExact, Duration groupingTimeout) {
    long nowNanos = simulation.getTimeNanos();
    QueryBudget budget = new QueryBudget(nowNanos, nowNanos + groupingTimeout.toNanos());
    DispatchedQuery runner =
        isExact
            ? openExactQuery("analyst", budget.deadlineNanos())
            : openQuery("analyst", 100, budget.deadlineNanos());
    simulation.scheduleTask(groupingTimeout, runner::close);
    return submitOnlyRound(
        runner,
        SimulatedGroups.FRAGMENT,
        budget.getRoundEndNanos(nowNanos, 0),
        budget.deadlineNanos());
  }

  /** Closes {@code runner} when the round ends. */
  SimulatedQuery submitOnlyRound(DispatchedQuery runner, Fragment fragment) {
    long deadlineNanos = simulation.getTimeNanos() + timeout.toNanos();
    return submitOnlyRound(runner, fragment, deadlineNanos, deadlineNanos);
  }

  /** The round should end at {@code endNanos}, and must end by {@code deadlineNanos}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private SimulatedQuery submitOnlyRound(
      DispatchedQuery runner, Fragment fragment, long endNanos, long deadlineNanos) {
    SimulatedQuery query = submitRound(runner, fragment, endNanos, deadlineNanos);
    query.future.whenComplete((_, _) -> runner.close());
    return query;
  }

  SimulatedQuery submitQuery() {
    return submitQuery("analyst", 100, PARTITIONED_FRAGMENT);
  }

  /** Schedules Poisson arrivals from now on, and returns the list that they are added to. */
  List<SimulatedQuery> scheduleQueries(
      double queriesPerSecond, Duration duration, IntFunction<String> users, Fragment fragment) {
    List<SimulatedQuery> queries = new ArrayList<>();
    for (long nanos = 0; nanos < duration.toNanos(); ) {
      simulation.scheduleTask(
          Duration.ofNanos(nanos),
          () -> queries.add(queueQuery(users.apply(queries.size()), 100, fragment, timeout)));
      nanos += (long) (simulation.getRandom().nextExponential() * 1e9 / queriesPerSecond);
    }
    return queries;
  }

  SimulatedQuery awaitQuery(SimulatedQuery query) {
    assertThat(simulation.runUntil(query.future::isDone, Duration.ofHours(2))).isTrue();
    return query;
  }

  SimulatedQuery runQuery() {
    return awaitQuery(submitQuery());
  }

  /** Checks P1 for the queries that just ended, and P3 for the others. */
  private void checkPromises() {
    pendingChecks.forEach(Runnable::run);
    pendingChecks.clear();
    SimulatedQuery query = activeQueries.peek();
    if (query != null && simulation.getTimeNanos() > query.deadlineNanos) {
      throw new AssertionError("a query is running after its deadline " + query.deadlineNanos);
    }
  }
}
