package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which writers of an exchange count, and keeps one result per range. All results that it
 * holds derive from the same units. Does no I/O, and is confined to one thread.
 *
 * @param <R> what a consumer computes from its range
 */
final class ExchangeTracker<R> {
  private final long exchangeId;
  private final int rangeCount;
  private final boolean isDeterministic;
  private final Map<Integer, R> resultsByRange = new TreeMap<>();
  private final List<WriterReceipt> receipts = new ArrayList<>();
  private final ListMultimap<Integer, ExchangeUnit> unitsByPartition = ArrayListMultimap.create();
  private ImmutableSet<ExchangeUnit> countedUnits = ImmutableSet.of();
  private @Nullable Generation openGeneration;
  private int generationCount;

  /** The committed generations whose results derive from {@link #countedUnits}. */
  private final Set<GenerationId> validGenerations = new HashSet<>();

  /**
   * Creates a tracker without results.
   *
   * @param isDeterministic whether each execution of a unit writes the same rows to the same
   *     ranges; otherwise all results must come from one generation
   */
  ExchangeTracker(long exchangeId, int rangeCount, boolean isDeterministic) {
    this.exchangeId = exchangeId;
    this.rangeCount = rangeCount;
    this.isDeterministic = isDeterministic;
  }

  /**
   * Returns a generation for the ranges without a result, on the live nodes in {@code cells}. It
   * replaces an uncommitted one. After a commit, it should produce {@link #getCountedUnits}.
   */
  Generation startGeneration(List<List<Integer>> cells) {
    checkState(!isComplete(), "all %s ranges have a result", rangeCount);
    receipts.clear();
    unitsByPartition.clear();
    openGeneration =
        new Generation(
            new GenerationId(exchangeId, generationCount++),
            cells,
            IntStream.range(0, rangeCount)
                .filter(index -> !isDeterministic || !resultsByRange.containsKey(index))
                .boxed()
                .toList(),
            Long.hashCode(exchangeId) + generationCount);
    return openGeneration;
  }

  /** Accepts a writer of the open generation, unless it shares a bucket with an accepted one. */
  boolean acceptReceipt(WriterReceipt receipt, ExchangeUnit unit) {
    if (openGeneration == null || !receipt.generationId().equals(openGeneration.id())) {
      return false;
    }
    if (unitsByPartition.get(unit.getPartitionIndex()).stream().anyMatch(unit::overlapsUnit)) {
      return false;
    }
    unitsByPartition.put(unit.getPartitionIndex(), unit);
    receipts.add(receipt);
    return true;
  }

  /**
   * Fixes the writers of the open generation. If their units are not those counted so far, or the
   * exchange is not deterministic, all earlier results are discarded.
   *
   * @return by cell, the argument of {@link NodeExchange#commitWriters} for each of its nodes
   */
  List<List<WriterReceipt>> commitGeneration() {
    Generation generation = requireNonNull(openGeneration, "no generation is open");
    openGeneration = null;
    ImmutableSet<ExchangeUnit> units = ImmutableSet.copyOf(unitsByPartition.values());
    if (!isDeterministic || !units.equals(countedUnits)) {
      countedUnits = units;
      resultsByRange.clear();
      validGenerations.clear();
    }
    validGenerations.add(generation.id());
    ListMultimap<Integer, WriterReceipt> receiptsByNode =
        Multimaps.index(receipts, WriterReceipt::nodeId);
    return generation.cells().stream()
        .map(cell -> cell.stream().flatMap(nodeId -> receiptsByNode.get(nodeId).stream()).toList())
        .toList();
  }

  /** Accepts the first result of a range that derives from the counted units. */
  boolean acceptResult(GenerationId generationId, int rangeIndex, R result) {
    return validGenerations.contains(generationId)
        && resultsByRange.putIfAbsent(Objects.checkIndex(rangeIndex, rangeCount), result) == null;
  }

  boolean isComplete() {
    return resultsByRange.size() == rangeCount;
  }

  /** Returns the units of the last commit. */
  Set<ExchangeUnit> getCountedUnits() {
    return countedUnits;
  }

  /** Returns a view of the results by range index, which a commit may clear. */
  Map<Integer, R> getResults() {
    return Collections.unmodifiableMap(resultsByRange);
  }
}
