package dev.cohash.engine;

import static dev.cohash.common.plan.Call.createCall;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Generates plans over {@link TestDatabase} whose results are deterministic. Variables with the
 * same name and type have the same domain, and are joined with each other.
 */
final class RandomPlans {
  private static final List<ScalarFunction> COMPARISONS =
      List.of(
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.GREATER_OR_EQUAL);

  private final Random random;
  private final VariableAllocator variables = new VariableAllocator();

  RandomPlans(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  PlanNode createPlan(int depth) {
    if (depth <= 0) {
      return createScan(chooseElement(TestDatabase.TABLES));
    }
    PlanNode input = createPlan(depth - 1);
    return switch (random.nextInt(16)) {
      case 0, 1 -> new PlanNode.Filter(input, createPredicate(input.getOutputs()));
      case 2 -> createProject(input, List.of());
      case 3, 4, 5, 6 -> createAggregate(input);
      case 7 -> createTopN(input);
      case 8 -> createWindow(input);
      case 9 -> random.nextBoolean() ? createExpand(input) : createUnion(input);
      default -> createJoin(input, createPlan(random.nextInt(depth)));
    };
  }

  PlanNode createScan(Table table) {
    PlanNode scan = createPlainScan(table);
    return random.nextInt(3) == 0
        ? new PlanNode.Filter(scan, createPredicate(scan.getOutputs()))
        : scan;
  }

  PlanNode.Scan createPlainScan(Table table) {
    List<Variable> outputs =
        table.columns().stream()
            .map(column -> variables.createVariable(column.name(), column.type()))
            .toList();
    return new PlanNode.Scan(
        table.id(), IntStream.range(0, outputs.size()).boxed().toList(), outputs);
  }

  /** Tests a nullable integer, which is narrow in orders and wide in lines. */
  PlanNode createListFilter() {
    boolean readsOrders = random.nextInt(4) > 0;
    PlanNode scan = createScan(readsOrders ? TestDatabase.ORDERS : TestDatabase.LINES);
    return new PlanNode.Filter(scan, createListTest(scan.getOutputs().get(readsOrders ? 3 : 4)));
  }

  PlanNode createJoin(PlanNode left, PlanNode right) {
    List<JoinKey> candidates = new ArrayList<>();
    for (Variable leftKey : left.getOutputs()) {
      for (Variable rightKey : right.getOutputs()) {
        if (leftKey.name().equals(rightKey.name()) && leftKey.type().equals(rightKey.type())) {
          candidates.add(new JoinKey(leftKey, rightKey, random.nextInt(10) == 0));
        }
      }
    }
    List<JoinKey> keys = new ArrayList<>(chooseElements(candidates, random.nextInt(4) / 3));
    candidates.stream().findFirst().ifPresent(keys::add);
    Expression condition =
        switch (random.nextInt(6)) {
          case 0 -> createPredicate(left.getOutputs());
          case 1 -> createPredicate(right.getOutputs());
          case 2 ->
              candidates.isEmpty()
                  ? Literal.TRUE
                  : createComparison(candidates.getLast().left(), candidates.getLast().right());
          default -> Literal.TRUE;
        };
    JoinType type =
        random.nextInt(3) == 0 ? JoinType.INNER : chooseElement(List.of(JoinType.values()));
    return new PlanNode.Join(type, left, right, keys, condition);
  }

  /** Returns orders, lines, or lines grouped by order; the first output is the order id. */
  PlanNode createOrderRelation() {
    PlanNode scan = createScan(random.nextInt(3) == 0 ? TestDatabase.ORDERS : TestDatabase.LINES);
    List<Variable> layout = scan.getOutputs();
    return random.nextInt(3) == 0
        ? new PlanNode.Aggregate(scan, layout.subList(0, 1), List.of(createAggregateCall(layout)))
        : scan;
  }

  /** Returns customers, orders, or orders or lines grouped by customer. */
  PlanNode createCustomerRelation() {
    int choice = random.nextInt(5);
    PlanNode orders = createScan(choice == 0 ? TestDatabase.CUSTOMERS : TestDatabase.ORDERS);
    Variable customerId = orders.getOutputs().get(choice == 0 ? 0 : 1);
    PlanNode rows = choice < 3 ? orders : createJoin(createScan(TestDatabase.LINES), orders);
    return choice < 2 || !rows.getOutputs().contains(customerId)
        ? rows
        : new PlanNode.Aggregate(
            rows, List.of(customerId), List.of(createAggregateCall(rows.getOutputs())));
  }

  PlanNode createAggregate(PlanNode input) {
    List<Variable> layout = input.getOutputs();
    List<Variable> keys = new ArrayList<>(chooseElements(layout, random.nextInt(4)));
    if (random.nextInt(3) == 0) {
      List<Variable> ids = layout.stream().filter(v -> v.name().endsWith("_id")).toList();
      keys = new ArrayList<>(chooseElements(ids, 1));
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      calls.add(createAggregateCall(layout));
    }
    for (Variable key : chooseElements(keys, random.nextInt(2))) {
      calls.add(AggregateCall.createCall(copyVariable(key), AggregateFunction.ANY_VALUE, key));
    }
    return new PlanNode.Aggregate(input, keys, calls);
  }

  /** Counts a nullable column of orders over their lines, as a split key's plan does. */
  PlanNode createParentValueCounts() {
    PlanNode orders = createScan(TestDatabase.ORDERS);
    PlanNode rows = createJoin(createScan(TestDatabase.LINES), orders);
    List<Variable> layout = rows.getOutputs();
    Variable parentValue = orders.getOutputs().getLast();
    Variable value = layout.contains(parentValue) ? parentValue : layout.get(2);
    List<Expression> operands = new ArrayList<>(List.of(value));
    random.longs(60, 0, 300).forEach(id -> operands.add(new Literal(value.type(), id)));
    Expression isListed = new Call(DataType.BOOLEAN, ScalarFunction.IN, operands);
    Expression filter =
        Expressions.createAnd(
            Expressions.createNot(isListed),
            random.nextBoolean() ? Literal.TRUE : createPredicate(layout));
    Variable key = chooseElement(layout);
    Variable count = variables.createVariable("count", DataType.BIGINT);
    if (random.nextInt(3) == 0) {
      return new PlanNode.Aggregate(
          rows, List.of(key), List.of(createDistinctCount(count, value, filter)));
    }
    Literal absent = Expressions.createNull(value.type());
    List<Expression> totals = List.of(key, Expressions.createBigint(0), absent, value, filter);
    List<Expression> listed =
        List.of(
            key,
            Expressions.createBigint(1),
            Expressions.createGuardedValue(isListed, value),
            absent,
            Expressions.createNull(DataType.BOOLEAN));
    List<Variable> outputs =
        totals.stream().map(item -> variables.createVariable("output", item.type())).toList();
    return new PlanNode.Aggregate(
        new PlanNode.Expand(rows, outputs, List.of(totals, listed)),
        outputs.subList(0, 3),
        List.of(createDistinctCount(count, outputs.get(3), outputs.get(4))));
  }

  private static AggregateCall createDistinctCount(
      Variable output, Variable value, Expression filter) {
    return new AggregateCall(
        output, AggregateFunction.COUNT, List.of(value), true, filter, List.of());
  }

  private AggregateCall createAggregateCall(List<Variable> layout) {
    Variable argument = random.nextInt(4) == 0 ? layout.getFirst() : chooseElement(layout);
    DataType type = argument.type();
    AggregateFunction function = AggregateFunction.COUNT;
    List<Expression> arguments = List.of(argument);
    List<SortKey> orderBy = List.of();
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> function = type.kind().isNumber() ? AggregateFunction.SUM : function;
      case 3 -> function = AggregateFunction.MIN;
      case 4 -> function = AggregateFunction.MAX;
      case 5 -> {
        boolean isDouble = type.kind() == TypeKind.DOUBLE;
        function = isDouble ? AggregateFunction.PERCENTILE_CONT : AggregateFunction.PERCENTILE_DISC;
        arguments = List.of(argument, Expressions.createDouble(0.5));
      }
      case 6 -> {
        function = AggregateFunction.ARRAY_AGG;
        orderBy = createSortKeys(List.of(argument));
      }
      case 7 -> arguments = List.of();
      case 8 ->
          function = type.kind() == TypeKind.DOUBLE ? AggregateFunction.REPRODUCIBLE_SUM : function;
      default -> {}
    }
    DataType outputType =
        switch (function) {
          case COUNT -> DataType.BIGINT;
          case SUM -> getSumType(type);
          case ARRAY_AGG -> DataType.createArray(type);
          default -> type;
        };
    return new AggregateCall(
        variables.createVariable("aggregate", outputType),
        function,
        arguments,
        !arguments.isEmpty() && random.nextInt(3) == 0,
        random.nextInt(4) == 0 ? createPredicate(layout) : null,
        orderBy);
  }

  private static DataType getSumType(DataType type) {
    return switch (type.kind()) {
      case INTEGER -> DataType.BIGINT;
      case DOUBLE -> type;
      default -> DataType.createNumeric(DataType.UNSPECIFIED, type.scale());
    };
  }

  /** Passes the variables with {@code keptNames} through. */
  PlanNode createProject(PlanNode input, List<String> keptNames) {
    List<Assignment> assignments = new ArrayList<>();
    for (Variable variable : input.getOutputs()) {
      Expression expression = variable;
      if (keptNames.contains(variable.name())) {
        assignments.add(new Assignment(variable, variable));
        continue;
      }
      if (variable.type().kind().isInteger() && random.nextInt(3) == 0) {
        Literal modulus = new Literal(variable.type(), 7L);
        expression = createCall(variable.type(), ScalarFunction.MODULO, variable, modulus);
      }
      boolean keepsVariable = expression.equals(variable) && random.nextBoolean();
      assignments.add(
          new Assignment(keepsVariable ? variable : copyVariable(variable), expression));
    }
    return new PlanNode.Project(input, assignments);
  }

  private PlanNode createTopN(PlanNode input) {
    return new PlanNode.Limit(
        new PlanNode.Sort(input, createSortKeys(input.getOutputs())),
        chooseElement(List.of(0, 0, 3, 8300)),
        random.nextInt(5) == 0 ? null : chooseElement(List.of(0L, 1L, 20L, 20L, 8300L)));
  }

  PlanNode createExpand(PlanNode input) {
    List<Variable> layout = input.getOutputs();
    List<Expression> masked = new ArrayList<>(layout);
    masked.replaceAll(item -> random.nextBoolean() ? item : Expressions.createNull(item.type()));
    return new PlanNode.Expand(
        input,
        layout.stream().map(this::copyVariable).toList(),
        List.of(masked, List.copyOf(layout)));
  }

  private PlanNode createUnion(PlanNode input) {
    List<Variable> layout = input.getOutputs();
    return new PlanNode.UnionAll(
        List.of(new PlanNode.Filter(input, createPredicate(layout)), input),
        layout.stream().map(this::copyVariable).toList());
  }

  private PlanNode createWindow(PlanNode input) {
    List<Variable> layout = input.getOutputs();
    Variable argument = chooseElement(layout);
    WindowCall.Function function = chooseElement(List.of(WindowCall.Function.values()));
    if (function == WindowCall.Function.SUM && !argument.type().kind().isNumber()) {
      function = WindowCall.Function.COUNT;
    }
    Literal two = Expressions.createBigint(2);
    List<Expression> arguments =
        switch (function) {
          case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> List.of();
          case NTILE -> List.of(Expressions.createBigint(3));
          case LAG, LEAD -> List.of(argument, two, argument);
          case NTH_VALUE -> List.of(argument, two);
          default -> List.of(argument);
        };
    DataType type =
        switch (function) {
          case ROW_NUMBER, RANK, DENSE_RANK, NTILE, COUNT -> DataType.BIGINT;
          case PERCENT_RANK, CUME_DIST -> DataType.DOUBLE;
          case SUM -> getSumType(argument.type());
          default -> argument.type();
        };
    WindowCall.Unit unit = chooseElement(List.of(WindowCall.Unit.ROWS, WindowCall.Unit.GROUPS));
    boolean allowsTies =
        switch (function) {
          case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
          case COUNT, SUM, MIN, MAX -> unit == WindowCall.Unit.GROUPS;
          default -> false;
        };
    List<WindowCall.BoundKind> kinds = List.of(WindowCall.BoundKind.values());
    WindowCall.Frame frame =
        new WindowCall.Frame(
            unit,
            new WindowCall.Bound(chooseElement(kinds.subList(0, 4)), two),
            new WindowCall.Bound(chooseElement(kinds.subList(1, 5)), Expressions.createBigint(3)));
    // Rounding makes sums of fractions depend on the order, so they are used only at the root.
    Variable output = variables.createVariable("window", type);
    PlanNode window =
        new PlanNode.Window(
            input,
            chooseElements(layout, random.nextInt(3)),
            createSortKeys(allowsTies ? chooseElements(layout, 1) : layout),
            List.of(new WindowCall(output, function, arguments, frame)));
    boolean isFraction = arguments.isEmpty() && type.equals(DataType.DOUBLE);
    return isFraction
        ? Plans.selectOutputs(new PlanNode.Filter(window, createPredicate(List.of(output))), layout)
        : window;
  }

  private List<SortKey> createSortKeys(List<Variable> layout) {
    return chooseElements(layout, layout.size()).stream()
        .map(variable -> new SortKey(variable, random.nextBoolean(), random.nextBoolean()))
        .toList();
  }

  private Expression createPredicate(List<Variable> layout) {
    if (random.nextInt(4) == 0) {
      return Expressions.createAnd(createPredicate(layout), createPredicate(layout));
    }
    Variable variable = chooseElement(layout);
    DataType type = variable.type();
    if (type.kind().isInteger() && random.nextInt(4) == 0) {
      return createListTest(variable);
    }
    Literal literal =
        switch (type.kind()) {
          case INTEGER, BIGINT -> new Literal(type, (long) random.nextInt(1 << random.nextInt(24)));
          case NUMERIC ->
              new Literal(
                  DataType.createNumeric(DataType.UNSPECIFIED, 3),
                  BigDecimal.valueOf(5L * random.nextInt(400), 3));
          case DOUBLE -> new Literal(type, random.nextInt(8) / 8.0);
          case DATE -> new Literal(type, LocalDate.of(2024, 1, 1).plusDays(random.nextInt(100)));
          case TEXT -> new Literal(type, "label é " + random.nextInt(5));
          default -> Expressions.createNull(type);
        };
    if (literal.value() == null || random.nextInt(12) == 0) {
      return Expressions.createIsNull(variable);
    }
    return random.nextBoolean()
        ? createComparison(variable, literal)
        : createComparison(literal, variable);
  }

  /** Returns a filter such as those of split keys. */
  private Expression createListTest(Variable variable) {
    List<Expression> operands = new ArrayList<>(List.of(variable));
    random
        .longs(1 + random.nextInt(9), 0, 1 << random.nextInt(1, 7))
        .forEach(value -> operands.add(new Literal(variable.type(), value)));
    Expression test =
        random.nextInt(5) == 0
            ? Expressions.createIsNull(variable)
            : new Call(DataType.BOOLEAN, ScalarFunction.IN, operands);
    for (int count = random.nextInt(4); count > 0; count--) {
      test =
          random.nextInt(3) > 0
              ? createCall(DataType.BOOLEAN, ScalarFunction.NOT, test)
              : createCall(
                  DataType.BOOLEAN, ScalarFunction.OR, test, Expressions.createIsNull(variable));
    }
    return test;
  }

  private Expression createComparison(Expression left, Expression right) {
    return createCall(DataType.BOOLEAN, chooseElement(COMPARISONS), left, right);
  }

  private Variable copyVariable(Variable variable) {
    return variables.createVariable(variable.name(), variable.type());
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private <T> List<T> chooseElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }
}
