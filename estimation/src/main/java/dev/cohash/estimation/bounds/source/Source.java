package dev.cohash.estimation.bounds.source;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import java.util.BitSet;
import java.util.Optional;

/** The relation of a plan node that has already run. */
@FunctionalInterface
public interface Source {
  BoundedPlan boundRows(BoundingContext context);

  /** Returns empty unless the rows are certain, and lack only those of some sampling units. */
  default Optional<BitSet> findCompletePartitions() {
    return Optional.empty();
  }

  /** Returns empty unless such rows were broadcast as the right input of {@code join}. */
  default Optional<UnseenMatches> describeMatches(PlanNode.Join join) {
    return Optional.empty();
  }

  /**
   * Returns the {@link BoundedPlan#getSampleWeight} of a broadcast, which {@link #boundRows} omits.
   */
  default Expression getSampleWeight() {
    return DoubleExpressions.ONE;
  }

  /** Returns empty unless {@link #boundRows} would have to gather and bound too many groups. */
  default Optional<HeldGroups> findHeldGroups() {
    return Optional.empty();
  }

  /** Returns empty unless the rows are estimated groups whose errors can be imitated. */
  default Optional<GroupErrors> describeErrors(BoundingContext context) {
    return Optional.empty();
  }
}
