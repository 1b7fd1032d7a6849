package dev.cohash.storage.staging;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.primitives.ImmutableIntArray;
import dev.cohash.storage.delta.DeltaSet;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.file.FrameKind;
import dev.cohash.storage.segment.SharedDictionaries;
import dev.cohash.storage.staging.SpaceEstimator.Estimate;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Writes deltas of one batch to one file. Not thread-safe.
 *
 * <pre>
 * staged file = header delta* frame(index)
 * index       = stagingId:i64  (partitionIndex:i32 length:i32) per delta
 * </pre>
 */
public final class StagingWriter implements AutoCloseable {
  private final Disk disk;
  private final Path temporaryPath;
  private final long stagingId;
  private final StagingArea area;
  private final SpaceEstimator estimator;
  private final Runnable publication;
  private final ByteOutput output;
  private final ImmutableIntArray.Builder index = ImmutableIntArray.builder();

  /** False after a failed write, which may have left part of a delta in the file. */
  private boolean isWritable = true;

  private volatile long byteCount;
  private volatile Estimate estimate = Estimate.NONE;

  StagingWriter(
      Disk disk,
      Path temporaryPath,
      long stagingId,
      StagingArea area,
      SpaceEstimator estimator,
      Runnable publication) {
    this.area = area;
    this.estimator = estimator;
    this.disk = disk;
    this.temporaryPath = temporaryPath;
    this.stagingId = stagingId;
    this.publication = publication;
    this.output = disk.createFile(temporaryPath);
    FileFormat.STAGED_DELTAS.writeHeader(output);
  }

  /** Verifies and appends a delta. One writer must receive all deltas of a partition. */
  public void appendDelta(int partitionIndex, byte[] delta) {
    beginWrite();
    DeltaSet verified =
        DeltaSet.verifyDelta(
            MemorySegment.ofArray(delta),
            "a delta of batch %d for partition %d".formatted(stagingId, partitionIndex));
    estimator.addDelta(partitionIndex, verified, delta.length);
    output.writeBytes(delta, 0, delta.length);
    index.add(partitionIndex).add(delta.length);
    byteCount = output.getPosition();
    isWritable = true;
  }

  /**
   * Fails with 53100 unless the disk has room to apply all deltas of the batch, which writes their
   * rows again, with indexes, displaced rows and temporary files. A batch that commits without it
   * makes its partitions unreadable. Later batches leave that room until {@link
   * StagingArea#releaseReservations}.
   */
  public void checkSpaceToApply() {
    output.flushBuffer();
    try (Arena arena = Arena.ofConfined()) {
      Supplier<Map<Integer, List<MemorySegment>>> deltas =
          Suppliers.memoize(
              () ->
                  StagedFile.sliceDeltas(
                      Disk.mapFile(temporaryPath, arena), IntBuffer.wrap(index.build().toArray())));
      estimate =
          estimator.computeEstimate(
              partitionIndex ->
                  DeltaSet.readSteps(
                      requireNonNull(deltas.get().get(partitionIndex)), new SharedDictionaries(0)));
    }
    area.reserveSpace(stagingId, disk.measureFreeBytes(temporaryPath));
  }

  long getByteCount() {
    return byteCount;
  }

  Estimate getEstimate() {
    return estimate;
  }

  /** Makes the deltas durable and available to {@code ReplicaStore.applyBatch}. */
  public void finishStaging() {
    beginWrite();
    output.beginChecksum();
    output.writeLong(stagingId);
    index.build().forEach(output::writeInt);
    output.finishFrame(FrameKind.DELTA_INDEX);
    output.flushBuffer();
    output.close();
    publication.run();
    area.addEstimate(stagingId, estimate);
    area.removeWriter(stagingId, this);
  }

  /** Discards the deltas unless they were finished. */
  @Override
  public void close() {
    isWritable = false;
    area.removeWriter(stagingId, this);
    output.close();
    disk.deleteGarbage(temporaryPath);
  }

  private void beginWrite() {
    checkState(isWritable, "staging of batch %s has failed or ended", stagingId);
    isWritable = false;
  }
}
