package dev.cohash.sql.parser;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.base.Ascii;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Builds the syntax trees of CREATE FUNCTION and DROP FUNCTION. */
final class FunctionBuilder {
  /** All but STRICT have no effect on an inlined expression. */
  private static final Set<String> OPTIONS =
      Set.of(
          "immutable", "stable", "volatile", "strict", "parallel", "safe", "restricted", "unsafe");

  private FunctionBuilder() {}

  static Command buildCreation(SqlGrammar.CreateFunctionContext create) {
    List<String> bodies = new ArrayList<>();
    boolean isStrict = false;
    for (SqlGrammar.FunctionOptionContext option : create.functionOption()) {
      if (option.AS() != null) {
        bodies.add(Tokens.readString(option.string()));
      } else if (option.LANGUAGE() != null) {
        String language =
            option.name() == null
                ? Tokens.readString(option.string())
                : Tokens.readName(option.name());
        if (!Ascii.equalsIgnoreCase(language, "sql")) {
          throw createUnsupportedError("language \"" + language + "\"", "Use LANGUAGE sql.");
        }
      } else {
        String word = Ascii.toLowerCase(option.getText());
        if (!OPTIONS.contains(word)) {
          throw createUnsupportedError("\"" + word + "\" in CREATE FUNCTION");
        }
        isStrict |= word.equals("strict");
      }
    }
    if (bodies.size() != (create.expression() == null ? 1 : 0)) {
      throw createError(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "a function needs exactly one body, after AS or RETURN");
    }
    List<SqlGrammar.FunctionParameterContext> parameters =
        create.functionParameters().functionParameter();
    return new Command.CreateFunction(
        Tokens.readQualifiedName(create.qualifiedName()),
        create.REPLACE() != null,
        parameters.stream()
            .map(parameter -> parameter.name() == null ? "" : Tokens.readName(parameter.name()))
            .toList(),
        readTypes(create.functionParameters()),
        Tokens.readTypeName(create.typeName()),
        bodies.isEmpty()
            ? "SELECT " + Tokens.getSourceText(create.expression())
            : bodies.getFirst(),
        bodies.isEmpty(),
        isStrict);
  }

  static Command buildDrop(SqlGrammar.DropFunctionContext drop) {
    return new Command.DropFunction(
        Tokens.readQualifiedName(drop.qualifiedName()),
        drop.functionParameters() == null ? null : readTypes(drop.functionParameters()),
        drop.EXISTS() != null,
        drop.CASCADE() != null);
  }

  private static List<TypeName> readTypes(SqlGrammar.FunctionParametersContext parameters) {
    return parameters.functionParameter().stream()
        .map(parameter -> Tokens.readTypeName(parameter.typeName()))
        .toList();
  }
}
