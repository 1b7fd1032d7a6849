package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.statement.RoleStatement;
import java.util.Arrays;

/** Builds the statements about roles. */
final class RoleBuilder {
  private RoleBuilder() {}

  static RoleStatement buildDefinition(SqlGrammar.DefineRoleContext context) {
    AccessLevel accessLevel = null;
    RoleStatement.Password password = null;
    for (SqlGrammar.RoleOptionContext option : context.roleOption()) {
      if ((option.ACCESS() != null && accessLevel != null)
          || (option.PASSWORD() != null && password != null)) {
        throw createError(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
      if (option.ACCESS() != null) {
        accessLevel = readAccessLevel(readName(option.name()));
      } else if (option.PASSWORD() != null) {
        password = new RoleStatement.Password(Tokens.readString(option.string()));
      }
    }
    String name = readName(context.name());
    return context.CREATE() != null
        ? new RoleStatement.Create(name, accessLevel, password)
        : new RoleStatement.Alter(name, accessLevel, password);
  }

  private static AccessLevel readAccessLevel(String name) {
    return Arrays.stream(AccessLevel.values())
        .filter(level -> level.getSqlName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "ACCESS must be read_only, loader or admin, not \"%s\"",
                    name));
  }
}
