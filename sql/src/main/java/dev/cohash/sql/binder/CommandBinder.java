package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.QueryEvaluator;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.context.TemporaryView;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.Parameters;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds one statement of any kind. */
public final class CommandBinder {
  private final StatementContext context;

  private CommandBinder(StatementContext context) {
    this.context = context;
  }

  public static Statement bindCommand(
      Command command, BindContext session, Parameters parameters, QueryEvaluator evaluator) {
    boolean definesView = command instanceof Command.CreateView;
    StatementContext context =
        new StatementContext(
            session, parameters, definesView ? QueryEvaluator.NO_ROWS : evaluator, definesView);
    return CheckBinder.guardStatement(context, new CommandBinder(context).bindCommand(command));
  }

  /** Returns the values of the arguments of {@code execute}, in {@code types}. */
  public static List<@Nullable Object> evaluateArguments(
      Command.Execute execute, List<DataType> types, BindContext session) {
    if (execute.arguments().size() != types.size()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "prepared statement \"%s\" requires %d parameters, but EXECUTE supplies %d",
          execute.name(),
          types.size(),
          execute.arguments().size());
    }
    StatementContext context =
        new StatementContext(
            session, Parameters.fromValues(List.of()), QueryEvaluator.NO_ROWS, false);
    ExpressionBinder binder =
        new ExpressionBinder(context, Scope.createRoot(null).enterClause(Clause.EXECUTE));
    List<@Nullable Object> values = new ArrayList<>();
    Coercer coercer = context.getCoercer();
    for (ParsedExpression argument : execute.arguments()) {
      DataType type = types.get(values.size());
      // The arguments are read by the current settings, unlike the prepared text.
      Expression value =
          coercer.applyInputSettings(
              null,
              () -> coercer.convertArgument(binder.bindExpression(argument), type, "EXECUTE"));
      values.add(
          Constants.requireConstant(
              type.kind() == TypeKind.CHAR
                  ? new PaddingRestorer(context).padConstant(value)
                  : value,
              "an EXECUTE parameter"));
    }
    return values;
  }

  private Statement bindCommand(Command command) {
    return switch (command) {
      case Command.Utility utility -> utility.statement();
      case Command.Prepare _, Command.Execute _ ->
          throw createUnsupportedError("PREPARE or EXECUTE outside a session");
      case Command.Query query ->
          new SettingCalls(context).bindQuery(query.query(), this::bindResult);
      case Command.DeclareCursor cursor ->
          new Statement.DeclareCursor(
              cursor.name(),
              bindResult(cursor.query()),
              cursor.isScrollable(),
              cursor.isHoldable());
      case Command.CreateIndex create -> bindCreateIndex(create);
      case Command.Analyze analyze -> bindAnalyze(analyze);
      case Command.SignalSessions signal ->
          new Statement.SignalSessions(bindResult(signal.query()), signal.signals());
      case Command.Explain explain ->
          new Statement.Explain(bindResult(explain.query()), explain.analyze());
      case Command.Insert insert ->
          new ModificationBinder(context, insert.commonTables()).bindInsert(insert);
      case Command.Merge merge -> new MergeBinder(context, merge).bindMerge();
      case Command.Update update ->
          new ModificationBinder(context, update.commonTables()).bindUpdate(update);
      case Command.Truncate truncate -> new ModificationBinder(context).bindTruncate(truncate);
      case Command.Delete delete ->
          new ModificationBinder(context, delete.commonTables()).bindDelete(delete);
      case Command.CopyFrom copy ->
          new CopyBinder(copy.options())
              .bindCopyFrom(
                  copy.options().containsKey("on_conflict")
                      ? context.getResolver().resolvePermanentTarget(copy.table(), "ON_CONFLICT")
                      : context.getResolver().resolveTarget(copy.table()),
                  copy.columnNames(),
                  context);
      case Command.CopyTo copy ->
          new CopyBinder(copy.options()).bindCopyTo(bindResult(copy.query()), copy.copiesTable());
      case Command.CreateTable create -> new TableBinder(context).bindCreateTable(create);
      case Command.AlterTable alter -> new AlterationBinder(context).bindAlterTable(alter);
      case Command.CreateTemporaryTable create ->
          new TableBinder(context).bindTemporaryTable(create.definition());
      case Command.CreateTableAs create -> bindCreateTableAs(create);
      case Command.CreateView create -> bindCreateView(create);
      case Command.Drop drop -> bindDrop(drop);
      case Command.Administration statement -> bindAdministration(statement);
    };
  }

  private Statement bindAdministration(Command.Administration statement) {
    SchemaBinder schemas = new SchemaBinder(context);
    PrivilegeBinder privileges = new PrivilegeBinder(context, new ArrayList<>());
    List<CatalogChange> changes =
        switch (statement) {
          case Command.CreateSchema create -> schemas.bindCreation(create);
          case Command.CreateFunction create ->
              List.of(new FunctionBinder(context).bindCreation(create));
          case Command.DropFunction drop -> new FunctionBinder(context).bindDrop(drop);
          case Command.RenameSchema rename -> schemas.bindRename(rename);
          case Command.DropSchemas drop -> schemas.bindDrop(drop);
          case Command.SetComment comment ->
              List.of(new CommentBinder(context).bindComment(comment));
          case Command.SetSchemaQuota set -> List.of(schemas.bindQuota(set));
          case Command.SetSchemaOwner set ->
              List.of(
                  new OwnershipBinder(context)
                      .bindOwnerChange(
                          List.of(schemas.resolveOwnedSchema(set.name())), set.owner()));
          case Command.ReassignOwned reassign ->
              new OwnershipBinder(context).bindReassignment(reassign);
          case Command.DropOwned drop -> new OwnershipBinder(context).bindDrop(drop);
          case Command.ChangePrivileges change -> privileges.bindChange(change);
        };
    return new Statement.ChangeCatalog(
        statement.getTag(), new CatalogChange.Sequence(changes), privileges.notices());
  }

  /** An index that is not unique changes no result, and pandas creates one by default. */
  private Statement bindCreateIndex(Command.CreateIndex create) {
    SchemaNames.resolveColumns(
        context.getResolver().resolveTarget(create.table()), create.columnNames());
    return new Statement.NoOperation(
        "CREATE INDEX",
        List.of(
            "no index is created: queries use the primary key, the join index and block statistics"));
  }

  /** Every batch updates the statistics, so only the names remain to be checked. */
  private Statement bindAnalyze(Command.Analyze analyze) {
    analyze
        .tables()
        .forEach(
            table ->
                SchemaNames.resolveColumns(
                    context.getResolver().resolveTarget(table.getKey()), table.getValue()));
    return new Statement.NoOperation("ANALYZE", List.of());
  }

  private Statement bindDrop(Command.Drop drop) {
    List<RelationName> names =
        drop.names().stream().map(name -> resolveDroppedName(name, drop.ifExists())).toList();
    boolean namesPermanentTable = names.stream().anyMatch(context.getCatalog()::containsRelation);
    boolean namesTemporaryTable = names.stream().anyMatch(RelationName::isTemporary);
    if (namesTemporaryTable && namesPermanentTable) {
      throw createUnsupportedError(
          "dropping temporary and permanent tables together", "Use two statements.");
    }
    // Scripts begin with DROP TABLE IF EXISTS, which must not need admin access to do nothing.
    boolean isAdmin = context.getAccess().getCurrentRole().isSuperuser();
    names.stream().filter(RelationName::isTemporary).forEach(context.getAccess()::checkOwnership);
    if (namesTemporaryTable || !(namesPermanentTable || isAdmin)) {
      return new Statement.DropTemporaryTables(
          drop.views(),
          names.stream()
              .map(name -> (name.isTemporary() ? "" : name.schemaName() + ".") + name.localName())
              .toList(),
          drop.ifExists(),
          drop.cascade());
    }
    names.forEach(name -> context.getAccess().checkWrite(new Requirement.MayDrop(name)));
    return new Statement.ChangeCatalog(
        drop.views() ? "DROP VIEW" : "DROP TABLE",
        drop.views()
            ? new CatalogChange.DropViews(names, drop.ifExists(), drop.cascade())
            : new CatalogChange.DropTables(names, drop.ifExists(), drop.cascade()),
        List.of());
  }

  /** The catalog reports or skips a missing relation, under the name that a new one would get. */
  private RelationName resolveDroppedName(QualifiedName name, boolean ifExists) {
    RelationResolver resolver = context.getResolver();
    RelationName resolved =
        resolver
            .findRelation(name)
            .orElseGet(
                () ->
                    new RelationName(
                        resolver.findDefaultSchema(name).orElse(Schema.TEMPORARY), name.name()));
    if (!resolved.isTemporary() && (!ifExists || resolver.findRelation(name).isPresent())) {
      resolver.checkUserSchema(resolved.schemaName());
      context.getCatalog().checkSchema(resolved.schemaName());
    }
    return resolved;
  }

  private Statement bindCreateTableAs(Command.CreateTableAs create) {
    BoundQuery query = bindDefiningQuery(create.query(), create.columnNames());
    List<String> keyNames =
        switch (create.definition().distribution()) {
          case Command.DistributedBy clause -> clause.columnNames();
          case Command.ColocateWith clause -> clause.parentKey().columnNames();
          case null, default -> List.of();
        };
    List<Field> fields =
        query.fields().stream()
            .map(
                field ->
                    field.replaceValue(
                        removeComputedModifier(
                            query.plan(), field.value(), keyNames.contains(field.name()))))
            .toList();
    BoundQuery rows =
        new PaddingRestorer(context)
            .restorePadding(
                new BoundQuery(query.plan(), fields),
                index -> !keyNames.contains(fields.get(index).name()));
    return new TableBinder(context)
        .bindCreateTableAs(
            create.definition(),
            create.temporary(),
            context.createQueryPlan(rows.plan(), rows.fields()));
  }

  /**
   * The scale of a computed numeric and the length of an aggregated char describe this result, and
   * must not limit later rows. A char key keeps its length, since keys are hashed without padding.
   */
  private Expression removeComputedModifier(PlanNode plan, Expression value, boolean isKey) {
    boolean isComputedChar =
        value.type().kind() == TypeKind.CHAR
            && context.dependsOnAggregate(value)
            && !isCastResult(plan, value)
            && !isKey;
    return value.type().hasUndeclaredScale() || isComputedChar
        ? Expressions.createCast(value, Types.removeModifiers(value.type()))
        : value;
  }

  private static boolean isCastResult(PlanNode plan, Expression value) {
    if (plan instanceof PlanNode.Project project && plan.getOutputs().contains(value)) {
      return isCastResult(
          project.input(),
          project.assignments().get(plan.getOutputs().indexOf(value)).expression());
    }
    return value instanceof Call call
        ? call.function() == ScalarFunction.CAST
        : plan.getInputs().stream()
            .anyMatch(input -> input.getOutputs().contains(value) && isCastResult(input, value));
  }

  /** Binds the query that gives a view or table its columns, the first of them {@code names}. */
  private BoundQuery bindDefiningQuery(ParsedQuery parsed, List<String> names) {
    BoundQuery query = new QueryBinder(context).bindQuery(parsed, Scope.createRoot(null));
    if (names.size() > query.fields().size()) {
      throw createError(SqlState.SYNTAX_ERROR, "more column names than columns were specified");
    }
    List<Field> fields =
        Field.renameFields(query.fields(), names, "the query").stream()
            .map(
                field ->
                    field.replaceValue(
                        context.getCoercer().convertForOutput(field.getPlainValue())))
            .toList();
    SchemaNames.checkDistinctColumns(Lists.transform(fields, Field::name));
    return new BoundQuery(query.plan(), fields);
  }

  private QueryPlan bindResult(ParsedQuery parsed) {
    BoundQuery query =
        new PaddingRestorer(context)
            .restorePadding(
                new QueryBinder(context).bindQuery(parsed, Scope.createRoot(null)), _ -> true);
    return context.createQueryPlan(
        query.plan(),
        query.fields().stream()
            .map(field -> field.replaceValue(context.getCoercer().convertForOutput(field.value())))
            .toList());
  }

  private Statement bindCreateView(Command.CreateView create) {
    RelationName name =
        create.temporary()
            ? context.getResolver().resolveTemporaryName(create.name())
            : context.getResolver().resolveNewName(create.name());
    if (!context.getParameters().getTypes().isEmpty()) {
      throw createUnsupportedError("a parameter in a view", "Write the value in the query.");
    }
    List<Column> columns =
        bindDefiningQuery(create.query(), create.columnNames()).fields().stream()
            .map(field -> new Column(field.name(), field.value().type(), true))
            .toList();
    if ((context.readsTemporaryTable() || context.getConstants().hasTemporaryRelation())
        && !create.temporary()) {
      throw createUnsupportedError(
          "a permanent view of a temporary table", "Use CREATE TEMP VIEW.");
    }
    View view =
        new View(
            0,
            name,
            columns,
            create.querySql(),
            context.getDependencies(),
            context.getSystemCatalog().listSchemas(true),
            context.getFunctionContext().session().getInputSettings(),
            context.getFunctions(),
            true,
            create.temporary() ? null : context.getConstants().getRecordedIds());
    CatalogChange.Creator creator = context.getAccess().describeCreator();
    if (create.orReplace()) {
      context.getAccess().checkOwnership(name);
    }
    if (create.temporary()) {
      context
          .getSystemCatalog()
          .findTable(name)
          .filter(_ -> create.orReplace())
          .map(SystemTable::view)
          .ifPresent(existing -> checkReplacement(existing.definition(), view));
      return new Statement.CreateTemporaryView(
          new TemporaryView(
              view,
              context.getDependencyColumnNames(),
              context.getCatalog(),
              context.getFunctionContext().session().transactionTime()),
          create.orReplace(),
          context
              .getAccess()
              .getAuthorizer()
              .findAcl(new Securable.OfRelation(name))
              .map(Acl::ownerId)
              .orElse(context.getAccess().getCurrentRole().id()));
    }
    if (create.orReplace()) {
      context.getCatalog().findView(name).ifPresent(existing -> checkReplacement(existing, view));
    }
    return new Statement.ChangeCatalog(
        "CREATE VIEW", new CatalogChange.CreateView(view, create.orReplace(), creator), List.of());
  }

  /** Other views may read the existing columns, so a replacement can only add columns. */
  private void checkReplacement(View existing, View replacement) {
    for (int index = 0; index < existing.columns().size(); index++) {
      Column column = existing.columns().get(index);
      if (index >= replacement.columns().size()
          || !replacement.columns().get(index).name().equals(column.name())
          || !hasColumnType(existing, index, replacement.columns().get(index).type())) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot drop, rename or change the type of view column \"%s\"".formatted(column.name()),
            "Drop the view, and create it again.");
      }
    }
  }

  /** An earlier release may have stored a modifier that the query of {@code view} no longer has. */
  private boolean hasColumnType(View view, int columnIndex, DataType type) {
    DataType storedType = view.columns().get(columnIndex).type();
    if (storedType.toString().equals(type.toString())) {
      return true;
    }
    if (!Types.removePrecision(storedType).toString().equals(type.toString())) {
      return false;
    }
    BoundQuery query = FromBinder.bindViewQuery(context, view, FromBinder.parseView(view));
    return columnIndex < query.fields().size()
        && query.fields().get(columnIndex).value().type().toString().equals(type.toString());
  }
}
