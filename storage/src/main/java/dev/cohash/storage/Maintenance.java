package dev.cohash.storage;

import dev.cohash.storage.compaction.Compactor;
import dev.cohash.storage.replica.ReplicaSet;
import dev.cohash.storage.replica.Scrubber;
import dev.cohash.storage.staging.StagingArea;
import dev.cohash.storage.staging.StagingScrubber;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one background thread of a store: it compacts, expires old versions and scrubs. */
final class Maintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Maintenance.class);

  /** Lets the queries that wait for a batch run first, and one pass serve a burst of batches. */
  private static final Duration COMPACTION_DELAY = Duration.ofSeconds(1);

  private static final Duration TICK_INTERVAL = Duration.ofMinutes(1);
  private static final Duration FILE_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("storage-maintenance").daemon().factory());
  private final AtomicBoolean isCompactionScheduled = new AtomicBoolean();
  private final AtomicBoolean isScrubScheduled = new AtomicBoolean();
  private final Set<Integer> unverifiedIndexes = ConcurrentHashMap.newKeySet();
  private final ReplicaSet replicas;
  private final Compactor compactor;
  private final Scrubber scrubber;
  private final StagingArea stagingArea;
  private final StagingScrubber stagingScrubber;
  private volatile boolean isStarted;

  Maintenance(ReplicaSet replicas, Compactor compactor, StagingArea stagingArea) {
    this.replicas = replicas;
    this.compactor = compactor;
    this.scrubber = new Scrubber(replicas);
    this.stagingArea = stagingArea;
    this.stagingScrubber = new StagingScrubber(stagingArea);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runTask logs every failure.
  void startTasks() {
    isStarted = true;
    long intervalMillis = TICK_INTERVAL.toMillis();
    executor.scheduleWithFixedDelay(
        () -> runTask(this::runTick), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    long checkMillis = FILE_CHECK_INTERVAL.toMillis();
    executor.scheduleWithFixedDelay(
        () -> runTask(this::checkFiles), checkMillis, checkMillis, TimeUnit.MILLISECONDS);
    requestCompaction();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runTask logs every failure.
  void requestCompaction() {
    if (isStarted && !executor.isShutdown() && !isCompactionScheduled.getAndSet(true)) {
      executor.schedule(
          () -> runTask(this::runCompaction), COMPACTION_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Verifies all replicas as soon as possible. */
  @SuppressWarnings("FutureReturnValueIgnored") // runTask logs every failure.
  void requestScrub() {
    if (!executor.isShutdown() && !isScrubScheduled.getAndSet(true)) {
      executor.submit(() -> runTask(this::runScrub));
    }
  }

  /** Verifies the current version of one replica as soon as possible. */
  @SuppressWarnings("FutureReturnValueIgnored") // runTask logs every failure.
  void requestVerification(int partitionIndex) {
    if (isStarted && !executor.isShutdown() && unverifiedIndexes.add(partitionIndex)) {
      executor.submit(() -> runTask(() -> runVerification(partitionIndex)));
    }
  }

  /** Abandons any running task, and returns when it has stopped writing. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void runCompaction() {
    isCompactionScheduled.set(false);
    replicas.detectDamage();
    if (compactor.compactReplicas() || compactor.isAwaitingTurn()) {
      requestCompaction();
    }
  }

  private void runScrub() {
    try {
      scrubber.scrubAllReplicas();
    } finally {
      isScrubScheduled.set(false);
    }
  }

  private void runVerification(int partitionIndex) {
    try {
      replicas.getCurrent(partitionIndex).verifyChecksums();
    } finally {
      unverifiedIndexes.remove(partitionIndex);
    }
  }

  private void checkFiles() {
    replicas.releaseOldVersions();
    stagingArea.detectMissingFiles();
    replicas.detectMissingFiles();
    if (!replicas.getMissingFiles().isEmpty()) {
      requestCompaction();
    }
  }

  private void runTick() {
    scrubber.scrubNextReplicas();
    replicas.saveManifest();
    requestCompaction();
    stagingScrubber.scrubNextBatches();
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (InternalError error) {
      LOGGER.warn("Storage maintenance could not read a data file", error);
      requestScrub();
    } catch (RuntimeException exception) {
      if (!executor.isShutdown()) {
        LOGGER.warn("Storage maintenance failed and will be retried", exception);
      }
    }
  }
}
