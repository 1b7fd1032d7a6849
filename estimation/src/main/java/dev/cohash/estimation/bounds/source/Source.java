package dev.cohash.estimation.bounds.source;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The relation of a plan node that has already run. */
@FunctionalInterface
public interface Source {
  BoundedPlan boundRows(BoundingContext context);

  /** Returns the type of {@link #boundRows}. By default, whatever is uncertain is only bounded. */
  default RelationType deriveType(BoundingContext context) {
    BoundedPlan rows = boundRows(context);
    return rows.isCertain()
        ? RelationType.createExact(RowType.COMPLETE)
        : RelationType.createBounded(rows.values().keySet());
  }

  static Source createTyped(Source rows, Function<BoundingContext, RelationType> types) {
    return new Source() {
      @Override
      public BoundedPlan boundRows(BoundingContext context) {
        return rows.boundRows(context);
      }

      @Override
      public RelationType deriveType(BoundingContext context) {
        return types.apply(context);
      }
    };
  }

  /** Returns a source that has only rows and a type, both derived from those of this one. */
  default Source mapRows(
      BiFunction<BoundedPlan, BoundingContext, BoundedPlan> rowMapper,
      UnaryOperator<RelationType> typeMapper) {
    return createTyped(
        context -> rowMapper.apply(boundRows(context), context),
        context -> typeMapper.apply(deriveType(context)));
  }

  /** See {@link GroupSampleSource}. */
  default Source addUnsampledRows(List<Variable> keys, int divisor) {
    return divisor == 1 ? this : new GroupSampleSource(this, keys, divisor);
  }

  /**
   * Returns the counted buckets of each partition, if the rows are certain and lack only those of
   * some sampling units.
   */
  default Optional<List<Integer>> findBucketCounts() {
    return Optional.empty();
  }

  /** Returns empty unless such rows were broadcast as the right input of {@code join}. */
  default Optional<UnseenMatches> describeMatches(PlanNode.Join join) {
    return Optional.empty();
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
