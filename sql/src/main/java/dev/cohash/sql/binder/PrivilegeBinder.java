package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import com.google.common.collect.Lists;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Binds GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES. Adds to {@code notices}. */
record PrivilegeBinder(StatementContext context, List<String> notices) {
  List<CatalogChange> bindChange(Command.ChangePrivileges statement) {
    List<Long> granteeIds =
        statement.grantees().stream()
            .map(
                grantee ->
                    grantee.name().equals(Role.PUBLIC.name())
                        ? Role.PUBLIC
                        : context.getAccess().resolveRole(grantee))
            .map(Role::id)
            .distinct()
            .toList();
    if (statement.action() == GrantAction.GRANT_WITH_OPTION
        && granteeIds.contains(Role.PUBLIC.id())) {
      throw createError(
          SqlState.INVALID_GRANT_OPERATION, "grant options can only be granted to roles");
    }
    Set<Permission> permissions = new LinkedHashSet<>();
    for (Securable object : resolveTarget(statement.target())) {
      statement.privileges().forEach(item -> permissions.addAll(resolvePermissions(object, item)));
      Limits.GRANT_COUNT.checkCount((long) permissions.size() * granteeIds.size());
    }
    if (!granteeIds.contains(Role.PUBLIC.id())) {
      reportPublicAccess(permissions);
    }
    return List.of(
        new CatalogChange.ChangeAcls(
            new AclChange.ChangePrivileges(
                context.getAccess().getCurrentRole().id(),
                statement.action(),
                List.copyOf(permissions),
                granteeIds,
                statement.cascade())));
  }

  /** Whoever grants or revokes part of a relation may not know that every role can read it. */
  private void reportPublicAccess(Set<Permission> permissions) {
    permissions.stream()
        .filter(
            item ->
                item.privilege() == Privilege.SELECT
                    && item.object() instanceof Securable.OfRelation)
        .filter(
            item ->
                context
                    .getAccess()
                    .getAuthorizer()
                    .isSatisfied(Role.PUBLIC, new Requirement.Granted(item)))
        .findFirst()
        .ifPresent(
            item ->
                notices.add(
                    "every role can read %s; to restrict it, REVOKE SELECT ON it FROM PUBLIC"
                        .formatted(item.object())));
  }

  private List<Securable> resolveTarget(Command.PrivilegeTarget target) {
    RelationResolver resolver = context.getResolver();
    return switch (target) {
      case Command.OnDatabase(String name) -> {
        if (!name.equals(BindContext.DATABASE_NAME)) {
          throw createError(SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist", name);
        }
        yield List.of(new Securable.OfDatabase());
      }
      case Command.OnSchemas(List<String> names) ->
          names.stream().map(resolver::resolveSchema).toList();
      case Command.OnRelations(List<QualifiedName> names) ->
          names.stream().map(this::resolveRelation).toList();
      case Command.OnAllRelations(List<String> schemaNames) ->
          schemaNames.stream().distinct().flatMap(this::streamRelations).toList();
      case Command.OnDefaults defaults -> resolveDefaults(defaults);
    };
  }

  private Securable resolveRelation(QualifiedName name) {
    RelationName relation = context.getResolver().resolveRelation(name);
    context.getResolver().checkUserSchema(relation.schemaName());
    return new Securable.OfRelation(relation);
  }

  private Stream<Securable> streamRelations(String schemaName) {
    context
        .getAccess()
        .checkWrite(
            Requirement.createGranted(
                context.getResolver().resolveSchema(schemaName), Privilege.USAGE));
    return context.getCatalog().listRelationNames(schemaName).stream()
        .map(Securable.OfRelation::new);
  }

  private List<Securable> resolveDefaults(Command.OnDefaults defaults) {
    AccessControl access = context.getAccess();
    if (defaults.isForSchemas() && !defaults.schemaNames().isEmpty()) {
      throw createError(
          SqlState.INVALID_GRANT_OPERATION,
          "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
    }
    Limits.GRANT_COUNT.checkCount(
        (long) defaults.creators().size() * defaults.schemaNames().size());
    List<Securable> objects = new ArrayList<>();
    defaults.schemaNames().forEach(context.getCatalog()::checkSchema);
    for (Role creator :
        defaults.creators().isEmpty()
            ? List.of(access.getCurrentRole())
            : Lists.transform(defaults.creators(), access::resolveRole)) {
      access.checkWrite(new Requirement.MemberOf(creator.id()));
      if (defaults.schemaNames().isEmpty()) {
        objects.add(new Securable.OfDefaults(creator.id(), null, defaults.isForSchemas()));
      }
      defaults
          .schemaNames()
          .forEach(name -> objects.add(new Securable.OfDefaults(creator.id(), name, false)));
    }
    return objects;
  }

  private List<Permission> resolvePermissions(Securable object, Command.PrivilegeItem item) {
    boolean hasColumns = !item.columnNames().isEmpty();
    List<Privilege> validPrivileges = hasColumns ? Privilege.OF_COLUMN : object.listPrivileges();
    List<Privilege> privileges =
        item.privilege() == null ? validPrivileges : List.of(item.privilege());
    if (!validPrivileges.containsAll(privileges)
        || (hasColumns && !(object instanceof Securable.OfRelation))) {
      throw createError(
          SqlState.INVALID_GRANT_OPERATION,
          "invalid privilege type %s for %s%s",
          privileges.getFirst(),
          hasColumns ? "a column of " : "",
          object);
    }
    if (!hasColumns) {
      return Lists.transform(privileges, privilege -> new Permission(object, privilege, null));
    }
    List<String> names =
        Lists.transform(
            context.getCatalog().getColumns(((Securable.OfRelation) object).name()), Column::name);
    List<Permission> permissions = new ArrayList<>();
    for (String name : item.columnNames()) {
      Checkpoints.passCheckpoint();
      int index = names.indexOf(name);
      if (index < 0) {
        throw createError(
            SqlState.UNDEFINED_COLUMN, "column \"%s\" of %s does not exist", name, object);
      }
      privileges.forEach(privilege -> permissions.add(new Permission(object, privilege, index)));
    }
    return permissions;
  }
}
