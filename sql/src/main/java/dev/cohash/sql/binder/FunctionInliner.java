package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.function.OverloadResolver;
import dev.cohash.sql.function.ScalarFunctions;
import dev.cohash.sql.parser.ScriptParser;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.ParsedStatement;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replaces a call of a SQL function, in {@code scope}, by its body. */
record FunctionInliner(StatementContext context, Scope scope) {
  /** PostgreSQL parses these as keywords, unless they are qualified. */
  private static final Set<String> KEYWORD_NAMES = Set.of("coalesce", "greatest", "least");

  /**
   * Returns the function that {@code name} means on {@code searchPath}, if {@code filter} accepts
   * it.
   */
  static Optional<SqlFunction> findFunction(
      Catalog catalog, QualifiedName name, List<String> searchPath, Predicate<SqlFunction> filter) {
    return (name.schemaName() == null ? searchPath : List.of(name.schemaName()))
        .stream()
            .flatMap(
                schemaName ->
                    catalog.findFunction(new RelationName(schemaName, name.name())).stream())
            .filter(filter)
            .findFirst();
  }

  /**
   * Returns the SQL function that a call means, or empty if it means a built-in one. A name in a
   * view, function, default or check keeps the meaning that it had at the creation of that object.
   */
  Optional<SqlFunction> selectFunction(QualifiedName name, List<Expression> arguments) {
    if ((scope.clause() == Clause.DEFAULT || scope.clause() == Clause.CHECK)
        && !context.isDefiningExpression()) {
      return Optional.empty();
    }
    SqlFunction caller = context.getInlinedFunctions().peek();
    if (caller != null) {
      return selectFunction(
          name,
          arguments,
          caller.searchPath(),
          caller.functions()::contains,
          caller.resolvesOverloads());
    }
    View view = scope.view();
    if (view != null) {
      return selectFunction(
          name, arguments, view.searchPath(), view.functions()::contains, view.resolvesOverloads());
    }
    Catalog catalog = context.getCatalog();
    Optional<SqlFunction> function =
        catalog.schemas().stream().allMatch(schema -> schema.functions().isEmpty())
            ? Optional.empty()
            : selectFunction(
                name, arguments, context.getSystemCatalog().listSchemas(false), _ -> true, true);
    if (function.isPresent() && name.schemaName() == null) {
      context.getFunctionContext().session().dependenceListener().recordSearchPath();
    }
    if (function.isEmpty()
        && name.schemaName() != null
        && catalog.findSchema(name.schemaName()).isPresent()) {
      throw ScalarFunctions.createUndefinedError(name.toString(), arguments);
    }
    return function;
  }

  /** As in PostgreSQL, the order of the schemas decides only between equal parameter types. */
  private Optional<SqlFunction> selectFunction(
      QualifiedName name,
      List<Expression> arguments,
      List<String> searchPath,
      Predicate<SqlFunction.Signature> isVisible,
      boolean resolvesOverloads) {
    if (!resolvesOverloads) {
      return name.schemaName() == null
              && OverloadResolver.hasAcceptingSignature(
                  ScalarFunctions.listSignatures(name.name(), arguments), arguments)
          ? Optional.empty()
          : findFunction(
              context.getCatalog(), name, searchPath, found -> isVisible.test(found.signature()));
    }
    List<String> schemaNames = new ArrayList<>(searchPath);
    if (name.schemaName() != null) {
      schemaNames = List.of(name.schemaName());
    } else if (KEYWORD_NAMES.contains(name.name())) {
      return Optional.empty();
    } else if (!schemaNames.contains(Schema.SYSTEM)) {
      schemaNames.addFirst(Schema.SYSTEM);
    }
    Map<List<DataType>, Optional<SqlFunction>> candidates = new LinkedHashMap<>();
    for (String schemaName : schemaNames) {
      if (schemaName.equals(Schema.SYSTEM)) {
        ScalarFunctions.listSignatures(name.name(), arguments)
            .forEach(types -> candidates.putIfAbsent(types, Optional.empty()));
      }
      Optional<SqlFunction> function =
          context
              .getCatalog()
              .findFunction(new RelationName(schemaName, name.name()))
              .filter(found -> isVisible.test(found.signature()));
      function.ifPresent(
          found -> candidates.putIfAbsent(found.signature().parameterTypes(), function));
    }
    return candidates.values().stream().allMatch(Optional::isEmpty)
        ? Optional.empty()
        : OverloadResolver.selectSignature(name.name(), candidates.keySet(), arguments)
            .flatMap(types -> candidates.getOrDefault(types, Optional.empty()));
  }

  /** {@code function} is the result of {@link #selectFunction}. */
  Expression bindCall(SqlFunction function, List<Expression> arguments) {
    if (scope.clause() == Clause.DEFAULT || scope.clause() == Clause.CHECK) {
      throw createUnsupportedError(
          "a SQL function in " + scope.clause().getDescription(), "Write out its expression.");
    }
    if (scope.view() == null && context.getInlinedFunctions().isEmpty()) {
      context.getAccess().checkCall(function.getName());
      context.recordFunction(function.signature());
    }
    List<DataType> types = function.signature().parameterTypes();
    return inlineBody(
        function,
        IntStream.range(0, types.size())
            .mapToObj(
                index -> context.getCoercer().convertValue(arguments.get(index), types.get(index)))
            .toList());
  }

  /** {@code arguments} have the parameter types of {@code function}. */
  Expression inlineBody(SqlFunction function, List<Expression> arguments) {
    if (context.getInlinedFunctions().stream()
        .anyMatch(caller -> caller.getName().equals(function.getName()))) {
      throw createUnsupportedError(
          "the recursive function \"" + function.getName() + "\"", "Use WITH RECURSIVE.");
    }
    context.getInlinedFunctions().push(function);
    Expression result =
        context
            .getCoercer()
            .applyInputSettings(function.inputSettings(), () -> bindBody(function, arguments));
    context.getInlinedFunctions().pop();
    return result;
  }

  /** Finds the functions that the body calls as the enclosing function or statement does. */
  Expression bindBody(SqlFunction function, List<Expression> arguments) {
    List<Field> parameters =
        IntStream.range(0, arguments.size())
            .mapToObj(
                index -> new Field(function.parameterNames().get(index), arguments.get(index)))
            .toList();
    Namespace namespace =
        Namespace.fromRelation(function.getName().localName(), parameters, List.of());
    Expression value =
        new ExpressionBinder(
                context, Scope.createRoot(null).enterQuery(namespace, Clause.FUNCTION, null))
            .bindExpression(parseBody(function));
    DataType type = function.signature().returnType();
    if (!Types.canCast(value.type(), type, Types.CastContext.ASSIGNMENT)) {
      throw createError(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "function \"%s\" is declared to return %s, but its body has type %s",
          function.getName(),
          Types.describeType(type),
          Types.describeType(value.type()));
    }
    Expression result = context.getCoercer().convertValue(value, type);
    return function.isStrict() && !arguments.isEmpty()
        ? Expressions.createCase(
            Expressions.createAnd(Lists.transform(arguments, Expressions::createIsNotNull)),
            result,
            Expressions.createNull(result.type()))
        : result;
  }

  static SqlException createBodyError() {
    return createUnsupportedError(
        "a function body other than a SELECT of one expression, without a subquery or other clauses,",
        "Use a view to name a query.");
  }

  private static ParsedExpression parseBody(SqlFunction function) {
    List<ParsedStatement> statements = ScriptParser.parseScript(function.bodySql());
    if (statements.size() == 1
        && statements.getFirst().command() instanceof Command.Query(ParsedQuery query)
        && query.hasOnlyBody()
        && query.body() instanceof ParsedQuery.Select select
        && select.items().size() == 1
        && select.from().isEmpty()
        && select.where() == null
        && select.having() == null
        && select.groupingSets().isEmpty()) {
      if (statements.getFirst().parameterCount() > function.parameterNames().size()) {
        throw createError(
            SqlState.UNDEFINED_PARAMETER,
            "there is no parameter $%d",
            statements.getFirst().parameterCount());
      }
      return select.items().getFirst().expression();
    }
    throw createBodyError();
  }
}
