package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.List;

/** A change to the owners or privileges in a catalog. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface AclChange {
  /** GRANT or REVOKE by the role {@code actorId}, as far as its grant options reach. */
  record ChangePrivileges(
      long actorId,
      GrantAction action,
      List<Permission> permissions,
      List<Long> granteeIds,
      boolean cascade)
      implements AclChange {}

  record SetOwner(List<Securable> objects, long ownerId) implements AclChange {}

  /** Revokes from {@code roleIds} all that the role {@code actorId} can, with dependent grants. */
  record RemoveGrants(long actorId, List<Long> roleIds) implements AclChange {}

  default List<Securable> listObjects() {
    return switch (this) {
      case ChangePrivileges change -> Lists.transform(change.permissions(), Permission::object);
      case SetOwner change -> change.objects();
      case RemoveGrants _ -> List.of();
    };
  }

  default List<RelationName> listRelationNames() {
    return Streams.stream(Iterables.filter(listObjects(), Securable.OfRelation.class))
        .map(Securable.OfRelation::name)
        .distinct()
        .toList();
  }
}
