package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups of a {@link JoinTable} by the dictionary code of its only key. NULL matches
 * nothing.
 */
final class DictionaryIndex {
  /** Lets the gather kernel load a small table into registers. */
  private static final int MIN_ARRAY_LENGTH = 32;

  private static final int MIN_PROBES_PER_ENTRY = 4;

  private final JoinTable table;
  private final GroupTable.KeyFinder finder;
  private @Nullable TextDictionary dictionary;
  private long buildCount;
  private long probeCount;
  private boolean matchesAllEntries;

  /** By code, and then for NULL. Null until the dictionary has had enough probes. */
  private int @Nullable [] groups;

  DictionaryIndex(JoinTable table, GroupTable.KeyFinder finder) {
    this.table = table;
    this.finder = finder;
  }

  /** Like {@link RowLookup#selectMatches}, but returns false unless the dictionary is indexed. */
  boolean selectMatches(TextVector keys, int rowCount, RowSelection leftRows, int[] rightRows) {
    if (!keys.dictionary().equals(dictionary) || buildCount != table.getBuildCount()) {
      dictionary = keys.dictionary();
      buildCount = table.getBuildCount();
      probeCount = 0;
      groups = null;
    }
    probeCount += rowCount;
    int entryCount = keys.dictionary().getEntryCount();
    if (groups == null) {
      if (entryCount == 0 || entryCount > Math.min(CHUNK_SIZE, probeCount / MIN_PROBES_PER_ENTRY)) {
        return false;
      }
      groups = findGroups(keys.dictionary(), leftRows.getPositionBuffer(), rightRows);
    }
    int[] codes = keys.codes();
    if (keys.nulls() != null) {
      Kernels.getCurrent().replaceFlagged(codes, keys.nulls(), entryCount, rowCount, rightRows);
      codes = rightRows;
    }
    Chunks.gatherInts(groups, codes, rowCount, rightRows);
    if (matchesAllEntries && keys.nulls() == null) {
      leftRows.selectAll(rowCount);
    } else {
      leftRows.selectMatches(rightRows, rowCount);
    }
    return true;
  }

  private int[] findGroups(TextDictionary entries, int[] matchingCodes, int[] matches) {
    int entryCount = entries.getEntryCount();
    int[] codes = new int[entryCount];
    Chunks.fillSequence(0, entryCount, codes);
    TextVector keys = new TextVector(codes, null, entries);
    int matchCount = finder.selectKeys(_ -> keys, entryCount, matchingCodes, matches);
    int[] result = new int[Math.max(entryCount + 1, MIN_ARRAY_LENGTH)];
    Chunks.scatterMatches(matchingCodes, matches, matchCount, entryCount, result);
    result[entryCount] = NO_ROW;
    matchesAllEntries = matchCount == entryCount;
    return result;
  }
}
