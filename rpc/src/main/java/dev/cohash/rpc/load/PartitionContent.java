package dev.cohash.rpc.load;

import dev.cohash.common.manifest.Manifest;
import java.util.List;

/** One version of one partition. */
public record PartitionContent(int partitionIndex, long contentId) {
  public static List<PartitionContent> listContents(
      Manifest manifest, List<Integer> partitionIndexes) {
    return partitionIndexes.stream()
        .map(index -> new PartitionContent(index, manifest.getEntry(index).contentId()))
        .toList();
  }
}
