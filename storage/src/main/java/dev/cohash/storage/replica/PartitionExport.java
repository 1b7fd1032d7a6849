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
 * One version of a partition, and for a peer its older ones, as a byte sequence, which the
 * importing store keeps as a data file. Immutable; needs no closing. Compaction changes the bytes
 * of a version, so read all pieces from one instance.
 *
 * <pre>
 * export = header extent* manifest
 * </pre>
 */
public final class PartitionExport {
  /** Verifying more bytes that are not cached could outlast the request for the first piece. */
  private static final long MAX_INLINE_VERIFICATION_BYTES = 64 << 20;

  /** Older versions may add this many bytes, or a quarter, which leaves the file 80% live. */
  private static final long MIN_OLDER_VERSION_BYTES = 16 << 20;

  private final PartitionSnapshot snapshot;
  private final Runnable verificationRequester;
  private final List<MemorySegment> parts = new ArrayList<>();

  /**
   * Includes the first of {@code olderVersions} that fit. {@code verificationRequester} has the
   * replica verified in the background.
   */
  public PartitionExport(
      PartitionSnapshot snapshot,
      List<PartitionVersion> olderVersions,
      Set<Integer> droppedTableIds,
      Runnable verificationRequester) {
    this.verificationRequester = verificationRequester;
    this.snapshot = snapshot;
    parts.add(encodePart(FileFormat.DATA::writeHeader));
    Map<Extent, Extent> exportedExtents = new HashMap<>();
    List<PartitionVersion> versions = new ArrayList<>();
    versions.add(addVersion(snapshot.getVersion(), exportedExtents));
    long remainingByteCount = Math.max(MIN_OLDER_VERSION_BYTES, getByteCount() / 4);
    for (PartitionVersion version : olderVersions) {
      remainingByteCount -=
          version.listExtents().stream()
              .filter(extent -> !exportedExtents.containsKey(extent))
              .mapToLong(Extent::length)
              .sum();
      if (remainingByteCount < 0) {
        break;
      }
      versions.add(addVersion(version, exportedExtents));
    }
    parts.add(encodePart(new StoreManifest(droppedTableIds, versions)::writeManifest));
  }

  /** Adds the extents that no added version has, and returns the version with their new offsets. */
  private PartitionVersion addVersion(
      PartitionVersion version, Map<Extent, Extent> exportedExtents) {
    long offset = getByteCount();
    for (Extent extent : version.listExtents()) {
      if (exportedExtents.putIfAbsent(extent, new Extent(extent.file(), offset, extent.length()))
          == null) {
        parts.add(extent.getMemory());
        offset += extent.length();
      }
    }
    return version.replaceExtents(extent -> exportedExtents.getOrDefault(extent, extent));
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
