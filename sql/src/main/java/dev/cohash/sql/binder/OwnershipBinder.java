package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.syntax.Command;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Binds OWNER TO, REASSIGN OWNED and DROP OWNED. */
record OwnershipBinder(StatementContext context) {
  /** As in PostgreSQL, a role can give away only what it could drop and create as the new owner. */
  CatalogChange bindOwnerChange(List<Securable> objects, RoleReference reference) {
    AccessControl access = context.getAccess();
    Role owner = access.resolveRole(reference);
    access.checkWrite(new Requirement.MemberOf(owner.id()));
    for (Securable object : objects) {
      access.checkWrite(new Requirement.OwnerOf(object));
      if (!(object instanceof Securable.OfRelation(RelationName name))) {
        access.checkWrite(Requirement.createGranted(new Securable.OfDatabase(), Privilege.CREATE));
      } else {
        access.checkWrite(
            new Requirement.OfRole(
                owner.id(),
                Requirement.createGranted(
                    new Securable.OfSchema(name.schemaName()), Privilege.CREATE)));
      }
    }
    return new CatalogChange.ChangeAcls(new AclChange.SetOwner(objects, owner.id()));
  }

  List<CatalogChange> bindReassignment(Command.ReassignOwned reassign) {
    List<Long> ownerIds = resolveOwnerIds(reassign.owners());
    List<Securable> objects = context.getCatalog().listOwnedObjects(ownerIds);
    return List.of(
        new CatalogChange.CheckOwners(ownerIds, objects),
        bindOwnerChange(objects, reassign.newOwner()));
  }

  List<CatalogChange> bindDrop(Command.DropOwned drop) {
    List<Long> ownerIds = resolveOwnerIds(drop.owners());
    Set<RelationName> relationNames = new LinkedHashSet<>();
    List<String> schemaNames = new ArrayList<>();
    List<Securable> objects = context.getCatalog().listOwnedObjects(ownerIds);
    for (Securable object : objects) {
      context.getAccess().checkWrite(new Requirement.OwnerOf(object));
      if (object instanceof Securable.OfRelation(RelationName name)) {
        relationNames.add(name);
      } else if (object instanceof Securable.OfSchema(String name)) {
        relationNames.addAll(
            drop.cascade() ? context.getCatalog().listRelationNames(name) : List.of());
        schemaNames.add(name);
      }
    }
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(new CatalogChange.CheckOwners(ownerIds, objects));
    changes.addAll(
        new SchemaBinder(context).dropRelations(List.copyOf(relationNames), drop.cascade()));
    changes.addAll(new FunctionBinder(context).dropFunctionsOf(schemaNames, drop.cascade()));
    schemaNames.forEach(name -> changes.add(new CatalogChange.DropSchema(name, false)));
    changes.add(
        new CatalogChange.ChangeAcls(
            new AclChange.RemoveGrants(context.getAccess().getCurrentRole().id(), ownerIds)));
    return changes;
  }

  private List<Long> resolveOwnerIds(List<RoleReference> references) {
    List<Long> ownerIds =
        references.stream().map(context.getAccess()::resolveRole).map(Role::id).toList();
    ownerIds.forEach(id -> context.getAccess().checkWrite(new Requirement.MemberOf(id)));
    if (ownerIds.contains(Role.BOOTSTRAP.id())) {
      throw createError(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop or reassign the objects of role \"%s\", which owns the database",
          Role.BOOTSTRAP.name());
    }
    return ownerIds;
  }
}
