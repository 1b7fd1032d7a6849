package dev.cohash.sql.binder;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Acl;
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
import dev.cohash.common.error.SqlException;
import dev.cohash.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a replaced view from publishing restricted data through the grant to PUBLIC that it got for
 * its earlier definition. The commit also revokes the recorded automatic grants that exist by then.
 */
record AutomaticGrants(StatementContext context) {
  /** Returns {@code change}, followed by the revocations that its new definition needs. */
  Statement bindViewChange(CatalogChange.CreateView change, CatalogChange.Creator creator) {
    List<RelationName> names =
        change.orReplace() && creator.isConfidential()
            ? listGrantedViews(change.view())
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

  /** Returns the replaced view and the views over it, as far as they have the automatic grant. */
  private List<RelationName> listGrantedViews(View replacement) {
    List<View> pendingViews = new ArrayList<>();
    context.getCatalog().findView(replacement.name()).ifPresent(pendingViews::add);
    List<RelationName> names = new ArrayList<>();
    for (int index = 0; index < pendingViews.size(); index++) {
      View view = pendingViews.get(index);
      if (isPublic(view.name())) {
        if (!hasAutomaticGrant(view, index == 0 ? replacement : view)) {
          continue;
        }
        names.add(view.name());
      }
      for (View other : context.getCatalog().views()) {
        if (other.listDependencyNames().contains(view.name()) && !pendingViews.contains(other)) {
          pendingViews.add(other);
        }
      }
    }
    return names;
  }

  /**
   * Formats 1 to 4 do not record the origin of a grant. It counts as explicit only if the view
   * reads restricted data, and is either in a schema without that default or has a {@code
   * nextDefinition} that adds no restricted relation. A view keeps its grant when it is moved.
   */
  private boolean hasAutomaticGrant(View view, View nextDefinition) {
    AccessControl access = context.getAccess();
    Authorizer authorizer = access.getAuthorizer();
    Boolean isRecordedAsAutomatic =
        authorizer
            .findAcl(new Securable.OfRelation(view.name()))
            .map(Acl::hasAutomaticGrant)
            .orElse(null);
    if (isRecordedAsAutomatic != null) {
      return isRecordedAsAutomatic;
    }
    String schemaName = view.name().schemaName();
    Securable defaults = new Securable.OfDefaults(Role.PUBLIC.id(), schemaName, false);
    boolean grantsNewViews =
        schemaName.equals(Schema.PUBLIC) || authorizer.findAcl(defaults).isPresent();
    try {
      BoundQuery _ = FromBinder.bindViewQuery(context, view, FromBinder.parseView(view));
    } catch (SqlException e) {
      String code = e.getSqlState().getCode();
      if (code.startsWith("53") || code.startsWith("57")) {
        // A lack of resources or a cancellation says nothing about the text.
        throw e;
      }
      // The text is no longer valid, so nothing proves that the grant was explicit.
      return true;
    }
    return !access.isConfidential(view)
        || (grantsNewViews
            && nextDefinition.listDependencyNames().stream()
                .anyMatch(name -> !view.listDependencyNames().contains(name) && !isPublic(name)));
  }

  private boolean isPublic(RelationName name) {
    return context
        .getAccess()
        .getAuthorizer()
        .isSatisfied(Role.PUBLIC, new Requirement.Granted(createPermission(name)));
  }

  private static Permission createPermission(RelationName name) {
    return new Permission(new Securable.OfRelation(name), Privilege.SELECT, null);
  }
}
