package dev.cohash.engine.group;

import static com.google.common.base.Preconditions.checkState;
import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.kernel.Kernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct composite keys from 0, in order of first appearance. NULL equals NULL. Keys are
 * encoded as longs ({@link KeyDictionary}), packed by their observed ranges ({@link KeyLayout}) and
 * indexed directly or by hash ({@link PackedKeyIndex}), so no statistics are needed in advance. The
 * sparse columns of a wide key are first made dense ({@link KeyPages}).
 */
public final class GroupTable {
  /** The direct index of a key this wide fits the L2 cache, so paging would gain nothing. */
  private static final int MAX_UNPAGED_BIT_COUNT = 18;

  /** Only the used parts of a bitmap are cached, so paging saves no more than its allocation. */
  private static final int MAX_UNPAGED_SET_BIT_COUNT = 27;

  private final List<DataType> keyTypes;
  private final ExecutionLimits limits;
  private final KeyDictionary[] dictionaries;
  private final FirstKeys firstKeys;
  private final PackedKeyIndex index;
  private final ChunkEncoder insertEncoder;
  private final GroupRuns insertedGroups = new GroupRuns();
  private final long[][] unpackedCodes;
  private final boolean[][] unpackedNulls;
  private final boolean allowsLookups;
  private final int maxUnpagedBitCount;
  private final @Nullable KeyPages[] pages;

  /** By key column: its width when it last proved too dense for paging. */
  private final int[] denseBitCounts;

  private KeyLayout layout;

  /** How many times in a row the table was hashed when it was cleared. */
  private long hashedClearCount;

  public static GroupTable createTable(List<DataType> keyTypes, ExecutionLimits limits) {
    return new GroupTable(keyTypes, true, false, limits);
  }

  /** Returns a smaller table that collects keys, but reports no groups. */
  public static GroupTable createSet(List<DataType> keyTypes, ExecutionLimits limits) {
    return new GroupTable(keyTypes, false, false, limits);
  }

  /** Returns a table for {@link #createFinder}. Unless it {@code assignsIds}, it is a set. */
  public static GroupTable createLookupTable(
      List<DataType> keyTypes, boolean assignsIds, ExecutionLimits limits) {
    return new GroupTable(keyTypes, assignsIds, true, limits);
  }

  private GroupTable(
      List<DataType> keyTypes, boolean assignsIds, boolean allowsLookups, ExecutionLimits limits) {
    this.keyTypes = keyTypes;
    this.allowsLookups = allowsLookups;
    maxUnpagedBitCount = assignsIds ? MAX_UNPAGED_BIT_COUNT : MAX_UNPAGED_SET_BIT_COUNT;
    this.limits = limits;
    dictionaries =
        keyTypes.stream()
            .map(type -> new KeyDictionary(type, limits))
            .toArray(KeyDictionary[]::new);
    firstKeys = new FirstKeys(keyTypes, limits);
    index = new PackedKeyIndex(assignsIds || firstKeys.hasColumns(), allowsLookups, limits);
    layout = KeyLayout.createEmpty(keyTypes.size());
    pages = new KeyPages[keyTypes.size()];
    denseBitCounts = new int[keyTypes.size()];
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

  int getKeyBitCount(int keyIndex) {
    return layout.getRange(keyIndex).getBitCount();
  }

  /** Removes all groups, in time proportional to their count. */
  public void clearGroups() {
    index.clearKeys();
    hashedClearCount = index.usesSlots() ? 0 : hashedClearCount + 1;
    // The next keys may be dense, and a layout never shrinks by itself. Growing it again is
    // costly, so a table that stays hashed backs off exponentially.
    if (Long.bitCount(hashedClearCount) == 1) {
      changeLayout(KeyLayout.createEmpty(keyTypes.size()), unpackKeys());
    }
    firstKeys.clearGroups();
    for (KeyDictionary dictionary : dictionaries) {
      dictionary.releaseCodes();
    }
    for (KeyPages column : pages) {
      if (column != null) {
        column.clearPages();
      }
    }
  }

  /**
   * Adds the absent keys of a chunk, and returns the groups of its rows, valid until the next call.
   */
  @CanIgnoreReturnValue
  public GroupRuns insertKeys(ColumnSource keys, int chunkRowCount) {
    // Without key columns every group stays 0, and one row suffices to create that group.
    int rowCount = keyTypes.isEmpty() ? 1 : chunkRowCount;
    for (int keyIndex = 0; keyIndex < dictionaries.length && !allowsLookups; keyIndex++) {
      if (!dictionaries[keyIndex].bindChunk(keys, keyIndex, getGroupCount() > 0)) {
        reencodeStoredKeys(keyIndex);
      }
    }
    insertEncoder.bindKeys(keys, rowCount);
    int[] slots = insertEncoder.buffers.slots();
    SlotPacker.Outcome outcome =
        index.usesSlots() ? insertEncoder.packSlots() : SlotPacker.Outcome.UNSUPPORTED;
    if (outcome == SlotPacker.Outcome.ALL_INSIDE
        || (outcome == SlotPacker.Outcome.MAY_HAVE_OUTLIERS
            && !SlotPacker.containsOutlier(slots, rowCount, index.getEmptySlot()))) {
      index.insertSlots(slots, rowCount, insertedGroups);
      firstKeys.appendNewGroups(keys, rowCount, insertedGroups, getGroupCount());
      return insertedGroups;
    }
    extendLayout(rowCount);
    index.insertKeys(insertEncoder.packKeys(), rowCount, insertedGroups, insertEncoder.buffers);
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
              : dictionaries[keyIndex].decodeKeys(unpackSparseKey(keyIndex), getGroupCount()));
    }
    return new Batch(keyTypes, columns, getGroupCount());
  }

  /** Returns a reader for one thread. Several may run at once while no keys are inserted. */
  public KeyFinder createFinder() {
    checkState(allowsLookups, "the table was not created for lookups");
    return new KeyFinder();
  }

  /** Looks keys up without adding them. */
  public final class KeyFinder {
    private final ChunkEncoder encoder = new ChunkEncoder(false);
    private boolean expectsMisses = true;

    private KeyFinder() {}

    /** Selects the rows whose key is present, writes their groups, and returns their count. */
    public int selectKeys(ColumnSource keys, int rowCount, int[] selection, int[] groups) {
      encoder.bindKeys(keys, rowCount);
      if (index.selectsSlots() && encoder.packSlots() != SlotPacker.Outcome.UNSUPPORTED) {
        int count = index.selectSlots(encoder.buffers, rowCount, expectsMisses, selection, groups);
        expectsMisses = 2 * count < rowCount;
        return count;
      }
      LongVector[] codes = encoder.encodeKeys();
      index.findKeys(encoder.packKeys(), rowCount, groups, encoder.buffers);
      layout.rejectOutliers(codes, rowCount, groups);
      return Kernels.getCurrent().compactMatches(groups, rowCount, selection);
    }
  }

  /** Ends the use of {@link AdoptedCodes} for a column. */
  private void reencodeStoredKeys(int keyIndex) {
    LongVector[] storedCodes = unpackKeys();
    storedCodes[keyIndex] =
        dictionaries[keyIndex].encodeAdoptedKeys(unpackSparseKey(keyIndex), getGroupCount());
    KeyPages previous = pages[keyIndex];
    pages[keyIndex] = null;
    if (previous != null) {
      previous.releaseMemory();
    }
    replaceStoredKeys(storedCodes);
  }

  /** Makes the layout hold the keys of {@link #insertEncoder}. */
  private void extendLayout(int rowCount) {
    KeyLayout extended =
        layout.extendRanges(insertEncoder.encodeKeys(), rowCount, this::computeStoredBounds);
    if (extended.equals(layout)) {
      return;
    }
    boolean mayPage =
        !allowsLookups && pages.length > 1 && extended.getBitCount() > maxUnpagedBitCount;
    for (int keyIndex = 0; keyIndex < pages.length; keyIndex++) {
      KeyPages current = pages[keyIndex];
      int bitCount =
          current == null ? extended.getRange(keyIndex).getBitCount() : current.getSparseBitCount();
      boolean needsChoice =
          current == null
              ? mayPage && bitCount > denseBitCounts[keyIndex] + KeyPages.MIN_SAVED_BIT_COUNT
              : !current.isWorthwhile();
      if (needsChoice && choosePages(keyIndex, bitCount, rowCount)) {
        extendLayout(rowCount);
        return;
      }
    }
    changeLayout(extended, unpackKeys());
  }

  /** Pages a column if that makes it denser, and returns whether its codes have changed. */
  private boolean choosePages(int keyIndex, int sparseBitCount, int rowCount) {
    int groupCount = getGroupCount();
    LongVector addedCodes = (LongVector) insertEncoder.sparseCodes.getColumn(keyIndex);
    LongVector[] storedCodes = unpackKeys();
    storedCodes[keyIndex] = unpackSparseKey(keyIndex);
    long[] denseCodes = new long[Math.max(rowCount, groupCount)];
    KeyPages chosen = null;
    for (int offsetBitCount : KeyPages.OFFSET_BIT_COUNTS) {
      KeyPages candidate = new KeyPages(offsetBitCount, sparseBitCount, limits.createScope());
      if (candidate.mapRows(addedCodes, rowCount, denseCodes)
          && candidate.mapRows(storedCodes[keyIndex], groupCount, denseCodes)) {
        chosen = candidate;
        storedCodes[keyIndex] = new LongVector(denseCodes, null);
        break;
      }
      candidate.releaseMemory();
    }
    KeyPages previous = pages[keyIndex];
    pages[keyIndex] = chosen;
    denseBitCounts[keyIndex] = sparseBitCount;
    if (previous != null) {
      previous.releaseMemory();
    } else if (chosen == null) {
      return false;
    }
    insertEncoder.discardCodes();
    replaceStoredKeys(storedCodes);
    return true;
  }

  /** Gives the groups new codes, in the narrowest layout. */
  private void replaceStoredKeys(LongVector[] storedCodes) {
    int groupCount = getGroupCount();
    Arrays.setAll(storedCodes, column -> LongValues.tightenBounds(storedCodes[column], groupCount));
    changeLayout(
        KeyLayout.createEmpty(pages.length)
            .extendRanges(storedCodes, groupCount, column -> storedCodes[column]),
        storedCodes);
  }

  /** Returns the stored codes of a column as its {@link KeyDictionary} gave them. */
  private LongVector unpackSparseKey(int keyIndex) {
    LongVector codes = unpackKey(keyIndex);
    KeyPages column = pages[keyIndex];
    return column == null ? codes : column.restoreCodes(codes.values(), getGroupCount());
  }

  private LongVector[] unpackKeys() {
    LongVector[] storedCodes = new LongVector[dictionaries.length];
    Arrays.setAll(storedCodes, this::unpackKey);
    return storedCodes;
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

  private void changeLayout(KeyLayout extended, LongVector[] storedCodes) {
    layout = extended;
    index.changeLayout(
        extended.getWordCount(),
        extended.getBitCount(),
        () -> extended.packKeys(storedCodes, getGroupCount(), index.getKeyWords()));
  }

  /**
   * The buffers with which one thread turns the keys of a chunk into packed words. Its columns are
   * the codes that the layout packs.
   */
  private final class ChunkEncoder implements ColumnSource {
    private final KeyDictionary.Encoder[] encoders = new KeyDictionary.Encoder[dictionaries.length];
    private final @Nullable LongVector[] codes = new LongVector[dictionaries.length];
    private final GatherBuffer[] widenedCodes = new GatherBuffer[dictionaries.length];
    private long[][] words = {};
    private final KeyBuffers buffers = new KeyBuffers();
    private final SlotPacker slotPacker = new SlotPacker(dictionaries.length);
    private ColumnSource keys = this;
    private int rowCount;

    /** The codes before paging. */
    private final ColumnSource sparseCodes =
        new ColumnSource() {
          @Override
          public Vector getColumn(int keyIndex) {
            return encoders[keyIndex].encodeKeys(keys, keyIndex, rowCount);
          }

          @Override
          public @Nullable Offsets findOffsets(int keyIndex) {
            return encoders[keyIndex].findOffsets(keys, keyIndex, rowCount);
          }
        };

    ChunkEncoder(boolean insertsAbsent) {
      Arrays.setAll(encoders, keyIndex -> dictionaries[keyIndex].new Encoder(insertsAbsent));
      Arrays.setAll(widenedCodes, _ -> new GatherBuffer());
    }

    void bindKeys(ColumnSource chunkKeys, int chunkRowCount) {
      keys = chunkKeys;
      rowCount = chunkRowCount;
      discardCodes();
    }

    void discardCodes() {
      Arrays.fill(codes, null);
    }

    @Override
    public LongVector getColumn(int keyIndex) {
      LongVector column = codes[keyIndex];
      if (column == null) {
        KeyPages paged = pages[keyIndex];
        column =
            (LongVector)
                (paged == null
                    ? sparseCodes.getColumn(keyIndex)
                    : widenedCodes[keyIndex].widenOffsets(
                        paged.mapChunk(sparseCodes, keyIndex, rowCount), rowCount));
        codes[keyIndex] = column;
      }
      return column;
    }

    @Override
    public @Nullable Offsets findOffsets(int keyIndex) {
      KeyPages paged = pages[keyIndex];
      return paged == null
          ? sparseCodes.findOffsets(keyIndex)
          : paged.mapChunk(sparseCodes, keyIndex, rowCount);
    }

    SlotPacker.Outcome packSlots() {
      return slotPacker.packSlots(layout, this, rowCount, buffers.slots());
    }

    LongVector[] encodeKeys() {
      LongVector[] columns = new LongVector[codes.length];
      Arrays.setAll(columns, this::getColumn);
      return columns;
    }

    long[][] packKeys() {
      if (words.length < layout.getWordCount()) {
        words = new long[layout.getWordCount()][CHUNK_SIZE];
      }
      layout.packKeys(encodeKeys(), rowCount, words);
      return words;
    }
  }
}
