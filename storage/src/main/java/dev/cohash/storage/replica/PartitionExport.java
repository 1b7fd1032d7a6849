package dev.cohash.storage.replica;

import static java.util.Objects.checkIndex;

import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One version of a partition as a byte sequence, which the importing store keeps as a data file.
 * Immutable; needs no closing. Compaction changes the bytes of a version, so read all pieces from
 * one instance.
 *
 * <pre>
 * export = header extent* manifest
 * </pre>
 */
public final class PartitionExport {
  /** Verifying more bytes that are not cached could outlast the request for the first piece. */
  private static final long MAX_INLINE_VERIFICATION_BYTES = 64 << 20;

  private final PartitionSnapshot snapshot;
  private final Runnable verificationRequester;
  private final List<MemorySegment> parts = new ArrayList<>();

  /** {@code verificationRequester} has the replica verified in the background. */
  public PartitionExport(
      PartitionSnapshot snapshot, Set<Integer> droppedTableIds, Runnable verificationRequester) {
    this.verificationRequester = verificationRequester;
    this.snapshot = snapshot;
    parts.add(encodePart(FileFormat.DATA::writeHeader));
    Map<Extent, Extent> exportedExtents = new HashMap<>();
    for (Extent extent : snapshot.getVersion().listExtents()) {
      exportedExtents.put(extent, new Extent(extent.file(), getByteCount(), extent.length()));
      parts.add(extent.getMemory());
    }
    PartitionVersion version =
        snapshot
            .getVersion()
            .replaceExtents(extent -> exportedExtents.getOrDefault(extent, extent));
    parts.add(encodePart(new StoreManifest(droppedTableIds, List.of(version))::writeManifest));
  }

  public ReplicaState getState() {
    return snapshot.getVersion().state();
  }

  /**
   * Returns the bytes, unverified, cut so that a run is a part of its own in every version that has
   * it.
   */
  public List<MemorySegment> listParts() {
    return List.copyOf(parts);
  }

  public void verifyChecksums() {
    snapshot.verifyChecksums();
  }

  public long getByteCount() {
    return parts.stream().mapToLong(MemorySegment::byteSize).sum();
  }

  /**
   * Returns up to {@code maxByteCount} bytes from {@code offset}. The importer verifies them.
   * Reading offset 0 also verifies the replica, in the background if it is large, so that a corrupt
   * one is dropped instead of being sent again and again.
   */
  public byte[] readBytes(long offset, int maxByteCount) {
    checkIndex(offset, getByteCount() + 1);
    if (offset == 0 && getByteCount() <= MAX_INLINE_VERIFICATION_BYTES) {
      verifyChecksums();
    } else if (offset == 0) {
      verificationRequester.run();
    }
    byte[] bytes = new byte[(int) Math.min(maxByteCount, getByteCount() - offset)];
    long partStart = 0;
    for (MemorySegment part : parts) {
      long start = Math.max(offset, partStart);
      long end = Math.min(offset + bytes.length, partStart + part.byteSize());
      if (start < end) {
        MemorySegment.copy(
            part, start - partStart, MemorySegment.ofArray(bytes), start - offset, end - start);
      }
      partStart += part.byteSize();
    }
    return bytes;
  }

  private static MemorySegment encodePart(Consumer<ByteOutput> writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ByteOutput output = new ByteOutput(bytes, "a partition export");
    writer.accept(output);
    output.flushBuffer();
    return MemorySegment.ofArray(bytes.toByteArray());
  }
}
