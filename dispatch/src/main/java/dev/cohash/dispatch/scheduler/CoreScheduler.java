package dev.cohash.dispatch.scheduler;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.TaskUsage;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives each core of a node to the job with the best {@link Priority}. Thread-safe. */
public final class CoreScheduler {
  /** A worker offers its core to other jobs at the first end of a step after this time. */
  private static final long SLICE_NANOS = Duration.ofMillis(5).toNanos();

  /** It does so inside a step after this time. */
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(25).toNanos();

  /** A worker without a checkpoint for this time waits for a disk or a lock, and needs no core. */
  private static final long BLOCKED_NANOS = Duration.ofMillis(100).toNanos();

  /** A job without a checkpoint for this time is stalled. */
  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();

  /** A write also syncs files and checks keys, which pass no checkpoint. */
  private static final long WRITE_STALL_NANOS = 10 * STALL_NANOS;

  /** A user or a job may deviate from an equal share by all cores for this time. */
  private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  private final int coreCount;
  private final MemoryPool pool;
  private final EventLoop eventLoop;
  private final Map<String, User> users = new LinkedHashMap<>();

  /** The jobs that have a queue, in order of arrival. */
  private final List<Job> jobs = new ArrayList<>();

  private int usedCoreCount;

  /** The part of {@link #usedCoreCount} that merges occupy, which may exceed the cores. */
  private int mergeCount;

  private long accountedNanos;
  private EventLoop.@Nullable Timer tickTimer;

  public CoreScheduler(int coreCount, MemoryPool pool, EventLoop eventLoop) {
    this.pool = pool;
    this.coreCount = coreCount;
    this.eventLoop = eventLoop;
    accountedNanos = eventLoop.getTimeNanos();
  }

  public Job createJob(SchedulingPolicy policy, RoundBudget budget) {
    return new Job(policy, budget, createShare(), coreCount, pool);
  }

  /** Makes {@code job}, which has no queue yet, yield to queries within its fair share. */
  public synchronized void markWrite(Job job) {
    job.markWrite();
  }

  /** Returns a new account for the executions of {@code job}, which the caller closes. */
  public synchronized MemoryAccount openAccount(Job job) {
    job.memory = pool.openAccount(job.policy.user(), () -> resumeWorkers(job));
    return job.memory;
  }

  /** Limits {@code job} to one worker from now on; returns whether that can save memory. */
  public synchronized boolean limitToOneWorker(Job job) {
    return job.limitToOneWorker();
  }

  /** Moves the end of the round of {@code job} to {@code timeNanos} if that is earlier. */
  public synchronized void limitDeadline(Job job, long timeNanos) {
    if (timeNanos - job.budget.endNanos() < 0) {
      job.budget = new RoundBudget(job.budget.startNanos(), timeNanos);
    }
  }

  /** Adds work, which starts with the next {@link #assignCores}. */
  public synchronized void addQueue(Job job, StepQueue queue) {
    accountTime();
    if (job.queues.isEmpty()) {
      jobs.add(job);
      getUser(job.policy.user()).jobs.add(job);
    }
    queue.limitBuckets(job.policy.goal().maxShare());
    job.queues.add(queue);
  }

  /** Starts workers on the free cores. Call it on the event loop. */
  public synchronized void assignCores() {
    assignFreeCores(null, accountTime());
    if (tickTimer == null && !jobs.isEmpty()) {
      tickTimer = eventLoop.scheduleTask(TICK_INTERVAL, this::handleTick);
    } else if (tickTimer != null && jobs.isEmpty()) {
      tickTimer.cancelTimer();
      tickTimer = null;
    }
  }

  /** Stops the workers of {@code queue} at their next checkpoints. The queue never completes. */
  public synchronized void cancelQueue(Job job, StepQueue queue) {
    accountTime();
    removeQueue(job, queue);
  }

  /** Charges {@code user} one core until {@code work} completes; workers yield to it. */
  public <T> CompletableFuture<T> chargeCore(String user, CompletableFuture<T> work) {
    addUsedCores(user, 1);
    return work.whenComplete((_, _) -> addUsedCores(user, -1));
  }

  /** Returns whether {@code job} has workers, none of which waits for a core or makes progress. */
  public synchronized boolean isStalled(Job job) {
    long nowNanos = eventLoop.getTimeNanos();
    long stallNanos = job.isWrite ? WRITE_STALL_NANOS : STALL_NANOS;
    return !job.workers.isEmpty()
        && job.workers.stream()
            .allMatch(
                worker -> !worker.isParked() && nowNanos - worker.checkpointNanos > stallNanos);
  }

  /** See {@link Job#getOverrunningPartitions}. */
  public synchronized PartitionSet getOverrunningPartitions(Job job) {
    return job.getOverrunningPartitions(eventLoop.getTimeNanos());
  }

  /** Returns what {@code job} has used, up to the last tick or change of any job. */
  public synchronized TaskUsage getUsage(Job job) {
    return job.meter.createUsage(job.usedNanos, job.workers);
  }

  synchronized CompletableFuture<Void> finishStep(Worker worker) {
    long nowNanos = eventLoop.getTimeNanos();
    worker.checkpointNanos = nowNanos;
    if (!worker.isCanceled) {
      worker.job.meter.recordFinishedStep(worker.countStepChunks());
    }
    worker.isInStep = false;
    worker.queue.hasFinishedBucket = worker.queue.isBucketed;
    long stepNanos = worker.drainCoreNanos(nowNanos);
    worker.finishedStepNanos += stepNanos;
    worker.job.costs.recordStep(stepNanos, worker.steps.size() == 1);
    if (worker.isCanceled || isInSlice(worker, nowNanos, SLICE_NANOS)) {
      return Worker.PROCEED;
    }
    return yieldCore(worker);
  }

  CompletableFuture<Void> passCheckpoint(Worker worker) {
    long nowNanos = eventLoop.getTimeNanos();
    worker.checkpointNanos = nowNanos;
    if (isInSlice(worker, nowNanos, MAX_SLICE_NANOS)) {
      return Worker.PROCEED;
    }
    synchronized (this) {
      return worker.isCanceled ? Worker.PROCEED : yieldCore(worker);
    }
  }

  private static boolean isInSlice(Worker worker, long nowNanos, long sliceNanos) {
    return worker.holdsCore && nowNanos - worker.sliceStartNanos < sliceNanos;
  }

  private CompletableFuture<Void> yieldCore(Worker worker) {
    long nowNanos = accountTime();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    worker.accountTime(nowNanos, true);
    worker.resumption = resumption;
    setHoldsCore(worker, false);
    assignFreeCores(worker, nowNanos);
    return resumption;
  }

  private synchronized void handleTick() {
    tickTimer = null;
    long nowNanos = accountTime();
    for (Job job : List.copyOf(jobs)) {
      job.relieveMemory();
      job.checkDeadlines(nowNanos);
      for (Worker worker : job.findOverrunningWorkers(nowNanos)) {
        job.abandonedPartitions =
            job.abandonedPartitions.plus(worker.getDelayingPartitions(nowNanos));
        worker.queue.cutOff = worker.queue.cutOff.plus(worker.getPartitions());
        worker.queue.abandonedStepCount++;
        removeWorker(worker);
      }
      for (Worker worker : job.workers) {
        if (nowNanos - worker.checkpointNanos > BLOCKED_NANOS) {
          setHoldsCore(worker, false);
        }
      }
      completeQueues(job);
    }
    assignCores();
  }

  /** Lets the parked workers of a job whose memory is revoked reach the check that fails them. */
  private synchronized void resumeWorkers(Job job) {
    long nowNanos = accountTime();
    for (Worker worker : job.workers) {
      if (worker.isParked()) {
        grantCore(worker, nowNanos);
        resumeWorker(worker);
      }
    }
  }

  private void assignFreeCores(@Nullable Worker yielding, long nowNanos) {
    while (usedCoreCount < coreCount || usedCoreCount == mergeCount) {
      Job job = findNextJob(nowNanos);
      // A backlog of merges leaves one core to first samples, without which queries are refused.
      if (job == null || (usedCoreCount >= coreCount && !isUrgent(job, nowNanos))) {
        return;
      }
      Worker parked = job.findParkedWorker(yielding, nowNanos);
      StepQueue queue = parked == null ? job.findQueueForNewWorker(nowNanos) : null;
      if (parked != null) {
        grantCore(parked, nowNanos);
        resumeWorker(parked);
      } else if (queue != null) {
        startWorker(job, queue, nowNanos);
      }
    }
  }

  private boolean isUrgent(Job job, long nowNanos) {
    Priority.Phase phase =
        job.getPriority(getUser(job.policy.user()).share.getStatus(), nowNanos).phase();
    return phase.compareTo(Priority.Phase.SAMPLING) <= 0;
  }

  private @Nullable Job findNextJob(long nowNanos) {
    Job best = null;
    Priority bestPriority = null;
    for (User user : users.values()) {
      Map.Entry<Job, Priority> claim = user.findBestJob(nowNanos);
      if (claim != null && (bestPriority == null || claim.getValue().compareTo(bestPriority) < 0)) {
        best = claim.getKey();
        bestPriority = claim.getValue();
      }
    }
    return best;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startWorker(Job job, StepQueue queue, long nowNanos) {
    if (!queue.hasStarted) {
      queue.startNanos = nowNanos;
      queue.hasStarted = true;
    }
    Worker worker = new Worker(this, job, queue);
    queue.workers.add(worker);
    job.workers.add(worker);
    job.hasHadSeveralWorkers |= job.workers.size() > 1;
    grantCore(worker, nowNanos);
    queue.launcher.apply(worker).whenComplete((rows, error) -> finishWorker(worker, rows, error));
  }

  private void grantCore(Worker worker, long nowNanos) {
    worker.accountTime(nowNanos, false);
    worker.sliceStartNanos = nowNanos;
    worker.checkpointNanos = nowNanos;
    setHoldsCore(worker, true);
  }

  private static void resumeWorker(Worker worker) {
    CompletableFuture<Void> resumption = worker.resumption;
    worker.resumption = null;
    if (resumption != null) {
      resumption.complete(null);
    }
  }

  private synchronized void finishWorker(
      Worker worker, byte @Nullable [] rows, @Nullable Throwable error) {
    if (worker.isCanceled) {
      return;
    }
    long nowNanos = accountTime();
    removeWorker(worker);
    if (rows == null) {
      failQueue(worker.job, worker.queue, requireNonNull(error));
    } else {
      PartialResult result = worker.createResult(rows);
      worker.queue.results.add(result);
      worker.job.costs.recordResult(
          worker.steps.size(), worker.drainCoreNanos(nowNanos), result.getByteCount());
      if (worker.job.needsRestart(nowNanos)) {
        // The owner of the job responds to this SQLSTATE with limitToOneWorker.
        failQueue(
            worker.job,
            worker.queue,
            MemoryPool.createLimitError("the buffers of the query's workers exhaust the memory"));
      } else {
        worker.job.closeIfMemoryIsShort(worker.queue, nowNanos);
        completeQueues(worker.job);
      }
    }
    assignFreeCores(null, nowNanos);
  }

  private void failQueue(Job job, StepQueue queue, Throwable error) {
    removeQueue(job, queue);
    queue.completion.completeExceptionally(error);
  }

  private void completeQueues(Job job) {
    for (StepQueue queue : List.copyOf(job.queues)) {
      if (queue.workers.isEmpty() && !queue.hasNextStep()) {
        removeQueue(job, queue);
        List<PartialResult> results = new ArrayList<>();
        for (PartialResult result : queue.results) {
          results.add(
              markCutOff(result, queue.cutOff, results.isEmpty() ? queue.abandonedStepCount : 0));
        }
        queue.completion.complete(results);
      }
    }
  }

  private static PartialResult markCutOff(
      PartialResult result, PartitionSet cutOff, int abandonedStepCount) {
    List<SamplingUnit> units = new ArrayList<>(result.units());
    if (!units.isEmpty()) {
      SamplingUnit first = units.getFirst();
      units.set(
          0, new SamplingUnit(first.partitionIndex(), first.bucketCount(), abandonedStepCount));
    }
    return new PartialResult(
        result.partitions(), units, cutOff.intersectWith(result.partitions()), result.rows());
  }

  private void removeQueue(Job job, StepQueue queue) {
    List.copyOf(queue.workers).forEach(this::removeWorker);
    if (job.queues.remove(queue) && job.queues.isEmpty()) {
      jobs.remove(job);
      getUser(job.policy.user()).jobs.remove(job);
    }
  }

  /** Frees the core of a worker, and cancels it if it is still executing. */
  private void removeWorker(Worker worker) {
    setHoldsCore(worker, false);
    worker.job.meter.recordAbandonedStep(worker.countStepChunks());
    worker.isCanceled = true;
    worker.queue.workers.remove(worker);
    worker.job.workers.remove(worker);
    resumeWorker(worker);
  }

  private void setHoldsCore(Worker worker, boolean holdsCore) {
    if (worker.holdsCore != holdsCore) {
      worker.holdsCore = holdsCore;
      int change = holdsCore ? 1 : -1;
      usedCoreCount += change;
      worker.job.usedCoreCount += change;
      getUser(worker.job.policy.user()).usedCoreCount += change;
    }
  }

  private synchronized void addUsedCores(String user, int change) {
    long nowNanos = accountTime();
    usedCoreCount += change;
    mergeCount += change;
    getUser(user).usedCoreCount += change;
    assignFreeCores(null, nowNanos);
  }

  /** Charges the time since the previous call to the users and jobs, and returns the time. */
  private long accountTime() {
    long nowNanos = eventLoop.getTimeNanos();
    long elapsedNanos = nowNanos - accountedNanos;
    accountedNanos = nowNanos;
    // An idle user is remembered until an equal share has repaid what it has overdrawn.
    users.values().removeIf(user -> !user.isActive() && !user.share.isNegative());
    long activeCount = users.values().stream().filter(User::isActive).count();
    for (User user : users.values()) {
      double fairCoreCount =
          user.isActive() ? (double) usedCoreCount / activeCount : coreCount / (activeCount + 1.0);
      user.share.recordInterval(elapsedNanos, fairCoreCount, user.usedCoreCount);
    }
    for (Job job : jobs) {
      User user = getUser(job.policy.user());
      job.usedNanos += elapsedNanos * job.usedCoreCount;
      job.meter.recordInterval(job, elapsedNanos);
      job.share.recordInterval(
          elapsedNanos, (double) user.usedCoreCount / user.jobs.size(), job.usedCoreCount);
    }
    return nowNanos;
  }

  private User getUser(String name) {
    return users.computeIfAbsent(name, _ -> new User(createShare()));
  }

  private FairShare createShare() {
    return new FairShare(coreCount * BURST_NANOS);
  }
}
