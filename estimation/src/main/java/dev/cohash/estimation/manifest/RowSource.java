package dev.cohash.estimation.manifest;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;

import dev.cohash.common.analysis.ColumnReference;
import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PartitionPruner;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Bounds the rows of a per-partition plan in any set of partitions, from the manifest alone. Not
 * thread-safe.
 */
public final class RowSource {
  private final PlanNode plan;
  private final Catalog catalog;
  private final Manifest manifest;
  private final ManifestProfile profile;
  private final PlanFacts facts;
  private final RowCountBounds rowCounts;
  private final SumBounds sums;
  private final Map<Expression, Range> broadcastRanges;

  /**
   * @param broadcastRanges the ranges of the variables that earlier rounds supply
   */
  public RowSource(
      PlanNode plan, Catalog catalog, Manifest manifest, Map<Expression, Range> broadcastRanges) {
    this(
        plan,
        new PlanFacts(plan),
        new RowCountBounds(
            catalog,
            manifest,
            new PropertyDeriver(catalog, manifest),
            _ -> Double.POSITIVE_INFINITY),
        broadcastRanges);
  }

  private RowSource(
      PlanNode plan,
      PlanFacts facts,
      RowCountBounds rowCounts,
      Map<Expression, Range> broadcastRanges) {
    this.plan = plan;
    this.catalog = rowCounts.catalog();
    this.manifest = rowCounts.manifest();
    this.profile = ManifestProfile.getProfile(manifest, catalog);
    this.facts = facts;
    this.rowCounts = rowCounts;
    this.broadcastRanges = broadcastRanges;
    this.sums = new SumBounds(this, facts, rowCounts);
  }

  /**
   * Returns a source with tighter bounds. {@code measuredMatches} bounds the matches of a left row
   * in a join whose right input is not partitioned.
   */
  public RowSource limitMatches(ToDoubleFunction<PlanNode.Join> measuredMatches) {
    return new RowSource(
        plan,
        facts,
        new RowCountBounds(catalog, manifest, rowCounts.properties(), measuredMatches),
        broadcastRanges);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Manifest getManifest() {
    return manifest;
  }

  public ManifestProfile getProfile() {
    return profile;
  }

  public PlanFacts getFacts() {
    return facts;
  }

  public PlanProperties getProperties() {
    return rowCounts.properties().getProperties(plan);
  }

  /** Returns the number of named root keys in each partition, unless the plan names none. */
  public Optional<int[]> countNamedKeys() {
    return new PartitionPruner(rowCounts.properties(), catalog.partitionCount())
        .countNamedKeys(plan);
  }

  /** Returns the properties of the rows that satisfy {@code predicate}. */
  public PlanProperties getProperties(Expression predicate) {
    return rowCounts.properties().getProperties(new PlanNode.Filter(plan, predicate));
  }

  public double getMaxRowCount(PartitionSummary summary, Extent extent) {
    return rowCounts.getMaxRowCount(plan, summary, extent);
  }

  /** Returns an upper bound, at least 1, of the given rows that agree on non-NULL {@code keys}. */
  public double getMaxRowsPerKey(List<Variable> keys, PartitionSummary summary) {
    return rowCounts.getMaxRowsPerKey(plan, keys, summary);
  }

  /** Returns an upper bound of the distinct values of {@code argument} in the given rows. */
  public double getMaxDistinctCount(Expression argument, PartitionSummary summary, Extent extent) {
    return rowCounts.getMaxValueCount(plan, argument, summary, extent);
  }

  /** Returns an upper bound of the distinct values of {@code argument} in the whole database. */
  public double getDomainSize(Expression argument) {
    double combinationCount = 1;
    Expression value = stripFilter(facts.inlineProjections(argument));
    for (Variable variable : Expressions.getVariables(value)) {
      double valueCount =
          countValues(variable.type(), getRange(variable, profile.getOverallSummary()));
      Optional<ColumnReference> domain = findReplicatedDomain(variable);
      if (domain.isPresent()) {
        valueCount =
            Math.min(
                valueCount,
                rowCounts.getTableRowCount(
                    domain.get().tableId(), profile.getOverallSummary(), Extent.TOTAL));
      }
      combinationCount *= value instanceof Variable ? valueCount : valueCount + 1;
    }
    return Math.min(
        combinationCount, countValues(value.type(), getRange(value, profile.getOverallSummary())));
  }

  /** Returns the column of a replicated table that holds every value of {@code variable}. */
  public Optional<ColumnReference> findReplicatedDomain(Variable variable) {
    return getProperties()
        .findSourceColumn(variable)
        .flatMap(
            column -> {
              Table table = catalog.getTable(column.tableId());
              if (table.isReplicated()) {
                return Optional.of(column);
              }
              return table.foreignKeys().stream()
                  .filter(key -> key.columnIndexes().equals(List.of(column.columnIndex())))
                  .filter(key -> catalog.findPadding(table, key).isEmpty())
                  .map(key -> catalog.getTable(key.referencedTableId()))
                  .filter(Table::isReplicated)
                  .map(
                      referenced ->
                          new ColumnReference(referenced.id(), referenced.primaryKey().getFirst()))
                  .findFirst();
            });
  }

  /**
   * Returns whether a filter names values of another column of the replicated domain of {@code
   * key}.
   */
  boolean hasFilteredDomain(Variable key) {
    return findReplicatedDomain(key)
        .filter(
            domain ->
                Plans.containsMatch(
                    plan,
                    node ->
                        node instanceof PlanNode.Scan scan
                            && scan.tableId() == domain.tableId()
                            && scan.outputs().stream()
                                .anyMatch(
                                    column ->
                                        PlanFacts.getColumnIndex(scan, column)
                                                != domain.columnIndex()
                                            && facts.findRequiredValues(column).isPresent())))
        .isPresent();
  }

  /** Returns the row count that the number of rows of the plan follows most closely. */
  public Covariate getRowCovariate() {
    return new Covariate.RowCount(rowCounts.findGrainTables(plan));
  }

  /**
   * Returns the manifest sum of the column that {@code argument} is, or else the row count. A sum
   * with negative values may be zero in a unit that contributes, so it is not used.
   */
  public Covariate getSumCovariate(Expression argument) {
    if (Expressions.stripLosslessCasts(facts.inlineProjections(argument))
            instanceof Variable variable
        && facts.getDefiningNode(variable) instanceof PlanNode.Scan scan
        && variable.type().kind().isNumber()
        && rowCounts.getMaxRepetitions(plan, scan, profile.getOverallSummary()) == 1) {
      ColumnStatistics column = getColumnStatistics(scan, variable, profile.getOverallSummary());
      int columnIndex = PlanFacts.getColumnIndex(scan, variable);
      if (column.min() >= 0 && profile.hasPreciseSums(scan.tableId(), columnIndex)) {
        return new Covariate.ColumnSum(scan.tableId(), columnIndex);
      }
    }
    return getRowCovariate();
  }

  /** Returns the row count that the distinct values of {@code argument} follow most closely. */
  public Covariate getDistinctCovariate(Expression argument) {
    return rowCounts
        .findValueTable(plan, argument)
        .<Covariate>map(tableId -> new Covariate.RowCount(List.of(tableId)))
        .orElseGet(this::getRowCovariate);
  }

  /** Returns the row counts and column sums on which a sum of {@code argument} depends. */
  public Set<Covariate> findCovariates(Expression argument) {
    return new OutlierAnalysis(facts, rowCounts, profile).findCovariates(plan, List.of(argument));
  }

  /** Returns whether {@code argument} reads a partitioned column that has or had a NaN. */
  public boolean mayReadNaN(Expression argument) {
    return findCovariates(argument).stream()
        .anyMatch(
            covariate ->
                covariate instanceof Covariate.ColumnSum(int tableId, int columnIndex)
                    && Double.isNaN(
                        profile.getOverallSummary().getColumn(tableId, columnIndex).sum()));
  }

  /** Returns the partitions that are outliers by their row counts or by {@code arguments}. */
  public BitSet findOutliers(Collection<? extends Expression> arguments) {
    return new OutlierAnalysis(facts, rowCounts, profile).findOutliers(plan, arguments);
  }

  /**
   * Returns the result of a SUM or COUNT over all partitions if the manifest records it, which it
   * does for a column of an unfiltered table. Otherwise the range is unbounded.
   */
  public Range findRecordedTotal(AggregateCall call) {
    return new RecordedTotals(this).findTotal(plan, call);
  }

  /** Returns whether {@code call} is a SUM or COUNT that no further row can lower. */
  public boolean isGrowingTotal(AggregateCall call) {
    return call.function() == AggregateFunction.COUNT
        || (call.function() == AggregateFunction.SUM
            && getRange(call.arguments().getFirst(), profile.getOverallSummary()).low() >= 0);
  }

  /** Returns the range of the non-NULL values of {@code expression}. */
  public Range getRange(Expression expression, PartitionSummary summary) {
    if (expression instanceof Variable variable) {
      return getVariableRange(variable, summary).intersectRange(facts.getFilterRange(variable));
    }
    Map<Expression, Range> ranges = new HashMap<>();
    for (Variable variable : Expressions.getVariables(expression)) {
      Range range = getRange(variable, summary);
      // NaN is recorded as infinity, and stays above every number when it is negated.
      boolean mayBeNaN =
          variable.type().kind().isFloatingPoint() && range.high() == Double.POSITIVE_INFINITY;
      ranges.put(variable, mayBeNaN ? Range.UNBOUNDED : range);
    }
    return RangeEvaluator.evaluateRange(expression, ranges);
  }

  /** Returns the range of the sum of {@code argument} over any subset of the given rows. */
  public Range getSumRange(Expression argument, PartitionSummary summary, Extent extent) {
    return sums.getSumRange(plan, argument, summary, extent);
  }

  private Range getVariableRange(Variable variable, PartitionSummary summary) {
    PlanNode node = facts.getDefiningNode(variable);
    int index = node.getOutputs().indexOf(variable);
    return switch (node) {
      case PlanNode.Scan scan -> {
        ColumnStatistics column = getColumnStatistics(scan, variable, summary);
        double unit = ValueEncoding.getUnit(variable.type());
        yield column.min() > column.max()
            ? Range.EMPTY
            : new Range(column.min() * unit, column.max() * unit);
      }
      case PlanNode.Project project ->
          getRange(project.assignments().get(index).expression(), summary);
      case PlanNode.Aggregate aggregate -> {
        AggregateCall call = aggregate.calls().get(index - aggregate.keys().size());
        Range range =
            getAggregateRange(
                aggregate.input(),
                aggregate.keys(),
                call.function().name(),
                call.arguments(),
                summary);
        // A group exists only if it has a row, so its count is a safe divisor.
        boolean countsEveryRow =
            call.function() == AggregateFunction.COUNT
                && !aggregate.keys().isEmpty()
                && call.filter() == null
                && call.arguments().stream()
                    .noneMatch(rowCounts.properties().getProperties(aggregate.input())::isNullable);
        yield countsEveryRow ? new Range(1, Math.max(1, range.high())) : range;
      }
      case PlanNode.Window window -> {
        WindowCall call = window.calls().get(index - window.input().getOutputs().size());
        yield getAggregateRange(
            window.input(),
            window.partitionBy(),
            call.function().name(),
            call.arguments(),
            summary);
      }
      case PlanNode.UnionAll _, PlanNode.Expand _ ->
          Plans.getBranchValues(node, index).stream()
              .map(value -> getRange(value, summary))
              .reduce(Range.EMPTY, Range::spanRange);
      default -> broadcastRanges.getOrDefault(variable, Range.UNBOUNDED);
    };
  }

  /** Returns the range of an aggregate or window function, by the name of its constant. */
  private Range getAggregateRange(
      PlanNode input,
      List<Variable> keys,
      String function,
      List<Expression> arguments,
      PartitionSummary summary) {
    Extent extent =
        rowCounts.properties().getProperties(input).getLocality(keys) instanceof Locality.Confined
            ? Extent.ROOT_KEY
            : Extent.TOTAL;
    return switch (function) {
      case "COUNT", "ROW_NUMBER", "RANK", "DENSE_RANK", "NTILE" ->
          new Range(0, rowCounts.getMaxRowCount(input, summary, extent));
      case "PERCENT_RANK", "CUME_DIST" -> new Range(0, 1);
      case "SUM", "REPRODUCIBLE_SUM" ->
          sums.getSumRange(input, arguments.getFirst(), summary, extent);
      case "ARRAY_AGG" -> Range.UNBOUNDED;
      case "LAG", "LEAD" ->
          getRange(arguments.getFirst(), summary).spanRange(getRange(arguments.getLast(), summary));
      default -> getRange(arguments.getFirst(), summary);
    };
  }

  ColumnStatistics getColumnStatistics(
      PlanNode.Scan scan, Variable variable, PartitionSummary summary) {
    return selectSummary(scan, summary)
        .getColumn(scan.tableId(), PlanFacts.getColumnIndex(scan, variable));
  }

  double getSumError(PlanNode.Scan scan, Variable variable, PartitionSummary summary) {
    return selectSummary(scan, summary)
        .getSumError(scan.tableId(), PlanFacts.getColumnIndex(scan, variable));
  }

  private PartitionSummary selectSummary(PlanNode.Scan scan, PartitionSummary summary) {
    return catalog.getTable(scan.tableId()).isReplicated()
        ? PartitionSummary.describePartition(manifest.replicated().statistics()::getTable)
        : summary;
  }

  /** Returns {@code value} without an outer {@code CASE WHEN filter THEN value END}. */
  private static Expression stripFilter(Expression value) {
    return value instanceof Call call
            && call.function() == ScalarFunction.CASE
            && call.arguments().size() == 3
            && isAbsent(call.arguments().getLast()).equals(Literal.TRUE)
        ? stripFilter(call.arguments().get(1))
        : value;
  }

  private static double countValues(DataType type, Range range) {
    return type.hasLongEncoding()
        ? Math.rint(
                Math.max(0, range.high() - range.low())
                    * Math.pow(10, type.scale())
                    / ValueEncoding.getUnit(type))
            + 1
        : Double.POSITIVE_INFINITY;
  }
}
