package dev.cohash.storage.staging;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.storage.delta.DeltaSet;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.partition.SnapshotContext;
import dev.cohash.storage.segment.SharedDictionaries;
import dev.cohash.storage.staging.SpaceEstimator.Estimate;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of staged deltas. The heap holds only the partition indexes of each file, and a
 * file is mapped only while it is read. Thread-safe.
 */
public final class StagingArea {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingArea.class);

  /** Each delta that uses the shared dictionaries keeps a code per entry in the heap. */
  private static final int MAX_DICTIONARY_DELTA_COUNT = 8;

  private static final String SUFFIX = ".deltas";

  /** {@code deltaCounts} has only the usable deltas of the file. */
  private record Entry(Path path, DeltaCounts deltaCounts, long byteCount) {}

  private final Disk disk;
  private final Path directory;
  private final AtomicLong lastFileId = new AtomicLong();

  /** By staging id, oldest file first; guarded by this. */
  private final Map<Long, List<Entry>> entries = new TreeMap<>();

  /** By staging id; guarded by this. */
  private final SetMultimap<Long, StagingWriter> openWriters = HashMultimap.create();

  private final Map<Long, Estimate> estimatesByStagingId = new HashMap<>();

  /** The batches that may yet need space to be applied here; guarded by this. */
  private final Set<Long> reservedIds = new HashSet<>();

  private final AtomicLong lossCount = new AtomicLong();

  public StagingArea(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    for (Path path : disk.openDirectory(directory)) {
      String name = path.getFileName().toString();
      try {
        if (name.matches("[0-9a-f]{16}\\" + SUFFIX)) {
          lastFileId.set(Long.parseLong(name, 0, 16, 16));
          registerFile(path);
          continue;
        }
      } catch (CorruptDataException exception) {
        LOGGER.error("Deleting {}", path, exception);
      }
      disk.deleteFile(path);
    }
  }

  public StagingWriter beginStaging(long stagingId, SpaceEstimator estimator) {
    String name = "%016x".formatted(lastFileId.incrementAndGet());
    Path temporaryPath = directory.resolve(name + ".tmp");
    Path path = directory.resolve(name + SUFFIX);
    StagingWriter writer =
        new StagingWriter(
            disk,
            temporaryPath,
            stagingId,
            this,
            estimator,
            () -> {
              disk.publishFile(temporaryPath, path);
              registerFile(path);
            });
    synchronized (this) {
      openWriters.put(stagingId, writer);
    }
    return writer;
  }

  synchronized void removeWriter(long stagingId, StagingWriter writer) {
    openWriters.remove(stagingId, writer);
    if (!entries.containsKey(stagingId) && !openWriters.containsKey(stagingId)) {
      reservedIds.remove(stagingId);
    }
  }

  /** Fails with 53100 unless {@code freeByteCount} suffices for this and all reserved batches. */
  synchronized void reserveSpace(long stagingId, long freeByteCount) {
    long reservedByteCount = estimateAppliedBytes(Sets.difference(reservedIds, Set.of(stagingId)));
    long neededByteCount =
        estimateAppliedBytes(Sets.union(reservedIds, Set.of(stagingId))) - reservedByteCount;
    if (freeByteCount - reservedByteCount < neededByteCount) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "applying the batch needs about %d bytes of disk space, and %d are free, of which other batches need %d"
              .formatted(neededByteCount, freeByteCount, reservedByteCount));
    }
    reservedIds.add(stagingId);
  }

  public synchronized void releaseReservations(LongPredicate stagingIdFilter) {
    reservedIds.removeIf(stagingIdFilter::test);
  }

  /** Includes the unfinished files of the batches. */
  private long estimateAppliedBytes(Set<Long> stagingIds) {
    long byteCount = 0;
    Estimate total = Estimate.NONE;
    for (long stagingId : stagingIds) {
      byteCount += getByteCount(stagingId);
      total = total.mergeEstimate(estimatesByStagingId.getOrDefault(stagingId, Estimate.NONE));
      for (StagingWriter writer : openWriters.get(stagingId)) {
        byteCount += writer.getByteCount();
        total = total.mergeEstimate(writer.getEstimate());
      }
    }
    return byteCount + total.retainedBytes() + total.scratchBytes();
  }

  synchronized void addEstimate(long stagingId, Estimate estimate) {
    if (entries.containsKey(stagingId)) {
      estimatesByStagingId.merge(stagingId, estimate, Estimate::mergeEstimate);
    }
  }

  public synchronized List<Long> listStagingIds() {
    return List.copyOf(entries.keySet());
  }

  public synchronized int getDeltaCount(long stagingId, int partitionIndex) {
    return findEntry(stagingId, partitionIndex)
        .map(entry -> entry.deltaCounts.getCount(partitionIndex))
        .orElse(0);
  }

  public synchronized long getByteCount(long stagingId) {
    return entries.getOrDefault(stagingId, List.of()).stream().mapToLong(Entry::byteCount).sum();
  }

  public void dropBatch(long stagingId) {
    List<Entry> files;
    synchronized (this) {
      files = entries.remove(stagingId);
      reservedIds.remove(stagingId);
      estimatesByStagingId.remove(stagingId);
    }
    if (files != null) {
      files.forEach(file -> disk.deleteGarbage(file.path));
    }
  }

  /** Returns a count that grows whenever deltas are found to be deleted or corrupt. */
  public long getLossCount() {
    return lossCount.get();
  }

  /** Forgets the files that another program has deleted, so that their deltas are fetched again. */
  public void detectMissingFiles() {
    for (long stagingId : listStagingIds()) {
      for (Entry entry : listEntries(stagingId)) {
        if (Files.notExists(entry.path) && removeEntry(stagingId, entry)) {
          LOGGER.error("{} was deleted", entry.path);
        }
      }
    }
  }

  /** Discards the corrupt deltas of a batch. */
  public void verifyBatch(long stagingId) {
    Set<Integer> partitionIndexes = new TreeSet<>();
    synchronized (this) {
      listEntries(stagingId)
          .forEach(
              entry -> entry.deltaCounts.streamPartitionIndexes().forEach(partitionIndexes::add));
    }
    try (BatchReader reader = openBatch(stagingId)) {
      partitionIndexes.forEach(reader::verifyDeltas);
    }
  }

  private synchronized List<Entry> listEntries(long stagingId) {
    return List.copyOf(entries.getOrDefault(stagingId, List.of()));
  }

  /** Returns false if the batch was dropped meanwhile. */
  private synchronized boolean removeEntry(long stagingId, Entry entry) {
    List<Entry> files = entries.get(stagingId);
    if (files == null || !files.remove(entry)) {
      return false;
    }
    lossCount.incrementAndGet();
    return true;
  }

  public BatchReader openBatch(long stagingId) {
    return new BatchReader(stagingId);
  }

  /**
   * Reads the deltas of one batch, which stay mapped until it is closed. Confined to one thread.
   */
  public final class BatchReader implements AutoCloseable {
    private final long stagingId;
    private final Arena arena = Arena.ofConfined();
    private final Map<Path, StagedFile> openFiles = new HashMap<>();

    private BatchReader(long stagingId) {
      this.stagingId = stagingId;
    }

    /** Returns the unverified deltas of a partition: all of them, or none. */
    private List<MemorySegment> getDeltas(int partitionIndex) {
      try {
        return findEntry(stagingId, partitionIndex)
            .map(
                entry ->
                    openFiles
                        .computeIfAbsent(entry.path, path -> StagedFile.openFile(path, arena))
                        .getDeltas(partitionIndex))
            .orElse(List.of());
      } catch (CorruptDataException exception) {
        discardDeltas(partitionIndex, exception);
        return List.of();
      }
    }

    /**
     * Returns the verified steps of a partition, in order; none if a delta is absent or corrupt.
     */
    public List<DeltaSet> readSteps(int partitionIndex, SnapshotContext context) {
      List<MemorySegment> deltas = getDeltas(partitionIndex);
      SharedDictionaries dictionaries =
          deltas.size() > MAX_DICTIONARY_DELTA_COUNT
              ? new SharedDictionaries(0)
              : context.dictionaries();
      try {
        return DeltaSet.readSteps(deltas, dictionaries);
      } catch (CorruptDataException exception) {
        discardDeltas(partitionIndex, exception);
        return List.of();
      }
    }

    /** Returns a verified copy of one delta, unless it is absent or corrupt. */
    public Optional<byte[]> copyDelta(int partitionIndex, int deltaIndex) {
      List<MemorySegment> deltas = getDeltas(partitionIndex);
      if (deltaIndex >= deltas.size()) {
        return Optional.empty();
      }
      try {
        DeltaSet.verifyDelta(deltas.get(deltaIndex), "a staged delta");
        return Optional.of(deltas.get(deltaIndex).toArray(Bytes.BYTE));
      } catch (CorruptDataException exception) {
        discardDeltas(partitionIndex, exception);
        return Optional.empty();
      }
    }

    private void verifyDeltas(int partitionIndex) {
      try {
        getDeltas(partitionIndex).forEach(delta -> DeltaSet.verifyDelta(delta, "a staged delta"));
      } catch (CorruptDataException exception) {
        discardDeltas(partitionIndex, exception);
      }
    }

    @Override
    public void close() {
      arena.close();
    }

    private void discardDeltas(int partitionIndex, CorruptDataException exception) {
      LOGGER.error(
          "Discarding the deltas of batch {} for partition {}",
          stagingId,
          partitionIndex,
          exception);
      synchronized (StagingArea.this) {
        findEntry(stagingId, partitionIndex)
            .ifPresent(entry -> entry.deltaCounts.setCount(partitionIndex, 0));
        lossCount.incrementAndGet();
      }
    }
  }

  private synchronized Optional<Entry> findEntry(long stagingId, int partitionIndex) {
    return entries.getOrDefault(stagingId, List.of()).reversed().stream()
        .filter(entry -> entry.deltaCounts.getCount(partitionIndex) > 0)
        .findFirst();
  }

  private void registerFile(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      StagedFile file = StagedFile.openFile(path, arena);
      DeltaCounts deltaCounts = new DeltaCounts();
      file.deltas()
          .forEach((partitionIndex, deltas) -> deltaCounts.setCount(partitionIndex, deltas.size()));
      long byteCount =
          file.deltas().values().stream()
              .flatMap(List::stream)
              .mapToLong(MemorySegment::byteSize)
              .sum();
      synchronized (this) {
        entries
            .computeIfAbsent(file.stagingId(), _ -> new ArrayList<>())
            .add(new Entry(path, deltaCounts, byteCount));
      }
    }
  }
}
