package dev.cohash.storage.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where one version of a partition is stored. It is small, so that many can be retained.
 *
 * <pre>
 * version = partitionIndex:i32 contentId:i64 loadVersion:i64 runCount:i32 extent*
 *           deletionCount:i32 (tableId:i32 extent)* statistics:extent
 *           [from format version 2: rootKeys]
 *           [from format version 6: patchCount:i32 (runIndex:i32 extent)*]
 * extent  = fileId:i64 offset:i64 length:i64
 * </pre>
 *
 * @param runs in ordinal order; a row's parent is in the same run or an earlier one
 * @param patches by run, oldest first, those that replace columns of its segments
 * @param deletions by table id, the frames of its {@link DeletionLog}. A table has at most one
 *     before format version 6.
 * @param statistics a frame; null only for the empty partition, which is never stored
 */
public record PartitionVersion(
    int partitionIndex,
    ReplicaState state,
    List<Extent> runs,
    Map<Extent, List<Extent>> patches,
    Map<Integer, List<Extent>> deletions,
    @Nullable Extent statistics,
    RootKeys rootKeys) {
  public PartitionVersion {
    runs = List.copyOf(runs);
    patches =
        ImmutableMap.copyOf(
            Maps.transformValues(
                Maps.filterValues(patches, extents -> !extents.isEmpty()), List::copyOf));
    deletions =
        ImmutableMap.copyOf(
            Maps.transformValues(
                Maps.filterValues(deletions, sets -> !sets.isEmpty()), List::copyOf));
  }

  public List<Extent> getPatches(Extent run) {
    return patches.getOrDefault(run, List.of());
  }

  public List<Extent> listExtents() {
    List<Extent> extents = new ArrayList<>(runs);
    patches.values().forEach(extents::addAll);
    deletions.values().forEach(extents::addAll);
    if (statistics != null) {
      extents.add(statistics);
    }
    return extents;
  }

  public long getByteCount() {
    return listExtents().stream().mapToLong(Extent::length).sum();
  }

  public PartitionVersion replaceExtents(UnaryOperator<Extent> replacement) {
    Map<Integer, List<Extent>> newDeletions = new TreeMap<>(deletions);
    newDeletions.replaceAll((_, sets) -> sets.stream().map(replacement).toList());
    List<Extent> newRuns = new ArrayList<>();
    Map<Extent, List<Extent>> newPatches = new LinkedHashMap<>();
    for (Extent run : runs) {
      newRuns.add(replacement.apply(run));
      newPatches.put(newRuns.getLast(), getPatches(run).stream().map(replacement).toList());
    }
    return new PartitionVersion(
        partitionIndex,
        state,
        newRuns,
        newPatches,
        newDeletions,
        statistics == null ? null : replacement.apply(statistics),
        rootKeys);
  }

  public void writeVersion(ByteOutput output) {
    output.writeInt(partitionIndex).writeLong(state.contentId()).writeLong(state.loadVersion());
    output.writeInt(runs.size());
    runs.forEach(run -> writeExtent(output, run));
    output.writeInt(deletions.values().stream().mapToInt(List::size).sum());
    deletions.forEach(
        (tableId, sets) -> sets.forEach(set -> writeExtent(output.writeInt(tableId), set)));
    writeExtent(output, requireNonNull(statistics));
    rootKeys.writeKeys(output);
    output.writeInt(patches.values().stream().mapToInt(List::size).sum());
    patches.forEach(
        (run, extents) ->
            extents.forEach(patch -> writeExtent(output.writeInt(runs.indexOf(run)), patch)));
  }

  public static PartitionVersion readVersion(
      ByteBuffer input, int formatVersion, LongFunction<DataFile> files) {
    int partitionIndex = input.getInt();
    ReplicaState state = new ReplicaState(input.getLong(), input.getLong());
    List<Extent> runs = new ArrayList<>();
    for (int runCount = input.getInt(); runCount > 0; runCount--) {
      runs.add(readExtent(input, files));
    }
    Map<Integer, List<Extent>> deletions = new TreeMap<>();
    for (int deletionCount = input.getInt(); deletionCount > 0; deletionCount--) {
      deletions
          .computeIfAbsent(input.getInt(), _ -> new ArrayList<>())
          .add(readExtent(input, files));
    }
    Extent statistics = readExtent(input, files);
    RootKeys rootKeys = RootKeys.readKeys(input, formatVersion);
    Map<Extent, List<Extent>> patches = new LinkedHashMap<>();
    for (int patchCount = formatVersion < 6 ? 0 : input.getInt(); patchCount > 0; patchCount--) {
      patches
          .computeIfAbsent(runs.get(input.getInt()), _ -> new ArrayList<>())
          .add(readExtent(input, files));
    }
    return new PartitionVersion(
        partitionIndex, state, runs, patches, deletions, statistics, rootKeys);
  }

  private static void writeExtent(ByteOutput output, Extent extent) {
    output.writeLong(extent.file().getId()).writeLong(extent.offset()).writeLong(extent.length());
  }

  private static Extent readExtent(ByteBuffer input, LongFunction<DataFile> files) {
    return new Extent(files.apply(input.getLong()), input.getLong(), input.getLong());
  }
}
