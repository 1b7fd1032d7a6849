package dev.cohash.planner.shuffle;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The union of {@code parts}.
 *
 * @param outputs the columns that later operators read; each part outputs at least these
 * @param rowCount an estimate
 */
record Relation(List<Part> parts, List<Variable> outputs, double rowCount) {
  private static final int VARIABLE_WIDTH_BYTES = 32;

  static Relation createSingle(Part.Site site, PlanNode plan, double rowCount) {
    return new Relation(List.of(new Part(site, plan)), plan.getOutputs(), rowCount);
  }

  boolean isOnCoordinator() {
    return parts.stream().allMatch(part -> part.site() instanceof Part.Coordinator);
  }

  boolean isInPartitions() {
    return parts.size() == 1 && parts.getFirst().site() instanceof Part.Partitions;
  }

  /** Returns the only site, if all rows that agree on {@code keys} are in one of its ranges. */
  Optional<Part.Ranges> findRanges(Collection<Variable> keys) {
    return parts.size() == 1
            && parts.getFirst().site() instanceof Part.Ranges ranges
            && !ranges.hashKeys().isEmpty()
            && keys.containsAll(ranges.hashKeys())
        ? Optional.of(ranges)
        : Optional.empty();
  }

  PlanNode getOnlyPlan() {
    return requireNonNull(Iterables.getOnlyElement(projectParts())).plan();
  }

  /** Returns the parts, with exactly {@link #outputs}. */
  List<Part> projectParts() {
    return parts.stream()
        .map(part -> part.mapPlan(plan -> Plans.selectOutputs(plan, outputs)))
        .toList();
  }

  /** Applies {@code operator}, which redefines no variable, to each part. */
  Relation mapPlans(UnaryOperator<PlanNode> operator) {
    List<Part> mapped = projectParts().stream().map(part -> part.mapPlan(operator)).toList();
    return new Relation(mapped, mapped.getFirst().plan().getOutputs(), rowCount);
  }

  Relation retainOutputs(Collection<Variable> required) {
    return new Relation(
        parts, outputs.stream().filter(required::contains).distinct().toList(), rowCount);
  }

  Relation withRowCount(double newRowCount) {
    return new Relation(parts, outputs, newRowCount);
  }

  /** Returns the union with {@code other}, which has at least the same outputs. */
  Relation appendParts(Relation other) {
    return new Relation(
        Stream.concat(parts.stream(), other.parts.stream()).toList(),
        outputs,
        rowCount + other.rowCount);
  }

  static int estimateRowBytes(List<Variable> outputs) {
    return outputs.stream()
        .mapToInt(output -> output.type().hasLongEncoding() ? Long.BYTES : VARIABLE_WIDTH_BYTES)
        .sum();
  }
}
