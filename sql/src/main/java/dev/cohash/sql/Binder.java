package dev.cohash.sql;

import dev.cohash.common.plan.Literal;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.binder.CommandBinder;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.QueryEvaluator;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedStatement;
import dev.cohash.sql.type.Parameters;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves names and types by PostgreSQL's rules, and builds logical plans. Thread-safe. */
public final class Binder {
  private Binder() {}

  /** Binds a statement that has no parameters. */
  public static Statement bindStatement(ParsedStatement statement, BindContext context) {
    return bindStatement(statement, context, List.of());
  }

  /** Binds a statement that has no recursive query. */
  public static Statement bindStatement(
      ParsedStatement statement, BindContext context, List<Literal> parameters) {
    return bindStatement(
        statement,
        context,
        parameters,
        _ -> {
          throw new IllegalArgumentException("a recursive query needs a QueryEvaluator");
        });
  }

  /**
   * Binds a statement for execution.
   *
   * @param parameters the values of {@code $1}, {@code $2} and so on, in the types that {@link
   *     #describeStatement} returned
   */
  public static Statement bindStatement(
      ParsedStatement statement,
      BindContext context,
      List<Literal> parameters,
      QueryEvaluator evaluator) {
    return CommandBinder.bindCommand(
        statement.command(), context, Parameters.fromValues(parameters), evaluator);
  }

  /**
   * Infers the types of a statement's parameters, and binds it without their values.
   *
   * @param declaredTypes the types that the client gave; null or absent where it gave none
   */
  public static StatementDescription describeStatement(
      ParsedStatement statement, BindContext context, List<@Nullable DataType> declaredTypes) {
    Parameters parameters = Parameters.fromTypes(declaredTypes, statement.parameterCount());
    Statement bound =
        CommandBinder.bindCommand(statement.command(), context, parameters, QueryEvaluator.NO_ROWS);
    List<DataType> types = parameters.getTypes();
    // A later use of a parameter may have decided the type of an earlier one in the select list.
    return types.equals(declaredTypes)
        ? new StatementDescription(types, bound)
        : describeStatement(statement, context, new ArrayList<>(types));
  }

  /** Returns the parameter types that {@code prepare} declares, without their modifiers. */
  public static List<@Nullable DataType> resolveDeclaredTypes(Command.Prepare prepare) {
    return prepare.parameterTypes().stream()
        .map(Types::resolveType)
        .<@Nullable DataType>map(
            type ->
                PseudoTypes.isObjectReference(type) ? DataType.TEXT : Types.removeModifiers(type))
        .toList();
  }

  /** Returns the values of the arguments of {@code execute}, in {@code types}. */
  public static List<@Nullable Object> evaluateArguments(
      Command.Execute execute, List<DataType> types, BindContext context) {
    return CommandBinder.evaluateArguments(execute, types, context);
  }
}
