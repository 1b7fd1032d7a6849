package dev.cohash.estimation.types;

import dev.cohash.common.plan.Variable;
import java.util.Set;

/**
 * What the sample shows about the groups of an Aggregate on the nodes.
 *
 * @param rows whether all, most or only some of the groups were seen
 * @param isSparse see {@link ValueType.Trait#SPARSE}
 * @param totals the outputs that are scaled, which include the distinct counts of a family's keys
 * @param sparseTotals those of {@code totals} that have that trait, even if the groups do not
 * @param zeroTotals those of {@code totals} that are 0 in a seen group, without proof
 * @param roundedTotals those of {@code totals} whose sum is biased by rounding each to its type
 * @param distinctCounts the outputs that are extrapolated, and validated in each group
 */
public record GroupSupport(
    RowType rows,
    boolean isSparse,
    Set<Variable> totals,
    Set<Variable> sparseTotals,
    Set<Variable> zeroTotals,
    Set<Variable> roundedTotals,
    Set<Variable> distinctCounts) {
  /** For groups whose sampling units were not counted. */
  public static final GroupSupport UNKNOWN =
      new GroupSupport(RowType.SEEN_GROUPS, true, Set.of(), Set.of(), Set.of(), Set.of(), Set.of());

  /** For the groups of a round that counted every unit. */
  public static final GroupSupport ALL_SEEN =
      new GroupSupport(RowType.COMPLETE, false, Set.of(), Set.of(), Set.of(), Set.of(), Set.of());
}
