package dev.cohash.load.request;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.NodeErrors;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.rpc.load.RunWriteJob;
import dev.cohash.rpc.load.WriteTask;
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
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WriteTask} once for each of some partitions, on one of its replicas. If a job fails
 * or its node stops responding, only its partitions run again. A job may take hours, so it is
 * hedged only if it produces no rows, and only on a replica that has finished its own jobs. Not
 * thread-safe.
 */
public final class WriteJobs {
  /**
   * The partitions of one job.
   *
   * @param peerNodeIds their other live replicas
   * @param attemptIndex how many earlier jobs may have run each of them
   */
  public record Assignment(
      int nodeId, List<Integer> peerNodeIds, int attemptIndex, List<Integer> partitionIndexes) {}

  /** What is specific to one job. */
  public interface Job {
    WriteTask getTask();

    /** Receives returned rows, on another thread. They count only after {@link #acceptResult}. */
    default void acceptPages(List<RunWriteJob.ReturnedPage> pages) {}

    /**
     * Precedes {@link #acceptResult}. Fails with 40001 if what the job has staged cannot be copied
     * to enough nodes within {@code timeout}.
     */
    default void completeCopies(RunWriteJob.Result result, Duration timeout) {}

    /** Receives the result of the job, whose fragment has produced {@code rowCount} rows. */
    void acceptResult(RunWriteJob.Result result, long rowCount);
  }

  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long a replica may take to catch up to a version that is no longer the latest. */
  private static final long REFUSAL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** A job has stalled after this time without a new row, plus twice that of any finished job. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** How long other statements avoid a node whose job has stalled. */
  private static final Duration SUSPICION_TIME = Duration.ofSeconds(30);

  /** Limits {@link Job#completeCopies} if another replica could run the job. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

  /** A write fails once a node has revoked the memory of one partition more often than this. */
  private static final int MAX_REVOCATION_COUNT = 8;

  private static final class Target {
    final Multiset<Integer> failedNodeIds = HashMultiset.create();
    final Multiset<Integer> deferringNodeIds = HashMultiset.create();
    final Set<Integer> refusingNodeIds = new HashSet<>();
    int attemptIndex;
    int revocationCount;
    boolean isExclusive;
    long nextAttemptNanos = System.nanoTime();

    /** The end of the first failed attempt, or the start of the task if there is none. */
    long waitStartNanos = System.nanoTime();
  }

  private record RunningJob(WriteJobClient client, Job job) {}

  private final LoadContext context;
  private final ClusterState state;
  private final String problem;
  private final boolean readsReplicatedTables;
  private final Map<Integer, Target> targets = new HashMap<>();
  private final Set<Integer> unassignedIndexes = new TreeSet<>();
  private final Set<RunningJob> runningJobs = new HashSet<>();
  private final Set<RunningJob> canceledJobs = new HashSet<>();

  /** Maps a stalled job to the one that hedges it, and back, while both run. */
  private final Map<RunningJob, RunningJob> rivalJobs = new HashMap<>();

  private final BlockingQueue<RunningJob> completions = new LinkedBlockingQueue<>();
  private final Semaphore pagePermits;
  private long acceptedRowCount;
  private Duration longestJobTime = Duration.ZERO;
  private String lastFailure = "no replica is up";

  /** {@code problem} starts the error message if a partition cannot be run. */
  public WriteJobs(
      LoadContext context, ClusterState state, boolean readsReplicatedTables, String problem) {
    this.context = context;
    this.state = state;
    this.readsReplicatedTables = readsReplicatedTables;
    this.problem = problem;
    pagePermits = new Semaphore(context.parallelism(), true);
  }

  /**
   * Blocks until each partition has a result. {@code progressListener} receives the rows so far.
   */
  public void runJobs(
      Collection<Integer> partitionIndexes,
      Function<Assignment, Job> jobFactory,
      LongConsumer progressListener) {
    partitionIndexes.forEach(index -> targets.put(index, new Target()));
    unassignedIndexes.addAll(partitionIndexes);
    try {
      while (!targets.isEmpty()) {
        assignPartitions()
            .forEach(assignment -> startJob(assignment, jobFactory.apply(assignment)));
        hedgeStalledJobs(jobFactory);
        context.awaitCompletions(completions).forEach(this::consumeCompletion);
        progressListener.accept(
            acceptedRowCount + runningJobs.stream().mapToLong(this::countUniqueRows).sum());
      }
    } finally {
      cancelJobs();
    }
  }

  /**
   * Like {@link #runJobs}, for an idempotent task that every live replica should run. It waits for
   * one that has stalled only if no other has answered. Returns whether all ran it.
   */
  public boolean runOnAllReplicas(
      Collection<Integer> partitionIndexes, Function<Assignment, Job> jobFactory) {
    ListMultimap<Integer, Integer> partitionsByNode = ArrayListMultimap.create();
    partitionIndexes.forEach(
        index -> listLiveReplicas(index).forEach(nodeId -> partitionsByNode.put(nodeId, index)));
    Multiset<Integer> finishedIndexes = HashMultiset.create();
    try {
      for (int nodeId : partitionsByNode.keySet()) {
        Assignment assignment = new Assignment(nodeId, List.of(), 0, partitionsByNode.get(nodeId));
        startJob(assignment, jobFactory.apply(assignment));
      }
      Set<Integer> unansweredIndexes = new HashSet<>(partitionsByNode.values());
      while (!unansweredIndexes.isEmpty() || !runningJobs.stream().allMatch(this::isDispensable)) {
        for (RunningJob completed : context.awaitCompletions(completions)) {
          WriteJobClient client = completed.client();
          runningJobs.remove(completed);
          client.getAssignment().partitionIndexes().forEach(unansweredIndexes::remove);
          if (!client.getResult().isCompletedExceptionally()) {
            recordJobTime(client);
            client
                .getResult()
                .join()
                .receipts()
                .forEach(receipt -> finishedIndexes.add(receipt.partitionIndex()));
          }
        }
      }
      runningJobs.stream().filter(this::hasStalled).forEach(this::suspectNode);
    } finally {
      cancelJobs();
    }
    runJobs(
        partitionIndexes.stream().filter(index -> !finishedIndexes.contains(index)).toList(),
        jobFactory,
        _ -> {});
    return finishedIndexes.size() == partitionsByNode.size();
  }

  @CanIgnoreReturnValue
  private RunningJob startJob(Assignment assignment, Job job) {
    boolean isExclusive =
        assignment.partitionIndexes().stream()
            .map(targets::get)
            .anyMatch(target -> target != null && target.isExclusive);
    RunWriteJob.Definition definition =
        new RunWriteJob.Definition(
            state.getLoadVersion(),
            readsReplicatedTables ? state.manifest().replicated().contentId() : null,
            PartitionContent.listContents(state.manifest(), assignment.partitionIndexes()),
            job.getTask(),
            isExclusive);
    RunningJob running =
        new RunningJob(
            new WriteJobClient(context, assignment, definition, pagePermits, job::acceptPages),
            job);
    runningJobs.add(running);
    var _ = running.client().getResult().whenComplete((_, _) -> completions.add(running));
    return running;
  }

  /** Returns once no job passes further pages to the caller, whose resources they use. */
  private void cancelJobs() {
    List.copyOf(runningJobs).forEach(this::cancelJob);
    canceledJobs.forEach(running -> running.client().getResult().handle((_, _) -> true).join());
  }

  private void cancelJob(RunningJob running) {
    running.client().cancelJob();
    runningJobs.remove(running);
    canceledJobs.add(running);
  }

  /** A job and its hedge produce the same rows. */
  private long countUniqueRows(RunningJob running) {
    RunningJob rival = rivalJobs.get(running);
    long rowCount = running.client().getRowCount();
    return rival == null ? rowCount : Math.max(rowCount, rival.client().getRowCount()) / 2;
  }

  private void recordJobTime(WriteJobClient client) {
    longestJobTime = Comparators.max(longestJobTime, client.getElapsedTime());
  }

  private boolean hasStalled(RunningJob running) {
    return running
            .client()
            .getTimeWithoutProgress()
            .compareTo(STALL_TIMEOUT.plus(longestJobTime.multipliedBy(2)))
        > 0;
  }

  private boolean isDispensable(RunningJob running) {
    return hasStalled(running)
        || !context.nodes().isResponsive(running.client().getAssignment().nodeId());
  }

  private void suspectNode(RunningJob stalled) {
    context
        .nodes()
        .addStraggler(
            stalled.client().getAssignment().nodeId(),
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, SUSPICION_TIME.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** A node with a hanging disk answers each poll, like one that computes a slow join. */
  private void hedgeStalledJobs(Function<Assignment, Job> jobFactory) {
    for (RunningJob stalled : runningJobs.stream().filter(this::hasStalled).toList()) {
      Assignment first = stalled.client().getAssignment();
      List<Target> jobTargets = listTargets(first);
      // A replica may have returned since the job was assigned.
      List<Integer> peerNodeIds =
          new ArrayList<>(listLiveReplicas(first.partitionIndexes().getFirst()));
      first.partitionIndexes().forEach(index -> peerNodeIds.retainAll(listLiveReplicas(index)));
      peerNodeIds.removeIf(nodeId -> nodeId == first.nodeId());
      Optional<Integer> idleNodeId =
          rivalJobs.containsKey(stalled)
              ? Optional.empty()
              : peerNodeIds.stream().filter(id -> canHedge(id, jobTargets)).findFirst();
      idleNodeId.ifPresent(
          nodeId -> {
            jobTargets.forEach(target -> target.attemptIndex++);
            Assignment second =
                new Assignment(
                    nodeId,
                    peerNodeIds.stream().filter(id -> !id.equals(nodeId)).toList(),
                    jobTargets.getFirst().attemptIndex,
                    first.partitionIndexes());
            RunningJob hedge = startJob(second, jobFactory.apply(second));
            rivalJobs.put(stalled, hedge);
            rivalJobs.put(hedge, stalled);
          });
    }
  }

  private boolean canHedge(int nodeId, List<Target> jobTargets) {
    return context.nodes().isUp(nodeId)
        && jobTargets.stream().allMatch(target -> System.nanoTime() - target.nextAttemptNanos >= 0)
        && runningJobs.stream()
            .noneMatch(running -> running.client().getAssignment().nodeId() == nodeId);
  }

  private List<Target> listTargets(Assignment assignment) {
    return assignment.partitionIndexes().stream()
        .map(index -> requireNonNull(targets.get(index)))
        .toList();
  }

  /**
   * Gives each partition to the replica that has failed or deferred it least, then is no straggler,
   * and then has the fewest partitions.
   */
  private List<Assignment> assignPartitions() {
    // A hedge runs a whole job, so its partitions must share even the replicas that are down.
    record Group(Assignment assignment, Set<Integer> replicaNodeIds) {}
    ListMultimap<Group, Integer> groups = LinkedListMultimap.create();
    Multiset<Integer> assignedNodeIds = HashMultiset.create();
    for (int index : List.copyOf(unassignedIndexes)) {
      Target target = requireNonNull(targets.get(index));
      List<Integer> replicas = listLiveReplicas(index);
      checkTimeouts(index, target, replicas);
      if (!replicas.isEmpty() && System.nanoTime() - target.nextAttemptNanos >= 0) {
        int nodeId =
            Collections.min(
                replicas,
                Comparator.<Integer>comparingInt(
                        id -> target.failedNodeIds.count(id) + target.deferringNodeIds.count(id))
                    .thenComparing(id -> !context.nodes().isResponsive(id))
                    .thenComparingInt(assignedNodeIds::count));
        assignedNodeIds.add(nodeId);
        List<Integer> peers = replicas.stream().filter(other -> other != nodeId).sorted().toList();
        groups.put(
            new Group(
                new Assignment(nodeId, peers, target.attemptIndex, List.of()),
                Set.copyOf(listReplicas(index))),
            index);
        unassignedIndexes.remove(index);
      }
    }
    return groups.keySet().stream()
        .map(
            group ->
                new Assignment(
                    group.assignment().nodeId(),
                    group.assignment().peerNodeIds(),
                    group.assignment().attemptIndex(),
                    List.copyOf(groups.get(group))))
        .toList();
  }

  private List<Integer> listLiveReplicas(int partitionIndex) {
    return listReplicas(partitionIndex).stream().filter(context.nodes()::isUp).toList();
  }

  private List<Integer> listReplicas(int partitionIndex) {
    return context.metadata().getLastKnownState().placement().getReplicaNodeIds(partitionIndex);
  }

  private void checkTimeouts(int partitionIndex, Target target, List<Integer> liveReplicas) {
    long waitingNanos = System.nanoTime() - target.waitStartNanos;
    if (waitingNanos > REFUSAL_TIMEOUT_NANOS
        && !liveReplicas.isEmpty()
        && target.refusingNodeIds.containsAll(liveReplicas)
        && context.metadata().getLastKnownState().manifest().getEntry(partitionIndex).contentId()
            != state.manifest().getEntry(partitionIndex).contentId()) {
      throw new ReplicaRefusalException(
          problem,
          "no live replica of partition %d has the version that was read"
              .formatted(partitionIndex));
    }
    if (waitingNanos > context.availabilityTimeout().toNanos()
        && liveReplicas.stream().allMatch(nodeId -> target.failedNodeIds.count(nodeId) > 1)) {
      throw LoadContext.createRetryableError(
          "%s: partition %d had no working replica for %d s: %s"
              .formatted(
                  problem, partitionIndex, context.availabilityTimeout().toSeconds(), lastFailure));
    }
  }

  private void consumeCompletion(RunningJob completed) {
    if (!runningJobs.remove(completed)) {
      return; // It was canceled.
    }
    WriteJobClient client = completed.client();
    int nodeId = client.getAssignment().nodeId();
    client.cancelJob();
    RunningJob rival = rivalJobs.remove(completed);
    rivalJobs.remove(rival);
    if (client.getResult().isCompletedExceptionally()
        && client.getResult().exceptionNow() instanceof SqlException error
        && (error.getSqlState() == SqlState.OUT_OF_MEMORY
            || error.getSqlState() == SqlState.CONFIGURATION_LIMIT_EXCEEDED)) {
      deferPartitions(client.getAssignment(), error);
      if (rival == null) {
        unassignedIndexes.addAll(client.getAssignment().partitionIndexes());
      }
      return;
    }
    boolean hasFailed = !checkResult(completed, rival != null);
    if (!hasFailed && !client.getResult().join().receipts().isEmpty()) {
      RunWriteJob.Result result = client.getResult().join();
      // Returned rows belong to a whole job, so only one of the two can count.
      if (rival != null) {
        if (hasStalled(rival)) {
          suspectNode(rival);
        }
        cancelJob(rival);
        // A skipped partition must not reuse the staging id under which the rival has written it.
        listTargets(client.getAssignment()).forEach(target -> target.attemptIndex++);
        rival = null;
      }
      recordJobTime(client);
      result.receipts().forEach(receipt -> targets.remove(receipt.partitionIndex()));
      acceptedRowCount += client.getRowCount();
      completed.job().acceptResult(result, client.getRowCount());
    }
    for (int index : client.getAssignment().partitionIndexes()) {
      Target target = targets.get(index);
      if (target != null) {
        recordFailure(target, nodeId, hasFailed);
        if (rival == null) {
          unassignedIndexes.add(index);
        }
      }
    }
  }

  /**
   * The node's memory is in use by others, which is no failure of the node and has no timeout. The
   * replicas take turns, since a job that is blocked by a hanging disk never frees its memory.
   */
  private void deferPartitions(Assignment assignment, SqlException cause) {
    for (Target target : listTargets(assignment)) {
      // Only a revoked job has run.
      if (cause.getSqlState() == SqlState.OUT_OF_MEMORY) {
        if (++target.revocationCount > MAX_REVOCATION_COUNT) {
          throw MemoryPool.createLimitError(requireNonNull(cause.getMessage()));
        }
        target.attemptIndex++;
      }
      target.nextAttemptNanos =
          System.nanoTime() + MAX_RETRY_DELAY_NANOS * Math.max(1, target.revocationCount);
      target.deferringNodeIds.add(assignment.nodeId());
      target.isExclusive = true;
    }
  }

  /** Returns false if the job must run again, and throws a failure that would then recur. */
  private boolean checkResult(RunningJob completed, boolean hasRival) {
    WriteJobClient client = completed.client();
    Throwable failure;
    if (client.getResult().isCompletedExceptionally()) {
      failure = client.getResult().exceptionNow();
      if (NodeErrors.isTableDropped(failure)) {
        throw new ReplicaRefusalException(problem, NodeErrors.DROPPED_TABLE_CAUSE);
      }
      if (!NodeErrors.isNodeFailure(failure)) {
        Throwables.throwIfUnchecked(failure);
      }
    } else {
      BooleanSupplier canRunElsewhere =
          () -> !hasRival && hasUntriedReplica(client.getAssignment());
      boolean hasShortTimeout = canRunElsewhere.getAsBoolean();
      try {
        completed
            .job()
            .completeCopies(
                client.getResult().join(),
                hasShortTimeout ? COPY_TIMEOUT : context.availabilityTimeout());
        return true;
      } catch (SqlException e) {
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE
            || !(hasShortTimeout || canRunElsewhere.getAsBoolean())) {
          throw e;
        }
        failure = e;
      }
    }
    lastFailure = "node %d: %s".formatted(client.getAssignment().nodeId(), failure.getMessage());
    LoggerFactory.getLogger(WriteJobs.class)
        .info("A write job failed, and runs again: {}", lastFailure);
    return false;
  }

  /** Returns whether each partition has another live replica that has not failed it. */
  private boolean hasUntriedReplica(Assignment assignment) {
    return assignment.partitionIndexes().stream()
        .allMatch(
            index ->
                listLiveReplicas(index).stream()
                    .anyMatch(
                        nodeId ->
                            nodeId != assignment.nodeId()
                                && !requireNonNull(targets.get(index))
                                    .failedNodeIds
                                    .contains(nodeId)));
  }

  /**
   * If not {@code mayHaveRun}, the node has skipped the partition, because it lacks that version.
   */
  private void recordFailure(Target target, int nodeId, boolean mayHaveRun) {
    long nowNanos = System.nanoTime();
    if (target.failedNodeIds.isEmpty()) {
      target.waitStartNanos = nowNanos;
    }
    target.nextAttemptNanos =
        nowNanos + Math.min(MAX_RETRY_DELAY_NANOS, RETRY_DELAY_NANOS * target.failedNodeIds.size());
    target.failedNodeIds.add(nodeId);
    if (mayHaveRun) {
      target.attemptIndex++;
    } else {
      target.refusingNodeIds.add(nodeId);
      lastFailure = "node %d is not current; see cohash.lost_partitions".formatted(nodeId);
    }
  }
}
