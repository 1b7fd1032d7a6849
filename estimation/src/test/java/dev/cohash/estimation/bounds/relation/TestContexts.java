package dev.cohash.estimation.bounds.relation;

import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.round.QueryScope;
import java.util.List;

/** Contexts for plans that read no table. */
public final class TestContexts {
  private TestContexts() {}

  public static BoundingContext createContext() {
    VariableAllocator variables = new VariableAllocator();
    Catalog catalog = new Catalog(1, List.of(), List.of());
    Manifest manifest = new Manifest(0, List.of(PartitionEntry.EMPTY), PartitionEntry.EMPTY);
    return new BoundingContext(
        variables,
        new PropertyDeriver(catalog, manifest),
        new QueryScope(
            Plans.createValues(List.of(), List.of()), variables, catalog, manifest, true),
        plan ->
            Engine.executePlan(
                plan, List.of(), ExecutionContext.createSerial(() -> false, 1 << 26)),
        BoundingContext.ERROR_RATE);
  }
}
