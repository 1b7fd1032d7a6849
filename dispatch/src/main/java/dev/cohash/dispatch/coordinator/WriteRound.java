package dev.cohash.dispatch.coordinator;

import dev.cohash.common.manifest.Manifest;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.wave.Activity;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One round of a write: one query tree, or one for each position among the replicas of a partition.
 * It ends when nothing more can arrive. Confined to the event loop.
 */
final class WriteRound {
  /** {@code results} are valid even if {@code error} has ended the round. */
  record Outcome(List<PartialResult> results, @Nullable RemoteError error) {}

  private final QueryContext context;
  private final WriteRequest request;
  private final Supplier<ClusterState> latestState;
  private final Consumer<Activity> activityListener;
  private final long startNanos;
  private final List<TreeDispatch> trees = new ArrayList<>();
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private PartitionSet partitions = PartitionSet.EMPTY;
  private Activity activity = Activity.COORDINATOR;

  /** The time until each partition had a result from some replica; 0 before that. */
  private long coverageNanos;

  WriteRound(
      QueryContext context,
      WriteRequest request,
      Supplier<ClusterState> latestState,
      Consumer<Activity> activityListener) {
    this.context = context;
    this.request = request;
    this.latestState = latestState;
    this.activityListener = activityListener;
    startNanos = context.getTimeNanos();
  }

  /** Called once. */
  CompletableFuture<Outcome> startRound(PartitionSet pending, boolean asksAllReplicas) {
    partitions = pending;
    IntFunction<int[]> replicas = context.topology()::getReplicaIndexes;
    if (asksAllReplicas) {
      int replicaCount =
          Arrays.stream(pending.toIndexes())
              .map(index -> replicas.apply(index).length)
              .max()
              .orElse(0);
      IntStream.range(0, replicaCount).forEach(position -> addTreeOfPosition(replicas, position));
    } else {
      addTree(pending, replicas);
    }
    trees.forEach(TreeDispatch::startDispatch);
    checkRound();
    return outcome;
  }

  /** Omits the avoided nodes. A partition that has no other replica is left to the next round. */
  private void addTreeOfPosition(IntFunction<int[]> replicas, int position) {
    PartitionSet selected =
        partitions.filterIndexes(
            index -> {
              List<Integer> nodeIds = context.state().placement().getReplicaNodeIds(index);
              return position < nodeIds.size()
                  && !context
                      .lostHolders()
                      .contains(context.state().getNode(nodeIds.get(position)).getAddress());
            });
    if (!selected.isEmpty()) {
      addTree(selected, index -> new int[] {replicas.apply(index)[position]});
    }
  }

  private void addTree(PartitionSet selected, IntFunction<int[]> replicas) {
    RandomGenerator random = context.requester().getRandom();
    int partitionCount = context.getPartitionCount();
    Manifest manifest = context.state().manifest();
    // A node fails all tasks of a query id for one memory error, so no retry shares an id.
    SchedulingPolicy policy =
        new SchedulingPolicy(
            random.nextLong(),
            request.roleName(),
            Goal.REQUIRE_EXACT,
            SchedulingPolicy.SAMPLE_FRACTION,
            1);
    Task task =
        new Task(
            random.nextLong(),
            request.fragment(),
            manifest.loadVersion(),
            request.readsReplicatedTables() ? manifest.replicated().contentId() : 0,
            false,
            policy,
            false,
            request.job());
    trees.add(
        new TreeDispatch(
            context,
            PlannedSample.drawUniformly(partitionCount, partitionCount, random),
            replicas,
            PartitionSet.createRange(partitionCount).minus(selected),
            task,
            request.budget().deadlineNanos(),
            new Demand(request.roleName(), 1, true, request.budget()),
            List.of(),
            this::checkRound));
  }

  /** Cancels the work that remains. Further calls have no effect. */
  void finishRound() {
    if (!outcome.isDone()) {
      setActivity(Activity.COORDINATOR);
      outcome.complete(
          new Outcome(
              trees.stream().flatMap(tree -> tree.closeDispatch().results().stream()).toList(),
              findError()));
    }
  }

  private void checkRound() {
    List<TreeDispatch> unfinished = trees.stream().filter(tree -> !tree.isFinished()).toList();
    boolean isDispensable = trees.size() > 1 && isPastCoverage();
    if (unfinished.isEmpty()
        || findError() != null
        || (unfinished.stream().allMatch(TreeDispatch::isStalled)
            && (isDispensable || !context.topology().isBuiltFrom(latestState.get())))) {
      finishRound();
    } else {
      setActivity(
          unfinished.stream().anyMatch(TreeDispatch::isInFlight) ? Activity.NODES : Activity.NONE);
    }
  }

  /** A long step looks stalled, so a replica gets three times as long as the fastest ones. */
  private boolean isPastCoverage() {
    long elapsedNanos = context.getTimeNanos() - startNanos;
    if (coverageNanos == 0
        && PartitionSet.collectUnion(trees, TreeDispatch::getIncluded).containsAll(partitions)) {
      coverageNanos = elapsedNanos;
    }
    return coverageNanos > 0 && elapsedNanos > 3 * coverageNanos;
  }

  private @Nullable RemoteError findError() {
    return trees.stream()
        .map(TreeDispatch::getError)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void setActivity(Activity current) {
    if (current != activity) {
      activity = current;
      activityListener.accept(current);
    }
  }
}
