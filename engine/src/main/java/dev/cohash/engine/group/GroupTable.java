package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.kernel.Kernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct composite keys from 0, in order of first appearance. NULL equals NULL. Keys are
 * encoded as longs ({@link KeyDictionary}), packed by their observed ranges ({@link KeyLayout}) and
 * indexed directly or by hash ({@link PackedKeyIndex}), so no statistics are needed in advance.
 */
public final class GroupTable {
  private final List<DataType> keyTypes;
  private final ExecutionLimits limits;
  private final KeyDictionary[] dictionaries;
  private final FirstKeys firstKeys;
  private final PackedKeyIndex index;
  private final ChunkEncoder insertEncoder;
  private final GroupRuns insertedGroups = new GroupRuns();
  private final long[][] unpackedCodes;
  private final boolean[][] unpackedNulls;
  private KeyLayout layout;

  public static GroupTable createTable(List<DataType> keyTypes, ExecutionLimits limits) {
    return new GroupTable(keyTypes, true, limits);
  }

  /**
   * Returns a smaller table that reports no groups: only, by a lookup's sign, whether a key is
   * present.
   */
  public static GroupTable createSet(List<DataType> keyTypes, ExecutionLimits limits) {
    return new GroupTable(keyTypes, false, limits);
  }

  private GroupTable(List<DataType> keyTypes, boolean assignsIds, ExecutionLimits limits) {
    this.keyTypes = keyTypes;
    this.limits = limits;
    dictionaries =
        keyTypes.stream()
            .map(type -> new KeyDictionary(type, limits))
            .toArray(KeyDictionary[]::new);
    firstKeys = new FirstKeys(keyTypes, limits);
    index = new PackedKeyIndex(assignsIds || firstKeys.hasColumns(), limits);
    layout = KeyLayout.createEmpty(keyTypes.size());
    insertEncoder = new ChunkEncoder(true);
    unpackedCodes = new long[keyTypes.size()][0];
    unpackedNulls = new boolean[keyTypes.size()][0];
  }

  public int getGroupCount() {
    return index.getKeyCount();
  }

  public boolean mayHaveNulls(int keyIndex) {
    return layout.isNullable(keyIndex);
  }

  /** Removes all groups, in time proportional to their count. */
  public void clearGroups() {
    index.clearKeys();
    if (!index.usesSlots()) {
      // The next keys may be dense, and a layout never shrinks by itself.
      changeLayout(KeyLayout.createEmpty(keyTypes.size()));
    }
    firstKeys.clearGroups();
    for (KeyDictionary dictionary : dictionaries) {
      dictionary.releaseCodes();
    }
  }

  /**
   * Adds the absent keys of a chunk, and returns the groups of its rows, valid until the next call.
   */
  @CanIgnoreReturnValue
  public GroupRuns insertKeys(ColumnSource keys, int chunkRowCount) {
    // Without key columns every group stays 0, and one row suffices to create that group.
    int rowCount = keyTypes.isEmpty() ? 1 : chunkRowCount;
    int[] slots = insertEncoder.buffers.slots();
    SlotPacker.Outcome outcome =
        index.usesSlots()
            ? insertEncoder.packSlots(keys, rowCount)
            : SlotPacker.Outcome.UNSUPPORTED;
    if (outcome == SlotPacker.Outcome.ALL_INSIDE
        || (outcome == SlotPacker.Outcome.MAY_HAVE_OUTLIERS
            && !SlotPacker.containsOutlier(slots, rowCount, index.getEmptySlot()))) {
      index.insertSlots(slots, rowCount, insertedGroups);
      firstKeys.appendNewGroups(keys, rowCount, insertedGroups, getGroupCount());
      return insertedGroups;
    }
    LongVector[] codes = insertEncoder.encodeKeys(keys, rowCount);
    KeyLayout extended = layout.extendRanges(codes, rowCount, this::computeStoredBounds);
    if (!extended.equals(layout)) {
      changeLayout(extended);
    }
    index.insertKeys(
        insertEncoder.packKeys(rowCount), rowCount, insertedGroups, insertEncoder.buffers);
    firstKeys.appendNewGroups(keys, rowCount, insertedGroups, getGroupCount());
    return insertedGroups;
  }

  /** Speeds up lookups that mostly miss. No key may be inserted until the table is cleared. */
  public void prepareLookups() {
    index.buildFilter();
  }

  /** Returns the keys by group, valid until the table changes. */
  public Batch getKeys() {
    List<Vector> columns = new ArrayList<>(dictionaries.length);
    for (int keyIndex = 0; keyIndex < dictionaries.length; keyIndex++) {
      Vector firstValues = firstKeys.findValues(keyIndex);
      columns.add(
          firstValues != null
              ? firstValues
              : dictionaries[keyIndex].decodeKeys(unpackKey(keyIndex), getGroupCount()));
    }
    return new Batch(keyTypes, columns, getGroupCount());
  }

  /** Returns a reader for one thread. Several may run at once while no keys are inserted. */
  public KeyFinder createFinder() {
    return new KeyFinder();
  }

  /** Looks keys up without adding them. */
  public final class KeyFinder {
    private final ChunkEncoder encoder = new ChunkEncoder(false);
    private boolean expectsMisses = true;

    private KeyFinder() {}

    /** Selects the rows whose key is present, writes their groups, and returns their count. */
    public int selectKeys(ColumnSource keys, int rowCount, int[] selection, int[] groups) {
      if (index.selectsSlots()
          && encoder.packSlots(keys, rowCount) != SlotPacker.Outcome.UNSUPPORTED) {
        int count = index.selectSlots(encoder.buffers, rowCount, expectsMisses, selection, groups);
        expectsMisses = 2 * count < rowCount;
        return count;
      }
      LongVector[] codes = encoder.encodeKeys(keys, rowCount);
      index.findKeys(encoder.packKeys(rowCount), rowCount, groups, encoder.buffers);
      layout.rejectOutliers(codes, rowCount, groups);
      return Kernels.getCurrent().compactMatches(groups, rowCount, selection);
    }
  }

  private LongVector unpackKey(int keyIndex) {
    int groupCount = getGroupCount();
    unpackedCodes[keyIndex] = limits.growArray(unpackedCodes[keyIndex], groupCount);
    if (layout.isNullable(keyIndex)) {
      unpackedNulls[keyIndex] = limits.growArray(unpackedNulls[keyIndex], groupCount);
    }
    return layout.unpackKey(
        keyIndex,
        index.getKeyWords(),
        groupCount,
        unpackedCodes[keyIndex],
        unpackedNulls[keyIndex]);
  }

  private LongVector computeStoredBounds(int keyIndex) {
    return LongValues.tightenBounds(unpackKey(keyIndex), getGroupCount());
  }

  private void changeLayout(KeyLayout extended) {
    LongVector[] storedCodes = new LongVector[dictionaries.length];
    Arrays.setAll(storedCodes, this::unpackKey);
    layout = extended;
    index.changeLayout(
        extended.getWordCount(),
        extended.getBitCount(),
        () -> extended.packKeys(storedCodes, getGroupCount(), index.getKeyWords()));
  }

  /** The buffers with which one thread turns the keys of a chunk into packed words. */
  private final class ChunkEncoder {
    private final KeyDictionary.Encoder[] encoders = new KeyDictionary.Encoder[dictionaries.length];
    private final LongVector[] codes = new LongVector[dictionaries.length];
    private long[][] words = {};
    private final KeyBuffers buffers = new KeyBuffers();
    private final SlotPacker slotPacker = new SlotPacker(encoders);

    ChunkEncoder(boolean insertsAbsent) {
      Arrays.setAll(encoders, keyIndex -> dictionaries[keyIndex].new Encoder(insertsAbsent));
    }

    SlotPacker.Outcome packSlots(ColumnSource keys, int rowCount) {
      return slotPacker.packSlots(layout, keys, rowCount, buffers.slots());
    }

    LongVector[] encodeKeys(ColumnSource keys, int rowCount) {
      for (int keyIndex = 0; keyIndex < codes.length; keyIndex++) {
        codes[keyIndex] = encoders[keyIndex].encodeKeys(keys.getColumn(keyIndex), rowCount);
      }
      return codes;
    }

    long[][] packKeys(int rowCount) {
      if (words.length < layout.getWordCount()) {
        words = new long[layout.getWordCount()][CHUNK_SIZE];
      }
      layout.packKeys(codes, rowCount, words);
      return words;
    }
  }
}
