package dev.cohash.metadata.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps the access control lists of a catalog in step with one change of that catalog. */
final class AclEditor {
  /** Each check of a column reads the whole list. */
  private static final int MAX_GRANT_COUNT = 10_000;

  private final Catalog catalog;
  private final int formatVersion;
  private final Authorizer authorizer;
  private final Consumer<String> noticeListener;
  private final Map<Securable, Acl> acls = new LinkedHashMap<>();

  AclEditor(Catalog catalog, Consumer<String> noticeListener, int formatVersion) {
    this.catalog = catalog;
    this.formatVersion = formatVersion;
    this.noticeListener = noticeListener;
    authorizer = new Authorizer(catalog);
    catalog.acls().forEach(acl -> acls.put(acl.object(), acl));
  }

  List<Acl> listAcls() {
    return List.copyOf(acls.values());
  }

  void createSchema(String name, long ownerId) {
    putAcl(
        getAcl(new Securable.OfDefaults(ownerId, null, true))
            .withObject(new Securable.OfSchema(name)));
  }

  void copySchema(String name, String newName) {
    for (Acl acl : listAcls()) {
      if (belongsToSchema(acl.object(), name)) {
        putAcl(
            acl.withObject(
                acl.object() instanceof Securable.OfDefaults defaults
                    ? new Securable.OfDefaults(defaults.creatorId(), newName, false)
                    : new Securable.OfSchema(newName)));
      }
    }
  }

  void dropSchema(String name) {
    acls.keySet().removeIf(object -> belongsToSchema(object, name));
  }

  void createRelation(RelationName name, CatalogChange.@Nullable Creator creator, boolean isView) {
    long ownerId = creator == null ? Role.BOOTSTRAP.id() : creator.ownerId();
    Acl acl =
        getAcl(new Securable.OfDefaults(ownerId, null, false))
            .addGrants(
                getAcl(new Securable.OfDefaults(ownerId, name.schemaName(), false)).grants());
    boolean isExplicit = allowsPublicSelect(acl);
    Acl common = acls.get(new Securable.OfDefaults(Role.PUBLIC.id(), name.schemaName(), false));
    if (formatVersion < 6 && common != null && (creator == null || !creator.isConfidential())) {
      acl = acl.addGrants(common.withOwner(ownerId).grants());
    }
    if (isView && formatVersion >= 5) {
      acl = acl.withAutomaticGrant(!isExplicit && allowsPublicSelect(acl));
    }
    putAcl(acl.withObject(new Securable.OfRelation(name)));
  }

  /**
   * Keeps the grant to PUBLIC that an earlier release gave a view unasked from publishing the data
   * of its {@code replacement}.
   */
  void replaceView(View replacement, CatalogChange.@Nullable Creator creator) {
    if (formatVersion >= 6
        ? readsRestrictedData(replacement)
        : formatVersion == 5 && creator != null && creator.isConfidential()) {
      revokeAutomaticGrants(replacement.name());
    }
  }

  private boolean readsRestrictedData(View view) {
    List<Requirement> requirements = new ArrayList<>();
    view.functions()
        .forEach(call -> requirements.add(Requirement.createUsage(call.name().schemaName())));
    for (RelationName name : view.listDependencyNames()) {
      if (catalog.containsRelation(name)) {
        requirements.add(Requirement.createUsage(name.schemaName()));
        requirements.add(
            Requirement.createGranted(new Securable.OfRelation(name), Privilege.SELECT));
      }
    }
    return !requirements.stream().allMatch(item -> authorizer.isSatisfied(Role.PUBLIC, item));
  }

  /**
   * Ends the automatic grant of the view {@code name}, and of the views over it. Those over a view
   * with an explicit grant to PUBLIC keep theirs.
   */
  private void revokeAutomaticGrants(RelationName name) {
    Set<RelationName> visitedNames = Sets.newHashSet(name);
    Deque<RelationName> pendingNames = new ArrayDeque<>(visitedNames);
    while (!pendingNames.isEmpty()) {
      RelationName viewName = pendingNames.remove();
      Acl acl = getAcl(new Securable.OfRelation(viewName));
      // Formats 1 to 4 do not record the origin of a grant. An entry of format 5 revokes those
      // itself.
      if (requireNonNullElse(acl.hasAutomaticGrant(), formatVersion >= 6)) {
        if (allowsPublicSelect(acl)) {
          noticeListener.accept(
              "SELECT on %s, which an earlier release granted to PUBLIC, is revoked because PUBLIC cannot read the new definition's data; GRANT it again to publish that"
                  .formatted(viewName));
        }
        putAcl(acl.removeGrants(Acl.Grant::allowsPublicSelect).withAutomaticGrant(false));
      } else if (allowsPublicSelect(acl)) {
        continue;
      }
      for (View view : catalog.views()) {
        if (view.listDependencyNames().contains(viewName) && visitedNames.add(view.name())) {
          pendingNames.add(view.name());
        }
      }
    }
  }

  private static boolean allowsPublicSelect(Acl acl) {
    return acl.grants().stream().anyMatch(Acl.Grant::allowsPublicSelect);
  }

  void renameRelation(RelationName name, RelationName newName) {
    putAcl(getAcl(new Securable.OfRelation(name)).withObject(new Securable.OfRelation(newName)));
    dropRelation(name);
  }

  void dropRelation(RelationName name) {
    acls.remove(new Securable.OfRelation(name));
  }

  void dropColumn(RelationName name, int columnIndex) {
    putAcl(
        getAcl(new Securable.OfRelation(name))
            .removeGrants(grant -> Objects.equals(grant.columnIndex(), columnIndex)));
  }

  /** Fails with 2BP01 if the role {@code roleId} owns an object or has a privilege. */
  void checkRoleUnused(long roleId) {
    for (Acl acl : acls.values()) {
      if (acl.mentionsRole(roleId)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "role \"%s\" cannot be dropped because it is the owner or a grantee of %s"
                .formatted(getRole(roleId).name(), acl.object()),
            "Run REASSIGN OWNED BY the role TO another, and then DROP OWNED BY the role.");
      }
    }
  }

  void applyChange(AclChange change) {
    switch (change) {
      case AclChange.ChangePrivileges privileges -> changePrivileges(privileges);
      case AclChange.SetOwner(List<Securable> objects, long ownerId) ->
          objects.forEach(object -> putAcl(getAcl(object).withOwner(getRole(ownerId).id())));
      case AclChange.RemoveGrants(long actorId, List<Long> roleIds) -> {
        Predicate<Acl.Grant> isRevoked =
            grant ->
                roleIds.contains(grant.granteeId())
                    && authorizer.getRoles().hasPrivilegesOf(getRole(actorId), grant.grantorId());
        acls.values()
            .removeIf(
                acl ->
                    acl.object() instanceof Securable.OfDefaults
                        && roleIds.contains(acl.ownerId()));
        listAcls().forEach(acl -> putAcl(removeAbandoned(acl.removeGrants(isRevoked))));
      }
    }
  }

  private void changePrivileges(AclChange.ChangePrivileges change) {
    Multimaps.asMap(Multimaps.index(change.permissions(), Permission::object))
        .forEach(
            (object, permissions) -> {
              Acl acl = getAcl(object);
              List<Acl.Grant> grants = listAuthorizedGrants(acl, permissions, change);
              if (formatVersion >= 5
                  && change.action().isGrant()
                  && grants.stream().anyMatch(Acl.Grant::allowsPublicSelect)
                  && object instanceof Securable.OfRelation(RelationName name)
                  && catalog.findView(name).isPresent()) {
                acl = acl.withAutomaticGrant(false);
              }
              putAcl(
                  change.action().isGrant()
                      ? acl.addGrants(grants)
                      : revokeGrants(acl, Set.copyOf(grants), change));
            });
  }

  /** Returns the grants that {@code change} names in {@code acl}, if its actor has their option. */
  private List<Acl.Grant> listAuthorizedGrants(
      Acl acl, List<Permission> permissions, AclChange.ChangePrivileges change) {
    Role actor = getRole(change.actorId());
    List<Acl.Grant> grants = new ArrayList<>();
    for (Permission permission : permissions) {
      Optional<Long> grantorId = authorizer.findGrantorId(actor, acl, permission);
      if (grantorId.isEmpty()) {
        continue;
      }
      for (long granteeId : change.granteeIds()) {
        grants.add(
            new Acl.Grant(
                getRole(granteeId).id(),
                grantorId.get(),
                permission.privilege(),
                permission.columnIndex(),
                change.action() == GrantAction.GRANT_WITH_OPTION));
      }
    }
    if (grants.size() < permissions.size() * change.granteeIds().size()) {
      if (!authorizer.hasAnyPrivilege(actor, acl.object())) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + acl.object());
      }
      noticeListener.accept(
          "not all privileges were %s for %s: role \"%s\" lacks the grant option"
              .formatted(
                  change.action().isGrant() ? "granted" : "revoked", acl.object(), actor.name()));
    }
    return grants;
  }

  /** Revoking a privilege on a relation also revokes it on each column. */
  private static Acl revokeGrants(
      Acl acl, Set<Acl.Grant> revoked, AclChange.ChangePrivileges change) {
    List<Acl.Grant> grants = new ArrayList<>();
    for (Acl.Grant grant : acl.grants()) {
      Acl.Grant onRelation =
          new Acl.Grant(grant.granteeId(), grant.grantorId(), grant.privilege(), null, false);
      if (!revoked.contains(grant.withOption(false)) && !revoked.contains(onRelation)) {
        grants.add(grant);
      } else if (change.action() == GrantAction.REVOKE_OPTION) {
        grants.add(grant.withOption(false));
      }
    }
    Acl result = removeAbandoned(acl.withGrants(grants));
    if (!change.cascade() && result.grants().size() < grants.size()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "dependent privileges exist on " + acl.object(),
          "Use CASCADE to revoke them too.");
    }
    return result;
  }

  /** Removes the grants that no chain of grant options connects to the owner. */
  private static Acl removeAbandoned(Acl acl) {
    ListMultimap<Long, Acl.Grant> grantsByGrantor =
        Multimaps.index(acl.grants(), Acl.Grant::grantorId);
    SuccessorsFunction<Acl.Grant> derivedGrants =
        source ->
            grantsByGrantor.get(source.granteeId()).stream()
                .filter(
                    grant ->
                        source.isGrantable()
                            && source.coversPrivilege(grant.privilege(), grant.columnIndex()))
                .toList();
    Set<Acl.Grant> connected =
        ImmutableSet.copyOf(
            Traverser.forGraph(derivedGrants).breadthFirst(grantsByGrantor.get(acl.ownerId())));
    return acl.removeGrants(grant -> !connected.contains(grant));
  }

  private Role getRole(long roleId) {
    return roleId == Role.PUBLIC.id() ? Role.PUBLIC : authorizer.getRoles().getRole(roleId);
  }

  /** Default privileges are stored only while they differ from the initial ones. */
  private Acl getAcl(Securable object) {
    Acl acl = acls.get(object);
    if (acl != null) {
      return acl;
    }
    if (!(object instanceof Securable.OfDefaults defaults)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent transaction dropped or renamed " + object,
          "Nothing was stored. Repeat the transaction.");
    }
    Optional.ofNullable(defaults.schemaName()).ifPresent(catalog::checkSchema);
    return Acl.createInitial(object, getRole(defaults.creatorId()).id());
  }

  private void putAcl(Acl acl) {
    if (acl.grants().size() > MAX_GRANT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s can have at most %d grants".formatted(acl.object(), MAX_GRANT_COUNT),
          "Grant the privileges to a group role.");
    }
    if (acl.object() instanceof Securable.OfDefaults
        && Set.copyOf(acl.grants())
            .equals(Set.copyOf(Acl.createInitial(acl.object(), acl.ownerId()).grants()))) {
      acls.remove(acl.object());
    } else {
      acls.put(acl.object(), acl);
    }
  }

  private static boolean belongsToSchema(Securable object, String name) {
    return object.equals(new Securable.OfSchema(name))
        || (object instanceof Securable.OfDefaults defaults && name.equals(defaults.schemaName()));
  }
}
