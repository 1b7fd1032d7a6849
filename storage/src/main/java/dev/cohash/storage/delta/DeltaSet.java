package dev.cohash.storage.delta;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.file.FrameKind;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.StatisticsCodec;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.SegmentKind;
import dev.cohash.storage.segment.SharedDictionaries;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.DeletedRows;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The verified deltas of one step of a batch for one partition, readable as tables. */
public final class DeltaSet {
  private final SharedDictionaries dictionaries;
  private final Map<Integer, List<Segment>> segmentsByTableId = new TreeMap<>();
  private PartitionStatistics statistics = PartitionStatistics.EMPTY;
  private RootKeys rootKeys = RootKeys.EMPTY;
  private boolean lacksRootKeys;
  private boolean hasBoundary;

  public DeltaSet(SharedDictionaries dictionaries) {
    this.dictionaries = dictionaries;
  }

  /** Verifies every checksum of a delta, and returns it. Error messages name {@code source}. */
  @CanIgnoreReturnValue
  public static DeltaSet verifyDelta(MemorySegment delta, Object source) {
    DeltaSet deltas = new DeltaSet(new SharedDictionaries(0));
    deltas.addDelta(delta, source);
    return deltas;
  }

  /** Returns an upper bound of the key and join indexes that these rows get in a data file. */
  long estimateIndexBytes() {
    long byteCount = 0;
    for (Segment segment : Iterables.concat(segmentsByTableId.values())) {
      TableLayout layout = segment.readLayout();
      int rowBytes =
          (layout.hasKeyIndex() ? Long.BYTES : 0) + (layout.hasParent() ? Integer.BYTES : 0);
      byteCount += (long) segment.getRowCount() * rowBytes;
    }
    return byteCount;
  }

  /** Adds the output of {@link DeltaEncoder}. Error messages name {@code source}. */
  public void addDelta(MemorySegment delta, Object source) {
    int formatVersion = FileFormat.DELTA.checkHeader(delta, source);
    MemorySegment body = delta.asSlice(FileFormat.HEADER_SIZE);
    MemorySegment attributes = Bytes.readLastFrame(FrameKind.ATTRIBUTE, body, source);
    addRun(
        body.asSlice(0, body.byteSize() - attributes.byteSize() - ByteOutput.FRAME_TRAILER_SIZE),
        source);
    ByteBuffer input = Bytes.wrapMemory(attributes);
    lacksRootKeys |= formatVersion == 1;
    rootKeys = rootKeys.merge(RootKeys.readKeys(input, formatVersion));
    statistics =
        statistics.merge(StatisticsCodec.readStatistics(attributes.asSlice(input.position())));
  }

  /** Adds rows without counting them in the statistics. */
  void addRun(MemorySegment memory, Object source) {
    Run run = new Run(memory, false, source, dictionaries, _ -> {});
    run.verifyChecksums();
    for (Segment segment : run.getSegments()) {
      if (segment.getKind() == SegmentKind.STEP_BOUNDARY) {
        hasBoundary = true;
      } else {
        segmentsByTableId
            .computeIfAbsent(segment.getTableId(), _ -> new ArrayList<>())
            .add(segment);
      }
    }
  }

  PartitionStatistics getStatistics() {
    return statistics;
  }

  /** For deltas of format version 1, infers the keys as the conversion of stored rows does. */
  RootKeys findRootKeys(PartitionSnapshot base) {
    return lacksRootKeys
        ? base.getBucketPolicy()
            .inferRootKeys(
                base.getPartitionIndex(),
                Maps.asMap(
                    getTableIds(),
                    tableId -> selectRows(tableId, SegmentKind.INSERTED, SegmentKind.UPSERTED)))
        : rootKeys;
  }

  public Set<Integer> getTableIds() {
    return segmentsByTableId.keySet();
  }

  /** Returns whether the last delta was a {@link SegmentKind#STEP_BOUNDARY}. */
  public boolean hasBoundary() {
    return hasBoundary;
  }

  /** Returns whether the deltas replace rows or split keys, either of which may displace others. */
  public boolean mayDisplaceRows() {
    return rootKeys.keysByTableId().values().stream().anyMatch(key -> !key.splitHashes().isEmpty())
        || getTableIds().stream().anyMatch(this::replacesRows);
  }

  /** Returns whether the deltas may replace rows in the parent table of one of {@code layouts}. */
  public boolean replacesParentOf(List<TableLayout> layouts) {
    return layouts.stream()
        .anyMatch(layout -> layout.hasParent() && replacesRows(layout.parentTableId()));
  }

  /** Returns a layout for each table. */
  public List<TableLayout> readLayouts() {
    return segmentsByTableId.values().stream()
        .map(segments -> segments.getFirst().readLayout())
        .toList();
  }

  private boolean replacesRows(int tableId) {
    return selectRows(tableId, SegmentKind.UPSERTED).getOrdinalCount() > 0;
  }

  /** Splits the deltas of one partition at their step boundaries. */
  public static List<DeltaSet> readSteps(
      List<MemorySegment> deltas, SharedDictionaries dictionaries) {
    List<DeltaSet> steps = new ArrayList<>();
    for (MemorySegment delta : deltas) {
      if (steps.isEmpty() || steps.getLast().hasBoundary()) {
        steps.add(new DeltaSet(dictionaries));
      }
      steps.getLast().addDelta(delta, "a staged delta");
    }
    return steps;
  }

  boolean removesRows() {
    return segmentsByTableId.values().stream()
        .flatMap(List::stream)
        .anyMatch(segment -> segment.getKind() != SegmentKind.INSERTED);
  }

  /** Returns the upserted rows of one table, followed by the inserted ones. */
  TableSnapshot selectNewRows(int tableId) {
    List<Segment> segments = new ArrayList<>();
    for (SegmentKind kind : List.of(SegmentKind.UPSERTED, SegmentKind.INSERTED)) {
      segmentsByTableId.getOrDefault(tableId, List.of()).stream()
          .filter(segment -> segment.getKind() == kind)
          .forEach(segments::add);
    }
    return new TableSnapshot(segments, DeletedRows.NONE, null);
  }

  /** Returns the rows of one table in the segments of some kinds. */
  public TableSnapshot selectRows(int tableId, SegmentKind... kinds) {
    List<Segment> segments = new ArrayList<>(segmentsByTableId.getOrDefault(tableId, List.of()));
    segments.removeIf(segment -> !List.of(kinds).contains(segment.getKind()));
    return new TableSnapshot(segments, DeletedRows.NONE, null);
  }
}
