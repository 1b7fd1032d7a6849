package dev.cohash.sql.binder;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.View;
import dev.cohash.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a replaced view from publishing restricted data through the grant to PUBLIC that it got for
 * its earlier definition. The grant on a view whose definition reads such data was explicit.
 */
record AutomaticGrants(StatementContext context) {
  /** Returns {@code change}, followed by the revocations that its new definition needs. */
  Statement bindViewChange(CatalogChange.CreateView change, CatalogChange.Creator creator) {
    List<RelationName> names =
        change.orReplace() && creator.isConfidential()
            ? listGrantedViews(change.view().name())
            : List.of();
    if (names.isEmpty()) {
      return new Statement.ChangeCatalog("CREATE VIEW", change, List.of());
    }
    AclChange revocation =
        new AclChange.ChangePrivileges(
            Role.BOOTSTRAP.id(),
            GrantAction.REVOKE,
            names.stream().map(AutomaticGrants::createPermission).toList(),
            List.of(Role.PUBLIC.id()),
            true);
    return new Statement.ChangeCatalog(
        "CREATE VIEW",
        new CatalogChange.Sequence(List.of(change, new CatalogChange.ChangeAcls(revocation))),
        List.of(
            "SELECT on %s is revoked from PUBLIC, which cannot read the new definition's data; GRANT it again to publish that"
                .formatted(names)));
  }

  /** Returns {@code name} and the views over it, as far as they have the automatic grant. */
  private List<RelationName> listGrantedViews(RelationName name) {
    List<RelationName> names = new ArrayList<>();
    context
        .getCatalog()
        .findView(name)
        .filter(this::hasAutomaticGrant)
        .ifPresent(_ -> names.add(name));
    for (int index = 0; index < names.size(); index++) {
      for (View view : context.getCatalog().views()) {
        if (view.listDependencyNames().contains(names.get(index))
            && !names.contains(view.name())
            && hasAutomaticGrant(view)) {
          names.add(view.name());
        }
      }
    }
    return names;
  }

  private boolean hasAutomaticGrant(View view) {
    AccessControl access = context.getAccess();
    String schemaName = view.name().schemaName();
    Securable defaults = new Securable.OfDefaults(Role.PUBLIC.id(), schemaName, false);
    if ((!schemaName.equals(Schema.PUBLIC) && access.getAuthorizer().findAcl(defaults).isEmpty())
        || !access
            .getAuthorizer()
            .isSatisfied(Role.PUBLIC, new Requirement.Granted(createPermission(view.name())))) {
      return false;
    }
    BoundQuery _ = FromBinder.bindViewQuery(context, view, FromBinder.parseView(view));
    return !access.isConfidential(view);
  }

  private static Permission createPermission(RelationName name) {
    return new Permission(new Securable.OfRelation(name), Privilege.SELECT, null);
  }
}
