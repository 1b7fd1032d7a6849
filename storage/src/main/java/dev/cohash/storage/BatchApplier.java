package dev.cohash.storage;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Scratch;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies one committed batch to many partitions, writing one data file. */
record BatchApplier(
    ReplicaSet replicas,
    StagingArea stagingArea,
    Supplier<Scratch> scratchFactory,
    long stagingId,
    long loadVersion) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchApplier.class);

  /** Publishes the new versions; call it inside {@link ReplicaSet#updateReplicas}. */
  Map<Integer, ApplyOutcome> applyBatch(Map<Integer, Long> contentIds) {
    Map<Integer, ApplyOutcome> outcomes = new TreeMap<>();
    Map<PartitionVersion, PartitionSnapshot> basesByVersion = new LinkedHashMap<>();
    try (StagingArea.BatchReader batch = stagingArea.openBatch(stagingId);
        DataFileWriter writer = replicas.createFile()) {
      new TreeMap<>(contentIds)
          .forEach(
              (partitionIndex, contentId) ->
                  outcomes.put(
                      partitionIndex,
                      writeVersion(
                          replicas.getCurrent(partitionIndex),
                          contentId,
                          batch,
                          writer,
                          basesByVersion)));
      if (!basesByVersion.isEmpty()) {
        replicas.publishVersions(writer, basesByVersion);
      }
    }
    basesByVersion.keySet().stream()
        .filter(
            version ->
                replicas.getCurrent(version.partitionIndex()).getContentId()
                    != version.state().contentId())
        .forEach(version -> outcomes.put(version.partitionIndex(), ApplyOutcome.BASE_MISMATCH));
    return outcomes;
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
    Optional<DeltaSet> deltas = batch.readDeltas(base.getPartitionIndex(), replicas.getContext());
    if (deltas.isEmpty()) {
      return ApplyOutcome.DELTA_MISSING;
    }
    try (Scratch scratch = scratchFactory.get()) {
      ReplicaState state = new ReplicaState(contentId, loadVersion);
      basesByVersion.put(
          new DeltaApplier(base, deltas.get(), scratch).writeVersion(state, writer), base);
      return ApplyOutcome.APPLIED;
    } catch (CorruptDataException | DeltaApplier.MissingParentException exception) {
      LOGGER.error(
          "Cannot apply batch {} to partition {}", stagingId, base.getPartitionIndex(), exception);
      return ApplyOutcome.BASE_MISMATCH;
    }
  }
}
