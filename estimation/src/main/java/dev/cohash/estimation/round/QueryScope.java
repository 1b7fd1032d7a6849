package dev.cohash.estimation.round;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.expression.VariableAllocator;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.BucketLoops;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.PropertyDeriver;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.bounds.BoundingContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the fragments of one query have in common.
 *
 * @param query the whole plan
 * @param needsEstimates false if only an exact answer may be returned
 */
public record QueryScope(
    PlanNode query,
    VariableAllocator variables,
    Catalog catalog,
    Manifest manifest,
    boolean needsEstimates) {

  PropertyDeriver createPropertyDeriver() {
    return new PropertyDeriver(catalog, manifest);
  }

  /** See the constructor of {@link BoundingContext}. */
  BoundingContext createContext(@Nullable ExecutionContext execution, double errorRate) {
    return new BoundingContext(variables, createPropertyDeriver(), execution, errorRate);
  }

  /** Returns a fragment with the definitions of the tables that {@code plan} scans. */
  Fragment createFragment(PlanNode plan, @Nullable PlanNode mergePlan, List<Batch> inputs) {
    List<Table> tables =
        catalog.tables().stream()
            .filter(
                table ->
                    Plans.containsMatch(
                        plan,
                        node -> node instanceof PlanNode.Scan scan && scan.tableId() == table.id()))
            .toList();
    return new Fragment(
        BucketLoops.insertLoops(plan, createPropertyDeriver()), mergePlan, tables, inputs);
  }
}
