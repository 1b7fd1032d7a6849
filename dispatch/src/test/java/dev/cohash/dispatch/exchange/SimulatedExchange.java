package dev.cohash.dispatch.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A coordinator that runs one exchange with an {@link ExchangeTracker}. It stands in for the query
 * tree: it hedges producers, and repeats control requests over the faulty network. Each range that
 * a consumer completes is compared with the rows of its generation's committed writers.
 */
final class SimulatedExchange {
  private static final int MAX_REQUEST_COUNT = 3;

  final ExchangeTracker<Long> tracker;
  final List<Generation> generations = new ArrayList<>();
  final Set<Integer> reportedLostRanges = new TreeSet<>();
  Duration requestTimeout = Duration.ofSeconds(10);
  double hedgeProbability;
  double abandonProbability;
  Runnable commitListener = () -> {};
  int rejectedReceiptCount;
  int maxCommitBytes;
  long peakSpilledBytes;

  private final SimulatedCells cluster;
  private final SimulatedRows table;
  private final ExchangeSettings settings;
  private final int rangeCount;
  private final boolean isDeterministic;
  private final SimulatedTransport transport;
  private final RandomGenerator random;
  private final Map<WriterReceipt, Long> hashSeeds = new HashMap<>();
  private final Map<WriterReceipt, ExchangeUnit> unitsByReceipt = new HashMap<>();

  SimulatedExchange(
      SimulatedCells cluster,
      SimulatedRows table,
      ExchangeSettings settings,
      int rangeCount,
      boolean isDeterministic) {
    this.cluster = cluster;
    this.table = table;
    this.settings = settings;
    this.rangeCount = rangeCount;
    this.isDeterministic = isDeterministic;
    transport = cluster.simulation.startProcess(new Address("coordinator", 0));
    random = cluster.simulation.getRandom();
    tracker = new ExchangeTracker<>(random.nextLong(), rangeCount, isDeterministic);
  }

  /** Runs generations until each range has a result, and verifies the results together. */
  void runExchange() {
    while (!tracker.isComplete()) {
      assertThat(generations).hasSizeLessThan(20);
      cluster.simulation.runUntil(() -> !cluster.getLiveCells().isEmpty(), Duration.ofMinutes(1));
      runGeneration();
    }
    Set<Integer> countedBuckets = new HashSet<>();
    long[] expected = new long[1];
    for (ExchangeUnit unit : tracker.getCountedUnits()) {
      addChecksums(unit, 0, expected);
      BitSet.valueOf(new long[] {unit.lowBuckets(), unit.highBuckets()}).stream()
          .forEach(
              bucket ->
                  assertThat(
                          countedBuckets.add(
                              ExchangeUnit.computeId(unit.getPartitionIndex(), bucket)))
                      .isTrue());
    }
    assertThat(tracker.getResults().values().stream().mapToLong(Long::longValue).sum())
        .as("checksum of all ranges")
        .isEqualTo(expected[0]);
  }

  int countBuckets() {
    return tracker.getCountedUnits().stream()
        .mapToInt(unit -> Long.bitCount(unit.lowBuckets()) + Long.bitCount(unit.highBuckets()))
        .sum();
  }

  private void runGeneration() {
    Generation generation = tracker.startGeneration(cluster.getLiveCells());
    generations.add(generation);
    SimulatedNode.Open open = new SimulatedNode.Open(generation, settings);
    List<Integer> nodeIds = generation.cells().stream().flatMap(List::stream).toList();
    var _ = runAll(nodeIds, nodeId -> sendRequest(nodeId, open, MAX_REQUEST_COUNT, _ -> {}));
    ListMultimap<Integer, ExchangeUnit> requiredUnits =
        Multimaps.index(tracker.getCountedUnits(), ExchangeUnit::getPartitionIndex);
    Collection<Integer> partitions =
        requiredUnits.isEmpty()
            ? IntStream.range(0, cluster.getPartitionCount()).boxed().toList()
            : requiredUnits.keySet();
    cluster.awaitResult(
        runAll(partitions, index -> producePartition(open, index, requiredUnits.get(index))));

    List<List<WriterReceipt>> commits = tracker.commitGeneration();
    long[] expected = new long[rangeCount];
    for (List<WriterReceipt> receipts : commits) {
      SimulatedNode.Receipts message = new SimulatedNode.Receipts(receipts);
      maxCommitBytes =
          Math.max(maxCommitBytes, WireCodec.encodeValue(message, message.getClass()).length);
      for (WriterReceipt receipt : receipts) {
        addChecksums(unitsByReceipt.get(receipt), hashSeeds.get(receipt), expected);
      }
    }
    commitListener.run();
    cluster.awaitResult(
        runAll(
            nodeIds,
            nodeId ->
                sendRequest(
                    nodeId,
                    new SimulatedNode.Commit(open, commits.get(generation.findCellIndex(nodeId))),
                    MAX_REQUEST_COUNT,
                    response -> reportedLostRanges.addAll(response.rangeIndexes()))));
    Map<Integer, Long> checksums = new TreeMap<>();
    cluster.awaitResult(
        runAll(
            nodeIds,
            nodeId ->
                sendRequest(
                    nodeId,
                    new SimulatedNode.Consume(open),
                    MAX_REQUEST_COUNT,
                    response -> checksums.putAll(response.checksumsByRange()))));
    checksums.forEach(
        (rangeIndex, checksum) -> {
          assertThat(checksum)
              .as("checksum of range %s", rangeIndex)
              .isEqualTo(expected[rangeIndex]);
          assertThat(tracker.acceptResult(generation.id(), rangeIndex, checksum)).isTrue();
        });
    peakSpilledBytes = Math.max(peakSpilledBytes, cluster.spillStore.getUsedBytes());
    closeGeneration();
  }

  void closeGeneration() {
    GenerationId id = generations.getLast().id();
    cluster.nodes.forEach(node -> node.transport.execute(() -> node.service.closeGeneration(id)));
  }

  /** Completes when one replica has responded, or all have failed. */
  private CompletableFuture<?> producePartition(
      SimulatedNode.Open open, int partitionIndex, List<ExchangeUnit> requiredUnits) {
    List<Integer> replicaIds =
        cluster.getReplicaIds(partitionIndex).stream()
            .filter(
                nodeId ->
                    open.generation().cells().stream().anyMatch(cell -> cell.contains(nodeId)))
            .toList();
    if (replicaIds.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> primary =
        startAttempt(replicaIds.getFirst(), open, partitionIndex, requiredUnits);
    Supplier<CompletableFuture<Boolean>> backup =
        Suppliers.memoize(
            () -> startAttempt(replicaIds.getLast(), open, partitionIndex, requiredUnits));
    CompletableFuture<Boolean> result =
        primary.thenCompose(isAnswered -> isAnswered ? primary : backup.get());
    return random.nextDouble() < hedgeProbability
        ? CompletableFuture.anyOf(
            result, backup.get().thenCompose(isAnswered -> isAnswered ? backup.get() : primary))
        : result;
  }

  private CompletableFuture<Boolean> startAttempt(
      int nodeId, SimulatedNode.Open open, int partitionIndex, List<ExchangeUnit> requiredUnits) {
    List<ExchangeUnit> units = requiredUnits;
    int abandonedCount = 0;
    if (units.isEmpty() && random.nextDouble() < 2 * abandonProbability) {
      int splitBucket = random.nextInt(1, Buckets.COUNT);
      units =
          new ArrayList<>(
              List.of(
                  SimulatedRows.createUnit(partitionIndex, 0, splitBucket),
                  SimulatedRows.createUnit(partitionIndex, splitBucket, Buckets.COUNT)));
      Collections.shuffle(units, random);
      abandonedCount = random.nextInt(2);
    } else if (units.isEmpty()) {
      units = List.of(SimulatedRows.createUnit(partitionIndex, 0, Buckets.COUNT));
    }
    List<ExchangeUnit> producedUnits = units;
    long hashSeed = isDeterministic ? 0 : random.nextLong();
    return sendRequest(
        nodeId,
        new SimulatedNode.Produce(
            open, table, units, units.size() - abandonedCount, rangeCount, hashSeed),
        MAX_REQUEST_COUNT,
        response -> {
          for (int index = 0; index < response.receipts().size(); index++) {
            WriterReceipt receipt = response.receipts().get(index);
            unitsByReceipt.put(receipt, producedUnits.get(index));
            hashSeeds.put(receipt, hashSeed);
            rejectedReceiptCount +=
                tracker.acceptReceipt(receipt, producedUnits.get(index)) ? 0 : 1;
          }
        });
  }

  /** Adds each row of {@code unit} to the element of {@code checksums} for its range. */
  private void addChecksums(ExchangeUnit unit, long hashSeed, long[] checksums) {
    Batch rows = table.generateRows(unit);
    int[] ranges = SimulatedRows.findRanges(rows, checksums.length, hashSeed);
    for (int row = 0; row < ranges.length; row++) {
      checksums[ranges[row]] += SimulatedRows.hashRow(rows, row);
    }
  }

  /** Completes with whether a response arrived, or with the error of the node. */
  private <R> CompletableFuture<Boolean> sendRequest(
      int nodeId, Request<R> request, int remainingCount, Consumer<R> responseHandler) {
    return transport
        .sendRequest(SimulatedCells.getAddress(nodeId), request, requestTimeout)
        .thenAccept(responseHandler)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            error -> {
              if (!(error.getCause() instanceof SqlException cause)
                  || cause.getSqlState() != SqlState.CONNECTION_FAILURE) {
                return CompletableFuture.failedFuture(error);
              }
              return remainingCount == 1
                  ? CompletableFuture.completedFuture(false)
                  : sendRequest(nodeId, request, remainingCount - 1, responseHandler);
            });
  }

  private static CompletableFuture<Void> runAll(
      Collection<Integer> keys, Function<Integer, CompletableFuture<?>> operation) {
    return CompletableFuture.allOf(
        keys.stream().map(operation).toArray(CompletableFuture<?>[]::new));
  }
}
