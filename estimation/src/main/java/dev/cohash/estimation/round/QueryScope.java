package dev.cohash.estimation.round;

import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import dev.cohash.common.analysis.BucketLoops;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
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
    boolean needsEstimates)
    implements BoundingContext.QueryFacts {

  public PropertyDeriver createPropertyDeriver() {
    return new PropertyDeriver(catalog, manifest);
  }

  FamilyHashes createFamilyHashes() {
    return new FamilyHashes(catalog, manifest, variables);
  }

  /** See the constructor of {@link BoundingContext}. */
  public BoundingContext createContext(
      @Nullable Function<PlanNode, Batch> executor, double errorRate) {
    return new BoundingContext(variables, createPropertyDeriver(), this, executor, errorRate);
  }

  /**
   * Returns the most groups that {@code keys} can form if one of them determines the others and has
   * listed values, as the split keys are. Otherwise returns infinity.
   */
  @Override
  public double getMaxGroupCount(PlanNode plan, List<Variable> keys) {
    PlanFacts facts = new PlanFacts(plan);
    PlanProperties properties = createPropertyDeriver().getProperties(plan);
    double maxCount = Double.POSITIVE_INFINITY;
    for (Variable key : keys) {
      if (properties.getDependentVariables(List.of(key)).containsAll(keys)
          && facts.inlineProjections(key) instanceof Variable source) {
        Optional<Integer> valueCount =
            facts.getDefiningNode(source) instanceof PlanNode.Values values
                ? Optional.of(values.rows().rowCount())
                : facts
                    .findRequiredValues(source)
                    .map(list -> (int) list.stream().filter(item -> item.value() != null).count());
        if (valueCount.isPresent()) {
          maxCount = Math.min(maxCount, valueCount.get() + (properties.isNullable(key) ? 1 : 0));
        }
      }
    }
    return maxCount;
  }

  public Fragment createFragment(PlanNode plan, @Nullable PlanNode mergePlan, List<Batch> inputs) {
    return new Fragment(
        BucketLoops.insertLoops(plan, createPropertyDeriver()),
        mergePlan,
        listTables(plan),
        inputs);
  }

  private static List<Table> listScannedTables(PlanNode plan, Catalog catalog) {
    return catalog.tables().stream()
        .filter(
            table ->
                Plans.containsMatch(
                    plan,
                    node -> node instanceof PlanNode.Scan scan && scan.tableId() == table.id()))
        .toList();
  }

  /** See {@link Fragment#tables}. */
  private List<Table> listTables(PlanNode plan) {
    List<Table> scanned = listScannedTables(plan, catalog);
    long hierarchyCount =
        scanned.stream()
            .filter(table -> !table.isReplicated())
            .map(table -> catalog.getRootTable(table).id())
            .distinct()
            .count();
    return hierarchyCount <= 1
        ? Stream.concat(
                scanned.stream(),
                scanned.stream()
                    .flatMap(
                        table ->
                            table
                                .findParentKey()
                                .filter(key -> !catalog.findPadding(table, key).isEmpty())
                                .stream())
                    .map(key -> catalog.getTable(key.referencedTableId())))
            .distinct()
            .toList()
        : ImmutableList.copyOf(
            Traverser.<Table>forGraph(
                    table ->
                        table.findParentKey().stream()
                            .map(key -> catalog.getTable(key.referencedTableId()))
                            .toList())
                .breadthFirst(scanned));
  }
}
