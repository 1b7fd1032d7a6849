package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.ColumnSource;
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
  private final PackedKeyIndex index;
  private final ChunkEncoder insertEncoder;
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
    index = new PackedKeyIndex(assignsIds, limits);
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
    for (KeyDictionary dictionary : dictionaries) {
      dictionary.releaseCodes();
    }
  }

  /** Writes the group of each row of a chunk to {@code groups}, adding the absent keys. */
  public void insertKeys(ColumnSource keys, int rowCount, int[] groups) {
    LongVector[] codes = insertEncoder.encodeKeys(keys, rowCount);
    KeyLayout extended = layout.extendRanges(codes, rowCount, this::computeStoredBounds);
    if (!extended.equals(layout)) {
      changeLayout(extended);
    }
    if (layout.isSingleRange() && index.prefersSlots()) {
      layout.packNarrowKeys(codes[0], rowCount, 0, insertEncoder.buffers.slots());
      index.insertSlots(insertEncoder.buffers.slots(), rowCount, groups);
    } else {
      index.insertKeys(insertEncoder.packKeys(rowCount), rowCount, groups, insertEncoder.buffers);
    }
  }

  /** Returns the keys by group, valid until the table changes. */
  public Batch getKeys() {
    List<Vector> columns = new ArrayList<>(dictionaries.length);
    for (int keyIndex = 0; keyIndex < dictionaries.length; keyIndex++) {
      columns.add(dictionaries[keyIndex].decodeKeys(unpackKey(keyIndex), getGroupCount()));
    }
    return new Batch(keyTypes, columns, getGroupCount());
  }

  /** Returns a reader for one thread. Several may run at once while no keys are inserted. */
  public KeyFinder createFinder() {
    ChunkEncoder encoder = new ChunkEncoder(false);
    return (keys, rowCount, groups) -> {
      LongVector[] codes = encoder.encodeKeys(keys, rowCount);
      if (layout.isSingleRange() && index.usesSlots()) {
        layout.packNarrowKeys(codes[0], rowCount, index.getEmptySlot(), groups);
        index.findSlots(groups, rowCount, groups);
      } else {
        index.findKeys(encoder.packKeys(rowCount), rowCount, groups, encoder.buffers);
        layout.rejectOutliers(codes, rowCount, groups);
      }
    };
  }

  /** Looks keys up without adding them. */
  public interface KeyFinder {
    /** Writes the group of each row of a chunk to {@code groups}, or -1 if its key is absent. */
    void findKeys(ColumnSource keys, int rowCount, int[] groups);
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

    ChunkEncoder(boolean insertsAbsent) {
      Arrays.setAll(encoders, keyIndex -> dictionaries[keyIndex].new Encoder(insertsAbsent));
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
