package dev.cohash.storage.statistics;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.storage.key.KeySet;
import dev.cohash.storage.table.ColumnSources;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the families that the rows of one table start because their parent key is NULL or split.
 * Such a row is hashed on its primary key, or else on all its values, so that equal rows are one
 * family.
 */
final class EqualRowFamilies {
  private final KeySet hashes = new KeySet(List.of(DataType.BIGINT));
  private final int firstFamily;

  EqualRowFamilies(int firstFamily) {
    this.firstFamily = firstFamily;
  }

  /** Returns the family of each row, given the hash of all its values. */
  int[] assignFamilies(long[] rowHashes) {
    int[] families = new int[rowHashes.length];
    hashes.addKeys(
        List.of(ColumnSources.wrapVector(new LongVector(rowHashes, null))),
        0,
        families.length,
        families,
        0);
    Arrays.setAll(families, index -> firstFamily + families[index]);
    return families;
  }

  /** Returns the number after that of the last family. */
  int getFamilyCount() {
    return firstFamily + hashes.getKeyCount();
  }
}
