package dev.cohash.sql.binder;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import java.util.List;

/**
 * A query before its final projection, so that its consumer can still give untyped literals a type.
 *
 * @param fields expressions over the outputs of {@code plan}
 * @param order the order of the rows of {@code plan}
 */
record BoundQuery(PlanNode plan, List<Field> fields, List<SortKey> order) {
  BoundQuery(PlanNode plan, List<Field> fields) {
    this(plan, fields, List.of());
  }
}
