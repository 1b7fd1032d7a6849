package dev.cohash.estimation.bounds;

import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.function.Function;

/**
 * Estimated groups that stay on the nodes, because they are too many to be bounded one by one.
 *
 * @param estimates outputs the point estimates of all groups, and {@code mergedColumns}
 * @param mergedColumns the keys, which are the first {@code keyCount}, the totals and the moments
 * @param sample the merged columns of a random {@code sampledShare} of the groups
 * @param subsets returns the relation of some groups, given their merged columns
 */
public record HeldGroups(
    PlanNode estimates,
    List<Variable> mergedColumns,
    int keyCount,
    Batch sample,
    double sampledShare,
    Function<Batch, Source> subsets) {}
