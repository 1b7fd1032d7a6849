package dev.cohash.metadata.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.state.StatisticsCodec.FlatStatistics;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link MetadataStore}.
 *
 * @param state its manifest has no entries
 * @param entries the manifest's entries: the replicated tables, then the partitions
 * @param replacedNames those replaced at the load version; null in format version 1 or 2
 * @param coordinators null in a backup, and in format versions 1 to 3
 * @param fingerprint null in a backup, and until {@link Command.RecordFingerprint}
 */
record MetadataSnapshot(
    MetadataState state,
    List<StoredEntry> entries,
    CommitHistory.Contents history,
    @Nullable List<ReplacedNames.Name> replacedNames,
    @Nullable CoordinatorSet coordinators,
    @Nullable Long fingerprint) {
  private static final RecordFile<MetadataSnapshot> FORMAT =
      new RecordFile<>(0x43484d53, StorageFormat.VERSION, MetadataSnapshot.class);

  record FlatEntry(long contentId, FlatStatistics statistics) {}

  /**
   * Is flat only while it is encoded or decoded, so that the manifest is never in the heap twice.
   */
  record StoredEntry(PartitionEntry entry) {
    @JsonCreator(mode = JsonCreator.Mode.DISABLED)
    StoredEntry {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static StoredEntry restoreEntry(FlatEntry flat) {
      return new StoredEntry(
          new PartitionEntry(
              flat.contentId(), StatisticsCodec.restoreStatistics(flat.statistics())));
    }

    @JsonValue
    FlatEntry flattenEntry() {
      return new FlatEntry(
          entry.contentId(), StatisticsCodec.flattenStatistics(entry.statistics()));
    }
  }

  static MetadataSnapshot createSnapshot(
      MetadataState state,
      CommitHistory.Contents history,
      ReplacedNames replacedNames,
      @Nullable CoordinatorSet coordinators,
      @Nullable Long fingerprint) {
    List<StoredEntry> entries =
        IntStream.range(PartitionEntry.REPLICATED_PARTITION_INDEX, state.catalog().partitionCount())
            .mapToObj(state.manifest()::getEntry)
            .map(StoredEntry::new)
            .toList();
    Manifest emptyManifest =
        new Manifest(
            state.getLoadVersion(),
            List.of(),
            PartitionEntry.EMPTY,
            state.manifest().splitRows(),
            state.manifest().staleBounds());
    return new MetadataSnapshot(
        state.withManifest(emptyManifest),
        entries,
        history,
        replacedNames.listNames(state.getLoadVersion()),
        coordinators,
        fingerprint);
  }

  static MetadataSnapshot readFile(Path file) throws IOException {
    return FORMAT.readRecord(file);
  }

  void writeFile(Path file) throws IOException {
    FORMAT.writeRecord(file, this);
  }

  MetadataState restoreState() {
    List<PartitionEntry> partitions = entries.stream().skip(1).map(StoredEntry::entry).toList();
    return state.withManifest(
        new Manifest(
            state.getLoadVersion(),
            partitions,
            entries.getFirst().entry(),
            state.manifest().splitRows(),
            state.manifest().staleBounds()));
  }
}
