package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BIGINT;
import static dev.cohash.common.type.DataType.BOOLEAN;
import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static dev.cohash.sql.system.CatalogNames.createLookup;
import static dev.cohash.sql.type.Constants.createInteger;
import static dev.cohash.sql.type.Constants.createText;
import static dev.cohash.sql.type.PseudoTypes.REGCLASS;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.DependenceListener;
import dev.cohash.sql.parser.Tokens;
import dev.cohash.sql.parser.ViewText;
import dev.cohash.sql.statement.SessionSignal;
import dev.cohash.sql.system.CatalogNames;
import dev.cohash.sql.system.Constraint;
import dev.cohash.sql.system.Description;
import dev.cohash.sql.system.FunctionRows;
import dev.cohash.sql.system.Relation;
import dev.cohash.sql.system.SystemCatalog;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The system information functions, which clients call to inspect the session and the schema. */
final class CatalogFunctions {
  private static final int VARLENA_HEADER_BYTES = 4;

  private CatalogFunctions() {}

  static void addOverloads(Overloads table) {
    addSessionFunctions(table);
    addDefinitionFunctions(table);
    addAbsentFeatures(table);
    PrivilegeFunctions.addOverloads(table);
    table.addOverload("pg_get_expr", (arguments, _) -> arguments.getFirst(), TEXT, BIGINT);
    table.addOverload("pg_get_expr", (arguments, _) -> arguments.getFirst(), TEXT, BIGINT, BOOLEAN);
    table.addOverload("format_type", CatalogFunctions::formatType, BIGINT, INTEGER);
    table.addOverload(
        "pg_table_is_visible",
        (arguments, context) -> {
          Set<RelationName> visibleNames = context.systemCatalog().listVisibleNames();
          return createLookup(
              arguments.getFirst(),
              BOOLEAN,
              context.systemCatalog().getRelations().stream()
                  .collect(
                      Collectors.toMap(Relation::oid, item -> visibleNames.contains(item.name()))));
        },
        BIGINT);
    for (String name : List.of("regclass", "regtype", "regnamespace")) {
      table.addOverload(
          "to_" + name,
          (arguments, context) ->
              new CatalogNames(context.systemCatalog())
                  .findReference(arguments.getFirst(), Types.findType(name).orElseThrow()),
          TEXT);
    }

    addConstant(table, "pg_type_is_visible pg_collation_is_visible", Literal.TRUE, BIGINT);
  }

  private static void addSessionFunctions(Overloads table) {
    addConstant(
        table, "version", createText("PostgreSQL " + BindContext.SERVER_VERSION + " (Cohash)"));
    addConstant(table, "current_database current_catalog", createText(BindContext.DATABASE_NAME));
    table.addOverload(
        "current_schema",
        (_, context) -> createText(readSchemas(context, false).stream().findFirst().orElse(null)));
    addConstant(table, "pg_encoding_to_char", createText("UTF8"), INTEGER);
    addConstant(table, "pg_client_encoding getdatabaseencoding", createText("UTF8"));
    addConstant(table, "pg_is_in_recovery", Literal.FALSE);
    // Connection pools call it. No function takes an advisory lock.
    addConstant(table, "pg_advisory_unlock_all", createText(""));
    table.addOverload(
        "pg_my_temp_schema",
        (_, context) ->
            new Literal(
                DataType.OID,
                context.systemCatalog().getSchemaOids().getOrDefault(Schema.TEMPORARY, 0L)));
    table.addOverload(
        "set_config",
        (_, _) -> {
          throw createUnsupportedError(
              "this use of set_config",
              "Use SET, or make it a whole select item of a query without other clauses.");
        },
        TEXT,
        TEXT,
        BOOLEAN);
    table.addOverload(
        "session_user", (_, context) -> createText(context.session().readUserName(true)));
    table.addOverload(
        "current_user current_role user",
        (_, context) -> createText(context.session().readUserName(false)));
    table.addOverload(
        "pg_backend_pid", (_, context) -> createInteger(context.session().processId()));
    for (SessionSignal signal : SessionSignal.values()) {
      table.addOverload(
          signal.getFunctionName(),
          (_, _) -> {
            throw createUnsupportedError(
                signal.getFunctionName() + " inside an expression or subquery",
                "Make it a whole select item of the outermost query, before any *.");
          },
          INTEGER);
    }
    table.addOverload(
        "pg_get_userbyid",
        (arguments, context) ->
            createLookup(
                arguments.getFirst(),
                TEXT,
                Maps.transformValues(context.systemCatalog().getRoles(), Role::name)),
        BIGINT);
    // The description of a role is its access level.
    table.addOverload(
        "shobj_description",
        (arguments, context) ->
            createLookup(
                arguments.getFirst(),
                TEXT,
                Maps.transformValues(
                    context.systemCatalog().getRoles(),
                    role ->
                        context
                            .systemCatalog()
                            .getRoleGraph()
                            .findAccessLevel(role)
                            .map(AccessLevel::getSqlName)
                            .orElse(""))),
        BIGINT,
        TEXT);
    DataType names = DataType.createArray(TEXT);
    table.addOverload(
        "current_schemas",
        (arguments, context) ->
            Expressions.createCase(
                arguments.getFirst(),
                new Literal(names, readSchemas(context, true)),
                new Literal(names, readSchemas(context, false))),
        BOOLEAN);
    table.addOverload("current_setting", CatalogFunctions::getSetting, TEXT);
    table.addOverload("current_setting", CatalogFunctions::getSetting, TEXT, BOOLEAN);
  }

  private static Overloads.Implementation describeFunctions(
      DataType type, BiFunction<SqlFunction, FunctionContext, Object> description) {
    return (arguments, context) ->
        createLookup(
            arguments.getFirst(),
            type,
            Maps.transformValues(
                new FunctionRows(context.systemCatalog()).listFunctionsByOid(),
                function -> description.apply(function, context)));
  }

  private static void addDefinitionFunctions(Overloads table) {
    table.addOverload(
        "pg_get_function_arguments pg_get_function_identity_arguments",
        describeFunctions(TEXT, (function, _) -> FunctionRows.formatParameters(function)),
        BIGINT);
    table.addOverload(
        "pg_get_function_result",
        describeFunctions(
            TEXT, (function, _) -> Types.describeType(function.signature().returnType())),
        BIGINT);
    table.addOverload(
        "pg_function_is_visible",
        describeFunctions(
            BOOLEAN,
            (function, context) ->
                context
                    .systemCatalog()
                    .listSchemas(false)
                    .contains(function.getName().schemaName())),
        BIGINT);
    Overloads.Implementation getConstraint =
        (arguments, context) -> {
          Set<RelationName> visibleNames = context.systemCatalog().listVisibleNames();
          return createLookup(
              arguments.getFirst(),
              TEXT,
              context.systemCatalog().getConstraints().stream()
                  .collect(
                      Collectors.toMap(Constraint::oid, item -> item.getDefinition(visibleNames))));
        };
    table.addOverload("pg_get_constraintdef", getConstraint, BIGINT);
    table.addOverload("pg_get_constraintdef", getConstraint, BIGINT, BOOLEAN);
    table.addOverload("pg_get_indexdef", CatalogFunctions::getIndexDefinition, BIGINT);
    table.addOverload(
        "pg_get_indexdef", CatalogFunctions::getIndexDefinition, BIGINT, INTEGER, BOOLEAN);
    Overloads.Implementation getView =
        (arguments, context) ->
            createLookup(
                arguments.getFirst(),
                TEXT,
                context.session().catalog().views().stream()
                    .collect(
                        Collectors.toMap(
                            context.systemCatalog()::getViewOid, ViewText::formatQuery)));
    table.addOverload("pg_get_viewdef", getView, REGCLASS);
    table.addOverload("pg_get_viewdef", getView, REGCLASS, BOOLEAN);
    table.addOverload(
        "cohash_view_matches_session",
        (arguments, context) ->
            createLookup(
                arguments.getFirst(),
                BOOLEAN,
                context.session().catalog().views().stream()
                    .collect(
                        Collectors.toMap(
                            context.systemCatalog()::getViewOid,
                            view -> matchesSession(view, context)))),
        REGCLASS);
    Overloads.Implementation getDescription =
        (arguments, context) ->
            createLookup(
                arguments.getFirst(),
                TEXT,
                Description.listDescriptions(context.systemCatalog()).stream()
                    .filter(item -> item.columnNumber() == 0)
                    .collect(Collectors.toMap(Description::oid, Description::text)));
    table.addOverload("col_description", CatalogFunctions::getColumnDescription, BIGINT, BIGINT);
    table.addOverload("obj_description", getDescription, BIGINT);
    table.addOverload("obj_description", getDescription, BIGINT, TEXT);
  }

  private static Expression getColumnDescription(
      List<Expression> arguments, FunctionContext context) {
    Expression key =
        createCall(
            TEXT,
            ScalarFunction.CONCAT,
            Expressions.createCast(arguments.get(0), TEXT),
            createText("."),
            Expressions.createCast(arguments.get(1), TEXT));
    return createLookup(
        key,
        TEXT,
        Description.listDescriptions(context.systemCatalog()).stream()
            .collect(
                Collectors.toMap(
                    item -> item.oid() + "." + item.columnNumber(), Description::text)));
  }

  /** Functions that describe triggers, rules and the like give NULL. */
  private static void addAbsentFeatures(Overloads table) {
    Literal noText = createText(null);
    String definitions =
        "pg_get_triggerdef pg_get_ruledef pg_get_partkeydef pg_get_statisticsobjdef_columns"
            + " pg_get_functiondef pg_tablespace_location";
    addConstant(table, definitions, noText, BIGINT);
    addConstant(table, definitions, noText, BIGINT, BOOLEAN);

    addConstant(table, "pg_get_serial_sequence", noText, TEXT, TEXT);
    addConstant(table, "pg_relation_is_publishable", Literal.FALSE, BIGINT);
    // The catalog does not know sizes, which only the data nodes have.
    addConstant(
        table,
        "pg_table_size pg_relation_size pg_total_relation_size pg_indexes_size",
        Expressions.createNull(BIGINT),
        REGCLASS);
    addConstant(table, "pg_database_size", Expressions.createNull(BIGINT), TEXT);
    table.addOverload("pg_size_pretty", (arguments, _) -> formatSize(arguments.getFirst()), BIGINT);
  }

  private static Expression formatSize(Expression byteCount) {
    List<String> units = List.of(" bytes", " kB", " MB", " GB", " TB", " PB");
    Expression text = createText(null);
    for (int power = units.size() - 1; power >= 0; power--) {
      Expression count =
          Expressions.createCast(
              Expressions.createArithmetic(
                  ScalarFunction.DIVIDE,
                  Expressions.createCast(byteCount, DataType.NUMERIC),
                  Expressions.createBigint(1L << (10 * power))),
              BIGINT);
      text =
          Expressions.createCase(
              Expressions.createComparison(ScalarFunction.LESS, count, createInteger(10_240)),
              concatenateParts(count, createText(units.get(power))),
              text);
    }
    return text;
  }

  private static List<String> readSchemas(FunctionContext context, boolean includesImplicit) {
    context.session().dependenceListener().recordSearchPath();
    return context.systemCatalog().listSchemas(includesImplicit);
  }

  private static Expression getSetting(List<Expression> arguments, FunctionContext context) {
    DependenceListener listener = context.session().dependenceListener();
    if (!(arguments.getFirst() instanceof Literal(_, String name))) {
      listener.recordSetting(DependenceListener.ANY_SETTING);
      return createLookup(
          createCall(TEXT, ScalarFunction.LOWER, arguments.getFirst()),
          TEXT,
          context.session().settings());
    }
    listener.recordSetting(name.toLowerCase(Locale.ROOT));
    String value = context.session().settings().get(name.toLowerCase(Locale.ROOT));
    if (value == null && (arguments.size() == 1 || arguments.getLast().equals(Literal.FALSE))) {
      throw createError(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", name);
    }
    return createText(value);
  }

  /** Returns whether the session has the settings by which the text of {@code view} is read. */
  private static boolean matchesSession(View view, FunctionContext context) {
    boolean usesSearchPath =
        !view.functions().isEmpty()
            || view.dependencies().stream().anyMatch(View.Dependency::isUnqualified);
    Predicate<String> isPermanent = name -> !name.equals(Schema.TEMPORARY);
    return (view.inputSettings() == null
            || view.inputSettings().equals(context.session().getInputSettings()))
        && (!usesSearchPath
            || view.searchPath().stream()
                .filter(isPermanent)
                .toList()
                .equals(
                    context.systemCatalog().listSchemas(true).stream()
                        .filter(isPermanent)
                        .toList()));
  }

  /** Column number 0 selects the whole definition, and any other the name of a key column. */
  private static Expression getIndexDefinition(
      List<Expression> arguments, FunctionContext context) {
    Map<String, String> definitions = new HashMap<>();
    for (Table table : context.session().catalog().tables()) {
      long oid = SystemCatalog.getIndexOid(table);
      definitions.put(oid + ".0", SystemCatalog.getIndexDefinition(table));
      for (int index = 0; index < table.primaryKey().size(); index++) {
        definitions.put(
            oid + "." + (index + 1),
            Tokens.quoteName(table.columns().get(table.primaryKey().get(index)).name()));
      }
    }
    Expression columnNumber = arguments.size() == 1 ? createInteger(0) : arguments.get(1);
    return createLookup(
        concatenateParts(arguments.getFirst(), createText("."), columnNumber), TEXT, definitions);
  }

  /** Decodes the modifier as {@link PgType#getTypeModifier} encodes it. */
  private static Expression formatType(List<Expression> arguments, FunctionContext context) {
    Expression oid = arguments.getFirst();
    Expression modifier =
        Expressions.createArithmetic(
            ScalarFunction.SUBTRACT, arguments.getLast(), createInteger(VARLENA_HEADER_BYTES));
    Expression radix = createInteger(1 << Short.SIZE);
    Expression modifiers =
        Expressions.createCase(
            Expressions.createOr(
                List.of(
                    matchOid(oid, PgType.NUMERIC.getOid()),
                    matchOid(oid, PgType.NUMERIC.getArrayOid()))),
            concatenateParts(
                Expressions.createArithmetic(ScalarFunction.DIVIDE, modifier, radix),
                createText(","),
                Expressions.createArithmetic(ScalarFunction.MODULO, modifier, radix)),
            concatenateParts(modifier));
    Expression name =
        context.coercer().convertValue(Expressions.createCast(oid, PseudoTypes.REGTYPE), TEXT);
    Expression suffix = concatenateParts(createText("("), modifiers, createText(")"));
    Expression modifiedName = concatenateParts(name, suffix);
    for (PgType element : List.of(PgType.NUMERIC, PgType.VARCHAR, PgType.BPCHAR)) {
      String elementName = PgType.findDataType(element.getOid()).orElseThrow().toString();
      modifiedName =
          Expressions.createCase(
              matchOid(oid, element.getArrayOid()),
              concatenateParts(createText(elementName), suffix, createText("[]")),
              modifiedName);
    }
    // As a declaration, "character" means char(1). It is the name only if the modifier is NULL.
    Expression unlimitedName =
        Expressions.createCase(
            matchOid(oid, PgType.BPCHAR.getOid()),
            createText("bpchar"),
            Expressions.createCase(
                matchOid(oid, PgType.BPCHAR.getArrayOid()), createText("bpchar[]"), name));
    return Expressions.createCase(
        Expressions.createComparison(ScalarFunction.GREATER, modifier, createInteger(0)),
        modifiedName,
        Expressions.createCase(Expressions.createIsNull(modifier), name, unlimitedName));
  }

  private static Expression matchOid(Expression oid, int expectedOid) {
    return Expressions.createComparison(ScalarFunction.EQUAL, oid, createInteger(expectedOid));
  }

  static Expression concatenateParts(Expression... parts) {
    return new Call(
        TEXT,
        ScalarFunction.CONCAT_STRICT,
        Arrays.stream(parts).map(part -> Expressions.createCast(part, TEXT)).toList());
  }

  private static void addConstant(
      Overloads table, String names, Literal value, DataType... parameterTypes) {
    table.addOverload(names, (_, _) -> value, parameterTypes);
  }
}
