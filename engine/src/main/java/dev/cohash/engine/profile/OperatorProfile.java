package dev.cohash.engine.profile;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What an operator has used, as a sum over all its executions and without its inputs.
 *
 * @param rowCount the rows that it has returned
 * @param allocatedBytes the heap memory that it has allocated, which includes garbage
 */
public record OperatorProfile(
    String description,
    long rowCount,
    long cpuNanos,
    long allocatedBytes,
    List<OperatorProfile> inputs) {

  /** Adds the trees of the same plan, and returns one tree for each different plan. */
  public static List<OperatorProfile> mergeTrees(Iterable<OperatorProfile> trees) {
    Map<List<Object>, OperatorProfile> treesByPlan = new LinkedHashMap<>();
    trees.forEach(tree -> treesByPlan.merge(tree.describePlan(), tree, OperatorProfile::addTree));
    return List.copyOf(treesByPlan.values());
  }

  /** Returns the CPU time of {@code trees}, with all their inputs. */
  public static long sumCpuNanos(List<OperatorProfile> trees) {
    return trees.stream().mapToLong(tree -> tree.cpuNanos + sumCpuNanos(tree.inputs)).sum();
  }

  private List<Object> describePlan() {
    List<Object> plan = new ArrayList<>(List.of(description));
    plan.addAll(Lists.transform(inputs, OperatorProfile::describePlan));
    return plan;
  }

  private OperatorProfile addTree(OperatorProfile other) {
    checkArgument(inputs.size() == other.inputs.size(), "%s has other inputs", description);
    return new OperatorProfile(
        description,
        rowCount + other.rowCount,
        cpuNanos + other.cpuNanos,
        allocatedBytes + other.allocatedBytes,
        Streams.zip(inputs.stream(), other.inputs.stream(), OperatorProfile::addTree).toList());
  }
}
