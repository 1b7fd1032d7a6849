package dev.cohash.estimation.round;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.HashRange;
import dev.cohash.estimation.bounds.relation.AggregateCopies;
import dev.cohash.estimation.manifest.RowSource;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the keys by whose hash the large result of an Aggregate is divided among its owners. */
public final class RangeKeys {
  /** Fewer values would give some owners many times their share of the groups. */
  private static final double MIN_VALUE_COUNT = 256;

  private RangeKeys() {}

  /**
   * Returns indexes into the keys of {@code partial}, which start with those of {@code aggregate}.
   * All keys spread the groups most evenly, but a later window or percentile runs on the owners
   * only if its own keys decide the range.
   */
  static List<Integer> chooseIndexes(
      PlanNode.Aggregate aggregate, PlanNode.Aggregate partial, RowSource source, PlanNode query) {
    List<Integer> indexes =
        IntStream.range(0, partial.keys().size())
            .filter(index -> HashRange.canHash(partial.keys().get(index).type()))
            .boxed()
            .toList();
    return new AggregateCopies(aggregate, query)
        .listCopies().stream()
            .flatMap(copy -> listSharedIndexes(copy, indexes, query))
            .filter(
                shared ->
                    shared.stream()
                        .map(aggregate.keys()::get)
                        .anyMatch(key -> hasManyValues(key, source)))
            .findFirst()
            .orElse(indexes);
  }

  /**
   * Returns, for each operator above {@code aggregate}, those of {@code indexes} that it cannot
   * divide.
   */
  private static Stream<List<Integer>> listSharedIndexes(
      PlanNode.Aggregate aggregate, List<Integer> indexes, PlanNode query) {
    return Streams.stream(Traverser.forTree(PlanNode::getInputs).depthFirstPostOrder(query))
        .filter(
            node ->
                !findIndivisibleKeys(node).isEmpty()
                    && Plans.containsMatch(node.getInputs().getFirst(), aggregate::equals))
        .map(
            node ->
                indexes.stream()
                    .filter(
                        index ->
                            index < aggregate.keys().size()
                                && findIndivisibleKeys(node).contains(aggregate.keys().get(index)))
                    .toList());
  }

  private static boolean hasManyValues(Variable key, RowSource source) {
    return key.type().kind().isInteger() && source.getDomainSize(key) >= MIN_VALUE_COUNT;
  }

  /** Returns the keys of an operator that needs all rows of a group in one process. */
  private static List<Variable> findIndivisibleKeys(PlanNode node) {
    return switch (node) {
      case PlanNode.Window window -> window.partitionBy();
      case PlanNode.Aggregate aggregate when !Plans.isMergeable(aggregate) -> aggregate.keys();
      default -> List.of();
    };
  }
}
