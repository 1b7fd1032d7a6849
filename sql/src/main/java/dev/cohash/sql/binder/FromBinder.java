package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.type.Constants.createInteger;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.context.TemporaryView;
import dev.cohash.sql.function.SetFunction;
import dev.cohash.sql.parser.ScriptParser;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.syntax.TableReference;
import dev.cohash.sql.syntax.TableReference.JoinKind;
import dev.cohash.sql.type.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Binds the items of a FROM clause. */
final class FromBinder {
  /** The input of a SELECT without FROM. */
  static final PlanNode SINGLE_ROW = Plans.createValues(List.of(), List.of(List.of()));

  private final StatementContext context;
  private final Scope outer;

  /** The plan of FROM items, and the names of its outputs. */
  record Source(PlanNode plan, Namespace namespace) {}

  FromBinder(StatementContext context, Scope outer) {
    this.context = context;
    this.outer = outer;
  }

  static PlanNode createCrossJoin(PlanNode left, PlanNode right) {
    return left.equals(SINGLE_ROW)
        ? right
        : new PlanNode.Join(JoinType.INNER, left, right, List.of(), Literal.TRUE);
  }

  Source bindFromClause(List<TableReference> references) {
    return appendItems(new Source(SINGLE_ROW, Namespace.EMPTY), references);
  }

  /** Binds the table that a statement changes, which needs SELECT only on the columns it reads. */
  Source bindTarget(Table table, String alias) {
    Source source = bindTable(table, table.columns().size());
    Namespace.Relation relation = source.namespace().relations().getFirst();
    context.recordFromItem(source.plan());
    context.getAccess().registerColumns(table.name(), relation.fields(), null);
    String schemaName = alias.equals(relation.name()) ? table.name().schemaName() : null;
    return new Source(
        source.plan(),
        Namespace.fromRelation(
            new Namespace.Relation(schemaName, alias, relation.fields(), relation.primaryKey())));
  }

  Source appendItems(Source first, List<TableReference> references) {
    Limits.NESTING_DEPTH.checkCount(references.size());
    Source source = first;
    for (TableReference reference : references) {
      Source next = bindReference(reference, source.namespace());
      source =
          new Source(
              createCrossJoin(source.plan(), next.plan()),
              source.namespace().appendNamespace(next.namespace()));
    }
    return source;
  }

  /** {@code preceding} holds the names that a LATERAL item may refer to. */
  private Source bindReference(TableReference reference, Namespace preceding) {
    Source source =
        switch (reference) {
          case TableReference.Named named -> bindNamed(named.name());
          case TableReference.Sampled sampled -> bindSampled(sampled);
          case TableReference.Derived derived -> {
            Scope scope =
                derived.lateral() ? outer.enterQuery(preceding, Clause.FROM, null) : outer;
            yield projectQuery(new QueryBinder(context).bindQuery(derived.query(), scope));
          }
          case TableReference.Function function ->
              bindFunction(function, function.call().name().name(), preceding);
          case TableReference.Aliased aliased -> bindAliased(aliased, preceding);
          case TableReference.Join join -> context.bindNested(() -> bindJoin(join, preceding));
        };
    context.recordFromItem(source.plan());
    return source;
  }

  private Source bindAliased(TableReference.Aliased aliased, Namespace preceding) {
    Source source =
        aliased.source() instanceof TableReference.Function function
            ? bindFunction(function, aliased.alias(), preceding)
            : bindReference(aliased.source(), preceding);
    List<Field> fields =
        Field.renameFields(
            source.namespace().fields(),
            aliased.columnNames(),
            "table \"" + aliased.alias() + "\"");
    List<Expression> primaryKey =
        (aliased.source() instanceof TableReference.Named
                || aliased.source() instanceof TableReference.Sampled)
            ? source.namespace().relations().getFirst().primaryKey()
            : List.of();
    return new Source(source.plan(), Namespace.fromRelation(aliased.alias(), fields, primaryKey));
  }

  private Source bindSampled(TableReference.Sampled sampled) {
    Source source = bindNamed(sampled.name());
    if (!(source.plan() instanceof PlanNode.Scan || source.plan() instanceof PlanNode.Values)) {
      throw Errors.createUnsupportedError(
          "TABLESAMPLE of a view or WITH query", "Sample one of its tables.");
    }
    return new Source(
        new SampleBinder(context, outer).sampleRows(sampled, source.plan()), source.namespace());
  }

  private Source bindNamed(QualifiedName name) {
    context.countRelation();
    CommonTable commonTable =
        name.schemaName() == null ? outer.commonTables().get(name.name()) : null;
    if (commonTable != null) {
      return nameSource(name.name(), projectQuery(commonTable.bindReference()));
    }

    View.Dependency dependency = resolveDependency(name);
    checkNotReassigned(dependency.name());
    Optional<List<Column>> originalColumns = findOriginalColumns(dependency.name());
    Source source =
        bindRelation(
            name,
            dependency.name(),
            originalColumns.isPresent() ? Integer.MAX_VALUE : dependency.columnCount());
    Namespace.Relation relation = source.namespace().relations().getFirst();
    context.getAccess().checkRelation(dependency.name(), outer.view());
    context.getAccess().registerColumns(dependency.name(), relation.fields(), outer.view());
    if (outer.view() == null) {
      context.recordDependency(dependency);
      if (!dependency.name().isTemporary()) {
        context.recordColumns(dependency.name(), relation.fields());
      }
    }
    List<Field> fields =
        originalColumns
            .map(columns -> selectFields(relation.fields(), columns))
            .orElse(relation.fields());
    return new Source(
        source.plan(),
        Namespace.fromRelation(
            new Namespace.Relation(
                dependency.originalName().schemaName(),
                name.name(),
                fields,
                relation.primaryKey())));
  }

  /**
   * A name in a view keeps the meaning that it had when the view was created. Formats 1 to 3 do not
   * record that of a system table.
   */
  private View.Dependency resolveDependency(QualifiedName name) {
    View view = outer.view();
    boolean isUnqualified = name.schemaName() == null;
    if (view == null) {
      RelationName resolved = context.getResolver().resolveRelation(name);
      return new View.Dependency(
          resolved,
          isUnqualified,
          resolved,
          context.getSystemCatalog().getColumns(resolved).size());
    }
    RelationName systemName =
        new RelationName(requireNonNullElse(name.schemaName(), Schema.SYSTEM), name.name());
    return view.dependencies().stream()
        .filter(dependency -> dependency.matchesReference(name.schemaName(), name.name()))
        .findFirst()
        .orElse(new View.Dependency(systemName, isUnqualified, systemName, Integer.MAX_VALUE));
  }

  /** Binds the first {@code maxColumnCount} columns of a relation of any kind. */
  private Source bindRelation(QualifiedName reference, RelationName name, int maxColumnCount) {
    if (name.isTemporary()) {
      context.recordTemporaryTable();
    }
    Catalog catalog = context.getCatalog();
    return catalog
        .findTable(name)
        .map(table -> bindTable(table, maxColumnCount))
        .or(() -> catalog.findView(name).map(view -> bindView(reference, view, maxColumnCount)))
        .or(
            () ->
                context
                    .getSystemCatalog()
                    .findTable(name)
                    .map(
                        table ->
                            table.view() == null
                                ? bindSystemTable(table)
                                : bindView(reference, table.view().definition(), maxColumnCount)))
        .orElseThrow(
            () -> createError(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name));
  }

  /**
   * Returns the columns that {@code relationName} had when the temporary view that is being bound
   * was created. The relation may have been replaced since, so its column count means nothing.
   */
  private Optional<List<Column>> findOriginalColumns(RelationName relationName) {
    return findTemporaryView().map(view -> view.dependencyColumns().get(relationName));
  }

  /** Fails if a rename has changed what {@code name} means to the temporary view being bound. */
  private void checkNotReassigned(RelationName name) {
    TemporaryView view = findTemporaryView().orElse(null);
    if (view != null
        && new RenameDetector(view.creationCatalog(), context.getCatalog()).isReassigned(name)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "temporary view \"%s\" reads \"%s\", but a rename has given that name to another relation, or one of its column names to another column"
              .formatted(view.definition().name(), name),
          "Drop the view, and create it again.");
    }
  }

  /** Returns the temporary view whose text is being bound. */
  private Optional<TemporaryView> findTemporaryView() {
    return Optional.ofNullable(outer.view())
        .flatMap(view -> context.getSystemCatalog().findTable(view.name()))
        .map(SystemTable::view);
  }

  /**
   * Returns a field for each of {@code originalColumns}. One that {@code fields} lacks keeps its
   * name, which could otherwise bind to an enclosing query, or drop out of a natural join.
   */
  private List<Field> selectFields(List<Field> fields, List<Column> originalColumns) {
    // dbt creates a view of a model, converts the columns of its table, and then reads the view.
    Instant transactionTime = context.getFunctionContext().session().transactionTime();
    boolean acceptsNewTypes =
        findTemporaryView().orElseThrow().transactionTime().equals(transactionTime);
    return originalColumns.stream()
        .map(
            column ->
                Namespace.findField(fields, column.name())
                    .filter(
                        field ->
                            acceptsNewTypes
                                || hasSameOperators(
                                    field.value().type().kind(), column.type().kind()))
                    .orElseGet(() -> new Field(column.name(), context.createChangedColumn(column))))
        .toList();
  }

  private static boolean hasSameOperators(TypeKind first, TypeKind second) {
    return first == second
        || (first.isInteger() && second.isInteger())
        || List.of(TypeKind.TEXT, TypeKind.VARCHAR).containsAll(List.of(first, second));
  }

  private Source bindSystemTable(SystemTable table) {
    List<Variable> outputs = createVariables(table.columns());
    // Computing the rows may poll other processes, which a description does not need.
    boolean isExecuted = context.getParameters().hasValues();
    return new Source(
        Plans.createValues(outputs, isExecuted ? context.getRows(table) : List.of()),
        Namespace.fromRelation(table.name(), Field.fromColumns(outputs), List.of()));
  }

  private Source bindTable(Table table, int maxColumnCount) {
    context.getAccess().recordScan(table);
    context.recordUserTable();
    int columnCount = Math.min(maxColumnCount, table.columns().size());
    List<Integer> columnIndexes =
        table.listColumnIndexes().stream().filter(index -> index < columnCount).toList();
    List<Variable> outputs =
        createVariables(columnIndexes.stream().map(table.columns()::get).toList());
    return new Source(
        new PlanNode.Scan(table.id(), columnIndexes, outputs),
        Namespace.fromRelation(
            table.name().localName(),
            Field.fromColumns(outputs),
            table.primaryKey().stream()
                .map(columnIndexes::indexOf)
                .<Expression>map(outputs::get)
                .toList()));
  }

  static ParsedQuery parseView(View view) {
    return ((Command.Query) ScriptParser.parseScript(view.querySql()).getFirst().command()).query();
  }

  static BoundQuery bindViewQuery(StatementContext context, View view, ParsedQuery query) {
    Supplier<BoundQuery> binding =
        () -> new QueryBinder(context).bindQuery(query, Scope.createRoot(view));
    return context
        .getCoercer()
        .applyInputSettings(
            view.inputSettings(), () -> context.getSystemCatalog().bindInsideView(view, binding));
  }

  private Source bindView(QualifiedName reference, View view, int maxColumnCount) {
    int columnCount = Math.min(maxColumnCount, view.columns().size());
    BoundQuery query =
        bindViewQuery(context, view, context.getViewQuery(reference, () -> parseView(view)));
    // The catalog does not know a temporary view, so it lets the view's tables change.
    if (view.name().isTemporary()
        && (context.readsChangedColumn(query.plan())
            || !Lists.transform(
                    query.fields(),
                    field -> context.getCoercer().convertForOutput(field.value()).type())
                .equals(Lists.transform(view.columns(), Column::type)))) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the columns that temporary view \"%s\" reads have changed".formatted(view.name()),
          "Drop the view, and create it again.");
    }
    List<Field> fields =
        Field.renameFields(query.fields(), view.columnNames(), "view \"" + view.name() + "\"")
            .subList(0, columnCount);
    List<Field> typedFields =
        IntStream.range(0, columnCount)
            .mapToObj(
                index -> restoreStoredType(fields.get(index), view.columns().get(index).type()))
            .toList();
    Source source = projectQuery(new BoundQuery(query.plan(), typedFields));
    return nameSource(
        view.name().localName(),
        new Source(context.getAccess().protectView(view, source.plan()), source.namespace()));
  }

  /**
   * Converts a view's column to {@code storedType} where an earlier release derived another type: a
   * wider temporal type for nullif, and char instead of text for a chain of UNIONs.
   */
  private Field restoreStoredType(Field field, DataType storedType) {
    TypeKind kind = field.value().type().kind();
    TypeKind storedKind = storedType.kind();
    boolean isNarrowed =
        kind != storedKind
            && kind.isTemporal()
            && Types.canCast(kind, storedKind, Types.CastContext.IMPLICIT);
    return isNarrowed || (kind == TypeKind.TEXT && storedKind == TypeKind.CHAR)
        ? field.replaceValue(context.getCoercer().convertValue(field.value(), storedType))
        : field;
  }

  private Source bindFunction(TableReference.Function function, String alias, Namespace preceding) {
    ParsedExpression.FunctionCall call = function.call();
    String name = call.name().name();
    if (name.equals("pg_get_keywords")) {
      return bindNamed(new QualifiedName(Schema.SYSTEM, name));
    }
    CallBinder binder = new CallBinder(context, outer.enterQuery(preceding, Clause.FROM, null));
    SetFunctionRows rows = new SetFunctionRows(context);
    boolean returnsSet = SetFunction.isSetFunction(name);
    List<Field> fields = new ArrayList<>();
    fields.add(
        new Field(
            alias,
            returnsSet
                ? rows.addFunction(binder.bindSetFunction(call, rows), true)
                : binder.bindCall(call)));
    if (function.withOrdinality()) {
      fields.add(
          new Field(
              "ordinality",
              Expressions.createCast(
                  returnsSet ? rows.getPosition() : createInteger(1), DataType.BIGINT)));
    }
    PlanNode plan = rows.repeatRows(SINGLE_ROW, UnaryOperator.identity());
    return nameSource(alias, projectQuery(new BoundQuery(plan, fields)));
  }

  private Source bindJoin(TableReference.Join join, Namespace preceding) {
    Source left = bindReference(join.left(), preceding);
    // The right side of a RIGHT or FULL join cannot be evaluated per left row.
    boolean lateral = join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT;
    Source right =
        bindReference(
            join.right(), lateral ? preceding.appendNamespace(left.namespace()) : preceding);
    Namespace both = left.namespace().appendNamespace(right.namespace());
    List<String> usingNames =
        join.natural()
            ? left.namespace().fields().stream()
                .map(Field::name)
                .filter(Lists.transform(right.namespace().fields(), Field::name)::contains)
                .toList()
            : join.usingNames();
    if (!usingNames.isEmpty()) {
      return bindUsingJoin(join.kind(), left, right, usingNames, both);
    }
    Expression condition =
        new ExpressionBinder(context, outer.enterQuery(both, Clause.JOIN, null))
            .bindCondition(join.condition(), "JOIN/ON");
    return new Source(createJoin(join.kind(), left, right, condition), both);
  }

  private Source bindUsingJoin(
      JoinKind kind, Source left, Source right, List<String> names, Namespace both) {
    if (Set.copyOf(names).size() < names.size()) {
      throw createError(
          SqlState.DUPLICATE_COLUMN, "a column name appears more than once in USING %s", names);
    }
    List<Expression> equalities = new ArrayList<>();
    List<Expression> mergedValues = new ArrayList<>();
    for (String name : names) {
      List<Expression> pair =
          List.of(getUsingColumn(left, name, "left"), getUsingColumn(right, name, "right"));
      pair.forEach(context.getAccess()::checkValue);
      List<Expression> unified = context.getCoercer().unifyTypes("JOIN/USING", pair);
      equalities.add(context.getOperators().applyOperator("=", pair));
      mergedValues.add(
          switch (kind) {
            case INNER ->
                unified.stream().filter(pair::contains).findFirst().orElse(unified.getFirst());
            case LEFT -> unified.getFirst();
            case RIGHT -> unified.getLast();
            case FULL -> new Call(unified.getFirst().type(), ScalarFunction.COALESCE, unified);
          });
    }
    Projection projection =
        new Projection(context, createJoin(kind, left, right, Expressions.createAnd(equalities)));
    List<Field> fields = new ArrayList<>();
    for (String name : names) {
      Expression value = mergedValues.get(fields.size());
      Variable column = projection.addExpression(value, name);
      context.recordMergedColumn(column, value);
      fields.add(new Field(name, column));
    }
    both.fields().stream().filter(field -> !names.contains(field.name())).forEach(fields::add);
    return new Source(projection.buildPlan(), new Namespace(both.relations(), fields));
  }

  private static Expression getUsingColumn(Source source, String name, String side) {
    return Namespace.findField(source.namespace().fields(), name)
        .orElseThrow(
            () ->
                createError(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" specified in USING clause does not exist in %s table",
                    name,
                    side))
        .value();
  }

  private static PlanNode createJoin(
      JoinKind kind, Source left, Source right, Expression condition) {
    return kind == JoinKind.RIGHT
        ? new PlanNode.Join(JoinType.LEFT, right.plan(), left.plan(), List.of(), condition)
        : new PlanNode.Join(
            JoinType.valueOf(kind.name()), left.plan(), right.plan(), List.of(), condition);
  }

  private Source projectQuery(BoundQuery query) {
    PlanNode plan = context.projectFields(query.plan(), query.fields());
    return new Source(plan, new Namespace(List.of(), Field.fromVariables(plan.getOutputs())));
  }

  private static Source nameSource(String name, Source source) {
    return new Source(
        source.plan(), Namespace.fromRelation(name, source.namespace().fields(), List.of()));
  }

  private List<Variable> createVariables(List<Column> columns) {
    return columns.stream()
        .map(column -> context.createVariable(column.name(), column.type()))
        .toList();
  }
}
