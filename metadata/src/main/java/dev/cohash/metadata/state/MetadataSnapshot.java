package dev.cohash.metadata.state;

import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.state.StatisticsCodec.FlatStatistics;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The stored form of a {@link MetadataStore}.
 *
 * @param state its manifest has only the load version and the split rows
 * @param entries the manifest's entries: the replicated tables, then the partitions
 */
record MetadataSnapshot(
    MetadataState state, List<FlatEntry> entries, CommitHistory.Contents history) {
  private static final RecordFile<MetadataSnapshot> FORMAT =
      new RecordFile<>(0x43484d53, 2, MetadataSnapshot.class);

  record FlatEntry(long contentId, FlatStatistics statistics) {
    static FlatEntry flattenEntry(PartitionEntry entry) {
      return new FlatEntry(
          entry.contentId(), StatisticsCodec.flattenStatistics(entry.statistics()));
    }

    PartitionEntry restoreEntry() {
      return new PartitionEntry(contentId, StatisticsCodec.restoreStatistics(statistics));
    }
  }

  static MetadataSnapshot createSnapshot(MetadataState state, CommitHistory.Contents history) {
    List<FlatEntry> entries =
        IntStream.range(PartitionEntry.REPLICATED_PARTITION_INDEX, state.catalog().partitionCount())
            .mapToObj(state.manifest()::getEntry)
            .map(FlatEntry::flattenEntry)
            .toList();
    Manifest emptyManifest =
        new Manifest(
            state.getLoadVersion(), List.of(), PartitionEntry.EMPTY, state.manifest().splitRows());
    return new MetadataSnapshot(state.withManifest(emptyManifest), entries, history);
  }

  static MetadataSnapshot readFile(Path file) throws IOException {
    return FORMAT.readRecord(file);
  }

  void writeFile(Path file) throws IOException {
    FORMAT.writeRecord(file, this);
  }

  MetadataState restoreState() {
    List<PartitionEntry> partitions =
        entries.stream().skip(1).map(FlatEntry::restoreEntry).toList();
    return state.withManifest(
        new Manifest(
            state.getLoadVersion(),
            partitions,
            entries.getFirst().restoreEntry(),
            state.manifest().splitRows()));
  }
}
