package dev.cohash.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.node.replication.ReplicationContext;
import dev.cohash.node.replication.ReplicationService;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Coordinators with Ratis and real disks, and nodes with disks in memory, on loopback sockets. */
public final class InProcessCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final ChannelSecurity security;
  private final int nodeCount;
  private final int partitionCount;
  private final List<Address> addresses = new ArrayList<>();
  private final Map<Integer, Transport> coordinatorTransports = new ConcurrentHashMap<>();
  private final Map<Integer, MetadataService> coordinators = new ConcurrentHashMap<>();
  private final Map<Integer, Transport> nodeTransports = new ConcurrentHashMap<>();
  private final Map<Integer, ReplicationService> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, MemoryReplicaStorage> disks = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Void>> stopSignals = new ConcurrentHashMap<>();
  private volatile BiPredicate<Integer, Integer> isLinkBlocked = (_, _) -> false;

  InProcessCluster(Path directory, int coordinatorCount, int nodeCount, int partitionCount) {
    this(directory, coordinatorCount, nodeCount, partitionCount, ChannelSecurity.PLAINTEXT);
    IntStream.range(0, nodeCount).forEach(this::startNode);
    awaitReady();
    getCoordinator(0).changeCatalog(Fixtures.createRootTable("customers"));
  }

  /** Starts only the coordinators. */
  InProcessCluster(
      Path directory,
      int coordinatorCount,
      int nodeCount,
      int partitionCount,
      ChannelSecurity security) {
    this.security = security;
    this.directory = directory;
    this.nodeCount = nodeCount;
    this.partitionCount = partitionCount;
    for (int index = 0; index < coordinatorCount; index++) {
      Transport transport = new NettyTransport(Address.createLoopback(0), security);
      coordinatorTransports.put(index, transport);
      addresses.add(transport.getLocalAddress());
    }
    IntStream.range(0, coordinatorCount).forEach(this::startCoordinator);
  }

  /** Returns a list in which each coordinator keeps its port, on another loopback address. */
  List<Address> createAlternativeAddresses() {
    return addresses.stream().map(address -> new Address("127.0.0.2", address.port())).toList();
  }

  EventLoop getEventLoop(int coordinatorIndex) {
    return coordinatorTransports.get(coordinatorIndex).getEventLoop();
  }

  MetadataService getCoordinator(int index) {
    return coordinators.get(index);
  }

  MemoryReplicaStorage getDisk(int nodeId) {
    return disks.computeIfAbsent(nodeId, _ -> new MemoryReplicaStorage());
  }

  void replaceDisk(int nodeId, MemoryReplicaStorage disk) {
    disks.put(nodeId, disk);
  }

  void startCoordinator(int index) {
    startCoordinator(index, addresses.size());
  }

  /** Starts a coordinator that lists only the first {@code listedCount} addresses. */
  void startCoordinator(int index, int listedCount) {
    startCoordinator(index, addresses.subList(0, listedCount));
  }

  void startCoordinator(int index, List<Address> listedAddresses) {
    Transport transport =
        coordinatorTransports.computeIfAbsent(
            index, _ -> new NettyTransport(listedAddresses.get(index), security));
    MetadataConfig config =
        new MetadataConfig(
            index,
            listedAddresses,
            getDirectory(index),
            partitionCount,
            nodeCount,
            MetadataConfig.DEFAULT_REPLICATION_FACTOR,
            MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD);
    Transport filtered =
        new PartitionableTransport(
            transport,
            destination ->
                addresses.contains(destination)
                    && isLinkBlocked.test(index, addresses.indexOf(destination)));
    coordinators.put(index, MetadataService.start(config, filtered));
    stopSignals.put(index, new CompletableFuture<>());
  }

  /** Restarts the coordinators with a longer list, and starts the new ones, as non-members. */
  void extendCoordinatorList(int addedCount) {
    int previousCount = addresses.size();
    while (addresses.size() < previousCount + addedCount) {
      Transport transport = new NettyTransport(Address.createLoopback(0), security);
      coordinatorTransports.put(addresses.size(), transport);
      addresses.add(transport.getLocalAddress());
    }
    for (int index = 0; index < previousCount; index++) {
      stopCoordinator(index);
      startCoordinator(index);
      awaitReady();
    }
    IntStream.range(previousCount, addresses.size()).forEach(this::startCoordinator);
  }

  void stopCoordinator(int index) {
    stopSignals.get(index).complete(null);
    coordinators.remove(index).close();
    coordinatorTransports.remove(index).close();
  }

  /** Cuts the given coordinators off from the other coordinators. */
  void isolateCoordinators(Integer... indexes) {
    Set<Integer> isolated = Set.of(indexes);
    blockLinks((from, to) -> isolated.contains(from) != isolated.contains(to));
  }

  /** Loses each request between two coordinators for whose indexes {@code isBlocked} is true. */
  void blockLinks(BiPredicate<Integer, Integer> isBlocked) {
    isLinkBlocked = (from, to) -> !from.equals(to) && isBlocked.test(from, to);
  }

  /**
   * Runs a client's request until it ends, fails with a {@code SqlException}, or its coordinator
   * stops.
   */
  void runUntilStopped(int coordinatorIndex, Runnable request) {
    CompletableFuture<Void> stopped = stopSignals.get(coordinatorIndex);
    if (stopped.isDone()) {
      return;
    }
    try {
      CompletableFuture.anyOf(
              stopped, CompletableFuture.runAsync(request, Thread::startVirtualThread))
          .join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof AssertionError
          || !(stopped.isDone() || failure.getCause() instanceof SqlException)) {
        throw failure;
      }
    }
  }

  void wipeCoordinator(int index) throws IOException {
    MoreFiles.deleteRecursively(getDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  void backUpCoordinator(int index) throws IOException {
    copyDirectory(getDirectory(index), directory.resolve("backup-" + index));
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  void restoreCoordinator(int index) throws IOException {
    wipeCoordinator(index);
    Files.move(directory.resolve("backup-" + index), getDirectory(index));
  }

  Path getDirectory(int coordinatorIndex) {
    return directory.resolve("coordinator-" + coordinatorIndex);
  }

  /** Starts a node on a new port. */
  void startNode(int nodeId) {
    Transport transport = new NettyTransport(Address.createLoopback(0), security);
    nodeTransports.put(nodeId, transport);
    nodes.put(
        nodeId,
        ReplicationService.start(
            new ReplicationContext(
                nodeId,
                Location.NONE,
                transport,
                getDisk(nodeId),
                Thread::startVirtualThread,
                new SplittableRandom()),
            addresses));
  }

  ReplicationService getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  EventLoop getNodeEventLoop(int nodeId) {
    return nodeTransports.get(nodeId).getEventLoop();
  }

  void stopNode(int nodeId) {
    nodeTransports.remove(nodeId).close();
  }

  void awaitReady() {
    coordinators.values().forEach(service -> waitUntil(() -> isReady(service)));
  }

  private static boolean isReady(MetadataService service) {
    return service.getLastKnownState().placement().isAssigned()
        && service.readState(Duration.ofSeconds(1)).linearizable();
  }

  boolean isFullyReplicated(int coordinatorIndex) {
    ClusterHealth health = getCoordinator(coordinatorIndex).checkHealth();
    return health.quorumAvailable() && health.healthyPartitionCount() == partitionCount;
  }

  void awaitFullReplication(int coordinatorIndex) {
    waitUntil(() -> isFullyReplicated(coordinatorIndex));
  }

  /** Stages one row in every partition and in the replicated tables, on two running nodes. */
  BatchCommit stageBatch(int coordinatorIndex, String batchId, int columnCount) {
    MetadataService service = getCoordinator(coordinatorIndex);
    long stagingId = service.beginBatch();
    long revision = service.getRevision();
    ClusterState state = service.readState(TIMEOUT).state();
    List<PartitionDelta> deltas = new ArrayList<>();
    for (int index = PartitionEntry.REPLICATED_PARTITION_INDEX; index < partitionCount; index++) {
      List<Integer> holderIds =
          Stream.concat(
                  state.placement().getReplicaNodeIds(index).stream(),
                  state.placement().getNodeIds().stream())
              .distinct()
              .filter(nodeTransports::containsKey)
              .limit(2)
              .toList();
      for (int nodeId : holderIds) {
        getDisk(nodeId).stageDeltas(stagingId, index, List.of(batchId));
      }
      deltas.add(
          new PartitionDelta(index, Fixtures.createRowStatistics(columnCount, index), holderIds));
    }
    return new BatchCommit(
        stagingId,
        new BatchIdentity(batchId, "digest"),
        state.getLoadVersion(),
        List.of(new TableWrite(Fixtures.TABLE_ID, KeyRanges.EMPTY, false)),
        deltas,
        revision,
        Map.of());
  }

  CommitResult loadBatch(int coordinatorIndex, String batchId) {
    return getCoordinator(coordinatorIndex).commitBatch(stageBatch(coordinatorIndex, batchId, 1));
  }

  /** Asserts that every replica consists of exactly these batches. */
  void assertReplicas(int coordinatorIndex, String... batchIds) {
    awaitFullReplication(coordinatorIndex);
    ClusterState state = getCoordinator(coordinatorIndex).getLastKnownState();
    for (int index = PartitionEntry.REPLICATED_PARTITION_INDEX; index < partitionCount; index++) {
      for (int nodeId : state.placement().getReplicaNodeIds(index)) {
        assertThat(getDisk(nodeId).getReplica(index))
            .isEqualTo(
                new MemoryReplicaStorage.Replica(
                    state.manifest().getEntry(index).contentId(), List.of(batchIds)));
      }
    }
  }

  public static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  @Override
  public void close() {
    List.copyOf(nodeTransports.keySet()).forEach(this::stopNode);
    List.copyOf(coordinators.keySet()).forEach(this::stopCoordinator);
  }
}
