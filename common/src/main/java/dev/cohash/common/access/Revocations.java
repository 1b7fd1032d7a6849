package dev.cohash.common.access;

import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives the {@link Revocation}s between two catalogs, and applies them to an earlier one. */
public final class Revocations {
  private Revocations() {}

  /** A dropped object loses all its grants. {@code catalogVersion} is that of {@code next}. */
  public static List<Revocation> findRevocations(
      Catalog previous, Catalog next, long catalogVersion) {
    List<Revocation> revocations = new ArrayList<>();
    if (!hasPrefix(next.roles(), previous.roles())) {
      addRoleChanges(previous, next, catalogVersion, revocations);
    }
    if (!hasPrefix(next.acls(), previous.acls())) {
      addRevokedGrants(previous, next, catalogVersion, revocations);
    }
    return revocations;
  }

  /** {@code revocations} are in the order of their versions. */
  public static Catalog applyRevocations(Catalog catalog, List<Revocation> revocations) {
    if (revocations.isEmpty()) {
      return catalog;
    }
    Map<Long, Role> roles = indexValues(catalog.roles(), Role::id);
    Map<Securable, Acl> acls = indexValues(catalog.acls(), Acl::object);
    Map<Long, RelationName> namesById = catalog.indexRelationNames();
    for (Revocation revocation : revocations) {
      switch (revocation) {
        case Revocation.RevokedGrants revoked ->
            acls.computeIfPresent(
                resolveObject(revoked.object(), revoked.relationId(), namesById),
                (_, acl) -> acl.removeGrants(grant -> hasEquivalent(revoked.grants(), grant)));
        case Revocation.DroppedRole(_, long roleId) -> {
          roles.remove(roleId);
          // A view without an owner would read with the privileges of admin.
          acls.replaceAll(
              (object, acl) ->
                  acl.ownerId() == roleId && object instanceof Securable.OfRelation
                      ? acl.withGrants(List.of())
                      : acl);
        }
        case Revocation.EvictedRevocations _ -> roles.values().removeIf(role -> !role.isBuiltIn());
        case Revocation.AlteredRole altered ->
            roles.computeIfPresent(altered.roleId(), (_, role) -> alterRole(role, altered));
      }
    }
    return new Catalog(
        catalog.partitionCount(),
        catalog.tables(),
        catalog.views(),
        List.copyOf(roles.values()),
        catalog.schemas(),
        List.copyOf(acls.values()),
        catalog.comments(),
        catalog.savedQueries());
  }

  private static void addRoleChanges(
      Catalog previous, Catalog next, long catalogVersion, List<Revocation> revocations) {
    Map<Long, Role> nextRoles = indexValues(next.roles(), Role::id);
    for (Role role : previous.roles()) {
      Role nextRole = nextRoles.get(role.id());
      if (nextRole == null) {
        revocations.add(new Revocation.DroppedRole(catalogVersion, role.id()));
        continue;
      }
      List<Long> groupIds =
          role.memberships().stream()
              .map(Role.Membership::roleId)
              .filter(groupId -> nextRole.findMembership(groupId).isEmpty())
              .toList();
      String verifier = role.passwordVerifier();
      boolean isPasswordChanged = verifier != null && !verifier.equals(nextRole.passwordVerifier());
      if (isPasswordChanged
          || !groupIds.isEmpty()
          || !role.attributes().equals(nextRole.attributes())) {
        revocations.add(
            new Revocation.AlteredRole(
                catalogVersion, role.id(), nextRole.attributes(), isPasswordChanged, groupIds));
      }
    }
  }

  private static void addRevokedGrants(
      Catalog previous, Catalog next, long catalogVersion, List<Revocation> revocations) {
    Map<Securable, Acl> nextAcls = indexValues(next.acls(), Acl::object);
    Map<Long, RelationName> nextNames = next.indexRelationNames();
    Map<Securable, Long> relationIds = new HashMap<>();
    previous
        .indexRelationNames()
        .forEach((id, name) -> relationIds.put(new Securable.OfRelation(name), id));
    for (Acl acl : previous.acls()) {
      Long relationId = relationIds.get(acl.object());
      Acl nextAcl = nextAcls.get(resolveObject(acl.object(), relationId, nextNames));
      List<Acl.Grant> nextGrants = nextAcl == null ? List.of() : nextAcl.grants();
      if (!hasPrefix(nextGrants, acl.grants())) {
        List<Acl.Grant> grants =
            acl.grants().stream().filter(grant -> !hasEquivalent(nextGrants, grant)).toList();
        if (!grants.isEmpty()) {
          revocations.add(
              new Revocation.RevokedGrants(catalogVersion, acl.object(), relationId, grants));
        }
      }
    }
  }

  /** Returns null for a relation that {@code namesById} lacks. */
  private static @Nullable Securable resolveObject(
      Securable object, @Nullable Long relationId, Map<Long, RelationName> namesById) {
    if (relationId == null) {
      return object;
    }
    RelationName name = namesById.get(relationId);
    return name == null ? null : new Securable.OfRelation(name);
  }

  /** The new password is unknown, so no password is valid. */
  private static Role alterRole(Role role, Revocation.AlteredRole altered) {
    return new Role(
            role.id(),
            role.name(),
            altered.attributes(),
            altered.isPasswordChanged() ? null : role.passwordVerifier(),
            role.settings(),
            role.memberships())
        .removeMemberships(altered.revokedGroupIds());
  }

  /** Ignores the grantor and the grant option, which matter only to writes. */
  private static boolean hasEquivalent(List<Acl.Grant> grants, Acl.Grant grant) {
    return grants.stream()
        .anyMatch(
            other ->
                other.granteeId() == grant.granteeId()
                    && other.privilege() == grant.privilege()
                    && Objects.equals(other.columnIndex(), grant.columnIndex()));
  }

  private static <K, V> Map<K, V> indexValues(List<V> values, Function<V, K> keyReader) {
    Map<K, V> valuesByKey = new LinkedHashMap<>();
    values.forEach(value -> valuesByKey.put(keyReader.apply(value), value));
    return valuesByKey;
  }

  private static <T> boolean hasPrefix(List<T> list, List<T> prefix) {
    return list.size() >= prefix.size() && list.subList(0, prefix.size()).equals(prefix);
  }
}
