package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.syntax.Errors.createError;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.syntax.Command;
import java.util.ArrayList;
import java.util.List;

/** Builds GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES. */
final class PrivilegeBuilder {
  private PrivilegeBuilder() {}

  static Command buildChange(SqlGrammar.ChangePrivilegesContext context) {
    return new Command.ChangePrivileges(
        GrantAction.fromClauses(context.REVOKE() == null, context.OPTION() != null),
        readPrivileges(context.privileges()),
        readTarget(context.privilegeTarget()),
        RoleBuilder.readRoles(context.roleList()),
        context.CASCADE() != null);
  }

  static Command buildDefaults(SqlGrammar.ChangeDefaultsContext context) {
    List<RoleReference> creators = new ArrayList<>();
    List<String> schemaNames = new ArrayList<>();
    for (SqlGrammar.DefaultsScopeContext scope : context.defaultsScope()) {
      if (scope.roleList() != null) {
        creators.addAll(RoleBuilder.readRoles(scope.roleList()));
      }
      scope.name().forEach(name -> schemaNames.add(readName(name)));
    }
    return new Command.ChangePrivileges(
        GrantAction.fromClauses(context.REVOKE() == null, context.OPTION() != null),
        readPrivileges(context.privileges()),
        new Command.OnDefaults(creators, schemaNames, context.SCHEMAS() != null),
        RoleBuilder.readRoles(context.roleList()),
        context.CASCADE() != null);
  }

  private static Command.PrivilegeTarget readTarget(SqlGrammar.PrivilegeTargetContext target) {
    List<String> names = target.name().stream().map(Tokens::readName).toList();
    if (names.isEmpty()) {
      return new Command.OnRelations(
          target.qualifiedName().stream().map(Tokens::readQualifiedName).toList());
    }
    if (target.DATABASE() != null) {
      return new Command.OnDatabase(names.getFirst());
    }
    return target.ALL() == null ? new Command.OnSchemas(names) : new Command.OnAllRelations(names);
  }

  private static List<Command.PrivilegeItem> readPrivileges(SqlGrammar.PrivilegesContext list) {
    return list.privilege().stream()
        .map(
            item ->
                new Command.PrivilegeItem(
                    item.ALL() == null ? parsePrivilege(readName(item)) : null,
                    Tokens.readNames(item.nameList())))
        .distinct()
        .toList();
  }

  private static Privilege parsePrivilege(String name) {
    return Enums.getIfPresent(
            Privilege.class, name.equals("temp") ? "TEMPORARY" : Ascii.toUpperCase(name))
        .toJavaUtil()
        .orElseThrow(
            () -> createError(SqlState.SYNTAX_ERROR, "unrecognized privilege type \"%s\"", name));
  }
}
