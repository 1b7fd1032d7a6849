package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.statement.RoleStatement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds the statements about roles. */
final class RoleBuilder {
  private static final Set<String> ATTRIBUTE_NAMES = Set.of("superuser", "login", "inherit");

  /** These hold for every role that is not a superuser. */
  private static final Set<String> IMPLIED_OPTIONS =
      Set.of("nocreatedb", "nocreaterole", "noreplication", "nobypassrls");

  private RoleBuilder() {}

  static RoleStatement buildCreation(SqlGrammar.CreateRoleContext context) {
    String name = readName(context.name());
    List<RoleReference> created = List.of(RoleReference.fromName(name));
    List<RoleStatement.ChangeMembers> grants = new ArrayList<>();
    for (SqlGrammar.MemberOptionContext option : context.memberOption()) {
      GrantAction action =
          option.ADMIN() == null ? GrantAction.GRANT : GrantAction.GRANT_WITH_OPTION;
      List<RoleReference> listed = readRoles(option.roleList());
      grants.add(
          option.IN() == null
              ? new RoleStatement.ChangeMembers(action, created, listed)
              : new RoleStatement.ChangeMembers(action, listed, created));
    }
    return new RoleStatement.Create(name, readOptions(context.roleOption()), grants);
  }

  static RoleStatement buildMemberChange(SqlGrammar.ChangeMembersContext context) {

    return new RoleStatement.ChangeMembers(
        GrantAction.fromClauses(context.GRANT() != null, context.OPTION() != null),
        readRoles(context.groups),
        readRoles(context.members));
  }

  static List<RoleReference> readRoles(SqlGrammar.RoleListContext list) {
    return list.role().stream().map(RoleBuilder::readRole).toList();
  }

  static RoleReference readRole(SqlGrammar.RoleContext role) {
    RoleReference.Kind kind =
        switch (role.start.getType()) {
          case SqlLexer.CURRENT_USER, SqlLexer.CURRENT_ROLE -> RoleReference.Kind.CURRENT_USER;
          case SqlLexer.SESSION_USER -> RoleReference.Kind.SESSION_USER;
          default -> RoleReference.Kind.NAMED;
        };
    return new RoleReference(kind, readName(role));
  }

  static RoleStatement.Options readOptions(List<SqlGrammar.RoleOptionContext> options) {
    AccessLevel accessLevel = null;
    RoleStatement.Password password = null;
    Map<String, Boolean> flags = new HashMap<>();
    for (SqlGrammar.RoleOptionContext option : options) {
      String word = option.PASSWORD() == null ? readName(option) : "password";
      String optionName = word.replaceFirst("^no", "");
      if (flags.put(optionName, word.equals(optionName)) != null) {
        throw createError(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
      if (option.ACCESS() != null) {
        accessLevel = readAccessLevel(readName(option.name()));
      } else if (option.PASSWORD() != null) {
        password = new RoleStatement.Password(Tokens.readString(option.string()));
      } else if (!ATTRIBUTE_NAMES.contains(optionName) && !IMPLIED_OPTIONS.contains(word)) {
        throw createUnsupportedError(SyntaxErrors.OTHER_ROLE_OPTION);
      }
    }
    return new RoleStatement.Options(
        accessLevel,
        password,
        new Role.Attributes(flags.get("superuser"), flags.get("login"), flags.get("inherit")));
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
