package dev.cohash.common.analysis;

import dev.cohash.common.plan.Variable;
import java.util.List;

/** Whether the rows that agree on a set of variables are all in one partition. */
public sealed interface Locality {
  /** Every group is in one partition, that of a row of the table {@code tableId}. */
  record Confined(int tableId) implements Locality {}

  /** Like {@link Confined}, except for groups in which one of {@code nullableVariables} is NULL. */
  record ConfinedUnlessNull(int tableId, List<Variable> nullableVariables) implements Locality {}

  /** Any group may have rows in several partitions. */
  record Spanning() implements Locality {}
}
