package dev.cohash.storage;

import com.google.common.base.Throwables;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.storage.delta.DeltaApplier;
import dev.cohash.storage.delta.DeltaSet;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import dev.cohash.storage.replica.ReplicaSet;
import dev.cohash.storage.staging.StagingArea;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one committed batch to many partitions. A small batch becomes one data file; a large one
 * is divided among threads, each of which writes a file.
 *
 * @param isTableDropped by table id; the deltas may have the first rows of a table that was dropped
 *     after the commit
 */
record BatchApplier(
    ReplicaSet replicas,
    StagingArea stagingArea,
    Supplier<Scratch> scratchFactory,
    long stagingId,
    long loadVersion,
    IntPredicate isTableDropped) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchApplier.class);

  private static final long MIN_DELTA_BYTES_PER_THREAD = 4 << 20;

  /** A thread holds a few copies of the longest value, and a table of keys. */
  private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

  /** What one thread writes. */
  private record Share(
      DataFileWriter writer,
      Map<Integer, ApplyOutcome> outcomes,
      Map<PartitionVersion, PartitionSnapshot> basesByVersion) {}

  /** Publishes the new versions; call it inside {@link ReplicaSet#updateReplicas}. */
  Map<Integer, ApplyOutcome> applyBatch(Map<Integer, Long> contentIds) {
    Map<Integer, ApplyOutcome> outcomes = new TreeMap<>();
    List<Share> shares = new ArrayList<>();
    try {
      int threadCount =
          Math.clamp(contentIds.size(), 1, chooseThreadCount(stagingArea.getByteCount(stagingId)));
      while (shares.size() < threadCount) {
        shares.add(new Share(replicas.createFile(), new HashMap<>(), new LinkedHashMap<>()));
      }
      writeShares(shares, new ConcurrentLinkedQueue<>(new TreeMap<>(contentIds).entrySet()));
      shares.forEach(share -> publishShare(share, outcomes));
    } finally {
      shares.forEach(share -> share.writer().close());
    }
    return outcomes;
  }

  static int chooseThreadCount(long deltaByteCount) {
    Runtime runtime = Runtime.getRuntime();
    long maxThreadCount =
        Math.min(runtime.availableProcessors(), runtime.maxMemory() / HEAP_BYTES_PER_THREAD);
    return (int) Math.max(1, Math.min(maxThreadCount, deltaByteCount / MIN_DELTA_BYTES_PER_THREAD));
  }

  private void writeShares(List<Share> shares, Queue<Map.Entry<Integer, Long>> contentIds) {
    List<Future<?>> helpers = new ArrayList<>();
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("apply-", 1).factory())) {
      for (Share share : shares.subList(1, shares.size())) {
        helpers.add(executor.submit(() -> writeShare(share, contentIds)));
      }
      writeShare(shares.getFirst(), contentIds);
    }
    for (Future<?> helper : helpers) {
      if (helper.state() != Future.State.SUCCESS) {
        Throwables.throwIfUnchecked(helper.exceptionNow());
        throw new IllegalStateException(helper.exceptionNow());
      }
    }
  }

  private void writeShare(Share share, Queue<Map.Entry<Integer, Long>> contentIds) {
    try (StagingArea.BatchReader batch = stagingArea.openBatch(stagingId)) {
      for (var entry = contentIds.poll(); entry != null; entry = contentIds.poll()) {
        share
            .outcomes()
            .put(
                entry.getKey(),
                writeVersion(
                    replicas.getCurrent(entry.getKey()),
                    entry.getValue(),
                    batch,
                    share.writer(),
                    share.basesByVersion()));
      }
    }
  }

  private void publishShare(Share share, Map<Integer, ApplyOutcome> outcomes) {
    Map<PartitionVersion, PartitionSnapshot> basesByVersion = share.basesByVersion();
    outcomes.putAll(share.outcomes());
    if (!basesByVersion.isEmpty()) {
      replicas.publishVersions(share.writer(), basesByVersion);
    }
    basesByVersion.keySet().stream()
        .filter(
            version ->
                replicas.getCurrent(version.partitionIndex()).getContentId()
                    != version.state().contentId())
        .forEach(version -> outcomes.put(version.partitionIndex(), ApplyOutcome.BASE_MISMATCH));
  }

  private ApplyOutcome writeVersion(
      PartitionSnapshot base,
      long contentId,
      StagingArea.BatchReader batch,
      DataFileWriter writer,
      Map<PartitionVersion, PartitionSnapshot> basesByVersion) {
    if (base.getContentId() == contentId || base.getVersion().state().loadVersion() > loadVersion) {
      return ApplyOutcome.APPLIED;
    }
    if (PartitionEntry.computeContentId(base.getContentId(), stagingId) != contentId) {
      return ApplyOutcome.BASE_MISMATCH;
    }
    List<DeltaSet> steps = batch.readSteps(base.getPartitionIndex(), replicas.getContext());
    if (steps.isEmpty()) {
      return ApplyOutcome.DELTA_MISSING;
    }
    steps.stream()
        .flatMap(step -> step.getTableIds().stream())
        .filter(isTableDropped::test)
        .forEach(replicas.getContext().droppedTableIds()::add);
    try (Scratch scratch = scratchFactory.get()) {
      ReplicaState state = new ReplicaState(contentId, loadVersion);
      basesByVersion.put(DeltaApplier.applySteps(base, steps, state, scratch, writer), base);
      return ApplyOutcome.APPLIED;
    } catch (RuntimeException exception) {
      // A disk failure leaves the data file unusable, for the other partitions too.
      if (SqlException.isDiskFailure(exception)) {
        throw exception;
      }
      LOGGER.error(
          "Cannot apply batch {} to partition {}", stagingId, base.getPartitionIndex(), exception);
      return exception instanceof CorruptDataException
          ? ApplyOutcome.BASE_MISMATCH
          : ApplyOutcome.FAILED;
    }
  }
}
