package dev.cohash.common.plan;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.cohash.common.expression.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Variables that determine the partition of a row, provided that none of them is NULL. Rows whose
 * keys have the same table, kind and values are in the same partition.
 *
 * @param columns for each key column, the variables that hold its value; any one of them suffices
 */
public record PartitionKey(int tableId, Kind kind, List<Set<Variable>> columns) {
  /** The columns of the table that the key holds. */
  public enum Kind {
    /** The primary key of a row that exists. */
    PRIMARY_KEY,
    /** The DISTRIBUTED BY columns of a root table, where they are not its primary key. */
    HASH_KEY,
    /**
     * The primary key of a root table that has split keys. Only its regular values determine a
     * partition; where a filter excludes the others, a {@link #PRIMARY_KEY} is derived as well.
     */
    SPLIT_KEY
  }

  /**
   * Returns the key in terms of the variables that both hold it in, if that covers every column.
   */
  Optional<PartitionKey> intersectWith(PartitionKey other) {
    if (tableId != other.tableId || kind != other.kind) {
      return Optional.empty();
    }
    List<Set<Variable>> shared =
        Streams.zip(columns.stream(), other.columns.stream(), Sets::intersection)
            .map(Set::copyOf)
            .toList();
    return shared.contains(Set.of())
        ? Optional.empty()
        : Optional.of(new PartitionKey(tableId, kind, shared));
  }
}
