package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/** Applies changes of SQL functions to the schemas of {@code catalog}. */
record FunctionEditor(Catalog catalog) {
  /** Returns the function's schema after {@code create}. */
  Schema createFunction(CatalogChange.CreateFunction create) {
    SqlFunction function = create.function();
    Schema schema = catalog.getSchema(function.getName().schemaName());
    checkCalls(function.functions());
    List<SqlFunction> functions = new ArrayList<>(schema.functions());
    SqlFunction existing = catalog.findFunction(function.getName()).orElse(null);
    if (existing != null) {
      checkReplacement(existing, function, create.orReplace());
      functions.remove(existing);
    }
    functions.add(function);
    return schema.withFunctions(functions);
  }

  /** Returns the schema of the function {@code name} without it. */
  Schema dropFunction(RelationName name) {
    SqlFunction function = catalog.findFunction(name).orElseThrow(() -> createUndefinedError(name));
    List<RelationName> callerNames = new ArrayList<>(catalog.listCallingViews(function));
    catalog.listCallingFunctions(function).forEach(caller -> callerNames.add(caller.getName()));
    if (!callerNames.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop or move function \"%s\" because the views or functions %s depend on it"
              .formatted(name, callerNames),
          "Drop them first, or use CREATE OR REPLACE FUNCTION.");
    }
    Schema schema = catalog.getSchema(name.schemaName());
    return schema.withFunctions(
        schema.functions().stream().filter(other -> !other.equals(function)).toList());
  }

  /** Fails if another transaction has dropped a function that a definition was bound against. */
  void checkCalls(List<SqlFunction.Signature> signatures) {
    for (SqlFunction.Signature signature : signatures) {
      if (catalog
          .findFunction(signature.name())
          .filter(found -> found.signature().equals(signature))
          .isEmpty()) {
        throw createUndefinedError(signature.name());
      }
    }
  }

  private static void checkReplacement(
      SqlFunction existing, SqlFunction function, boolean orReplace) {
    if (!existing.signature().parameterTypes().equals(function.signature().parameterTypes())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "function \"%s\" exists with other parameter types, and overloading is not supported"
              .formatted(function.getName()),
          "Choose another name, or use DROP FUNCTION first.");
    }
    if (!orReplace) {
      throw new SqlException(
          SqlState.DUPLICATE_FUNCTION,
          "function \"%s\" already exists with same argument types".formatted(function.getName()));
    }
    if (!existing.signature().equals(function.signature())) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "cannot change return type of existing function \"%s\"".formatted(function.getName()),
          "Use DROP FUNCTION first.");
    }
  }

  private static SqlException createUndefinedError(RelationName name) {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION, "function \"%s\" does not exist".formatted(name));
  }
}
