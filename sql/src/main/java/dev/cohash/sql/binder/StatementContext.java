package dev.cohash.sql.binder;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.catalog.View;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.QueryEvaluator;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.function.FunctionContext;
import dev.cohash.sql.function.Operators;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.system.CatalogNames;
import dev.cohash.sql.system.RelationConstants;
import dev.cohash.sql.system.SystemCatalog;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Parameters;
import dev.cohash.sql.type.PseudoTypeEraser;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The state that all parts of the binder share while they bind one statement. */
final class StatementContext {
  private static final Supplier<SecureRandom> SEED_SOURCE = Suppliers.memoize(SecureRandom::new);

  private final FunctionContext functionContext;
  private final Parameters parameters;
  private final AccessControl access;
  private final QueryEvaluator evaluator;
  private final RelationConstants constants;
  private final List<PlanNode> fromItems = new ArrayList<>();
  private final VariableAllocator variables = new VariableAllocator();
  private final Set<Variable> aggregateDependents = new HashSet<>();
  private final Set<View.Dependency> dependencies = new LinkedHashSet<>();
  private final Set<Variable> groupingSetInputs = new HashSet<>();
  private final SharedDependences sharedDependences = new SharedDependences();
  private final Map<Variable, Expression> mergedColumns = new HashMap<>();
  private final Map<RelationName, List<Field>> dependencyFields = new LinkedHashMap<>();
  private final Set<Variable> changedColumns = new HashSet<>();
  private final IdentityHashMap<Object, Long> randomSeeds = new IdentityHashMap<>();
  private final IdentityHashMap<QualifiedName, ParsedQuery> viewQueries = new IdentityHashMap<>();
  private final Set<SqlFunction.Signature> functions = new LinkedHashSet<>();
  private final Deque<SqlFunction> inlinedFunctions = new ArrayDeque<>();
  private final Map<RelationName, List<? extends List<?>>> systemTableRows = new HashMap<>();
  private int seedRequestCount;
  private int randomCallCount;
  private boolean isDefiningExpression;
  private boolean resolvesOverloads = true;
  private int evaluationCount;
  private boolean readsUserTable;
  private boolean readsTemporaryTable;
  private int nestingDepth;
  private int expressionCount;
  private int relationCount;

  StatementContext(
      BindContext session,
      Parameters parameters,
      QueryEvaluator evaluator,
      boolean isViewDefinition) {
    this.evaluator = evaluator;
    SystemCatalog systemCatalog = new SystemCatalog(session);
    this.parameters = parameters;
    access = new AccessControl(session, systemCatalog, isViewDefinition);
    constants = new RelationConstants(systemCatalog);
    this.functionContext =
        new FunctionContext(
            session,
            systemCatalog,
            new Coercer(
                session.getInputSettings(),
                session.literalSettings(),
                parameters,
                new CatalogNames(systemCatalog, constants),
                session.dependenceListener()));
  }

  FunctionContext getFunctionContext() {
    return functionContext;
  }

  Catalog getCatalog() {
    return functionContext.session().catalog();
  }

  Coercer getCoercer() {
    return functionContext.coercer();
  }

  Operators getOperators() {
    return new Operators(functionContext);
  }

  /** Returns the seed of {@code syntaxNode}. All references to a WITH query bind the same nodes. */
  long getRandomSeed(Object syntaxNode) {
    seedRequestCount++;
    return randomSeeds.computeIfAbsent(syntaxNode, _ -> SEED_SOURCE.get().nextLong());
  }

  /** Increases whenever a call of {@code random()} or a TABLESAMPLE is bound. */
  int getSeedRequestCount() {
    return seedRequestCount;
  }

  void countRandomCall() {
    randomCallCount++;
  }

  /**
   * Increases whenever a call of {@code random()} is bound that must give new numbers if the
   * enclosing query runs again.
   */
  int getRandomCallCount() {
    return randomCallCount;
  }

  /** Binds a query that keeps its random numbers, however often the enclosing query runs. */
  <T> T bindEvaluatedOnce(Supplier<T> binding) {
    int savedCount = randomCallCount;
    T result = binding.get();
    randomCallCount = savedCount;
    return result;
  }

  /** Binds a DEFAULT or CHECK expression that the statement defines, as opposed to a stored one. */
  Expression bindDefinition(Supplier<Expression> binding) {
    isDefiningExpression = true;
    Expression result = binding.get();
    isDefiningExpression = false;
    return result;
  }

  /** Binds the DEFAULT or CHECK expression {@code definition} by the rules of its creation. */
  Expression bindAsDefined(Column.Default definition, Supplier<Expression> binding) {
    resolvesOverloads = definition.resolvesOverloads();
    try {
      return getCoercer().applyInputSettings(definition.getInputSettings(), binding);
    } finally {
      resolvesOverloads = true;
    }
  }

  /** Returns the context for the functions and operators that are written in {@code scope}. */
  FunctionContext getFunctionContext(Scope scope) {
    SqlFunction caller = getInlinedFunctions().peek();
    View view = scope.view();
    return functionContext.withOverloadResolution(
        caller != null
            ? caller.resolvesOverloads()
            : view != null ? view.resolvesOverloads() : resolvesOverloads);
  }

  boolean isDefiningExpression() {
    return isDefiningExpression;
  }

  /** Returns the same rows for each reference to {@code table}. */
  List<? extends List<?>> getRows(SystemTable table) {
    return systemTableRows.computeIfAbsent(table.getQualifiedName(), _ -> table.rows().get());
  }

  /**
   * Returns the query of the view that {@code reference} names. Each reference has its own syntax
   * nodes, and so its own seeds, however often a WITH query that contains it is bound.
   */
  ParsedQuery getViewQuery(QualifiedName reference, Supplier<ParsedQuery> parser) {
    return viewQueries.computeIfAbsent(reference, _ -> parser.get());
  }

  Parameters getParameters() {
    return parameters;
  }

  Variable createVariable(String name, DataType type) {
    return variables.createVariable(name, type);
  }

  /** Returns {@code plan} with new variables, and adds them to {@code copies}. */
  PlanNode copyPlan(PlanNode plan, Map<Variable, Variable> copies) {
    return Plans.transformBottomUp(
        plan,
        node ->
            Plans.mapVariables(
                Plans.mapExpressions(node, expression -> copyExpression(expression, copies)),
                variable ->
                    copies.computeIfAbsent(
                        variable, _ -> createVariable(variable.name(), variable.type()))));
  }

  private Expression copyExpression(Expression expression, Map<Variable, Variable> copies) {
    return Expressions.transformBottomUp(
        expression,
        operand ->
            switch (operand) {
              case Variable variable -> copies.getOrDefault(variable, variable);
              case Subquery subquery -> subquery.replacePlan(copyPlan(subquery.plan(), copies));
              case Literal _, Call _ -> operand;
            });
  }

  /** Creates a variable whose values come from {@code sources}. */
  Variable deriveVariable(String name, DataType type, List<? extends Expression> sources) {
    return sources.stream().anyMatch(this::dependsOnAggregate)
        ? createAggregateVariable(name, type)
        : createVariable(name, type);
  }

  /** Creates the output of an aggregate or window function of the query text. */
  Variable createAggregateVariable(String name, DataType type) {
    Variable variable = createVariable(name, type);
    aggregateDependents.add(variable);
    return variable;
  }

  boolean dependsOnAggregate(Expression expression) {
    return Expressions.containsMatch(
        expression,
        operand ->
            switch (operand) {
              case Variable variable -> aggregateDependents.contains(variable);
              case Subquery.Exists _, Literal _, Call _ -> false;
              case Subquery subquery ->
                  subquery.plan().getOutputs().stream().anyMatch(aggregateDependents::contains);
            });
  }

  void recordUserTable() {
    readsUserTable = true;
  }

  SystemCatalog getSystemCatalog() {
    return functionContext.systemCatalog();
  }

  RelationResolver getResolver() {
    return new RelationResolver(getSystemCatalog(), getCatalog(), access);
  }

  RelationConstants getConstants() {
    return constants;
  }

  AccessControl getAccess() {
    return access;
  }

  void recordTemporaryTable() {
    readsUserTable = true;
    readsTemporaryTable = true;
  }

  boolean readsTemporaryTable() {
    return readsTemporaryTable;
  }

  /** Records a table or view that the statement's own text names. */
  void recordDependency(View.Dependency dependency) {
    dependencies.add(dependency);
  }

  List<View.Dependency> getDependencies() {
    return List.copyOf(dependencies);
  }

  /** Records a SQL function that the statement's own text calls. */
  void recordFunction(SqlFunction.Signature function) {
    functions.add(function);
  }

  List<SqlFunction.Signature> getFunctions() {
    return List.copyOf(functions);
  }

  /** Returns the mutable stack of the functions whose bodies are being bound. */
  Deque<SqlFunction> getInlinedFunctions() {
    return inlinedFunctions;
  }

  void recordColumns(RelationName relationName, List<Field> fields) {
    dependencyFields.put(relationName, fields);
  }

  /**
   * Stands for a column that was dropped, renamed or retyped since a temporary view was created.
   */
  Variable createChangedColumn(Column original) {
    Variable variable = createVariable(original.name(), original.type());
    changedColumns.add(variable);
    return variable;
  }

  boolean readsChangedColumn(PlanNode plan) {
    return !changedColumns.isEmpty()
        && !Collections.disjoint(Plans.getFreeVariables(plan), changedColumns);
  }

  /** Returns the columns of each permanent table or view that the statement's own text names. */
  Map<RelationName, List<Column>> getDependencyColumnNames() {
    return Map.copyOf(
        Maps.transformValues(
            dependencyFields,
            fields ->
                fields.stream()
                    .map(field -> new Column(field.name(), field.value().type(), true))
                    .toList()));
  }

  /** Records that the column {@code variable} of a USING join stands for {@code value}. */
  void recordMergedColumn(Variable variable, Expression value) {
    if (!variable.equals(value)) {
      mergedColumns.put(variable, value);
    }
  }

  Optional<Expression> findMergedValue(Variable variable) {
    return Optional.ofNullable(mergedColumns.get(variable));
  }

  void recordFromItem(PlanNode plan) {
    fromItems.add(plan);
  }

  /** Returns the innermost item of a FROM clause that outputs {@code variable}. */
  Optional<PlanNode> findFromItem(Variable variable) {
    return fromItems.stream().filter(plan -> plan.getOutputs().contains(variable)).findFirst();
  }

  /** Records that an enclosing query may read each of {@code variables} as NULL in some groups. */
  void recordGroupingSetInputs(List<Variable> inputs) {
    groupingSetInputs.addAll(inputs);
  }

  boolean isGroupingSetInput(Variable variable) {
    return groupingSetInputs.contains(variable);
  }

  /** Returns whether an outer join that has been bound may replace {@code variable} by NULL. */
  boolean isNullExtended(Variable variable) {
    Predicate<PlanNode> extendsVariable =
        node ->
            node instanceof PlanNode.Join join
                && (join.type() == JoinType.FULL
                    ? join.getOutputs().contains(variable)
                    : join.type() == JoinType.LEFT && join.right().getOutputs().contains(variable));
    return fromItems.stream()
        .filter(plan -> plan.getOutputs().contains(variable))
        .skip(1)
        .anyMatch(plan -> Plans.containsMatch(plan, extendsVariable));
  }

  /**
   * Runs {@code input} now, and returns the values of {@code outputs} in at most {@code
   * maxRowCount} rows. The statement's other queries may have subplans in common with it.
   */
  Batch evaluatePlan(PlanNode input, List<Variable> outputs, long maxRowCount) {
    evaluationCount++;
    sharedDependences.recordPlan(input);
    return evaluator.evaluateQuery(
        createQueryPlan(
            new PlanNode.Limit(input, 0, maxRowCount),
            Field.fromVariables(outputs),
            // The rows become constants, whose order the planner takes as fixed. But each reference
            // to an enclosing WITH query evaluates them again.
            Set.of(OrderDependence.TIES)));
  }

  int getEvaluationCount() {
    return evaluationCount;
  }

  /** Runs {@code binding} for text that was bound before, and so counts toward no limit again. */
  <T> T repeatBinding(Supplier<T> binding) {
    int savedExpressionCount = expressionCount;
    int savedRelationCount = relationCount;
    int savedItemCount = fromItems.size();
    expressionCount = 0;
    relationCount = 0;
    T result = binding.get();
    expressionCount = savedExpressionCount;
    relationCount = savedRelationCount;
    fromItems.subList(savedItemCount, fromItems.size()).clear();
    return result;
  }

  void countExpression() {
    Checkpoints.passCheckpoint();
    Limits.EXPRESSION_COUNT.checkCount(++expressionCount);
  }

  void countRelation() {
    Checkpoints.passCheckpoint();
    Limits.RELATION_COUNT.checkCount(++relationCount);
  }

  /** Runs {@code binding} one nesting level deeper. */
  <T> T bindNested(Supplier<T> binding) {
    Limits.NESTING_DEPTH.checkCount(++nestingDepth);
    T result = binding.get();
    nestingDepth--;
    return result;
  }

  /** Returns the plan of a whole query, whose outputs are {@code outputs}. */
  QueryPlan createQueryPlan(PlanNode input, List<Field> outputs) {
    return createQueryPlan(input, outputs, Set.of());
  }

  private QueryPlan createQueryPlan(
      PlanNode input, List<Field> outputs, Set<OrderDependence> removedDependences) {
    PlanNode root =
        projectFields(
            input, outputs.stream().map(field -> new Field(field.name(), field.value())).toList());
    return new QueryPlan(
            PseudoTypeEraser.erasePlan(access.getBarriers().removeIfLeakproof(root)),
            outputs.stream()
                .map(
                    field ->
                        new QueryPlan.OutputColumn(
                            field.name(), dependsOnAggregate(field.value()), field.role()))
                .toList(),
            readsUserTable,
            variables,
            Set.copyOf(Sets.union(removedDependences, sharedDependences.findDependences(root))))
        .withDisclosure(access.getDisclosure());
  }

  /**
   * Returns whether {@code node} depends on row order, and may have a copy that has already run.
   */
  boolean isSharedDependence(PlanNode node) {
    return sharedDependences.findDependences(node).stream()
        .anyMatch(dependence -> dependence.appliesTo(node));
  }

  /** Returns a plan that outputs one new variable for each of {@code fields}. */
  PlanNode projectFields(PlanNode input, List<Field> fields) {
    List<Assignment> assignments = new ArrayList<>();
    for (Field field : fields) {
      Expression value = getCoercer().resolveUnknown(field.getPlainValue());
      assignments.add(
          new Assignment(deriveVariable(field.name(), value.type(), List.of(value)), value));
    }
    return new PlanNode.Project(input, List.copyOf(assignments));
  }
}
