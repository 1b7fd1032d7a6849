package dev.cohash.load.request;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import dev.cohash.common.error.SqlException;
import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.rpc.load.RunWriteJob;
import dev.cohash.rpc.load.WriteTask;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WriteTask} once for each of some partitions, on one of its replicas. If a job fails
 * or its node stops responding, only its partitions run again. Unlike {@link ReplicaRequests} it
 * does not hedge, because a job may take hours. Not thread-safe.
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

    /** Receives the result of the job, whose fragment has produced {@code rowCount} rows. */
    void acceptResult(RunWriteJob.Result result, long rowCount);
  }

  /**
   * The SQLSTATE classes of failures of a node or its connection; any other would recur on a
   * replica.
   */
  private static final List<String> NODE_FAILURE_CLASSES =
      List.of("08", "53", "55", "57", "58", "XX001");

  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long a replica may take to catch up to a version that is no longer the latest. */
  private static final long REFUSAL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final class Target {
    final Multiset<Integer> failedNodeIds = HashMultiset.create();
    final Set<Integer> refusingNodeIds = new HashSet<>();
    int attemptIndex;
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
  private final BlockingQueue<RunningJob> completions = new LinkedBlockingQueue<>();
  private final Semaphore pagePermits;
  private long acceptedRowCount;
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
        context.awaitCompletions(completions).forEach(this::consumeCompletion);
        progressListener.accept(
            acceptedRowCount
                + runningJobs.stream().mapToLong(running -> running.client().getRowCount()).sum());
      }
    } finally {
      cancelJobs();
    }
  }

  /**
   * Like {@link #runJobs}, for an idempotent task that every live replica should run. Returns
   * whether all did.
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
      while (!runningJobs.isEmpty()) {
        for (RunningJob completed : context.awaitCompletions(completions)) {
          runningJobs.remove(completed);
          if (!completed.client().getResult().isCompletedExceptionally()) {
            completed
                .client()
                .getResult()
                .join()
                .receipts()
                .forEach(receipt -> finishedIndexes.add(receipt.partitionIndex()));
          }
        }
      }
    } finally {
      cancelJobs();
    }
    runJobs(
        partitionIndexes.stream().filter(index -> !finishedIndexes.contains(index)).toList(),
        jobFactory,
        _ -> {});
    return finishedIndexes.size() == partitionsByNode.size();
  }

  private void startJob(Assignment assignment, Job job) {
    RunWriteJob.Definition definition =
        new RunWriteJob.Definition(
            state.getLoadVersion(),
            readsReplicatedTables ? state.manifest().replicated().contentId() : null,
            PartitionContent.listContents(state.manifest(), assignment.partitionIndexes()),
            job.getTask());
    RunningJob running =
        new RunningJob(
            new WriteJobClient(context, assignment, definition, pagePermits, job::acceptPages),
            job);
    runningJobs.add(running);
    var _ = running.client().getResult().whenComplete((_, _) -> completions.add(running));
  }

  /** Returns once no job passes further pages to the caller, whose resources they use. */
  private void cancelJobs() {
    runningJobs.forEach(running -> running.client().cancelJob());
    runningJobs.forEach(running -> running.client().getResult().handle((_, _) -> true).join());
  }

  /**
   * Gives each partition to the replica that has failed least, and then has the fewest partitions.
   */
  private List<Assignment> assignPartitions() {
    ListMultimap<Assignment, Integer> groups = LinkedListMultimap.create();
    Multiset<Integer> assignedNodeIds = HashMultiset.create();
    for (int index : List.copyOf(unassignedIndexes)) {
      Target target = requireNonNull(targets.get(index));
      List<Integer> replicas = listLiveReplicas(index);
      checkTimeouts(index, target, replicas);
      if (!replicas.isEmpty() && System.nanoTime() - target.nextAttemptNanos >= 0) {
        int nodeId =
            Collections.min(
                replicas,
                Comparator.<Integer>comparingInt(target.failedNodeIds::count)
                    .thenComparingInt(assignedNodeIds::count));
        assignedNodeIds.add(nodeId);
        List<Integer> peers = replicas.stream().filter(other -> other != nodeId).sorted().toList();
        groups.put(new Assignment(nodeId, peers, target.attemptIndex, List.of()), index);
        unassignedIndexes.remove(index);
      }
    }
    return groups.keySet().stream()
        .map(
            group ->
                new Assignment(
                    group.nodeId(),
                    group.peerNodeIds(),
                    group.attemptIndex(),
                    List.copyOf(groups.get(group))))
        .toList();
  }

  private List<Integer> listLiveReplicas(int partitionIndex) {
    return context
        .metadata()
        .getLastKnownState()
        .placement()
        .getReplicaNodeIds(partitionIndex)
        .stream()
        .filter(context.nodes()::isUp)
        .toList();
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
    WriteJobClient client = completed.client();
    int nodeId = client.getAssignment().nodeId();
    runningJobs.remove(completed);
    client.cancelJob();
    boolean hasFailed = client.getResult().isCompletedExceptionally();
    if (hasFailed) {
      Throwable failure = client.getResult().exceptionNow();
      if (!(failure instanceof SqlException error
          && NODE_FAILURE_CLASSES.stream().anyMatch(error.getSqlState().getCode()::startsWith))) {
        Throwables.throwIfUnchecked(failure);
      }
      lastFailure = "node %d: %s".formatted(nodeId, failure.getMessage());
      LoggerFactory.getLogger(WriteJobs.class)
          .info("A write job failed, and runs again: {}", lastFailure);
    } else {
      RunWriteJob.Result result = client.getResult().join();
      result.receipts().forEach(receipt -> targets.remove(receipt.partitionIndex()));
      acceptedRowCount += client.getRowCount();
      completed.job().acceptResult(result, client.getRowCount());
    }
    for (int index : client.getAssignment().partitionIndexes()) {
      Target target = targets.get(index);
      if (target != null) {
        recordFailure(target, nodeId, hasFailed);
        unassignedIndexes.add(index);
      }
    }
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
