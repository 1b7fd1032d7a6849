package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.TypeName;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Binds CREATE FUNCTION and DROP FUNCTION, which only the owner of the schema may run. */
record FunctionBinder(StatementContext context) {
  private static final int MAX_PARAMETER_COUNT = 100;

  CatalogChange bindCreation(Command.CreateFunction create) {
    RelationName name = context.getResolver().resolveNewName(create.name());
    new SchemaBinder(context).resolveOwnedSchema(name.schemaName());
    if (CallBinder.hasSpecialBinding(name.localName())) {
      throw createUnsupportedError(
          "a function with the built-in name \"" + name.localName() + "\"", "Choose another name.");
    }
    if (create.parameterTypes().size() > MAX_PARAMETER_COUNT) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a function can have at most %d parameters",
          MAX_PARAMETER_COUNT);
    }
    List<String> parameterNames =
        create.parameterNames().stream().filter(item -> !item.isEmpty()).toList();
    if (Set.copyOf(parameterNames).size() < parameterNames.size()) {
      throw createError(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "a parameter name is used more than once in %s",
          parameterNames);
    }
    List<DataType> types = resolveTypes(create.parameterTypes());
    SqlFunction definition =
        new SqlFunction(
            new SqlFunction.Signature(name, types, resolveType(create.returnType())),
            create.parameterNames(),
            create.bodySql(),
            create.isStrict(),
            context.getSystemCatalog().listSchemas(false),
            List.of(),
            create.hasReturnBody()
                ? context.getFunctionContext().session().getInputSettings()
                : null,
            true);
    List<Expression> parameters =
        types.stream().<Expression>map(type -> context.createVariable("parameter", type)).toList();
    FunctionInliner inliner = new FunctionInliner(context, Scope.createRoot(null));
    // Bound as the statement's own text, the body has its calls authorized and recorded.
    var _ = inliner.bindBody(definition, parameters);
    SqlFunction function = definition.withFunctions(context.getFunctions());
    // A replacement may be recursive.
    var _ = inliner.inlineBody(function, parameters);
    return new CatalogChange.CreateFunction(function, create.orReplace());
  }

  List<CatalogChange> bindDrop(Command.DropFunction drop) {
    List<TypeName> typeNames = drop.parameterTypes();
    SqlFunction function =
        FunctionInliner.findFunction(
                context.getCatalog(),
                drop.name(),
                context.getSystemCatalog().listSchemas(false),
                found ->
                    typeNames == null
                        || found.signature().parameterTypes().equals(resolveTypes(typeNames)))
            .orElse(null);
    if (function == null) {
      if (drop.ifExists()) {
        return List.of();
      }
      throw createError(SqlState.UNDEFINED_FUNCTION, "function \"%s\" does not exist", drop.name());
    }
    new SchemaBinder(context).resolveOwnedSchema(function.getName().schemaName());
    return dropFunctions(List.of(function), drop.cascade());
  }

  List<CatalogChange> dropFunctionsOf(List<String> schemaNames, boolean cascade) {
    return dropFunctions(
        context.getCatalog().schemas().stream()
            .filter(schema -> schemaNames.contains(schema.name()))
            .flatMap(schema -> schema.functions().stream())
            .toList(),
        cascade);
  }

  private List<CatalogChange> dropFunctions(List<SqlFunction> functions, boolean cascade) {
    List<SqlFunction> dropped = new ArrayList<>();
    Set<SqlFunction> visited = new HashSet<>();
    Predicate<SqlFunction> isDropped = caller -> cascade || functions.contains(caller);
    functions.forEach(function -> addDroppedFunction(function, isDropped, visited, dropped));
    List<CatalogChange> changes = new ArrayList<>();
    if (cascade && !dropped.isEmpty()) {
      changes.add(
          new CatalogChange.DropViews(
              dropped.stream()
                  .flatMap(function -> context.getCatalog().listCallingViews(function).stream())
                  .distinct()
                  .toList(),
              true,
              true));
    }
    dropped.forEach(function -> changes.add(new CatalogChange.DropFunction(function.getName())));
    return changes;
  }

  /** Appends {@code function} to {@code dropped}, after its callers that pass {@code isDropped}. */
  private void addDroppedFunction(
      SqlFunction function,
      Predicate<SqlFunction> isDropped,
      Set<SqlFunction> visited,
      List<SqlFunction> dropped) {
    if (!visited.add(function)) {
      return;
    }
    context.getCatalog().listCallingFunctions(function).stream()
        .filter(isDropped)
        .forEach(caller -> addDroppedFunction(caller, isDropped, visited, dropped));
    dropped.add(function);
  }

  private static List<DataType> resolveTypes(List<TypeName> names) {
    return names.stream().map(FunctionBinder::resolveType).toList();
  }

  /** As in PostgreSQL, a length, precision or scale has no effect. */
  private static DataType resolveType(TypeName name) {
    DataType type = Types.removeModifiers(Types.resolveType(name));
    if (PseudoTypes.isPseudoType(type)
        || Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.CHAR) {
      throw createUnsupportedError(
          "type " + Types.describeType(type) + " in a function", "Use text.");
    }
    return type;
  }
}
