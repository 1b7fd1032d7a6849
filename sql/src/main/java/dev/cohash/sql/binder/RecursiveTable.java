package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A WITH query of the form {@code seed UNION [ALL] step}, whose step reads the query's own rows.
 * Its first reference runs the seed, and then the step on the newest rows until there are none. The
 * enclosing plan gets the result as constant rows.
 *
 * <p>If the query reads columns of enclosing queries, those are its {@code keys}. It then runs for
 * all their values at once, and each row begins with its keys.
 */
final class RecursiveTable implements CommonTable {
  private final StatementContext context;
  private final PlanNode seed;
  private final List<Variable> columns;

  /** Returns the plan of the step over the newest rows. */
  private final Function<WorkingTable, PlanNode> steps;

  private final boolean keepsDuplicates;
  private final List<Variable> keys;
  private final Supplier<Batch> rows = Suppliers.memoize(this::computeRows);

  /** The newest rows of a recursion. */
  private interface WorkingTable {
    PlanNode readRows(List<Variable> outputs);
  }

  private RecursiveTable(
      StatementContext context,
      PlanNode seed,
      List<Variable> columns,
      Function<WorkingTable, PlanNode> steps,
      List<Variable> keys,
      boolean keepsDuplicates) {
    this.context = context;
    this.seed = seed;
    this.columns = columns;
    this.steps = steps;
    this.keys = keys;
    this.keepsDuplicates = keepsDuplicates;
  }

  /** Returns empty unless {@code table} is a UNION whose last operand reads {@code table}. */
  static Optional<CommonTable> bindDefinition(
      StatementContext context, ParsedQuery.CommonTable table, Scope outer) {
    ParsedQuery query = table.query();
    if (!table.recursive()
        || !(query.body() instanceof ParsedQuery.SetOperation union)
        || union.operator() != ParsedQuery.SetOperator.UNION) {
      return Optional.empty();
    }
    QueryBinder binder = new QueryBinder(context);
    Scope scope = binder.bindCommonTables(query.commonTables(), outer);
    List<ParsedQuery> seedOperands = union.operands().subList(0, union.operands().size() - 1);
    BoundQuery seed =
        binder.bindQuery(
            ParsedQuery.fromBody(
                new ParsedQuery.SetOperation(union.operator(), true, seedOperands)),
            scope);
    List<Variable> columns =
        Field.renameFields(
                seed.fields(), table.columnNames(), "WITH query \"" + table.name() + "\"")
            .stream()
            .map(field -> context.createVariable(field.name(), widenType(field.value().type())))
            .toList();
    AtomicInteger referenceCount = new AtomicInteger();
    Function<WorkingTable, BoundQuery> stepBinder =
        workingTable ->
            binder.bindQuery(
                union.operands().getLast(),
                scope.addCommonTable(
                    table.name(),
                    () -> {
                      referenceCount.incrementAndGet();
                      List<Variable> outputs = copyVariables(context, columns);
                      return new BoundQuery(
                          workingTable.readRows(outputs), Field.fromColumns(outputs));
                    }));
    Batch placeholder = Batch.fromRows(Lists.transform(columns, Variable::type), List.of());
    int evaluationCount = context.getEvaluationCount();
    int randomCallCount = context.getRandomCallCount();
    BoundQuery boundStep = stepBinder.apply(outputs -> new PlanNode.Values(outputs, placeholder));
    if (referenceCount.get() == 0) {
      return Optional.empty();
    }
    Predicate<PlanNode> readsNewestRows =
        plan -> Plans.containsMatch(plan, node -> readsBatch(node, placeholder));
    if (context.getRandomCallCount() > randomCallCount
        || RandomCalls.containsCall(boundStep.plan(), readsNewestRows)) {
      // Every iteration would get the same numbers.
      throw createUnsupportedError(
          "random() in the recursive term of a query",
          "Compute it as a column of an earlier WITH query, or in the enclosing query.");
    }
    if (referenceCount.get() > 1 || !readsNewestRows.test(boundStep.plan())) {
      throw createError(
          SqlState.INVALID_RECURSION,
          "recursive reference to query \"%s\" must not appear more than once, or within a subquery",
          table.name());
    }
    if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
      throw createUnsupportedError(
          "ORDER BY, LIMIT or OFFSET in a recursive query", "Move it to the enclosing query.");
    }
    PlanNode seedPlan = convertOperand(context, seed, columns);
    PlanNode step = convertOperand(context, boundStep, columns);
    // A recursion inside the step runs while it is bound, and may read the newest rows.
    Function<WorkingTable, PlanNode> steps =
        context.getEvaluationCount() > evaluationCount
            ? workingTable ->
                context.repeatBinding(
                    () -> convertOperand(context, stepBinder.apply(workingTable), columns))
            : workingTable ->
                Plans.transformBottomUp(
                    step,
                    node ->
                        readsBatch(node, placeholder)
                            ? workingTable.readRows(node.getOutputs())
                            : node);
    List<Variable> keys =
        List.copyOf(Sets.union(Plans.getFreeVariables(seedPlan), Plans.getFreeVariables(step)));
    context.getAccess().protectRecursion(outer.view());
    return Optional.of(new RecursiveTable(context, seedPlan, columns, steps, keys, union.all()));
  }

  /** The copy of a plan has new variables, but the same batches. */
  @SuppressWarnings("ReferenceEquality") // Any other empty batch is equal.
  private static boolean readsBatch(PlanNode node, Batch batch) {
    return node instanceof PlanNode.Values values && values.rows() == batch;
  }

  @Override
  public BoundQuery bindReference() {
    List<Variable> outputs = copyVariables(context, columns);
    return new BoundQuery(selectRowsOfKey(rows.get(), outputs), Field.fromColumns(outputs));
  }

  /** Later rows may have more digits or characters than those of the seed. */
  private static DataType widenType(DataType type) {
    TypeKind kind = Objects.requireNonNullElse(type.elementType(), type).kind();
    return kind == TypeKind.NUMERIC || kind == TypeKind.VARCHAR
        ? Types.removeModifiers(type)
        : PaddingRestorer.getPaddedType(type);
  }

  private static PlanNode convertOperand(
      StatementContext context, BoundQuery operand, List<Variable> columns) {
    if (operand.fields().size() != columns.size()) {
      throw createError(
          SqlState.SYNTAX_ERROR, "each UNION query must have the same number of columns");
    }
    List<Field> fields = new ArrayList<>();
    for (Variable column : columns) {
      Expression value = operand.fields().get(fields.size()).getPlainValue();
      if (!Types.canCast(value.type(), column.type(), Types.CastContext.IMPLICIT)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" of a recursive query has type %s in the non-recursive term but type %s overall"
                .formatted(
                    column.name(),
                    Types.describeType(column.type()),
                    Types.describeType(value.type())),
            "Cast the output of the non-recursive term to the correct type.");
      }
      DataType type = PaddingRestorer.removePadding(column).type();
      fields.add(
          new Field(
              column.name(),
              Expressions.createCast(context.getCoercer().convertValue(value, type), type)));
    }
    BoundQuery padded =
        new PaddingRestorer(context)
            .restorePadding(new BoundQuery(operand.plan(), fields), _ -> true);
    return context.projectFields(
        padded.plan(),
        Streams.zip(
                padded.fields().stream(),
                columns.stream(),
                (field, column) ->
                    field.replaceValue(Expressions.createCast(field.value(), column.type())))
            .toList());
  }

  private Batch computeRows() {
    PlanNode keyValues = listKeyValues();
    List<DataType> types = prependKeys(seed.getOutputs()).stream().map(Variable::type).toList();
    List<Batch> batches = new ArrayList<>();
    long rowCount = 0;
    long byteCount = 0;
    PlanNode operand = seed;
    while (true) {
      List<Variable> outputs = prependKeys(operand.getOutputs());
      PlanNode plan = FromBinder.createCrossJoin(keyValues, operand);
      Batch newRows =
          keepsDuplicates
              ? evaluatePlan(plan, outputs)
              : evaluateNewRows(plan, outputs, Batch.concatenateBatches(types, batches));
      if (newRows.rowCount() == 0) {
        return Batch.concatenateBatches(types, batches);
      }
      rowCount += newRows.rowCount();
      byteCount += newRows.toBytes().length;
      Limits.RECURSIVE_ROW_COUNT.checkCount(rowCount);
      Limits.RECURSIVE_BYTE_COUNT.checkCount(byteCount);
      batches.add(newRows);
      operand = steps.apply(variables -> selectRowsOfKey(newRows, variables));
    }
  }

  /** Returns a superset of the combinations of values that {@link #keys} take. */
  private PlanNode listKeyValues() {
    PlanNode combinations = FromBinder.SINGLE_ROW;
    List<Variable> orderedKeys = new ArrayList<>();
    for (Map.Entry<PlanNode, Collection<Variable>> source :
        Multimaps.index(keys, this::getKeySource).asMap().entrySet()) {
      orderedKeys.addAll(source.getValue());
      combinations =
          FromBinder.createCrossJoin(
              combinations, listValues(source.getKey(), List.copyOf(source.getValue())));
    }
    return keys.isEmpty()
        ? combinations
        : new PlanNode.Values(orderedKeys, evaluatePlan(combinations, combinations.getOutputs()));
  }

  /**
   * Returns the distinct values of {@code sourceKeys} in {@code source}, with the NULLs that an
   * outer join or a grouping set may substitute for them.
   */
  private PlanNode listValues(PlanNode source, List<Variable> sourceKeys) {
    PlanNode values = new PlanNode.Aggregate(source, sourceKeys, List.of());
    boolean isGrouped = sourceKeys.stream().anyMatch(context::isGroupingSetInput);
    if (!isGrouped && sourceKeys.stream().noneMatch(context::isNullExtended)) {
      return values;
    }
    if (isGrouped) {
      Limits.GROUPING_SET_COUNT.checkCount(LongMath.saturatedPow(2, sourceKeys.size()));
      List<List<Expression>> choices =
          sourceKeys.stream()
              .map(key -> List.<Expression>of(key, Expressions.createNull(key.type())))
              .toList();
      values =
          new PlanNode.Expand(
              values,
              copyVariables(context, sourceKeys),
              List.copyOf(Lists.cartesianProduct(choices)));
    }
    PlanNode nulls =
        Plans.createValues(
            copyVariables(context, sourceKeys),
            List.of(Collections.nCopies(sourceKeys.size(), null)));
    List<Variable> outputs = copyVariables(context, sourceKeys);
    return new PlanNode.Aggregate(
        new PlanNode.UnionAll(List.of(values, nulls), outputs), outputs, List.of());
  }

  private PlanNode getKeySource(Variable key) {
    return context
        .findFromItem(key)
        .filter(plan -> Plans.getFreeVariables(plan).isEmpty())
        .orElseThrow(
            () ->
                createUnsupportedError(
                    "a recursive query that reads the outer value \"" + key.name() + "\"",
                    "It can read the columns of outer tables and of uncorrelated subqueries."));
  }

  private Batch evaluatePlan(PlanNode plan, List<Variable> outputs) {
    Batch result =
        context.evaluatePlan(plan, outputs, Limits.RECURSIVE_ROW_COUNT.getMaximum() + 1L);
    Limits.RECURSIVE_ROW_COUNT.checkCount(result.rowCount());
    return result;
  }

  /**
   * Returns the distinct rows of {@code input} that are not in {@code excludedRows}, ignoring
   * padding.
   */
  private Batch evaluateNewRows(PlanNode input, List<Variable> outputs, Batch excludedRows) {
    List<Variable> excluded = copyVariables(context, outputs);
    List<Variable> results = new ArrayList<>();
    List<Assignment> assignments = new ArrayList<>();
    List<Variable> groupKeys = new ArrayList<>();
    List<AggregateCall> paddedValues = new ArrayList<>();
    for (Variable output : outputs) {
      Expression value = PaddingRestorer.removePadding(output);
      Variable key =
          value.equals(output) ? output : context.createVariable(output.name(), value.type());
      assignments.add(new Assignment(key, value));
      groupKeys.add(key);
      if (!key.equals(output)) {
        Variable padded = context.createVariable(output.name(), output.type());
        assignments.add(new Assignment(output, output));
        paddedValues.add(AggregateCall.createCall(padded, AggregateFunction.ANY_VALUE, output));
        results.add(padded);
      } else {
        results.add(output);
      }
    }
    return evaluatePlan(
        new PlanNode.Join(
            JoinType.ANTI,
            new PlanNode.Aggregate(
                new PlanNode.Project(input, assignments), groupKeys, paddedValues),
            new PlanNode.Values(excluded, excludedRows),
            List.of(),
            SetOperationBuilder.createRowMatch(
                groupKeys, Lists.transform(excluded, PaddingRestorer::removePadding))),
        results);
  }

  /**
   * Returns, as {@code outputs}, those of {@code keyedRows} that belong to the current outer row.
   */
  private PlanNode selectRowsOfKey(Batch keyedRows, List<Variable> outputs) {
    List<Variable> rowKeys = copyVariables(context, keys);
    PlanNode values =
        new PlanNode.Values(Stream.concat(rowKeys.stream(), outputs.stream()).toList(), keyedRows);
    return Plans.selectOutputs(
        Plans.createFilter(values, SetOperationBuilder.createRowMatch(rowKeys, keys)), outputs);
  }

  private List<Variable> prependKeys(List<Variable> outputs) {
    return Stream.concat(keys.stream(), outputs.stream()).toList();
  }

  private static List<Variable> copyVariables(StatementContext context, List<Variable> variables) {
    return variables.stream()
        .map(variable -> context.createVariable(variable.name(), variable.type()))
        .toList();
  }
}
