package dev.cohash.dispatch.profile;

import com.google.common.math.Quantiles;
import dev.cohash.dispatch.protocol.AttemptTiming;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.rpc.Address;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one round. Times count from its start, and a node has finished when its aggregator
 * has its last result.
 *
 * @param nodeCount excludes the nodes whose attempts were all canceled
 * @param unfinishedCount the nodes that were still awaited at its end, which is their finish time
 * @param attemptCounts the attempts of each purpose that has any
 * @param arrival see {@link AttemptTiming#arrivalNanos}
 * @param firstNodes the sum over the 90% of the nodes that finished first
 * @param last null if {@code nodeCount} is 0
 * @param slowdown the highest core time per unit of work of a finished node, over the median
 * @param coreNanos of all nodes and attempts, as is {@code resultBytes}
 */
public record NodeSummary(
    int nodeCount,
    int unfinishedCount,
    Map<Purpose, Integer> attemptCounts,
    Percentiles arrival,
    Percentiles finish,
    NodeTime firstNodes,
    @Nullable LastNode last,
    double slowdown,
    long coreNanos,
    long resultBytes) {
  private static final int MIN_SAMPLE_SIZE = 100;

  /** The times by which half, 90% and all of the nodes had passed a point. */
  public record Percentiles(long halfNanos, long ninetyPercentNanos, long lastNanos) {
    static Percentiles fromNodes(List<NodeRun> nodes, ToLongFunction<NodeRun> time) {
      long[] times = nodes.stream().mapToLong(time).toArray();
      Arrays.sort(times);
      return times.length == 0
          ? new Percentiles(0, 0, 0)
          : new Percentiles(
              times[getRank(times.length, 50)],
              times[getRank(times.length, 90)],
              times[times.length - 1]);
    }
  }

  public record LastNode(int nodeId, LastCause cause, NodeTime time) {}

  /**
   * Summarizes the {@code attempts} of a round that took {@code roundNanos}.
   *
   * @param nodeIds returns the id of the node at an address
   */
  public static NodeSummary summarizeAttempts(
      List<AttemptTiming> attempts, long roundNanos, ToIntFunction<Address> nodeIds) {
    Map<Address, NodeRun> runs = LinkedHashMap.newLinkedHashMap(attempts.size());
    Map<Purpose, Integer> attemptCounts = new EnumMap<>(Purpose.class);
    long resultBytes = 0;
    for (AttemptTiming attempt : attempts) {
      runs.computeIfAbsent(attempt.node(), _ -> new NodeRun(attempt)).addAttempt(attempt);
      attemptCounts.merge(attempt.purpose(), 1, Integer::sum);
      resultBytes += attempt.resultBytes();
    }
    List<NodeRun> nodes = runs.values().stream().filter(NodeRun::isNeeded).toList();
    ToLongFunction<NodeRun> finishTime = node -> node.getFinishNanos(roundNanos);
    Percentiles finish = Percentiles.fromNodes(nodes, finishTime);
    NodeTime firstNodes = NodeTime.ZERO;
    for (NodeRun node : nodes) {
      if (finishTime.applyAsLong(node) <= finish.ninetyPercentNanos()) {
        firstNodes = firstNodes.addTime(node.divideTime());
      }
    }
    List<NodeRun> finished = nodes.stream().filter(NodeRun::isFinished).toList();
    // Of several unfinished nodes, the one that was asked first is why the others were asked.
    LastNode last =
        nodes.stream()
            .max(
                Comparator.comparingLong(finishTime)
                    .thenComparing(node -> !node.isFinished())
                    .thenComparingLong(node -> -node.last.requestNanos()))
            .map(
                node ->
                    new LastNode(
                        nodeIds.applyAsInt(node.last.node()),
                        findCause(node, nodes),
                        node.divideTime()))
            .orElse(null);
    return new NodeSummary(
        nodes.size(),
        nodes.size() - finished.size(),
        attemptCounts,
        Percentiles.fromNodes(nodes, node -> Math.min(node.arrivalNanos, roundNanos)),
        finish,
        firstNodes,
        last,
        computeSlowdown(finished),
        runs.values().stream().mapToLong(node -> node.usage.coreNanos()).sum(),
        resultBytes);
  }

  public int countAttempts(Purpose purpose) {
    return attemptCounts.getOrDefault(purpose, 0);
  }

  private static double computeSlowdown(List<NodeRun> nodes) {
    double median = computeMedian(sampleNodes(nodes), NodeSummary::getNanosPerWork);
    return median == 0
        ? 1
        : nodes.stream().mapToDouble(NodeSummary::getNanosPerWork).max().orElse(median) / median;
  }

  private static LastCause findCause(NodeRun last, List<NodeRun> nodes) {
    if (!last.hasReport()) {
      return LastCause.SILENT;
    }
    return switch (last.last.purpose()) {
      case FAILOVER -> LastCause.FAILOVER;
      case REPLICA_HEDGE -> LastCause.REPLICA_HEDGE;
      case NODE_HEDGE -> LastCause.NODE_HEDGE;
      case FIRST, WARM_UP ->
          compareWithOthers(
              last, sampleNodes(nodes).stream().filter(node -> !node.equals(last)).toList());
    };
  }

  /** Returns the part of its time in which {@code last} exceeds the median node the most. */
  private static LastCause compareWithOthers(NodeRun last, List<NodeRun> others) {
    List<NodeTime> otherTimes = others.stream().map(NodeRun::divideTime).toList();
    NodeTime lastTime = last.divideTime();
    // Its core time is its work times its cost per unit; the larger factor is the cause.
    boolean hasMoreWork =
        others.isEmpty()
            || last.getWork() / computeMedian(others, NodeRun::getWork)
                >= getNanosPerWork(last) / computeMedian(others, NodeSummary::getNanosPerWork);
    Map<LastCause, ToDoubleFunction<NodeTime>> parts = new LinkedHashMap<>();
    parts.put(hasMoreWork ? LastCause.MORE_WORK : LastCause.SLOW_MACHINE, NodeTime::executingNanos);
    parts.put(LastCause.QUEUED, NodeTime::queuedNanos);
    parts.put(LastCause.BLOCKED_REPLICA, NodeTime::blockedNanos);
    parts.put(LastCause.LATE_REQUEST, NodeTime::requestNanos);
    parts.put(last.isFinished() ? LastCause.MERGING : LastCause.SILENT, NodeTime::otherNanos);
    LastCause cause = LastCause.MORE_WORK;
    double maxExcessNanos = Double.NEGATIVE_INFINITY;
    for (Map.Entry<LastCause, ToDoubleFunction<NodeTime>> part : parts.entrySet()) {
      double excessNanos =
          part.getValue().applyAsDouble(lastTime) - computeMedian(otherTimes, part.getValue());
      if (excessNanos > maxExcessNanos) {
        maxExcessNanos = excessNanos;
        cause = part.getKey();
      }
    }
    return cause;
  }

  /** Returns evenly spaced nodes, enough for a median. */
  private static List<NodeRun> sampleNodes(List<NodeRun> nodes) {
    int stride = Math.max(1, nodes.size() / MIN_SAMPLE_SIZE);
    return IntStream.range(0, nodes.size() / stride)
        .mapToObj(index -> nodes.get(index * stride))
        .toList();
  }

  private static double getNanosPerWork(NodeRun node) {
    return (double) node.usage.coreNanos() / node.getWork();
  }

  /** Returns 0 for an empty list. */
  private static <T> double computeMedian(List<T> items, ToDoubleFunction<T> value) {
    return items.isEmpty()
        ? 0
        : Quantiles.median().computeInPlace(items.stream().mapToDouble(value).toArray());
  }

  /** Returns the index, among {@code count} sorted values, by which {@code percent} have passed. */
  private static int getRank(int count, int percent) {
    return Math.ceilDiv(count * percent, 100) - 1;
  }
}
