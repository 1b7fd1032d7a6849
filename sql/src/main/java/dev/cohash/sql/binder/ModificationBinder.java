package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.ColumnReference;
import dev.cohash.sql.syntax.ParsedExpression.DefaultValue;
import dev.cohash.sql.syntax.ParsedExpression.UntypedLiteral;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.syntax.TableReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds INSERT, UPDATE and DELETE to the queries that compute their rows, and TRUNCATE. */
final class ModificationBinder {
  private static final String PROPOSED_ROW_NAME = "excluded";

  private final StatementContext context;
  private final DefaultBinder defaultBinder;
  private final Scope rootScope;

  ModificationBinder(StatementContext context) {
    this(context, List.of());
  }

  ModificationBinder(StatementContext context, List<ParsedQuery.CommonTable> commonTables) {
    rootScope = new QueryBinder(context).bindCommonTables(commonTables, Scope.createRoot(null));
    this.context = context;
    defaultBinder = new DefaultBinder(context);
  }

  Statement bindInsert(Command.Insert insert) {
    Table table =
        insert.onConflict() == null
            ? context.getResolver().resolveTarget(insert.table())
            : context.getResolver().resolvePermanentTarget(insert.table(), "ON CONFLICT");
    List<Integer> targets = SchemaNames.resolveColumns(table, insert.columnNames());
    BoundQuery source = bindSource(insert, table, targets);
    List<Integer> givenIndexes = targets.subList(0, source.fields().size());
    context.getAccess().checkColumns(table, Privilege.INSERT, givenIndexes);
    Command.OnConflict onConflict = insert.onConflict();
    ConflictAction action = ConflictAction.ERROR;
    if (onConflict != null) {
      checkConflictTarget(table, onConflict);
      if (!onConflict.keyNames().isEmpty()) {
        context.getAccess().checkColumns(table, Privilege.SELECT, table.primaryKey());
      }
      checkAssignedColumns(table, onConflict.assignments().keySet());
      action = onConflict.assignments().isEmpty() ? ConflictAction.IGNORE : ConflictAction.REPLACE;
      if (action == ConflictAction.REPLACE
          && !replacesWholeRow(table, table.columns().size(), onConflict)) {
        boolean readsOnlyReplacedRows =
            !planGivenColumns(table, source, givenIndexes).readsUserTable();
        Statement.WholeRowUpsert earlierBinding =
            bindEarlierUpsert(table, source, givenIndexes, onConflict);
        BoundQuery rows =
            mergeStoredRows(
                table,
                insert.alias(),
                completeRows(table, source, givenIndexes, defaultBinder::bindDefault),
                onConflict);
        return new Statement.Insert(
            table,
            context.createQueryPlan(rows.plan(), rows.fields()),
            ColumnDefaults.NONE,
            action,
            earlierBinding,
            readsOnlyReplacedRows);
      }
    }
    return new Statement.Insert(
        table,
        planGivenColumns(table, source, givenIndexes),
        defaultBinder.evaluateOmittedColumns(table, givenIndexes),
        action,
        null,
        false);
  }

  /** The defaults stay out of the rows, whose digest must not depend on the time of a resend. */
  private QueryPlan planGivenColumns(Table table, BoundQuery source, List<Integer> givenIndexes) {
    BoundQuery rows =
        completeRows(table, source, givenIndexes, column -> Expressions.createNull(column.type()));
    return context.createQueryPlan(rows.plan(), rows.fields());
  }

  private Statement.@Nullable WholeRowUpsert bindEarlierUpsert(
      Table table, BoundQuery source, List<Integer> givenIndexes, Command.OnConflict onConflict) {
    List<Integer> namedIndexes = new ArrayList<>(givenIndexes);
    namedIndexes.addAll(
        SchemaNames.resolveColumns(table, List.copyOf(onConflict.assignments().keySet())));
    int columnCount = Collections.max(namedIndexes) + 1;
    if (!replacesWholeRow(table, columnCount, onConflict)) {
      return null;
    }
    List<Integer> undefaultedIndexes =
        table.listColumnIndexes().stream()
            .filter(index -> index >= columnCount || givenIndexes.contains(index))
            .toList();
    return new Statement.WholeRowUpsert(
        columnCount,
        planGivenColumns(table, source, givenIndexes),
        defaultBinder.evaluateOmittedColumns(table, undefaultedIndexes));
  }

  Statement bindUpdate(Command.Update update) {
    Table table = context.getResolver().resolvePermanentTarget(update.table(), "UPDATE");
    checkKeyUnchanged(table, update.assignments(), update.alias());
    checkAssignedColumns(table, update.assignments().keySet());
    if (!update.from().isEmpty()) {
      checkKeyReadable(table);
    }
    FromBinder fromBinder = new FromBinder(context, rootScope);
    FromBinder.Source target = fromBinder.bindTarget(table, update.alias());
    FromBinder.Source source = fromBinder.appendItems(target, update.from());
    RandomCalls randomCalls = new RandomCalls(context);
    ExpressionBinder binder =
        new ExpressionBinder(
            context,
            rootScope
                .enterQuery(source.namespace(), Clause.UPDATE, null)
                .collectRandomCalls(randomCalls));
    // As in PostgreSQL, WHERE decides the type of a parameter that SET also uses.
    Expression condition = binder.bindCondition(update.where(), "WHERE");
    Map<Integer, Expression> assignments = bindAssignments(binder, table, update.assignments());
    checkRandomTarget(randomCalls, table, update.from());
    List<Field> storedFields = source.namespace().relations().getFirst().fields();
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      Expression stored =
          Namespace.findField(storedFields, column.name())
              .map(Field::value)
              .orElse(Expressions.createNull(column.type()));
      fields.add(new Field(column.name(), assignments.getOrDefault(fields.size(), stored)));
    }
    if (table.primaryKey().isEmpty()) {
      fields.addAll(listStoredColumns(table, target.plan()));
      PlanNode matches =
          update.from().isEmpty()
              ? Plans.createFilter(target.plan(), condition)
              : joinFirstMatch(target.plan(), source.plan(), condition);
      return new Statement.Update(table, context.createQueryPlan(matches, fields));
    }
    PlanNode rows =
        context.projectFields(
            Plans.createFilter(randomCalls.appendRemainingNumbers(source.plan()), condition),
            fields);
    // A row may match several rows of FROM. If they give it different values, the batch fails.
    PlanNode distinctRows =
        update.from().isEmpty() ? rows : new PlanNode.Aggregate(rows, rows.getOutputs(), List.of());
    return new Statement.Update(
        table, context.createQueryPlan(distinctRows, Field.fromVariables(rows.getOutputs())));
  }

  /**
   * Joins each row of {@code target} to at most one row of the other inputs of {@code crossJoin},
   * whose leftmost input it is. Without a key, the repetitions of a row in a plain join could not
   * be told from equal rows.
   */
  private static PlanNode joinFirstMatch(
      PlanNode target, PlanNode crossJoin, Expression condition) {
    PlanNode matches = Plans.createFilter(removeLeftmostInput(crossJoin, target), condition);
    return new PlanNode.Join(
        JoinType.INNER, target, new PlanNode.Limit(matches, 0, 1L), List.of(), Literal.TRUE);
  }

  private static PlanNode removeLeftmostInput(PlanNode crossJoin, PlanNode leftmost) {
    List<PlanNode> inputs = crossJoin.getInputs();
    return inputs.getFirst().equals(leftmost)
        ? inputs.getLast()
        : crossJoin.replaceInputs(
            List.of(removeLeftmostInput(inputs.getFirst(), leftmost), inputs.getLast()));
  }

  Statement bindDelete(Command.Delete delete) {
    Table table = context.getResolver().resolvePermanentTarget(delete.table(), "DELETE");
    context.getAccess().checkWrite(Requirement.createGranted(table.name(), Privilege.DELETE, null));
    if (isReferenced(table)) {
      checkKeyReadable(table);
    }
    FromBinder fromBinder = new FromBinder(context, rootScope);
    FromBinder.Source target = fromBinder.bindTarget(table, delete.alias());
    FromBinder.Source using = fromBinder.bindFromClause(delete.using());
    // The target and USING share one scope, so a name that both define is ambiguous.
    Namespace namespace = target.namespace().appendNamespace(using.namespace());
    RandomCalls randomCalls = new RandomCalls(context);
    ExpressionBinder binder =
        new ExpressionBinder(
            context,
            rootScope.enterQuery(namespace, Clause.WHERE, null).collectRandomCalls(randomCalls));
    Expression condition = binder.bindCondition(delete.where(), "WHERE");
    checkRandomTarget(randomCalls, table, delete.using());
    PlanNode rows =
        Plans.createFilter(
            randomCalls.appendRemainingNumbers(target.plan()),
            delete.using().isEmpty()
                ? condition
                : new Subquery.Exists(Plans.createFilter(using.plan(), condition)));
    List<Field> keys =
        table.primaryKey().isEmpty()
            ? listStoredColumns(table, target.plan())
            : table.primaryKey().stream()
                .map(table.columns()::get)
                .map(
                    column ->
                        Namespace.findField(target.namespace().fields(), column.name())
                            .orElseThrow())
                .toList();
    return new Statement.Delete(table, context.createQueryPlan(rows, keys));
  }

  private static void checkRandomTarget(
      RandomCalls calls, Table table, List<TableReference> joined) {
    if (!calls.isEmpty() && (table.primaryKey().isEmpty() || !joined.isEmpty())) {
      throw RandomCalls.createPositionError(
          "an UPDATE or DELETE with a join or without a primary key");
    }
  }

  Statement bindTruncate(Command.Truncate truncate) {
    Map<Integer, Table> tablesById = new TreeMap<>();
    for (QualifiedName name : truncate.tables()) {
      Table table = context.getResolver().resolvePermanentTarget(name, "TRUNCATE");
      tablesById.put(table.id(), table);
    }
    List<String> notices = new ArrayList<>();
    for (Table table : context.getCatalog().tables()) {
      if (!tablesById.containsKey(table.id()) && table.referencesAny(tablesById.keySet())) {
        if (!truncate.cascade()) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot truncate a table referenced in a foreign key constraint of table \"%s\""
                  .formatted(table.name()),
              "Truncate that table at the same time, or use TRUNCATE ... CASCADE.");
        }
        tablesById.put(table.id(), table);
        notices.add("truncate cascades to table \"%s\"".formatted(table.name()));
      }
    }
    for (Table table : tablesById.values()) {
      context
          .getAccess()
          .checkWrite(Requirement.createGranted(table.name(), Privilege.TRUNCATE, null));
    }
    return new Statement.Truncate(List.copyOf(tablesById.values()), notices);
  }

  /**
   * Returns every column of {@code table} as {@code scan} reads it, and NULL for the dropped ones.
   */
  static List<Field> listStoredColumns(Table table, PlanNode scan) {
    Iterator<Variable> scanned = scan.getOutputs().iterator();
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      fields.add(
          new Field(
              column.name(),
              column.isDropped() ? Expressions.createNull(column.type()) : scanned.next()));
    }
    return fields;
  }

  /** The error for a foreign key quotes its other columns, and one for moved children their key. */
  void checkAssignedColumns(Table table, Set<String> columnNames) {
    List<Integer> assigned =
        columnNames.stream().map(name -> table.findColumnIndex(name).orElseThrow()).toList();
    context.getAccess().checkColumns(table, Privilege.UPDATE, assigned);
    for (ForeignKey key : table.foreignKeys()) {
      if (!Collections.disjoint(key.columnIndexes(), assigned)) {
        context
            .getAccess()
            .checkColumns(
                table,
                Privilege.SELECT,
                key.columnIndexes().stream().filter(index -> !assigned.contains(index)).toList());
        if (isReferenced(table)) {
          checkKeyReadable(table);
        }
      }
    }
  }

  /** Precedes a statement whose errors can quote the primary key of a stored row. */
  void checkKeyReadable(Table table) {
    if (!table.primaryKey().isEmpty()) {
      context.getAccess().checkColumns(table, Privilege.SELECT, table.primaryKey());
    }
  }

  private boolean isReferenced(Table table) {
    return context.getCatalog().tables().stream()
        .anyMatch(other -> other.referencesAny(Set.of(table.id())));
  }

  /**
   * Returns the rows of {@code insert}, in the types of the first of the columns {@code targets}.
   */
  private BoundQuery bindSource(Command.Insert insert, Table table, List<Integer> targets) {
    BiFunction<Integer, Expression, Expression> assignValue =
        (position, value) -> {
          if (position >= targets.size()) {
            throw createError(
                SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
          }
          return context
              .getCoercer()
              .assignValue(value, table.columns().get(targets.get(position)));
        };
    QueryBinder binder = new QueryBinder(context);
    BoundQuery source =
        insert.source().hasOnlyBody() && insert.source().body() instanceof ParsedQuery.Values values
            ? binder.bindValues(
                new ParsedQuery.Values(
                    Lists.transform(
                        values.rows(),
                        row ->
                            Lists.transform(
                                row,
                                value ->
                                    value instanceof DefaultValue
                                        ? new UntypedLiteral(null)
                                        : value))),
                rootScope,
                (rowIndex, row) ->
                    IntStream.range(0, row.size())
                        .mapToObj(
                            position -> {
                              Expression assigned = assignValue.apply(position, row.get(position));
                              return values.rows().get(rowIndex).get(position)
                                      instanceof DefaultValue
                                  ? defaultBinder.bindDefault(
                                      table.columns().get(targets.get(position)))
                                  : assigned;
                            })
                        .toList(),
                column -> column)
            : binder.bindQuery(insert.source(), rootScope);
    source =
        new PaddingRestorer(context)
            .restorePadding(
                source,
                position ->
                    position < targets.size()
                        && table
                            .columns()
                            .get(targets.get(position))
                            .type()
                            .equals(DataType.PADDED_CHAR));
    if (source.fields().size() < insert.columnNames().size()) {
      throw createError(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    List<Field> fields = new ArrayList<>();
    for (Field field : source.fields()) {
      fields.add(new Field(field.name(), assignValue.apply(fields.size(), field.getPlainValue())));
    }
    return new BoundQuery(source.plan(), fields);
  }

  /**
   * Returns {@code source}, whose fields are the columns {@code givenIndexes}, with every column.
   */
  private static BoundQuery completeRows(
      Table table,
      BoundQuery source,
      List<Integer> givenIndexes,
      Function<Column, Expression> omittedValue) {
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      int position = givenIndexes.indexOf(fields.size());
      fields.add(
          new Field(
              column.name(),
              position < 0 ? omittedValue.apply(column) : source.fields().get(position).value()));
    }
    return new BoundQuery(source.plan(), fields);
  }

  /**
   * Returns the assignments by ascending column index. All are bound, in the written order, before
   * any is converted, so that one column cannot narrow a parameter of another.
   */
  Map<Integer, Expression> bindAssignments(
      ExpressionBinder binder, Table table, Map<String, ParsedExpression> values) {
    Map<String, Expression> boundValues = new HashMap<>();
    values.forEach(
        (name, value) -> {
          if (!(value instanceof DefaultValue)) {
            boundValues.put(name, binder.bindExpression(value));
          }
        });
    Map<Integer, Expression> assignments = new LinkedHashMap<>();
    for (int index = 0; index < table.columns().size(); index++) {
      Column column = table.columns().get(index);
      Expression bound = boundValues.get(column.name());
      if (bound != null) {
        assignments.put(index, context.getCoercer().assignValue(bound, column));
      } else if (values.containsKey(column.name())) {
        assignments.put(index, defaultBinder.bindDefault(column));
      }
    }
    return assignments;
  }

  private static void checkConflictTarget(Table table, Command.OnConflict onConflict) {
    if (onConflict.keyNames().isEmpty()) {
      if (!onConflict.assignments().isEmpty()) {
        throw createError(
            SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE requires the columns of the primary key");
      }
    } else if (!Set.copyOf(SchemaNames.resolveColumns(table, onConflict.keyNames()))
        .equals(Set.copyOf(table.primaryKey()))) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    checkKeyUnchanged(table, onConflict.assignments(), PROPOSED_ROW_NAME);
  }

  /** A key column may only be assigned its value in the row {@code relationName}. */
  static void checkKeyUnchanged(
      Table table, Map<String, ParsedExpression> assignments, String relationName) {
    assignments.forEach(
        (name, value) -> {
          int index = SchemaNames.resolveColumns(table, List.of(name)).getFirst();
          if (table.primaryKey().contains(index)
              && !value.equals(createReference(relationName, table.columns().get(index)))) {
            throw createUnsupportedError(
                "updating the primary key column \"" + name + "\"",
                "Insert a row with the new key, update the rows that reference the old one, and then delete that.");
          }
        });
  }

  /** Considers only the first {@code columnCount} columns of {@code table}. */
  private static boolean replacesWholeRow(
      Table table, int columnCount, Command.OnConflict onConflict) {
    return onConflict.where() == null
        && table.listColumnIndexes().stream()
            .filter(index -> index < columnCount && !table.primaryKey().contains(index))
            .map(table.columns()::get)
            .allMatch(
                column ->
                    createReference(PROPOSED_ROW_NAME, column)
                        .equals(onConflict.assignments().get(column.name())));
  }

  /** Computes whole replacement rows, by an outer join of the proposed rows with the table. */
  private BoundQuery mergeStoredRows(
      Table table, String alias, BoundQuery rows, Command.OnConflict onConflict) {
    PlanNode proposedPlan = context.projectFields(rows.plan(), rows.fields());
    PlanNode storedPlan = new FromBinder(context, rootScope).bindTarget(table, alias).plan();
    List<Variable> proposed = proposedPlan.getOutputs();
    context.getAccess().registerColumns(table.name(), listFields(table, proposed), null);
    // The scan omits dropped columns, which are NULL in the proposed row.
    List<Variable> stored = new ArrayList<>(proposed);
    Iterator<Variable> scanned = storedPlan.getOutputs().iterator();
    table.listColumnIndexes().forEach(index -> stored.set(index, scanned.next()));
    Namespace namespace =
        Namespace.fromRelation(
                new Namespace.Relation(
                    table.name().schemaName(), alias, listFields(table, stored), List.of()))
            .appendNamespace(
                Namespace.fromRelation(PROPOSED_ROW_NAME, listFields(table, proposed), List.of()));
    ExpressionBinder binder =
        new ExpressionBinder(context, rootScope.enterQuery(namespace, Clause.UPDATE, null));
    Expression isNew = Expressions.createIsNull(stored.get(table.primaryKey().getFirst()));
    Map<Integer, Expression> assignments = bindAssignments(binder, table, onConflict.assignments());
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      Expression updated = assignments.getOrDefault(fields.size(), stored.get(fields.size()));
      fields.add(
          new Field(
              column.name(),
              createCall(
                  column.type(),
                  ScalarFunction.CASE,
                  isNew,
                  proposed.get(fields.size()),
                  updated)));
    }
    Expression sameKey =
        Expressions.createAnd(
            table.primaryKey().stream()
                .map(
                    index ->
                        Expressions.createComparison(
                            ScalarFunction.EQUAL, proposed.get(index), stored.get(index)))
                .toList());
    return new BoundQuery(
        Plans.createFilter(
            new PlanNode.Join(JoinType.LEFT, proposedPlan, storedPlan, List.of(), sameKey),
            Expressions.createOr(isNew, binder.bindCondition(onConflict.where(), "WHERE"))),
        fields);
  }

  private static List<Field> listFields(Table table, List<Variable> columns) {
    return Field.fromVariables(Lists.transform(table.listColumnIndexes(), columns::get));
  }

  private static ParsedExpression createReference(String relationName, Column column) {
    return new ColumnReference(List.of(relationName, column.name()));
  }
}
