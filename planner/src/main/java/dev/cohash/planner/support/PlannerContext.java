package dev.cohash.planner.support;

import com.google.common.collect.Range;
import dev.cohash.common.analysis.ColumnReference;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The inputs and caches of one planning run. Confined to one thread. */
public final class PlannerContext {
  /** Decorrelation and distribution duplicate subplans, which nesting can make exponential. */
  private static final int MAX_COPIED_NODE_COUNT = 20_000;

  private final Catalog catalog;
  private final ManifestTotals totals;
  private final PropertyDeriver deriver;
  private final VariableAllocator variables;
  private final Runnable cancellationCheck;

  /** For each variable that is a copy, an earlier one with the same definition. */
  private final Map<Variable, Variable> originals;

  private int copiedNodeCount;

  /** Null unless the plan is for a shuffle. */
  private @Nullable BiPredicate<PlanNode, PlanNode> exchangeTest;

  public PlannerContext(
      Catalog catalog, Manifest manifest, VariableAllocator variables, Runnable cancellationCheck) {
    this(
        catalog,
        ManifestTotals.getTotals(manifest),
        new PropertyDeriver(catalog, manifest),
        variables,
        cancellationCheck,
        new HashMap<>());
  }

  private PlannerContext(
      Catalog catalog,
      ManifestTotals totals,
      PropertyDeriver deriver,
      VariableAllocator variables,
      Runnable cancellationCheck,
      Map<Variable, Variable> originals) {
    this.originals = originals;
    this.cancellationCheck = cancellationCheck;
    this.catalog = catalog;
    this.totals = totals;
    this.deriver = deriver;
    this.variables = variables;
  }

  /** Makes this the context of a shuffle; {@code test} implements {@link #prefersExchange}. */
  public void setExchangeTest(BiPredicate<PlanNode, PlanNode> test) {
    exchangeTest = test;
  }

  public boolean plansShuffle() {
    return exchangeTest != null;
  }

  /** Returns whether a join exchanges both inputs, instead of broadcasting {@code build}. */
  public boolean prefersExchange(PlanNode build, PlanNode probe) {
    return exchangeTest != null && exchangeTest.test(build, probe);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns a new context in which no key is split. */
  public PlannerContext ignoreSplitKeys() {
    PlannerContext unsplit =
        new PlannerContext(
            catalog,
            totals,
            new PropertyDeriver(catalog, totals),
            variables,
            cancellationCheck,
            originals);
    unsplit.exchangeTest = exchangeTest;
    return unsplit;
  }

  public Optional<SplitKeys> findSplitKeys(int tableId) {
    return deriver.findSplitKeys(tableId);
  }

  /** Returns whether {@code plan} scans a table of a hierarchy that has split keys. */
  public boolean readsSplitKeys(PlanNode plan) {
    return Plans.containsMatch(
        plan,
        node ->
            node instanceof PlanNode.Scan scan
                && findSplitKeys(catalog.getRootTable(catalog.getTable(scan.tableId())).id())
                    .isPresent());
  }

  public Optional<Range<Double>> findValueRange(ColumnReference column) {
    return totals.findValueRange(column.tableId(), column.columnIndex());
  }

  public long getRowCount(int tableId) {
    return totals.getRowCount(tableId);
  }

  /**
   * Throws if the caller wants planning to stop. Every costly rule reaches this through lookups.
   */
  public void checkCancellation() {
    cancellationCheck.run();
  }

  public PlanProperties getProperties(PlanNode node) {
    checkCancellation();
    return deriver.getProperties(node);
  }

  public Variable createVariable(String name, DataType type) {
    checkCancellation();
    return variables.createVariable(name, type);
  }

  /** Returns a new variable with the name and type of {@code variable}. */
  public Variable copyVariable(Variable variable) {
    Variable copy = createVariable(variable.name(), variable.type());
    recordCopy(copy, variable);
    return copy;
  }

  public void recordCopy(Variable copy, Variable original) {
    if (!getOriginal(copy).equals(getOriginal(original))) {
      originals.put(getOriginal(copy), getOriginal(original));
    }
  }

  /** Returns one variable for {@code variable} and all its copies. */
  public Variable getOriginal(Variable variable) {
    Variable original = variable;
    while (originals.containsKey(original)) {
      original = originals.get(original);
    }
    return original;
  }

  void recordCopiedNode() {
    if (++copiedNodeCount > MAX_COPIED_NODE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the plan of this query needs more than %d operators".formatted(MAX_COPIED_NODE_COUNT),
          "Reduce the nesting of correlated subqueries and outer joins.");
    }
  }
}
