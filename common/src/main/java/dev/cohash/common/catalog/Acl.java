package dev.cohash.common.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The access control list of one object. As in PostgreSQL, the owner's privileges are ordinary
 * grants, and the owner can grant any privilege.
 *
 * @param hasAutomaticGrant whether PUBLIC can select a view only by the automatic grant of formats
 *     1 to 5; null for other objects, and for a view of formats 1 to 4 until it is granted to
 *     PUBLIC
 */
public record Acl(
    Securable object, long ownerId, List<Grant> grants, @Nullable Boolean hasAutomaticGrant) {
  /** {@code columnIndex} is null for a privilege on the whole object. */
  public record Grant(
      long granteeId,
      long grantorId,
      Privilege privilege,
      @Nullable Integer columnIndex,
      boolean isGrantable) {
    public boolean coversPrivilege(Privilege other, @Nullable Integer otherColumnIndex) {
      return privilege == other && (columnIndex == null || columnIndex.equals(otherColumnIndex));
    }

    public boolean allowsPublicSelect() {
      return granteeId == Role.PUBLIC.id() && coversPrivilege(Privilege.SELECT, null);
    }

    public Grant withOption(boolean hasOption) {
      return new Grant(granteeId, grantorId, privilege, columnIndex, hasOption);
    }
  }

  /** Returns the list that {@code object} has before any default privileges apply. */
  public static Acl createInitial(Securable object, long ownerId) {
    Acl empty = new Acl(object, ownerId, List.of(), null);
    return object instanceof Securable.OfDefaults defaults && defaults.schemaName() != null
        ? empty
        : empty.addOwnerGrants(ownerId, object.listPrivileges());
  }

  /** Returns the lists of a new cluster, in which the role admin owns everything. */
  static List<Acl> createClusterLists() {
    return List.of(
        createPublic(new Securable.OfDatabase(), Privilege.TEMPORARY, Privilege.CONNECT),
        createPublic(new Securable.OfSchema(Schema.PUBLIC), Privilege.USAGE));
  }

  /**
   * Returns the lists of a cluster of format 1 to 3 with {@code relationNames}, which every role
   * can read. A cluster of format 4 or 5 started with them too.
   */
  static List<Acl> createLegacyLists(List<RelationName> relationNames) {
    List<Acl> acls = new ArrayList<>(createClusterLists());
    acls.add(
        createPublic(
            new Securable.OfDefaults(Role.PUBLIC.id(), Schema.PUBLIC, false), Privilege.SELECT));
    relationNames.forEach(
        name -> acls.add(createPublic(new Securable.OfRelation(name), Privilege.SELECT)));
    return List.copyOf(acls);
  }

  private static Acl createPublic(Securable object, Privilege... privileges) {
    return createInitial(object, Role.BOOTSTRAP.id())
        .addOwnerGrants(Role.PUBLIC.id(), List.of(privileges));
  }

  private Acl addOwnerGrants(long granteeId, List<Privilege> privileges) {
    return addGrants(
        Lists.transform(
            privileges, privilege -> new Grant(granteeId, ownerId, privilege, null, false)));
  }

  /** Of two grants that differ only in the grant option, keeps the one that has it. */
  public Acl addGrants(List<Grant> added) {
    Map<Grant, Grant> merged = new LinkedHashMap<>();
    for (Grant grant : Iterables.concat(grants, added)) {
      merged.merge(
          grant.withOption(false), grant, (first, second) -> first.isGrantable() ? first : second);
    }
    return withGrants(List.copyOf(merged.values()));
  }

  public Acl removeGrants(Predicate<Grant> isRemoved) {
    return withGrants(grants.stream().filter(isRemoved.negate()).toList());
  }

  public Acl withGrants(List<Grant> newGrants) {
    return new Acl(object, ownerId, newGrants, hasAutomaticGrant);
  }

  public Acl withAutomaticGrant(boolean isAutomatic) {
    return new Acl(object, ownerId, grants, isAutomatic);
  }

  public Acl withObject(Securable newObject) {
    return new Acl(newObject, ownerId, grants, hasAutomaticGrant);
  }

  public boolean mentionsRole(long roleId) {
    return ownerId == roleId
        || grants.stream()
            .anyMatch(grant -> grant.granteeId() == roleId || grant.grantorId() == roleId);
  }

  /** The new owner takes the place of the old one in every grant too. */
  public Acl withOwner(long newOwnerId) {
    return replaceRoles(id -> id == ownerId ? newOwnerId : id);
  }

  public Acl replaceRoles(LongUnaryOperator newIds) {
    Securable newObject =
        object instanceof Securable.OfDefaults(long creatorId, var schemaName, var isForSchemas)
            ? new Securable.OfDefaults(newIds.applyAsLong(creatorId), schemaName, isForSchemas)
            : object;
    return new Acl(newObject, newIds.applyAsLong(ownerId), List.of(), hasAutomaticGrant)
        .addGrants(
            Lists.transform(
                grants,
                grant ->
                    new Grant(
                        newIds.applyAsLong(grant.granteeId()),
                        newIds.applyAsLong(grant.grantorId()),
                        grant.privilege(),
                        grant.columnIndex(),
                        grant.isGrantable())));
  }
}
