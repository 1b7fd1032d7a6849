package dev.cohash.common.access;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A loss of access, in a form that applies to any earlier catalog. It is never stored. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Revocation {
  /** Returns the first catalog version that has it. */
  long catalogVersion();

  /** {@code relationId} identifies a table or view, whose name may have changed. */
  record RevokedGrants(
      long catalogVersion, Securable object, @Nullable Long relationId, List<Acl.Grant> grants)
      implements Revocation {}

  record DroppedRole(long catalogVersion, long roleId) implements Revocation {}

  /** Replaces the unknown revocations up to {@code catalogVersion}, and so drops every role. */
  record EvictedRevocations(long catalogVersion) implements Revocation {}

  /** {@code revokedGroupIds} are the roles of which it is no longer a direct member. */
  record AlteredRole(
      long catalogVersion,
      long roleId,
      Role.Attributes attributes,
      boolean isPasswordChanged,
      List<Long> revokedGroupIds)
      implements Revocation {}
}
