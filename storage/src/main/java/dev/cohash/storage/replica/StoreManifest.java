package dev.cohash.storage.replica;

import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.file.FrameKind;
import dev.cohash.storage.partition.PartitionVersion;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * The durable state of a store, or of one exported partition.
 *
 * <pre>
 * manifest = frame(droppedTableCount:i32 tableId:i32* versionCount:i32 version*)
 * </pre>
 */
record StoreManifest(Set<Integer> droppedTableIds, List<PartitionVersion> versions) {
  static final String FILE_NAME = "manifest";
  static final StoreManifest EMPTY = new StoreManifest(Set.of(), List.of());

  Set<DataFile> listFiles() {
    return versions.stream()
        .flatMap(version -> version.listExtents().stream())
        .map(Extent::file)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Durably replaces the manifest in {@code directory}. */
  void writeFile(Disk disk, Path directory) {
    Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
    try (ByteOutput output = disk.createFile(temporaryPath)) {
      FileFormat.MANIFEST.writeHeader(output);
      writeManifest(output);
      output.flushBuffer();
    }
    disk.publishFile(temporaryPath, directory.resolve(FILE_NAME));
  }

  void writeManifest(ByteOutput output) {
    output.beginChecksum();
    output.writeInt(droppedTableIds.size());
    droppedTableIds.forEach(output::writeInt);
    output.writeInt(versions.size());
    versions.forEach(version -> version.writeVersion(output));
    output.finishFrame(FrameKind.MANIFEST);
  }

  /** Reads the manifest that ends {@code memory}. Error messages name {@code source}. */
  static StoreManifest readManifest(
      MemorySegment memory, int formatVersion, Object source, LongFunction<DataFile> files) {
    ByteBuffer input = Bytes.wrapMemory(Bytes.readLastFrame(FrameKind.MANIFEST, memory, source));

    Set<Integer> droppedTableIds = new TreeSet<>();
    for (int tableCount = input.getInt(); tableCount > 0; tableCount--) {
      droppedTableIds.add(input.getInt());
    }
    List<PartitionVersion> versions = new ArrayList<>();
    for (int versionCount = input.getInt(); versionCount > 0; versionCount--) {
      versions.add(PartitionVersion.readVersion(input, formatVersion, files));
    }
    return new StoreManifest(droppedTableIds, versions);
  }
}
