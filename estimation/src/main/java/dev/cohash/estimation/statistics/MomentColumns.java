package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PartitionAttribute;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.manifest.Covariate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Builds the aggregates that reduce the per-unit values of totals to their moments. */
final class MomentColumns {
  /** Squares of doubles outside this range would raise an overflow or underflow error. */
  private static final double MAX_MAGNITUDE = 1e100;

  /** Receives each column, which is {@code function(term)} over the sampling units. */
  interface ColumnSink {
    void addColumn(Variable output, AggregateFunction function, Expression term);
  }

  private final MomentDesign design;
  private final VariableAllocator variables;
  private final ColumnSink sink;
  private final Expression isOutlier;
  private final Supplier<Variable> partitionIndex = Suppliers.memoize(this::addPartitionIndex);
  private final List<PartitionAttribute> attributes = new ArrayList<>();
  private final List<Assignment> assignments = new ArrayList<>();
  private final Map<Covariate, Expression> covariates = new HashMap<>();

  /** For each total, its value in a unit as a double; NULL in an outlier partition. */
  private final Map<Variable, Variable> scaledValues = new LinkedHashMap<>();

  MomentColumns(MomentDesign design, VariableAllocator variables, ColumnSink sink) {
    this.design = design;
    this.variables = variables;
    this.sink = sink;
    isOutlier = design.outliers().isEmpty() ? Literal.FALSE : createOutlierTest();
  }

  /** Adds the moments of {@code call}, whose result in one unit is {@code partitionValue}. */
  Measure addMeasure(AggregateCall call, Variable partitionValue, Covariate covariate) {
    Expression encoded = encodeSafely(partitionValue);
    Variable value = variables.createVariable("y", DataType.DOUBLE);
    assignments.add(new Assignment(value, keepWhere(negatePredicate(isOutlier), encoded)));
    scaledValues.put(call.output(), value);
    Map<Covariate, Variable> covariateProducts = new HashMap<>();
    Function<Covariate, Variable> addProduct =
        size ->
            addMoment(
                "xy",
                AggregateFunction.SUM,
                createProduct(covariates.computeIfAbsent(size, this::addAttributes), value));
    covariateProducts.computeIfAbsent(covariate, addProduct);
    if (design.isLinearized(call.output())) {
      covariateProducts.computeIfAbsent(design.rowCovariate(), addProduct);
    }
    Expression magnitude =
        call.function() == AggregateFunction.COUNT
            ? value
            : applyFunction(ScalarFunction.ABS, value);
    Expression outlierValue = keepWhere(isOutlier, encoded);
    return new Measure(
        call.output(),
        covariate,
        addMoment("yy", AggregateFunction.SUM, createProduct(value, value)),
        covariateProducts,
        addMoment("max_y", AggregateFunction.MAX, magnitude),
        design.outliers().isEmpty()
            ? null
            : addMoment("outlier_y", AggregateFunction.SUM, outlierValue),
        design.outliers().isEmpty()
            ? null
            : addMoment(
                "outlier_yy", AggregateFunction.SUM, createProduct(outlierValue, outlierValue)),
        design.conditionalTotals().contains(call.output())
            ? addMoment(
                "units", AggregateFunction.SUM, keepWhere(createNot(isEqual(encoded, ZERO)), ONE))
            : null);
  }

  /**
   * Adds, after all measures, the sum of products of each pair of totals in a smooth expression.
   */
  Map<Set<Variable>, Variable> addProducts() {
    Map<Set<Variable>, Variable> products = new HashMap<>();
    for (Expression expression : design.smoothExpressions()) {
      for (Set<Variable> pair : Sets.combinations(Expressions.getVariables(expression), 2)) {
        Expression[] factors = pair.stream().map(scaledValues::get).toArray(Expression[]::new);
        products.computeIfAbsent(
            Set.copyOf(pair),
            _ ->
                addMoment(
                    "yz", AggregateFunction.SUM, applyFunction(ScalarFunction.MULTIPLY, factors)));
      }
    }
    return products;
  }

  /** Adds, after all measures, the columns of {@link UnitBlocks}. */
  UnitBlocks addBlocks() {
    Variable block = variables.createVariable("block", DataType.DOUBLE);
    Expression remainder =
        Call.createCall(
            DataType.INTEGER,
            ScalarFunction.MODULO,
            partitionIndex.get(),
            new Literal(DataType.INTEGER, (long) UnitBlocks.COUNT));
    assignments.add(
        new Assignment(
            block,
            selectCase(isOutlier, createDouble(-1), ValueEncoding.encodeExpression(remainder))));
    Map<Variable, List<Variable>> totals = new HashMap<>();
    scaledValues.forEach(
        (total, value) ->
            totals.put(
                total,
                IntStream.range(0, UnitBlocks.COUNT)
                    .mapToObj(
                        index ->
                            addMoment(
                                "block_y",
                                AggregateFunction.SUM,
                                keepWhere(isEqual(block, createDouble(index)), value)))
                    .toList()));
    return new UnitBlocks(
        addMoment("first_block", AggregateFunction.MIN, block),
        addMoment("last_block", AggregateFunction.MAX, block),
        totals);
  }

  /**
   * Returns the rows of {@code local} in all partitions, with the variables that the terms read.
   */
  PlanNode readPartitions(PlanNode local) {
    return Plans.appendAssignments(new PlanNode.ForEachPartition(local, attributes), assignments);
  }

  private Variable addPartitionIndex() {
    Variable index = variables.createVariable("partition", DataType.INTEGER);
    attributes.add(new PartitionAttribute.PartitionIndex(index));
    return index;
  }

  private Expression createOutlierTest() {
    List<Expression> operands = new ArrayList<>(List.of(partitionIndex.get()));
    design.outliers().stream()
        .forEach(partition -> operands.add(new Literal(DataType.INTEGER, (long) partition)));
    return new Call(DataType.BOOLEAN, ScalarFunction.IN, operands);
  }

  private Expression addAttributes(Covariate covariate) {
    List<PartitionAttribute> terms =
        covariate.createAttributes(() -> variables.createVariable("x", DataType.DOUBLE));
    attributes.addAll(terms);
    return terms.stream()
        .<Expression>map(PartitionAttribute::output)
        .reduce(DoubleExpressions::createSum)
        .orElseThrow();
  }

  private Variable addMoment(String name, AggregateFunction function, Expression term) {
    Variable output = variables.createVariable(name, DataType.DOUBLE);
    sink.addColumn(output, function, term);
    return output;
  }

  private static Expression encodeSafely(Variable value) {
    if (value.type().kind() == TypeKind.NUMERIC) {
      return applyFunction(ScalarFunction.SATURATED_DOUBLE, value);
    }
    Expression encoded = ValueEncoding.encodeExpression(value);
    if (!value.type().kind().isFloatingPoint()) {
      return encoded;
    }
    Expression magnitude = applyFunction(ScalarFunction.ABS, encoded);
    return selectCase(
        isLess(magnitude, createDouble(1 / MAX_MAGNITUDE)),
        ZERO,
        selectCase(isLess(createDouble(MAX_MAGNITUDE), magnitude), PLUS_INFINITY, encoded));
  }
}
