package dev.cohash.estimation.bounds;

import java.util.Optional;

/** The relation of a plan node that has already run. */
@FunctionalInterface
public interface Source {
  BoundedPlan boundRows(BoundingContext context);

  /** Returns empty unless the rows are estimated groups whose errors can be imitated. */
  default Optional<GroupErrors> describeErrors(BoundingContext context) {
    return Optional.empty();
  }
}
