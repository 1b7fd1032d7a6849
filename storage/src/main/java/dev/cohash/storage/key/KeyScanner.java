package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.RowChunks;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the rows whose key is in a {@link KeySet}. A coarse bitmap over the first key column
 * rejects whole blocks by their bounds, and most other rows before their key is compared. Where
 * that column is no integer, a {@link HashSearch} finds the rows to compare.
 */
final class KeyScanner {
  interface MatchConsumer {
    void acceptMatch(int keyId, int ordinal);
  }

  private static final int BUCKETS_PER_KEY = 16;

  private final KeySet keys;
  private final HashSearch hashSearch;
  private final BitSet buckets = new BitSet();
  private final long min;
  private final long max;
  private final int bucketShift;

  /** Requires that {@code keys} no longer changes. */
  KeyScanner(KeySet keys) {
    this.keys = keys;
    this.hashSearch = new HashSearch(keys);
    long[] values = keys.getLeadingValues();
    long minValue = Long.MAX_VALUE;
    long maxValue = Long.MIN_VALUE;
    for (int id = 0; id < keys.getKeyCount(); id++) {
      minValue = Math.min(minValue, values[id]);
      maxValue = Math.max(maxValue, values[id]);
    }
    this.min = minValue;
    this.max = maxValue;
    long bucketCount = Math.clamp((long) keys.getKeyCount() * BUCKETS_PER_KEY, 1 << 10, 1 << 24);
    this.bucketShift =
        Math.max(0, Long.numberOfLeadingZeros(bucketCount) - Long.numberOfLeadingZeros(max - min));
    for (int id = 0; id < keys.getKeyCount(); id++) {
      buckets.set(getBucket(values[id]));
    }
  }

  /**
   * Reports each live row of {@code table} whose {@code keyColumns}, without their {@code padding},
   * have one of the keys.
   */
  void scanTable(
      TableSnapshot table, List<Integer> keyColumns, KeyPadding padding, MatchConsumer consumer) {
    if (table.getOrdinalCount() == 0 || keys.getKeyCount() == 0) {
      return;
    }
    TableLayout layout = table.readLayout();
    KeyComparison comparison = new KeyComparison(table, layout, keyColumns, padding, consumer);
    if (HashSearch.isPreferred(layout, keyColumns)) {
      hashSearch.findCandidates(table, keyColumns, padding, comparison::addCandidate);
      comparison.compareCandidates();
      return;
    }
    int leadingColumn = keyColumns.getFirst();
    ColumnReader leadingReader = new ColumnReader(leadingColumn, layout.types().get(leadingColumn));
    long maxMatchCount =
        keyColumns.equals(layout.primaryKey()) && padding.isEmpty()
            ? keys.getKeyCount()
            : Long.MAX_VALUE;
    // Recent rows are referenced most, and the scan ends when every unique key is found.
    for (int end = table.getOrdinalCount(); end > 0 && comparison.matchCount < maxMatchCount; ) {
      int groupStart = table.getBlockGroupStart(end - 1);
      if (end - groupStart == PackedLongs.GROUP_ROW_COUNT
          && !mayHaveKeys(leadingReader.readBounds(table, groupStart, end - groupStart))) {
        end = groupStart;
        continue;
      }
      int start = table.getBlockStart(end - 1);
      comparison.candidateCount =
          selectCandidates(table, leadingReader, start, end - start, comparison.candidates);
      comparison.compareCandidates();
      end = start;
    }
  }

  /** Compares the whole keys of candidate rows, a block at a time. */
  private final class KeyComparison {
    private final int[] candidates;
    private final TableSnapshot table;
    private final List<ColumnReader> readers = new ArrayList<>();
    private final KeyBlock block;
    private final KeyPadding padding;
    private final MatchConsumer consumer;
    private int candidateCount;
    private long matchCount;

    KeyComparison(
        TableSnapshot table,
        TableLayout layout,
        List<Integer> keyColumns,
        KeyPadding padding,
        MatchConsumer consumer) {
      this.table = table;
      this.padding = padding;
      this.consumer = consumer;
      candidates = new int[Math.min(BLOCK_ROW_COUNT, table.getOrdinalCount())];
      block = new KeyBlock(layout.getTypes(keyColumns));
      for (int columnIndex : keyColumns) {
        readers.add(new ColumnReader(columnIndex, layout.types().get(columnIndex)));
      }
    }

    void addCandidate(int ordinal) {
      candidates[candidateCount++] = ordinal;
      if (candidateCount == candidates.length) {
        compareCandidates();
      }
    }

    void compareCandidates() {
      RowChunks.gatherChunks(table, readers, candidates, candidateCount, this::compareChunk);
      candidateCount = 0;
    }

    private void compareChunk(List<Vector> columns, int start, int rowCount) {
      block.encodeKeys(
          padding.trimColumns(columns, rowCount).stream().map(ColumnSources::wrapVector).toList(),
          0,
          rowCount);
      for (int index = 0; index < rowCount; index++) {
        int keyId = keys.findKey(block, index);
        if (keyId >= 0) {
          consumer.acceptMatch(keyId, candidates[start + index]);
          matchCount++;
        }
      }
    }
  }

  private int selectCandidates(
      TableSnapshot table, ColumnReader reader, int start, int count, int[] ordinals) {
    if (!mayHaveKeys(reader.readBounds(table, start, count))) {
      return 0;
    }
    long[] values = ((LongVector) reader.readRange(table, start, count)).values();
    int candidateCount = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      if (value >= min && value <= max && buckets.get(getBucket(value))) {
        ordinals[candidateCount++] = start + index;
      }
    }
    return table.retainLiveRows(ordinals, candidateCount);
  }

  private boolean mayHaveKeys(ValueBounds bounds) {
    long low = Math.max(min, bounds.min());
    long high = Math.min(max, bounds.max());
    return low <= high && buckets.nextSetBit(getBucket(low)) <= getBucket(high);
  }

  private int getBucket(long value) {
    return (int) ((value - min) >>> bucketShift);
  }
}
