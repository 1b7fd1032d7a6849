package dev.cohash.storage.staging;

import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.file.FrameKind;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A mapped file of deltas that {@link StagingWriter} wrote.
 *
 * @param deltas by partition index; not yet verified
 */
record StagedFile(long stagingId, Map<Integer, List<MemorySegment>> deltas) {
  /** Maps {@code path} for the lifetime of {@code arena}, and verifies its index. */
  static StagedFile openFile(Path path, Arena arena) {
    MemorySegment memory = Disk.mapFile(path, arena);
    FileFormat.STAGED_DELTAS.checkHeader(memory, path);
    ByteBuffer index = Bytes.wrapMemory(Bytes.readLastFrame(FrameKind.DELTA_INDEX, memory, path));
    return new StagedFile(index.getLong(), sliceDeltas(memory, index.asIntBuffer()));
  }

  /**
   * {@code index} has the partition index and the length of each delta in the file {@code memory}.
   */
  static Map<Integer, List<MemorySegment>> sliceDeltas(MemorySegment memory, IntBuffer index) {
    Map<Integer, List<MemorySegment>> deltasByPartition = new HashMap<>();
    long offset = FileFormat.HEADER_SIZE;
    while (index.hasRemaining()) {
      List<MemorySegment> deltas =
          deltasByPartition.computeIfAbsent(index.get(), _ -> new ArrayList<>());
      deltas.add(memory.asSlice(offset, index.get()));
      offset += deltas.getLast().byteSize();
    }
    return deltasByPartition;
  }

  List<MemorySegment> getDeltas(int partitionIndex) {
    return deltas.getOrDefault(partitionIndex, List.of());
  }
}
