package dev.cohash.load.step;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.request.WriteSource;
import java.util.List;

/**
 * A statement whose rows the nodes compute.
 *
 * @param coordinatorRows the further rows, which belong to no partition
 * @param keyIndexes outputs on which no two rows agree; empty if none are known
 * @param limitedColumns those to which {@link dev.cohash.load.batch.ValueLengthCheck} applies
 * @param defersReferences whether a later statement of the transaction may satisfy a foreign key
 * @param readsPinnedVersion whether it reads an earlier version, whose keys say nothing of the
 *     latest
 */
public record NodeWrite(
    Table table,
    List<RowChange> changes,
    WriteSource source,
    Batch coordinatorRows,
    List<Integer> keyIndexes,
    List<Integer> limitedColumns,
    boolean defersReferences,
    boolean readsPinnedVersion) {
  /** Returns whether the plan proves that no two new rows have the same primary key. */
  boolean hasDistinctKeys() {
    List<RowChange> additions =
        changes.stream().filter(change -> change.kind() != RowChange.Kind.DELETE).toList();
    return table.primaryKey().isEmpty()
        || additions.isEmpty()
        || (additions.size() == 1
            && !keyIndexes.isEmpty()
            && Lists.transform(table.primaryKey(), additions.getFirst().outputIndexes()::get)
                .containsAll(keyIndexes));
  }
}
