package dev.cohash.common.analysis;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Variables that determine the partition and bucket of a row, provided that none of them is NULL.
 *
 * @param hashTypes if the partition is the hash of these columns, the {@link
 *     PartitionHash#getHashType hash type} of each; otherwise empty
 * @param columns for each key column, the variables that hold its value; any one of them suffices
 */
public record PartitionKey(
    int tableId, Kind kind, List<DataType> hashTypes, List<Set<Variable>> columns) {
  /** The columns of the table that the key holds. */
  public enum Kind {
    /** The primary key of a row that exists. */
    PRIMARY_KEY,
    /** Values of the DISTRIBUTED BY columns of a root table, which any number of its rows have. */
    HASH_KEY,
    /**
     * The primary key of a root table that has split keys. Only its regular values determine a
     * partition; where a filter excludes the others, a {@link #PRIMARY_KEY} is derived as well.
     */
    SPLIT_KEY
  }

  /** Returns whether rows with equal values of both keys are in the same partition and bucket. */
  public boolean isColocatedWith(PartitionKey other) {
    if (kind == Kind.SPLIT_KEY || other.kind == Kind.SPLIT_KEY) {
      // The primary key of a table with split keys holds only regular values.
      return tableId == other.tableId
          && (kind == Kind.PRIMARY_KEY || other.kind == Kind.PRIMARY_KEY);
    }
    return isSameKey(other) || isHashedLike(other);
  }

  /** Returns whether {@link #combineWith} accepts {@code other}. */
  boolean canCombineWith(PartitionKey other) {
    return isSameKey(other) || isHashedLike(other);
  }

  /** Returns this key for rows that take their values from either key. */
  PartitionKey combineWith(PartitionKey other) {
    return isSameKey(other) ? this : replaceKind(Kind.HASH_KEY);
  }

  PartitionKey replaceKind(Kind newKind) {
    return new PartitionKey(tableId, newKind, hashTypes, columns);
  }

  PartitionKey replaceColumns(List<Set<Variable>> newColumns) {
    return new PartitionKey(tableId, kind, hashTypes, newColumns);
  }

  /**
   * Returns the key in terms of the variables that both hold it in, if that covers every column.
   */
  Optional<PartitionKey> intersectWith(PartitionKey other) {
    if (!canCombineWith(other)) {
      return Optional.empty();
    }
    List<Set<Variable>> shared =
        Streams.zip(columns.stream(), other.columns.stream(), Sets::intersection)
            .map(Set::copyOf)
            .toList();
    return shared.contains(Set.of())
        ? Optional.empty()
        : Optional.of(combineWith(other).replaceColumns(shared));
  }

  private boolean isSameKey(PartitionKey other) {
    return tableId == other.tableId && kind == other.kind;
  }

  private boolean isHashedLike(PartitionKey other) {
    return kind != Kind.SPLIT_KEY
        && other.kind != Kind.SPLIT_KEY
        && !hashTypes.isEmpty()
        && hashTypes.equals(other.hashTypes);
  }
}
