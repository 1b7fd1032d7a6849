package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createAnd;

import com.google.common.collect.Iterables;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists every group that an Aggregate could have, where filters, replicated tables or the manifest
 * confine its keys to few values. The list may include groups that have no rows.
 */
record GroupCandidates(
    PlanNode.Aggregate aggregate,
    RowSource source,
    QueryScope scope,
    Function<PlanNode, Optional<Batch>> replicatedQueries) {
  private static final int MAX_CANDIDATE_COUNT = 100_000;
  private static final int MAX_RANGE_SIZE = 20_000;

  /** Returns the keys of the candidates, and any other output that their source determines. */
  Optional<PlanNode> findCandidates() {
    return findCandidates(_ -> Optional.empty());
  }

  /**
   * Returns the candidates that can change a seen row of the result, if the only reader of the
   * groups aggregates them by each key that cannot be listed. Any other value of such a key forms a
   * further row of the result.
   *
   * @param seenGroups starts with the keys of the seen groups
   */
  Optional<PlanNode> findCandidatesOfSeenRows(Batch seenGroups, BoundingContext context) {
    List<Variable> outerKeys = findOuterKeys(scope.query());
    PlanNode seenKeys =
        new PlanNode.Values(
            aggregate.keys(),
            seenGroups.selectColumns(IntStream.range(0, aggregate.keys().size()).boxed().toList()));
    return Collections.disjoint(outerKeys, aggregate.keys())
        ? Optional.empty()
        : findCandidates(
            keys ->
                Optional.of(keys)
                    .filter(outerKeys::containsAll)
                    .filter(aggregate.keys()::containsAll)
                    .map(
                        _ -> context.executePlan(new PlanNode.Aggregate(seenKeys, keys, List.of())))
                    .map(rows -> new PlanNode.Values(keys, rows)));
  }

  /** Returns the keys of the Aggregate whose rows {@code node} lists, if it reads these groups. */
  private List<Variable> findOuterKeys(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _, PlanNode.Filter _, PlanNode.Sort _ ->
          findOuterKeys(node.getInputs().getFirst());
      case PlanNode.Aggregate outer when passesEachGroup(outer.input()) -> outer.keys();
      default -> List.of();
    };
  }

  /** Returns whether each group gives {@code node} rows that no other of the groups affects. */
  private boolean passesEachGroup(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _, PlanNode.Filter _ -> passesEachGroup(node.getInputs().getFirst());
      case PlanNode.Join join ->
          join.type() == JoinType.INNER
              && join.getInputs().stream().anyMatch(this::passesEachGroup);
      default -> node.equals(aggregate);
    };
  }

  /** {@code otherValues} returns the combinations of the given outputs, which have no domain. */
  private Optional<PlanNode> findCandidates(
      Function<List<Variable>, Optional<PlanNode.Values>> otherValues) {
    if (aggregate.keys().isEmpty()) {
      return Optional.empty();
    }
    Map<Set<Variable>, List<Assignment>> outputsByDomain = new LinkedHashMap<>();
    for (Variable key : aggregate.keys()) {
      Expression value = source.getFacts().inlineProjections(key);
      outputsByDomain
          .computeIfAbsent(getDomainVariables(value), _ -> new ArrayList<>())
          .add(new Assignment(key, value));
    }
    for (AggregateCall call : aggregate.calls()) {
      if (call.function() == AggregateFunction.ANY_VALUE) {
        Expression value = source.getFacts().inlineProjections(call.arguments().getFirst());
        outputsByDomain
            .getOrDefault(getDomainVariables(value), new ArrayList<>())
            .add(new Assignment(call.output(), value));
      }
    }
    PlanNode product = null;
    long candidateCount = 1;
    for (Map.Entry<Set<Variable>, List<Assignment>> entry : outputsByDomain.entrySet()) {
      PlanNode.Values values =
          listValues(entry.getKey(), entry.getValue())
              .or(
                  () ->
                      otherValues.apply(entry.getValue().stream().map(Assignment::output).toList()))
              .orElse(null);
      candidateCount *= values == null ? 0 : values.rows().rowCount();
      if (values == null || candidateCount > MAX_CANDIDATE_COUNT) {
        return Optional.empty();
      }
      product =
          product == null
              ? values
              : new PlanNode.Join(JoinType.INNER, product, values, List.of(), Literal.TRUE);
    }
    return Optional.ofNullable(product)
        .map(candidates -> Plans.createFilter(candidates, createIsInGroupingSet()));
  }

  /** Returns a predicate for the keys that one of the aggregate's grouping sets can produce. */
  private Expression createIsInGroupingSet() {
    PlanNode.Expand expand =
        aggregate.keys().stream()
            .map(source.getFacts()::getDefiningNode)
            .flatMap(node -> node instanceof PlanNode.Expand found ? Stream.of(found) : null)
            .findFirst()
            .orElse(null);
    if (expand == null) {
      return Literal.TRUE;
    }
    PlanProperties input = scope.createPropertyDeriver().getProperties(expand.input());
    List<Expression> sets = new ArrayList<>();
    for (List<Expression> projection : expand.projections()) {
      List<Expression> conditions = new ArrayList<>();
      for (Variable key : Iterables.filter(aggregate.keys(), expand.outputs()::contains)) {
        Expression value = projection.get(expand.outputs().indexOf(key));
        if (value instanceof Literal) {
          conditions.add(Expressions.createComparison(ScalarFunction.IS_NOT_DISTINCT, key, value));
        } else if (!input.isNullable(value)) {
          conditions.add(Expressions.createIsNotNull(key));
        }
      }
      sets.add(createAnd(conditions));
    }
    return Expressions.createOr(sets);
  }

  /** Returns the variables that {@code value} reads, or all those of their replicated table. */
  private Set<Variable> getDomainVariables(Expression value) {
    Set<Variable> variables = new LinkedHashSet<>();
    for (Variable variable : Expressions.getVariables(value)) {
      variables.addAll(
          findReplicatedScan(variable).map(PlanNode.Scan::outputs).orElse(List.of(variable)));
    }
    return variables;
  }

  private Optional<PlanNode.Scan> findReplicatedScan(Variable variable) {
    return source.getFacts().getDefiningNode(variable) instanceof PlanNode.Scan scan
            && scope.catalog().getTable(scan.tableId()).isReplicated()
        ? Optional.of(scan)
        : Optional.empty();
  }

  private Optional<PlanNode.Values> listValues(Set<Variable> variables, List<Assignment> outputs) {
    Optional<PlanNode> domain = findDomain(variables);
    if (domain.isEmpty()) {
      return Optional.empty();
    }
    Expression filter =
        createAnd(
            source.getFacts().getRequiredConjuncts().stream()
                .filter(conjunct -> variables.containsAll(Expressions.getVariables(conjunct)))
                .toList());
    List<Assignment> assignments =
        outputs.stream()
            .map(
                item ->
                    new Assignment(
                        scope.variables().createVariable("candidate", item.output().type()),
                        item.expression()))
            .toList();
    PlanNode values = new PlanNode.Project(Plans.createFilter(domain.get(), filter), assignments);
    // A key need not determine an ANY_VALUE, such as its own padding, and is still listed once.
    List<Variable> keys =
        values
            .getOutputs()
            .subList(
                0,
                (int)
                    outputs.stream()
                        .filter(item -> aggregate.keys().contains(item.output()))
                        .count());
    List<AggregateCall> calls =
        values.getOutputs().stream()
            .skip(keys.size())
            .map(
                value ->
                    AggregateCall.createCall(
                        scope.variables().createVariable("candidate", value.type()),
                        AggregateFunction.ANY_VALUE,
                        value))
            .toList();
    PlanNode distinct =
        new PlanNode.Limit(
            new PlanNode.Aggregate(values, keys, calls), 0, MAX_CANDIDATE_COUNT + 1L);
    return replicatedQueries
        .apply(distinct)
        .map(rows -> new PlanNode.Values(outputs.stream().map(Assignment::output).toList(), rows));
  }

  /** Returns a plan with every combination of values that {@code variables} can have. */
  private Optional<PlanNode> findDomain(Set<Variable> variables) {
    if (variables.isEmpty()) {
      return Optional.of(new PlanNode.Values(List.of(), new Batch(List.of(), List.of(), 1)));
    }
    Variable first = variables.iterator().next();
    Optional<PlanNode.Scan> scan =
        findReplicatedScan(first).filter(found -> found.outputs().containsAll(variables));
    if (scan.isPresent()) {
      PlanProperties scanProperties = scope.createPropertyDeriver().getProperties(scan.get());
      boolean isNullExtended = variables.stream().allMatch(source.getProperties()::isNullable);
      boolean mayLackRow =
          isNullExtended
              || variables.stream()
                  .anyMatch(
                      variable ->
                          source.getProperties().isNullable(variable)
                              && !scanProperties.isNullable(variable));
      return Optional.of(mayLackRow ? appendNullRow(scan.get()) : scan.get());
    }
    if (variables.size() > 1) {
      return Optional.empty();
    }
    Optional<PlanNode> values =
        findRequiredValues(first)
            .or(() -> findReferencedKeys(first))
            .or(() -> enumerateRange(first));
    return source.getProperties().isNullable(first) ? values.map(this::appendNullRow) : values;
  }

  private Optional<PlanNode> findRequiredValues(Variable variable) {
    return source
        .getFacts()
        .findRequiredValues(variable)
        .filter(
            literals ->
                literals.stream()
                    .allMatch(
                        literal ->
                            CommonTypes.isSameRepresentation(literal.type(), variable.type())))
        .map(
            literals ->
                createValues(
                    variable, literals.stream().<@Nullable Object>map(Literal::value).toList()));
  }

  private Optional<PlanNode> findReferencedKeys(Variable variable) {
    return source
        .findReplicatedDomain(variable)
        .filter(
            column ->
                scope
                    .catalog()
                    .getTable(column.tableId())
                    .getColumnTypes()
                    .get(column.columnIndex())
                    .equals(variable.type()))
        .map(
            column ->
                new PlanNode.Scan(
                    column.tableId(), List.of(column.columnIndex()), List.of(variable)));
  }

  private Optional<PlanNode> enumerateRange(Variable variable) {
    DataType type = variable.type();
    Range range = source.getRange(variable, source.getProfile().getOverallSummary());
    double step = ValueEncoding.getUnit(type) / Math.pow(10, type.scale());
    if (!type.hasLongEncoding()
        || !((range.high() - range.low()) / step < MAX_RANGE_SIZE)
        || range.getMagnitude() / step > 0x1p50) {
      return Optional.empty();
    }
    return Optional.of(
        createValues(
            variable,
            LongStream.rangeClosed(Math.round(range.low() / step), Math.round(range.high() / step))
                .<@Nullable Object>mapToObj(encoded -> LongEncoding.decodeValue(type, encoded))
                .toList()));
  }

  private static PlanNode createValues(Variable variable, List<@Nullable Object> values) {
    return new PlanNode.Values(
        List.of(variable),
        Batch.fromRows(
            List.of(variable.type()), values.stream().map(Collections::singletonList).toList()));
  }

  private PlanNode appendNullRow(PlanNode leaf) {
    List<Variable> outputs = leaf.getOutputs();
    Supplier<List<Variable>> copies =
        () ->
            outputs.stream()
                .map(output -> scope.variables().createVariable(output.name(), output.type()))
                .toList();
    PlanNode renamed =
        leaf instanceof PlanNode.Scan scan
            ? new PlanNode.Scan(scan.tableId(), scan.columnIndexes(), copies.get())
            : new PlanNode.Values(copies.get(), ((PlanNode.Values) leaf).rows());
    Batch nullRow =
        Batch.fromRows(
            outputs.stream().map(Variable::type).toList(),
            List.of(Collections.nCopies(outputs.size(), null)));
    return new PlanNode.UnionAll(
        List.of(renamed, new PlanNode.Values(copies.get(), nullRow)), outputs);
  }
}
