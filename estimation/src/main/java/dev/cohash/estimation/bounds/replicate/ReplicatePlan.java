package dev.cohash.estimation.bounds.replicate;

import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Ints;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.aggregate.Reduction;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An Aggregate of estimated groups as an ordinary plan whose inputs are variants of those groups.
 * Its outputs are the keys, the results as doubles, and the probes.
 *
 * <p>A <em>probe</em> measures how much of a result's input changes between two variants, without
 * pairing their rows. It is three sums over a value a: Σa², Σsa and Σa, where s is each group's
 * random sign. The squared change of the second has the expectation Σ(Δa)². The first probe has a =
 * 1 in the rows that have a group, which those of an outer join may lack.
 *
 * @param results the outputs of the Aggregate, and the expressions over them that the query reads
 * @param extremes the outputs that are the value of one group
 */
public record ReplicatePlan(
    PlanNode node,
    List<GroupReplicator> inputs,
    int keyCount,
    List<Expression> results,
    Set<Variable> extremes) {
  static final int PROBE_SIZE = 3;

  /** Returns empty unless every uncertain source of {@code aggregate} can be replicated. */
  public static Optional<ReplicatePlan> createPlan(
      PlanNode.Aggregate aggregate,
      Function<PlanNode, @Nullable Source> sources,
      BoundingContext context,
      RandomGenerator random) {
    List<Source> leaves = new ArrayList<>();
    if (!aggregate.calls().stream().allMatch(ReplicatePlan::isReplicable)
        || !collectSources(aggregate.input(), sources, leaves)) {
      return Optional.empty();
    }
    Map<Source, GroupErrors> errors = new HashMap<>();
    leaves.forEach(
        source -> source.describeErrors(context).ifPresent(found -> errors.put(source, found)));
    if (errors.values().stream()
        .allMatch(found -> found.getGroupCount() < ReplicateEnvelope.MIN_INPUT_ROW_COUNT)) {
      return Optional.empty();
    }
    Rewriter rewriter =
        new Rewriter(sources, errors, context, random, new ArrayList<>(), new HashMap<>());
    PlanNode rows = rewriter.rewriteNode(aggregate.input());
    Variable sign = rows == null ? null : rewriter.findSign(rows).orElse(null);
    if (rows == null || sign == null) {
      return Optional.empty();
    }
    PlanNode.Aggregate plain =
        (PlanNode.Aggregate)
            Plans.mapExpressions(
                rewriter.readSmoothColumns(aggregate.replaceInputs(List.of(rows))),
                root -> Expressions.transformBottomUp(root, ReplicatePlan::computeInDoubles));
    List<AggregateCall> probes = new ArrayList<>();
    for (Expression value : listProbedValues(plain, sign)) {
      for (Expression factor : List.of(value, sign, ONE)) {
        probes.add(
            AggregateCall.createCall(
                context.createVariable("probe", DataType.DOUBLE),
                AggregateFunction.SUM,
                createProduct(value, factor)));
      }
    }
    List<Variable> outputs = aggregate.calls().stream().map(AggregateCall::output).toList();
    List<Expression> results =
        Stream.concat(outputs.stream(), context.findExpressions(outputs).stream()).toList();
    List<Assignment> assignments = assignResults(aggregate, results, context);
    assignments.addAll(
        Plans.createIdentityAssignments(probes.stream().map(AggregateCall::output).toList()));
    PlanNode probed =
        new PlanNode.Aggregate(
            rows,
            aggregate.keys(),
            Stream.concat(plain.calls().stream(), probes.stream()).toList());
    return Optional.of(
        new ReplicatePlan(
            new PlanNode.Project(probed, assignments),
            rewriter.inputs(),
            aggregate.keys().size(),
            results,
            findExtremes(aggregate)));
  }

  /** Returns whether a result has as many operands as a variance, and so may measure a spread. */
  boolean measuresSpread() {
    return results.stream().anyMatch(result -> Expressions.getVariables(result).size() >= 3);
  }

  /** Returns the divisors in {@code result} that contain a sum of squared deviations. */
  static List<Expression> findSpreadDivisors(Expression result) {
    return Streams.stream(Traverser.forGraph(Expressions::getOperands).breadthFirst(result))
        .filter(operand -> operand instanceof Call call && call.function() == ScalarFunction.DIVIDE)
        .map(quotient -> Expressions.getOperands(quotient).getLast())
        .filter(divisor -> Expressions.containsMatch(divisor, ReplicatePlan::subtractsSquare))
        .toList();
  }

  /** Recognizes the form of n·Σx² − Σx·Σx. */
  private static boolean subtractsSquare(Expression expression) {
    return expression instanceof Call difference
        && difference.function() == ScalarFunction.SUBTRACT
        && difference.arguments().getLast() instanceof Call product
        && product.function() == ScalarFunction.MULTIPLY
        && product.arguments().getFirst().equals(product.arguments().getLast());
  }

  /** Returns a plan without probes whose results are those of {@link #findSpreadDivisors}. */
  ReplicatePlan selectSpreadDivisors(BoundingContext context) {
    List<Expression> divisors =
        results.stream().flatMap(result -> findSpreadDivisors(result).stream()).distinct().toList();
    PlanNode rows =
        new PlanNode.Project(getAggregate(), assignResults(getAggregate(), divisors, context));
    return new ReplicatePlan(rows, inputs, keyCount, divisors, extremes);
  }

  /** Returns the keys of {@code aggregate}, and then {@code results} as doubles. */
  private static List<Assignment> assignResults(
      PlanNode.Aggregate aggregate, List<Expression> results, BoundingContext context) {
    List<Assignment> assignments =
        new ArrayList<>(Plans.createIdentityAssignments(aggregate.keys()));
    for (Expression result : results) {
      assignments.add(
          new Assignment(
              context.createVariable("result", DataType.DOUBLE),
              ValueEncoding.encodeExpression(result)));
    }
    return assignments;
  }

  /** Returns the sum of the magnitudes of each total and formula of the first input. */
  public Map<Expression, Double> measureTotals() {
    return Maps.transformValues(
        inputs.getFirst().getErrors().columns(),
        column -> Arrays.stream(column.estimates()).filter(Double::isFinite).map(Math::abs).sum());
  }

  int countGroups() {
    return inputs.stream().mapToInt(input -> input.getErrors().getGroupCount()).sum();
  }

  /**
   * Returns how many columns one row can move together, at least 1. The error of a total is nearly
   * uncorrelated with that of a formula such as a mean.
   */
  int countCorrelatedColumns() {
    int totalCount = 0;
    int formulaCount = 0;
    for (GroupReplicator input : inputs) {
      for (Variable column : listReadColumns(input)) {
        if (input.getVariables().containsKey(column)) {
          totalCount++;
        } else {
          formulaCount++;
        }
      }
    }
    return Ints.max(1, totalCount, formulaCount);
  }

  /** Returns the estimated columns of {@code input} that an operator reads. */
  List<Variable> listReadColumns(GroupReplicator input) {
    Set<Variable> read = new HashSet<>();
    for (PlanNode operator : Traverser.forTree(PlanNode::getInputs).breadthFirst(node)) {
      Plans.getExpressions(operator)
          .forEach(expression -> read.addAll(Expressions.getVariables(expression)));
    }
    return input.getVariables().values().stream().filter(read::contains).toList();
  }

  /** Returns the smallest share of the input rows that lies beyond a percentile, or 1. */
  double getTailShare() {
    return getAggregate().calls().stream()
        .flatMapToDouble(call -> ExtremeCalls.findFraction(call).stream())
        .map(fraction -> Math.min(fraction, 1 - fraction))
        .reduce(1, Math::min);
  }

  /**
   * Returns whether each group adds its own term to the results, so that a sample of them shows the
   * errors.
   */
  public boolean isSeparable() {
    PlanNode rows = getAggregate().input();
    return inputs.size() == 1
        && extremes.isEmpty()
        && results.stream().noneMatch(result -> Double.isNaN(findDegree(result)))
        && !Plans.containsMatch(
            rows,
            operator ->
                switch (operator) {
                  case PlanNode.Join join -> join.type() != JoinType.INNER;
                  case PlanNode.Aggregate _, PlanNode.Window _, PlanNode.Limit _ -> true;
                  default -> false;
                });
  }

  /**
   * Returns the power of the number of groups with which {@code result} grows: 1 for a total, 0 for
   * a mean, and NaN if that is not known.
   */
  double findDegree(Expression result) {
    if (result instanceof Variable output) {
      return getAggregate().calls().stream()
              .anyMatch(
                  call ->
                      call.output().equals(output)
                          && (call.function() == AggregateFunction.COUNT
                              || call.function() == AggregateFunction.SUM
                              || call.function() == AggregateFunction.REPRODUCIBLE_SUM))
          ? 1
          : 0;
    }
    if (!(result instanceof Call call) || call.type().kind() == TypeKind.BOOLEAN) {
      return 0;
    }
    double[] degrees = call.arguments().stream().mapToDouble(this::findDegree).toArray();
    double largest = Arrays.stream(degrees).max().orElse(0);
    return switch (call.function()) {
      case MULTIPLY -> degrees[0] + degrees[1];
      case DIVIDE -> degrees[0] - degrees[1];
      case SQRT -> largest / 2;
      case ADD, SUBTRACT, NEGATE, ABS, CAST, CASE, COALESCE, GREATEST, LEAST, ROUND -> largest;
      default -> Arrays.stream(degrees).allMatch(degree -> degree == 0) ? 0 : Double.NaN;
    };
  }

  /** Returns this plan for a caller that does not use the replicates of its extremes. */
  public ReplicatePlan ignoreExtremes() {
    return new ReplicatePlan(node, inputs, keyCount, results, Set.of());
  }

  /** See {@link GroupErrors#selectGroups}. */
  ReplicatePlan selectGroups(double share, double givenShare, RandomGenerator random) {
    return new ReplicatePlan(
        node,
        inputs.stream().map(input -> input.selectGroups(share, givenShare, random)).toList(),
        keyCount,
        results,
        extremes);
  }

  /** Returns the keys and the results of a variant, without the probes. */
  Batch computeResults(Function<GroupReplicator, Batch> variants, BoundingContext context) {
    return context.executePlan(
        Plans.selectOutputs(
            readVariant(variants), node.getOutputs().subList(0, keyCount + results.size())));
  }

  /** Returns the plan over the given variant of each input. */
  PlanNode readVariant(Function<GroupReplicator, Batch> variants) {
    return readVariant(node, variants);
  }

  /** Returns the total of the groups that {@code result} adds up, if it is such a sum. */
  Optional<GroupErrors.Column> findSummedTotal(Expression result) {
    return getAggregate().calls().stream()
        .filter(call -> call.output().equals(result) && call.function() == AggregateFunction.SUM)
        .findFirst()
        .map(
            call ->
                inputs
                    .getFirst()
                    .getErrors()
                    .columns()
                    .get(Expressions.stripLosslessCasts(call.arguments().getFirst())))
        .filter(GroupErrors.Column::isTotal);
  }

  /** Returns whether a join gives a result the same group twice. Requires {@link #isSeparable}. */
  boolean repeatsGroups(BoundingContext context) {
    Variable count = context.createVariable("repetitions", DataType.BIGINT);
    PlanNode counts =
        new PlanNode.Aggregate(
            getAggregate().input(),
            Stream.concat(getAggregate().keys().stream(), Stream.of(inputs.getFirst().getSign()))
                .toList(),
            List.of(AggregateCall.createCall(count, AggregateFunction.COUNT)));
    return context.countRows(
            readVariant(counts, input -> GroupReplicator.numberGroups(input.getEstimates())),
            isLess(Expressions.createBigint(1), count))
        > 0;
  }

  /** Returns whether the rows of the Aggregate have the sign column of {@code input}. */
  boolean passesSign(GroupReplicator input) {
    return getAggregate().input().getOutputs().contains(input.getSign());
  }

  /** Returns the sign column of {@code input}, and by its values the Σa of each later probe. */
  PlanNode sumTermsBySign(GroupReplicator input, Function<GroupReplicator, Batch> variants) {
    List<AggregateCall> calls = getAggregate().calls();
    int probeCount = node.getOutputs().size() - keyCount - results.size();
    List<AggregateCall> sums =
        Lists.partition(calls.subList(calls.size() - probeCount, calls.size()), PROBE_SIZE).stream()
            .skip(1)
            .map(List::getLast)
            .toList();
    return readVariant(
        new PlanNode.Aggregate(getAggregate().input(), List.of(input.getSign()), sums), variants);
  }

  private PlanNode readVariant(PlanNode root, Function<GroupReplicator, Batch> variants) {
    return Plans.transformBottomUp(
        root,
        leaf ->
            leaf instanceof PlanNode.Input input
                ? new PlanNode.Values(
                    input.outputs(), variants.apply(inputs.get(input.inputIndex())))
                : leaf);
  }

  private PlanNode.Aggregate getAggregate() {
    return (PlanNode.Aggregate) node.getInputs().getFirst();
  }

  private static Set<Variable> findExtremes(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream()
        .filter(ExtremeCalls::isExtreme)
        .map(AggregateCall::output)
        .collect(Collectors.toSet());
  }

  /** Returns whether {@code node} passes on the value of an outermost group, and so its error. */
  private static boolean selectsExtreme(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call -> call.distinct() || ExtremeCalls.selectsOuterValue(call));
      case PlanNode.Window window ->
          window.calls().stream()
              .anyMatch(
                  call ->
                      switch (call.function()) {
                        case MIN, MAX, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
                        default -> false;
                      });
      default -> false;
    };
  }

  /**
   * Returns false if an operator selects an extreme, or has several branches, through which no sign
   * is passed.
   */
  private static boolean collectSources(
      PlanNode node, Function<PlanNode, @Nullable Source> sources, List<Source> leaves) {
    Source source = sources.apply(node);
    if (source != null) {
      return leaves.add(source);
    }
    return !(node instanceof PlanNode.UnionAll
            || node instanceof PlanNode.Expand
            || selectsExtreme(node))
        && node.getInputs().stream().allMatch(input -> collectSources(input, sources, leaves));
  }

  /** The probes cannot tell how much of the input of a DISTINCT call changes. */
  private static boolean isReplicable(AggregateCall call) {
    return !call.distinct()
        && call.output().type().kind().isNumber()
        && call.function() != AggregateFunction.SINGLE_VALUE;
  }

  private static Set<Expression> listProbedValues(PlanNode.Aggregate aggregate, Variable sign) {
    Set<Expression> values = new LinkedHashSet<>(List.of(createProduct(sign, sign)));
    for (AggregateCall call : aggregate.calls()) {
      Expression value = Reduction.getAggregatedValue(call.arguments(), call.filter());
      values.add(
          call.function() == AggregateFunction.COUNT
              ? keepWhere(negatePredicate(isAbsent(value)), ONE)
              : encodeProbedValue(value));
      // A default that resembles the scaled totals hides their loss from the probe of the value.
      if (Expressions.stripLosslessCasts(value) instanceof Call coalesce
          && coalesce.function() == ScalarFunction.COALESCE
          && RangeEvaluator.evaluateRange(coalesce.arguments().getLast(), Map.of()).getMagnitude()
              > 0) {
        values.add(keepWhere(negatePredicate(isAbsent(coalesce.arguments().getFirst())), ONE));
      }
    }
    return values;
  }

  /** A numeric logarithm takes many times as long, for digits that its cast discards. */
  private static Expression computeInDoubles(Expression expression) {
    return expression instanceof Call cast
            && cast.function() == ScalarFunction.CAST
            && cast.type().equals(DataType.DOUBLE)
            && cast.arguments().getFirst() instanceof Call logarithm
            && logarithm.function() == ScalarFunction.LN
        ? applyFunction(
            ScalarFunction.LN,
            createCast(
                Expressions.stripLosslessCasts(logarithm.arguments().getFirst()), DataType.DOUBLE))
        : expression;
  }

  /** Skips the exact terms of a variance, which a probe does not need and would box row by row. */
  private static Expression encodeProbedValue(Expression value) {
    if (value instanceof Call call && call.function() == ScalarFunction.EXACT_NUMERIC) {
      return encodeProbedValue(call.arguments().getFirst());
    }
    return value instanceof Call call
            && call.function() == ScalarFunction.MULTIPLY
            && call.type().kind() == TypeKind.NUMERIC
        ? createProduct(
            encodeProbedValue(call.arguments().getFirst()),
            encodeProbedValue(call.arguments().getLast()))
        : ValueEncoding.encodeExpression(value);
  }

  /** Replaces the sources by inputs, and passes their additional columns up the plan. */
  private record Rewriter(
      Function<PlanNode, @Nullable Source> sources,
      Map<Source, GroupErrors> errorsBySource,
      BoundingContext context,
      RandomGenerator random,
      List<GroupReplicator> inputs,
      Map<Expression, Variable> smoothColumns) {

    @Nullable PlanNode rewriteNode(PlanNode original) {
      Source source = sources.apply(original);
      if (source != null) {
        return rewriteSource(source);
      }
      List<PlanNode> rewritten = new ArrayList<>();
      for (PlanNode input : original.getInputs()) {
        PlanNode result = rewriteNode(input);
        if (result == null) {
          return null;
        }
        rewritten.add(result);
      }
      return switch (readSmoothColumns(original.replaceInputs(rewritten))) {
        case PlanNode.Project project -> {
          List<Variable> added =
              project.input().getOutputs().stream()
                  .filter(output -> isSign(output) || smoothColumns.containsValue(output))
                  .toList();
          yield new PlanNode.Project(
              project.input(),
              Stream.concat(
                      project.assignments().stream(),
                      Plans.createIdentityAssignments(added).stream())
                  .toList());
        }
        case PlanNode.Aggregate aggregate -> passSign(aggregate);
        case PlanNode other -> other;
      };
    }

    private @Nullable PlanNode rewriteSource(Source source) {
      GroupErrors errors = errorsBySource.get(source);
      if (errors == null) {
        BoundedPlan rows = source.boundRows(context);
        return rows.isCertain() ? context.materializePlan(rows).node() : null;
      }
      GroupReplicator replicator = GroupReplicator.createReplicator(errors, context, random);
      smoothColumns.putAll(Maps.filterKeys(replicator.getVariables(), Call.class::isInstance));
      inputs.add(replicator);
      return new PlanNode.Input(inputs.size() - 1, replicator.getOutputs());
    }

    /** A smooth expression has its own error, since those of its totals are correlated. */
    PlanNode readSmoothColumns(PlanNode node) {
      Set<Variable> available = new HashSet<>();
      node.getInputs().forEach(input -> available.addAll(input.getOutputs()));
      return Plans.mapExpressions(
          node,
          root ->
              Expressions.transformBottomUp(
                  root,
                  expression -> {
                    Variable column = smoothColumns.get(expression);
                    return column != null && available.contains(column)
                        ? createCast(column, expression.type())
                        : expression;
                  }));
    }

    private PlanNode passSign(PlanNode.Aggregate aggregate) {
      Variable sign = findSign(aggregate.input()).orElse(null);
      if (sign == null) {
        return aggregate;
      }
      AggregateCall first =
          AggregateCall.createCall(
              context.createVariable("sign", DataType.DOUBLE), AggregateFunction.ANY_VALUE, sign);
      return Plans.appendAssignments(
          new PlanNode.Aggregate(
              aggregate.input(),
              aggregate.keys(),
              Stream.concat(aggregate.calls().stream(), Stream.of(first)).toList()),
          List.of(new Assignment(sign, first.output())));
    }

    /** Returns the sign of the input with the most groups among those that {@code node} has. */
    Optional<Variable> findSign(PlanNode node) {
      return inputs.stream()
          .filter(input -> node.getOutputs().contains(input.getSign()))
          .max(Comparator.comparingInt(input -> input.getErrors().getGroupCount()))
          .map(GroupReplicator::getSign);
    }

    private boolean isSign(Variable variable) {
      return inputs.stream().anyMatch(input -> input.getSign().equals(variable));
    }
  }
}
