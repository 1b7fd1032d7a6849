package dev.cohash.load.request;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindKeys;
import dev.cohash.rpc.load.PartitionContent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * One search for the stored rows that have certain keys, at one load version. A response has a
 * bounded byte count, so a partition whose rows do not fit is asked again, for fewer keys if need
 * be.
 */
public final class KeySearch extends ReplicaRequests<FindKeys.Response, FindKeys.PartitionResult> {
  /** The most rows that a node returns for a key that is not unique, over all its partitions. */
  static final int MAX_MATCH_COUNT = 1 << 16;

  private static final long MAX_RESPONSE_BYTES = 16 << 20;

  /** The rows of one key and partition cannot be divided, so they may nearly fill a message. */
  private static final long MAX_KEY_BYTES = 60 << 20;

  /**
   * What to search for.
   *
   * @param outputs as in {@link FindKeys}
   */
  public record Query(
      Table table,
      List<Integer> keyColumns,
      KeyPadding padding,
      Batch keys,
      List<FindKeys.Output> outputs) {
    public Query(Table table, List<Integer> keyColumns, Batch keys, List<FindKeys.Output> outputs) {
      this(table, keyColumns, KeyPadding.NONE, keys, outputs);
    }
  }

  private final LoadContext context;
  private final ClusterState state;
  private final Query query;
  private final Predicate<FindKeys.PartitionResult> resultConsumer;
  private final Map<Integer, int[]> keyIndexesByPartition = new TreeMap<>();
  private final IdentityHashMap<int[], Batch> keyBatches = new IdentityHashMap<>();
  private final Map<Integer, int[]> oversizedPartitions = new TreeMap<>();
  private final Set<Integer> disputedIndexes = new TreeSet<>();
  private boolean isStopped;

  /**
   * @param resultConsumer receives results whose key indexes refer to {@code query.keys()}, and
   *     returns whether the search must continue
   */
  public KeySearch(
      LoadContext context,
      ClusterState state,
      Query query,
      Predicate<FindKeys.PartitionResult> resultConsumer) {
    super(context);
    this.context = context;
    this.state = state;
    this.query = query;
    this.resultConsumer = resultConsumer;
  }

  /** Partitions that are given the same array share one copy of its keys in a request. */
  public void addPartition(int partitionIndex, int[] keyIndexes) {
    keyIndexesByPartition.put(partitionIndex, keyIndexes);
  }

  public void searchPartitions() {
    try {
      askPartitions(
          keyIndexesByPartition.keySet(),
          "the keys of table \"%s\" cannot be checked".formatted(query.table().name()));
    } catch (ReplicaRefusalException e) {
      if (disputedIndexes.isEmpty()) {
        throw e;
      }
      throw query.outputs().stream().anyMatch(FindKeys.Output::isForRepair)
          ? RowScan.createDisputeError(disputedIndexes)
          : new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the rows of table \"%s\" in partitions %s cannot be copied, because their replicas differ"
                  .formatted(query.table().name(), disputedIndexes),
              "Nothing was loaded. Have an admin resolve the dispute, or keep the parent keys of those rows.");
    }
    if (oversizedPartitions.isEmpty()) {
      return;
    }
    if (oversizedPartitions.size() < keyIndexesByPartition.size()) {
      searchAgain(oversizedPartitions);
    } else {
      oversizedPartitions.forEach(this::searchFewerKeys);
    }
  }

  private void searchFewerKeys(int partitionIndex, int[] keyIndexes) {
    if (hasOneKey()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of table \"%s\" in partition %d that have one key exceed %d bytes, too many to move them or to check their keys"
              .formatted(query.table().name(), partitionIndex, MAX_KEY_BYTES),
          "Delete or change the rows of that table in an earlier transaction.");
    }
    int middle = Math.ceilDiv(keyIndexes.length, 2);
    searchAgain(Map.of(partitionIndex, Arrays.copyOf(keyIndexes, middle)));
    if (middle < keyIndexes.length) {
      searchAgain(
          Map.of(partitionIndex, Arrays.copyOfRange(keyIndexes, middle, keyIndexes.length)));
    }
  }

  private void searchAgain(Map<Integer, int[]> partitions) {
    if (!isStopped) {
      KeySearch search = new KeySearch(context, state, query, resultConsumer);
      partitions.forEach(search::addPartition);
      search.searchPartitions();
      isStopped = search.isStopped;
    }
  }

  private boolean hasOneKey() {
    return keyIndexesByPartition.size() == 1
        && keyIndexesByPartition.values().stream().allMatch(keyIndexes -> keyIndexes.length == 1);
  }

  @Override
  Request<FindKeys.Response> createRequest(List<Integer> partitionIndexes) {
    boolean isUnique = query.keyColumns().equals(query.table().primaryKey());
    int maxMatchCount =
        isUnique ? Integer.MAX_VALUE : Math.ceilDiv(MAX_MATCH_COUNT, partitionIndexes.size());
    IdentityHashMap<int[], FindKeys.Probe> probes = new IdentityHashMap<>();
    for (int partitionIndex : partitionIndexes) {
      probes
          .computeIfAbsent(
              requireNonNull(keyIndexesByPartition.get(partitionIndex)),
              keyIndexes ->
                  new FindKeys.Probe(
                      keyBatches.computeIfAbsent(keyIndexes, query.keys()::selectRows),
                      new ArrayList<>(),
                      maxMatchCount))
          .partitions()
          .add(
              new PartitionContent(
                  partitionIndex, state.manifest().getEntry(partitionIndex).contentId()));
    }
    return new FindKeys(
        query.table().id(),
        query.keyColumns(),
        query.outputs(),
        state.getLoadVersion(),
        List.copyOf(probes.values()),
        hasOneKey() ? MAX_KEY_BYTES : MAX_RESPONSE_BYTES,
        query.padding().isEmpty() ? null : query.padding());
  }

  @Override
  int countKeys(List<Integer> partitionIndexes) {
    // Arrays are distinct by identity.
    return partitionIndexes.stream()
        .map(partitionIndex -> requireNonNull(keyIndexesByPartition.get(partitionIndex)))
        .distinct()
        .mapToInt(keyIndexes -> keyIndexes.length)
        .sum();
  }

  @Override
  Map<Integer, FindKeys.PartitionResult> getAnswers(FindKeys.Response response) {
    disputedIndexes.addAll(response.disputedIndexes());
    return Maps.uniqueIndex(response.results(), FindKeys.PartitionResult::partitionIndex);
  }

  @Override
  boolean acceptAnswer(int partitionIndex, FindKeys.PartitionResult result) {
    disputedIndexes.remove(partitionIndex);
    int[] probedIndexes = requireNonNull(keyIndexesByPartition.get(partitionIndex));
    // The outputs of a truncated result are not used.
    if (result.oversized() && !result.truncated()) {
      oversizedPartitions.put(partitionIndex, probedIndexes);
      return true;
    }
    int[] keyIndexes =
        Arrays.stream(result.keyIndexes()).map(probeIndex -> probedIndexes[probeIndex]).toArray();
    isStopped =
        !resultConsumer.test(
            new FindKeys.PartitionResult(
                partitionIndex,
                keyIndexes,
                result.outputs(),
                result.truncated(),
                result.oversized()));
    return !isStopped;
  }
}
